//! The dispatcher's tasks. Each lives only as long as the state that it works for.

use bytes::Bytes;
use lazyjoin_model::{JobId, SegmentId, SplitId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Written};
use tokio::task::{AbortHandle, Id, JoinSet};

use crate::compute::ScanOutcome;
use crate::pulling::PullId;
use crate::transfer::{Delivery, Setback};

pub enum Done {
    Scan(JobId, SplitId, ScanOutcome),
    Pull(PullId, Result<Delivery, Setback>),
    Filter(SegmentId, Option<Bytes>),
    Join(SegmentId, Result<Written, Fault>),
    Copy(SegmentId, Result<(), Setback>),
    Noted,
    Answer(u64, Answer),
}

#[derive(Default)]
pub struct Tasks(JoinSet<Done>);

/// Dropping it cancels the task.
pub struct Task(AbortHandle);

impl Tasks {
    pub fn spawn<T>(
        &mut self,
        work: impl Future<Output = T> + Send + 'static,
        label: impl FnOnce(T) -> Done + Send + 'static,
    ) -> Task {
        Task(self.0.spawn(futures::FutureExt::map(work, label)))
    }

    /// The next task to end. If one has panicked, so does this.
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

impl Task {
    pub fn id(&self) -> Id {
        self.0.id()
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}
