//! Where second copies go: of new segments, and of those that have lost a holder.
//!
//! Copies are about half of all traffic, and each can go to any of its holder's [`Partners`]. So
//! they are what evens out the links. They are placed late too: a worker sends only a few at a time,
//! and each goes to the partner that then would be the first to have received all that is on its way
//! to it. Every link so has about as much to come as any other, and all of them end together. Where the
//! rule allows both copies in one rack, a scarce uplink is crossed only for want of a target inside it.
//!
//! No worker is ruled out while it is the best that is left. A sound target comes before one that is slow or has
//! failed, and those before one that spoils its copies. A holder that has failed to send comes after the others.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use lazyjoin_model::{
    Address, Direction, FileStats, Location, Partners, Redundancy, Roster, SegmentId, Site,
    WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Arrival, Heartbeat, Need, Order};

use crate::by_worker::ByWorker;
use crate::costs::cheapest;
use crate::fleet::{Fleet, STUCK_AFTER, SUSPECTED_AFTER};
use crate::interface::{Step, View};
use crate::resources::{BACKLOG_FLOWS, CRAWLING, FLOWS_PER_LINK, SLOW};
use crate::shares::Shares;

/// After this many failures, the source is more likely at fault than all of the targets.
const FAILURES_MAX: usize = 3;
/// A link is shared equally among its flows, and a join keeps about a dozen on each. So this many give a
/// retirement over half of a link, and leave none of it idle. See `journal/bug-k26-late-retirements.md`.
pub const RETIRING_FLOWS_PER_LINK: usize = 16;
/// A retiring worker's stored files may be few and large, and each gets only one flow's share of its target.
const FLOWS_BESIDE_RETIREMENT: f64 = 2.0;

#[derive(Clone, Debug, Default)]
pub struct Copies {
    wants: BTreeMap<SegmentId, WantedCopy>,
    targets: ByWorker<Target>,
    sending: ByWorker<u32>,
    /// For each rule under which a copy has been placed, as of the last review.
    partners: HashMap<Redundancy, Partners>,
    /// Rotates the choice among equals, so that copies are scattered.
    turn: usize,
}

#[derive(Clone, Debug)]
struct WantedCopy {
    stats: FileStats,
    redundancy: Redundancy,
    holders: Vec<WorkerId>,
    /// Workers that would only answer that they have it, and whose word does not count.
    avoided: Vec<WorkerId>,
    attempt: Option<Attempt>,
    /// The targets that failed, the latest last.
    failed: Vec<WorkerId>,
    /// The holders from which those were fetching.
    failed_sources: Vec<WorkerId>,
    /// Whether somebody else is making the same copy.
    is_left_to_others: bool,
    /// The targets whose own disk failed, which says nothing against the holders.
    unable: BTreeSet<WorkerId>,
    /// A holder is turned to only once, since the target may be what is slow.
    has_turned: bool,
    /// Whether a retirement waits for it.
    is_urgent: bool,
    /// The only worker that may take it, if it is made to even out the disks.
    only_target: Option<WorkerId>,
    /// For a managed copy, the path of the attached file.
    attached: Option<String>,
    /// Whether it takes the next turn of its holder, and the next place in its target's queue.
    is_first: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Attempt {
    pub from: WorkerId,
    pub to: WorkerId,
    pub bytes_left: f64,
    /// As last reported. It rises also while the copy moves up in the queue of a slow disk.
    count: u64,
    pub started_at: Duration,
}

#[derive(Clone, Debug, Default)]
struct Target {
    /// The copies that are on their way to it, and what it has yet to receive of them.
    copies: u32,
    copy_bytes: f64,
    /// What its tasks have yet to pull.
    unfetched_bytes: f64,
    /// Every copy that it was ever given, which is what a fixed share counts.
    given_bytes: f64,
    advanced_at: Duration,
}

impl Copies {
    /// Sees to it that the segment, which `holders` have, is spread as `redundancy` demands.
    pub fn want(
        &mut self,
        id: SegmentId,
        stats: FileStats,
        redundancy: Redundancy,
        holders: Vec<WorkerId>,
    ) {
        let want = self.wants.entry(id).or_insert(WantedCopy::new(stats, redundancy, vec![]));
        (want.redundancy, want.holders) = (redundancy, holders);
    }

