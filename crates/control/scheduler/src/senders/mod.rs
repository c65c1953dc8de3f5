//! Which holder of each file scans and serves its splits.
//!
//! Every task needs every split, so one slow sender holds up all of them. Each split therefore
//! has an *assignee* that can change at any time: blocks are only a cache, and the other holder
//! makes them again. Until it has, the old one goes on serving.

mod balance;
mod crawling_holders;
mod everywhere;
mod full_disks;
mod jams;
mod key_tests;
mod readers;
mod scope;
mod slow_disks;
mod sources;
mod stages;
mod temporary_replicas;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lazyjoin_model::{
    JobId, LARGE_CLUSTER_WORKERS_MIN, Location, Plan, Side, Sides, Span, Split, SplitId, Table,
    TableFile, WorkerId,
};
use lazyjoin_protocol::session::{JobOrder, Order, Scan, Scanned};
use smallvec::SmallVec;

use self::everywhere::Scanners;
pub(crate) use self::scope::Scope;
use self::temporary_replicas::{FileId, TemporaryReplica};
use crate::by_worker::ByWorker;
use crate::costs::split_bytes;
use crate::interface::{Step, View};
use crate::shares::Shares;

/// Reviews are so far apart for each split. That spaces them out only in a join of many minutes.
pub(crate) const REVIEW_GAP_PER_SPLIT: Duration = Duration::from_micros(15);

/// Every review goes through every split, so what it reads of one is kept in one place.
pub(crate) type FewWorkers = SmallVec<[WorkerId; 4]>;

#[derive(Clone, Debug)]
pub(crate) struct Senders {
    job: JobId,
    /// In the order of scanning: the smaller side first.
    splits: Vec<SplitState>,
    /// The position in `splits` of each side's first.
    first: Sides<usize>,
    workers: ByWorker<Sender>,
    total_bytes: f64,
    /// The part of those that must be downloaded from object storage.
    object_bytes: f64,
    downloaded_bytes: f64,
    /// Whether any split is of an object, even one that a worker keeps.
    has_objects: bool,
    /// How many scans wait at a worker, beyond those that it can run.
    scans_ahead: u32,
    /// How many more scans that test keys are to end before the first task.
    key_tests_awaited: usize,
    scope: Scope,
    /// The side that has a sieve, until the other has once been scanned. A file that is bad, or that
    /// kills its reader, is so found by a scan, and not by the reads for the sieve.
    waiting: Option<Side>,
    scanners: Scanners,
    splits_without_assignee: usize,
    /// The splits that some worker has scanned, and their bytes.
    scanned_splits: usize,
    scanned_bytes: f64,
    /// Splits whose sources have changed since they were last announced.
    changed: BTreeSet<usize>,
    /// The workers that have missed announcements.
    newcomers: BTreeSet<WorkerId>,
    /// Total load over total weight: the load of a typical sender.
    fair_load: f64,
    /// How many workers were live at the last review.
    live: usize,
    /// A moving average of the time from ordering a scan to its end. It spans a scan of each worker in a
    /// large cluster, or the last few scans, which are the slowest, would be held only against each other.
    scan_time: Option<Duration>,
    review_due_at: Duration,
    /// The forecast for the whole join.
    pub seconds_left: f64,
    pub part_left: f64,
    /// Splits that were taken from a worker that had begun them.
    moves: u64,
    temporary_replicas: BTreeMap<FileId, TemporaryReplica>,
    /// The files that a slow disk is to send to another worker, and not to scan.
    leaving_disks: BTreeSet<(FileId, WorkerId)>,
    /// The workers at both ends of those that are on their way.
    moving_files: BTreeSet<WorkerId>,
}

