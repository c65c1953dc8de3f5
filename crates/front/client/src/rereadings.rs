//! Bounds the wait for a leader that is reading a table again. Each new leader begins that anew, and
//! none knows of the others, so only the client can count them.

use std::time::Duration;

use lazyjoin_model::Address;
use lazyjoin_protocol::client::Refusal;

/// As for the listing of a job, so many leaders and so many stall timeouts must both have been used up.
const LEADERS_MIN: u32 = 9;
const STALL_TIMEOUTS_MIN: u32 = 2;

#[derive(Default)]
pub(crate) struct Rereadings {
    leader: Option<Address>,
    leaders: u32,
    is_in_vain: bool,
}

impl Rereadings {
    /// Whether this refusal shows progress, after the request has `waited` for so long.
    pub fn is_progress(
        &mut self,
        (address, refusal): (&Address, &Refusal),
        waited: Duration,
        stall_timeout: Duration,
    ) -> bool {
        let is_from_leader = self.leader.as_ref() == Some(address);
        match refusal {
            Refusal::NotLeader { .. } | Refusal::Interrupted if is_from_leader => {
                self.leader = None
            }
            Refusal::Rereading if !is_from_leader => {
                self.is_in_vain =
                    self.leaders >= LEADERS_MIN && waited / STALL_TIMEOUTS_MIN > stall_timeout;
                self.leader = Some(address.clone());
                self.leaders = self.leaders.saturating_add(1);
            }
            _ => {}
        }
        matches!(refusal, Refusal::Rereading) && !self.is_in_vain
    }
}
