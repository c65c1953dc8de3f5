//! Runs the dispatcher's background work as async tasks, each of which lives only as long as the
//! state that holds its [`Spawned`] handle.

use bytes::Bytes;
use lazyjoin_budget::pulling::PullId;
use lazyjoin_model::{JobId, SegmentId, SplitId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Written};
use tokio::task::{AbortHandle, Id, JoinSet};

use super::job::JobInfo;
use crate::compute::ScanOutcome;
use crate::transfer::{Delivery, TransferError};

/// The outcome of a piece of background work, with what it was for.
pub enum Done {
    Resolved(Box<JobInfo>),
    Job(JobId, JobDone),
    Copy(SegmentId, Result<(), TransferError>),
    CoordinatorsSaved,
    /// With the number of the leader's question.
    Answer(u64, Answer),
}

pub enum JobDone {
    Scan(SplitId, ScanOutcome),
    Pull(PullId, Result<Delivery, TransferError>),
    Filter(SegmentId, Option<Bytes>),
    Join(SegmentId, Result<Written, Fault>),
    /// A part of the list of popular keys, from its holder.
    Popular(Bytes),
    PopularOverdue,
}

#[derive(Default)]
pub struct Spawner(JoinSet<Done>);

/// Dropping it cancels the async task.
pub struct Spawned(AbortHandle);

impl Spawner {
    /// `label` wraps the outcome of `work` for [`Spawner::next`].
    pub fn spawn<T>(
        &mut self,
        work: impl Future<Output = T> + Send + 'static,
        label: impl FnOnce(T) -> Done + Send + 'static,
    ) -> Spawned {
        Spawned(self.0.spawn(futures::FutureExt::map(work, label)))
    }

    /// The next async task to end. If one has panicked, so does this.
    pub async fn next(&mut self) -> (Id, Done) {
        while let Some(ended) = self.0.join_next_with_id().await {
            match ended.map_err(|error| error.try_into_panic()) {
                Ok(ended) => return ended,
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                Err(Err(_cancelled)) => {}
            }
        }
        std::future::pending().await
    }
}

impl Spawned {
    pub fn id(&self) -> Id {
        self.0.id()
    }
}

impl Drop for Spawned {
    fn drop(&mut self) {
        self.0.abort();
    }
}
