//! Ends jobs and answers clients, each through the log.

use lazyjoin_catalog::{Command, Denial, JobCommand, ObjectCommand};
use lazyjoin_model::{Failure, JobId};
use lazyjoin_protocol::client::{Refusal, Reply};

use super::log::Log;
use crate::interface::{Action, Ticket};
use crate::limits::check_totals;

impl Log {
    /// Sends the reply once nothing can undo the catalog as it now is.
    pub fn reply(&mut self, ticket: Ticket, reply: Reply) {
        self.when_safe(reply_action(ticket, reply));
    }

    /// As [`Log::reply`], but never without the witnesses that a commit needs.
    pub fn reply_as_to_commit(&mut self, ticket: Ticket, reply: Reply) {
        self.when_witnessed_by_quorum(reply_action(ticket, reply));
    }

    /// Fails the job, unless it has ended already or may have published in object storage. A query starts
    /// over instead, if its other plan may avoid the failure.
    pub fn fail(&mut self, job: JobId, failure: Failure) {
        let failure = self.allowing_for_earlier_runs(job, failure);
        let failure = failure.abridged();
        let jobs = self.catalog().jobs();
        if let Some(running) = jobs.running(job).filter(|_| !jobs.is_irrevocable(job)) {
            if running.fallback.is_some() && other_plan_may_avoid(&failure) {
                // It is as random as the old one, and a job falls back only once.
                let new_id = JobId(!job.0);
                tracing::warn!(%job, %new_id, %failure, "a query starts over with its other plan");
                return self.must_apply(JobCommand::FallBack { job, new_id });
            }
            tracing::warn!(%job, name = running.request.name, %failure, "a job has failed");
            self.must_apply(JobCommand::Fail(job, failure));
        }
    }

    /// A job that stalls before it has its layout has not learned whether its table has a commit of its name.
    fn allowing_for_earlier_runs(&self, job: JobId, failure: Failure) -> Failure {
        let jobs = self.catalog().jobs();
        let is_unasked = jobs.running(job).is_some_and(|it| {
            it.request.may_have_run_elsewhere() && jobs.writing(it.owner()).is_none()
        });
        match failure {
            Failure::Stuck { stall_timeout_seconds, obstacles } if is_unasked => {
                Failure::TableUnasked { stall_timeout_seconds, obstacles }
            }
            failure => failure,
        }
    }

    /// Ends the job with its outcome unknown, if it may have published in object storage.
    pub fn abandon(&mut self, job: JobId, mut reason: String) {
        if self.catalog().jobs().is_irrevocable(job) {
            lazyjoin_model::abridge(&mut reason);
            tracing::warn!(%job, reason, "a job has ended with its outcome unknown");
            self.must_apply(ObjectCommand::Abandon { job, reason });
        }
    }

    /// Applies a command that commits the job or takes it a stage nearer to that. If the
    /// command is denied because of the request, the job fails instead.
    pub fn conclude(&mut self, job: JobId, command: impl Into<Command>) {
        let command = command.into();
        if let Command::Job(
            JobCommand::Publish { table, .. }
            | JobCommand::Replicate { table, .. }
            | JobCommand::Unreplicate { table, .. },
        ) = &command
            && let Err(failure) = check_totals(&table.files)
        {
            return self.fail(job, failure);
        }
        match self.apply(command) {
            Ok(()) => {}
            // Another job has made or replaced the table in the meantime, or the command is too large.
            Err(Denial::Request(failure)) => self.fail(job, failure),
            Err(denial) => unreachable!("job {job} was checked beforehand: {denial}"),
        }
    }
}

pub(super) fn reply_action(ticket: Ticket, reply: Reply) -> Action {
    let reply = reply.map_err(|refusal| match refusal {
        Refusal::Failed(failure) => failure.abridged().into(),
        refusal => refusal,
    });
    Action::Reply(ticket, Box::new(reply))
}

/// The failure of a key has the kind of the place that computed it, on which programs rely. So only its words
/// tell it from others there. To mistake another for it costs a second try, and no more.
fn other_plan_may_avoid(failure: &Failure) -> bool {
    match failure {
        Failure::LookupTooLarge { .. } => true,
        Failure::UnfitValue { reason, .. } | Failure::BadJoin(reason) => {
            reason.contains("the key `") && reason.contains("` fails on a row")
        }
        _ => false,
    }
}