    /// Whether any worker could now take a copy of a segment that `holders` have.
    pub fn has_target(
        redundancy: Redundancy,
        holders: &[WorkerId],
        fleet: &Fleet,
        roster: &Roster,
    ) -> bool {
        let want = WantedCopy::new(FileStats::default(), redundancy, holders.to_vec());
        !want.targets(fleet, roster).is_empty()
    }

    /// Whether the copy is not under way, and no worker is left to try whose disk has not refused it.
    pub fn has_nowhere_to_go(&self, id: SegmentId, fleet: &Fleet, roster: &Roster) -> bool {
        self.wants.get(&id).is_some_and(|want| {
            want.attempt.is_none()
                && want.targets(fleet, roster).iter().all(|it| want.unable.contains(it))
        })
    }

    /// Keeps a wanted copy from going to these workers.
    pub fn avoid(&mut self, id: SegmentId, workers: Vec<WorkerId>) {
        self.wants.get_mut(&id).expect("the copy is wanted").avoided = workers;
    }

    /// Begins none of these copies for now, unless a retirement waits for it.
    pub fn leave_to_others(&mut self, is_theirs: impl Fn(SegmentId) -> bool) {
        for (&id, want) in &mut self.wants {
            want.is_left_to_others = is_theirs(id) && !want.is_urgent;
        }
    }

    pub fn left_to_others(&self) -> impl Iterator<Item = SegmentId> {
        self.wants.iter().filter(|(_, it)| it.is_left_to_others).map(|(&id, _)| id)
    }

    /// Takes over those of the other's copies that are under way.
    pub fn absorb(&mut self, other: Copies) {
        for (id, want) in other.wants {
            if let Some(attempt) = want.attempt.filter(|_| !self.is_wanted(id)) {
                self.sending[attempt.from] += 1;
                let target = &mut self.targets[attempt.to];
                target.copies += 1;
                target.copy_bytes += attempt.bytes_left;
                target.advanced_at = target.advanced_at.max(other.targets[attempt.to].advanced_at);
                self.wants.insert(id, want);
            }
        }
    }

    pub fn under_way(&self) -> impl Iterator<Item = SegmentId> {
        self.attempts().map(|(id, _)| id)
    }

    pub fn set_urgent(&mut self, id: SegmentId, is_urgent: bool) {
        self.wants.get_mut(&id).expect("the copy is wanted").is_urgent = is_urgent;
    }

    /// Lets a wanted copy go to this worker alone.
    pub fn pin(&mut self, id: SegmentId, target: WorkerId) {
        self.wants.get_mut(&id).expect("the copy is wanted").only_target = Some(target);
    }

    /// Says where the holders have the file of a wanted copy, in case that is not in their stores.
    pub fn locate(&mut self, id: SegmentId, location: &Location) {
        let path = if let Location::Input(path) = location { Some(path.clone()) } else { None };
        self.wants.get_mut(&id).expect("the copy is wanted").attached = path;
    }

    /// For a segment that has lost a holder, or is about to. New segments would otherwise take every turn.
    pub(crate) fn put_first(&mut self, id: SegmentId) {
        self.wants.get_mut(&id).expect("the copy is wanted").is_first = true;
    }

    /// Stops wanting a copy. `arrived` names the worker that has just made one, if any has.
    pub fn end(&mut self, id: SegmentId, arrived: Option<WorkerId>, out: &mut Vec<Step>) {
        if let Some(attempt) = self.take_attempt(id).filter(|attempt| Some(attempt.to) != arrived) {
            out.push(Step::Order(attempt.to, Order::AbandonCopy(id)));
        }
        self.wants.remove(&id);
    }