#[derive(Clone, Debug)]
struct SplitState {
    id: SplitId,
    split: Split,
    bytes: f64,
    /// It is zero unless its file is an object that no worker keeps.
    download_bytes: f64,
    /// Whether its scan needs a sieve or a dirty set.
    tests_keys: bool,
    /// Whether its scan reads most of its bytes, and makes runs of them.
    is_read_whole: bool,
    /// The worker that is to join its rows, or that keeps its object. Moving it costs traffic.
    owner: Option<WorkerId>,
    keeper: Option<WorkerId>,
    assignee: Option<WorkerId>,
    /// Scans under way, and when each was ordered.
    scans: Vec<(WorkerId, Duration)>,
    scanned_by: FewWorkers,
    /// Whether it has its assignee because a scan of it was overdue.
    is_raced: bool,
    /// Holders whose copy is missing or changed.
    barred: Vec<WorkerId>,
    /// Those who stand in for holders, if its file is in S3 or has been replicated.
    readers: Vec<WorkerId>,
    /// The workers that receivers were last told to pull it from, the best first.
    sources: FewWorkers,
    /// How often, in this pass, a source that delivers has been left out of those.
    sources_dropped: u8,
}

#[derive(Clone, Debug, Default)]
struct Sender {
    /// The bytes of the splits that are assigned to it.
    load: f64,
    /// If it is slow, the part of those that no much faster holder could take over.
    stranded_load: f64,
    /// What it should be assigned, over what a typical worker should.
    weight: f64,
    /// Whether some receiver cannot reach it.
    is_unreachable_for_some: bool,
    /// Whether a scan has failed for that reason, and none has succeeded since.
    is_disk_full: bool,
    /// Whether it has lacked the room for a segment, and so keeps no replica for a slow disk.
    needs_room: bool,
    /// Whether it has ended a scan that tests keys, and whether it should begin none.
    has_key_test: bool,
    is_spared_key_test: bool,
    /// What it should scan, and then what it could scan for a holder that is behind.
    queue: VecDeque<usize>,
    stealable: Vec<usize>,
    scans: u32,
    /// Every split whose state may name it as a scanner, or as barred.
    touched: BTreeSet<usize>,
    /// Whether readers have been drawn since its session began.
    was_drawn: bool,
    scanned_bytes: f64,
}

impl Senders {
    pub fn new(job: JobId, plan: &Plan, tables: Sides<&Table>) -> Senders {
        let small = plan.estimates.big_side().other();
        let is_search = plan.stage.as_ref().is_some_and(|stage| stage.kind.is_search());
        let (mut splits, mut first) = (Vec::new(), Sides::default());
        for side in [small, small.other()] {
            first[side] = splits.len();
            splits.extend(plan.splits[side].iter().zip(0..).map(|(&split, index)| SplitState {
                id: SplitId { side, index },
                split,
                bytes: split_bytes(tables[side], split) as f64,
                download_bytes: match tables[side].files[split.file as usize].location {
                    Location::Object(_) => split_bytes(tables[side], split) as f64,
                    _ => 0.0,
                },
                tests_keys: split.only_dirty
                    || is_search
                    || plan.sieve.is_some_and(|it| it.side == side),
                is_read_whole: plan.stage.is_none()
                    && plan.sieve.is_none_or(|it| it.side != side)
                    && plan.estimates[side].column_part() > 0.5,
                owner: None,
                keeper: None,
                assignee: None,
                scans: Vec::new(),
                scanned_by: FewWorkers::new(),
                is_raced: false,
                barred: Vec::new(),
                readers: Vec::new(),
                sources: FewWorkers::new(),
                sources_dropped: 0,
            }));
        }
        if let Some(local_hot_sets) = &plan.local_hot_sets {
            for &(owner, own) in &local_hot_sets.owners {
                own.iter().for_each(|index| {
                    splits[first[local_hot_sets.side] + index as usize].owner = Some(owner)
                });
            }
        }
        Senders {
            job,
            has_objects: (tables.left.files.iter().chain(&tables.right.files))
                .any(|file| matches!(file.location, Location::Object(_))),
            object_bytes: splits.iter().map(|state| state.download_bytes).sum(),
            total_bytes: splits.iter().map(|state| state.bytes).sum(),
            downloaded_bytes: 0.0,
            scans_ahead: 1,
            key_tests_awaited: 0,
            scope: Scope::all(plan.extent()),
            waiting: plan.sieve.map(|it| it.side).filter(|it| !plan.splits[it.other()].is_empty()),

            scanners: Scanners::Assignees,
            splits_without_assignee: splits.len(),
            splits,
            first,
            workers: ByWorker::default(),
            scanned_splits: 0,
            scanned_bytes: 0.0,
            changed: BTreeSet::new(),
            newcomers: BTreeSet::new(),
            fair_load: 0.0,
            live: 0,
            scan_time: None,
            review_due_at: Duration::ZERO,
            seconds_left: 0.0,
            part_left: 1.0,
            moves: 0,
            temporary_replicas: BTreeMap::new(),
            leaving_disks: BTreeSet::new(),
            moving_files: BTreeSet::new(),
        }
    }

