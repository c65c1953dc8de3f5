//! Turns a submitted request into a job. A join is planned first, so that everything that decides a
//! row's partition is in the one log entry that starts the job. A dry run takes the same path, and
//! stops short of that entry.

mod analysis;
mod earlier;
mod forecast;
mod key_counts;
mod planning;
mod relisting;
mod resubmission;
mod store_forecast;

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::{Catalog, Denial, Fallback, JobCommand, Sources};
use lazyjoin_model::{
    Cuts, Expectation, Failure, FailureDomain, JobId, JobRequest, Redundancy, Table, Url, Work,
    WorkerId,
};
use lazyjoin_protocol::client::{Refusal, Reply, Response};
use lazyjoin_protocol::session::{Answer, Heartbeat};
use rand::Rng;

pub use self::analysis::{Analysis, Analyzed};
use self::earlier::StagePlans;
use self::forecast::forecast;
use self::planning::{Planned, Planning};
use self::relisting::Relistings;
use crate::clients::status::job_reply;
use crate::cluster::arrivals::ARRIVAL_TIME;
use crate::cluster::outbox::{Inquiry, Outbox};
use crate::cluster::views::{Asker, Decider, Observer};
use crate::interface::Ticket;
use crate::jobs::{Jobs, editing, refresh};
use crate::objects::{Preview, Restampings, Searches};
use crate::progress::history::note_submission;

const NAME_CHARS_MAX: usize = 200;
/// The client of a repeat that waits for the workers is told to ask again after this long, since it waits only seconds
/// for any reply.
const HOLD_TIME: Duration = Duration::from_secs(1);

/// The requests that wait for workers' answers before they can be accepted or refused.
#[derive(Default)]
pub(crate) struct Submissions {
    pending: Vec<Submission>,
    relistings: Relistings,
    searches: Searches,
    restampings: Restampings,
    stages: StagePlans,
}

/// A request that is not yet a job.
struct Submission {
    ticket: Ticket,
    request: JobRequest,
    mode: Mode,
    /// The request waits for the workers to connect to a new leader, but no longer than this.
    await_workers_until: Option<Duration>,
    planning: Planning,
    preview: Option<Preview>,
    /// What became of the comparison of a repeated attach's files or a refresh's stamps, or of the search for a commit.
    relisting: Result<(), Refusal>,
    awaits_stamps: bool,
    submitted_at: Duration,
}

/// What a submitted request is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Start,
    /// A refusal is logged as the job's failure.
    StartOrFail,
    /// A dry run.
    Forecast,
}

impl Submissions {
    pub fn submit(
        &mut self,
        ticket: Ticket,
        request: JobRequest,
        mode: Mode,
        jobs: &mut Jobs,
        cluster: &mut Decider,
    ) {
        let planning =
            Planning::new(ticket, cluster.random.random(), &request, cluster.log.catalog());
        self.add(request, mode, planning, jobs, cluster);
    }

    /// A dry run that is answered with the counts of its left table's keys.
    pub fn count_keys(
        &mut self,
        ticket: Ticket,
        request: JobRequest,
        jobs: &mut Jobs,
        cluster: &mut Decider,
    ) {
        let planning = Planning::of_key_counts(ticket, &request, cluster.log.catalog());
        self.add(request, Mode::Forecast, planning, jobs, cluster);
    }

    fn add(
        &mut self,
        request: JobRequest,
        mode: Mode,
        planning: Planning,
        jobs: &mut Jobs,
        cluster: &mut Decider,
    ) {
        if mode != Mode::Forecast {
            resubmission::recognize(&request, cluster.log);
        }
        let await_workers_until = Some(cluster.fleet.now() + ARRIVAL_TIME);
        self.pending.push(Submission {
            ticket: planning.ticket,
            awaits_stamps: request.is_refresh(),
            request,
            mode,
            await_workers_until,
            planning,
            preview: None,
            relisting: Ok(()),
            submitted_at: cluster.fleet.now(),
        });
        self.review(jobs, cluster);
    }

