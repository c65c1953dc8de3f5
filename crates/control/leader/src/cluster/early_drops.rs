//! Lets the deletions that free full disks overtake a commit whose manifest those disks refuse.
//!
//! That commit is not confirmed, and holds up every round of witnessing. So a round of another kind
//! covers the drops and the failures since. It records no replacement, and deletes no version that was
//! only replaced, since a recovery would then find neither that nor its successor.

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{JobId, Outcome, WitnessedPosition};

use super::outbox::{Outbox, Topic};
use super::round::{Phase, Round};
use super::witnesses::Context;

/// The rounds of witnessing that confirm drops ahead of such a commit.
#[derive(Default)]
pub(super) struct EarlyDrops {
    pub round: Option<Round>,
    /// The sequence that the last such round covered.
    pub witnessed: u64,
}

impl EarlyDrops {
    pub fn stop(&mut self) {
        self.round = None;
    }

    /// Begins a round for the position and the sequence that are `due`, unless one is under way. Returns
    /// the sequence of a round that has just ended.
    pub fn advance(
        &mut self,
        due: Option<(WitnessedPosition, u64)>,
        context: Context,
        outbox: &mut Outbox,
    ) -> Option<u64> {
        if let Some(due) = due.filter(|_| self.round.is_none()) {
            self.round = Some(Round::begin(due, Vec::new(), context, outbox));
        }
        let round = self.round.as_mut()?;
        let sequence = round.witnesses.sequence;
        if !round.witnesses.are_enough(context) || round.witnesses.shortfall(context) > 0 {
            round.witnesses.retry(context.fleet.now(), outbox);
            return None;
        }
        let drops = context.catalog.unrecorded_requested_drops(sequence);
        if drops.is_empty() || round.phase == Phase::Recording {
            (self.round, self.witnessed) = (None, sequence);
            return Some(sequence);
        }
        round.pass(Phase::Witnessing, Phase::Witnessed);
        if round.phase == Phase::Settled {
            round.record(drops, Topic::EarlyDrops, context, outbox);
        }
        None
    }
}

/// Whether the job's files are garbage whatever becomes of the commits that wait.
pub(super) fn is_needless(job: JobId, catalog: &Catalog) -> bool {
    let made_no_table = catalog.jobs().ended(job).is_some_and(|ended| {
        !matches!(ended.outcome, Outcome::Committed(_)) || ended.job.request.destination().is_some()
    });
    made_no_table || catalog.drops().is_confirmed_early(job)
}
