//! The links, rack uplinks, processors and disks of a modelled cluster, for one step of time.
//!
//! A transfer loads several of them, each by its own cost for a byte, and goes at the pace of the
//! one that is most contended. They are shared max-min fairly, as TCP and the kernel roughly do.

use std::time::Duration;

use super::setting::Setting;

/// How long a message waits in the queue of a full link, if that link has its whole rate.
const QUEUE_TIME: Duration = Duration::from_millis(50);
const FULL_ABOVE: f64 = 0.99;
/// A pull loads two links, two uplinks, the sender's processors and both disks.
const LOADS_MAX: usize = 7;

/// Links and uplinks are counted in bytes. Processors and disks are counted in the seconds that
/// the work takes on one healthy core, or on a healthy disk that does nothing else.
#[derive(Clone, Copy, Debug)]
pub enum Resource {
    Inbound,
    Outbound,
    Processors,
    Disk,
    UplinkIn,
    UplinkOut,
}

/// The part of its rate that each of a worker's resources has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Speeds {
    pub inbound: f64,
    pub outbound: f64,
    pub processors: f64,
    pub disk: f64,
}

impl Speeds {
    pub const HEALTHY: Speeds = Speeds { inbound: 1.0, outbound: 1.0, processors: 1.0, disk: 1.0 };
    /// Of a worker that is paused or lost.
    pub const FROZEN: Speeds = Speeds { inbound: 0.0, outbound: 0.0, ..Speeds::HEALTHY };
}

/// A transfer that would move `wanted_bytes` in this step, if its resources allowed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    wanted_bytes: f64,
    /// The position of each resource that it loads, and what one byte costs there.
    loads: [(u32, f32); LOADS_MAX],
    len: usize,
}

pub struct Resources {
    setting: Setting,
    /// What each resource can do in this step, and what is left of that.
    capacity: Vec<f64>,
    left: Vec<f64>,
}

impl Resources {
    pub fn new(setting: Setting, speeds: &[Speeds], seconds: f64) -> Resources {
        let link = setting.link_bytes_per_second();
        let own = |it: &Speeds| {
            [it.inbound * link, it.outbound * link, it.processors * setting.cores, it.disk]
        };
        let rack_workers = setting.workers_per_rack().unwrap_or(setting.workers);
        let uplink = |rack: &[Speeds]| [rack.len() as f64 * link / setting.oversubscription; 2];
        let rates = speeds.iter().flat_map(own).chain(speeds.chunks(rack_workers).flat_map(uplink));
        let capacity = Vec::from_iter(rates.map(|rate| rate * seconds));
        Resources { setting, left: capacity.clone(), capacity }
    }

    /// A transfer between two workers, or between one and object storage, which is outside all racks.
    pub fn transfer(&self, from: Option<usize>, to: Option<usize>, wanted_bytes: f64) -> Demand {
        let mut demand = Demand { wanted_bytes, ..Demand::default() };
        let rack = |worker: Option<usize>| worker.map(|it| self.setting.rack_of(it));
        let crosses = self.setting.oversubscription > 1.0 && rack(from) != rack(to);
        let ends = [
            (from, Resource::Outbound, Resource::UplinkOut),
            (to, Resource::Inbound, Resource::UplinkIn),
        ];
        for (worker, link, uplink) in ends {
            let Some(worker) = worker else { continue };
            self.load(&mut demand, worker, link, 1.0);
            self.load(&mut demand, worker, uplink, f64::from(crosses));
        }
        demand
    }

    pub fn load(&self, demand: &mut Demand, worker: usize, resource: Resource, cost: f64) {
        if cost > 0.0 {
            demand.loads[demand.len] = (self.position(worker, resource) as u32, cost as f32);
            demand.len += 1;
        }
    }

    pub fn capacity(&self, worker: usize, resource: Resource) -> f64 {
        self.capacity[self.position(worker, resource)]
    }

    pub fn left(&self, worker: usize, resource: Resource) -> f64 {
        self.left[self.position(worker, resource)].max(0.0)
    }

    pub fn is_full(&self, worker: usize, resource: Resource) -> bool {
        self.left(worker, resource) < self.capacity(worker, resource) * (1.0 - FULL_ABOVE)
    }

    /// A negative amount gives back what was set aside.
    pub fn take(&mut self, worker: usize, resource: Resource, amount: f64) {
        let at = self.position(worker, resource);
        self.left[at] -= amount;
    }

    /// How long a message waits on its way through a worker's link and its rack's uplink.
    pub fn queue_time(
        &self,
        worker: usize,
        link: Resource,
        uplink: Resource,
        speed: f64,
    ) -> Duration {
        let is_full = |it| self.is_full(worker, it);
        QUEUE_TIME.mul_f64(f64::from(is_full(link)) / speed.max(0.01) + f64::from(is_full(uplink)))
    }

    /// The bytes that each demand gets, which are taken from what is left.
    pub fn share(&mut self, demands: &[Demand]) -> Vec<f64> {
        let mut granted = vec![0.0; demands.len()];
        let mut open = Vec::from_iter(0..demands.len());
        let count = self.left.len();
        let (mut costs, mut fair, mut lowest) = (vec![], vec![0.0; count], vec![]);
        while !open.is_empty() {
            costs.clear();
            costs.resize(count, 0.0);
            lowest.clear();
            lowest.resize(count, f64::INFINITY);
            for (resource, cost) in open.iter().flat_map(|&at| demands[at].loads()) {
                costs[resource] += cost;
            }
            for resource in 0..count {
                fair[resource] = self.left[resource].max(0.0) / costs[resource];
            }
            for &at in &open {
                let shares = demands[at].loads().map(|(resource, _)| fair[resource]);
                granted[at] = shares.fold(demands[at].wanted_bytes, f64::min);
                for (resource, _) in demands[at].loads() {
                    lowest[resource] = granted[at].min(lowest[resource]);
                }
            }
            // A resource is a bottleneck once none of its transfers is held lower by something else.
            open.retain(|&at| {
                let is_settled = granted[at] == demands[at].wanted_bytes
                    || demands[at].loads().any(|(resource, _)| lowest[resource] >= fair[resource]);
                for (resource, cost) in demands[at].loads().filter(|_| is_settled) {
                    self.left[resource] -= granted[at] * cost;
                }
                !is_settled
            });
        }
        granted
    }

    fn position(&self, worker: usize, resource: Resource) -> usize {
        let uplinks = || 4 * self.setting.workers + 2 * self.setting.rack_of(worker).unwrap_or(0);
        match resource {
            Resource::UplinkIn => uplinks(),
            Resource::UplinkOut => uplinks() + 1,
            own => 4 * worker + own as usize,
        }
    }
}

impl Demand {
    fn loads(&self) -> impl Iterator<Item = (usize, f64)> {
        self.loads[..self.len].iter().map(|&(at, cost)| (at as usize, f64::from(cost)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfers_between_racks_share_an_uplink_and_leave_the_link_to_one_inside_the_rack() {
        let setting = Setting::parse("--workers 8 --rack-workers 4 --oversubscription 8").unwrap();
        let mut resources = Resources::new(setting, &[Speeds::HEALTHY; 8], 1.0);
        let demands = [(4, 0), (5, 1), (2, 0)]
            .map(|(from, to)| resources.transfer(Some(from), Some(to), f64::INFINITY));
        let link = setting.link_bytes_per_second();
        let parts = Vec::from_iter(resources.share(&demands).iter().map(|bytes| bytes / link));
        assert_eq!(parts, [0.25, 0.25, 0.75]);
    }
}
