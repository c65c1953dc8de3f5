//! Runs one join: takes each event to the part that it concerns, and has the parts decide in turn.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_ledger::{Entry, Segment};
use lazyjoin_model::{
    Bottleneck, Cover, Failure, JobId, JoinType, Location, Plan, Policy, Redundancy, ResourceUse,
    SegmentId, Span, SplitId, WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::Progress;
use lazyjoin_protocol::session::{
    Arrival, Heartbeat, JobEvent, JobOrder, Order, RetainedJob, Scanned, Task, Written,
};

use crate::accepted::AcceptedSegments;
use crate::assigner::Assigner;
use crate::interface::{Step, View};
use crate::measuring::update_forecast;
use crate::resource_use::ResourceLog;
use crate::senders::REVIEW_GAP_PER_SPLIT;
use crate::state::JoinState;
use crate::stragglers::Stragglers;
use crate::tasks::{OpenTask, TaskPhase};
use crate::{report, twins, uplinks};

/// A join with many splits and a long way to go gains nothing from a review at every tick.
const REVIEW_GAP_PART: f64 = 1.0 / 400.0;
/// A review takes a tenth of this for each open task. No more than a round is put between two for that.
const REVIEW_GAP_PER_TASK: Duration = Duration::from_micros(50);
/// A task that has outgrown both its estimate and an ordinary task by this much is cut anew.
const OUTGROWN: f64 = 3.0;
const WARNINGS_MAX: usize = 20;

/// The placement of one join. It is soft state, which a new leader rebuilds from the ledger and from
/// what the workers still have.
///
/// Call [`Schedule::adopt`] when a worker begins a session, [`Schedule::handle`] and its siblings with
/// the worker's events, and [`Schedule::review`] at each of the fleet's ticks. Carry out the steps of
/// each call before the next.
#[derive(Clone, Debug)]
pub struct Schedule {
    pub(crate) join: JoinState,
    assigner: Assigner,
    stragglers: Stragglers,
    accepted: AcceptedSegments,
    resource_log: ResourceLog,
    warnings: BTreeSet<String>,
    /// How many tasks were given up to be cut smaller.
    tasks_cut: u64,
    /// Until the first review, workers are only saying what they have.
    started_at: Option<Duration>,
    needs_missing_input: bool,
    is_outranked: bool,
    announced_at: Duration,
    review_due_at: Duration,
}

impl Schedule {
    /// Tasks are numbered from `first_serial`, and must not meet numbers used before.
    pub fn new(
        job: JobId,
        plan: &Plan,
        how: JoinType,
        policy: Policy,
        first_serial: u64,
        view: View,
    ) -> Schedule {
        Schedule {
            join: JoinState::new(job, plan, how, policy, first_serial, view),
            assigner: Assigner::default(),
            stragglers: Stragglers::default(),
            accepted: AcceptedSegments::default(),
            resource_log: ResourceLog::default(),
            warnings: BTreeSet::new(),
            tasks_cut: 0,
            started_at: None,
            needs_missing_input: false,
            is_outranked: false,
            announced_at: Duration::ZERO,
            review_due_at: Duration::ZERO,
        }
    }

    /// For a join whose twins would seldom write the same bytes.
    pub fn without_twins(mut self) -> Schedule {
        self.join.racks.may_have_twins = false;
        self
    }

    /// Looks at everything afresh.
    pub fn review(&mut self, view: View, out: &mut Vec<Step>) {
        let (now, splits) = (view.fleet.now(), view.ledger.extent().splits);
        if now < self.review_due_at {
            return;
        }
        let gap_seconds = (2 * REVIEW_GAP_PER_SPLIT * (splits.left + splits.right))
            .as_secs_f64()
            .min(self.join.forecast.seconds_left.max(0.0) * REVIEW_GAP_PART);
        let gap =
            (REVIEW_GAP_PER_TASK * self.join.tasks.counted_len() as u32).min(view.fleet.round());
        let gap = gap.max(Duration::from_secs_f64(gap_seconds));
        self.review_due_at = now + gap;
        self.started_at.get_or_insert(now);
        self.resource_log.note(view.fleet);
        // Every decision below rests on the speeds that this settles.
        self.join.shares.review(view.fleet);

        // A new pass drops all scans, so it comes before scans are ordered. Receivers then learn of
        // the sources before they are given any task.
        self.advance_pass(view, out);
        // A pass that fills the scratch is finished first, since the other join may need that room.
        self.join.shares.is_held =
            self.is_outranked && !self.join.passes.fills_scratch(&self.join.senders);
        if !self.is_giving_way() {
            self.join.review_senders(view, out);
            if !self.join.senders.is_scanned() {
                self.join.passes.note_scanning(now);
            }
        }
        self.announce(view, out);

        // Work is taken back by when the join should end, so that is worked out first.
        update_forecast(&mut self.join, view);
        self.cut_outgrown_tasks(out);
        self.stragglers.review(&mut self.join, view, out);
        self.accepted.review(&mut self.join, view, out);
        uplinks::review(&mut self.join, view, out);
        self.review_missing_input(view);

        // What was taken back is given out in the same review, so that no link idles for a tick.
        // It has changed the backlogs, so the forecast is made again.
        self.join.copies.review_within(
            view.fleet,
            view.roster,
            view.wait_max,
            &self.join.shares,
            out,
        );
        update_forecast(&mut self.join, view);
        self.assigner.assign_all(&mut self.join, view, out);
    }

    /// A worker has begun a session and has the job open, with this work retained from before.
    pub fn adopt(
        &mut self,
        worker: WorkerId,
        retained: Option<RetainedJob>,
        view: View,
        out: &mut Vec<Step>,
    ) {
        let join = &mut self.join;
        self.review_due_at = Duration::ZERO;
        join.senders.forget(worker);
        join.senders.end_replicas_on(worker, out);
        join.copies.forget(worker);
        join.copies.forget_holder(worker);
        self.accepted.unconfirmed_holders.remove(&worker);
        // It may have come back in another rack, or on another machine.
        self.accepted.recheck_all();
        join.receivers[worker].is_ready = false;
        for id in Vec::from_iter(join.tasks.of(worker).map(|open| open.task.id)) {
            join.forget_task(id, out);
        }
        join.order(worker, JobOrder::Pass(join.passes.span()), out);
        if self.started_at.is_some() {
            join.senders.note_newcomer(worker);
        }

        let Some(retained) = retained else { return };
        retained.scanned.iter().for_each(|scanned| self.note_scanned(worker, scanned, view, out));
        for &(task, written) in &retained.tasks {
            let is_in_reach = written.is_some() || self.join.passes.cover().encloses(task.cover);
            let is_known = self.join.tasks.get(task.id).is_some();
            if is_known || !is_in_reach || view.ledger.admits(task.id, task.cover).is_err() {
                self.join.order(worker, JobOrder::Release(task.id), out);
            } else {
                self.join.open_task(worker, task, view);
            }
        }
        // A written task may be accepted at once, which the ledger in `view` would not show. So
        // its rivals must all be open by then, to be revoked.
        for (Task { id, .. }, written) in retained.tasks {
            if let Some(written) = written.filter(|_| self.join.tasks.is_with(worker, id)) {
                self.written(id, written, view, out);
            }
        }
    }

    pub fn handle(&mut self, worker: WorkerId, event: JobEvent, view: View, out: &mut Vec<Step>) {
        let JoinState { senders, tasks, passes, receivers, .. } = &mut self.join;
        match event {
            JobEvent::Scanned(scanned) if senders.is_scanning(worker, scanned.split) => {
                self.scanned(worker, &scanned, view, out);
            }
            JobEvent::ScanFailed { split, pass, fault } if pass == passes.span() => {
                self.scan_failed(worker, split, fault, view, out);
            }
            JobEvent::ReadyForTask => receivers[worker].is_ready = true,
            JobEvent::Fetched(id) if tasks.is_with(worker, id) => {
                tasks.advance(id, TaskPhase::Joining, view.fleet.now());
            }
            JobEvent::Written(id, written) if tasks.is_with(worker, id) => {
                self.written(id, written, view, out)
            }
            JobEvent::TaskFailed(id, fault) if tasks.is_with(worker, id) => {
                self.task_failed(id, fault, view, out)
            }
            // The work was taken back while this was on its way.
            _ => {}
        }
        self.assign(worker, view, out);
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, view: View) {
        let join = &mut self.join;
        join.copies.hear(worker, heartbeat, view.fleet.now());
        for &Arrival { id, fraction: reported, .. } in &heartbeat.progress {
            let open = join.tasks.get_mut(id).filter(|open| open.worker == worker);
            if let Some(OpenTask { phase: TaskPhase::Fetching { fraction }, .. }) = open {
                *fraction = reported.clamp(0.0, 1.0);
            }
        }
        if heartbeat.traffic.iter().any(|(job, total)| *job == join.job && total.spilled_bytes > 0)
        {
            join.shares.note_memory_filled(view.fleet);
        }
    }

    /// The worker has ended a copy: of a new segment, of an accepted one, or of an input file.
    pub fn copied(
        &mut self,
        worker: WorkerId,
        id: SegmentId,
        result: Result<(), Fault>,
        view: View,
        out: &mut Vec<Step>,
    ) {
        let (join, is_copied) = (&mut self.join, result.is_ok());
        if result == Err(Fault::DiskFull) && join.copies.is_wanted(id) {
            join.senders.make_room(worker, view, out);
        }
        join.senders.note_replicated(worker, id, is_copied);
        let mut holders = join.copies.holders(id).to_vec();
        join.copies.finished(id, worker, result, view.fleet.now(), out);
        if let Some(&OpenTask { worker: writer, phase: TaskPhase::Copying(written), .. }) =
            join.tasks.get(id)
            && is_copied
        {
            holders.retain(|&holder| holder != worker);
            holders.push(worker);
            self.accept_or_copy(id, written, holders, view, out);
            self.assign(writer, view, out);
        } else if is_copied && view.ledger.segment(id).is_some() {
            self.accepted.recheck(id);
            out.push(Step::Enter(Entry::AddCopy(id, worker)));
        }
    }

    /// The worker does not have its copy of this segment.
    pub fn lost(&mut self, worker: WorkerId, id: SegmentId, view: View, out: &mut Vec<Step>) {
        if self.join.tasks.is_with(worker, id) {
            self.join.revoke(id, "its segment is lost", out);
        } else if view.ledger.segment(id).is_some_and(|accepted| accepted.is_held_by(worker)) {
            self.accepted.recheck(id);
            out.push(Step::Enter(Entry::DropCopy(id, worker)));
        }
    }

    /// Sets since when the worker is so slow to confirm its copies that they should be made again.
    pub fn set_unconfirmed(&mut self, worker: WorkerId, since: Option<Duration>) {
        match since {
            Some(since) => _ = self.accepted.unconfirmed_holders.entry(worker).or_insert(since),
            None => _ = self.accepted.unconfirmed_holders.remove(&worker),
        }
    }

    /// Sets the copies that slow disks would read back late, and that should therefore be made again.
    pub fn set_late_copies(&mut self, late: &BTreeSet<(WorkerId, SegmentId)>) {
        self.accepted.set_late_copies(late);
    }

    /// The worker is getting further with some question, so its confirmation may yet come.
    pub fn note_reading(&mut self, worker: WorkerId, now: Duration) {
        self.accepted.unconfirmed_holders.entry(worker).and_modify(|at| *at = now);
    }

    /// Another join has ended, and has left its scratch to this one.
    pub fn note_rival_ended(&mut self) {
        self.join.passes.note_scratch_freed();
    }

    /// Sets whether the join should leave the workers to a more urgent one, from the next review on.
    pub fn set_outranked(&mut self, is_outranked: bool) {
        if std::mem::replace(&mut self.is_outranked, is_outranked) != is_outranked {
            self.review_due_at = Duration::ZERO;
            self.join.senders.hasten_review();
        }
    }

    /// Sets whether an older or more urgent join that is short of scratch is using it.
    pub fn set_scratch_taken(&mut self, is_taken: bool) {
        self.join.passes.is_scratch_taken = is_taken;
    }

    fn advance_pass(&mut self, view: View, out: &mut Vec<Step>) {
        let JoinState { passes, sizes, senders, tasks, forecast, .. } = &mut self.join;
        let span_before = passes.span();
        if !passes.advance(sizes, senders, tasks, forecast.input_bytes, view) {
            return;
        }
        let (cover, join) = (passes.cover(), &mut self.join);
        join.revoke_all(
            |_, it| it.is_fetching() && !cover.encloses(it.task.cover),
            "the pass has moved",
            out,
        );
        if cover.partitions != span_before {
            join.senders.restart();
            out.push(Step::Broadcast(Order::Job(join.job, JobOrder::Pass(cover.partitions))));
        }
        join.senders.confine(join.passes.scope(view.ledger.extent()), out);
        self.warn("--scratch is short, so the input is scanned several times".into());
    }

    fn scanned(&mut self, worker: WorkerId, scanned: &Scanned, view: View, out: &mut Vec<Step>) {
        let was_scanned = self.join.senders.is_scanned();
        self.note_scanned(worker, scanned, view, out);
        if self.started_at.is_none() {
            return;
        }
        self.join.senders.dispatch(worker, view, &self.join.shares, out);
        let is_last = !was_scanned && self.join.senders.is_scanned();
        if self.join.senders.is_scanned() {
            self.join.shares.note_memory_filled(view.fleet);
        }
        // No task can be fetched until the last split is announced, and one that is fetched is not cut.
        if is_last {
            self.cut_outgrown_tasks(out);
        }
        // Each announcement goes to every worker, so they are spaced out.
        if is_last || view.fleet.now() >= self.announced_at + view.fleet.heartbeat_interval() / 4 {
            self.announce(view, out);
            self.assigner.assign_all(&mut self.join, view, out);
        }
    }

    fn note_scanned(
        &mut self,
        worker: WorkerId,
        scanned: &Scanned,
        view: View,
        out: &mut Vec<Step>,
    ) {
        let join = &mut self.join;
        if view.ledger.totals(scanned.split) != Some(scanned.totals) {
            out.push(Step::Enter(Entry::Totals(scanned.split, scanned.totals)));
        }
        if !scanned.keys_only {
            join.sizes.note(scanned);
        }
        if scanned.pass == join.passes.span() {
            join.senders.scanned(worker, scanned, view, &join.shares, out);
        }
    }

    /// The first announcement waits for the first review, since it must reach all who came before that.
    fn announce(&mut self, view: View, out: &mut Vec<Step>) {
        if self.started_at.is_some() {
            self.announced_at = view.fleet.now();
            self.join.senders.announce(out);
        }
    }

    /// A key can turn out to be hot after its partition was assigned.
    fn cut_outgrown_tasks(&mut self, out: &mut Vec<Step>) {
        let is_outgrown = |join: &JoinState, open: &OpenTask| {
            let expected = join.forecast.task_bytes.max(open.task.bytes as f64);
            open.is_fetching() && join.sizes.task_bytes(open.task.cover) > OUTGROWN * expected
        };
        self.tasks_cut += self.join.revoke_all(is_outgrown, "it has outgrown its estimate", out);
    }

    fn scan_failed(
        &mut self,
        worker: WorkerId,
        split: SplitId,
        fault: Fault,
        view: View,
        out: &mut Vec<Step>,
    ) {
        let join = &mut self.join;
        join.senders.unscanned(worker, split);
        if matches!(fault, Fault::Missing | Fault::Changed)
            && join.senders.has_replica(worker, split)
        {
            join.senders.end_replicas_on(worker, out);
            return join.back_off(worker, fault, view, out);
        }
        let location = &join.senders.file(split, view).location;
        let (file, address) = (location.to_string(), view.roster[worker].address.clone());
        match fault {
            Fault::Missing | Fault::Changed if matches!(location, Location::Object(_)) => {
                out.push(Step::Fail(Failure::ObjectChanged(file)));
            }
            Fault::FailsJob(failure) => out.push(Step::Fail(*failure)),
            Fault::Unfit(reason) => out.push(Step::Fail(Failure::UnfitValue { file, reason })),
            Fault::Predicate(reason) => {
                out.push(Step::Fail(Failure::BadRow { side: split.side, file, reason }));
            }
            Fault::Unreadable(reason) => {
                out.push(Step::Fail(Failure::BadFile { file, worker: address, reason }));
            }
            Fault::Missing | Fault::Changed | Fault::Escapes => {
                let warning = format!("`{file}` on {address} was not used: {fault}");
                if matches!(location, Location::Store(_)) {
                    // The worker reports the loss too, and may be given a sound copy later.
                    join.back_off(worker, fault, view, out);
                } else if !join.senders.bar(worker, split, view) {
                    out.push(Step::Fail(Failure::FileChanged { file, worker: address }));
                }
                self.warn(warning);
            }
            Fault::ScratchFull | Fault::DiskFull => {
                if join.senders.stop_scanning_everywhere(out) {
                    return;
                }
                let can_go_elsewhere =
                    fault == Fault::DiskFull && join.senders.note_full_disk(worker, split, view);
                if can_go_elsewhere || !join.passes.shrink(&join.sizes, view) {
                    join.back_off(worker, fault, view, out);
                }
            }
            _ => join.back_off(worker, fault, view, out),
        }
    }

    fn written(&mut self, id: SegmentId, written: Written, view: View, out: &mut Vec<Step>) {
        let open = *self.join.tasks.get(id).expect("the task is open");
        self.stragglers.note_written(&open, view.fleet.now());
        self.join.sizes.note_result(open.cost, written.stats.bytes);
        self.join.tasks.advance(id, TaskPhase::Copying(written), view.fleet.now());
        let is_uploaded = view.ledger.redundancy() == Redundancy::ObjectStore;
        let holders = if is_uploaded { vec![] } else { vec![open.worker] };
        twins::note_written(&mut self.join, &written);
        match open.task.twin {
            None => self.accept_or_copy(id, written, holders, view, out),
            // A new leader has yet to hear what the twin's worker has.
            Some(_) if self.started_at.is_none() => {}
            Some(_) => twins::settle(id, &mut self.join, view, out),
        }
    }

    /// Accepts a task's segment if `holders` are enough, and starts as many copies of its writer's
    /// segments as that worker may now send.
    fn accept_or_copy(
        &mut self,
        id: SegmentId,
        written: Written,
        holders: Vec<WorkerId>,
        view: View,
        out: &mut Vec<Step>,
    ) {
        let (join, redundancy) = (&mut self.join, view.ledger.redundancy());
        let OpenTask { worker: writer, task: Task { cover, .. }, .. } =
            *join.tasks.get(id).expect("the task is open");
        if view.roster.spreads(redundancy, holders.iter().copied()) {
            join.tasks
                .rivals(id)
                .into_iter()
                .for_each(|it| join.revoke(it, "a rival has finished", out));
            join.tasks.remove(id);
            join.tasks.unassigned_mut().remove(cover);
            if !join.tasks.has_speculative_tasks() {
                self.stragglers.shorten_timeouts();
            }
            self.accepted.recheck(id);
            join.order(writer, JobOrder::Release(id), out);
            let Written { stats, input_checksums, matched_rows, classes, .. } = written;
            out.push(Step::Enter(Entry::Accept(
                Segment { id, cover, stats, input_checksums, matched_rows, classes },
                holders,
            )));
        } else {
            join.copies.want(id, written.stats, redundancy, holders);
        }
        // Accepted segments go first. New ones would take each turn before any review saw it free, and a
        // worker that is leaving would wait for its segments until the join ended.
        if join.forecast.repair_bytes[writer] > 0.0 {
            for &id in &self.accepted.owed[writer] {
                join.copies.place(id, view.fleet, view.roster, &join.shares, out);
            }
        }
        for open in
            join.tasks.of(writer).filter(|open| open.is_written() && self.started_at.is_some())
        {
            join.copies.place(open.task.id, view.fleet, view.roster, &join.shares, out);
        }
    }

    fn task_failed(&mut self, id: SegmentId, fault: Fault, view: View, out: &mut Vec<Step>) {
        let OpenTask { worker, task: Task { cover, .. }, .. } = self.join.forget_task(id, out);
        if fault == Fault::DiskFull {
            self.join.senders.make_room(worker, view, out);
        } else if fault == Fault::ScratchFull {
            self.join.sizes.note_failed(cover);
        }
        match fault {
            Fault::TooLarge { rows } => {
                self.tasks_cut += 1;
                let is_same = |_: &_, it: &OpenTask| !it.is_written() && it.task.cover == cover;
                self.join.revoke_all(is_same, "its cells have proved too large", out);
                self.join.sizes.note_too_large(cover, rows);
                if self.started_at.is_some() {
                    self.assigner.assign_all(&mut self.join, view, out);
                }
            }
            Fault::FailsJob(failure) => out.push(Step::Fail(*failure)),
            Fault::Unreadable(reason) => out.push(Step::Fail(Failure::BadJoin(reason))),
            _ => self.join.back_off(worker, fault, view, out),
        }
    }

    fn assign(&mut self, worker: WorkerId, view: View, out: &mut Vec<Step>) {
        if self.started_at.is_some() {
            self.assigner.assign(worker, &mut self.join, view, out);
        }
    }

    fn warn(&mut self, warning: String) {
        if self.warnings.len() < WARNINGS_MAX {
            self.warnings.insert(warning);
        }
    }
}

/// What the leader may ask.
impl Schedule {
    pub fn progress(&self, view: View) -> Progress {
        let mut progress = report::progress(&self.join, self.started_at.is_some(), view);
        progress.warnings.splice(..0, self.warnings(view));
        if self.is_held() {
            progress.time_left = None;
            progress.warnings.push("the join is held back while a more urgent one runs".into());
        }
        progress
    }

    pub fn warnings(&self, view: View) -> Vec<String> {
        let slow_workers = self.resource_log.warnings(view).into_iter().take(WARNINGS_MAX);
        self.warnings.iter().cloned().chain(slow_workers).collect()
    }

    pub fn resource_use(&self) -> ResourceUse {
        self.resource_log.means()
    }

    pub fn bottleneck(&self) -> Option<Bottleneck> {
        self.resource_log.bottleneck()
    }

    /// The size that the whole result is expected to have.
    pub fn result_bytes(&self) -> u64 {
        (self.join.forecast.input_bytes * self.join.result_ratio()) as u64
    }

    /// The seconds until the last copy, and the bytes of the result that have yet to be copied. Nothing is
    /// known before the first review, or while the join waits for another.
    pub fn work_left(&self) -> Option<(f64, f64)> {
        let forecast = &self.join.forecast;
        (self.started_at.is_some() && !self.is_held() && !self.is_giving_way())
            .then_some((forecast.end_seconds, forecast.uncopied_bytes))
    }

    /// How long the scan will take at its pace so far. The forecast knows only what crosses links.
    pub fn scan_seconds_left(&self, now: Duration) -> f64 {
        let seconds = self.started_at.map_or(0.0, |at| (now - at).as_secs_f64());
        match self.join.senders.scanned_fraction() {
            part if part > 0.0 => seconds * (1.0 - part).max(0.0) / part,
            _ => f64::INFINITY,
        }
    }

    /// Why the job may be making no progress. It names files and machines.
    pub fn obstacles(&self, view: View) -> Vec<String> {
        report::obstacles(&self.join, &self.accepted.unconfirmed_holders, view)
    }

    /// Counts the progress that neither the ledger nor the steps show, and which can come only so
    /// often: work given up to be cut smaller, and each further pass scanned.
    pub fn milestones(&self) -> u64 {
        self.tasks_cut + self.join.passes.milestones
    }

    /// For each partition that is too large for one task, its part of the input.
    pub fn hot_partitions(&self, view: View) -> Vec<f64> {
        report::hot_partitions(&self.join, view)
    }

    /// How many tasks, copies and splits were taken from one worker and given to another.
    pub fn moves(&self) -> u64 {
        self.stragglers.moves + self.join.senders.moves()
    }

    pub fn scanned_bytes(&self, worker: WorkerId) -> u64 {
        self.join.senders.scanned_bytes(worker)
    }

    /// The cells of a task, while it is open.
    pub fn cover_of(&self, task: SegmentId) -> Option<Cover> {
        self.join.tasks.get(task).map(|open| open.task.cover)
    }

    /// Whether this worker is fetching the task, as opposed to a copy of its segment.
    pub fn is_with(&self, worker: WorkerId, task: SegmentId) -> bool {
        self.join.tasks.is_with(worker, task)
    }

    /// Whether a copy of this segment, or this temporary replica of an input file, is of use.
    pub fn wants_copy(&self, id: SegmentId) -> bool {
        self.join.copies.is_wanted(id) || self.join.senders.is_travelling(id)
    }

    /// Whether no live worker has the split's rows to serve.
    pub fn awaits_scan(&self, split: SplitId, view: View) -> bool {
        !self.join.senders.is_served(split, view)
    }

    /// Whether every input file has a live holder.
    pub fn has_all_inputs(&self) -> bool {
        self.join.senders.are_available()
    }

    /// Whether the join is sure to need a split that has no live holder.
    pub fn needs_missing_input(&self) -> bool {
        self.needs_missing_input
    }

    /// The workers that have the only copy of some input file that is not lost.
    pub fn only_holders(&self, view: View) -> BTreeSet<WorkerId> {
        self.join.senders.only_holders(view).collect()
    }

    /// A split that the join is sure to need, and that only these workers have, or ones that seem lost.
    /// The one that was found `before` is still needed, since they have sent nothing meanwhile.
    pub fn needed_from(
        &self,
        workers: &[WorkerId],
        before: Option<SplitId>,
        view: View,
    ) -> Option<SplitId> {
        let mut theirs = self.join.senders.only_with(workers, view);
        theirs.find(|&split| Some(split) == before || self.is_needed(split, workers, view))
    }

    /// What was proved holds until every split has a holder again.
    fn review_missing_input(&mut self, view: View) {
        let is_needed = |split| self.needs_missing_input || self.is_needed(split, &[], view);
        // While it gives way, it does not look for holders.
        self.needs_missing_input =
            !self.is_giving_way() && self.join.senders.missing(view).any(is_needed);
    }

    /// An open task may already have the rows of a split, so its cells prove nothing unless that split
    /// was never scanned. The tasks of the `useless` workers do not count.
    fn is_needed(&self, split: SplitId, useless: &[WorkerId], view: View) -> bool {
        let (tasks, mut cells) = (&self.join.tasks, view.ledger.extent().whole());
        cells.splits[split.side] = Span::single(split.index);
        let counts =
            |it: &&OpenTask| view.fleet.is_live(it.worker) && !useless.contains(&it.worker);
        let is_untaken = |free| !tasks.all().filter(counts).any(|it| it.task.cover.overlaps(free));
        let theirs = useless.iter().flat_map(|&worker| tasks.of(worker)).map(|it| it.task.cover);
        let mut free =
            tasks.unassigned().within(cells).chain(theirs.filter(|it| it.overlaps(cells)));
        view.ledger.totals(split).is_none() || free.any(is_untaken)
    }

    /// Whether the worker has an open task that it had already fetched at that time.
    pub fn has_task_fetched_by(&self, worker: WorkerId, at: Duration) -> bool {
        self.join.tasks.of(worker).any(|open| !open.is_fetching() && open.phase_since <= at)
    }

    pub fn awaits_copy_at(&self, worker: WorkerId) -> bool {
        self.join.copies.attempts().any(|(_, attempt)| attempt.to == worker)
    }

    /// Whether any segment is waiting for a copy.
    pub fn is_copying(&self) -> bool {
        self.join.copies.wanted().len() > 0
    }

    /// Whether other joins that are short of scratch should wait for this one.
    pub fn is_worth_waiting_for(&self, now: Duration) -> bool {
        !self.is_held() && self.join.passes.is_worth_waiting_for(&self.join.senders, now)
    }

    /// Whether it begins no work, because a more urgent join has the workers.
    pub fn is_held(&self) -> bool {
        self.join.shares.is_held
    }

    /// Whether it has work for at least half of the workers, or is only just starting.
    pub fn wants_most_workers(&self, view: View) -> bool {
        let JoinState { tasks, senders, .. } = &self.join;
        let is_busy =
            |&it: &WorkerId| !senders.has_scanned_all(it) || tasks.of(it).next().is_some();
        let is_shuffling = senders.is_scanned() && !tasks.unassigned().is_empty();
        self.started_at.is_none()
            || is_shuffling
            || 2 * view.fleet.live().filter(is_busy).count() >= view.fleet.live().count()
    }

    /// How much of the input is scanned. It falls when a worker is lost with its runs.
    pub fn scanned_fraction(&self) -> f64 {
        self.join.senders.scanned_fraction()
    }

    /// About how long an ordinary task takes, from its first pull to its copy.
    pub fn task_time(&self) -> Duration {
        let forecast = &self.join.forecast;
        Duration::try_from_secs_f64(forecast.seconds_to_redo(forecast.task_bytes))
            .unwrap_or_default()
    }

    /// Whether it puts off its next pass, because another join has the scratch.
    pub fn is_giving_way(&self) -> bool {
        self.join.passes.is_giving_way(&self.join.senders)
    }

    /// Whether the join would lose work or wait if this worker, which is leaving, went now. Until
    /// then it goes on serving, while the other holders of its files scan them again and its accepted
    /// segments get another copy.
    pub fn needs(&self, worker: WorkerId, view: View) -> bool {
        let JoinState { tasks, copies, senders, .. } = &self.join;
        let has_tasks = tasks.of(worker).any(|open| !tasks.is_speculative(open.task.id));
        if !view.fleet.is_live(worker) {
            return has_tasks;
        }
        let staying = view.fleet.live().filter(|&other| !view.fleet.is_leaving(other));
        let can_hand_over = view.roster.spreads(view.ledger.redundancy(), staying);
        let mut short = copies.wanted().filter_map(|id| view.ledger.segment(id));
        can_hand_over
            && (has_tasks || senders.needs(worker) || short.any(|it| it.is_held_by(worker)))
    }
}