    /// Takes a worker's answer to a question that was asked for the request with this ticket.
    pub fn answer(
        &mut self,
        ticket: Ticket,
        inquiry: Inquiry,
        worker: WorkerId,
        answer: Answer,
        jobs: &mut Jobs,
        cluster: &mut Decider,
    ) {
        if inquiry == Inquiry::Relisting {
            self.relistings.answer(ticket, worker, answer, cluster.observer());
            return self.review(jobs, cluster);
        }
        if inquiry == Inquiry::Search {
            self.searches.answer(ticket, worker, answer, &mut cluster.proposer());
            return self.review(jobs, cluster);
        }
        if let (Inquiry::Stamps(batch), Some(it)) = (inquiry, self.restampings.get_mut(ticket)) {
            it.answer(batch, worker, answer, cluster.observer());
            return self.review(jobs, cluster);
        }
        if let (Inquiry::Plan(asked), Some(planning)) = (inquiry, self.stages.planning(ticket)) {
            return planning.hear(asked, answer);
        }
        let Some(submission) = self.pending.iter_mut().find(|it| it.ticket == ticket) else {
            return;
        };
        match (inquiry, &mut submission.preview) {
            (Inquiry::Plan(asked), _) => submission.planning.hear(asked, answer),
            (Inquiry::Preview, Some(preview)) => preview.answer(worker, answer, cluster.observer()),
            (Inquiry::Preview, None)
            | (Inquiry::Relisting | Inquiry::Search | Inquiry::Stamps(_), _) => return,
        }
        self.review(jobs, cluster);
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: Observer) {
        self.relistings.hear(worker, heartbeat, cluster);
    }

    /// Starts the analysis of the oldest request that waits for one: a dry run's if `mode` is that, and
    /// otherwise a real job's.
    pub fn next_analysis(&mut self, mode: Mode, catalog: &Catalog) -> Option<Analysis> {
        if mode != Mode::Forecast
            && let Some(analysis) = self.stages.next_analysis(catalog)
        {
            return Some(analysis);
        }
        let is_alike = |other| (other == Mode::Forecast) == (mode == Mode::Forecast);
        let is_due = |it: &&mut Submission| is_alike(it.mode) && it.planning.awaits_analysis();
        self.pending.iter_mut().filter(is_due).find_map(
            |Submission { request, planning, .. }| {
                let Work::Join(join) = &request.work else { return None };
                planning.start_analysis(join, catalog)
            },
        )
    }

    pub fn analyzed(&mut self, analyzed: Analyzed, jobs: &mut Jobs, cluster: &mut Decider) {
        if let Some(submission) = self.pending.iter_mut().find(|it| it.ticket == analyzed.ticket) {
            submission.planning.finish_analysis(analyzed);
            self.review(jobs, cluster);
        } else if let Some(planning) = self.stages.planning(analyzed.ticket) {
            planning.finish_analysis(analyzed);
        }
    }

    /// Call it after every input.
    pub fn plan_stages(&mut self, jobs: &mut Jobs, cluster: &mut Decider) {
        self.stages.review(jobs, cluster);
    }

    /// Answers each request that has nothing more to wait for.
    pub fn review(&mut self, jobs: &mut Jobs, cluster: &mut Decider) {
        self.relistings.stop_unwanted(cluster.fleet.now(), cluster.outbox);
        self.searches.stop_unwanted(cluster.fleet.now(), cluster.outbox);
        self.restampings.stop_unwanted(cluster.fleet.now(), cluster.outbox);
        self.pending.retain_mut(|submission| {
            let is_ready = submission.advance(
                &mut self.relistings,
                &mut self.searches,
                &mut self.restampings,
                &mut cluster.asker(),
            );
            if is_ready {
                let reply = submission.accept(jobs, cluster);
                cluster.log.reply(submission.ticket, reply);
                submission.planning.cancel_questions(cluster.outbox);
                // This comes last, so that neither the reply nor the job waits for it to be logged.
                if submission.mode != Mode::Forecast {
                    let at = cluster.settings.began_at + submission.submitted_at;
                    note_submission(&submission.request.name, at, cluster.log);
                }
            }
            !is_ready
        });
    }

    /// Drops a dry run whose client has gone. A real job starts all the same.
    pub fn abandon(&mut self, ticket: Ticket, outbox: &mut Outbox) {
        let is_abandoned = |it: &mut Submission| it.ticket == ticket && it.mode == Mode::Forecast;
        self.pending
            .extract_if(.., is_abandoned)
            .for_each(|it| it.planning.cancel_questions(outbox));
    }
}

