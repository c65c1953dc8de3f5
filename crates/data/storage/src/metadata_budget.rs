//! Bounds the memory that the requests for Delta and Iceberg tables hold together.
//!
//! [`turns`](crate::turns) lets another request begin beside one whose store is slow, but that one still
//! has its metadata. So each request states what it is about to hold. *Small* ones share an allowance, and
//! any other needs one of the *places*, which it keeps until it ends.
//!
//! A request *gives way* if it needs a place and none is free, or if it has one and its store is silent while
//! another waits. It is dropped with all that it holds, and fails as if the store had, so the leader asks again.
//! The repeat waits for a place before it reads anything, and may be silent for twice as long.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use lazyjoin_model::Url;
use lazyjoin_protocol::Fault;
use tokio::time::{Instant, sleep};

use crate::Result;
use crate::steps::StepCounter;
use crate::turns::{LOOK_INTERVAL, Seen};

/// Metadata takes about so many times the bytes that are fetched for it. What can take far more is counted again.
pub(crate) const FETCHED_EXPANSION: usize = 16;
const PATIENCE_MIN: Duration = Duration::from_secs(4);
/// A table that has been silent more often holds up another for no longer than this.
const FAVOURED_WAIT_MAX: Duration = Duration::from_secs(16);
/// A table that has been silent leaves a free place for so long to one that has not, and is about to be asked for.
const DEFERENCE: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 16;
const REMEMBERED_MAX: usize = 1024;

#[derive(Clone, Debug)]
pub(crate) struct MetadataBudget(Arc<Mutex<Requests>>);

#[derive(Debug)]
struct Requests {
    places: usize,
    small_bytes_max: usize,
    next_number: u64,
    /// In the order of asking.
    all: Vec<Request>,
    /// The tables that have given way or were dropped in a silence, and have had no outcome since.
    gave_way: VecDeque<(Url, Past)>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Past {
    /// How often the table has lost a place for its silence.
    silences: u32,
    /// The silence of its requests since then that were dropped from outside, as all are when the leader changes.
    unfinished: Duration,
}

#[derive(Debug)]
struct Request {
    number: u64,
    table: Url,
    steps: StepCounter,
    past: Past,
    state: State,
}

#[derive(Debug)]
enum State {
    Small { bytes: usize },
    Waiting { since: Instant },
    Placed(Seen),
}

/// How the work of a request reaches the room, from any thread.
#[derive(Clone, Debug)]
pub(crate) struct Claim(Weak<Entered>);

/// Takes a request out of the room when it is dropped.
pub(crate) struct Entered(MetadataBudget, u64);

impl MetadataBudget {
    pub fn new(places: usize, small_bytes_max: usize) -> MetadataBudget {
        let (next_number, all, gave_way) = Default::default();
        MetadataBudget(Arc::new(
            Requests { places, small_bytes_max, next_number, all, gave_way }.into(),
        ))
    }

    /// Runs `work`, which must be safe to drop and to repeat. To wait behind a request that gets further
    /// counts as a step.
    pub async fn run<T>(&self, table: &Url, work: impl Future<Output = Result<T>>) -> Result<T> {
        let (entered, steps) = self.enter(table);
        while self.requests().must_wait(entered.1) {
            sleep(LOOK_INTERVAL).await;
        }
        // The outcome of work that was refused room does not count, whatever it has made of that.
        let outcome = steps.unless_abandoned(work).await;
        let outcome = outcome.ok_or(Fault::NoRoom)?;
        let Requests { all, gave_way, .. } = &mut *self.requests();
        all.iter_mut().filter(|it| it.number == entered.1).for_each(|it| _ = it.take_silence());
        gave_way.retain(|(it, _)| it != table);
        outcome
    }

    fn enter(&self, table: &Url) -> (Arc<Entered>, StepCounter) {
        let mut requests = self.requests();
        requests.next_number += 1;
        let (number, table) = (requests.next_number, table.clone());
        let past = requests.gave_way.iter().find(|it| it.0 == table).map(|it| it.1);
        let state =
            past.map_or(State::Small { bytes: 0 }, |_| State::Waiting { since: Instant::now() });
        let (steps, past) = (StepCounter::current().inner(), past.unwrap_or_default());
        requests.all.push(Request { number, table, steps: steps.clone(), past, state });
        let entered = Arc::new(Entered(self.clone(), number));
        let claim = Claim(Arc::downgrade(&entered));
        (entered, steps.with_claim(claim))
    }

