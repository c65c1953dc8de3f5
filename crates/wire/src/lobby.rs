//! A bounded number of seats for connections that have not yet proved themselves.
//!
//! When all are taken, the longest sitter is told to leave. Turning the newcomer away instead would
//! let a flood of idle connections lock honest peers out, and addresses cannot tell the two apart.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

pub struct Lobby {
    free: Arc<Semaphore>,
    sitters: Mutex<Sitters>,
}

#[derive(Default)]
struct Sitters {
    arrivals: u64,
    /// Dropping a sender evicts its sitter.
    by_arrival: BTreeMap<u64, oneshot::Sender<()>>,
}

impl Lobby {
    pub fn new(seats: usize) -> Arc<Self> {
        Arc::new(Self { free: Arc::new(Semaphore::new(seats)), sitters: Mutex::default() })
    }

    /// Waits, if it must, only for an evicted sitter to really leave.
    pub async fn enter(self: &Arc<Self>) -> Seat {
        if self.free.available_permits() == 0 {
            self.evict_oldest();
        }
        let permit = self.free.clone().acquire_owned().await.expect("the lobby never closes");
        let (evict, eviction) = oneshot::channel();
        let mut sitters = self.sitters();
        sitters.arrivals += 1;
        let arrival = sitters.arrivals;
        sitters.by_arrival.insert(arrival, evict);
        Seat { lobby: self.clone(), arrival, eviction: Some(eviction), _permit: permit }
    }

    pub fn evict_oldest(&self) -> bool {
        self.sitters().by_arrival.pop_first().is_some()
    }

    fn sitters(&self) -> MutexGuard<'_, Sitters> {
        self.sitters.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct Seat {
    lobby: Arc<Lobby>,
    arrival: u64,
    eviction: Option<oneshot::Receiver<()>>,
    _permit: OwnedSemaphorePermit,
}

impl Seat {
    /// Does `work`, unless the seat is lost first.
    pub async fn keep_for<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        let eviction = self.eviction.as_mut()?;
        tokio::select! {
            biased;
            done = work => Some(done),
            _ = eviction => {
                self.eviction = None;
                None
            }
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.lobby.sitters().by_arrival.remove(&self.arrival);
    }
}