impl Submission {
    /// Asks the workers whatever is due. Returns whether the request can now be answered.
    fn advance(
        &mut self,
        relistings: &mut Relistings,
        searches: &mut Searches,
        restampings: &mut Restampings,
        cluster: &mut Asker,
    ) -> bool {
        let (now, request) = (cluster.fleet.now(), &self.request);
        // With no worker there are no samples, and so no local hot sets.
        let lacks_workers = cluster.is_awaiting_workers() || cluster.fleet.live().next().is_none();
        self.await_workers_until.take_if(|until| !lacks_workers || *until <= now);
        let is_ready = self.await_workers_until.is_none()
            && match &request.work {
                Work::Join(join)
                    if is_new(request, cluster.catalog()) || self.mode == Mode::Forecast =>
                {
                    // It may have been held back while an earlier run had its name.
                    self.relisting = Ok(());
                    if self.awaits_stamps {
                        match restampings.advance(request, self.ticket, cluster) {
                            Some(Ok(())) => self.awaits_stamps = false,
                            verdict => return self.note(verdict, now),
                        }
                    }
                    self.planning.advance(join, cluster)
                }
                Work::Join(_) if resubmission::awaits_earlier_run(request, cluster.observer()) => {
                    self.note(None, now)
                }
                Work::Join(_) => {
                    let verdict = searches.advance(request, self.ticket, cluster);
                    self.note(verdict, now)
                }
                // A reader may ask for a dry run, which must not have whole tables read.
                Work::Attach { .. } if self.mode != Mode::Forecast => {
                    let verdict = relistings.advance(request, self.ticket, cluster);
                    self.note(verdict, now)
                }
                _ => true,
            };
        let request = &self.request;
        if is_ready
            && self.preview.is_none()
            && self.mode == Mode::Forecast
            && request.destination().is_some()
            && is_new(request, cluster.catalog())
            && let Work::Join(join) = &request.work
            && let Ok(Some(Planned { plan, .. })) = self.check(cluster.observer())
        {
            let (versions, tables) = (&request.input_versions, cluster.log.catalog().tables());
            let others = join.other_inputs().filter_map(|it| tables.input(it, versions).ok());
            let others = Vec::from_iter(others);
            self.preview = Some(Preview::new(request, plan, &others, self.ticket, cluster));
        }
        let is_previewed = self.preview.as_mut().is_none_or(|it| it.advance(cluster));
        is_ready && is_previewed
    }

    /// Takes the verdict on a repeat, if there is one yet. Returns whether its client is due an answer.
    fn note(&mut self, verdict: Option<Result<(), Refusal>>, now: Duration) -> bool {
        let is_due = verdict.is_some() || now >= self.submitted_at + HOLD_TIME;
        self.relisting = verdict.unwrap_or(Err(Refusal::Rereading));
        is_due
    }

    /// Starts the job unless its name is known already, or makes the dry run's forecast.
    fn accept(&self, jobs: &mut Jobs, cluster: &mut Decider) -> Reply {
        if cluster.catalog().needs_recovery() {
            return Err(Refusal::CatalogLost);
        }
        let request = &self.request;
        resubmission::check(request, cluster.catalog())?;
        self.relisting.clone()?;
        if self.mode != Mode::Forecast {
            if is_new(request, cluster.catalog())
                && let Err(failure) = self.start_job(jobs, cluster)
            {
                if self.mode == Mode::Start || matches!(failure, Failure::InputWithdrawn(_)) {
                    return Err(failure.into());
                }
                let (job, request) = (JobId(cluster.random.random()), as_logged(request));
                let failure = failure.abridged();
                cluster.log.must_apply(JobCommand::Refuse { job, request, failure });
            }
            let mut response = job_reply(&request.name, jobs, cluster.observer())?;
            if let Response::Job(job) = &mut response {
                job.repeat_warning = resubmission::warning(request, cluster.catalog());
            }
            return Ok(response);
        }
        let planned = self.check(cluster.observer())?;
        let planned = planned.ok_or_else(|| Failure::BadJoin("only a join has a plan".into()))?;
        if let Some(counts) = self.planning.key_counts(&planned.plan) {
            return Ok(Response::KeyCounts(counts));
        }
        if is_new(request, cluster.catalog()) {
            cluster.catalog().check_target(request)?;
        }
        let in_store = self.preview.as_ref().map(Preview::verdict).transpose()?.flatten();
        self.planning.check_rows()?;
        let redundancy = self.redundancy(cluster.observer())?;
        let base = match in_store {
            Some(base) => {
                base.as_ref().map(|(record, table)| (record, table, true)).map_err(|&it| it)
            }
            None => cluster
                .catalog()
                .base_named(&request.into)
                .map(|it| refresh::parts_of(it, true, redundancy, cluster.catalog())),
        };
        let verdict =
            || refresh::forecast(request, &planned.plan, base, redundancy, cluster.observer());
        let refresh = request.is_refresh().then(verdict);
        Ok(Response::Forecast(
            forecast(request, planned, refresh, redundancy, cluster.observer()).into(),
        ))
    }

