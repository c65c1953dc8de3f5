//! A night with its dice rolled: who is harmed, how and when, and so how much capacity there is at each moment.
//!
//! This is pure arithmetic. Times are seconds from the submit, and rates are fractions of a healthy link's.

use std::fmt;

use lazyjoin_testbed::network::Direction;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::night::{Harm, Night};

#[derive(Clone, Debug, Serialize)]
pub struct Plan {
    pub workers: usize,
    pub blows: Vec<Blow>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Blow {
    pub harm: Harm,
    pub victims: Vec<usize>,
    /// What the harm leaves of each victim's link.
    pub rates: Vec<f64>,
    pub from_seconds: f64,
    pub until_seconds: Option<f64>,
}

impl Plan {
    /// `holders` lists the workers that hold each input file.
    pub fn draw(
        night: &Night,
        workers: usize,
        holders: &[Vec<usize>],
        calm_seconds: f64,
        seed: u64,
    ) -> Self {
        let mut random = StdRng::seed_from_u64(xxh3_64_with_seed(night.name.as_bytes(), seed));
        let mut order: Vec<usize> = (0..workers).collect();
        order.shuffle(&mut random);
        let mut candidates = order.into_iter().cycle();
        let mut lost = vec![false; workers];
        let mut blows = Vec::new();
        for event in &night.events {
            let may_harm = |&worker: &usize| {
                !matches!(event.harm, Harm::Crash | Harm::Vanish)
                    || lose_if_spare(worker, &mut lost, holders)
            };
            let count = if matches!(event.harm, Harm::KillLeader) {
                0
            } else {
                event.workers.among(workers)
            };
            let mut victims: Vec<usize> =
                candidates.by_ref().take(workers).filter(may_harm).take(count).collect();
            victims.sort_unstable();
            let rate_left = |_| match event.harm {
                Harm::Slow { rate, .. } => rate.draw(&mut random),
                Harm::Crowd { takes, .. } => 1.0 - takes,
                Harm::ShareUplink { rate } => rate,
                Harm::Crash | Harm::Vanish | Harm::Pause | Harm::KillLeader => 1.0,
            };
            let rates = victims.iter().map(rate_left).collect();
            let at = event.at.draw(&mut random);
            let until_seconds = event.lasts.map(|lasts| (at + lasts) * calm_seconds);
            blows.push(Blow {
                harm: event.harm,
                victims,
                rates,
                from_seconds: at * calm_seconds,
                until_seconds,
            });
        }
        Self { workers, blows }
    }

    /// Every moment at which something begins or ends, in order.
    pub fn moments(&self) -> Vec<f64> {
        let mut moments: Vec<f64> = self
            .blows
            .iter()
            .flat_map(|blow| [Some(blow.from_seconds), blow.until_seconds])
            .flatten()
            .collect();
        moments.sort_by(f64::total_cmp);
        moments.dedup();
        moments
    }

    /// The rate of each worker's link one way. A worker that is dead or frozen still has its link.
    pub fn rates(&self, way: Direction, seconds: f64) -> Vec<f64> {
        let mut rates = vec![1.0; self.workers];
        for blow in self.blows.iter().filter(|blow| blow.is_active(seconds)) {
            if !matches!(blow.harm, Harm::Slow { direction, .. } if !direction.includes(way)) {
                blow.victims
                    .iter()
                    .zip(&blow.rates)
                    .for_each(|(&victim, &rate)| rates[victim] = rate.min(rates[victim]));
            }
        }
        rates
    }

    /// The smaller of the inbound and the outbound sums of rates, each averaged over the first `seconds`.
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
        self.blows.iter().any(|blow| blow.victims.contains(&worker))
    }
}

fn lose_if_spare(worker: usize, lost: &mut [bool], holders: &[Vec<usize>]) -> bool {
    let spare = !lost[worker]
        && holders.iter().all(|file| file.iter().any(|&holder| holder != worker && !lost[holder]));
    lost[worker] |= spare;
    spare
}

impl Blow {
    pub fn is_active(&self, seconds: f64) -> bool {
        self.from_seconds <= seconds && self.until_seconds.is_none_or(|until| seconds < until)
    }
}

impl fmt::Display for Blow {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let harm = match self.harm {
            Harm::Slow { direction, .. } => format!("slow {direction:?}"),
            Harm::Crowd { protocol, .. } => format!("{protocol:?} tenants"),
            Harm::ShareUplink { .. } => "shared uplink".into(),
            Harm::KillLeader => "kill the leader".into(),
            Harm::Crash | Harm::Vanish | Harm::Pause => format!("{:?}", self.harm),
        };
        write!(formatter, "{}", harm.to_lowercase())?;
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

    fn plan(night: &str, holders: &[Vec<usize>], seed: u64) -> Plan {
        Plan::draw(&Night::load(night).unwrap(), 20, holders, 100.0, seed)
    }

    #[test]
    fn capacity_is_what_the_night_leaves() {
        for (night, seconds, links) in [
            ("calm", 100.0, 20.0),
            ("slow-in", 100.0, 19.1),
            ("slow-out", 100.0, 19.1),
            ("wander", 130.0, 19.1),
            ("crowded", 100.0, 19.1),
            ("rack", 100.0, 16.0),
            ("crash", 100.0, 20.0),
            ("recover", 25.0, 11.0),
            ("recover", 100.0, 17.75),
        ] {
            assert!((plan(night, &[], 1).capacity(seconds) - links).abs() < 1e-9, "{night}");
        }
    }

    #[test]
    fn wandering_picks_a_new_victim_each_time() {
        let plan = plan("wander", &[], 1);
        assert_eq!((0..20).filter(|&worker| plan.is_victim(worker)).count(), 5);
    }

    #[test]
    fn a_crash_spares_the_last_copy_of_a_file() {
        let holders: Vec<Vec<usize>> = (0..19).map(|worker| vec![worker]).collect();
        for seed in 0..10 {
            assert_eq!(plan("crash", &holders, seed).blows[0].victims, [19]);
        }
    }

    #[test]
    fn every_night_can_be_read() {
        assert!(Night::all().unwrap().iter().any(Night::is_calm));
        plan("extra/vanish", &[], 1);
        plan("extra/wreck", &[], 1);
    }
}
