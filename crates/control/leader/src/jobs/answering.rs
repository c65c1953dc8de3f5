//! Finds the jobs whose open questions are getting further. A worker may need hours to answer one,
//! as when it reads all the files of an attach, or merges files over a slow link.

use std::collections::BTreeMap;

use lazyjoin_model::{Effort, JobId, WorkerId};
use lazyjoin_protocol::session::Heartbeat;

use crate::cluster::outbox::{Outbox, Subject, Topic};

/// A table whose store is a minute late gives way this often on one worker before it is read to its end.
const EXCUSES_PER_WORKER: usize = 6;
/// Tables that will never be read may keep dropping each other, and their jobs must still fail.
const EXCUSES_MAX: usize = 48;

#[derive(Default)]
pub(super) struct Answering {
    /// What each worker last reported.
    steps: BTreeMap<WorkerId, Vec<(u64, u64)>>,
    /// It names a worker only if no other could do the same work.
    efforts: BTreeMap<(JobId, Subject, Option<WorkerId>), Effort>,
    /// How often an effort has been [counted anew](Answering::excuse).
    excuses: BTreeMap<(JobId, Subject), usize>,
}

impl Answering {
    /// Returns the jobs that have made progress. `asks_all` says whether each worker has its own part of a job,
    /// and `first_try` which earlier question one repeats.
    pub fn hear(
        &mut self,
        worker: WorkerId,
        heartbeat: &Heartbeat,
        outbox: &Outbox,
        asks_all: impl Fn(JobId) -> bool,
        first_try: impl Fn(JobId, Subject) -> Subject,
    ) -> Vec<JobId> {
        let before = self.steps.insert(worker, heartbeat.answering.clone()).unwrap_or_default();
        let advanced = |&(number, steps): &(u64, u64)| {
            let &Topic::Job(job, subject) = outbox.topic(worker, number)? else { return None };
            let from = before.iter().find(|it| it.0 == number).map_or(0, |it| it.1);
            let subject = first_try(job, subject);
            let effort = self.efforts.entry((job, subject, asks_all(job).then_some(worker)));
            effort.or_default().advance(from, steps).then_some(job)
        };
        heartbeat.answering.iter().filter_map(advanced).collect()
    }

    /// One of so many `workers` has dropped a request to make room for another. To do that work again is
    /// not to go in circles, so it counts as new.
    pub fn excuse(&mut self, job: JobId, subject: Subject, workers: usize) {
        let excuses = self.excuses.entry((job, subject)).or_default();
        if *excuses < EXCUSES_MAX.min(EXCUSES_PER_WORKER * workers) {
            *excuses += 1;
            self.efforts.remove(&(job, subject, None));
        }
    }

    /// How far the job's questions have got, each in its furthest attempt.
    pub fn steps(&self, job: JobId) -> u64 {
        let own = self.efforts.iter().filter(|(key, _)| key.0 == job);
        own.map(|(_, effort)| effort.furthest()).fold(0, u64::saturating_add)
    }

    pub fn retain(&mut self, is_running: impl Fn(JobId) -> bool) {
        self.efforts.retain(|&(job, ..), _| is_running(job));
        self.excuses.retain(|&(job, _), _| is_running(job));
    }
}