    /// Checks the request's names, and returns its plan if it is a join.
    fn check<'a>(&'a self, cluster: Observer<'a>) -> Result<Option<Planned<'a>>, Failure> {
        let request = &self.request;
        check_name(&request.name)?;
        check_places(request)?;
        let Work::Join(join) = &request.work else { return Ok(None) };
        let mut planned = self.planning.plan(join, cluster)?;
        if request.is_edit() {
            editing::fit(request, &planned.plan.result, cluster.catalog())?;
        }
        if request.cuts != Cuts::Forgotten && !planned.resolved.views.is_empty() {
            return Err(Failure::BadRequest("a job of several stages cannot keep its cuts".into()));
        }
        if let Cuts::Like(version) = request.cuts {
            planned.plan = cluster.catalog().repeat_plan(version, &join.spec, &planned.plan)?;
        }
        Ok(Some(planned))
    }

    fn redundancy(&self, cluster: Observer) -> Result<Redundancy, Failure> {
        let (request, roster) = (&self.request, cluster.catalog().roster());
        match request.work {
            _ if request.destination().is_some() => Ok(Redundancy::ObjectStore),
            _ if cluster.settings.one_copy => Ok(Redundancy::OneCopy),
            // Such an attach stores nothing, so the workers' racks must not stand in its way.
            Work::Attach { ref options, .. } if !options.replicates => {
                roster.redundancy(Some(FailureDomain::Machines))
            }
            _ => {
                // An ephemeral worker can be counted on only while it is here.
                let is_here =
                    |it| cluster.outbox.is_in_session(it) && !cluster.fleet.is_leaving(it);
                let counted =
                    roster.staying().filter(|(id, it)| !it.site.is_ephemeral() || is_here(*id));
                let sites = Vec::from_iter(counted.map(|(_, it)| &it.site));
                match request.copies_across {
                    None if cluster.settings.is_hosted && sites.len() < 2 => Ok(Redundancy::OneCopy),
                    _ if !sites.is_empty() && !sites.iter().any(|it| it.keeps_tables()) => {
                        Err(Failure::BadRequest(
                            "every worker is --ephemeral, so none can keep a table; write to a URL such as \
                             s3://lake/table/, or start two workers without that flag".into(),
                        ))
                    }
                    wanted => Redundancy::choose(wanted, &sites),
                }
            }
        }
    }

    fn start_job(&self, jobs: &mut Jobs, cluster: &mut Decider) -> Result<(), Failure> {
        let request = &self.request;
        let planned = self.check(cluster.observer())?;
        let sources = planned.as_ref().map(|it| sources(request, it, cluster.catalog()));
        let expects = Some(expectation(request, cluster.catalog())?);
        let (plan, sources) = (planned.map(|planned| planned.plan), sources.unwrap_or_default());
        let redundancy = self.redundancy(cluster.observer())?;
        let (job, request) = (JobId(cluster.random.random()), as_logged(request));
        match cluster.log.apply(JobCommand::Submit {
            job,
            request,
            redundancy,
            plan: plan.map(Box::new),
            sources,
            expects,
        }) {
            Ok(()) => {
                jobs.add(job, cluster.catalog());
                Ok(())
            }
            Err(Denial::Request(failure)) => Err(failure),
            Err(denial) => unreachable!("a submit is denied only for the request: {denial}"),
        }
    }
}

