//! Lets a worker that is draining or retiring leave a join without setting it back.
//!
//! It gets no claims or copies. The other holders of its files scan them again while it goes on
//! serving, its accepted segments get another copy, and it finishes the claims that can end soon.

use lazyjoin_model::WorkerId;

use crate::{Schedule, Step, View};

impl Schedule {
    /// No claim can finish before the scan does, which may be long after the worker has gone.
    pub(crate) fn relieve_leavers(&mut self, view: View, out: &mut Vec<Step>) {
        if self.senders.is_scanned() {
            return;
        }
        let leavers = view.fleet.live().filter(|&worker| view.fleet.is_leaving(worker));
        let claims = leavers.flat_map(|worker| self.claims.of(worker));
        let fetching = claims.filter(|open| open.is_fetching()).map(|open| open.claim.id);
        for id in Vec::from_iter(fetching) {
            self.revoke(id, "its worker is leaving", out);
            self.moves += 1;
        }
    }

    /// A worker that has nobody to hand over to may retire with claims still open.
    pub(crate) fn revoke_from_the_retired(&mut self, view: View, out: &mut Vec<Step>) {
        let orphans = self.claims.all().filter(|open| view.roster.get(open.worker).is_none());
        for id in Vec::from_iter(orphans.map(|open| open.claim.id)) {
            self.revoke(id, "its worker has retired", out);
        }
    }

    /// Whether the join would lose work or wait if this worker, which is leaving, went now.
    pub fn needs(&self, worker: WorkerId, view: View) -> bool {
        let has_claims = self.claims.of(worker).any(|open| !self.claims.is_spare(open.claim.id));
        if !view.fleet.is_live(worker) {
            return has_claims;
        }
        let staying = view.fleet.live().filter(|&other| !view.fleet.is_leaving(other));
        let can_hand_over = view.roster.spreads(view.ledger.redundancy(), staying);
        let mut short = self.copies.wanted().filter_map(|id| view.ledger.segment(id));
        can_hand_over
            && (has_claims || self.senders.needs(worker) || short.any(|it| it.is_held_by(worker)))
    }
}
