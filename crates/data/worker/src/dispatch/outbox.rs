//! Passes events to the session with the leader, and never waits for it.
//!
//! Within a session the leader gets every event in order, or else the session ends. Between sessions
//! most events are dropped, because the next leader learns the state of each job from its retained work.

use std::collections::VecDeque;

use lazyjoin_protocol::session::Event;
use tokio::sync::mpsc;

/// With more events than this waiting in the session's queue, heartbeats are put off.
const BACKLOG_MAX: usize = 16;
/// Beyond this the oldest unsent event is dropped, and the leader finds out from an inventory.
const UNSENT_MAX: usize = 4096;

#[derive(Default)]
pub struct Outbox {
    session: Option<mpsc::Sender<Event>>,
    /// Events about stored segments that came between sessions. The retained work does not cover those.
    unsent: VecDeque<Event>,
}

impl Outbox {
    /// Returns the events that were kept for this session, which the caller must send again.
    pub fn connect(&mut self, session: mpsc::Sender<Event>) -> VecDeque<Event> {
        self.session = Some(session);
        std::mem::take(&mut self.unsent)
    }

    pub fn disconnect(&mut self) {
        self.session = None;
    }

    /// For events that must stay within this session. It does not keep the session from ending.
    pub fn session(&self) -> Option<mpsc::WeakSender<Event>> {
        self.session.as_ref().map(mpsc::Sender::downgrade)
    }

    pub fn is_connected(&self) -> bool {
        self.session.is_some()
    }

    pub fn is_congested(&self) -> bool {
        self.session.as_ref().is_some_and(|it| it.max_capacity() - it.capacity() > BACKLOG_MAX)
    }

    pub fn send(&mut self, event: Event) {
        let event = match &self.session {
            Some(session) => {
                let Err(refused) = session.try_send(event) else { return };
                // A session with a gap in it must end, and it does once its queue is closed.
                self.disconnect();
                refused.into_inner()
            }
            None => event,
        };
        if matches!(event, Event::Lost(_) | Event::Copied(..)) {
            if self.unsent.len() == UNSENT_MAX {
                self.unsent.pop_front();
            }
            self.unsent.push_back(event);
        }
    }
}
