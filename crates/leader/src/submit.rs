//! Takes in a job. A join is planned first, so that all that decides a row's partition is in the one
//! entry that starts the job. A dry run goes the same way, and stops short of that entry.

use std::time::Duration;

use lazyjoin_catalog::{Command, Denial};
use lazyjoin_model::{Failure, JobId, JobRequest, JoinRequest, Redundancy, Url, Work, WorkerId};
use lazyjoin_protocol::client::{Reply, Response};
use lazyjoin_protocol::session::Answer;
use lazyjoin_rows::DeltaSchema;
use rand::Rng;

use crate::active::Active;
use crate::forecast::forecast;
use crate::gathering::GATHERING_TIME;
use crate::objects::Preview;
use crate::planning::{Asked, Planned, Planning};
use crate::{Leader, Ticket};

const NAME_CHARS_MAX: usize = 200;

/// A request that is not yet a job.
pub(crate) struct Submission {
    ticket: Ticket,
    request: JobRequest,
    aim: Aim,
    /// It waits for the workers to have gathered, but no longer than this.
    gathering_until: Option<Duration>,
    planning: Planning,
    preview: Option<Preview>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Aim {
    Start,
    Forecast,
}

impl Leader {
    pub(crate) fn submit(&mut self, ticket: Ticket, request: JobRequest, aim: Aim) {
        let gathering_until = Some(self.cluster.fleet.now() + GATHERING_TIME);
        let planning = Planning::new(ticket, self.cluster.random.random());
        let is_new = self.cluster.catalog().jobs().named(&request.name).is_none();
        let preview = match aim {
            Aim::Forecast if is_new => Preview::of(&request, ticket, &mut self.cluster),
            _ => None,
        };
        self.submissions.push(Submission {
            ticket,
            request,
            aim,
            gathering_until,
            planning,
            preview,
        });
        self.review_submissions();
    }

    pub(crate) fn previewed(&mut self, ticket: Ticket, worker: WorkerId, answer: Answer) {
        let submission = self.submissions.iter_mut().find(|it| it.ticket == ticket);
        if let Some(preview) = submission.and_then(|it| it.preview.as_mut()) {
            preview.answer(worker, answer, &self.cluster);
            self.review_submissions();
        }
    }

    pub(crate) fn looked(&mut self, ticket: Ticket, asked: Asked, answer: Answer) {
        if let Some(submission) = self.submissions.iter_mut().find(|it| it.ticket == ticket) {
            submission.planning.hear(asked, answer);
            self.review_submissions();
        }
    }

    pub(crate) fn review_submissions(&mut self) {
        let (now, is_gathering) = (self.cluster.fleet.now(), self.is_gathering());
        for mut submission in std::mem::take(&mut self.submissions) {
            let Submission { request, aim, gathering_until, planning, preview, .. } =
                &mut submission;
            gathering_until.take_if(|until| !is_gathering || *until <= now);
            let is_new = self.cluster.catalog().jobs().named(&request.name).is_none();
            let is_ready = gathering_until.is_none()
                && match &request.work {
                    Work::Join(join) if is_new || *aim == Aim::Forecast => {
                        planning.advance(&with_listings(join, request), &mut self.cluster)
                    }
                    _ => true,
                };
            let is_previewed = preview.as_mut().is_none_or(|it| it.advance(&mut self.cluster));
            if is_ready && is_previewed {
                let reply = self.take_in(&submission);
                self.reply(submission.ticket, reply);
            } else {
                self.submissions.push(submission);
            }
        }
    }

    fn take_in(&mut self, submission: &Submission) -> Reply {
        let Submission { request, aim, .. } = submission;
        let known = self.cluster.catalog().jobs().named(&request.name).map(|(job, _)| &job.request);
        if known.is_some_and(|known| (&known.into, &known.work) != (&request.into, &request.work)) {
            return Err(Failure::JobNameTaken(request.name.clone()).into());
        }
        let is_new = known.is_none();
        if *aim == Aim::Start {
            if is_new {
                self.start_job(submission)?;
            }
            return self.job_reply(&request.name);
        }
        let planned = self.check(submission)?;
        let planned = planned.ok_or_else(|| Failure::BadJoin("only a join has a plan".into()))?;
        if is_new {
            self.cluster.catalog().check_target(request)?;
        }
        submission.preview.as_ref().and_then(|it| it.verdict.clone()).transpose()?;
        submission.planning.check_rows()?;
        Ok(Response::Forecast(forecast(planned, self.redundancy(request), &self.cluster).into()))
    }

    /// Returns the plan, if it is a join.
    fn check(&self, submission: &Submission) -> Result<Option<Planned<'_>>, Failure> {
        let request = &submission.request;
        check_name(&request.name)?;
        check_places(request)?;
        let Work::Join(join) = &request.work else { return Ok(None) };
        let planned = submission.planning.plan(&with_listings(join, request), &self.cluster)?;
        if request.destination().is_some() {
            let result = &planned.plan.result;
            DeltaSchema::of(result).map_err(|error| Failure::BadJoin(error.to_string()))?;
        }
        Ok(Some(planned))
    }

    fn redundancy(&self, request: &JobRequest) -> Redundancy {
        match self.settings.one_copy {
            _ if request.destination().is_some() => Redundancy::ObjectStore,
            true => Redundancy::OneCopy,
            false => self.cluster.catalog().roster().redundancy(),
        }
    }

    fn start_job(&mut self, submission: &Submission) -> Result<(), Failure> {
        let request = &submission.request;
        let plan = self.check(submission)?.map(|planned| planned.plan);
        let redundancy = self.redundancy(request);
        let (job, request) = (JobId(self.cluster.random.random()), Box::new(request.clone()));
        match self.cluster.log.apply(Command::Submit { job, request, redundancy, plan }) {
            Ok(()) => {
                let sequence = self.cluster.catalog().sequence();
                self.active.insert(job, Active::Unlogged { sequence });
                Ok(())
            }
            Err(Denial::Request(failure)) => Err(failure),
            Err(denial) => unreachable!("a submit is denied only for the request: {denial}"),
        }
    }
}

/// The client has attached each input that it gave as a folder in S3.
fn with_listings(join: &JoinRequest, request: &JobRequest) -> JoinRequest {
    let table =
        |name: &String| Url::parse(name).map_or(name.clone(), |it| it.table_for(&request.name));
    JoinRequest { tables: join.tables.map(table), ..join.clone() }
}

fn check_places(request: &JobRequest) -> Result<(), Failure> {
    match &request.work {
        Work::Join(_) if Url::is_meant_by(&request.into) => Url::parse(&request.into).map(drop),
        Work::Attach { folder, .. } if Url::is_meant_by(folder) => {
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
