//! The open claims of a job, and the cells that none of them has.
//!
//! There is one way to move work: put its cells back, for anyone to claim. The old claim is either
//! revoked, or left to run as a *spare*, in which case the first to finish wins.
//!
//! Every cell that the ledger does not cover is unclaimed, or in exactly one claim that is not a
//! spare.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{Region, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Claim, Written};

use crate::ByWorker;

#[derive(Clone, Debug)]
pub(crate) struct Claims {
    unclaimed: Region,
    open: BTreeMap<SegmentId, Open>,
    by_worker: ByWorker<BTreeSet<SegmentId>>,
    spares: BTreeSet<SegmentId>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Open {
    pub claim: Claim,
    pub worker: WorkerId,
    /// The latest estimate of its work, which can outgrow `claim.bytes` as the scan goes on.
    pub cost: f64,
    /// Whether it is in its worker's own home.
    pub is_local: bool,
    pub stage: Stage,
    pub stage_since: Duration,
}

/// ```text
/// Fetching --> Joining --> Copying --> (accepted by the ledger)
/// ```
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Stage {
    Fetching { fraction: f32 },
    Joining,
    Copying(Written),
}

impl Claims {
    pub fn new(uncovered: Region) -> Claims {
        Claims {
            unclaimed: uncovered,
            open: BTreeMap::new(),
            by_worker: ByWorker::default(),
            spares: BTreeSet::new(),
        }
    }

    /// The claim is a spare unless all of its cells were unclaimed.
    pub fn insert(&mut self, open: Open) {
        self.by_worker[open.worker].insert(open.claim.id);
        self.spares.insert(open.claim.id);
        self.open.insert(open.claim.id, open);
        self.promote(open.claim.id);
    }

    /// Makes a spare count again, if nobody has claimed any of its cells.
    pub fn promote(&mut self, id: SegmentId) -> bool {
        let cover = self.open[&id].claim.cover;
        let is_free = self.is_spare(id) && self.unclaimed.encloses(cover);
        if is_free {
            self.spares.remove(&id);
            self.unclaimed.remove(cover);
        }
        is_free
    }

    pub fn make_spare(&mut self, id: SegmentId) {
        if self.spares.insert(id) {
            self.unclaimed.insert(self.open[&id].claim.cover);
        }
    }

    pub fn remove(&mut self, id: SegmentId) -> Open {
        self.make_spare(id);
        self.spares.remove(&id);
        let open = self.open.remove(&id).expect("the claim is open");
        self.by_worker[open.worker].remove(&id);
        open
    }

    /// The other open claims that share cells with this one.
    pub fn rivals(&self, id: SegmentId) -> Vec<SegmentId> {
        let cover = self.open[&id].claim.cover;
        let overlaps =
            |other: &SegmentId| *other != id && self.open[other].claim.cover.overlaps(cover);
        match self.is_spare(id) {
            true => self.open.keys().copied().filter(overlaps).collect(),
            false => self.spares.iter().copied().filter(overlaps).collect(),
        }
    }

    pub fn unclaimed(&self) -> &Region {
        &self.unclaimed
    }

    /// For cells that the ledger has covered or uncovered.
    pub fn unclaimed_mut(&mut self) -> &mut Region {
        &mut self.unclaimed
    }

    pub fn get(&self, id: SegmentId) -> Option<&Open> {
        self.open.get(&id)
    }

    pub fn get_mut(&mut self, id: SegmentId) -> Option<&mut Open> {
        self.open.get_mut(&id)
    }

    pub fn is_spare(&self, id: SegmentId) -> bool {
        self.spares.contains(&id)
    }

    pub fn all(&self) -> impl Iterator<Item = &Open> {
        self.open.values()
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Open> {
        self.open.values_mut()
    }

    /// All but the spares.
    pub fn counted(&self) -> impl Iterator<Item = &Open> {
        self.all().filter(|open| !self.is_spare(open.claim.id))
    }

    pub fn counted_len(&self) -> usize {
        self.open.len() - self.spares.len()
    }

    /// Oldest first, spares included.
    pub fn of(&self, worker: WorkerId) -> impl Iterator<Item = &Open> {
        self.by_worker[worker].iter().map(|id| &self.open[id])
    }
}

impl Open {
    pub fn is_fetching(&self) -> bool {
        matches!(self.stage, Stage::Fetching { .. })
    }

    pub fn is_written(&self) -> bool {
        matches!(self.stage, Stage::Copying(_))
    }

    /// What must still come over the worker's inbound link.
    pub fn unfetched_bytes(&self) -> f64 {
        match self.stage {
            Stage::Fetching { fraction } if !self.is_local => self.cost * f64::from(1.0 - fraction),
            _ => 0.0,
        }
    }
}