    /// Reconsiders every assignee, and orders the scans that follow from that.
    pub fn review(&mut self, view: View, shares: &Shares, out: &mut Vec<Step>) {
        if view.fleet.now() < self.review_due_at {
            return;
        }
        self.review_due_at = view.fleet.now() + REVIEW_GAP_PER_SPLIT * self.splits.len() as u32;
        self.end_wait();
        if self.has_objects {
            self.choose_readers(view);
        }
        self.balance(view, shares);
        self.find_stranded(view, shares);
        self.fill_queues(view);
        if self.scans_everywhere() && self.waiting.is_none() {
            self.queue_extra_scans(view);
        }
        for at in 0..self.splits.len() {
            self.stop_spared(at, out);
            self.list_sources(at, view, shares);
        }
        for worker in view.fleet.live() {
            self.ease_jam(worker, view, out);
            self.dispatch(worker, view, shares, out);
        }
    }

    /// Returns whether the side that has a sieve may be scanned from now on.
    fn end_wait(&mut self) -> bool {
        let is_missing = |it: &&SplitState| it.scanned_by.is_empty() && self.scope.has(it.id);
        let small = self.splits.iter().take_while(|it| Some(it.id.side) != self.waiting);
        let ends = self.waiting.is_some() && small.filter(is_missing).count() == 0;
        self.waiting.take_if(|_| ends).is_some()
    }

    pub fn hasten_review(&mut self) {
        self.review_due_at = Duration::ZERO;
    }

    fn fill_queues(&mut self, view: View) {
        for sender in self.workers.values_mut() {
            sender.queue.clear();
            sender.stealable.clear();
            sender.is_unreachable_for_some = false;
        }
        for &peer in view.fleet.live().flat_map(|worker| view.fleet.unreachable_from(worker)) {
            // Every reader would download all the objects of a worker that was merely restarting.
            self.workers[peer].is_unreachable_for_some =
                self.object_bytes == 0.0 || !view.fleet.has_just_returned(peer);
        }
        for (at, state) in self.splits.iter().enumerate() {
            let is_due = self.scope.has(state.id) && self.waiting != Some(state.id.side);
            let Some(assignee) = state.assignee.filter(|_| is_due) else {
                continue;
            };
            if state.is_begun_by(assignee) && !self.workers[assignee].is_unreachable_for_some {
                continue;
            }
            for holder in state.holders(view).filter(|&holder| !state.is_begun_by(holder)) {
                if holder == assignee && !state.scanned_by.is_empty() {
                    // Until this scan is done, every receiver waits at the source that it replaces.
                    self.workers[holder].queue.push_front(at);
                } else if holder == assignee || self.workers[assignee].is_unreachable_for_some {
                    // A receiver that is cut off from the assignee needs a second source.
                    self.workers[holder].queue.push_back(at);
                } else if !state.is_begun() {
                    self.workers[holder].stealable.push(at);
                }
            }
        }
        // New files go first, so that they can be joined while old ones are searched for dirty rows.
        // Of those, the latest are likely to have the most.
        let rank = |&at: &usize| {
            let state = &self.splits[at];
            (state.split.only_dirty && !state.is_begun())
                .then(|| (self.first[state.id.side], state.keeper.is_some(), Reverse(at)))
        };
        self.workers.values_mut().for_each(|it| it.queue.make_contiguous().sort_by_key(rank));
    }

