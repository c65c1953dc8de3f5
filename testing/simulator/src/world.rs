//! One simulated cluster, and the loop that moves it through time.

use crate::client::Client;
use crate::env::{Environment, STEP, trace};
use crate::fault::{ActiveFault, InjectedFault};
use crate::host::Host;
use crate::nights::Nights;
use crate::oracle::{liveness, recoveries};
use crate::quorum::Quorum;
use crate::scenario::{InputFile, Scenario};
use crate::worker::{Process, traffic};
use crate::{client, departure, fault, quorum, table};

/// Liveness is checked only once in so many steps, since the check looks at every disk.
const STEPS_PER_LIVENESS_CHECK: u32 = 20;

/// Owns all the state of a simulated run. Each step lets the modules for the quorum, the faults,
/// the clients, the workers and the transfers act on it, always in that order, and then advances
/// the clock.
pub struct World {
    pub env: Environment,
    pub hosts: Vec<Host>,
    pub quorum: Quorum,
    pub clients: Vec<Client>,
    /// The faults whose triggers have not fired yet.
    pub pending_faults: Vec<InjectedFault>,
    pub active_faults: Vec<ActiveFault>,
    pub nights: Nights,
    /// Present if a recovery is tried whenever its outcome, or what is due, may have changed.
    pub recoveries: Option<recoveries::Trials>,
}

impl World {
    pub fn new(scenario: Scenario, is_traced: bool) -> World {
        let mut env = Environment::new(scenario.seed, scenario.message_delay_max, is_traced);
        env.history.has_slow_cpu = scenario.has_slow_cpu;
        for spec in &scenario.hosts {
            trace!(env, "{spec:?}");
        }
        let host = |(number, spec)| Host::new(spec, number < scenario.initial_workers);
        let mut hosts = Vec::from_iter(scenario.hosts.into_iter().enumerate().map(host));
        for InputFile { path, content, holders } in scenario.inputs {
            for holder in holders {
                hosts[holder].hardware.disk.create(&path, content.clone(), env.now);
            }
        }
        let (clients, pending_faults) = (scenario.clients, scenario.faults);
        let quorum = Quorum::new(scenario.keeps_one_copy, scenario.changed_keys_max);
        // The last worker has none of the user's files.
        let nights = Nights::of(scenario.initial_workers.saturating_sub(1));
        let recoveries = scenario.tries_recoveries.then(Default::default);
        World {
            env,
            hosts,
            quorum,
            clients,
            pending_faults,
            active_faults: Vec::new(),
            nights,
            recoveries,
        }
    }

    /// Returns once all jobs have ended and the cluster is repaired and idle, or a promise is
    /// broken.
    pub fn run(&mut self) {
        fault::update_conditions(self);
        while !self.env.is_violated() && !liveness::check(self) {
            for _ in 0..STEPS_PER_LIVENESS_CHECK {
                self.step();
            }
        }
    }

    fn step(&mut self) {
        quorum::step(self);
        fault::back_up_disks(self);
        departure::step_drains(self);
        fault::step(self);
        client::step(self);
        for Host { hardware, process } in &mut self.hosts {
            if !hardware.condition.is_down && !hardware.condition.is_paused {
                let process =
                    process.get_or_insert_with(|| Process::start(hardware, &mut self.env));
                process.step(hardware, &mut self.quorum, &mut self.env);
            }
        }
        traffic::step(self);
        table::step(&mut self.env);
        recoveries::step(self);
        self.env.now += STEP;
    }
}
