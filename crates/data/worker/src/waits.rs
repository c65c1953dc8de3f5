//! Keeps an input that hangs from holding the threads, and so the memory, that other work needs.
//!
//! Work that reads `--input` or object storage never blocks in the read itself. The read is made
//! elsewhere, and the work [`wait`]s for it. The wait ends if the work is cancelled. If it has lasted
//! some seconds while other work needs the thread, the work *gives way*: it drops all that it has
//! done, and begins again once that read has been answered.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use lazyjoin_protocol::Fault;

use crate::bugs::contained;
use crate::compute::Steps;
use crate::folder_pool::Threads;
use crate::pool::{Lane, Pool};
use crate::reader::cancellation;
use crate::usage::blocked;

/// How often waiting work checks whether it is cancelled, or should give way.
const WAKE_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    static ATTEMPT: RefCell<Option<Attempt>> = const { RefCell::new(None) };
}

/// Shows the dispatcher whether the input of one scan or one question answers.
#[derive(Clone, Default)]
pub struct InputWatch(Arc<Watched>);

#[derive(Default)]
struct Watched {
    unanswered: AtomicUsize,
    has_moved: AtomicBool,
    steps: Steps,
    reported_steps: AtomicU64,
    /// How many pieces of the work are waiting for their turn.
    in_line: AtomicUsize,
    /// How often other work has advanced meanwhile.
    steps_in_line: AtomicU64,
}

/// Lasts while some work waits for a thread, or for other room that the worker shares out.
pub struct InLine(InputWatch);

impl Drop for InLine {
    fn drop(&mut self) {
        self.0.0.in_line.fetch_sub(1, Relaxed);
    }
}

/// A read that has yet to be answered.
struct Unanswered(InputWatch);

impl InputWatch {
    /// Whether a read has been waited for since the last call, and none has been answered.
    pub fn take_silence(&self) -> bool {
        !self.0.has_moved.swap(false, Relaxed) && self.0.unanswered.load(Relaxed) > 0
    }

    /// Whether the work has got further since the last call.
    pub fn take_advance(&self) -> bool {
        let steps = self.0.steps.load(Relaxed);
        self.0.reported_steps.swap(steps, Relaxed) < steps
    }

    /// For a long call, such as a listing, each time that it gets further.
    pub fn note_step(&self) {
        self.0.has_moved.store(true, Relaxed);
        self.0.steps.fetch_add(1, Relaxed);
    }

    /// Rises with every read that has ended. Other work for a question may raise it too.
    pub fn steps(&self) -> &Steps {
        &self.0.steps
    }

    pub fn join_line(&self) -> InLine {
        self.0.in_line.fetch_add(1, Relaxed);
        InLine(self.clone())
    }

    /// The count for one heartbeat. To wait behind other work is a step if that `has_advanced`. Such
    /// steps are no advance to others, or two that wait could vouch for each other for ever.
    pub fn take_steps_with_waits(&self, has_advanced: bool) -> u64 {
        let step = u64::from(has_advanced && self.0.in_line.load(Relaxed) > 0);
        self.0.steps.load(Relaxed) + self.0.steps_in_line.fetch_add(step, Relaxed) + step
    }

    pub fn around<F: Future>(&self, answer: F) -> impl Future<Output = F::Output> + use<F> {
        if self.0.unanswered.fetch_add(1, Relaxed) == 0 {
            self.0.has_moved.store(true, Relaxed);
        }
        let unanswered = Unanswered(self.clone());
        answer.inspect(move |_| drop(unanswered))
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        self.0.note_step();
        self.0.0.unanswered.fetch_sub(1, Relaxed);
    }
}

/// How to run work that may give way.
#[derive(Clone)]
pub struct Yielding {
    pub pool: Pool,
    pub lane: Lane,
    /// How long it waits before it gives way. This doubles each time, so that work whose input is
    /// only slow comes to an end.
    pub wait_min: Duration,
    pub watch: InputWatch,
}

struct Attempt {
    terms: Yielding,
    cancelled: Arc<AtomicBool>,
    /// The read on which the work has given way.
    abandoned: Option<BoxFuture<'static, Result<(), Fault>>>,
}

