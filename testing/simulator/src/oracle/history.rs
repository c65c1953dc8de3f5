//! The oracle's record of a run. Workers, clients and faults write to it, and the checks read it.
//!
//! Much of it serves to tell progress from repetition: work counts as progress only the first time
//! that it is done since the last disturbance, so a job that redoes the same work for ever is caught.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_leader::Ticket;
use lazyjoin_ledger::Entry;
use lazyjoin_model::{
    Address, Checksum, Cover, FileStats, Incarnation, JobId, Location, SegmentId, Sides, Span,
    SplitId, WitnessSets,
};
use lazyjoin_protocol::client::Request;

use super::batches::Batches;
use super::deadline;
use crate::data::{Content, RowSetId};

/// A value, and the virtual time at which it was recorded.
#[derive(Clone)]
pub struct Timed<T> {
    pub value: T,
    pub at: Duration,
}

/// A computation whose steps count as progress.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ComputeUnit {
    Scan { split: SplitId, pass: Span, host: usize },
    Join(Cover),
}

/// What has happened so far in a run, as far as the oracle needs to know.
#[derive(Default)]
pub struct History {
    /// The names of the jobs that stalled before they had asked their tables, and so may run again.
    pub left_open: BTreeSet<String>,
    pub has_seen_faults: bool,
    /// Whether any fault so far could have had a worker declared down, or a worker has begun to
    /// retire.
    pub may_have_lost_workers: bool,
    /// How many workers are on the roster, according to the quorum's log.
    pub(super) roster_size: usize,
    /// The highest index that each host has ever synced as a witness.
    pub(super) witnessed: BTreeMap<usize, u64>,
    /// The hosts that were the witnesses from each index of the log on.
    pub(super) witness_sets: BTreeMap<u64, WitnessSets<usize>>,
    /// The hosts that an operator has ever retired by force.
    pub(super) given_up: BTreeSet<usize>,
    pub has_slow_cpu: bool,
    pub has_lost_input: bool,
    /// The input files of which a copy was lost, and the hosts that had those copies.
    pub lost_inputs: BTreeSet<String>,
    /// The same files, by host.
    pub lost_inputs_of: BTreeMap<usize, BTreeSet<String>>,
    pub emptied_hosts: BTreeSet<usize>,
    /// When each host, and the quorum, was last seen with a fault other than slowness.
    pub(super) troubled_at: BTreeMap<usize, Duration>,
    /// The same, without the trouble that still lets a host send its files.
    pub(super) withheld_at: BTreeMap<usize, Duration>,
    pub(super) quorum_troubled_at: Option<Duration>,
    /// When a fault last began or healed, a term began, or a job began or ended. Timeouts run from
    /// here.
    pub(super) disturbed_at: Duration,
    /// When a fault last began or healed.
    pub healed_at: Duration,
    pub(super) workload: deadline::Workload,
    pub(super) stage_inputs: super::stages::StageInputs,
    /// Each id that a query gave up to run a stage again: the query's name, and when.
    pub(super) former_ids: BTreeMap<JobId, Timed<String>>,
    pub leader_acted_at: Duration,
    /// When a repair that cannot meet the usual limit was last within its own time.
    pub slow_repair_at: Duration,
    /// How many row checksums of each job were made wrong by faults.
    pub corruptions: BTreeMap<JobId, u32>,
    pub(super) retired: BTreeSet<Address>,
    /// The input files that retired workers had.
    pub(super) retired_inputs: BTreeSet<String>,
    /// The copies, as segment and host, that were read in full before a trim.
    pub verified: BTreeSet<(SegmentId, usize)>,
    /// The copies that a leader has asked to have read after it committed their job. Only those
    /// become `verified`, since what was read for the commit justifies no later trim.
    pub to_verify: BTreeSet<(SegmentId, usize)>,
    /// When each host last read each of the user's files in full, since it was asked to verify it.
    pub verified_inputs: BTreeMap<(usize, String, Checksum), Duration>,
    /// When each of them was last known to be there, before a fault or the user changed that disk.
    pub inputs_seen_at: BTreeMap<(usize, String, Checksum), Duration>,
    /// The copies that each incarnation has listed or read back for an attach, by their names under its job.
    pub shown: BTreeSet<(SegmentId, usize, Incarnation)>,
    pub(super) custody: super::custody::Custody,
    /// When each copy was last read in full and found sound, for whatever reason.
    pub read_at: BTreeMap<(SegmentId, usize), Duration>,
    /// By the job that made the file: when a disk whose reading takes time last read one for the first time
    /// since the latest refresh was submitted.
    pub(super) newly_read_at: BTreeMap<JobId, Duration>,
    /// The hard links on each host, as the old name, the host and the new name. Both name one file.
    links: BTreeSet<(SegmentId, usize, SegmentId)>,
    /// By name: when a client first submitted each refresh.
    pub refreshes: BTreeMap<String, Duration>,
    /// For each file that was recut, by its checksum, those that it was made from.
    pub recut_from: BTreeMap<Checksum, Vec<Checksum>>,
    /// For each stage of a rewrite, the files of its target.
    pub targets: BTreeMap<JobId, Vec<FileStats>>,
    /// The copies, as segment and host, whose trim is logged and which may therefore be deleted.
    pub(super) trimmed: BTreeSet<(SegmentId, usize)>,
    /// When each file was first ordered to move to each host since the last disturbance, and when it first
    /// arrived there.
    moved_at: BTreeMap<(SegmentId, usize), [Option<Duration>; 2]>,
    /// Jobs whose client died.
    pub abandoned: BTreeSet<JobId>,
    /// Every file that was ever stored under each id, and when.
    pub(super) written: BTreeMap<SegmentId, Vec<Timed<Rc<Content>>>>,
    /// Every client request and when it was sent. Its ticket is its index.
    pub(super) requests: Vec<Timed<Request>>,
    /// The files of the tables that each join named, as they were when it was logged.
    pub(super) inputs: BTreeMap<JobId, Sides<Vec<FileStats>>>,
    /// For each job, split and range of splits that a task covers: which partitions have been sent.
    /// The range is part of the key because the tasks that share a hot partition each need the same
    /// rows.
    sent: BTreeMap<(JobId, SplitId, Sides<Span>), Vec<bool>>,
    scanned: BTreeSet<(JobId, SplitId)>,
    joined: BTreeSet<RowSetId>,
    copied: BTreeSet<RowSetId>,
    replicated: BTreeSet<(JobId, Location)>,
    /// The most steps that any attempt at each scan and join has taken.
    computed: BTreeMap<(JobId, ComputeUnit), u64>,
    /// When something was last scanned, sent, joined, copied or covered for the first time.
    pub(super) progressed_at: Duration,
    /// For each job: when it last made such progress, waited behind another job, or changed its
    /// ledger.
    pub(super) job_active_at: BTreeMap<JobId, Duration>,
    /// The most cells that each join's ledger has ever covered.
    covered_max: BTreeMap<JobId, u128>,
    /// When any ledger last changed, or would have but for an earlier scan that was lost.
    entered_at: Duration,
    /// By job name: the log index at which the job ended.
    pub(super) ended: BTreeMap<String, Timed<u64>>,
    /// By table name: each version that the table has had. `None` means that it was dropped.
    pub(super) versions: BTreeMap<String, Vec<TableVersion>>,
    pub batches: Batches,
}