    /// A worker has ended a copy, wanted or not.
    pub fn finished(
        &mut self,
        id: SegmentId,
        worker: WorkerId,
        result: Result<(), Fault>,
        now: Duration,
        out: &mut Vec<Step>,
    ) {
        match result {
            Ok(()) => {
                self.targets[worker].advanced_at = now;
                self.end(id, Some(worker), out);
            }
            Err(fault) => self.failed(id, worker, &fault, out),
        }
    }

    fn failed(&mut self, id: SegmentId, target: WorkerId, fault: &Fault, out: &mut Vec<Step>) {
        if let Some(attempt) = self.attempt(id).filter(|attempt| attempt.to == target) {
            self.take_attempt(id);
            let want = self.wants.get_mut(&id).expect("it had an attempt");
            if matches!(fault, Fault::DiskFull | Fault::Disk(_)) {
                want.unable.insert(target);
                out.push(Step::BackOff(target, fault.to_string()));
            } else {
                want.note_failure(attempt);
            }
        }
    }

    /// Gives up on the present target, so that the next review picks another.
    pub(crate) fn redirect(&mut self, id: SegmentId, out: &mut Vec<Step>) {
        if let Some((attempt, want)) = self.take_attempt(id).zip(self.wants.get_mut(&id)) {
            out.push(Step::Order(attempt.to, Order::AbandonCopy(id)));
            want.failed.retain(|&target| target != attempt.to);
            want.note_failure(attempt);
        }
    }

    /// Has a copy that crawls start again from this other holder, if that one is idle. A retiring
    /// worker is, and would otherwise wait for a slow one to send what it has too. The target may be
    /// what is slow, so the copy goes to another partner if there is one.
    pub fn turn_to(
        &mut self,
        id: SegmentId,
        idle: WorkerId,
        fleet: &Fleet,
        roster: &Roster,
        out: &mut Vec<Step>,
    ) {
        let Some(want) = self.wants.get_mut(&id).filter(|want| !want.has_turned) else { return };
        let rate = fleet.measured_rate(idle, Direction::Outbound).or(fleet.typical_rate());
        let Some((attempt, rate)) = want.attempt.zip(rate) else { return };
        let (bytes, age) = (want.stats.bytes as f64, fleet.now() - attempt.started_at);
        let seconds_left = age.as_secs_f64() * attempt.bytes_left / (bytes - attempt.bytes_left);
        let crawls = age > SUSPECTED_AFTER && seconds_left * SLOW > bytes / rate as f64;
        if crawls && self.sending[idle] == 0 && fleet.delivers(idle) {
            want.has_turned = true;
            let partners = partners_under(&mut self.partners, want.redundancy, roster);
            let speed = |to| fleet.resources().speed(to, Direction::Inbound);
            let mut others = partners.narrow(&want.holders, want.targets(fleet, roster));
            others.retain(|&to| {
                to != attempt.to
                    && !want.has_tried(to)
                    && speed(to) >= speed(attempt.to)
                    && !fleet.may_be_cut(idle, to)
            });
            let to = cheapest(others, |&to| self.targets[to].inbound_bytes()).unwrap_or(attempt.to);
            self.take_attempt(id);
            out.extend(
                (to != attempt.to).then_some(Step::Order(attempt.to, Order::AbandonCopy(id))),
            );
            self.start(id, idle, to, fleet.now(), out);
        }
    }

    /// The workers that could take over the copy that is under way, and have not been tried.
    pub(crate) fn other_targets(
        &self,
        id: SegmentId,
        fleet: &Fleet,
        roster: &Roster,
    ) -> impl Iterator<Item = WorkerId> {
        let wanted = self.wants.get(&id).and_then(|want| Some((want, want.attempt?)));
        wanted.into_iter().flat_map(move |(want, Attempt { to, .. })| {
            want.targets(fleet, roster).into_iter().filter(move |w| *w != to && !want.has_tried(*w))
        })
    }

