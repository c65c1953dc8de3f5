//! Thread pools for work that blocks, on a processor or on a disk.
//!
//! Threads start on demand and end when idle. Nobody joins them, so one that hangs on a disk delays
//! neither the async runtime nor a shutdown. Queued work can be withdrawn, and running work is asked
//! to stop through a flag. A panic aborts the process, unless the work [contains](crate::bugs) it.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::sync::oneshot;

use crate::bugs::is_thread_spoilt;
use crate::usage::Processors;

/// Scans and joins can wait; a block that is not encoded in time leaves a link idle.
pub const COMPUTE_NICENESS: i32 = 10;
const IDLE_MAX: Duration = Duration::from_secs(3);
/// How often work that waits looks whether its queue has moved.
const LOOK_GAP: Duration = Duration::from_millis(200);

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic has left what this lock guards half changed")
}

#[derive(Clone)]
pub struct Pool(Arc<Shared>);

/// The priority of a piece of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Goes first, the lowest number before the others.
    Urgent(u64),
    /// First in, first out. Urgent work always leaves it one thread, or every other turn of a single one.
    InOrder,
    /// The same, but the next [`PASSED_MAX`] pieces of work go before it.
    Deferred,
}

const PASSED_MAX: u64 = 64;

struct Shared {
    name: &'static str,
    threads_max: usize,
    niceness: i32,
    /// Present if the pool's work needs processors, and not a disk.
    processors: Option<Processors>,
    state: Mutex<State>,
    wake: Condvar,
}

#[derive(Default)]
struct State {
    queue: BTreeMap<Ticket, Box<dyn FnOnce() + Send>>,
    serial: u64,
    threads: usize,
    idle: usize,
    in_order_running: usize,
    last_was_urgent: bool,
}

/// Orders the queue: by lane, and then by the serial number of the submission.
type Ticket = (Lane, u64);

/// Work that is queued or under way. Dropping this withdraws it, or sets its flag if it has begun.
#[must_use]
pub struct Pending<T> {
    outcome: oneshot::Receiver<T>,
    cancelled: Arc<AtomicBool>,
    ticket: Ticket,
    pool: Pool,
}

impl Pool {
    pub fn new(name: &'static str, threads_max: usize, niceness: i32) -> Pool {
        let (state, wake) = Default::default();
        Pool(Arc::new(Shared { name, threads_max, niceness, processors: None, state, wake }))
    }

    /// Has the pool's busy threads counted as wanting a processor.
    pub fn counted_in(mut self, processors: &Processors) -> Pool {
        Arc::get_mut(&mut self.0).expect("the pool is new").processors = Some(processors.clone());
        self
    }

    pub fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Pending<T> {
        self.run_in(Lane::InOrder, |_| work())
    }

    /// Queues `work` now, and not when the result is first polled. It is given its cancellation flag.
    pub fn run_in<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl FnOnce(&Arc<AtomicBool>) -> T + Send + 'static,
    ) -> Pending<T> {
        let (sender, outcome) = oneshot::channel();
        let cancelled = Arc::new(AtomicBool::new(false));
        let flag = cancelled.clone();
        let ticket = self.submit(lane, Box::new(move || drop(sender.send(work(&flag)))));
        Pending { outcome, cancelled, ticket, pool: self.clone() }
    }

    /// For clean-up that nobody waits for, and that is never withdrawn.
    pub fn detach(&self, work: impl FnOnce() + Send + 'static) {
        self.submit(Lane::InOrder, Box::new(work));
    }

    pub fn threads_max(&self) -> usize {
        self.0.threads_max
    }

    /// How many threads are at work.
    pub fn busy(&self) -> usize {
        let state = lock(&self.0.state);
        state.threads - state.idle
    }

    /// Whether some work is waiting for a thread.
    pub fn is_short_of_threads(&self) -> bool {
        let state = lock(&self.0.state);
        state.queue.len() > state.idle && state.threads == self.0.threads_max
    }

    fn submit(&self, lane: Lane, work: Box<dyn FnOnce() + Send>) -> Ticket {
        let mut state = lock(&self.0.state);
        state.serial += 2;
        let ticket = match lane {
            Lane::Deferred => (Lane::InOrder, state.serial + 2 * PASSED_MAX + 1),
            _ => (lane, state.serial),
        };
        state.queue.insert(ticket, work);
        let (has_idle, has_thread) = (state.idle > 0, self.start_thread(&mut state));
        // A thread that is woken while the lock is held would only go back to sleep on that.
        drop(state);
        if has_idle {
            self.0.wake.notify_one();
        }
        if !has_thread {
            self.clone().retry_thread();
        }
        ticket
    }

    /// Starts a thread if work waits for one. False if the system refused, and the pool has no other.
    fn start_thread(&self, state: &mut State) -> bool {
        if state.queue.len() <= state.idle || state.threads == self.0.threads_max {
            return true;
        }
        let (pool, builder) = (self.clone(), std::thread::Builder::new());
        let thread = builder.name(self.0.name.into()).spawn(move || {
            pool.0.work();
            // A spoilt thread ends though work may be waiting.
            pool.retry_thread();
        });
        state.threads += usize::from(thread.is_ok());
        state.threads > 0
    }

    /// Asks for a thread until there is one, or the work has been withdrawn.
    fn retry_thread(self) {
        let is_settled = move || self.start_thread(&mut lock(&self.0.state));
        let Ok(runtime) = tokio::runtime::Handle::try_current() else {
            while !is_settled() {
                std::thread::sleep(LOOK_GAP);
            }
            return;
        };
        runtime.spawn(async move {
            while !is_settled() {
                tokio::time::sleep(LOOK_GAP).await;
            }
        });
    }
}

