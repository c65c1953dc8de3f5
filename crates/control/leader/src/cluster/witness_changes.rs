//! Keeps the catalog's [`WitnessSets`] in step with the workers that can witness.
//!
//! ```text
//! Idle --first entry--> Witnessing --both sets--> Witnessed --> Confirming --second entry--> Idle
//! ```
//!
//! A stable worker joins the set once it has synced a position. It leaves when it retires or has been
//! lost for a second, or as soon as a status shows it as lost or a decision is confirmed without it.
//! Each change needs a quorum of the old set, so a cluster can lose its workers a few at a time, but
//! waits if it loses most of them at once. A change also confirms that members have
//! [moved](lazyjoin_model::Moves), so one is made for that alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{DataLoss, Roster, WitnessSets, WorkerId, WorkerState};
use lazyjoin_scheduler::Fleet;

/// The longest that replies wait for the witnesses to settle.
const SETTLING_TIME_MAX: Duration = Duration::from_secs(2);
/// Workers that are stopped within this time of each other go together, so that the set does not end
/// as the last few, without which the others could do nothing.
const LOST_TIME_MIN: Duration = Duration::from_secs(1);
/// How often a worker whose sync has failed is asked again, while a change waits for it.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct WitnessChanges {
    pub phase: ChangePhase,
    /// Whether the latest sync of each worker in this term succeeded.
    synced: BTreeMap<WorkerId, bool>,
    /// The workers outside the set that have connected, and have yet to answer.
    newcomers: BTreeSet<WorkerId>,
    review: Option<Review>,
    unsettled_since: Option<Duration>,
    asked_again_at: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ChangePhase {
    /// No change is under way. The last one ended with the command of this sequence.
    Idle(u64),
    /// The command of this sequence has begun a change.
    Witnessing(u64),
    /// Both sets have witnessed it, and the leader must now show that it still leads.
    Witnessed,
    Confirming,
}

impl Default for ChangePhase {
    fn default() -> ChangePhase {
        ChangePhase::Idle(0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Review {
    Routine,
    /// Members that seem lost leave at once, since whoever reads the status may act on it.
    ForStatus,
    /// Members that are away leave at once. Coordinators that restart after the decision then need
    /// only the workers that were there for it.
    AfterDecision,
}

/// What the log must do next for a change.
pub(crate) enum Step {
    Begin(WitnessSets<WorkerId>),
    /// A change has lacked its witnesses, and enough of them may be there now.
    Retry,
}

/// Whether an operator has said, with `retire --force` or `--stopped`, that this absent worker is gone for good.
/// It counts as having witnessed everything, since it will never vouch for a log that lacks it.
pub(crate) fn is_given_up(worker: WorkerId, roster: &Roster, fleet: &Fleet) -> bool {
    let is_said = match roster.retiring().get(&worker) {
        Some(DataLoss::Accepted) => true,
        Some(DataLoss::OnlyAsWitness) => roster.has_stopped(worker),
        Some(DataLoss::Refused) | None => false,
    };
    is_said && (!fleet.is_live(worker) || fleet.is_disk_stalled(worker))
}

impl WitnessChanges {
    pub fn new(catalog: &Catalog) -> WitnessChanges {
        let phase = match catalog.witnesses().next {
            Some(_) => ChangePhase::Witnessing(catalog.sequence()),
            None => ChangePhase::default(),
        };
        WitnessChanges { phase, ..WitnessChanges::default() }
    }

    pub fn ask_for(&mut self, review: Review) {
        self.review = self.review.max(Some(review));
    }

    pub fn note_session(&mut self, worker: WorkerId, catalog: &Catalog) {
        self.synced.remove(&worker);
        if !(catalog.witnesses().contains(&worker) || catalog.roster()[worker].site.is_ephemeral())
        {
            self.newcomers.insert(worker);
        }
    }

    pub fn hear(&mut self, worker: WorkerId, has_synced: bool) {
        self.newcomers.remove(&worker);
        if self.synced.insert(worker, has_synced) != Some(has_synced) {
            self.ask_for(Review::Routine);
        }
    }

    /// `awaited` is the number of workers that have not found this leader yet, but are expected to.
    pub fn next_step(&mut self, catalog: &Catalog, fleet: &Fleet, awaited: usize) -> Option<Step> {
        let (sets, roster) = (catalog.witnesses(), catalog.roster());
        let is_able = |&worker: &WorkerId| {
            fleet.is_live(worker)
                && !fleet.is_disk_stalled(worker)
                && self.synced.get(&worker) != Some(&false)
        };
        let has_synced = |worker: &WorkerId| is_able(worker) && self.synced.contains_key(worker);
        let has_quorum = || {
            catalog.witness_shortfall(|it| has_synced(it) || is_given_up(*it, roster, fleet)) == 0
        };
        match self.phase {
            ChangePhase::Idle(_) => {
                let review = self.review.take()?;
                let belongs = |worker: &WorkerId| match (sets.contains(worker), review) {
                    (false, _) => has_synced(worker),
                    (true, Review::AfterDecision) => is_able(worker),
                    (true, _) => fleet.state(*worker) != WorkerState::Down,
                };
                let eligible = || roster.stable().filter(|&it| roster.stays(it));
                let mut next: BTreeSet<_> = eligible().filter(belongs).collect();
                let is_lost = |&worker: &WorkerId| {
                    fleet.seems_lost(worker)
                        && (review > Review::Routine || fleet.silence(worker) >= LOST_TIME_MIN)
                };
                // One worker can run no join, so it becomes the only witness early only if it is one of two.
                let left = next.iter().filter(|it| !is_lost(it)).count();
                if awaited == 0 && left >= eligible().count().saturating_sub(1).clamp(1, 2) {
                    next.retain(|it| !is_lost(it));
                }
                if next == sets.current && catalog.moves().is_empty() {
                    return None;
                }
                match has_quorum() {
                    true => Some(Step::Begin(WitnessSets { next: Some(next), ..sets.clone() })),
                    false => self.ask_again(catalog, fleet),
                }
            }
            ChangePhase::Witnessing(_) => {
                self.review.take_if(|it| *it == Review::Routine).or(self.review)?;
                if has_quorum() { Some(Step::Retry) } else { self.ask_again(catalog, fleet) }
            }
            ChangePhase::Witnessed | ChangePhase::Confirming => None,
        }
    }

    /// Only a round shows that a disk works again, and an idle log begins none.
    fn ask_again(&mut self, catalog: &Catalog, fleet: &Fleet) -> Option<Step> {
        let may_sync = |&it: &WorkerId| {
            (fleet.is_live(it) && !fleet.is_disk_stalled(it) && self.synced.contains_key(&it))
                || is_given_up(it, catalog.roster(), fleet)
        };
        if fleet.now() < self.asked_again_at + ASK_AGAIN_AFTER
            || catalog.witness_shortfall(may_sync) > 0
        {
            return None;
        }
        self.asked_again_at = fleet.now();
        Some(Step::Retry)
    }

    /// Whether replies should wait a moment, so that what a client has seen of the workers is also
    /// true of the witnesses. That helps the cluster through the next fault. Safety does not need it.
    pub fn is_settling(&mut self, logged: u64, fleet: &Fleet) -> bool {
        self.newcomers.retain(|&worker| fleet.is_live(worker));
        if matches!(self.phase, ChangePhase::Idle(at) if at <= logged) && self.newcomers.is_empty()
        {
            self.unsettled_since = None;
            return false;
        }
        fleet.now() < *self.unsettled_since.get_or_insert(fleet.now()) + SETTLING_TIME_MAX
    }
}