    /// The worker's orders may have been lost with its session.
    pub fn forget(&mut self, worker: WorkerId) {
        let ids: Vec<_> =
            self.attempts().filter(|(_, a)| a.to == worker).map(|(id, _)| id).collect();
        for id in ids {
            self.take_attempt(id);
        }
    }

    /// The worker may have come back empty. If it has not, it says so when it is given the copy again.
    pub(crate) fn forget_holder(&mut self, worker: WorkerId) {
        self.wants.values_mut().for_each(|want| want.holders.retain(|&holder| holder != worker));
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, now: Duration) {
        for &arrival in &heartbeat.progress {
            self.progress(worker, arrival, now);
        }
    }

    fn progress(&mut self, worker: WorkerId, arrival: Arrival, now: Duration) {
        let Arrival { id, fraction, bytes: count } = arrival;
        if let Some(want) = self.wants.get_mut(&id)
            && let Some(attempt) = want.attempt.as_mut().filter(|attempt| attempt.to == worker)
        {
            let bytes_left = want.stats.bytes as f64 * f64::from(1.0 - fraction.clamp(0.0, 1.0));
            let target = &mut self.targets[worker];
            if std::mem::replace(&mut attempt.count, count) < count
                || bytes_left < attempt.bytes_left
            {
                target.advanced_at = now;
            }
            target.copy_bytes += bytes_left - attempt.bytes_left;
            attempt.bytes_left = bytes_left;
        }
    }

    /// Gives up attempts that cannot succeed, and starts one for each copy that has none.
    pub fn review(&mut self, fleet: &Fleet, roster: &Roster, shares: &Shares, out: &mut Vec<Step>) {
        self.review_within(fleet, roster, Duration::MAX, shares, out);
    }

    pub(crate) fn review_within(
        &mut self,
        fleet: &Fleet,
        roster: &Roster,
        wait_max: Duration,
        shares: &Shares,
        out: &mut Vec<Step>,
    ) {
        self.partners.values_mut().for_each(|partners| partners.update(staying(roster)));
        let mut wanted = Vec::from_iter(self.wants.iter().map(|(&id, it)| (!it.is_first, id)));
        wanted.sort_unstable();
        for (_, id) in wanted {
            if let Some(Attempt { from, to, .. }) = self.attempt(id) {
                // It may be waiting its turn behind the copies of another job.
                let advanced_at = self.targets[to].advanced_at.max(fleet.received_at(to));
                if fleet.now() - advanced_at > STUCK_AFTER.min(wait_max) {
                    out.push(Step::BackOff(to, "its copies do not advance".into()));
                    self.redirect(id, out);
                } else if fleet.serves_nobody(from) {
                    self.failed(
                        id,
                        to,
                        &Fault::Transfer("its holder delivers no data".into()),
                        out,
                    );
                    out.push(Step::Order(to, Order::AbandonCopy(id)));
                } else if !fleet.is_live(from) || !fleet.is_live(to) || fleet.is_disk_stalled(to) {
                    self.take_attempt(id);
                    out.push(Step::Order(to, Order::AbandonCopy(id)));
                }
            }
            self.place(id, fleet, roster, shares, out);
        }
    }

