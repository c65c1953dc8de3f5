//! An operator who drains and retires workers, on top of whatever else a seed holds.

use std::ops::Range;
use std::time::Duration;

use lazyjoin_model::Losses;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::client::{Client, Operation};
use crate::fault::{Incident, Kind};
use crate::scenario::Scenario;
use crate::stage::{Cue, Moment};
use crate::world::World;

pub const DEPARTURE_SEEDS: Range<u64> = 500_000_000..600_000_000;
const DRAIN_TIME: Duration = Duration::from_secs(25);

impl Scenario {
    pub fn with_departures(mut self, seed: u64) -> Scenario {
        let random = &mut StdRng::seed_from_u64(!seed);
        // Faults excuse much, so some seeds have none but these.
        self.incidents.truncate(if random.random_ratio(1, 3) { 0 } else { usize::MAX });
        for _ in 0..random.random_range(1..=3) {
            let moments = [Moment::JoinSubmitted, Moment::SegmentAccepted, Moment::CommitProposed];
            let after = *moments.choose(random).expect("there is a choice");
            let cue = Cue { after, delay: Duration::from_millis(random.random_range(0..3000)) };
            let host = random.random_range(0..self.founders);
            let incident = |kind, cue, lasts| Incident { kind, host, other: host, cue, lasts };
            if random.random() {
                self.incidents.push(incident(Kind::Drain, cue, Some(DRAIN_TIME)));
                continue;
            }
            let losses = if random.random_ratio(1, 4) { Losses::Accepted } else { Losses::Refused };
            self.clients.push(Client::new(cue, [Operation::Retire(host, losses)]));
            let later = Cue {
                delay: cue.delay + Duration::from_millis(random.random_range(0..6000)),
                ..cue
            };
            self.incidents.push(incident(Kind::NewWorker, later, Some(Duration::ZERO)));
        }
        self
    }
}

impl World {
    /// Stops each worker that has drained or run out of time, and starts it again a little later.
    pub fn step_drains(&mut self) {
        let now = self.stage.now;
        for number in 0..self.hosts.len() {
            let Some(process) = &self.hosts[number].process else { continue };
            let Some(signalled_at) = process.signalled_at else { continue };
            let ending = match () {
                () if process.is_dismissed => "was dismissed",
                () if !process.has_open_jobs() => "had no join",
                () if now >= signalled_at + DRAIN_TIME => "ran out of time",
                () => continue,
            };
            self.stage.count(format!("path: a draining worker {ending}"));
            self.active.retain(|(it, _)| it.kind != Kind::Drain || it.host != number);
            let away = self.stage.after(0.1..15.0) - now;
            self.strike_now(Kind::Kill, number, Some(away));
        }
    }

    /// A machine is either taken away, or emptied and enrolled again at its address.
    pub fn dispose_of_retired(&mut self, host: usize) {
        match self.stage.random.random() {
            true => self.strike_now(Kind::LostForGood, host, None),
            false => self.strike_now(Kind::EmptyMachine, host, Some(Duration::from_secs(2))),
        }
    }

    fn strike_now(&mut self, kind: Kind, host: usize, lasts: Option<Duration>) {
        let cue = Cue { after: Moment::Start, delay: Duration::ZERO };
        self.coming.push(Incident { kind, host, other: host, cue, lasts });
    }
}