fn is_new(request: &JobRequest, catalog: &Catalog) -> bool {
    catalog.jobs().meant_by(request).is_none()
}

fn as_logged(request: &JobRequest) -> Box<JobRequest> {
    Box::new(JobRequest { input_versions: Default::default(), ..request.clone() })
}

fn expectation(request: &JobRequest, catalog: &Catalog) -> Result<Expectation, Failure> {
    // The adapter of a table in a store finds its conflicts itself.
    let (Work::Join(join), None) = (&request.work, request.destination()) else {
        return Ok(Expectation::Nothing);
    };
    let version =
        |name| catalog.tables().input(name, &request.input_versions).expect("it is planned").job;
    catalog.expectation_of(request, join.inputs().map(|name| version(name)))
}

fn sources(request: &JobRequest, planned: &Planned, catalog: &Catalog) -> Sources {
    let Work::Join(join) = &request.work else { return Sources::default() };
    let table =
        |name| catalog.tables().input(name, &request.input_versions).expect("it is planned");
    let with_inputs = |views: &BTreeMap<String, Table>| {
        let inputs = join.inputs().map(|name| (name.clone(), table(name).job));
        let tables = inputs.chain(views.iter().map(|(name, view)| (name.clone(), view.job)));
        (tables.collect(), views.values().cloned().collect())
    };
    // A plan without the lookups has several stages, and so cannot keep or repeat cuts.
    let fallback = planned.resolved.fallback.as_ref().filter(|_| request.cuts == Cuts::Forgotten);
    let fallback = fallback.map(|(views, result)| {
        let (tables, views) = with_inputs(views);
        Fallback { tables, views, result: result.clone() }.into()
    });
    let views = Some(&planned.resolved.views).filter(|it| !it.is_empty() || request.is_edit());
    let (tables, views) = views.map(with_inputs).unwrap_or_default();
    Sources { tables, views, fallback }
}

/// Checks the name or URL of the job's destination. Only a join's temporary input may have a URL as
/// a table's name.
fn check_places(request: &JobRequest) -> Result<(), Failure> {
    match &request.work {
        _ if request.cuts != Cuts::Forgotten
            && (Url::is_meant_by(&request.into) || request.refresh || request.is_edit()) =>
        {
            Err(Failure::BadRequest("only a plain join into the cluster keeps its cuts".into()))
        }
        _ if request.is_edit() && request.refresh => Err(Failure::BadRequest(
            "--refresh chooses the files of one of the cluster's own tables itself; leave out \
             --partition-by, or write to a URL"
                .into(),
        )),
        Work::Join(_) if Url::is_meant_by(&request.into) => match request.into.contains('*') {
            true => Err(Failure::BadUrl),
            false => Url::parse(&request.into).map(drop),
        },
        Work::Attach { folder, options } if Url::is_meant_by(folder) && options.replicates => {
            let reason =
                "--replicate is for files under the workers' --input; a store keeps its own copies";
            Err(Failure::BadRequest(reason.into()))
        }
        Work::Attach { folder, .. } if Url::is_meant_by(folder) => {
            let is_for_join = request.into.starts_with(&Url::parse(folder)?.table_for(""));
            if is_for_join { Ok(()) } else { check_table_name(&request.into) }
        }
        _ => check_table_name(&request.into),
    }
}

/// Every other URL has a slash, which no name may have.
fn check_table_name(name: &str) -> Result<(), Failure> {
    check_name(name)?;
    let reason = "only `join` and `sql` write to a catalog; give the table a plain name";
    if Url::is_meant_by(name) { Err(Failure::BadRequest(reason.into())) } else { Ok(()) }
}

fn check_name(name: &str) -> Result<(), Failure> {
    let is_odd = |c: char| c.is_whitespace() || c.is_control() || c == '/';
    match (1..=NAME_CHARS_MAX).contains(&name.chars().count()) && !name.contains(is_odd) {
        true => Ok(()),
        false => Err(Failure::BadName(name.chars().take(NAME_CHARS_MAX + 1).collect())),
    }
}