pub(super) struct TableVersion {
    pub job: Option<JobId>,
    pub sequence: u64,
    /// When the log first said that it had been witnessed.
    pub confirmed_at: Option<Duration>,
}

impl History {
    /// The version that reads fall back on while a later one lacks its witnesses.
    pub(super) fn confirmed_version(&self, table: &str) -> Option<JobId> {
        self.versions.get(table)?.iter().rfind(|it| it.confirmed_at.is_some())?.job
    }

    pub fn record_written(&mut self, id: SegmentId, content: Rc<Content>, now: Duration) {
        self.written.entry(id).or_default().push(Timed { value: content, at: now });
    }

    pub fn record_linked(&mut self, from: SegmentId, to: SegmentId, host: usize) {
        // No job has written a managed copy's file.
        if let Some(written) = self.written.get(&from).cloned() {
            self.written.entry(to).or_insert(written);
        }
        self.links.insert((from, host, to));
        self.read_at.extend(self.read_at.get(&(from, host)).map(|&at| ((to, host), at)));
    }

    /// A new file has got this name, and shares nothing with the links of the last.
    pub fn record_unlinked(&mut self, id: SegmentId, host: usize) {
        if self.links.iter().any(|&(_, at, to)| (to, at) == (id, host)) {
            self.read_at.remove(&(id, host));
        }
        self.links.retain(|&(from, at, to)| at != host || (from != id && to != id));
    }