    /// Keeps some scans waiting at the worker beyond those that it can run.
    pub fn dispatch(&mut self, worker: WorkerId, view: View, shares: &Shares, out: &mut Vec<Step>) {
        let capacity =
            view.fleet.capacity(worker).filter(|_| view.fleet.is_fit(worker) && !shares.is_held);
        let may_steal = !shares.are_fixed() && !view.fleet.is_leaving(worker);
        while capacity.is_some_and(|it| self.workers[worker].scans < it.scans + self.scans_ahead)
            && let Some(at) = self.next_scan(worker, may_steal)
        {
            let replicated = self.replicated(worker, at);
            let state = &mut self.splits[at];
            state.scans.push((worker, view.fleet.now()));
            self.workers[worker].scans += 1;
            self.workers[worker].touched.insert(at);
            let mut scan = Scan::of(state.id, state.split, view.tables[state.id.side]);
            scan.keys_only = self.scope.has_keys_only(state.id);
            scan.location = replicated.unwrap_or(scan.location);
            out.push(Step::Order(worker, Order::Job(self.job, JobOrder::Scan(scan))));
        }
    }

    fn next_scan(&mut self, worker: WorkerId, may_steal: bool) -> Option<usize> {
        while let Some(at) = self.workers[worker].queue.pop_front() {
            let state = &self.splits[at];
            let is_wanted = |assignee| {
                assignee == worker
                    || self.workers[assignee].is_unreachable_for_some
                    || self.scans_everywhere()
            };
            if !state.is_begun_by(worker)
                && state.assignee.is_some_and(is_wanted)
                && !self.leaving_disks.contains(&(state.file_id(), worker))
            {
                return Some(at);
            }
        }
        if may_steal { self.steal(worker) } else { None }
    }

    pub fn scanned(
        &mut self,
        worker: WorkerId,
        scanned: &Scanned,
        view: View,
        shares: &Shares,
        out: &mut Vec<Step>,
    ) {
        let at = self.position(scanned.split);
        if !self.scope.suits(scanned.split, scanned.keys_only) {
            return self.discard(worker, at, out);
        }
        if let Some(ordered_at) = self.end_scan(worker, at) {
            self.workers[worker].is_disk_full = false;
            let took = view.fleet.now() - ordered_at;
            let count = if self.live >= LARGE_CLUSTER_WORKERS_MIN { self.live as u32 } else { 8 };
            self.scan_time =
                Some(self.scan_time.map_or(took, |mean| (mean * (count - 1) + took) / count));
        }
        let state = &mut self.splits[at];
        self.workers[worker].has_key_test |= state.tests_keys;
        if !state.scanned_by.contains(&worker) {
            if state.scanned_by.is_empty() {
                self.scanned_splits += 1;
                self.key_tests_awaited =
                    self.key_tests_awaited.saturating_sub(state.tests_keys.into());
                self.scanned_bytes += state.bytes;
                self.downloaded_bytes += state.download_bytes;
            }
            state.scanned_by.push(worker);
            self.workers[worker].touched.insert(at);
            self.workers[worker].scanned_bytes +=
                split_bytes(view.tables[state.id.side], state.split) as f64;
        }
        self.end_race(worker, at, view, shares, out);
        self.list_sources(at, view, shares);
        if self.end_wait() {
            self.review_due_at = Duration::ZERO;
            self.review(view, shares, out);
        }
    }

    /// Whether any scan for the present pass is under way or done.
    pub fn has_begun(&self) -> bool {
        self.splits.iter().any(SplitState::is_begun)
    }

    pub fn is_scanning(&self, worker: WorkerId, id: SplitId) -> bool {
        self.splits[self.position(id)].scans.iter().any(|scan| scan.0 == worker)
    }

    /// The worker has neither a scan nor runs of this split.
    pub fn unscanned(&mut self, worker: WorkerId, id: SplitId) {
        self.unscan(worker, self.position(id));
    }

