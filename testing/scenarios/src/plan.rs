//! Draws a scenario's victims and times, and says how healthy each worker is at any moment.
//!
//! This is pure arithmetic. Times are seconds since the join was submitted, and rates are fractions of a healthy worker's.

use std::fmt;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Direction, Fault, Scenario};

/// One run of a scenario. A rig follows it by waking at each of [`Plan::moments`], and then either applying the
/// faults that begin and end, or bringing each worker to its [`Plan::health`].
#[derive(Clone, Debug, Default)]
pub struct Plan {
    pub workers: usize,
    pub faults: Vec<PlannedFault>,
}

#[derive(Clone, Debug, Serialize)]
pub struct PlannedFault {
    /// Run records have always called this `harm`.
    #[serde(rename = "harm")]
    pub kind: Fault,
    pub victims: Vec<usize>,
    /// For each victim, the fraction of its rate that the fault leaves it.
    pub rates: Vec<f64>,
    pub from_seconds: f64,
    pub until_seconds: Option<f64>,
}

/// The workers that victims are drawn from, numbered from zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct Workers<'a> {
    pub count: usize,
    /// The workers that hold each input file. A crash never takes the last copy of a file that is listed here.
    pub holders: &'a [Vec<usize>],
    /// A worker that is never a victim.
    pub exempt: Option<usize>,
}

/// The combined effect on one worker of all the faults that are active at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Health {
    /// The rates of its link, which a worker keeps even while it is paused or lost.
    pub inbound: f64,
    pub outbound: f64,
    pub cpu: f64,
    pub disk: f64,
    pub is_paused: bool,
    pub is_lost: bool,
}

impl Plan {
    /// The scenario's name is mixed into the seed, so that two scenarios of one run have different victims.
    pub fn draw(scenario: &Scenario, workers: Workers, calm_seconds: f64, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(xxh3_64_with_seed(scenario.name.as_bytes(), seed));
        let mut order = Vec::from_iter(
            (scenario.setup.stable_workers.unwrap_or(0)..workers.count)
                .filter(|&it| Some(it) != workers.exempt),
        );
        order.shuffle(&mut random);
        let mut candidates = order.iter().copied().cycle();
        let mut lost = vec![false; workers.count];
        let mut faults = Vec::new();
        for event in &scenario.events {
            let kind = event.fault;
            let may_hit = |&worker: &usize| {
                !matches!(kind, Fault::Crash | Fault::Vanish | Fault::Replace { .. })
                    || lose_unless_last_holder(worker, &mut lost, workers.holders)
            };
            let count =
                if let Fault::KillLeader = kind { 0 } else { event.workers.among(workers.count) };
            let mut victims: Vec<usize> =
                candidates.by_ref().take(order.len()).filter(may_hit).take(count).collect();
            victims.sort_unstable();
            let rate_left = |_| match kind {
                Fault::Slow { rate, .. } => rate.draw(&mut random),
                Fault::Tenants { takes, .. } => 1.0 - takes,
                Fault::ShareUplink { rate }
                | Fault::SlowDisk { rate }
                | Fault::SlowCpu { rate } => rate,
                Fault::Crash
                | Fault::Vanish
                | Fault::Replace { .. }
                | Fault::Pause
                | Fault::KillLeader => 1.0,
            };
            let rates = victims.iter().map(rate_left).collect();
            let at = event.at.draw(&mut random);
            let from_seconds = at * calm_seconds;
            let until_seconds = match kind {
                Fault::Replace { after_seconds } => Some(from_seconds + after_seconds),
                _ => event.lasts.map(|lasts| (at + lasts) * calm_seconds),
            };
            faults.push(PlannedFault { kind, victims, rates, from_seconds, until_seconds });
        }
        Self { workers: workers.count, faults }
    }

    /// Every moment at which a fault begins or ends, in order.
    pub fn moments(&self) -> Vec<f64> {
        let edges = |fault: &PlannedFault| [Some(fault.from_seconds), fault.until_seconds];
        let mut moments: Vec<f64> = self.faults.iter().flat_map(edges).flatten().collect();
        moments.sort_by(f64::total_cmp);
        moments.dedup();
        moments
    }

    pub fn beginning_at(&self, moment: f64) -> impl Iterator<Item = &PlannedFault> {
        self.faults.iter().filter(move |fault| fault.from_seconds == moment)
    }

    /// The health of each worker. A victim behind a shared uplink is given an even share of it.
    pub fn health(&self, seconds: f64) -> Vec<Health> {
        let healthy = Health {
            inbound: 1.0,
            outbound: 1.0,
            cpu: 1.0,
            disk: 1.0,
            is_paused: false,
            is_lost: false,
        };
        let mut workers = vec![healthy; self.workers];
        for fault in self.faults.iter().filter(|fault| fault.is_active(seconds)) {
            for (&victim, &rate) in fault.victims.iter().zip(&fault.rates) {
                workers[victim].suffer(fault.kind, rate);
            }
        }
        workers
    }

    /// The rate of each worker's link, either inbound or outbound.
    pub fn rates(&self, way: Direction, seconds: f64) -> Vec<f64> {
        let rate = |it: Health| if way == Direction::In { it.inbound } else { it.outbound };
        self.health(seconds).into_iter().map(rate).collect()
    }

