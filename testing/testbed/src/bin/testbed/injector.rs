//! Carries out a [`Plan`] on a running cluster, and samples the links meanwhile.

use std::collections::BTreeMap;
use std::ops::Add;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lazyjoin_scenarios::{DiskSpeed, Fault, Plan, PlannedFault};
use lazyjoin_testbed::network::{Cut, Direction, Host, Network, Rate, Tenants};
use lazyjoin_testbed::shim::{DiskCalls, MeteredDisk};
use lazyjoin_testbed::{Cluster, CpuLimit, Node};

use crate::timed_join::TimedJoin;
use crate::timeline::Sample;

const SAMPLE_PERIOD: Duration = Duration::from_millis(125);

/// Owns the limits and the other tenants' traffic that a plan calls for.
///
/// The caller applies the faults of time zero with `advance_to`, and starts the join. Then `inject_faults` and `sample_links`
/// each run on a thread of their own until the join ends. Finally `lift_faults` restores full speed.
pub struct FaultInjector<'a> {
    /// `None` for Spark, whose scenarios touch only the network.
    pub cluster: Option<&'a Cluster>,
    pub coordinators: Vec<Host>,
    pub network: &'a Network,
    pub plan: &'a Plan,
    /// What a slow link returns to when its fault ends. `None` with `--unshaped`.
    healthy_rate: Option<Rate>,
    /// Indexed by worker. It is empty for Spark.
    disks: &'a [MeteredDisk],
    healthy_disk: Option<DiskSpeed>,
    /// The limits that are in force, by worker.
    cpu_limits: Mutex<BTreeMap<usize, CpuLimit>>,
    /// Stopped tenants are kept, since their bytes must still be subtracted from the links' counters.
    tenants: Mutex<Vec<Tenants>>,
}

impl<'a> FaultInjector<'a> {
    /// Applies the options and the scenario's setup, which hold for the whole join.
    pub fn new(
        join: &TimedJoin,
        network: &'a Network,
        coordinators: Vec<Host>,
        cluster: Option<&'a Cluster>,
        disks: &'a [MeteredDisk],
        plan: &'a Plan,
    ) -> Result<Self> {
        let (options, setup) = (join.options, join.scenario.setup);
        if options.unshaped {
            network.lift()?;
        }
        if options.coordinator_rate.is_some() {
            network.shape(&coordinators, Direction::Both, options.coordinator_rate)?;
        }
        if let Some(racks) = setup.racks {
            let workers = Vec::from_iter(0..plan.workers);
            let rack_of = |&worker: &usize| racks.rack_of(worker, plan.workers);
            for rack in workers.chunk_by(|one, next| rack_of(one) == rack_of(next)) {
                network
                    .share_uplink(rack, join.size.rate.times(racks.uplink * rack.len() as f64))?;
            }
        }
        let healthy_disk = setup.disk_speed(join.size.rate.bytes_per_second());
        disks.iter().try_for_each(|disk| disk.limit(healthy_disk))?;
        let healthy_rate = (!options.unshaped).then_some(network.links().rate);
        Ok(Self {
            cluster,
            coordinators,
            network,
            plan,
            healthy_rate,
            disks,
            healthy_disk,
            cpu_limits: Mutex::default(),
            tenants: Mutex::default(),
        })
    }

    /// Sleeps until each later moment of the plan and applies it. Returns early once the sender of `stop` is dropped.
    pub fn inject_faults(&self, began: Instant, stop: &Receiver<()>) -> Result<()> {
        for moment in self.plan.moments().into_iter().filter(|&moment| moment > 0.0) {
            let delay = Duration::from_secs_f64(moment).saturating_sub(began.elapsed());
            if stop.recv_timeout(delay) != Err(RecvTimeoutError::Timeout) {
                break;
            }
            self.advance_to(moment)?;
        }
        Ok(())
    }

    /// Ends the faults that end at `moment`, and then begins those that begin at it.
    pub fn advance_to(&self, moment: f64) -> Result<()> {
        let mut ending = self.plan.faults.iter().filter(|it| it.until_seconds == Some(moment));
        ending.try_for_each(|fault| self.end(fault))?;
        self.plan.beginning_at(moment).try_for_each(|fault| self.begin(fault))
    }

