//! Lets the deletions that free full disks overtake a commit whose manifest those disks refuse.
//!
//! That commit is not confirmed, and holds up every round of witnessing. So a round of another kind
//! covers the drops and the failures since. It records no replacement, and deletes no version that was
//! only replaced, since a recovery would then find neither that nor its successor.

use std::collections::BTreeMap;

use lazyjoin_catalog::{Catalog, TableCommand, is_recoverable};
use lazyjoin_model::{JobId, Outcome, WorkerId};
use lazyjoin_protocol::session::{Answer, Order};
use lazyjoin_scheduler::Fleet;

use super::Log;
use crate::Action;
use crate::cluster::outbox::{Outbox, Topic};
use crate::cluster::witnesses::{Context, Witnesses};

#[derive(Default)]
pub(super) struct Room {
    round: Option<Witnesses>,
    /// The sequence that the last such round covered.
    witnessed: u64,
}

impl Room {
    /// Includes a worker that has just connected in the round.
    pub fn ask(&self, worker: WorkerId, outbox: &mut Outbox) {
        self.round.iter().for_each(|round| round.ask_worker(worker, outbox));
    }
}

impl Log {
    pub fn witnessed_for_room(&mut self, worker: WorkerId, sequence: u64, answer: &Answer) {
        if let Some(round) = self.room.round.as_mut().filter(|it| it.sequence <= sequence) {
            round.hear(worker, answer);
        }
    }

    /// Whether this version is confirmed and still has its name, whatever becomes of the commits that wait
    /// for room. A leader that does not know what those replaced can still show it, and so let it be dropped.
    pub fn is_clear_of_waiting_commits(&self, version: JobId) -> bool {
        let tables = self.catalog.tables();
        self.room.witnessed >= self.to_witness
            && tables.name_of(version).is_some_and(is_recoverable)
            && !tables.without_manifest().contains(&version)
    }

    pub(super) fn make_room(&mut self, fleet: &Fleet, awaited: usize, outbox: &mut Outbox) {
        let now = fleet.now();
        if !self.first_manifests().is_some_and(|it| it.are_refused(now)) {
            self.room.round = None;
            return;
        }
        let is_due = self.room.witnessed < self.to_witness.min(self.logged);
        if let Some(position) = self.position.filter(|_| is_due && self.room.round.is_none()) {
            let drops = self.catalog.unrecorded_requested_drops(self.logged);
            self.room.round =
                Some(Witnesses::ask(position, drops, self.logged, Topic::Room, now, outbox));
        }
        let context = Context { fleet, catalog: &self.catalog, awaited };
        let has_ended = |it: &mut Witnesses| it.are_enough(context) && it.shortfall(context) == 0;
        if let Some(round) = self.room.round.take_if(has_ended) {
            self.room.witnessed = round.sequence;
            self.must_apply(TableCommand::DropsConfirmed(round.sequence));
        }
        self.room.round.iter_mut().for_each(|round| round.retry(now, outbox));

        let mut verdicts = BTreeMap::new();
        for held in &mut self.held {
            if let Action::Order(_, Order::DeleteJob(job)) = held.action
                && (1..=self.room.witnessed).contains(&held.witnessed_min)
                && *verdicts.entry(job).or_insert_with(|| is_needless(job, &self.catalog))
            {
                // No read shows a dropped table once `DropsConfirmed` is logged.
                (held.logged_min, held.witnessed_min) = (self.catalog.sequence(), 0);
                self.due = self.catalog.sequence();
            }
        }
    }
}

/// Whether the job's files are garbage whatever becomes of the commits that wait.
fn is_needless(job: JobId, catalog: &Catalog) -> bool {
    let made_no_table = catalog.jobs().ended(job).is_some_and(|ended| {
        !matches!(ended.outcome, Outcome::Committed(_)) || ended.job.request.destination().is_some()
    });
    made_no_table || catalog.drops().is_confirmed_early(job)
}