    pub(crate) fn place(
        &mut self,
        id: SegmentId,
        fleet: &Fleet,
        roster: &Roster,
        shares: &Shares,
        out: &mut Vec<Step>,
    ) {
        let is_due = |want: &&WantedCopy| want.attempt.is_none() && !want.is_left_to_others;
        let Some(want) = self.wants.get(&id).filter(is_due) else { return };
        let sources = want.sources(fleet);
        let speed_out = |worker| shares.speed(fleet, worker, Direction::Outbound);
        // A worker sends enough copies at once to fill its link, and to judge a slow one by.
        let flows = if want.is_urgent { RETIRING_FLOWS_PER_LINK as f64 } else { FLOWS_PER_LINK };
        let has_turn =
            |&w: &WorkerId| f64::from(self.sending[w]) < (flows * speed_out(w)).max(BACKLOG_FLOWS);
        let Some(from) = cheapest(sources, |&w| -speed_out(w)).filter(has_turn) else { return };
        let speed_in = |worker| shares.speed(fleet, worker, Direction::Inbound);
        let is_last_resort = |&to: &WorkerId| {
            want.has_tried(to)
                || fleet.unreachable_from(to).contains(&from)
                || fleet.may_be_cut(from, to)
                || fleet.spoils_copies(to)
                || ((speed_in(to) < CRAWLING || fleet.is_disk_slow(to)) && !shares.are_fixed())
        };
        let partners = partners_under(&mut self.partners, want.redundancy, roster);
        let is_sound = |to: &WorkerId| {
            fleet.takes_work(*to)
                && want.is_free(to)
                && want.is_apart(*to, &want.holders, roster)
                && !is_last_resort(to)
        };
        let mut candidates = partners.enough_of(&want.holders, is_sound).unwrap_or_else(|| {
            let (last_resorts, sound): (Vec<_>, Vec<_>) =
                want.targets(fleet, roster).into_iter().partition(is_last_resort);
            // Any of the last resorts may be the only one that works, so none is ruled out.
            if sound.is_empty() { last_resorts } else { partners.narrow(&want.holders, sound) }
        });
        if candidates.iter().any(|&to| !fleet.spoils_copies(to) && !want.has_tried(to)) {
            candidates.retain(|&to| !fleet.spoils_copies(to));
        }
        let is_near = |&to: &WorkerId| !fleet.resources().crosses_scarce_uplink(from, to);
        if candidates.iter().any(is_near) {
            candidates.retain(is_near);
        }
        // Other copies must not outnumber those of a retirement on the target's link.
        if !want.is_urgent && !roster.retiring().is_empty() {
            let flows_max =
                |to| if fleet.is_heir(to) { FLOWS_BESIDE_RETIREMENT } else { FLOWS_PER_LINK };
            candidates.retain(|&to| f64::from(self.targets[to].copies) < flows_max(to));
        }
        let turn = self.turn % candidates.len().max(1);
        candidates.rotate_left(turn);

        let cost = |&to: &WorkerId| {
            let load = match shares.are_fixed() {
                true => self.targets[to].given_bytes,
                false => self.targets[to].inbound_bytes(),
            };
            (load + want.stats.bytes as f64) / speed_in(to)
        };
        let Some(to) = cheapest(candidates, cost) else { return };
        self.start(id, from, to, fleet.now(), out);
    }

    pub fn partners(&mut self, redundancy: Redundancy, roster: &Roster) -> &Partners {
        partners_under(&mut self.partners, redundancy, roster)
    }

    /// Gives a wanted copy to this target at once, in place of any other.
    pub(crate) fn restart_at(
        &mut self,
        id: SegmentId,
        from: WorkerId,
        to: WorkerId,
        fleet: &Fleet,
        out: &mut Vec<Step>,
    ) {
        if let Some(attempt) = self.take_attempt(id) {
            out.push(Step::Order(attempt.to, Order::AbandonCopy(id)));
        }
        self.start(id, from, to, fleet.now(), out);
    }

    fn start(
        &mut self,
        id: SegmentId,
        from: WorkerId,
        to: WorkerId,
        now: Duration,
        out: &mut Vec<Step>,
    ) {
        let want = self.wants.get_mut(&id).expect("the copy is wanted");
        let (stats, bytes) = (want.stats, want.stats.bytes as f64);
        let (attached, need) = (want.attached.clone(), want.need());
        out.push(Step::Order(to, Order::Copy { segment: id, stats, from, attached, need }));
        want.attempt = Some(Attempt { from, to, bytes_left: bytes, count: 0, started_at: now });
        self.turn += 1;
        self.sending[from] += 1;
        let target = &mut self.targets[to];
        target.advanced_at = if target.copies == 0 { now } else { target.advanced_at };
        target.copies += 1;
        target.copy_bytes += bytes;
        target.given_bytes += bytes;
    }

