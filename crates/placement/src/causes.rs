//! Names what is holding a worker back, when it is not simply its own link.
//!
//! Placement needs little of this, since a worker that is slow for any reason asks for less. The
//! person who must mend the cluster needs all of it.

use lazyjoin_model::WorkerId;

use crate::links::rank;
use crate::report::some_of;
use crate::{Schedule, View};

/// A worker whose joins take this many times the usual, for their size, has slow processors.
const SLOW_JOINS_ABOVE: f64 = 4.0;
/// With less time spent joining than this, a worker may just have been unlucky.
const JOIN_SECONDS_MIN: f64 = 2.0;

impl Schedule {
    pub(crate) fn name_causes(&mut self, view: View) {
        let (fleet, name) =
            (view.fleet, |worker: WorkerId| view.roster[worker].address.to_string());
        let sharing = fleet.live().filter(|&worker| fleet.links().shares_uplink(worker));
        let sharing = Vec::from_iter(sharing.map(name));
        if sharing.len() > self.named_sharing.max(1) {
            self.named_sharing = sharing.len();
            self.warnings.retain(|warning| !warning.ends_with(SHARED_UPLINK));
            self.warn(format!(
                "{} {SHARED_UPLINK}",
                some_of(sharing.into_iter()).unwrap_or_default()
            ));
        }

        let pace = |worker| {
            Some(self.receivers[worker].joined).filter(|it| it.1 > 0.0).map(|it| it.0 / it.1)
        };
        let usual = rank(fleet.live().filter_map(pace), 0.5).unwrap_or(f64::INFINITY);
        let cause = |worker| {
            let is_slow = pace(worker).is_some_and(|pace| pace > usual * SLOW_JOINS_ABOVE);
            if fleet.is_disk_slow(worker) {
                Some(format!("the disk of {} is slow", name(worker)))
            } else if is_slow && self.receivers[worker].joined.0 > JOIN_SECONDS_MIN {
                Some(format!("{} joins slowly; its processors may be busy", name(worker)))
            } else {
                None
            }
        };
        for warning in Vec::from_iter(fleet.live().filter_map(cause)) {
            self.warn(warning);
        }
    }
}

const SHARED_UPLINK: &str = "are slow to all but each other, so they seem to share an uplink";
