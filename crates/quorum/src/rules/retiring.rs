//! When a member should give up its identity, so that a new era can be founded.
//!
//! Retiring is always safe. Done too eagerly it costs an outage, and never done it costs liveness.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::majority;
use crate::seats::Identity;

/// Longer than an election.
const LEADERLESS_MIN: Duration = Duration::from_secs(2);
/// Members can disagree about who votes. After this long, they stop trusting their own count.
const LEADERLESS_MAX: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Guidance {
    Leading,
    Led,
    Leaderless,
}

/// A coordinator that answers, which includes the one that is deciding.
#[derive(Clone, Copy)]
pub(crate) struct Colleague {
    /// Its identity, unless that is in another era.
    pub identity: Option<Identity>,
    /// How it fares in this era.
    pub guidance: Guidance,
}

/// `voters` has two sets while the membership is changing, and none until a newcomer has a log.
pub(crate) fn era_is_over(
    seats: usize,
    voters: &[BTreeSet<Identity>],
    colleagues: &[Colleague],
    leaderless: Duration,
) -> bool {
    let any = |guidance| colleagues.iter().any(|colleague| colleague.guidance == guidance);
    if leaderless < LEADERLESS_MIN || colleagues.len() < majority(seats) || any(Guidance::Leading) {
        return false;
    }
    let present: BTreeSet<_> =
        colleagues.iter().filter_map(|colleague| colleague.identity).collect();
    !can_elect(voters, &present) || (leaderless >= LEADERLESS_MAX && !any(Guidance::Led))
}

pub(crate) fn can_elect(voters: &[BTreeSet<Identity>], present: &BTreeSet<Identity>) -> bool {
    !voters.is_empty()
        && voters.iter().all(|set| set.intersection(present).count() >= majority(set.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn over(voters: &[[u64; 3]], present: &[u64], leaderless: Duration) -> bool {
        let voters: Vec<_> = voters.iter().map(|set| set.map(Identity::from).into()).collect();
        let colleague =
            |&id: &u64| Colleague { identity: Some(id.into()), guidance: Guidance::Leaderless };
        era_is_over(3, &voters, &present.iter().map(colleague).collect::<Vec<_>>(), leaderless)
    }

    #[test]
    fn an_era_ends_only_when_a_majority_is_present_and_cannot_elect() {
        assert!(over(&[[0, 1, 2]], &[0, 9], LEADERLESS_MIN));
        assert!(over(&[[0, 1, 2], [0, 9, 2]], &[0, 9], LEADERLESS_MIN));
        assert!(!over(&[[0, 1, 2]], &[0, 9], Duration::ZERO));
        assert!(!over(&[[0, 1, 2]], &[0, 9, 2], LEADERLESS_MIN));
        assert!(!over(&[[0, 1, 2]], &[0], LEADERLESS_MAX));
        assert!(over(&[[0, 1, 2]], &[0, 1], LEADERLESS_MAX));
    }
}
