//! Lets the deletions that free full disks overtake a commit whose manifest those disks refuse.
//!
//! That commit is not confirmed, and holds up every round of witnessing. So a round of another kind
//! covers the drops and the failures since. It records no replacement, and deletes no version that was
//! only replaced, since a recovery would then find neither that nor its successor.

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{JobId, Outcome, WitnessedPosition, WorkerId};
use lazyjoin_protocol::session::Answer;

use super::outbox::{Outbox, Topic};
use super::witnesses::{Context, Witnesses};

/// The rounds of witnessing that confirm drops ahead of such a commit.
#[derive(Default)]
pub(super) struct EarlyDrops {
    round: Option<Witnesses>,
    /// The sequence that the last such round covered.
    pub witnessed: u64,
}

impl EarlyDrops {
    /// Includes a worker that has just connected in the round.
    pub fn ask(&self, worker: WorkerId, outbox: &mut Outbox) {
        self.round.iter().for_each(|round| round.ask_worker(worker, outbox));
    }

    pub fn hear(&mut self, worker: WorkerId, sequence: u64, answer: &Answer) {
        if let Some(round) = self.round.as_mut().filter(|it| it.sequence <= sequence) {
            round.hear(worker, answer);
        }
    }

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
        let now = context.fleet.now();
        if let Some((position, sequence)) = due.filter(|_| self.round.is_none()) {
            let drops = context.catalog.unrecorded_requested_drops(sequence);
            self.round =
                Some(Witnesses::ask(position, drops, sequence, Topic::EarlyDrops, now, outbox));
        }
        let has_ended = |it: &mut Witnesses| it.are_enough(context) && it.shortfall(context) == 0;
        let ended = self.round.take_if(has_ended).map(|round| round.sequence);
        self.witnessed = ended.unwrap_or(self.witnessed);
        self.round.iter_mut().for_each(|round| round.retry(now, outbox));
        ended
    }
}

/// Whether the job's files are garbage whatever becomes of the commits that wait.
pub(super) fn is_needless(job: JobId, catalog: &Catalog) -> bool {
    let made_no_table = catalog.jobs().ended(job).is_some_and(|ended| {
        !matches!(ended.outcome, Outcome::Committed(_)) || ended.job.request.destination().is_some()
    });
    made_no_table || catalog.drops().is_confirmed_early(job)
}
