//! The connection between a worker and a leader. Messages arrive late and in order, or never.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use lazyjoin_model::WorkerId;
use lazyjoin_protocol::session::{Event, Holdings, Order};
use rand::Rng;

use crate::Promise;
use crate::stage::Stage;

/// Far more than a leader should ever have on its way to one worker of a small cluster.
const QUEUED_MAX: usize = 5000;
/// Behind so many messages that should have arrived, a heartbeat is put off.
const BACKLOG_MAX: usize = 100;

pub struct Session {
    pub host: usize,
    pub worker: WorkerId,
    pub term: u64,
    pub reports: Pipe<Report>,
    pub orders: Pipe<Order>,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every report is an event")]
pub enum Report {
    Holdings(Holdings),
    Event(Event),
}

/// One direction of a session. `None` in it is the end.
pub struct Pipe<T>(RefCell<VecDeque<(Duration, Option<T>)>>);

impl Session {
    pub fn new(host: usize, worker: WorkerId, term: u64) -> Session {
        Session {
            host,
            worker,
            term,
            reports: Pipe(RefCell::default()),
            orders: Pipe(RefCell::default()),
        }
    }
}

impl<T> Pipe<T> {
    pub fn send(&self, message: T, stage: &mut Stage) {
        let mut queue = self.0.borrow_mut();
        queue.push_back((stage.now + stage.lag(), Some(message)));
        if queue.len() > QUEUED_MAX {
            stage.violate(Promise::Bounded, "a session's queue grows without end".into());
        }
    }

    /// The sender is gone, and so is whatever had not left its machine.
    pub fn sever(&self, stage: &mut Stage) {
        let mut queue = self.0.borrow_mut();
        let kept = stage.random.random_range(0..=queue.len());
        queue.truncate(kept);
    }

    pub fn close(&self, stage: &mut Stage) {
        self.sever(stage);
        self.0.borrow_mut().push_back((stage.now + stage.lag(), None));
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        self.0.borrow().get(BACKLOG_MAX).is_some_and(|(at, _)| *at < now)
    }

    pub fn receive(&self, now: Duration) -> Option<Option<T>> {
        self.0.borrow_mut().pop_front_if(|(at, _)| *at <= now).map(|(_, message)| message)
    }
}
