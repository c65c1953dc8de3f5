//! Gathers the figures for a join's closing summary.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_ledger::Entry;
use lazyjoin_model::{Direction, Phases, Summary, Traffic, WorkerId, WorkerShare};
use lazyjoin_placement::{Schedule, View};
use lazyjoin_protocol::session::JobEvent;

pub(crate) struct Figures {
    started_at: Duration,
    phases: Phases,
    /// What each worker reported before it last restarted, and since.
    traffic: BTreeMap<WorkerId, (Traffic, Traffic)>,
}

impl Figures {
    pub fn new(started_at: Duration) -> Figures {
        Figures { started_at, phases: Phases::default(), traffic: BTreeMap::new() }
    }

    pub fn note_event(&mut self, event: &JobEvent, now: Duration) {
        match event {
            JobEvent::Fetched(_) => self.phases.shuffle_millis = self.millis(now),
            JobEvent::Written(..) => self.phases.join_millis = self.millis(now),
            _ => {}
        }
    }

    pub fn note_entry(&mut self, entry: &Entry, now: Duration) {
        match entry {
            Entry::Totals(..) => self.phases.scan_millis = self.millis(now),
            Entry::Accept(..) | Entry::AddCopy(..) => self.phases.copy_millis = self.millis(now),
            _ => {}
        }
    }

    pub fn note_traffic(&mut self, worker: WorkerId, total: Traffic) {
        let (earlier, latest) = self.traffic.entry(worker).or_default();
        if total.shuffled_bytes < latest.shuffled_bytes
            || total.spilled_bytes < latest.spilled_bytes
        {
            *earlier += *latest;
        }
        *latest = total;
    }

    pub fn traffic(&self) -> Traffic {
        let mut total = Traffic::default();
        self.traffic.values().flat_map(|it| [it.0, it.1]).for_each(|part| total += part);
        total
    }

    /// The catalog fills in what concerns the table itself.
    pub fn summary(&self, schedule: &Schedule, view: View) -> Summary {
        let mut summary = Summary {
            phases: Phases { commit_millis: self.millis(view.fleet.now()), ..self.phases },
            moves: schedule.moves(),
            warnings: schedule.warnings(),
            ..Summary::default()
        };
        if view.ledger.was_redone() {
            summary.warnings.push("checksums disagreed once, and the join was redone".into());
        }
        for (worker, member) in view.roster.iter() {
            let (mut traffic, latest) = self.traffic.get(&worker).copied().unwrap_or_default();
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

    fn millis(&self, now: Duration) -> u64 {
        (now - self.started_at).as_millis() as u64
    }
}
