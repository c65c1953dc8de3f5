//! One join's placement: its state, and what each event does to it.
//!
//! The decisions themselves are beside this file: `binding` gives out claims, `stragglers` takes
//! them back, `upkeep` keeps accepted segments on two holders, and `window` copes with scarce
//! scratch.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_ledger::{Entry, Segment};
use lazyjoin_model::{
    Failure, How, JobId, Location, Plan, Policy, Redundancy, SegmentId, Sides, SplitId, Table,
    WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{
    Claim, Heartbeat, JobEvent, JobHoldings, JobOrder, Order, Scanned, Written,
};

use crate::claims::{Claims, Open, Stage};
use crate::homes::Homes;
use crate::outlook::Outlook;
use crate::senders::{Senders, split_bytes};
use crate::sizes::Sizes;
use crate::stragglers::Doubts;
use crate::unclaimed::Unclaimed;
use crate::upkeep::Upkeep;
use crate::window::Window;
use crate::{ByWorker, Copies, Shares, Step, View};

/// A join with many splits and a long way to go gains nothing from a review at every tick.
const REVIEW_GAP_PER_SPLIT_SECONDS: f64 = 30e-6;
const REVIEW_GAP_PART: f64 = 1.0 / 400.0;

#[derive(Clone, Debug)]
pub struct Schedule {
    pub(crate) job: JobId,
    pub(crate) shares: Shares,
    pub(crate) sizes: Sizes,
    pub(crate) senders: Senders,
    pub(crate) claims: Claims,
    pub(crate) copies: Copies,
    pub(crate) homes: Homes,
    pub(crate) receivers: ByWorker<Receiver>,
    pub(crate) outlook: Outlook,
    pub(crate) doubts: Doubts,
    pub(crate) upkeep: Upkeep,
    pub(crate) window: Window,
    /// The hot partitions that still have unclaimed cells, the largest last.
    pub(crate) hot: Vec<u32>,
    pub(crate) next_serial: u64,
    pub(crate) moves: u64,
    pub(crate) milestones: u64,
    pub(crate) warnings: BTreeSet<String>,
    /// How many workers a warning has named as sharing an uplink.
    pub(crate) named_sharing: usize,
    /// Until the first review, workers are only saying what they hold.
    pub(crate) is_started: bool,
    announced_at: Duration,
    review_due_at: Duration,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Receiver {
    pub hungry: bool,
    /// Whether it cannot reach any holder of some split, or holds up the rest by trying one in vain.
    pub cut_off: bool,
    /// The claims that it has, and that it has finished, which is what a fixed share counts.
    pub bound_bytes: f64,
    pub wrote_at: Duration,
    /// The seconds that its joins have taken, and their cost.
    pub joined: (f64, f64),
    pub slow_since: Option<Duration>,
    /// Its inbound link is left idle until then, for the sake of what it sends.
    pub rests_until: Duration,
    /// When claims were last taken from it for being slow, and how long it may keep one on trial.
    pub relieved_at: Duration,
    pub probed_until: Duration,
    struck_at: Option<Duration>,
}

impl Schedule {
    /// Claims are numbered from `first_serial`, and must not meet numbers used before.
    pub fn new(
        job: JobId,
        plan: &Plan,
        how: How,
        policy: Policy,
        first_serial: u64,
        view: View,
    ) -> Schedule {
        let tables: Sides<&Table> = view.tables;
        let bytes = Sides::from_fn(|side| {
            let part = plan.estimates[side].column_part();
            let shipped = |&split| (split_bytes(tables[side], split) as f64 * part).ceil() as u64;
            plan.splits[side].iter().map(shipped).collect()
        });
        Schedule {
            job,
            shares: Shares::new(policy),
            sizes: Sizes::new(plan, bytes),
            senders: Senders::new(job, plan, tables),
            claims: Claims::new(Unclaimed::new(plan, view.ledger.uncovered())),
            copies: Copies::default(),
            homes: Homes::new(plan),
            receivers: ByWorker::default(),
            outlook: Outlook::new(plan.estimates.bytes()),
            doubts: Doubts::default(),
            upkeep: Upkeep::default(),
            window: Window::new(plan.extent(), how),
            hot: Vec::new(),
            next_serial: first_serial,
            moves: 0,
            milestones: 0,
            warnings: BTreeSet::new(),
            named_sharing: 0,
            is_started: false,
            announced_at: Duration::ZERO,
            review_due_at: Duration::ZERO,
        }
    }

    /// Looks at everything afresh. It is due with each of the fleet's ticks.
    pub fn review(&mut self, view: View, out: &mut Vec<Step>) {
        if view.fleet.now() < self.review_due_at {
            return;
        }
        let splits = view.ledger.extent().splits;
        let gap_seconds = (f64::from(splits.left + splits.right) * REVIEW_GAP_PER_SPLIT_SECONDS)
            .min(self.outlook.seconds_left.max(0.0) * REVIEW_GAP_PART);
        self.review_due_at = view.fleet.now() + Duration::from_secs_f64(gap_seconds);
        self.is_started = true;
        // Every decision below rests on the speeds that this settles.
        self.shares.review(view.fleet);

        // A slide drops all scans and a loan adds a holder, so both come before scans are ordered.
        // Receivers then learn of the sources before they are given any claim.
        self.slide_window(view, out);
        if !self.is_giving_way() {
            self.lend(view, out);
            self.senders.review(view, &self.shares, out);
            self.time_scan(view.fleet.now());
        }
        self.announce(view, out);

        // Work is taken back by when the job should end, so that is worked out first.
        self.foresee(view);
        self.relieve_leavers(view, out);
        self.revoke_from_the_retired(view, out);
        self.unstick(view, out);
        self.keep_up(view, out);
        self.name_causes(view);

        // What was taken back is given out in the same review, so that no link idles for a tick.
        // It has changed the backlogs, and which homes are open, so the outlook is made afresh.
        self.copies.review(view.fleet, view.roster, &self.shares, out);
        self.foresee(view);
        self.bind_all(view, out);
    }

    /// A worker has begun a session and has the job open, with these holdings from before.
    pub fn adopt(
        &mut self,
        worker: WorkerId,
        holdings: Option<JobHoldings>,
        view: View,
        out: &mut Vec<Step>,
    ) {
        self.review_due_at = Duration::ZERO;
        self.senders.forget(worker);
        self.senders.recall_loans(worker, out);
        self.copies.forget(worker);
        self.upkeep.trust(worker);
        self.receivers[worker].hungry = false;
        for id in Vec::from_iter(self.claims.of(worker).map(|open| open.claim.id)) {
            self.drop_claim(id, out);
        }
        self.order(worker, JobOrder::Window(self.window.span()), out);
        if self.is_started {
            self.senders.note_newcomer(worker);
        }

        let Some(holdings) = holdings else { return };
        for scanned in &holdings.scanned {
            self.scanned(worker, scanned, view, out);
        }
        for &(claim, written) in &holdings.claims {
            let is_in_reach = written.is_some() || self.window.cover.encloses(claim.cover);
            let is_known = self.claims.get(claim.id).is_some();
            if is_known || !is_in_reach || view.ledger.admits(claim.id, claim.cover).is_err() {
                self.order(worker, JobOrder::Release(claim.id), out);
            } else {
                self.open_claim(worker, claim, view);
            }
        }
        // A written claim may be accepted at once, which the ledger in `view` would not show. So
        // its rivals must all be open by then, to be revoked.
        for (Claim { id, .. }, written) in holdings.claims {
            if let Some(written) = written.filter(|_| self.claims.is_with(worker, id)) {
                self.written(id, written, view, out);
            }
        }
    }

    pub fn handle(&mut self, worker: WorkerId, event: JobEvent, view: View, out: &mut Vec<Step>) {
        match event {
            JobEvent::Scanned(scanned) if self.senders.is_scanning(worker, scanned.split) => {
                let was_scanned = self.senders.is_scanned();
                self.scanned(worker, &scanned, view, out);
                self.after_scan(worker, !was_scanned && self.senders.is_scanned(), view, out);
            }
            JobEvent::ScanFailed { split, window, fault } if window == self.window.span() => {
                self.scan_failed(worker, split, fault, view, out);
            }
            JobEvent::Hungry => self.receivers[worker].hungry = true,
            JobEvent::Fetched(id) if self.claims.is_with(worker, id) => {
                self.advance(id, Stage::Joining, view);
            }
            JobEvent::Written(id, written) if self.claims.is_with(worker, id) => {
                self.written(id, written, view, out);
            }
            JobEvent::ClaimFailed(id, fault) if self.claims.is_with(worker, id) => {
                self.claim_failed(id, fault, view, out);
            }
            // The work was taken back while this was on its way.
            _ => {}
        }
        self.offer(worker, view, out);
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, view: View) {
        self.copies.hear(worker, heartbeat, view.fleet.now());
        for &(id, reported) in &heartbeat.progress {
            let open = self.claims.get_mut(id).filter(|open| open.worker == worker);
            if let Some(Open { stage: Stage::Fetching { fraction }, .. }) = open {
                *fraction = reported.clamp(0.0, 1.0);
            }
        }
        if heartbeat.traffic.iter().any(|(job, total)| *job == self.job && total.spilled_bytes > 0)
        {
            self.shares.memory_filled(view.fleet);
        }
    }

    pub fn copied(
        &mut self,
        worker: WorkerId,
        id: SegmentId,
        result: Result<(), Fault>,
        view: View,
        out: &mut Vec<Step>,
    ) {
        self.senders.copied(worker, id, result.is_ok());
        let writer = self.claims.get(id).filter(|open| open.is_written()).map(|open| open.worker);
        let is_apart = |writer| view.roster.spreads(view.ledger.redundancy(), [writer, worker]);
        let is_copied = result.is_ok();
        if is_copied && !writer.is_none_or(is_apart) {
            return;
        }
        self.copies.finished(id, worker, result, view.fleet.now(), out);
        if is_copied && let Some(writer) = writer {
            self.accept(id, vec![writer, worker], out);
            self.send_on(writer, view, out);
            self.offer(writer, view, out);
        } else if is_copied && view.ledger.segment(id).is_some() {
            self.upkeep.recheck();
            out.push(Step::Enter(Entry::AddCopy(id, worker)));
        }
    }

    /// Starts as many copies of the worker's segments as it may now send.
    fn send_on(&mut self, writer: WorkerId, view: View, out: &mut Vec<Step>) {
        for open in self.claims.of(writer).filter(|open| open.is_written() && self.is_started) {
            self.copies.place(open.claim.id, view.fleet, view.roster, &self.shares, out);
        }
    }

    /// The worker does not have its copy of this segment.
    pub fn lost(&mut self, worker: WorkerId, id: SegmentId, view: View, out: &mut Vec<Step>) {
        if self.claims.is_with(worker, id) {
            self.revoke(id, "its segment is lost", out);
        } else if view.ledger.segment(id).is_some_and(|accepted| accepted.is_held_by(worker)) {
            self.upkeep.recheck();
            out.push(Step::Enter(Entry::DropCopy(id, worker)));
        }
    }

    fn scanned(&mut self, worker: WorkerId, scanned: &Scanned, view: View, out: &mut Vec<Step>) {
        if view.ledger.totals(scanned.split) != Some(scanned.totals) {
            out.push(Step::Enter(Entry::Totals(scanned.split, scanned.totals)));
        }
        if !scanned.keys_only {
            self.sizes.note(scanned);
        }
        if scanned.window == self.window.span() {
            self.senders.scanned(worker, scanned, view, &self.shares, out);
        }
    }

    fn after_scan(&mut self, worker: WorkerId, is_last: bool, view: View, out: &mut Vec<Step>) {
        if !self.is_started {
            return;
        }
        self.senders.dispatch(worker, view, &self.shares, out);
        // Each announcement goes to every worker, so they are spaced out.
        let is_due = view.fleet.now() >= self.announced_at + view.fleet.pace() / 4;
        if self.senders.is_scanned() {
            self.shares.memory_filled(view.fleet);
        }
        // No claim can be fetched until this is announced, and one that is fetched is not cut.
        if is_last {
            self.recut_outgrown(out);
        }
        if is_due || is_last {
            self.announce(view, out);
            self.bind_all(view, out);
        }
    }

    fn lend(&mut self, view: View, out: &mut Vec<Step>) {
        let claims = self.outlook.input_bytes / self.outlook.claim_bytes.max(1.0);
        let name = || {
            self.next_serial += 1;
            SegmentId { job: self.job, serial: self.next_serial - 1 }
        };
        let left = (self.outlook.unfetched_bytes / self.outlook.input_bytes).min(1.0);
        self.senders.lend((claims, left), name, view, &self.shares, out);
    }

    fn announce(&mut self, view: View, out: &mut Vec<Step>) {
        self.announced_at = view.fleet.now();
        self.senders.announce(out);
    }

    fn scan_failed(
        &mut self,
        worker: WorkerId,
        split: SplitId,
        fault: Fault,
        view: View,
        out: &mut Vec<Step>,
    ) {
        self.senders.unscanned(worker, split);
        if self.senders.has_borrowed(worker, split) {
            self.senders.recall_loans(worker, out);
            return self.strike(worker, fault, view, out);
        }
        let location = &self.senders.file(split, view).location;
        let (file, address) = (location.to_string(), view.roster[worker].address.clone());
        match fault {
            Fault::Missing | Fault::Changed if matches!(location, Location::Object(_)) => {
                out.push(Step::Fail(Failure::ObjectChanged(file)));
            }
            Fault::Predicate(reason) => {
                out.push(Step::Fail(Failure::BadRow { side: split.side, file, reason }));
            }
            Fault::Unreadable(reason) => {
                out.push(Step::Fail(Failure::BadFile { file, worker: address, reason }));
            }
            Fault::Missing | Fault::Changed | Fault::Escapes => {
                self.warn(format!("`{file}` on {address} was not used: {fault}"));
                if matches!(location, Location::Store(_)) {
                    // The worker reports the loss too, and may be given a sound copy later.
                    self.strike(worker, fault, view, out);
                } else if !self.senders.bar(worker, split, view) {
                    out.push(Step::Fail(Failure::FileChanged { file, worker: address }));
                }
            }
            Fault::ScratchFull | Fault::DiskFull => {
                let can_go_elsewhere = self.senders.has_other_holder(worker, split, view);
                if (fault == Fault::DiskFull && can_go_elsewhere) || !self.narrow_window(view) {
                    self.strike(worker, fault, view, out);
                }
            }
            _ => self.strike(worker, fault, view, out),
        }
    }

    fn advance(&mut self, id: SegmentId, stage: Stage, view: View) {
        let open = self.claims.get_mut(id).expect("the claim is open");
        (open.stage, open.stage_since) = (stage, view.fleet.now());
    }

    fn written(&mut self, id: SegmentId, written: Written, view: View, out: &mut Vec<Step>) {
        let open = *self.claims.get(id).expect("the claim is open");
        let (now, redundancy) = (view.fleet.now(), view.ledger.redundancy());
        if open.stage == Stage::Joining {
            let began_at = open.stage_since.max(self.receivers[open.worker].wrote_at);
            self.doubts.note_join(now - began_at);
            let joined = &mut self.receivers[open.worker].joined;
            *joined = (joined.0 + (now - began_at).as_secs_f64(), joined.1 + open.cost);
        }
        self.receivers[open.worker].wrote_at = now;
        self.outlook.note_result(open.cost, written.facts.bytes);
        self.advance(id, Stage::Copying(written), view);
        if redundancy == Redundancy::ObjectStore {
            return self.accept(id, Vec::new(), out);
        }
        if view.roster.spreads(redundancy, [open.worker]) {
            return self.accept(id, vec![open.worker], out);
        }
        self.copies.want(id, written.facts, redundancy, vec![open.worker]);
        self.send_on(open.worker, view, out);
    }

    fn claim_failed(&mut self, id: SegmentId, fault: Fault, view: View, out: &mut Vec<Step>) {
        let open = self.drop_claim(id, out);
        match fault {
            Fault::TooLarge { rows } => {
                self.milestones += 1;
                let is_doomed = |it: &&Open| !it.is_written() && it.claim.cover == open.claim.cover;
                for rival in
                    Vec::from_iter(self.claims.all().filter(is_doomed).map(|it| it.claim.id))
                {
                    self.revoke(rival, "its cells have proved too large", out);
                }
                self.sizes.note_too_large(open.claim.cover, rows);
                self.bind_all(view, out);
            }
            Fault::Unreadable(reason) => out.push(Step::Fail(Failure::BadJoin(reason))),
            _ => self.strike(open.worker, fault, view, out),
        }
    }

    fn accept(&mut self, id: SegmentId, holders: Vec<WorkerId>, out: &mut Vec<Step>) {
        for rival in self.claims.rivals(id) {
            self.revoke(rival, "a rival has finished", out);
        }
        let open = self.claims.remove(id);
        let Stage::Copying(Written { facts, intake }) = open.stage else {
            unreachable!("only a written claim has copies")
        };
        if !self.claims.has_spares() {
            self.doubts.forgive();
        }
        let cover = open.claim.cover;
        self.claims.unclaimed_mut().remove(cover);
        self.upkeep.note_accepted(&holders);
        self.order(open.worker, JobOrder::Release(id), out);
        out.push(Step::Enter(Entry::Accept(Segment { id, cover, facts, intake }, holders)));
    }

    pub(crate) fn revoke(&mut self, id: SegmentId, reason: &str, out: &mut Vec<Step>) {
        let open = self.drop_claim(id, out);
        tracing::debug!(%open.worker, cover = ?open.claim.cover, ?open.stage, reason, "revoked");
        self.order(open.worker, JobOrder::Release(id), out);
    }

    fn drop_claim(&mut self, id: SegmentId, out: &mut Vec<Step>) -> Open {
        self.copies.end(id, None, out);
        let open = self.claims.remove(id);
        self.receivers[open.worker].bound_bytes -= open.cost;
        open
    }

    pub(crate) fn offer(&mut self, worker: WorkerId, view: View, out: &mut Vec<Step>) {
        if self.is_started {
            self.bind_home(worker, view, out);
            self.bind(worker, view, out);
        }
    }

    pub(crate) fn strike(
        &mut self,
        worker: WorkerId,
        reason: impl ToString,
        view: View,
        out: &mut Vec<Step>,
    ) {
        self.receivers[worker].struck_at = Some(view.fleet.now());
        out.push(Step::Strike(worker, reason.to_string()));
    }

    /// Unlike the fleet, this knows of a strike that is still queued. Without that, cells would go
    /// straight back to the worker that they were taken from.
    pub(crate) fn takes_work(&self, worker: WorkerId, view: View) -> bool {
        view.fleet.takes_work(worker) && self.receivers[worker].struck_at != Some(view.fleet.now())
    }

    pub(crate) fn order(&self, worker: WorkerId, order: JobOrder, out: &mut Vec<Step>) {
        out.push(Step::Order(worker, Order::Job(self.job, order)));
    }

    pub(crate) fn warn(&mut self, warning: String) {
        const WARNINGS_MAX: usize = 20;
        if self.warnings.len() < WARNINGS_MAX {
            self.warnings.insert(warning);
        }
    }
}