    fn take_attempt(&mut self, id: SegmentId) -> Option<Attempt> {
        let attempt = self.wants.get_mut(&id)?.attempt.take()?;
        self.sending[attempt.from] -= 1;
        self.targets[attempt.to].copies -= 1;
        self.targets[attempt.to].copy_bytes -= attempt.bytes_left;
        Some(attempt)
    }

    pub(crate) fn set_unfetched_bytes(&mut self, worker: WorkerId, bytes: f64) {
        self.targets[worker].unfetched_bytes = bytes;
    }

    pub(crate) fn backlog(&self, worker: WorkerId) -> f64 {
        self.targets[worker].copy_bytes.max(0.0)
    }

    pub(crate) fn attempt(&self, id: SegmentId) -> Option<Attempt> {
        self.wants.get(&id)?.attempt
    }

    /// The workers to which copies are on their way that a retirement waits for.
    pub fn urgent_targets(&self) -> BTreeSet<WorkerId> {
        self.wants
            .values()
            .filter(|it| it.is_urgent)
            .filter_map(|it| Some(it.attempt?.to))
            .collect()
    }

    /// The worker to which the copy is on its way.
    pub fn target(&self, id: SegmentId) -> Option<WorkerId> {
        Some(self.attempt(id)?.to)
    }

    pub(crate) fn attempts(&self) -> impl Iterator<Item = (SegmentId, Attempt)> {
        self.wants.iter().filter_map(|(&id, want)| Some((id, want.attempt?)))
    }

    pub(crate) fn fraction_arrived(&self, id: SegmentId) -> f64 {
        let left = |want: &WantedCopy| Some(want.attempt?.bytes_left / want.stats.bytes as f64);
        1.0 - self.wants.get(&id).and_then(left).unwrap_or(1.0)
    }

    pub(crate) fn arrived_bytes(&self, id: SegmentId) -> f64 {
        self.wants.get(&id).map_or(0.0, |want| want.stats.bytes as f64 * self.fraction_arrived(id))
    }

    pub fn wanted(&self) -> impl ExactSizeIterator<Item = SegmentId> {
        self.wants.keys().copied()
    }

    /// The workers that have a segment whose copy is wanted.
    pub(crate) fn holders(&self, id: SegmentId) -> &[WorkerId] {
        self.wants.get(&id).map_or(&[], |want| &want.holders)
    }

    pub fn is_wanted(&self, id: SegmentId) -> bool {
        self.wants.contains_key(&id)
    }

    /// Whether the segment should be joined again. While the join stands still, two failures are enough:
    /// a small cluster may never count further, and a short stall timeout leaves no time to. One of them may be a
    /// target's full disk, since those may be all the other targets that there are.
    pub(crate) fn is_given_up(&self, id: SegmentId, view: View) -> bool {
        let keeps_failing = self.wants.get(&id).is_some_and(|want| {
            !want.failed.is_empty() && want.failed.len() + want.unable.len() > 1
        });
        self.is_hopeless(id) || (keeps_failing && view.stands_still())
    }

    /// Whether some transfer of the wanted copy has failed, and not at its target's disk.
    pub fn has_failed(&self, id: SegmentId) -> bool {
        self.wants.get(&id).is_some_and(|want| !want.failed.is_empty())
    }

    /// Whether nobody seems able to fetch the segment from its holders.
    pub fn is_hopeless(&self, id: SegmentId) -> bool {
        self.wants.get(&id).is_some_and(|want| want.failed.len() >= FAILURES_MAX)
    }
}

fn partners_under<'a>(
    known: &'a mut HashMap<Redundancy, Partners>,
    redundancy: Redundancy,
    roster: &Roster,
) -> &'a Partners {
    known.entry(redundancy).or_insert_with(|| Partners::new(redundancy, staying(roster)))
}

