//! Collects the times and byte counts for a join's closing summary.

use std::collections::BTreeMap;

use lazyjoin_model::{Direction, Phases, Roster, Summary, Traffic, WorkerId, WorkerShare};
use lazyjoin_protocol::session::JobEvent;
use lazyjoin_scheduler::{Schedule, View};

use super::stall_detector::Gain;

pub(crate) struct Metrics {
    /// When the latest event of each phase was seen.
    phases: Phases,
    traffic: BTreeMap<WorkerId, WorkerTraffic>,
}

/// A worker reports running totals, which begin again at zero when it restarts.
#[derive(Clone, Copy, Default)]
struct WorkerTraffic {
    before_restart: Traffic,
    latest: Traffic,
}

impl Metrics {
    /// Every time counts from the join's submission. A phase that this leader does not see had ended
    /// by `millis`.
    pub fn new(millis: u64) -> Metrics {
        let phases = Phases {
            scan_millis: millis,
            shuffle_millis: millis,
            join_millis: millis,
            copy_millis: millis,
            commit_millis: millis,
        };
        Metrics { phases, traffic: BTreeMap::new() }
    }

    pub fn note_event(&mut self, event: &JobEvent, millis: u64) {
        match event {
            JobEvent::Fetched(_) => self.phases.shuffle_millis = millis,
            JobEvent::Written(..) => self.phases.join_millis = millis,
            _ => {}
        }
    }

    pub fn note_entry(&mut self, gain: Gain, millis: u64) {
        match gain {
            Gain::Totals => self.phases.scan_millis = millis,
            Gain::Copy => self.phases.copy_millis = millis,
        }
    }

    pub fn note_traffic(&mut self, worker: WorkerId, total: Traffic) {
        let WorkerTraffic { before_restart, latest } = self.traffic.entry(worker).or_default();
        if total.shuffled_bytes < latest.shuffled_bytes
            || total.spilled_bytes < latest.spilled_bytes
        {
            *before_restart += *latest;
        }
        *latest = total;
    }

    pub fn traffic(&self) -> Traffic {
        let mut total = Traffic::default();
        let parts = self.traffic.values().flat_map(|it| [it.before_restart, it.latest]);
        parts.for_each(|part| total += part);
        total
    }

    /// The catalog adds the rows, bytes and files of the table when it commits the join.
    pub fn summary(&self, schedule: &Schedule, view: View) -> Summary {
        let mut summary = Summary {
            phases: self.phases,
            moves: schedule.moves(),
            resources: schedule.resource_use(),
            warnings: schedule.warnings(view),
            ..Summary::default()
        };
        if view.ledger.was_redone() {
            summary.warnings.push("checksums disagreed once, and the join was redone".into());
        }
        if view.ledger.redundancy().is_across_racks() {
            summary.warnings.extend(rack_warnings(view.roster));
        }
        for (worker, member) in view.roster.iter() {
            let WorkerTraffic { before_restart: mut traffic, latest } =
                self.traffic.get(&worker).copied().unwrap_or_default();
            traffic += latest;
            summary.traffic += traffic;
            let rate = |direction| view.fleet.measured_rate(worker, direction).unwrap_or(0);
            summary.workers.push(WorkerShare {
                address: member.address.clone(),
                inbound_bytes_per_second: rate(Direction::Inbound),
                outbound_bytes_per_second: rate(Direction::Outbound),
                scanned_bytes: schedule.scanned_bytes(worker),
                traffic,
            });
        }
        summary
    }
}

/// The ways in which the workers' racks make copies across racks cost more than they need to.
fn rack_warnings(roster: &Roster) -> Vec<String> {
    let mut sizes = BTreeMap::<_, usize>::new();
    for (_, member) in roster.staying().filter(|(_, it)| !it.site.is_ephemeral()) {
        *sizes.entry(member.site.rack.as_deref()).or_default() += 1;
    }
    let unlabelled = sizes.remove(&None).map(|count| {
        format!(
            "a copy on a worker with no --rack does not count, so what such workers ({count} of \
             them) joined was copied twice"
        )
    });
    let total: usize = sizes.values().sum();
    let dominant = sizes.into_iter().find(|&(_, size)| 3 * size > 2 * total).map(|(rack, size)| {
        format!(
            "rack `{}` has {size} of {total} workers, so the others must keep a copy of every \
             file; even out the racks, or pass --copies-across machines",
            rack.unwrap_or_default()
        )
    });
    unlabelled.into_iter().chain(dominant).collect()
}
