//! The read barrier. Callers that arrive during one round share the next.
//!
//! Raft's barrier shows that this node still leads. Before it comes a roll call, which shows that
//! the processes now running on a majority of the seats hold all that has been applied. Raft's own
//! count will not do for that: it remembers acknowledgements from disks that are since gone.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazyjoin_model::Mark;
use openraft::ReadPolicy;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::member::Member;
use crate::node::{Node, TICK};
use crate::raft::position;
use crate::rules::{Position, majority};
use crate::seats::{Seat, Seats};
use crate::{ConfirmError, Machine};

#[derive(Default)]
pub(crate) struct Barrier {
    rounds_begun: AtomicU64,
    /// The last round to succeed. Whoever runs a round holds the lock.
    passed: Mutex<Option<(u64, Mark)>>,
}

impl<M: Machine> Member<M> {
    /// Tries until it succeeds or another term begins. The caller sets the deadline.
    pub(crate) async fn confirm(&self, node: &Node<M>, term: u64) -> Result<Mark, ConfirmError> {
        let begun_before = self.barrier.rounds_begun.load(Ordering::SeqCst);
        let mut passed = self.barrier.passed.lock().await;
        let mark = match *passed {
            Some((round, mark)) if round > begun_before => mark,
            _ => {
                let round = self.barrier.rounds_begun.fetch_add(1, Ordering::SeqCst) + 1;
                passed.insert((round, self.round(node).await)).1
            }
        };
        if mark.term == term { Ok(mark) } else { Err(ConfirmError::NotLeading) }
    }

    async fn round(&self, node: &Node<M>) -> Mark {
        let applied = || self.state.applied().last_log_id.as_ref().map(position);
        let wanted = applied();
        let call_roll = async |seats: Arc<Seats>| {
            let roll = (0..seats.count()).map(|seat| self.until_held(&seats, seat, wanted));
            FuturesUnordered::from_iter(roll).take(majority(seats.count())).count().await
        };
        while node.under_one_seating(call_roll).await.is_none() {}
        while self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_err() {
            sleep(TICK).await;
        }
        applied().expect("a leader has applied its first entry").mark(self.charter.past.cluster)
    }

    async fn until_held(&self, seats: &Seats, seat: Seat, wanted: Option<Position>) {
        let mut pause = Duration::from_millis(1);
        loop {
            let holds = if Some(seat) == seats.own {
                self.holds()
            } else {
                let status = seats.ask_status(seat).await.ok();
                status.and_then(|status| status.inside_of(&self.charter)?.holds)
            };
            if holds >= wanted {
                return;
            }
            sleep(pause).await;
            pause = TICK.min(2 * pause);
        }
    }
}
