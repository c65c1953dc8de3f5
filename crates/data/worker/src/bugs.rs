//! Turns a panic in the work on a job's rows into the failure of that job.
//!
//! Such a panic follows from the rows and the plan, so every worker that got the task would meet it.

use std::cell::Cell;

use lazyjoin_model::Failure;
use lazyjoin_protocol::Fault;

thread_local! {
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Call it on a thread of a [`Pool`](crate::pool::Pool).
pub fn contained<T>(work: impl FnOnce() -> Result<T, Fault>) -> Result<T, Fault> {
    lazyjoin_rows::caught(work).unwrap_or_else(|message| {
        HAS_PANICKED.set(true);
        tracing::error!(reason = message, "the work of a job has panicked");
        Err(Failure::Bug(message).abridged().into())
    })
}

/// Whether this thread's own buffers and flags may be half changed, so that it must take no more work.
pub fn is_thread_spoilt() -> bool {
    HAS_PANICKED.get()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::pool::{Lane, Pool};
    use crate::waits::{InputWatch, Yielding};

    #[tokio::test]
    async fn a_panic_fails_its_job_and_the_next_work_gets_a_new_thread() {
        let (pool, watch) = (Pool::new("test", 1, 0), InputWatch::default());
        let terms =
            Yielding { pool: pool.clone(), lane: Lane::InOrder, wait_min: Duration::MAX, watch };
        let thread = || pool.run(|| std::thread::current().id());
        let (before, failed, after) =
            (thread(), terms.run::<(), _>(|_| panic!("level {} of 2", 3)), thread());
        assert_eq!(failed.await, Err(Failure::Bug("level 3 of 2".into()).into()));
        assert_ne!(before.await, after.await);
    }
}