    fn requests(&self) -> MutexGuard<'_, Requests> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Claim {
    /// Keeps the request in the room for a thread that may outlast it, but is sure to end.
    pub fn prolong(&self) -> Option<Arc<Entered>> {
        self.0.upgrade()
    }

    /// Counts more bytes until the request ends, or else has it give way.
    pub fn grow(&self, more_bytes: usize) {
        let Some(entered) = self.0.upgrade() else { return };
        let mut requests = entered.0.requests();
        let Some(at) = requests.all.iter().position(|it| it.number == entered.1) else { return };
        let (mut small_bytes, mut large) = (more_bytes, 0);
        for request in &requests.all {
            match request.state {
                State::Small { bytes } => small_bytes = small_bytes.saturating_add(bytes),
                State::Waiting { .. } | State::Placed(_) => large += 1,
            }
        }
        let (fits, has_place) = (small_bytes <= requests.small_bytes_max, large < requests.places);
        let Request { state, steps, .. } = &mut requests.all[at];
        match state {
            State::Small { bytes } if fits => *bytes += more_bytes,
            State::Small { .. } if has_place => *state = State::Placed(Seen::afresh(steps)),
            State::Small { .. } => requests.give_way(at, 0),
            State::Waiting { .. } | State::Placed(_) => {}
        }
    }
}

impl Requests {
    /// Gives out a place that is free, or frees one, and returns whether this request still has none.
    fn must_wait(&mut self, number: u64) -> bool {
        let is_waiting = |it: &Request| matches!(it.state, State::Waiting { .. });
        let waiting = self.all.iter().enumerate().filter(|(_, it)| is_waiting(it));
        let Some((fewest, next)) = waiting.map(|(at, it)| (it.past.silences, at)).min() else {
            return false;
        };
        let (mut taken, mut has_moved, mut is_freeing, mut overdue) = (0, false, false, None);
        for (at, Request { state, steps, past, .. }) in self.all.iter_mut().enumerate() {
            let State::Placed(seen) = state else { continue };
            taken += 1;
            has_moved |= seen.look(steps);
            is_freeing |= steps.is_abandoned();
            let patience = PATIENCE_MIN * (1 << DOUBLINGS_MAX.min(past.silences));
            let wait_max = if fewest < past.silences { FAVOURED_WAIT_MAX } else { Duration::MAX };
            if past.unfinished + seen.silence >= patience.min(wait_max) {
                overdue = Some((at, past.silences + 1));
            }
        }
        if taken < self.places {
            let Request { state, steps, .. } = &mut self.all[next];
            if fewest == 0
                || matches!(state, State::Waiting { since } if since.elapsed() >= DEFERENCE)
            {
                *state = State::Placed(Seen::afresh(steps));
            }
        } else if let Some((at, silences)) = overdue.filter(|_| !is_freeing) {
            self.give_way(at, silences);
        }
        self.all.iter().filter(|it| has_moved && is_waiting(it)).for_each(|it| it.steps.step());
        self.all.iter().any(|it| it.number == number && is_waiting(it))
    }

    fn give_way(&mut self, at: usize, silences: u32) {
        let request = &mut self.all[at];
        request.steps.abandon();
        request.take_silence();
        let table = request.table.clone();
        let past = self.remember(table);
        *past = Past { silences: silences.max(past.silences), unfinished: Duration::ZERO };
    }

    fn remember(&mut self, table: Url) -> &mut Past {
        let earlier = self.gave_way.iter().position(|it| it.0 == table);
        let earlier = earlier.and_then(|at| self.gave_way.remove(at));
        self.gave_way.push_front(earlier.unwrap_or((table, Past::default())));
        self.gave_way.truncate(REMEMBERED_MAX);
        &mut self.gave_way[0].1
    }
}

impl Request {
    /// For how long another has seen it silent in its place.
    fn take_silence(&mut self) -> Duration {
        match &mut self.state {
            State::Placed(seen) => std::mem::take(&mut seen.silence),
            _ => Duration::ZERO,
        }
    }
}

impl Drop for Entered {
    fn drop(&mut self) {
        let mut requests = self.0.requests();
        let Some(at) = requests.all.iter().position(|it| it.number == self.1) else { return };
        let mut request = requests.all.remove(at);
        let silence = request.take_silence();
        if !silence.is_zero() {
            requests.remember(request.table).unfinished += silence;
        }
    }
}