fn staying(roster: &Roster) -> impl Iterator<Item = (WorkerId, &Address, &Site)> {
    roster.staying().map(|(worker, member)| (worker, &member.address, &member.site))
}

impl Target {
    fn inbound_bytes(&self) -> f64 {
        self.copy_bytes.max(0.0) + self.unfetched_bytes
    }
}

impl WantedCopy {
    fn new(stats: FileStats, redundancy: Redundancy, holders: Vec<WorkerId>) -> WantedCopy {
        WantedCopy {
            stats,
            redundancy,
            holders,
            avoided: Vec::new(),
            attempt: None,
            failed: Vec::new(),
            failed_sources: Vec::new(),
            is_left_to_others: false,
            unable: BTreeSet::new(),
            has_turned: false,
            is_urgent: false,
            is_first: false,
            only_target: None,
            attached: None,
        }
    }

    fn need(&self) -> Need {
        match self.only_target {
            Some(_) => Need::Balance,
            None if self.is_urgent => Need::Retirement,
            None => Need::Ordinary,
        }
    }

    /// A worker that seems to serve nobody is taken only when every other has been tried.
    fn targets(&self, fleet: &Fleet, roster: &Roster) -> Vec<WorkerId> {
        let targets = self.targets_among(fleet.willing(), roster);
        match targets.iter().all(|&it| self.has_tried(it)) {
            true => self.targets_among(fleet.live().filter(|&it| fleet.takes_copies(it)), roster),
            false => targets,
        }
    }

    /// The workers with whose copy the rule would be met. If there is none, as when the only holder
    /// names no rack, it takes two more copies, and these are the workers that could have the first.
    fn targets_among(
        &self,
        workers: impl Iterator<Item = WorkerId>,
        roster: &Roster,
    ) -> Vec<WorkerId> {
        let free = Vec::from_iter(workers.filter(|to| self.is_free(to)));
        let apart_from_any = |others: &[WorkerId]| {
            Vec::from_iter(free.iter().copied().filter(|&to| self.is_apart(to, others, roster)))
        };
        let targets = apart_from_any(&self.holders);
        match targets.is_empty() && roster.spreads(self.redundancy, free.iter().copied()) {
            true => apart_from_any(&free),
            false => targets,
        }
    }

    fn is_free(&self, to: &WorkerId) -> bool {
        !self.holders.contains(to)
            && !self.avoided.contains(to)
            && self.only_target.is_none_or(|it| it == *to)
    }

    /// Whether a copy there and one on some of the `others` would meet the rule.
    fn is_apart(&self, to: WorkerId, others: &[WorkerId], roster: &Roster) -> bool {
        others
            .iter()
            .any(|&it| to != it && self.redundancy.are_apart(&roster[to].site, &roster[it].site))
    }

    fn has_tried(&self, target: WorkerId) -> bool {
        self.failed.contains(&target) || self.unable.contains(&target)
    }

    fn note_failure(&mut self, Attempt { from, to, .. }: Attempt) {
        for (workers, worker) in [(&mut self.failed, to), (&mut self.failed_sources, from)] {
            if workers.len() > 2 * FAILURES_MAX {
                workers.remove(0);
            }
            workers.push(worker);
        }
    }

    /// The holders that deliver, and have failed to send it least often.
    fn sources(&self, fleet: &Fleet) -> Vec<WorkerId> {
        let failures = |holder| self.failed_sources.iter().filter(|&&it| it == holder).count();
        let mut sources =
            Vec::from_iter(self.holders.iter().copied().filter(|&it| fleet.delivers(it)));
        let least = sources.iter().map(|&it| failures(it)).min();
        sources.retain(|&it| Some(failures(it)) == least);
        sources
    }
}