    pub fn record_read(&mut self, id: SegmentId, host: usize, is_timed: bool, now: Duration) {
        let since = self.refreshes.values().max();
        if is_timed && self.read_at.get(&(id, host)) < since {
            self.newly_read_at.insert(id.job, now);
        }
        let links = self.links.iter().filter(|&&(from, at, _)| (from, at) == (id, host));
        let names = links.map(|&(.., to)| to).chain([id]);
        self.read_at.extend(names.map(|name| ((name, host), now)));
    }

    pub fn stats_of(&self, id: SegmentId) -> FileStats {
        self.written[&id][0].value.stats
    }

    /// Whether enough workers have witnessed a commit or an intent at `index` of the log. That takes
    /// a majority if there were no faults, two if only disks failed, and one in any case.
    pub fn is_witnessed(&self, index: u64) -> bool {
        let needed = match self.roster_size {
            _ if self.may_have_lost_workers => 1,
            size if self.has_seen_faults => size.min(2),
            size => size / 2 + 1,
        };
        self.witnessed.values().filter(|&&highest| highest >= index).count() >= needed
            && self.exposes_every_log_before(index)
    }

    /// Whether each log that ends before `index` has a quorum of its own witnesses that know of a
    /// later position. Coordinators that return with such a log cannot start without one of them.
    fn exposes_every_log_before(&self, index: u64) -> bool {
        let earlier = self.witness_sets.range(..index);
        let lacked = earlier.clone().skip(1).map(|(&from, _)| from).chain([index]);
        earlier.zip(lacked).all(|((_, sets), lacked)| {
            let knows = |host: &usize| {
                self.given_up.contains(host) || self.witnessed.get(host) >= Some(&lacked)
            };
            let mut sets = sets.next.iter().chain([&sets.current]);
            sets.any(|set| 5 * set.iter().filter(|it| knows(it)).count() >= 2 * set.len())
        })
    }

    pub fn record_witnessed(&mut self, host: usize, index: u64) {
        let highest = self.witnessed.entry(host).or_default();
        *highest = index.max(*highest);
    }

    /// The first scan of a split is an entry in the ledger. One that makes up for a disturbance is
    /// the same work, and adds no entry, so it counts here, once.
    pub fn record_scanned(&mut self, job: JobId, split: SplitId, now: Duration) {
        if self.scanned.insert((job, split)) {
            self.job_active_at.insert(job, now);
            self.entered_at = now;
        }
    }

    pub fn record_joined(&mut self, content: &Content, now: Duration) {
        if let Some(origin) =
            content.origin.as_ref().filter(|it| self.joined.insert(it.row_set_id()))
        {
            self.record_progress(origin.job, now);
        }
    }

    /// Counts steps beyond any earlier attempt as progress. Only a slow host may report them, since
    /// elsewhere they would excuse real hangs.
    pub fn record_computed(&mut self, job: JobId, unit: ComputeUnit, steps: u64, now: Duration) {
        let steps_max = self.computed.entry((job, unit)).or_default();
        if steps > *steps_max {
            *steps_max = steps;
            self.record_progress(job, now);
        }
    }

