//! Plays a plan out on a cluster: deals each blow on time, and samples the links.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use lazyjoin_testbed::network::{Cut, Direction, Host, Network, Rate, Tenants};
use lazyjoin_testbed::{Cluster, Node};

use crate::night::Harm;
use crate::options::Options;
use crate::plan::{Blow, Plan};
use crate::timeline::Sample;

const SAMPLE_PERIOD: Duration = Duration::from_millis(125);

pub struct Stage<'a> {
    /// `None` for a peer, whose nodes are never harmed.
    cluster: Option<&'a Cluster>,
    pub coordinators: Vec<Host>,
    pub network: &'a Network,
    pub plan: &'a Plan,
    healthy_rate: Option<Rate>,
    /// With their victims. Stopped ones stay, since their bytes are still in the counters.
    tenants: Mutex<Vec<(usize, Tenants)>>,
}

impl<'a> Stage<'a> {
    pub fn set(
        network: &'a Network,
        coordinators: Vec<Host>,
        cluster: Option<&'a Cluster>,
        plan: &'a Plan,
        options: &Options,
    ) -> Result<Self> {
        if options.unshaped {
            network.lift()?;
        }
        if options.coordinator_rate.is_some() {
            network.shape(&coordinators, Direction::Both, options.coordinator_rate)?;
        }
        let healthy_rate = (!options.unshaped).then_some(network.links().rate);
        Ok(Self { cluster, coordinators, network, plan, healthy_rate, tenants: Mutex::default() })
    }

    pub fn deal(&self, began: Instant, stop: &Receiver<()>) -> Result<()> {
        for moment in self.plan.moments().into_iter().filter(|&moment| moment > 0.0) {
            let delay = Duration::from_secs_f64(moment).saturating_sub(began.elapsed());
            if stop.recv_timeout(delay) != Err(RecvTimeoutError::Timeout) {
                break;
            }
            self.advance_to(moment)?;
        }
        Ok(())
    }

    pub fn advance_to(&self, moment: f64) -> Result<()> {
        let blows = &self.plan.blows;
        blows
            .iter()
            .filter(|blow| blow.until_seconds == Some(moment))
            .try_for_each(|blow| self.end(blow))?;
        blows
            .iter()
            .filter(|blow| blow.from_seconds == moment)
            .try_for_each(|blow| self.begin(blow))
    }

    fn begin(&self, blow: &Blow) -> Result<()> {
        let (network, rate) = (self.network, self.network.links().rate);
        let mut nodes = blow.victims.iter().copied().map(Node::Worker);
        match blow.harm {
            Harm::Slow { direction, .. }
                if blow.rates.iter().all(|&other| other == blow.rates[0]) =>
            {
                network.shape(&blow.victims, direction, Some(rate.times(blow.rates[0])))?;
            }
            Harm::Slow { direction, .. } => {
                for (&victim, &left) in blow.victims.iter().zip(&blow.rates) {
                    network.shape(&[victim], direction, Some(rate.times(left)))?;
                }
            }
            Harm::Crowd { protocol, takes } => {
                for &victim in &blow.victims {
                    let tenants = Tenants::start(
                        network,
                        victim,
                        self.cluster().client_host(),
                        protocol,
                        rate.times(takes),
                    )?;
                    self.tenants().push((victim, tenants));
                }
            }
            Harm::ShareUplink { .. } => {
                network.share_uplink(&blow.victims, rate.times(blow.rates.iter().sum()))?
            }
            Harm::Crash | Harm::Vanish => {
                if matches!(blow.harm, Harm::Vanish) {
                    network
                        .cut(&blow.victims.iter().copied().map(Cut::Isolate).collect::<Vec<_>>())?;
                }
                nodes.clone().for_each(|node| self.cluster().kill(node));
                nodes.try_for_each(|node| self.cluster().wipe(node))?;
            }
            Harm::Pause => nodes.for_each(|node| self.cluster().pause(node)),
            Harm::KillLeader => self.cluster().kill(self.cluster().leader()?),
        }
        Ok(())
    }

    fn end(&self, blow: &Blow) -> Result<()> {
        match blow.harm {
            Harm::Slow { direction, .. } => {
                self.network.shape(&blow.victims, direction, self.healthy_rate)?
            }
            Harm::Crowd { .. } => {
                let mut tenants = self.tenants();
                tenants
                    .iter_mut()
                    .filter(|(victim, _)| blow.victims.contains(victim))
                    .for_each(|(_, flow)| flow.stop());
            }
            Harm::Pause => {
                blow.victims.iter().for_each(|&victim| self.cluster().resume(Node::Worker(victim)))
            }
            Harm::ShareUplink { .. } | Harm::Crash | Harm::Vanish | Harm::KillLeader => {}
        }
        Ok(())
    }

    /// Ends the night, so that the result can be fetched quickly. The dead stay dead.
    pub fn clear(&self) -> Result<()> {
        self.tenants().clear();
        self.cluster().workers().for_each(|node| self.cluster().resume(node));
        Ok(self.network.lift()?)
    }

    pub fn watch(&self, first: Sample, began: Instant, stop: &Receiver<()>) -> Result<Vec<Sample>> {
        let mut samples = vec![first];
        loop {
            let stopped = stop.recv_timeout(SAMPLE_PERIOD) != Err(RecvTimeoutError::Timeout);
            samples.push(self.sample(began.elapsed().as_secs_f64())?);
            if stopped {
                return Ok(samples);
            }
        }
    }

    pub fn sample(&self, seconds: f64) -> Result<Sample> {
        let mut links = self.network.counters()?;
        links.truncate(self.plan.workers);
        let mut tenant_bytes = 0;
        for (victim, tenants) in self.tenants().iter() {
            let (link, theirs) = (&mut links[*victim], tenants.delivered());
            link.inbound = link.inbound.saturating_sub(theirs.inbound);
            link.outbound = link.outbound.saturating_sub(theirs.outbound);
            tenant_bytes += theirs.inbound;
        }
        Ok(Sample { seconds, links, tenant_bytes })
    }

    fn cluster(&self) -> &Cluster {
        self.cluster.expect("a peer's nights only slow its links")
    }

    fn tenants(&self) -> MutexGuard<'_, Vec<(usize, Tenants)>> {
        self.tenants.lock().expect("no panic while holding the tenants")
    }
}
