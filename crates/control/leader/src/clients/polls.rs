//! Long polls: requests that are answered when their job ends, or when their time is up.

use std::time::Duration;

use super::status::tell_of_job;
use crate::cluster::views::Proposer;
use crate::interface::Ticket;
use crate::jobs::Jobs;

const WAIT_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Polls(Vec<Poll>);

struct Poll {
    ticket: Ticket,
    job_name: String,
    until: Duration,
}

impl Polls {
    pub fn add(
        &mut self,
        ticket: Ticket,
        job_name: String,
        wait: Duration,
        jobs: &Jobs,
        cluster: &mut Proposer,
    ) {
        self.0.push(Poll { ticket, job_name, until: cluster.fleet.now() + wait.min(WAIT_MAX) });
        self.review(jobs, cluster);
    }

    pub fn review(&mut self, jobs: &Jobs, cluster: &mut Proposer) {
        let is_running =
            |name: &str| matches!(cluster.catalog().jobs().named(name), Some((_, None)));
        let due = self
            .0
            .extract_if(.., |it| it.until <= cluster.fleet.now() || !is_running(&it.job_name));
        for Poll { ticket, job_name, .. } in Vec::from_iter(due) {
            tell_of_job(ticket, &job_name, jobs, cluster);
        }
    }
}
