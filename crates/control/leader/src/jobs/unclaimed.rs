//! Holds back a job that [may have been reported as failed](lazyjoin_catalog::Job::awaits_client).
//!
//! A client that was told of a failure asks no more. So one that still waits for the job *claims* it, and
//! the job goes on. A job that nobody claims fails.

use std::time::Duration;

use lazyjoin_model::Role;
use lazyjoin_protocol::client::Request;

use crate::cluster::views::Proposer;
use crate::progress::stall_timer::StallTimer;

/// A client may take this long to find a new leader, however short its job's stall timeout is.
const WAIT_MIN: Duration = Duration::from_secs(10);
const OBSTACLE: &str = "the coordinators restarted with too few current disks to tell whether the job \
    had already failed, and no client was still waiting for it";

pub(crate) struct Unclaimed(pub StallTimer);

impl Unclaimed {
    pub fn review(&self, cluster: &mut Proposer) {
        let (Unclaimed(timer), now) = (self, cluster.fleet.now());
        if timer.has_expired(now) && now > timer.started_at + WAIT_MIN {
            timer.give_up(vec![OBSTACLE.into()], cluster);
        }
    }
}

/// The name of the job that this request claims. A mere look at a job does not wait for it.
pub fn claimed_by(request: &Request, role: Role) -> Option<&str> {
    match request {
        _ if role == Role::Reader => None,
        Request::Job { name, wait } if !wait.is_zero() => Some(name),
        Request::Uploading { name, .. }
        | Request::Loaded { name, .. }
        | Request::Listed { name, .. } => Some(name),
        _ => None,
    }
}
