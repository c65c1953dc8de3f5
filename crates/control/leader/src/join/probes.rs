//! Finds out whether the live workers could reach a join's input, and store a segment and its second
//! copy, while the join has none accepted.
//!
//! A full disk or a cut between two workers shows only when work fails there, and its end only when
//! work succeeds. Either can come hours late, so the workers are asked to try both in a small way.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{JobId, Redundancy, SplitId, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Question};
use lazyjoin_scheduler::{Fleet, Schedule, View, some_of};

use crate::cluster::outbox::Topic;
use crate::cluster::views::Asker;

/// A worker that has found something wrong is asked again this soon, so its recovery is seen.
const RETRY_GAP: Duration = Duration::from_secs(1);
/// A worker with more possible partners than this is never taken to be cut from all of them.
const PEERS_MAX: usize = 16;

pub(crate) struct Probes {
    job: JobId,
    /// When the join began, or last had a segment accepted or copied.
    gained_at: Duration,
    workers: BTreeMap<WorkerId, Finding>,
    /// A split that the join needs, and whose holders no peer can connect to.
    out_of_reach: Option<SplitId>,
}

#[derive(Default)]
struct Finding {
    /// When the worker last answered, or was asked.
    at: Duration,
    is_owed: bool,
    disk_fault: Option<Fault>,
    /// Since when each of its answers has had a fault of the disk.
    faulty_since: Option<Duration>,
    unreached: Vec<WorkerId>,
}

impl Probes {
    pub fn new(job: JobId, now: Duration) -> Probes {
        Probes { job, gained_at: now, workers: BTreeMap::new(), out_of_reach: None }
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
    pub fn ask(&mut self, period: Duration, schedule: &Schedule, cluster: &mut Asker) {
        let (now, topic) = (cluster.fleet.now(), Topic::Probe(self.job));
        let Some(view) = cluster.view(self.job).filter(|&view| is_storing(view)) else { return };
        if now < self.gained_at + period {
            return;
        }
        let (live, mut due) = (Vec::from_iter(view.fleet.live()), Vec::new());
        let needs_peers = view.ledger.redundancy() != Redundancy::ObjectStore;
        let only_holders = LazyCell::new(|| schedule.only_holders(view));
        let unreached = self.workers.values().flat_map(|finding| &finding.unreached);
        let unreached = BTreeSet::from_iter(unreached.copied());
        // Hundreds of workers must not all dial one whose link is merely full, in every second.
        let dialling_gap = RETRY_GAP * live.len().div_ceil(PEERS_MAX) as u32;
        for (&worker, next) in live.iter().zip(live.iter().cycle().skip(1)) {
            let finding = self.workers.entry(worker).or_default();
            let gap = match finding {
                Finding { disk_fault: Some(_), .. } => RETRY_GAP,
                Finding { unreached, .. } if !unreached.is_empty() => dialling_gap,
                _ => period,
            };
            if now >= finding.at + gap.min(period)
                && !cluster.outbox.is_asking(worker, |it| *it == topic)
            {
                (finding.at, finding.is_owed) = (now, true);
                // The only holder of a file is dialled by one peer, and by all once that has failed.
                let holders = [next].into_iter().chain(&unreached).copied().filter(|&it| {
                    it != worker && !view.fleet.has_sent_lately(it) && only_holders.contains(&it)
                });
                let peers = BTreeSet::from_iter(
                    holders.take(PEERS_MAX).chain(suspected_peers(worker, view)),
                );
                let peers = peers.into_iter().filter(|_| needs_peers);
                due.push((worker, peers.map(|it| (it, cluster.address(it))).collect()));
            }
        }
        drop(only_holders);
        for (worker, peers) in due {
            cluster.outbox.ask(worker, Question::Probe(peers), topic.clone());
        }
    }

    /// Whether the join needs input from workers that no other can connect to. Neither their rows
    /// nor their segments can then leave them.
    pub fn rule_out_input(
        &mut self,
        present: &[WorkerId],
        schedule: &Schedule,
        view: View,
    ) -> bool {
        let is_isolated = |&holder: &WorkerId| {
            let misses = |it| self.workers.get(it).is_some_and(|it| it.unreached.contains(&holder));
            present.len() > 1
                && present.iter().filter(|&&peer| peer != holder).all(misses)
                && !view.fleet.has_sent_lately(holder)
                && !view.roster.spreads(view.ledger.redundancy(), [holder])
        };
        let isolated = Vec::from_iter(present.iter().copied().filter(is_isolated));
        self.out_of_reach = match is_storing(view) && !isolated.is_empty() {
            true => schedule.needed_from(&isolated, self.out_of_reach, view),
            false => None,
        };
        self.out_of_reach.is_some()
    }

    pub fn answered(&mut self, worker: WorkerId, answer: Answer, fleet: &mut Fleet) {
        let (disk_fault, unreached) = match answer {
            Answer::Probed { disk_fault, unreached } => (disk_fault, unreached),
            _ => Default::default(),
        };
        if let Some(finding) = self.workers.get_mut(&worker) {
            // What is left of its backoff may be longer than what is left of the stall timeout.
            if finding.disk_fault == Some(Fault::DiskFull) && disk_fault.is_none() {
                fleet.end_backoff(worker);
            }
            fleet.note_probe(worker, disk_fault.is_some());
            let at = fleet.now();
            let faulty_since = disk_fault.is_some().then(|| finding.faulty_since.unwrap_or(at));
            *finding = Finding { at, is_owed: false, disk_fault, faulty_since, unreached };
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
    pub fn rule_out_segments(&self, present: &[WorkerId], schedule: &Schedule, view: View) -> bool {
        // A segment for object storage is written to the disk first, and leaves it once it is uploaded.
        // So a full disk proves nothing while its worker has a task that may have been written before.
        if view.ledger.redundancy() == Redundancy::ObjectStore {
            let is_unable = |&worker: &WorkerId| {
                let since = self.workers.get(&worker).and_then(|finding| finding.faulty_since);
                since.is_some_and(|since| !schedule.has_task_fetched_by(worker, since))
            };
            return is_storing(view) && present.iter().all(is_unable);
        }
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
        let unreached = findings().flat_map(|(_, it)| &it.unreached);
        let unreached = BTreeSet::from_iter(
            unreached.filter_map(|&it| view.roster.get(it)).map(|it| it.address.to_string()),
        );
        let cut = cut
            .zip(some_of(unreached.into_iter()))
            .map(|(cut, peers)| format!("{cut} (to {peers})"));
        disks.into_iter().chain(cut)
    }
}

fn is_storing(view: View) -> bool {
    !view.ledger.uncovered().is_empty()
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
