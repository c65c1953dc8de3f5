//! Adds up how busy each resource was during one join, to tell the user what set its pace.
//!
//! No decision rests on this. The person who must mend or enlarge the cluster does.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::{Bottleneck, ResourceUse, StoreRates, UplinkUse, WorkerId, WorkerUse};

use crate::by_worker::ByWorker;
use crate::costs::cheapest;
use crate::fleet::Fleet;
use crate::interface::View;
use crate::report::some_of;
use crate::resources::{Resource, SLOW};

/// A worker is named only once it has been slow for this long, and for this part of the join so far.
const SLOW_SECONDS_MIN: f64 = 2.0;
const SLOW_PART_MIN: f64 = 0.1;

#[derive(Clone, Debug, Default)]
pub(crate) struct ResourceLog {
    noted_at: Option<Duration>,
    seconds: f64,
    bottleneck_seconds: BTreeMap<Bottleneck, f64>,
    workers: ByWorker<WorkerLog>,
    uplinks: BTreeMap<String, UplinkLog>,
    store: StoreRates,
}

#[derive(Clone, Copy, Debug, Default)]
struct WorkerLog {
    processors: LocalLog,
    disk: LocalLog,
    unnamed_uplink: LocalLog,
}

#[derive(Clone, Copy, Debug, Default)]
struct LocalLog {
    busy_seconds: f64,
    slow_seconds: f64,
    is_named: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct UplinkLog {
    inbound_bytes: f64,
    outbound_bytes: f64,
    full_seconds: f64,
}

impl ResourceLog {
    pub fn note(&mut self, fleet: &Fleet) {
        let (now, resources) = (fleet.now(), fleet.resources());
        let seconds = (now - self.noted_at.replace(now).unwrap_or(now)).as_secs_f64();
        (self.seconds, self.store) = (self.seconds + seconds, resources.store_rates());
        *self.bottleneck_seconds.entry(resources.bottleneck()).or_default() += seconds;
        let named_after = SLOW_SECONDS_MIN.max(self.seconds * SLOW_PART_MIN);
        for worker in fleet.live() {
            let WorkerLog { processors, disk, unnamed_uplink } = &mut self.workers[worker];
            let is_slow = |resource| resources.speed_of(worker, resource) < SLOW;
            // Threads that wait for a slow disk get little done with the processors either.
            let is_disk_slow = is_slow(Resource::Disk);
            for (log, busy, is_slow) in [
                (
                    processors,
                    resources.processors_busy(worker),
                    is_slow(Resource::Processors) && !is_disk_slow,
                ),
                (disk, resources.disk_busy(worker), is_disk_slow),
                (unnamed_uplink, 0.0, resources.shares_unnamed_uplink(worker)),
            ] {
                log.busy_seconds += busy * seconds;
                log.slow_seconds += f64::from(is_slow) * seconds;
                log.is_named |= log.slow_seconds > named_after;
            }
        }
        for rack in resources.racks() {
            let log = self.uplinks.entry(rack.name.clone()).or_default();
            log.inbound_bytes += rack.inbound.bytes_per_second() * seconds;
            log.outbound_bytes += rack.outbound.bytes_per_second() * seconds;
            log.full_seconds += f64::from(rack.inbound.is_full || rack.outbound.is_full) * seconds;
        }
    }

    /// What was the bottleneck for longest.
    pub fn bottleneck(&self) -> Option<Bottleneck> {
        cheapest(&self.bottleneck_seconds, |(_, seconds)| -**seconds).map(|(&it, _)| it)
    }

    /// Means over the join so far.
    pub fn means(&self) -> ResourceUse {
        let mean = |amount: f64| amount / self.seconds.max(1e-3);
        let percent = |seconds| (100.0 * mean(seconds)).round() as u8;
        let worker_use = |(_, log): (_, &WorkerLog)| WorkerUse {
            processors_busy_percent: percent(log.processors.busy_seconds),
            disk_busy_percent: percent(log.disk.busy_seconds),
            are_processors_slow: log.processors.is_named,
            is_disk_slow: log.disk.is_named,
        };
        let uplink_use = |(rack, log): (&String, &UplinkLog)| UplinkUse {
            rack: rack.clone(),
            inbound_bytes_per_second: mean(log.inbound_bytes) as u64,
            outbound_bytes_per_second: mean(log.outbound_bytes) as u64,
            full_percent: percent(log.full_seconds),
        };
        ResourceUse {
            bottleneck: self.bottleneck(),
            bottleneck_millis: Vec::from_iter(
                self.bottleneck_seconds
                    .iter()
                    .map(|(&kind, seconds)| (kind, (seconds * 1e3) as u64)),
            ),
            store: self.store,
            workers: self.workers.iter().map(worker_use).collect(),
            uplinks: self.uplinks.iter().map(uplink_use).collect(),
        }
    }

    /// Names the workers that were held back by something other than their own link.
    pub fn warnings(&self, view: View) -> Vec<String> {
        let named = |is_named: fn(&WorkerLog) -> bool| {
            let address = |it: WorkerId| Some(view.roster.get(it)?.address.to_string());
            Vec::from_iter(
                self.workers.iter().filter(|it| is_named(it.1)).filter_map(|it| address(it.0)),
            )
        };
        let sharing = Some(named(|it| it.unnamed_uplink.is_named)).filter(|names| names.len() > 1);
        let sharing = some_of(sharing.into_iter().flatten()).map(|names| {
            format!("{names} are slow to all but each other, so they seem to share an uplink")
        });
        let disks =
            named(|it| it.disk.is_named).into_iter().map(|it| format!("the disk of {it} is slow"));
        let processors = named(|it| it.processors.is_named).into_iter();
        let processors = processors
            .map(|it| format!("the processors of {it} are slow, or busy with other work"));
        sharing.into_iter().chain(disks).chain(processors).collect()
    }
}
