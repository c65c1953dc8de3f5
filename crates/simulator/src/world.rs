//! One simulated cluster, and the loop that moves it through time.

use std::time::Duration;

use crate::client::Client;
use crate::disk::File;
use crate::fault::Incident;
use crate::host::Host;
use crate::quorum::Quorum;
use crate::scenario::Scenario;
use crate::stage::{STEP, Stage, note};
use crate::worker::Process;

/// Liveness is judged this often, since it means looking at every disk.
const STEPS_PER_JUDGEMENT: u32 = 20;

pub struct World {
    pub stage: Stage,
    pub hosts: Vec<Host>,
    pub quorum: Quorum,
    pub clients: Vec<Client>,
    pub coming: Vec<Incident>,
    /// Each with the time at which it heals.
    pub active: Vec<(Incident, Option<Duration>)>,
}

impl World {
    pub fn new(scenario: Scenario, is_traced: bool) -> World {
        let mut stage = Stage::new(scenario.seed, scenario.lag_max, is_traced);
        stage.facts.is_sluggish = scenario.is_sluggish;
        for spec in &scenario.hosts {
            note!(stage, "{spec:?}");
        }
        let host = |(number, spec)| Host::new(spec, number < scenario.founders);
        let mut hosts = Vec::from_iter(scenario.hosts.into_iter().enumerate().map(host));
        for (path, content, holders) in scenario.inputs {
            for holder in holders {
                hosts[holder].gear.disk.inputs.insert(path.clone(), File::synced(content.clone()));
            }
        }
        let (clients, coming) = (scenario.clients, scenario.incidents);
        let quorum = Quorum::new(scenario.keeps_one_copy);
        World { stage, hosts, quorum, clients, coming, active: Vec::new() }
    }

    /// Returns once all has come to rest, or a promise is broken.
    pub fn run(&mut self) {
        self.sum_ailments();
        while !self.stage.is_violated() && !self.judge_liveness() {
            for _ in 0..STEPS_PER_JUDGEMENT {
                self.step();
            }
        }
    }

    fn step(&mut self) {
        self.step_quorum();
        self.back_up_disks();
        self.step_drains();
        self.step_faults();
        self.step_clients();
        for Host { gear, process } in &mut self.hosts {
            if !gear.ailments.is_down && !gear.ailments.is_paused {
                let process = process.get_or_insert_with(|| Process::start(gear, &mut self.stage));
                process.step(gear, &mut self.quorum, &mut self.stage);
            }
        }
        self.step_transfers();
        self.stage.now += STEP;
    }
}
