//! The work that workers have retained of joins which may not go on yet.
//!
//! After a restart of the quorum, a join into object storage waits until its table has been asked for its
//! commit. Closing it meanwhile would throw away all its runs, and the input would be downloaded again.

use std::collections::BTreeMap;

use lazyjoin_model::{JobId, WorkerId};
use lazyjoin_protocol::session::{JobEvent, Order, RetainedJob};

use crate::cluster::outbox::Outbox;
use crate::cluster::views::Director;
use crate::join::Join;
use crate::progress::recent::RecentProgress;

/// What each worker had when its session began, and what it has reported since. It gets no new work, so
/// those reports are only a few for each task and split that it had.
#[derive(Default)]
pub(super) struct KeptWork(BTreeMap<(JobId, WorkerId), (RetainedJob, Vec<JobEvent>)>);

impl KeptWork {
    pub fn keep(&mut self, worker: WorkerId, retained: RetainedJob) {
        self.0.insert((retained.job, worker), (retained, Vec::new()));
    }

    pub fn note(&mut self, worker: WorkerId, job: JobId, event: JobEvent) {
        self.0.entry((job, worker)).and_modify(|(_, events)| events.push(event));
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.0.retain(|&(_, other), _| other != worker);
    }

    /// Call this before the join's first review.
    pub fn hand_to(
        &mut self,
        join: &mut Join,
        progress: &mut RecentProgress,
        cluster: &mut Director,
    ) {
        let job = join.job;
        for ((_, worker), (retained, events)) in self.0.extract_if(.., |key, _| key.0 == job) {
            // Any of these may complete the ledger.
            let is_open = |cluster: &Director| {
                cluster.catalog().jobs().join(job).is_some_and(|it| !it.is_sealed())
            };
            if is_open(cluster) {
                join.adopt(worker, Some(retained), progress, cluster);
            }
            for event in events {
                if is_open(cluster) {
                    join.handle(worker, event, progress, cluster);
                }
            }
        }
    }

    /// Has the workers drop their work of the jobs that wait no more.
    pub fn close_unless(&mut self, is_waiting: impl Fn(JobId) -> bool, outbox: &mut Outbox) {
        for ((job, worker), _) in self.0.extract_if(.., |key, _| !is_waiting(key.0)) {
            outbox.order(worker, Order::Close(job));
        }
    }
}
