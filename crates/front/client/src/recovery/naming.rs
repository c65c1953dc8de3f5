//! Decides which of the versions that claim a name gets it. It does no I/O.
//!
//! Nothing is guessed. A version gets its name if the catalog has followed it since its commit, or if it
//! is the only claimant and no record casts doubt on it. Otherwise the operator chooses. The others are
//! kept under their fallback names.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{Address, Failure, JobId};

/// What the operator has stated, in answer to an earlier report.
#[derive(Clone, Debug, Default)]
pub struct Choices {
    /// The workers whose earlier disks are gone for good.
    pub lost_disks: BTreeSet<Address>,
    /// The versions that get their disputed names.
    pub chosen: BTreeSet<JobId>,
    /// The versions that give up their disputed names.
    pub set_aside: BTreeSet<JobId>,
}

/// A version that had a name, and is not known to have lost it.
#[derive(Clone, Debug)]
pub struct Claimant {
    pub version: JobId,
    /// Absent if no manifest of it was found.
    pub rows: Option<u64>,
    /// The `--job-id` that made it, if that is known.
    pub job: Option<String>,
    /// Whether some workers have a record of its drop that may be false.
    pub may_be_dropped: bool,
    pub(super) title: Title,
}

/// A claim beats those of the kinds before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Title {
    OtherCluster,
    OnDisks,
    /// The catalog has missed no drop or replacement of it.
    Standing,
}

#[derive(Default)]
pub(super) struct Naming {
    /// The versions that get their names.
    pub winners: BTreeSet<JobId>,
    /// The names that wait for the operator.
    pub disputes: BTreeMap<String, Vec<Claimant>>,
}

impl Naming {
    /// A choice that was carried out by an earlier run is accepted again.
    pub fn decide(
        claims: BTreeMap<String, Vec<Claimant>>,
        choices: &Choices,
    ) -> Result<Naming, Failure> {
        let mut naming = Naming::default();
        for (name, mut claimants) in claims {
            let best = claimants.iter().map(|it| it.title).max();
            claimants.retain(|it| Some(it.title) == best);
            let versions = || claimants.iter().map(|it| it.version);
            let is_clear = matches!(&claimants[..], [only] if !only.may_be_dropped);
            let winner = versions().find(|it| is_clear || choices.chosen.contains(it));
            naming.winners.extend(winner);
            if winner.is_none() && !versions().all(|it| choices.set_aside.contains(&it)) {
                naming.disputes.insert(name, claimants);
            }
        }
        let unnamed = choices.chosen.difference(&naming.winners);
        match unnamed.chain(choices.set_aside.intersection(&naming.winners)).next() {
            None => Ok(naming),
            Some(version) => Err(Failure::CannotRecover(format!(
                "the choice of version {version} answers no dispute over a name, or contradicts \
                 another choice; `lazyjoin recover --dry-run` lists the disputes"
            ))),
        }
    }
}
