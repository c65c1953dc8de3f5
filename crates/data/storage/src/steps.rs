//! Lets a caller see that a long call is getting somewhere, whichever store and library it is in, and
//! lets that library see that its caller has gone.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use object_store::Result;
use tokio_util::sync::CancellationToken;

use crate::fault::transient;
use crate::metadata_budget::{Claim, FETCHED_EXPANSION};

tokio::task_local! {
    static CURRENT: StepCounter;
}

/// Runs `work`, and raises `steps` whenever a store lists, delivers or takes something for it. If it is
/// dropped before its end, the reads that other threads make for it fail.
pub fn counting_steps<F: Future>(
    steps: &Arc<AtomicU64>,
    work: F,
) -> impl Future<Output = F::Output> + use<F> {
    let counter = StepCounter { steps: Some(steps.clone()), ..StepCounter::default() };
    let on_drop = counter.abandoned.clone().drop_guard();
    CURRENT.scope(counter, work).inspect(|_| drop(on_drop.disarm()))
}

/// Carries the caller's count to another thread.
#[derive(Clone, Debug, Default)]
pub(crate) struct StepCounter {
    steps: Option<Arc<AtomicU64>>,
    abandoned: CancellationToken,
    claim: Option<Claim>,
}

impl StepCounter {
    pub fn current() -> StepCounter {
        CURRENT.try_with(StepCounter::clone).unwrap_or_default()
    }

    pub fn step(&self) {
        if let Some(steps) = &self.steps {
            steps.fetch_add(1, Relaxed);
        }
    }

    pub fn count(&self) -> u64 {
        self.steps.as_ref().map_or(0, |it| it.load(Relaxed))
    }

    /// The same count, for a part of the work that can be abandoned alone.
    pub fn inner(self) -> StepCounter {
        StepCounter { abandoned: self.abandoned.child_token(), ..self }
    }

    pub fn with_claim(self, claim: Claim) -> StepCounter {
        StepCounter { claim: Some(claim), ..self }
    }

    pub fn claim(&self) -> Option<&Claim> {
        self.claim.as_ref()
    }

    pub fn abandon(&self) {
        self.abandoned.cancel();
    }

    pub fn is_abandoned(&self) -> bool {
        self.abandoned.is_cancelled()
    }

    /// Runs `work` with this counter. Once that is abandoned, it is not polled again and has no outcome.
    pub async fn unless_abandoned<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.abandoned.cancelled() => None,
            outcome = CURRENT.scope(self.clone(), work) => (!self.is_abandoned()).then_some(outcome),
        }
    }

    /// Call it before taking so much more memory for a table's metadata. After an error, the request
    /// [gives way](crate::room) whatever the caller does.
    pub fn hold(&self, bytes: usize) -> Result<(), &'static str> {
        let Some(claim) = &self.claim else { return Ok(()) };
        claim.grow(bytes);
        if self.is_abandoned() { Err("the request has given way") } else { Ok(()) }
    }

    /// The same, before so many bytes are fetched or inflated.
    pub fn hold_fetched(&self, bytes: u64) -> Result<()> {
        self.hold((bytes as usize).saturating_mul(FETCHED_EXPANSION)).map_err(transient)
    }

    /// For a read that a library waits for on a thread. Dropping its caller does not stop that thread.
    pub async fn while_wanted<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = self.abandoned.run_until_cancelled(read).await;
        outcome.unwrap_or_else(|| Err(transient("nobody waits for it any more")))
    }

    /// The same for a stream. It ends with an error, so that nobody takes a part for the whole.
    pub fn all_while_wanted<T: Send + 'static>(
        &self,
        items: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let next = |(this, items): (StepCounter, Option<BoxStream<'static, _>>)| async move {
            let mut items = items?;
            match this.while_wanted(items.next().map(Ok)).await {
                Ok(item) => Some((item?, (this, Some(items)))),
                Err(abandoned) => Some((Err(abandoned), (this, None))),
            }
        };
        stream::unfold((self.clone(), Some(items)), next).fuse().boxed()
    }

    pub fn around<T>(self, work: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self, work)
    }
}

pub(crate) fn step() {
    CURRENT.try_with(StepCounter::step).ok();
}

pub(crate) fn hold(bytes: usize) -> Result<(), &'static str> {
    StepCounter::current().hold(bytes)
}

pub(crate) fn hold_fetched(bytes: u64) -> crate::Result<()> {
    StepCounter::current().hold_fetched(bytes).map_err(crate::fault::fault)
}