impl Shared {
    fn work(&self) {
        // On other systems, niceness belongs to the whole process.
        if cfg!(target_os = "linux") && self.niceness > 0 {
            rustix::process::nice(self.niceness).ok();
        }
        let mut state = lock(&self.state);
        loop {
            let Some(ticket) = state.choose(self.threads_max) else {
                state.idle += 1;
                let woken = self.wake.wait_timeout(state, IDLE_MAX);
                let (guard, wait) = woken.unwrap_or_else(PoisonError::into_inner);
                state = guard;
                state.idle -= 1;
                if wait.timed_out() && state.queue.is_empty() {
                    state.threads -= 1;
                    return;
                }
                continue;
            };
            let work = state.queue.remove(&ticket).expect("it was chosen from the queue");
            let in_order = usize::from(ticket.0 == Lane::InOrder);
            state.in_order_running += in_order;
            state.last_was_urgent = in_order == 0;
            drop(state);
            let work = || match &self.processors {
                Some(processors) => processors.run(work),
                None => work(),
            };
            // The cluster recovers from a dead worker, but would wait for ever for work that has vanished.
            if catch_unwind(AssertUnwindSafe(work)).is_err() {
                std::process::abort();
            }
            state = lock(&self.state);
            state.in_order_running -= in_order;
            if is_thread_spoilt() {
                state.threads -= 1;
                return;
            }
        }
    }
}

impl State {
    fn choose(&self, threads_max: usize) -> Option<Ticket> {
        let starving = self.in_order_running == 0 && (threads_max > 1 || self.last_was_urgent);
        let in_order = self.queue.range((Lane::InOrder, 0)..).next().filter(|_| starving);
        in_order.or(self.queue.first_key_value()).map(|(&ticket, _)| ticket)
    }
}

impl<T> Pending<T> {
    /// Waits for work that is in order, and takes a step whenever that has come nearer to its turn,
    /// has begun or has ended. So a long queue at a slow disk is told from a disk that hangs. Work
    /// that ends quickly takes none.
    pub async fn stepping(mut self, steps: &AtomicU64) -> T {
        let (mut first, mut is_slow) = (self.first_in_line(), false);
        loop {
            if let Ok(outcome) = tokio::time::timeout(LOOK_GAP, &mut self).await {
                steps.fetch_add(is_slow.into(), Ordering::Relaxed);
                return outcome;
            }
            let first_before = std::mem::replace(&mut first, self.first_in_line());
            steps.fetch_add((first != first_before).into(), Ordering::Relaxed);
            is_slow = true;
        }
    }

    /// The work whose turn comes next, for as long as this has yet to begin.
    fn first_in_line(&self) -> Option<Ticket> {
        let state = lock(&self.pool.0.state);
        state.queue.keys().next().copied().filter(|_| state.queue.contains_key(&self.ticket))
    }
}

impl<T> Future for Pending<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let outcome = Pin::new(&mut self.outcome).poll(context);
        outcome.map(|outcome| outcome.expect("work is withdrawn only by its owner"))
    }
}

impl<T> Drop for Pending<T> {
    fn drop(&mut self) {
        self.cancelled.store(true, Ordering::Relaxed);
        // What the work holds may use this pool as it is dropped, so the lock is released first.
        let withdrawn = lock(&self.pool.0.state).queue.remove(&self.ticket);
        drop(withdrawn);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn queued_work_takes_a_step_when_its_queue_moves_and_none_while_it_hangs() {
        let (pool, steps) = (Pool::new("test", 1, 0), AtomicU64::new(0));
        let gated = || {
            let (open, gate) = mpsc::channel();
            (open, pool.run(move || gate.recv().unwrap()))
        };
        let [(open_first, _first), (open_second, _second), (open_own, own)] =
            [(); 3].map(|()| gated());
        while lock(&pool.0.state).queue.len() > 2 {
            tokio::task::yield_now().await;
        }
        let mut own = std::pin::pin!(own.stepping(&steps));
        for (open, taken) in [open_first, open_second, open_own].into_iter().zip(0..) {
            // It waits for the step, and then for some more looks, which must add none.
            let mut looks = 0;
            while looks < 2 {
                assert!(tokio::time::timeout(LOOK_GAP, &mut own).await.is_err());
                looks += u32::from(steps.load(Ordering::Relaxed) >= taken);
            }
            assert_eq!(steps.load(Ordering::Relaxed), taken);
            open.send(()).unwrap();
        }
        own.await;
        assert_eq!(steps.load(Ordering::Relaxed), 3);
    }

    #[tokio::test]
    async fn one_thread_alternates_between_the_lanes_and_skips_withdrawn_work() {
        let pool = Pool::new("test", 1, 0);
        let (open, gate) = mpsc::channel();
        let gate = pool.run(move || gate.recv().unwrap());
        while !lock(&pool.0.state).queue.is_empty() {
            tokio::task::yield_now().await;
        }
        let order = Arc::new(Mutex::new(String::new()));
        let queue = |lane, name| {
            let order = order.clone();
            pool.run_in(lane, move |_| lock(&order).push(name))
        };
        let in_order = [queue(Lane::InOrder, 'a'), queue(Lane::InOrder, 'b')];
        let urgent = [3, 1, 2].map(|age| queue(Lane::Urgent(age), (b'0' + age as u8).into()));
        drop(queue(Lane::Urgent(0), 'x'));
        open.send(()).unwrap();
        futures::future::join_all(in_order.into_iter().chain(urgent).chain([gate])).await;
        assert_eq!(*lock(&order), "1a2b3");
    }
}
