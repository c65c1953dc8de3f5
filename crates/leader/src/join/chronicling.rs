//! Keeps the chronicle of each running join, and holds its forecast against its deadline.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_catalog::Command;
use lazyjoin_chronicle::{Chronicle, Chronicler, Gauge, Kind, Look, Sighting};
use lazyjoin_model::{Direction, JobId, Roster, Timestamp, WorkerId};
use lazyjoin_placement::{Fleet, View};
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::session::Heartbeat;

use super::Join;
use crate::Cluster;

/// Longer than any gap between heartbeats.
const RISE_FRESH_FOR: Duration = Duration::from_secs(3);

impl Cluster {
    pub(crate) fn chronicler(&self, job: JobId) -> Chronicler {
        let (catalog, now) = (self.catalog(), self.timestamp());
        let saved = catalog.annals().get(job).cloned();
        let is_new = saved.is_none();
        let mut chronicler = Chronicler::new(job, self.deadline(job), saved, now);
        let popular = catalog.jobs().join(job).map_or(0, |it| it.plan.partitioning.popular.len());
        if is_new && popular > 0 {
            let detail = format!("{popular} {}", if popular == 1 { "key" } else { "keys" });
            chronicler.note(now, Kind::PopularKeys, None, &detail);
        }
        chronicler
    }

    fn deadline(&self, job: JobId) -> Option<Timestamp> {
        self.catalog().jobs().running(job)?.request.deadline
    }
}

impl Join {
    pub(crate) fn note(&mut self, kind: Kind, worker: WorkerId, detail: &str, cluster: &Cluster) {
        self.chronicler.note(cluster.timestamp(), kind, Some(worker), detail);
    }

    pub(crate) fn count_flows(&mut self, receiver: WorkerId, heartbeat: &Heartbeat, view: View) {
        let workers = view.roster.addresses().count();
        for flow in &heartbeat.flows {
            self.chronicler.count_flow(flow.from, receiver, flow.bytes, workers);
        }
    }

    pub(crate) fn keep_chronicle(&mut self, cluster: &mut Cluster) {
        let now = cluster.timestamp();
        let Some(view) = cluster.view(self.job) else { return };
        if self.chronicler.is_look_due(now) {
            self.chronicler.look(now, &self.look(view));
        }
        if let Some(chronicle) = self.chronicler.save(now) {
            self.log_chronicle(chronicle, cluster);
        }
    }

    pub(crate) fn end_chronicle(&mut self, cluster: &mut Cluster) {
        let (now, fraction) = (cluster.timestamp(), self.chronicler.chronicle().fraction());
        let look = self.look_at_cluster(&cluster.fleet, cluster.catalog().roster());
        self.chronicler.look(now, &Look { fraction, ..look });
        self.log_chronicle(self.chronicler.finish(now), cluster);
    }

    fn log_chronicle(&self, chronicle: Chronicle, cluster: &mut Cluster) {
        let (job, name, chronicle) = (self.job, self.name.clone(), Arc::new(chronicle));
        cluster.log.apply_surely(Command::Chronicle { job, name, chronicle });
    }

    fn look(&self, view: View) -> Look {
        let progress = self.schedule.progress(view);
        Look {
            fraction: progress.fraction.into(),
            is_scanning: progress.phase == Phase::Scanning,
            is_computing: self
                .evidence
                .risen_at
                .is_some_and(|at| view.fleet.now() < at + RISE_FRESH_FOR),
            time_left: progress.time_left,
            hot_partitions: self.schedule.hot_partitions(view),
            ..self.look_at_cluster(view.fleet, view.roster)
        }
    }

    fn look_at_cluster(&self, fleet: &Fleet, roster: &Roster) -> Look {
        let gauge = |worker, direction: Direction| Gauge {
            bytes_per_second: fleet.measured_rate(worker, direction),
            is_slow: fleet.is_slow(worker, direction),
        };
        let addresses = Vec::from_iter(roster.addresses().map(|it| it.cloned()));
        let workers = (0..addresses.len() as u32).map(WorkerId).map(|worker| {
            let member = roster.get(worker)?;
            fleet.is_live(worker).then(|| Sighting {
                incarnation: member.incarnation,
                inbound: gauge(worker, Direction::Inbound),
                outbound: gauge(worker, Direction::Outbound),
            })
        });
        Look {
            moves: self.schedule.moves(),
            traffic: self.figures.traffic(),
            typical_bytes_per_second: fleet.typical_rate(),
            workers: workers.collect(),
            addresses,
            ..Look::default()
        }
    }

    pub(crate) fn progress(&self, cluster: &Cluster) -> Progress {
        let Some(view) = cluster.view(self.job) else { return Progress::default() };
        let (mut progress, now) = (self.schedule.progress(view), cluster.timestamp());
        // A new schedule knows nothing of what is left until it has been reviewed.
        if !self.chronicler.has_looked() {
            progress.fraction = self.chronicler.chronicle().fraction() as f32;
        }
        let left = self.chronicler.chronicle().expected_at().map(|at| at.since(now));
        progress.time_left = progress.time_left.max(left);
        progress.warnings.extend(self.missed_deadline(cluster).or_else(|| {
            self.chronicler.is_late().then(|| "the join is expected to miss its deadline".into())
        }));
        progress
    }

    pub(crate) fn missed_deadline(&self, cluster: &Cluster) -> Option<String> {
        let has_passed = cluster.deadline(self.job)? < cluster.timestamp();
        has_passed.then(|| "the join has missed its deadline".into())
    }
}
