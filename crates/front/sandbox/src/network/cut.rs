//! Network partitions. A cut is a rule in the router that drops packets silently, so neither end gets an error.

use std::collections::{BTreeMap, BTreeSet};

use super::{Host, Network};
use crate::Result;

const MAIN_TABLE_PRIORITY: u32 = 32_766;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// Nothing reaches the host or leaves it.
    Isolate(Host),
    /// Nothing reaches the host, but what it sends still arrives.
    Inbound(Host),
    /// Nothing that the host sends arrives, but it still receives.
    Outbound(Host),
    /// Two hosts cannot reach each other. Both still reach the rest.
    Pair(Host, Host),
    /// Packets from one host to another are dropped, but not those in the other direction.
    OneWay { from: Host, to: Host },
    /// Nothing reaches one TCP port. The host's own connections to others still work.
    Port(Host, u16),
}

impl Cut {
    /// The cuts that keep two groups of hosts apart.
    pub fn between(these: &[Host], those: &[Host]) -> Vec<Self> {
        these
            .iter()
            .flat_map(|&this| those.iter().map(move |&that| Self::Pair(this, that)))
            .collect()
    }

    /// The `ip rule` selectors that match the packets to drop.
    fn selectors(self) -> Vec<String> {
        let address = Network::address;
        match self {
            Self::Isolate(host) => {
                [Self::Inbound(host), Self::Outbound(host)].map(Self::selectors).concat()
            }
            Self::Inbound(host) => vec![format!("to {}", address(host))],
            Self::Outbound(host) => vec![format!("from {}", address(host))],
            Self::Pair(a, b) => {
                [(a, b), (b, a)].map(|(from, to)| Self::OneWay { from, to }.selectors()).concat()
            }
            Self::OneWay { from, to } => vec![format!("from {} to {}", address(from), address(to))],
            Self::Port(host, port) => {
                vec![format!("to {} ipproto tcp dport {port}", address(host))]
            }
        }
    }
}

impl Network {
    /// Cuts may overlap and repeat: packets flow again once every cut that stops them is healed.
    pub fn cut(&self, cuts: &[Cut]) -> Result<()> {
        self.change_cuts(|active| active.extend(cuts))
    }

    pub fn heal(&self, cuts: &[Cut]) -> Result<()> {
        self.change_cuts(|active| {
            for cut in cuts {
                if let Some(index) = active.iter().position(|other| other == cut) {
                    active.swap_remove(index);
                }
            }
        })
    }

    pub fn heal_all(&self) -> Result<()> {
        self.change_cuts(Vec::clear)
    }

    fn change_cuts(&self, change: impl FnOnce(&mut Vec<Cut>)) -> Result<()> {
        let mut cuts = self.cuts.lock().expect("no panic while cutting");
        change(&mut cuts.active);
        let script = cuts.reconcile();
        self.router.batch("ip", script)
    }
}

/// The cuts in force, and the router's rules that implement them.
#[derive(Default)]
pub(super) struct Cuts {
    active: Vec<Cut>,
    /// The priority of each selector's rule. Rules are deleted by priority, because by selector the kernel can match the wrong one
    /// when one rule includes another.
    priorities: BTreeMap<String, u32>,
}

impl Cuts {
    /// The `ip` lines that bring the router's rules in line with the active cuts.
    fn reconcile(&mut self) -> String {
        let wanted: BTreeSet<String> = self.active.iter().flat_map(|cut| cut.selectors()).collect();
        let stale = self.priorities.extract_if(.., |selector, _| !wanted.contains(selector));
        let mut script: String =
            stale.map(|(_, priority)| format!("rule del priority {priority}\n")).collect();
        let taken: BTreeSet<u32> = self.priorities.values().copied().collect();
        let mut free = (1..MAIN_TABLE_PRIORITY).filter(|priority| !taken.contains(priority));
        for selector in wanted {
            self.priorities.entry(selector).or_insert_with_key(|selector| {
                let priority = free.next().expect("fewer cuts than priorities");
                script += &format!("rule add priority {priority} {selector} blackhole\n");
                priority
            });
        }
        script
    }
}
