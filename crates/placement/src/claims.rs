//! The open claims of a job, and the cells that none of them has.
//!
//! There is one way to move work: put its cells back, for anyone to claim. The old claim is either
//! revoked, or left to run as a *spare*, in which case the first to finish wins.
//!
//! Every cell that the ledger does not cover is unclaimed, or in exactly one claim that is not a
//! spare.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{Cover, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Claim, Written};

use crate::ByWorker;
use crate::unclaimed::Unclaimed;

#[derive(Clone, Debug)]
pub(crate) struct Claims {
    unclaimed: Unclaimed,
    /// In the order of their ids. Most decisions go through all the claims of one worker.
    open: ByWorker<Vec<Open>>,
    workers: BTreeMap<SegmentId, WorkerId>,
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
    pub fn new(unclaimed: Unclaimed) -> Claims {
        Claims {
            unclaimed,
            open: ByWorker::default(),
            workers: BTreeMap::new(),
            spares: BTreeSet::new(),
        }
    }

    /// The claim is a spare unless all of its cells were unclaimed.
    pub fn insert(&mut self, open: Open) {
        let own = &mut self.open[open.worker];
        own.insert(own.partition_point(|it| it.claim.id < open.claim.id), open);
        self.spares.insert(open.claim.id);
        let earlier = self.workers.insert(open.claim.id, open.worker);
        assert!(earlier.is_none(), "a claim is opened once");
        self.promote(open.claim.id);
    }

    /// Makes a spare count again, if nobody has claimed any of its cells.
    pub fn promote(&mut self, id: SegmentId) -> bool {
        let is_free = self.is_spare(id) && self.unclaimed.encloses(self.cover(id));
        if is_free {
            self.spares.remove(&id);
            self.unclaimed.remove(self.cover(id));
        }
        is_free
    }

    pub fn make_spare(&mut self, id: SegmentId) {
        if self.spares.insert(id) {
            self.unclaimed.insert(self.cover(id));
        }
    }

    pub fn remove(&mut self, id: SegmentId) -> Open {
        self.make_spare(id);
        self.spares.remove(&id);
        let (worker, at) = self.position(id).expect("the claim is open");
        self.workers.remove(&id);
        self.open[worker].remove(at)
    }

    /// The other open claims that share cells with this one.
    pub fn rivals(&self, id: SegmentId) -> Vec<SegmentId> {
        let cover = self.cover(id);
        let overlaps = |other: &SegmentId| *other != id && self.cover(*other).overlaps(cover);
        match self.is_spare(id) {
            true => {
                let sharing = self.all().filter(|open| open.claim.cover.overlaps(cover));
                sharing.map(|open| open.claim.id).filter(|&other| other != id).collect()
            }
            false => self.spares.iter().copied().filter(overlaps).collect(),
        }
    }

    pub fn unclaimed(&self) -> &Unclaimed {
        &self.unclaimed
    }

    /// For cells that the ledger has covered or uncovered.
    pub fn unclaimed_mut(&mut self) -> &mut Unclaimed {
        &mut self.unclaimed
    }

    pub fn get(&self, id: SegmentId) -> Option<&Open> {
        self.position(id).map(|(worker, at)| &self.open[worker][at])
    }

    pub fn get_mut(&mut self, id: SegmentId) -> Option<&mut Open> {
        self.position(id).map(|(worker, at)| &mut self.open[worker][at])
    }

    pub fn is_with(&self, worker: WorkerId, id: SegmentId) -> bool {
        self.workers.get(&id) == Some(&worker)
    }

    pub fn has_spares(&self) -> bool {
        !self.spares.is_empty()
    }

    pub fn is_spare(&self, id: SegmentId) -> bool {
        self.spares.contains(&id)
    }

    pub fn all(&self) -> impl Iterator<Item = &Open> {
        self.open.iter().flat_map(|(_, own)| own)
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Open> {
        self.open.values_mut().flatten()
    }

    /// All but the spares.
    pub fn counted(&self) -> impl Iterator<Item = &Open> {
        self.all().filter(|open| !self.is_spare(open.claim.id))
    }

    pub fn counted_len(&self) -> usize {
        self.workers.len() - self.spares.len()
    }

    /// Oldest first, spares included.
    pub fn of(&self, worker: WorkerId) -> impl Iterator<Item = &Open> {
        self.open[worker].iter()
    }

    fn position(&self, id: SegmentId) -> Option<(WorkerId, usize)> {
        let worker = *self.workers.get(&id)?;
        Some((worker, self.open[worker].partition_point(|open| open.claim.id < id)))
    }

    fn cover(&self, id: SegmentId) -> Cover {
        self.get(id).expect("the claim is open").claim.cover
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