    /// A worker drops its running scans when it turns to a new leader, which can be seconds after the election.
    /// What they did in between is lost like the rest.
    pub fn record_new_leader_of(&mut self, worker: usize) {
        self.computed
            .retain(|it, _| !matches!(it.1, ComputeUnit::Scan { host, .. } if host == worker));
    }

    /// The time since a ledger last changed, or anything disturbed the cluster.
    pub(super) fn unlogged_for(&self, now: Duration) -> Duration {
        now - self.disturbed_at.max(self.entered_at)
    }

    pub fn record_progress(&mut self, job: JobId, now: Duration) {
        self.progressed_at = now;
        self.job_active_at.insert(job, now);
    }

    /// A fault or an election may have lost work, so from now on doing any work again counts as
    /// progress.
    pub fn record_disturbance(&mut self, now: Duration) {
        self.disturbed_at = now;
        (self.sent, self.scanned, self.joined, self.copied, self.computed) = Default::default();
        self.replicated.clear();
        self.moved_at.values_mut().for_each(|it| *it = [None; 2]);
    }

    pub fn record_move(&mut self, id: SegmentId, host: usize, now: Duration) {
        self.moved_at.entry((id, host)).or_default()[0].get_or_insert(now);
    }

    pub fn record_arrival(&mut self, id: SegmentId, host: usize, now: Duration) {
        self.moved_at.entry((id, host)).and_modify(|[_, arrived]| _ = arrived.get_or_insert(now));
    }

    /// The files that have set out for a new host `since`, or have reached one.
    pub(super) fn moved(&self, since: Duration) -> BTreeSet<SegmentId> {
        let moved =
            self.moved_at.iter().filter(|(_, times)| times.iter().any(|&at| at >= Some(since)));
        moved.map(|(&(id, _), _)| id).collect()
    }

    /// Returns whether any of these cells is being sent for the first time.
    pub fn record_sent(&mut self, job: JobId, split: SplitId, cover: Cover) -> bool {
        let Cover { partitions, splits } = cover;
        let sent = self.sent.entry((job, split, splits)).or_default();
        sent.resize(sent.len().max(partitions.end as usize), false);
        let cells = &mut sent[partitions.start as usize..partitions.end as usize];
        let is_new = cells.contains(&false);
        cells.fill(true);
        is_new
    }

    /// Returns whether this is the first try at a temporary replica of the file that gets as far as its
    /// bytes. It does not go by the replica's id, which the leader chooses.
    pub fn record_replicating(&mut self, job: JobId, file: &Location) -> bool {
        self.replicated.insert((job, file.clone()))
    }

    /// Returns whether no file with the same rows was copied before.
    pub fn record_copying(&mut self, content: &Content) -> bool {
        content.origin.as_ref().is_some_and(|origin| self.copied.insert(origin.row_set_id()))
    }

    pub(super) fn record_entry(
        &mut self,
        job: JobId,
        entry: &Entry,
        catalog: &Catalog,
        now: Duration,
    ) {
        let segments = catalog.jobs().join(job).into_iter().flat_map(|join| join.ledger.segments());
        let covered = segments.map(|accepted| accepted.segment.cover.cells()).sum();
        let covered_max = self.covered_max.entry(job).or_default();
        if covered > *covered_max || matches!(entry, Entry::Redo { .. }) {
            (*covered_max, self.progressed_at) = (covered, now);
            self.copied.clear();
            self.computed.retain(|&(of, _), _| of != job);
        }
        self.job_active_at.insert(job, now);
        self.entered_at = now;
    }

    pub fn record_request(&mut self, request: Request, now: Duration) -> Ticket {
        if let Request::Submit(job) = &request
            && (job.is_refresh() || job.is_edit())
        {
            self.refreshes.entry(job.name.clone()).or_insert(now);
        }
        self.requests.push(Timed { value: request, at: now });
        Ticket(self.requests.len() as u64 - 1)
    }
}
