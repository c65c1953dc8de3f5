//! The rule for how far apart the copies of a stored file must be.
//!
//! The ledger and the catalog refuse whatever breaks it, and repair, retirement and trimming all
//! ask the same [`Redundancy::is_met`]. So no placement decision can weaken it.

use serde::{Deserialize, Serialize};

use crate::Failure;

/// The failure domains that a worker shares with others, and how long it is expected to last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Site {
    pub machine: String,
    pub rack: Option<String>,
    #[serde(default)]
    pub tenure: Tenure,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tenure {
    /// It is expected back until an operator retires it.
    #[default]
    Stable,
    /// It may vanish for good. So it is no witness, its copies do not count, and it is forgotten once gone.
    Ephemeral,
    /// The same in a cluster for one job, whose tables need not outlast its workers. Its copies count.
    Hosted,
}

impl Site {
    pub fn is_ephemeral(&self) -> bool {
        self.tenure != Tenure::Stable
    }

    pub fn keeps_tables(&self) -> bool {
        self.tenure != Tenure::Ephemeral
    }
}

/// What the user wants a table to survive the loss of: any one rack, or any one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum FailureDomain {
    Racks,
    Machines,
}

/// How the copies of a stored file must be spread. It is fixed when a job starts, from every
/// worker that the cluster has, so that an outage never weakens it. A cluster that grows beyond one
/// machine does better than the rule: see [`Redundancy::across_machines`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Redundancy {
    TwoMachines,
    /// For a cluster that has only one machine.
    TwoWorkers,
    /// For a join in one process.
    OneCopy,
    /// For a result that goes to object storage. No worker keeps a copy.
    ObjectStore,
    /// On two machines in different racks. A worker that names no rack could be in any of them, so
    /// its copy does not count.
    TwoRacks,
    /// For a cluster that has only one machine, whose workers name several racks all the same.
    TwoRacksOneMachine,
}

impl Redundancy {
    /// The rule for a new table on workers at these sites, whether they are up or not. Unless the
    /// user has chosen, copies go across racks if the workers name two or more.
    pub fn choose(wanted: Option<FailureDomain>, sites: &[&Site]) -> Result<Redundancy, Failure> {
        let allows = |rule: Redundancy| rule.is_met(sites.iter().copied());
        let is_one_machine = allows(Redundancy::TwoWorkers) && !allows(Redundancy::TwoMachines);
        let names_two_racks = allows(Redundancy::TwoRacksOneMachine);
        let is_across_racks = wanted.map_or(names_two_racks, |it| it == FailureDomain::Racks);
        let rule = match (is_across_racks, is_one_machine) {
            (true, false) => Redundancy::TwoRacks,
            (true, true) => Redundancy::TwoRacksOneMachine,
            (false, false) => Redundancy::TwoMachines,
            (false, true) => Redundancy::TwoWorkers,
        };
        if is_across_racks && !allows(rule) { Err(Failure::TooFewRacks) } else { Ok(rule) }
    }

    /// The rule for a table that was made on one machine, once its cluster has more.
    pub fn across_machines(self) -> Redundancy {
        match self {
            Redundancy::TwoWorkers => Redundancy::TwoMachines,
            Redundancy::TwoRacksOneMachine => Redundancy::TwoRacks,
            rule => rule,
        }
    }

    pub fn is_across_racks(self) -> bool {
        matches!(self, Redundancy::TwoRacks | Redundancy::TwoRacksOneMachine)
    }

    /// What the rule needs, as the end of a sentence such as "it takes ...".
    pub fn needs(self) -> &'static str {
        match self {
            Redundancy::TwoRacks | Redundancy::TwoRacksOneMachine => "workers in two racks",
            Redundancy::TwoMachines => "workers on two machines",
            Redundancy::TwoWorkers => "two workers",
            Redundancy::OneCopy | Redundancy::ObjectStore => "a worker",
        }
    }

    /// Whether copies on these distinct workers are enough. If they are, then some two of them are
    /// enough.
    pub fn is_met<'a>(self, holders: impl IntoIterator<Item = &'a Site>) -> bool {
        let holders = holders.into_iter().filter(|site| site.keeps_tables());
        let counts = |site: &&Site| site.rack.is_some() || !self.is_across_racks();
        let mut holders = holders.filter(counts);
        let Some(first) = holders.next() else { return self == Redundancy::ObjectStore };
        let (mut two_racks, mut two_machines) = (false, false);
        matches!(self, Redundancy::OneCopy | Redundancy::ObjectStore)
            || holders.any(|site| {
                two_racks |= site.rack != first.rack;
                two_machines |= site.machine != first.machine;
                match self {
                    Redundancy::TwoRacks => two_racks && two_machines,
                    Redundancy::TwoRacksOneMachine => two_racks,
                    Redundancy::TwoMachines => two_machines,
                    Redundancy::TwoWorkers | Redundancy::OneCopy | Redundancy::ObjectStore => true,
                }
            })
    }

    /// Whether two different workers at these sites may hold the two copies of a file.
    pub fn are_apart(self, one: &Site, other: &Site) -> bool {
        self.is_met([one, other])
    }
}

#[cfg(test)]
mod tests {
    use super::FailureDomain::{Machines, Racks};
    use super::Redundancy::*;
    use super::*;

    /// Each word is `MACHINE` or `MACHINE/RACK`.
    fn sites(text: &str) -> Vec<Site> {
        let site = |word: &str| {
            let mut names = word.split('/').map(String::from);
            Site { machine: names.next().unwrap(), rack: names.next(), ..Site::default() }
        };
        text.split_whitespace().map(site).collect()
    }

    #[test]
    fn the_rule_follows_the_workers_unless_the_user_chooses() {
        for (wanted, workers, rule) in [
            (None, "", Ok(TwoMachines)),
            (None, "a b", Ok(TwoMachines)),
            (None, "a a", Ok(TwoWorkers)),
            (None, "a/1 b/1 c", Ok(TwoMachines)),
            (None, "a b/1 c/2", Ok(TwoRacks)),
            (None, "a/1 a/2", Ok(TwoRacksOneMachine)),
            (None, "a/1 a/2 b", Err(Failure::TooFewRacks)),
            (Some(Machines), "a/1 b/2", Ok(TwoMachines)),
            (Some(Racks), "a/1 b/1 c", Err(Failure::TooFewRacks)),
        ] {
            let chosen = Redundancy::choose(wanted, &Vec::from_iter(&sites(workers)));
            assert_eq!(chosen, rule, "{wanted:?} on {workers}");
        }
    }

    #[test]
    fn copies_across_racks_survive_any_one_rack_and_any_one_machine() {
        for holders in ["a/1 b/2", "a b/1 c/2", "a/1 a/2 b/1"] {
            assert!(TwoRacks.is_met(&sites(holders)), "{holders}");
        }
        for holders in ["a/1", "a/1 b/1", "a/1 b", "a b", "a/1 a/2"] {
            assert!(!TwoRacks.is_met(&sites(holders)), "{holders}");
        }
    }
}
