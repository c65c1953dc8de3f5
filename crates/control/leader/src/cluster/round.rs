//! One attempt to have the workers witness the log, and then keep what a recovery needs of it.
//!
//! A recovery believes every manifest and every record of a drop. So workers get neither until the
//! entry is *settled*: its position is witnessed, and the term has been confirmed since. No later log
//! can then go on without it. A record that a version was replaced keeps any recovery from bringing it
//! back, so it also waits for the manifest of its successor, or a power cut could leave neither.

use lazyjoin_model::{Fact, WitnessedPosition};

use super::outbox::{Outbox, Topic};
use super::witnesses::{Context, Witnesses};

pub(super) struct Round {
    /// Of the position, and in [`Phase::Recording`] of the records.
    pub witnesses: Witnesses,
    pub phase: Phase,
}

/// In this order. A round ends as soon as it has nothing more to store.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    Witnessing,
    /// It waits for the next confirmation of the term to begin.
    Witnessed,
    Confirming,
    /// Manifests may be stored.
    Settled,
    Recording,
}

impl Round {
    pub fn begin(
        (position, sequence): (WitnessedPosition, u64),
        settled_facts: Vec<Fact>,
        context: Context,
        outbox: &mut Outbox,
    ) -> Round {
        let now = context.fleet.now();
        let witnesses =
            Witnesses::ask(position, settled_facts, sequence, Topic::Witness, now, outbox);
        Round { witnesses, phase: Phase::Witnessing }
    }

    pub fn pass(&mut self, from: Phase, to: Phase) {
        if self.phase == from {
            self.phase = to;
        }
    }

    pub fn record(
        &mut self,
        facts: Vec<Fact>,
        topic: fn(u64) -> Topic,
        context: Context,
        outbox: &mut Outbox,
    ) {
        assert!(self.phase == Phase::Settled, "only what is settled may be recorded");
        let Witnesses { position, sequence, .. } = self.witnesses;
        self.witnesses =
            Witnesses::ask(position, facts, sequence, topic, context.fleet.now(), outbox);
        self.phase = Phase::Recording;
    }
}
