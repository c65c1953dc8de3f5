//! Requests about one job that may have to wait: for its end, for a look at its table, or until it can be cancelled.

use std::time::Duration;

use lazyjoin_catalog::Past;
use lazyjoin_model::{Failure, JobId, Outcome, WorkerId};
use lazyjoin_protocol::client::Refusal;
use lazyjoin_protocol::session::Answer;

use super::status::{tell_of_cancel, tell_of_checked_job};
use crate::cluster::views::Decider;
use crate::interface::{Action, Ticket};
use crate::jobs::Jobs;
use crate::objects::Looks;

const WAIT_MAX: Duration = Duration::from_secs(10);
/// A client that waits for a table is told to ask again after this long, since it waits only seconds for a reply.
const HOLD_TIME: Duration = Duration::from_secs(1);
/// A look delays the failure of a waiting command by no more than this part of its stall timeout.
const LOOKS_PER_STALL_TIMEOUT: u32 = 4;

#[derive(Default)]
pub(crate) struct Polls {
    waiting: Vec<Poll>,
    looks: Looks,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wish {
    /// The job's state when it ends, or after this long.
    State(Duration),
    Cancel,
}

struct Poll {
    ticket: Ticket,
    job_name: String,
    wish: Wish,
    since: Duration,
}

impl Polls {
    pub fn add(
        &mut self,
        ticket: Ticket,
        job_name: String,
        wish: Wish,
        jobs: &Jobs,
        cluster: &mut Decider,
    ) {
        self.waiting.push(Poll { ticket, job_name, wish, since: cluster.fleet.now() });
        self.review(jobs, cluster);
    }

    pub fn review(&mut self, jobs: &Jobs, cluster: &mut Decider) {
        self.waiting.retain(|poll| !poll.advance(&mut self.looks, jobs, cluster));
        self.looks.stop_unwanted(&mut cluster.asker());
    }

    pub fn looked(
        &mut self,
        job: JobId,
        worker: WorkerId,
        answer: Answer,
        jobs: &Jobs,
        cluster: &mut Decider,
    ) {
        self.looks.answer(job, worker, answer, &mut cluster.proposer());
        self.review(jobs, cluster);
    }
}

/// Whether the job ran to its end and was turned down. Its store has just answered, so its command gets the whole look.
fn is_verdict(failure: &Failure) -> bool {
    matches!(failure, Failure::CommitConflict { .. } | Failure::CheckFailed(_))
}

impl Poll {
    /// Returns whether it has been answered.
    fn advance(&self, looks: &mut Looks, jobs: &Jobs, cluster: &mut Decider) -> bool {
        let (ticket, name, now) = (self.ticket, &self.job_name, cluster.fleet.now());
        let (named, waited) = (cluster.catalog().jobs().named(name), now - self.since);
        let check = match (self.wish, named) {
            (Wish::State(wait), Some((_, None))) if waited < wait.min(WAIT_MAX) => return false,
            (Wish::State(wait), Some((job, outcome)))
                if !wait.is_zero()
                    && !matches!(outcome, Some(Outcome::Failed(it)) if is_verdict(it)) =>
            {
                let patience = job.request.stall_timeout / LOOKS_PER_STALL_TIMEOUT;
                looks.advance(name, patience, &mut cluster.asker())
            }
            // After a restart, a job cannot fail until its table has answered. Time counts from the election.
            (Wish::Cancel, Some((job, None)))
                if job.past == Past::Unchecked && now < Looks::TIME_MAX =>
            {
                None
            }
            (wish, named) => {
                if let (Wish::Cancel, Some((job, None))) = (wish, named) {
                    cluster.log.fail(job.id, Failure::Cancelled);
                }
                looks.advance(name, Looks::TIME_MAX, &mut cluster.asker())
            }
        };
        match (check, self.wish) {
            (Some(check), Wish::State(_)) => {
                tell_of_checked_job(ticket, name, check, jobs, &mut cluster.proposer())
            }
            (Some(check), Wish::Cancel) => {
                tell_of_cancel(ticket, name, check, jobs, &mut cluster.proposer())
            }
            (None, _) if waited < HOLD_TIME => return false,
            (None, _) => cluster.outbox.push(Action::Reply(ticket, Err(Refusal::Rereading).into())),
        }
        true
    }
}
