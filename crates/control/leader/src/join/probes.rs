//! Finds out whether the live workers could store a segment and its second copy, while a join has
//! none accepted.
//!
//! A full disk or a cut between two workers shows only when work fails there, and its end only when
//! work succeeds. Either can come hours late, so the workers are asked to try both in a small way.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::{JobId, Redundancy, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Question};
use lazyjoin_scheduler::{View, some_of};

use crate::Cluster;
use crate::cluster::outbox::Topic;

/// A worker that has found something wrong is asked again this soon, so its recovery is seen.
const RETRY_GAP: Duration = Duration::from_secs(1);
/// A worker with more possible partners than this is never taken to be cut from all of them.
const PEERS_MAX: usize = 16;

pub(crate) struct Probes {
    job: JobId,
    /// When the join began, or last had a segment accepted or copied.
    gained_at: Duration,
    workers: BTreeMap<WorkerId, Finding>,
}

#[derive(Default)]
struct Finding {
    /// When the worker last answered, or was asked.
    at: Duration,
    is_owed: bool,
    disk_fault: Option<Fault>,
    unreached: Vec<WorkerId>,
}

impl Probes {
    pub fn new(job: JobId, now: Duration) -> Probes {
        Probes { job, gained_at: now, workers: BTreeMap::new() }
    }

    pub fn note_gain(&mut self, now: Duration) {
        self.gained_at = now;
        self.workers.clear();
    }

    /// The worker has begun a new session.
    pub fn forget(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
    }

    /// Asks each live worker once in every `period` without a gain.
    pub fn ask(&mut self, period: Duration, cluster: &mut Cluster) {
        let (now, topic) = (cluster.fleet.now(), Topic::Probe(self.job));
        let Some(view) = cluster.view(self.job).filter(|&view| is_storing(view)) else { return };
        if now < self.gained_at + period {
            return;
        }
        let mut due = Vec::new();
        for worker in view.fleet.live() {
            let finding = self.workers.entry(worker).or_default();
            let is_wrong = finding.disk_fault.is_some() || !finding.unreached.is_empty();
            let gap = if is_wrong { RETRY_GAP.min(period) } else { period };
            if now >= finding.at + gap && !cluster.outbox.is_asking(worker, |it| *it == topic) {
                (finding.at, finding.is_owed) = (now, true);
                let peers = suspected_peers(worker, view).into_iter();
                due.push((worker, peers.map(|it| (it, cluster.address(it))).collect()));
            }
        }
        for (worker, peers) in due {
            cluster.outbox.ask(worker, Question::Probe(peers), topic.clone());
        }
    }

    pub fn answered(&mut self, worker: WorkerId, answer: Answer, now: Duration) {
        let (disk_fault, unreached) = match answer {
            Answer::Probed { disk_fault, unreached } => (disk_fault, unreached),
            _ => Default::default(),
        };
        if let Some(finding) = self.workers.get_mut(&worker) {
            *finding = Finding { at: now, is_owed: false, disk_fault, unreached };
        }
    }

    /// Whether no segment or copy could be made on this worker now.
    pub fn is_unable(&self, worker: WorkerId, view: View) -> bool {
        self.workers.get(&worker).is_some_and(|finding| {
            finding.disk_fault.is_some()
                || (finding.is_owed && view.fleet.is_disk_stalled(worker))
                || view.fleet.are_all_threads_hung(worker)
        })
    }

    /// Whether a further segment is needed, and could not be stored as the job's rule demands.
    pub fn rule_out_segments(&self, present: &[WorkerId], view: View) -> bool {
        let able = || present.iter().copied().filter(|&worker| !self.is_unable(worker, view));
        let misses = |one, other| {
            self.workers.get(&one).is_some_and(|finding| finding.unreached.contains(&other))
        };
        let rule = view.ledger.redundancy();
        let can_pair = |one, other| {
            view.roster.spreads(rule, [one, other])
                && !(misses(one, other) && misses(other, one) && view.fleet.may_be_cut(one, other))
        };
        let has_cuts = self.workers.values().any(|finding| !finding.unreached.is_empty());
        is_storing(view)
            && (!view.roster.spreads(rule, able())
                || (has_cuts && !able().any(|one| able().any(|other| can_pair(one, other)))))
    }

    pub fn obstacles(&self, view: View) -> impl Iterator<Item = String> {
        let findings = || {
            self.workers.iter().filter_map(|(&id, it)| Some((&view.roster.get(id)?.address, it)))
        };
        let disks = findings()
            .filter_map(|(address, it)| Some(format!("{address} ({})", it.disk_fault.as_ref()?)));
        let cut = findings().filter(|(_, it)| !it.unreached.is_empty()).map(|it| it.0.to_string());
        let disks = some_of(disks).map(|it| format!("workers that cannot write a file: {it}"));
        let cut =
            some_of(cut).map(|it| format!("workers that cannot connect to their peers: {it}"));
        disks.into_iter().chain(cut)
    }
}

/// A result for object storage leaves the disk as it is uploaded, so a full disk proves nothing there.
fn is_storing(view: View) -> bool {
    view.ledger.redundancy() != Redundancy::ObjectStore && !view.ledger.uncovered().is_empty()
}

/// The workers that could share a segment with this one, if it seems to be cut from every one.
fn suspected_peers(worker: WorkerId, view: View) -> Vec<WorkerId> {
    let is_apart = |&it: &WorkerId| {
        it != worker && view.roster.spreads(view.ledger.redundancy(), [worker, it])
    };
    let peers = Vec::from_iter(view.fleet.live().filter(is_apart).take(PEERS_MAX + 1));
    let are_cut = peers.iter().all(|&peer| view.fleet.may_be_cut(worker, peer));
    if are_cut && peers.len() <= PEERS_MAX { peers } else { Vec::new() }
}