    fn begin(&self, fault: &PlannedFault) -> Result<()> {
        let (network, rate) = (self.network, self.network.links().rate);
        let mut nodes = fault.victims.iter().copied().map(Node::Worker);
        match fault.kind {
            // One call for all victims is much faster, which matters when there are fifty of them.
            Fault::Slow { direction, .. }
                if fault.rates.iter().all(|&other| other == fault.rates[0]) =>
            {
                network.shape(&fault.victims, direction, Some(rate.times(fault.rates[0])))?;
            }
            Fault::Slow { direction, .. } => {
                for (&victim, &left) in fault.victims.iter().zip(&fault.rates) {
                    network.shape(&[victim], direction, Some(rate.times(left)))?;
                }
            }
            Fault::Tenants { protocol, takes } => {
                let (far_end, taken) = (self.cluster().client_host(), rate.times(takes));
                for &victim in &fault.victims {
                    let tenants = Tenants::start(network, victim, far_end, protocol, taken)?;
                    self.tenants().push(tenants);
                }
            }
            Fault::ShareUplink { .. } => {
                network.share_uplink(&fault.victims, rate.times(fault.rates.iter().sum()))?
            }
            Fault::SlowDisk { rate } => {
                let healthy =
                    self.healthy_disk.context("`slow-disk` needs disks of limited speed")?;
                self.limit_disks(&fault.victims, Some(healthy.times(rate)))?;
            }
            Fault::SlowCpu { rate } => {
                let cores = rate * self.cluster().spec().threads as f64;
                for &victim in &fault.victims {
                    let process = self.cluster().process_id(Node::Worker(victim));
                    let limit =
                        CpuLimit::start(process.context("the victim is not running")?, cores)?;
                    self.cpu_limits().insert(victim, limit);
                }
            }
            Fault::Crash | Fault::Vanish | Fault::Replace { .. } => {
                if matches!(fault.kind, Fault::Vanish) {
                    network
                        .cut(&Vec::from_iter(fault.victims.iter().copied().map(Cut::Isolate)))?;
                }
                nodes.clone().for_each(|node| self.cluster().kill(node));
                nodes.try_for_each(|node| self.cluster().wipe(node))?;
            }
            Fault::Pause => nodes.for_each(|node| self.cluster().pause(node)),
            Fault::KillLeader => self.cluster().kill(self.cluster().leader()?),
        }
        Ok(())
    }

    fn end(&self, fault: &PlannedFault) -> Result<()> {
        match fault.kind {
            Fault::Slow { direction, .. } => {
                self.network.shape(&fault.victims, direction, self.healthy_rate)?
            }
            Fault::Tenants { .. } => {
                let mut tenants = self.tenants();
                let ending = tenants.iter_mut().filter(|it| fault.victims.contains(&it.host()));
                ending.for_each(Tenants::stop);
            }
            Fault::SlowDisk { .. } => self.limit_disks(&fault.victims, self.healthy_disk)?,
            Fault::SlowCpu { .. } => {
                self.cpu_limits().retain(|worker, _| !fault.victims.contains(worker))
            }
            Fault::Pause => {
                fault.victims.iter().for_each(|&victim| self.cluster().resume(Node::Worker(victim)))
            }
            Fault::Replace { .. } => {
                let mut spares =
                    fault.victims.iter().map(|it| Node::Worker(self.plan.workers + it));
                spares.try_for_each(|spare| self.cluster().start_node(spare))?
            }
            Fault::ShareUplink { .. } | Fault::Crash | Fault::Vanish | Fault::KillLeader => {}
        }
        Ok(())
    }

    /// Lifts every limit, cut and pause, so that the result can be fetched quickly. Killed nodes are not restarted.
    pub fn lift_faults(&self) -> Result<()> {
        self.tenants().clear();
        self.cpu_limits().clear();
        self.disks.iter().try_for_each(|disk| disk.limit(None))?;
        self.cluster().workers().for_each(|node| self.cluster().resume(node));
        Ok(self.network.lift()?)
    }

    /// Samples the links until the sender of `stop` is dropped, and once more after that.
    pub fn sample_links(
        &self,
        first: Sample,
        began: Instant,
        stop: &Receiver<()>,
    ) -> Result<Vec<Sample>> {
        let mut samples = vec![first];
        loop {
            let stopped = stop.recv_timeout(SAMPLE_PERIOD) != Err(RecvTimeoutError::Timeout);
            samples.push(self.sample(began.elapsed().as_secs_f64())?);
            if stopped {
                return Ok(samples);
            }
        }
    }

    /// Reads the workers' link counters, and subtracts the other tenants' bytes from them.
    pub fn sample(&self, seconds: f64) -> Result<Sample> {
        let mut links = self.network.counters()?;
        // A worker that replaces another is shown in its place.
        for spare in 0..self.cluster.map_or(0, |it| it.spec().spare_workers) {
            let theirs = links[self.plan.workers + spare];
            links[spare].inbound += theirs.inbound;
            links[spare].outbound += theirs.outbound;
        }
        links.truncate(self.plan.workers);
        let mut tenant_bytes = 0;
        for tenants in self.tenants().iter() {
            let (link, theirs) = (&mut links[tenants.host()], tenants.delivered());
            link.inbound = link.inbound.saturating_sub(theirs.inbound);
            link.outbound = link.outbound.saturating_sub(theirs.outbound);
            tenant_bytes += theirs.inbound;
        }
        Ok(Sample { seconds, links, tenant_bytes })
    }

    /// The sum over all workers, since they started.
    pub fn disk_calls(&self) -> Result<DiskCalls> {
        let add = |sum: DiskCalls, disk: &MeteredDisk| Ok(sum.combine(disk.calls()?, u64::add));
        self.disks.iter().try_fold(DiskCalls::default(), add)
    }

    fn limit_disks(&self, workers: &[usize], speed: Option<DiskSpeed>) -> Result<()> {
        Ok(workers.iter().try_for_each(|&worker| self.disks[worker].limit(speed))?)
    }

    fn cpu_limits(&self) -> MutexGuard<'_, BTreeMap<usize, CpuLimit>> {
        self.cpu_limits.lock().expect("no thread panics while it holds the limits")
    }

    fn cluster(&self) -> &Cluster {
        self.cluster.expect("Spark's scenarios only slow its links")
    }

    fn tenants(&self) -> MutexGuard<'_, Vec<Tenants>> {
        self.tenants.lock().expect("no thread panics while it holds the tenants")
    }
}
