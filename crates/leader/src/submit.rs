//! Takes in a job. A join is planned here, after a quick look at its keys, so that all that decides
//! a row's partition is in the one entry that starts the job.

use std::time::Duration;

use lazyjoin_catalog::{Command, Denial};
use lazyjoin_model::{
    Failure, JobId, JobRequest, JoinRequest, KeySample, Plan, Redundancy, Schema, Sides, Url, Work,
};
use lazyjoin_placement::Draft;
use lazyjoin_protocol::client::Refusal;
use lazyjoin_protocol::session::{Answer, Question, Sample};
use lazyjoin_rows::{DeltaSchema, Shape};
use rand::Rng;

use crate::outbox::Topic;
use crate::runs::Run;
use crate::{Cluster, GATHERING_MAX, Leader, Ticket};

const NAME_CHARS_MAX: usize = 200;
/// Samples only make a plan better, so the slowest are not waited for.
const SAMPLING_MAX: Duration = Duration::from_secs(1);
const SAMPLES_PERCENT_MIN: usize = 75;

/// A request that is not yet a job.
pub(crate) struct Submission {
    ticket: Ticket,
    request: JobRequest,
    seed: u64,
    stage: Stage,
}

enum Stage {
    /// Waiting for the workers to have gathered.
    Gathering {
        until: Duration,
    },
    Sampling {
        until: Duration,
        wanted: usize,
        samples: Vec<KeySample>,
    },
}

impl Leader {
    pub(crate) fn submit(&mut self, ticket: Ticket, request: JobRequest) {
        let stage = Stage::Gathering { until: self.cluster.fleet.now() + GATHERING_MAX };
        self.submissions.push(Submission {
            ticket,
            request,
            seed: self.cluster.random.random(),
            stage,
        });
        self.review_submissions();
    }

    pub(crate) fn sampled(&mut self, ticket: Ticket, answer: Answer) {
        let submission = self.submissions.iter_mut().find(|it| it.ticket == ticket);
        if let Some(Submission { stage: Stage::Sampling { samples, .. }, .. }) = submission {
            // A file that cannot be read is for the scan to report.
            samples.push(if let Answer::Sampled(sample) = answer {
                sample
            } else {
                KeySample::default()
            });
            self.review_submissions();
        }
    }

    pub(crate) fn review_submissions(&mut self) {
        let (now, is_gathering) = (self.cluster.fleet.now(), self.is_gathering());
        for mut submission in std::mem::take(&mut self.submissions) {
            if matches!(submission.stage, Stage::Gathering { until } if !is_gathering || until <= now)
            {
                let wanted = (submission.ask_for_samples(&mut self.cluster) * SAMPLES_PERCENT_MIN)
                    .div_ceil(100);
                submission.stage =
                    Stage::Sampling { until: now + SAMPLING_MAX, wanted, samples: Vec::new() };
            }
            match &submission.stage {
                Stage::Sampling { until, wanted, samples }
                    if samples.len() >= *wanted || *until <= now =>
                {
                    let started = self.start_job(&submission, samples).map_err(Refusal::from);
                    let reply = started.and_then(|()| self.job_reply(&submission.request.name));
                    self.reply(submission.ticket, reply);
                }
                _ => self.submissions.push(submission),
            }
        }
    }