    /// How many healthy links the cluster's are worth, on average over the first `seconds`, in the direction that has less.
    pub fn capacity(&self, seconds: f64) -> f64 {
        let inner = self.moments().into_iter().filter(|&moment| moment < seconds);
        let edges: Vec<f64> = [0.0].into_iter().chain(inner).chain([seconds]).collect();
        let mean = |way| {
            let area =
                |span: &[f64]| self.rates(way, span[0]).iter().sum::<f64>() * (span[1] - span[0]);
            edges.windows(2).map(area).sum::<f64>() / seconds
        };
        mean(Direction::In).min(mean(Direction::Out))
    }

    pub fn is_victim(&self, worker: usize) -> bool {
        self.faults.iter().any(|fault| fault.victims.contains(&worker))
    }
}

/// Marks `worker` as lost and returns true, unless it is lost already or holds the last copy of a file.
fn lose_unless_last_holder(worker: usize, lost: &mut [bool], holders: &[Vec<usize>]) -> bool {
    let can_lose = !lost[worker]
        && holders.iter().all(|file| file.iter().any(|&holder| holder != worker && !lost[holder]));
    lost[worker] |= can_lose;
    can_lose
}

impl Health {
    fn suffer(&mut self, fault: Fault, rate: f64) {
        let lower = |current: &mut f64| *current = current.min(rate);
        match fault {
            Fault::Slow { direction: Direction::In, .. } => lower(&mut self.inbound),
            Fault::Slow { direction: Direction::Out, .. } => lower(&mut self.outbound),
            Fault::Slow { .. } | Fault::Tenants { .. } | Fault::ShareUplink { .. } => {
                lower(&mut self.inbound);
                lower(&mut self.outbound);
            }
            Fault::Crash | Fault::Vanish | Fault::Replace { .. } => self.is_lost = true,
            Fault::SlowDisk { .. } => lower(&mut self.disk),
            Fault::SlowCpu { .. } => lower(&mut self.cpu),
            Fault::Pause => self.is_paused = true,
            Fault::KillLeader => {}
        }
    }
}

impl PlannedFault {
    fn is_active(&self, seconds: f64) -> bool {
        self.from_seconds <= seconds && self.until_seconds.is_none_or(|until| seconds < until)
    }
}

impl fmt::Display for PlannedFault {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let kind = match self.kind {
            Fault::Slow { direction, .. } => format!("slow {direction:?}"),
            Fault::Tenants { protocol, .. } => format!("{protocol:?} tenants"),
            Fault::ShareUplink { .. } => "shared uplink".into(),
            Fault::SlowDisk { .. } => "slow disk".into(),
            Fault::SlowCpu { .. } => "slow cpu".into(),
            Fault::Replace { .. } => "replace".into(),
            Fault::KillLeader => "kill the leader".into(),
            Fault::Crash | Fault::Vanish | Fault::Pause => format!("{:?}", self.kind),
        };
        write!(formatter, "{}", kind.to_lowercase())?;
        if !self.victims.is_empty() {
            write!(formatter, " {:?}", self.victims)?;
        }
        write!(formatter, " at {:.1} s", self.from_seconds)?;
        self.until_seconds.map_or(Ok(()), |until| write!(formatter, " until {until:.1} s"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(scenario: &str, holders: &[Vec<usize>], seed: u64) -> Plan {
        let workers = Workers { count: 20, holders, exempt: None };
        Plan::draw(&Scenario::load(scenario).unwrap(), workers, 100.0, seed)
    }

    #[test]
    fn capacity_counts_only_the_link_rates_that_the_faults_leave() {
        for (scenario, seconds, links) in [
            ("calm", 100.0, 20.0),
            ("slow-in", 100.0, 19.1),
            ("slow-out", 100.0, 19.1),
            ("wander", 130.0, 19.1),
            ("crowded", 100.0, 19.1),
            ("rack", 100.0, 16.0),
            ("crash", 100.0, 20.0),
            ("slow-disk", 100.0, 20.0),
            ("recover", 25.0, 11.0),
            ("recover", 100.0, 17.75),
        ] {
            assert!((plan(scenario, &[], 1).capacity(seconds) - links).abs() < 1e-9, "{scenario}");
        }
    }

    #[test]
    fn each_event_of_wander_has_a_different_victim() {
        let plan = plan("wander", &[], 1);
        assert_eq!((0..20).filter(|&worker| plan.is_victim(worker)).count(), 5);
    }

    #[test]
    fn a_crash_never_takes_the_last_copy_of_a_file() {
        let holders: Vec<Vec<usize>> = (0..19).map(|worker| vec![worker]).collect();
        for seed in 0..10 {
            assert_eq!(plan("crash", &holders, seed).faults[0].victims, [19]);
        }
    }

    #[test]
    fn every_scenario_and_its_baseline_can_be_read() {
        for folder in ["", "extra", "real-clusters", "slow-machines"] {
            for scenario in Scenario::all_in(folder).unwrap() {
                let baseline = scenario.baseline().unwrap();
                assert!(baseline.is_some() || scenario.events.is_empty(), "{}", scenario.name);
            }
        }
    }
}