    /// The worker's copy of the file is of no use. Returns whether any other holder's may be.
    pub fn bar(&mut self, worker: WorkerId, id: SplitId, view: View) -> bool {
        let at = self.position(id);
        self.splits[at].barred.push(worker);
        self.workers[worker].touched.insert(at);
        self.splits[at].holders(view).next().is_some()
    }

    /// Forgets all that the worker had, since it is about to say what it has.
    pub fn forget(&mut self, worker: WorkerId) {
        self.workers[worker].was_drawn = false;
        self.workers[worker].has_key_test = false;
        (self.workers[worker].scanned_bytes, self.workers[worker].is_disk_full) = (0.0, false);
        for at in std::mem::take(&mut self.workers[worker].touched) {
            self.unscan(worker, at);
            self.splits[at].barred.retain(|&holder| holder != worker);
        }
    }

    /// Every worker has dropped its runs and sources.
    pub fn restart(&mut self) {
        self.scanners = Scanners::Assignees;
        for state in &mut self.splits {
            state.scans.clear();
            state.scanned_by.clear();
            state.sources.clear();
            state.sources_dropped = 0;
        }
        self.workers.values_mut().for_each(|sender| sender.scans = 0);
        (self.scanned_splits, self.scanned_bytes, self.downloaded_bytes) = (0, 0.0, 0.0);
        self.changed.clear();
    }

    fn unscan(&mut self, worker: WorkerId, at: usize) {
        self.end_scan(worker, at);
        let state = &mut self.splits[at];
        if state.scanned_by[..] == [worker] {
            self.scanned_splits -= 1;
            self.scanned_bytes -= state.bytes;
            self.downloaded_bytes -= state.download_bytes;
        }
        state.scanned_by.retain(|holder| *holder != worker);
    }

    fn end_scan(&mut self, worker: WorkerId, at: usize) -> Option<Duration> {
        let scans = &mut self.splits[at].scans;
        let (_, ordered_at) = scans.remove(scans.iter().position(|scan| scan.0 == worker)?);
        self.workers[worker].scans -= 1;
        Some(ordered_at)
    }

    pub fn is_scanned(&self) -> bool {
        self.scanned_splits == self.scope.splits()
    }

    pub fn scanned_fraction(&self) -> f64 {
        if self.is_scanned() { 1.0 } else { self.scanned_bytes / self.total_bytes }
    }

    /// What scans have yet to fetch from object storage, over the workers' inbound links.
    pub fn undownloaded_bytes(&self) -> f64 {
        if self.is_scanned() { 0.0 } else { self.object_bytes - self.downloaded_bytes }
    }

    pub fn scanned_bytes(&self, worker: WorkerId) -> u64 {
        self.workers[worker].scanned_bytes as u64
    }

    /// The part of the input that is in its largest split.
    pub fn largest_part(&self) -> f64 {
        self.splits.iter().map(|state| state.bytes).fold(0.0, f64::max) / self.total_bytes.max(1.0)
    }

    pub fn moves(&self) -> u64 {
        self.moves
    }

    /// The part of every task that this worker must send.
    pub fn part_served(&self, worker: WorkerId) -> f64 {
        self.workers[worker].load.max(0.0) / self.total_bytes.max(1.0)
    }

    /// The part of these splits that is assigned to the worker.
    pub fn part_assigned(&self, worker: WorkerId, side: Side, splits: Span) -> f64 {
        let states =
            &self.splits[self.first[side] + splits.start as usize..][..splits.len() as usize];
        let own = states.iter().filter(|state| state.assignee == Some(worker));
        own.map(|it| it.bytes).sum::<f64>() / states.iter().map(|it| it.bytes).sum::<f64>()
    }

    /// As many of these splits, from the first on, as are scanned.
    pub fn scanned_prefix(&self, side: Side, splits: Span) -> Span {
        let is_scanned = |&index: &u32| {
            !self.splits[self.position(SplitId { side, index })].scanned_by.is_empty()
        };
        Span::new(splits.start, splits.start + splits.iter().take_while(is_scanned).count() as u32)
    }