    fn start_job(&mut self, submission: &Submission, samples: &[KeySample]) -> Result<(), Failure> {
        let request = &submission.request;
        if let Some((known, _)) = self.cluster.catalog().jobs().named(&request.name) {
            let is_same =
                (&known.request.into, &known.request.work) == (&request.into, &request.work);
            return if is_same { Ok(()) } else { Err(Failure::JobNameTaken(request.name.clone())) };
        }
        check_name(&request.name)?;
        check_places(request)?;
        let plan = match &request.work {
            Work::Join(join) => Some(plan(join, submission.seed, samples, &self.cluster)?),
            Work::Attach { .. } | Work::Load => None,
        };
        let is_for_delta = request.destination().is_some();
        if let Some(plan) = plan.as_ref().filter(|_| is_for_delta) {
            DeltaSchema::of(&plan.result).map_err(|error| Failure::BadJoin(error.to_string()))?;
        }
        let redundancy = match self.settings.one_copy {
            _ if is_for_delta => Redundancy::ObjectStore,
            true => Redundancy::OneCopy,
            false => self.cluster.catalog().roster().redundancy(),
        };
        let (job, request) = (JobId(self.cluster.random.random()), Box::new(request.clone()));
        match self.cluster.log.apply(Command::Submit { job, request, redundancy, plan }) {
            Ok(()) => {
                let submitted = self.cluster.catalog().sequence();
                self.runs.insert(job, Run::Waiting { submitted });
                Ok(())
            }
            Err(Denial::Request(failure)) => Err(failure),
            Err(denial) => unreachable!("a submit is denied only for the request: {denial}"),
        }
    }
}

impl Submission {
    /// Returns how many were asked for. Whatever is wrong with the request is reported later.
    fn ask_for_samples(&self, cluster: &mut Cluster) -> usize {
        let is_new = cluster.catalog().jobs().named(&self.request.name).is_none();
        let (Work::Join(join), true) = (&self.request.work, is_new) else { return 0 };
        let Ok(draft) = draft(join, cluster) else { return 0 };
        let (wanted, keys_max) = (draft.samples_wanted(), draft.popular_max() as u32);
        let (count, schemas) = (wanted.len(), schemas(&draft));
        for (worker, scan) in wanted {
            let (spec, schemas, seed) = (join.spec.clone(), schemas.clone(), self.seed);
            let question =
                Question::Sample(Box::new(Sample { spec, schemas, seed, scan, keys_max }));
            cluster.outbox.ask(worker, question, Topic::Sample(self.ticket));
        }
        count
    }
}

fn plan(
    join: &JoinRequest,
    seed: u64,
    samples: &[KeySample],
    cluster: &Cluster,
) -> Result<Plan, Failure> {
    let draft = draft(join, cluster)?;
    let shape = Shape::new(&schemas(&draft), &join.spec);
    let shape = shape.map_err(|error| Failure::BadJoin(error.to_string()))?;
    Ok(draft.plan(shape.result_schema(), seed, samples))
}

fn draft<'a>(join: &JoinRequest, cluster: &'a Cluster) -> Result<Draft<'a>, Failure> {
    let tables = Sides::try_from_fn(|side| {
        let version = cluster.catalog().tables().named(&join.tables[side]);
        version.map(|it| &it.table).ok_or_else(|| Failure::NoSuchTable(join.tables[side].clone()))
    })?;
    Ok(Draft { tables, how: join.spec.how, policy: join.policy, fleet: &cluster.fleet })
}

fn schemas(draft: &Draft) -> Sides<Schema> {
    draft.tables.map(|table| table.schema.clone())
}

fn check_places(request: &JobRequest) -> Result<(), Failure> {
    match &request.work {
        Work::Join(_) if Url::is_meant_by(&request.into) => Url::parse(&request.into).map(drop),
        Work::Attach { folder } if Url::is_meant_by(folder) => {
            let is_for_join = request.into.starts_with(&Url::parse(folder)?.table_for(""));
            if is_for_join { Ok(()) } else { check_name(&request.into) }
        }
        _ => check_name(&request.into),
    }
}

fn check_name(name: &str) -> Result<(), Failure> {
    let is_odd = |c: char| c.is_whitespace() || c.is_control() || c == '/';
    match (1..=NAME_CHARS_MAX).contains(&name.chars().count()) && !name.contains(is_odd) {
        true => Ok(()),
        false => Err(Failure::BadName(name.chars().take(NAME_CHARS_MAX + 1).collect())),
    }
}