impl Yielding {
    /// Queues `work` now. It is called again whenever it has given way, so it must leave nothing
    /// behind when it fails.
    pub fn run<T, Work>(mut self, work: Work) -> impl Future<Output = Result<T, Fault>>
    where
        T: Send + 'static,
        Work: FnMut(&Arc<AtomicBool>) -> Result<T, Fault> + Send + 'static,
    {
        let queue = |terms: &Yielding, mut work: Work| {
            let (own_terms, in_line) = (terms.clone(), terms.watch.join_line());
            terms.pool.run_in(terms.lane, move |cancelled| {
                drop(in_line);
                let (terms, flag) = (own_terms, cancelled.clone());
                ATTEMPT.set(Some(Attempt { terms, cancelled: flag, abandoned: None }));
                let outcome = contained(|| work(cancelled));
                (outcome, ATTEMPT.take().and_then(|it| it.abandoned).map(|read| (read, work)))
            })
        };
        let mut attempt = queue(&self, work);
        async move {
            loop {
                let (read, work) = match attempt.await {
                    (outcome, None) => return outcome,
                    (_, Some(unfinished)) => unfinished,
                };
                // Any other fault is met again at once, by the code that can explain it.
                if let Err(fault @ Fault::StorageUnavailable(_)) = read.await {
                    return Err(fault);
                }
                self.wait_min *= 2;
                attempt = queue(&self, work);
            }
        }
    }
}

/// Blocks until `answer` is ready. Inside [`Yielding::run`] it may fail sooner, and the work must
/// then return.
pub fn wait<T: 'static>(
    answer: impl Future<Output = Result<T, Fault>> + Send + 'static,
) -> Result<T, Fault> {
    let (began, waker) = (Instant::now(), Waker::from(Arc::new(Unpark(thread::current()))));
    ATTEMPT.with_borrow_mut(|attempt| {
        let mut answer = match attempt {
            Some(attempt) => attempt.terms.watch.around(answer).boxed(),
            None => answer.boxed(),
        };
        loop {
            if attempt
                .as_ref()
                .is_some_and(|it| it.abandoned.is_some() || it.cancelled.load(Relaxed))
            {
                return Err(cancellation());
            }
            if let Poll::Ready(outcome) = answer.poll_unpin(&mut Context::from_waker(&waker)) {
                return outcome;
            }
            if let Some(Attempt { terms, abandoned, .. }) = attempt
                && began.elapsed() >= terms.wait_min
                && terms.pool.is_short_of_threads()
            {
                *abandoned = Some(Box::pin(async { answer.await.map(drop) }));
                return Err(cancellation());
            }
            blocked(|| thread::park_timeout(WAKE_INTERVAL));
        }
    })
}

/// Makes a call that may never return. Inside [`Yielding::run`], one of `threads` makes it.
pub fn call<T: Send + 'static>(
    threads: &Threads,
    call: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Fault> {
    if ATTEMPT.with_borrow(Option::is_some) {
        wait(threads.run(|_| call()).map(Ok))
    } else {
        Ok(call())
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::watch;

    use super::*;

    /// Work on the only thread of `pool` that waits for the gate, and returns how often it began.
    async fn hung_work(
        pool: &Pool,
        wait_min: Duration,
    ) -> (watch::Sender<bool>, impl Future<Output = Result<u32, Fault>>) {
        let ((open, gate), watch, mut attempts) = (watch::channel(false), InputWatch::default(), 0);
        let terms =
            Yielding { pool: pool.clone(), lane: Lane::InOrder, wait_min, watch: watch.clone() };
        let work =
            terms.run(move |_| {
                attempts += 1;
                let mut gate = gate.clone();
                wait(async move {
                    Ok(gate.wait_for(|&is_open| is_open).await.map(|_| attempts).unwrap())
                })
            });
        while !watch.take_silence() {
            tokio::task::yield_now().await;
        }
        (open, work)
    }

    #[tokio::test]
    async fn work_gives_way_only_when_its_thread_is_wanted_and_then_begins_again() {
        let pool = Pool::new("test", 1, 0);
        for is_wanted in [false, true] {
            let (open, work) = hung_work(&pool, Duration::ZERO).await;
            if is_wanted {
                pool.run(|| ()).await;
            }
            open.send(true).unwrap();
            assert_eq!(work.await, Ok(1 + u32::from(is_wanted)));
        }
    }

    #[tokio::test]
    async fn to_wait_for_a_thread_is_a_step_only_while_other_work_advances() {
        let (pool, watch) = (Pool::new("test", 1, 0), InputWatch::default());
        let (open, ahead) = hung_work(&pool, Duration::MAX).await;
        let terms = Yielding {
            pool: pool.clone(),
            lane: Lane::InOrder,
            wait_min: Duration::MAX,
            watch: watch.clone(),
        };
        let behind = terms.run(|_| Ok(()));
        assert_eq!([true, false, true].map(|it| watch.take_steps_with_waits(it)), [1, 1, 2]);
        assert!(!watch.take_advance());
        open.send(true).unwrap();
        assert_eq!((ahead.await, behind.await), (Ok(1), Ok(())));
        assert_eq!(watch.take_steps_with_waits(true), 2);
    }

    #[tokio::test]
    async fn work_that_nobody_awaits_stops_waiting() {
        let pool = Pool::new("test", 1, 0);
        let (_open, work) = hung_work(&pool, Duration::MAX).await;
        drop(work);
        pool.run(|| ()).await;
    }
}