    pub fn has_scanned_all(&self, worker: WorkerId) -> bool {
        self.workers[worker].scans == 0 && self.workers[worker].queue.is_empty()
    }

    /// Whether some split is the worker's to serve, or has yet to be scanned by its successor.
    pub fn needs(&self, worker: WorkerId) -> bool {
        self.splits.iter().filter(|state| self.scope.has(state.id)).any(|state| {
            let is_ready = state.assignee.is_some_and(|it| state.scanned_by.contains(&it));
            state.assignee == Some(worker) || (!is_ready && state.scanned_by.contains(&worker))
        })
    }

    /// Whether every split has a live holder.
    pub fn are_available(&self) -> bool {
        self.splits_without_assignee == 0
    }

    /// The splits whose holders all seem lost, and not merely slow to be heard.
    pub fn missing(&self, view: View) -> impl Iterator<Item = SplitId> {
        let is_missing = move |state: &&SplitState| {
            state.assignee.is_none() && state.holders(view).all(|it| view.fleet.seems_lost(it))
        };
        let splits = if self.are_available() { &[] } else { &self.splits[..] };
        splits.iter().filter(is_missing).map(|state| state.id)
    }

    /// For each split that has just one holder that is not lost, that holder.
    pub fn only_holders(&self, view: View) -> impl Iterator<Item = WorkerId> {
        self.on_workers(view).filter_map(move |state| {
            let mut holders = state.holders(view).filter(|&it| !view.fleet.seems_lost(it));
            holders.next().filter(|_| holders.next().is_none())
        })
    }

    /// The splits of which each holder is among `workers`, or seems lost.
    pub fn only_with(&self, workers: &[WorkerId], view: View) -> impl Iterator<Item = SplitId> {
        let is_theirs = move |state: &&SplitState| {
            state.holders(view).all(|it| workers.contains(&it) || view.fleet.seems_lost(it))
        };
        self.on_workers(view).filter(is_theirs).map(|state| state.id)
    }

    /// Leaves out the splits in object storage, which any worker can read.
    fn on_workers(&self, view: View) -> impl Iterator<Item = &SplitState> {
        self.splits.iter().filter(move |it| !matches!(it.file(view).location, Location::Object(_)))
    }

    pub fn is_served(&self, split: SplitId, view: View) -> bool {
        self.splits[self.position(split)].scanned_by.iter().any(|&it| view.fleet.is_live(it))
    }

    /// Whether every split can be had from its assignee now.
    pub fn are_ready(&self) -> bool {
        self.splits
            .iter()
            .filter(|state| self.scope.has(state.id))
            .all(|state| state.assignee.is_some_and(|w| state.scanned_by.contains(&w)))
    }

    /// Each split's file, with its assignee if it has one.
    pub fn files<'a>(
        &self,
        view: View<'a>,
    ) -> impl Iterator<Item = (&'a TableFile, Option<WorkerId>)> {
        self.splits.iter().map(move |state| (state.file(view), state.assignee))
    }

    pub fn file<'a>(&self, id: SplitId, view: View<'a>) -> &'a TableFile {
        self.splits[self.position(id)].file(view)
    }

    fn position(&self, id: SplitId) -> usize {
        self.first[id.side] + id.index as usize
    }
}

impl SplitState {
    fn file<'a>(&self, view: View<'a>) -> &'a TableFile {
        &view.tables[self.id.side].files[self.split.file as usize]
    }

    fn holders<'a>(&'a self, view: View<'a>) -> impl Iterator<Item = WorkerId> {
        let holders = self.file(view).holders.iter().chain(&self.readers);
        holders.copied().filter(|holder| !self.barred.contains(holder))
    }

    fn is_begun(&self) -> bool {
        !self.scans.is_empty() || !self.scanned_by.is_empty()
    }

    fn is_begun_by(&self, worker: WorkerId) -> bool {
        self.scanned_by.contains(&worker) || self.scans.iter().any(|scan| scan.0 == worker)
    }
}
