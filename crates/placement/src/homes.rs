//! Leaves the rows of popular keys where they are.
//!
//! A worker's *home* is the home partitions of its own splits of the big table. When it claims
//! those itself, only the small table's rows cross the network. That is only a preference: the home
//! of a worker that is slow, gone or behind is claimed by others like any cells.

#[cfg(test)]
mod tests;

use lazyjoin_model::{Cover, Direction, Plan, Side, Span, WorkerId};

use crate::shares::CRAWLING;
use crate::{ByWorker, Schedule, Step, View};

/// With fewer of its splits still assigned to it, a worker would mostly be pulling them back.
const OWN_SPLITS_PART_MIN: f64 = 0.7;
/// A worker may have one more claim of its home to write than this, or than it has threads.
const UNWRITTEN_CLAIMS_MIN: u32 = 2;
/// Before its scan ends, a worker has at most this many claims of its home open, and cuts a
/// partition of it into at most this many pieces.
const EARLY_CLAIMS_MAX: usize = 4;
const EARLY_PIECES_MAX: u32 = 4;
/// Each piece of a home pulls the small side from every sender, and must be worth so many times that.
const PIECE_OVER_OVERHEAD_MIN: f64 = 8.0;
const BEHIND_ABOVE: f64 = 1.15;

#[derive(Clone, Debug)]
pub(crate) struct Homes {
    side: Side,
    /// In the order of their splits.
    homes: Vec<Home>,
    by_owner: ByWorker<Option<usize>>,
    /// The positions of those from which anyone may claim.
    open: Vec<usize>,
}

#[derive(Clone, Copy, Debug)]
struct Home {
    owner: WorkerId,
    cover: Cover,
    unclaimed_bytes: f64,
    /// What others have claimed of it, and have yet to pull.
    pulled_bytes: f64,
    /// The part of its splits that its owner still serves.
    own_part: f64,
    /// Whether its owner claims it.
    is_kept: bool,
}

impl Homes {
    pub fn new(plan: &Plan) -> Homes {
        let side = plan.homes.as_ref().map_or(Side::Left, |homes| homes.side);
        let mut homes =
            Homes { side, homes: Vec::new(), by_owner: ByWorker::default(), open: Vec::new() };
        for (owner, cover) in covers_of_homes(plan) {
            homes.by_owner[owner] = Some(homes.homes.len());
            homes.homes.push(Home {
                owner,
                cover,
                unclaimed_bytes: 0.0,
                pulled_bytes: 0.0,
                own_part: 1.0,
                is_kept: true,
            });
        }
        homes
    }

    /// Whether the worker would take most of these cells from its own runs.
    pub fn is_local(&self, worker: WorkerId, cover: Cover) -> bool {
        self.kept_by(worker).is_some_and(|home| home.cover.encloses(cover))
    }

    pub fn unclaimed_bytes(&self) -> f64 {
        self.homes.iter().map(|home| home.unclaimed_bytes).sum()
    }

    /// The unclaimed bytes that are expected to stay where they are: one worker's, or everyone's.
    pub fn kept_bytes(&self, worker: WorkerId) -> f64 {
        self.kept_by(worker).map_or(0.0, |home| home.unclaimed_bytes)
    }

    pub fn kept_bytes_total(&self) -> f64 {
        self.homes.iter().filter(|home| home.is_kept).map(|home| home.unclaimed_bytes).sum()
    }

    /// What others must yet pull from this worker of its home, and from all owners of theirs.
    pub fn owed_bytes(&self, worker: WorkerId) -> f64 {
        self.by_owner[worker].map_or(0.0, |at| self.homes[at].owed_bytes())
    }

    pub fn owed_bytes_total(&self) -> f64 {
        self.homes.iter().map(Home::owed_bytes).sum()
    }

    /// The homes from which anyone may claim, the largest first.
    pub fn open(&self) -> Vec<Cover> {
        let mut open = Vec::from_iter(self.open.iter().map(|&at| &self.homes[at]));
        open.sort_by(|a, b| b.unclaimed_bytes.total_cmp(&a.unclaimed_bytes));
        open.into_iter().map(|home| home.cover).collect()
    }

    /// Keeps the estimates true until the next review.
    pub fn note_claimed(&mut self, cover: Cover, cost: f64) {
        if let Some(home) = self.overlapping(cover).next() {
            home.unclaimed_bytes = (home.unclaimed_bytes - cost).max(f64::MIN_POSITIVE);
        }
    }

    fn kept_by(&self, worker: WorkerId) -> Option<&Home> {
        Some(&self.homes[self.by_owner[worker]?]).filter(|home| home.is_kept)
    }

    fn overlapping(&mut self, cover: Cover) -> impl Iterator<Item = &mut Home> {
        let (side, splits) = (self.side, cover.splits[self.side]);
        let first = self.homes.partition_point(|home| home.cover.splits[side].end <= splits.start);
        self.homes[first..].iter_mut().take_while(move |home| home.cover.overlaps(cover))
    }
}

/// Each with its owner, in the order of their splits.
pub(crate) fn covers_of_homes(plan: &Plan) -> impl Iterator<Item = (WorkerId, Cover)> {
    let (partitions, extent) = (plan.partitioning.home(), plan.extent());
    plan.homes.iter().flat_map(move |homes| {
        homes.owners.iter().map(move |&(owner, splits)| {
            let mut cover = Cover { partitions, ..extent.whole() };
            let void = u32::from(splits.end == extent.splits[homes.side]);
            cover.splits[homes.side] = Span::new(splits.start, splits.end + void);
            (owner, cover)
        })
    })
}

impl Home {
    fn owed_bytes(&self) -> f64 {
        (self.pulled_bytes + if self.is_kept { 0.0 } else { self.unclaimed_bytes }) * self.own_part
    }
}

impl Schedule {
    /// Works out what is left of each home, and whether its owner is still the one to claim it.
    pub(crate) fn measure_homes(&mut self, view: View) {
        self.homes.homes.iter_mut().for_each(|home| home.pulled_bytes = 0.0);
        for open in self.claims.counted() {
            if let Some(home) = self.homes.overlapping(open.claim.cover).next() {
                home.pulled_bytes += open.unfetched_bytes();
            }
        }
        let side = self.homes.side;
        for at in 0..self.homes.homes.len() {
            let takes_work = self.takes_work(self.homes.homes[at].owner, view);
            let home = &mut self.homes.homes[at];
            let free_cells: u128 =
                self.claims.unclaimed().within(home.cover).map(Cover::cells).sum();
            // The floor tells a home with no rows from a claimed one.
            let bytes = if free_cells > 0 { self.sizes.cost(home.cover).max(1.0) } else { 0.0 };
            home.unclaimed_bytes = free_cells as f64 * (bytes / home.cover.cells() as f64);
            let splits = view.ledger.extent().splits_read(home.cover, side);
            home.own_part = self.senders.part_assigned(home.owner, side, splits);
            home.is_kept = self.homes.by_owner[home.owner] == Some(at)
                && takes_work
                && !self.receivers[home.owner].cut_off
                && self.shares.speed(view.fleet, home.owner, Direction::Outbound) >= CRAWLING
                && home.own_part >= OWN_SPLITS_PART_MIN;
        }
    }

    /// Needs the outlook, which in turn needs their measure.
    pub(crate) fn open_homes(&mut self, view: View) {
        let slack = 2.0 * self.seconds_afresh(self.outlook.claim_bytes, view);
        let deadline = self.outlook.seconds_left * BEHIND_ABOVE + slack;
        self.homes.open.clear();
        for at in 0..self.homes.homes.len() {
            let Home { owner, is_kept, unclaimed_bytes, .. } = self.homes.homes[at];
            let is_behind = self.seconds_for(owner, self.backlog(owner), view) > deadline;
            // Others would have to pull its rows through the very link that is holding it up.
            let is_slow = self.shares.speed(view.fleet, owner, Direction::Outbound) < 1.0;
            if is_kept && is_behind && is_slow && unclaimed_bytes > 0.0 {
                self.senders.relieve(owner);
            }
            if unclaimed_bytes > 0.0 && (!is_kept || (is_behind && !is_slow)) {
                self.homes.open.push(at);
            }
        }
    }

    /// These claims need little of the inbound link, so they do not wait for the worker's hunger.
    pub(crate) fn bind_home(&mut self, worker: WorkerId, view: View, out: &mut Vec<Step>) {
        while let Some(&home) = self.homes.kept_by(worker).filter(|home| home.unclaimed_bytes > 0.0)
            && self.has_room_at_home(worker, view)
        {
            let Some(within) = self.ready_part(home, view) else { return };
            let bytes =
                self.size_for(worker, home.unclaimed_bytes, view).max(self.least_piece_bytes());
            let cover =
                self.sizes.carve(self.claims.unclaimed().within(within), bytes, f64::INFINITY);
            let Some(cover) = cover.and_then(|cover| self.fit(worker, cover, view)) else { return };
            self.issue(worker, cover, view, out);
        }
    }

    /// A home is best claimed once all of it is scanned, since each piece repeats the small table's
    /// rows. But if the scan is too slow to keep the links full, those are worth repeating.
    fn ready_part(&self, Home { owner, cover, .. }: Home, view: View) -> Option<Cover> {
        let (side, mut ready) = (self.homes.side, self.window.clip(cover));
        // One of its scans may hang for ever, after another holder has done the split.
        if self.senders.has_scanned_all(owner) || self.senders.is_scanned() {
            return Some(ready);
        }
        let early = self.claims.of(owner).filter(|open| open.is_local).count();
        if !self.receivers[owner].hungry || early >= EARLY_CLAIMS_MAX {
            return None;
        }
        let splits = view.ledger.extent().splits_read(cover, side);
        ready.splits[side] = self.senders.scanned_prefix(side, splits);
        let is_worth_it = |it: &Cover| {
            it.splits[side].len() * EARLY_PIECES_MAX >= splits.len()
                && self.sizes.cost(*it) >= self.least_piece_bytes()
        };
        self.claims.unclaimed().within(ready).find(is_worth_it)
    }

    fn least_piece_bytes(&self) -> f64 {
        (PIECE_OVER_OVERHEAD_MIN * self.outlook.overhead_bytes).min(2.0 * self.outlook.claim_bytes)
    }

    fn has_room_at_home(&self, worker: WorkerId, view: View) -> bool {
        let Some(capacity) = view.fleet.capacity(worker) else { return false };
        let unwritten = self.claims.of(worker).filter(|open| open.is_local && !open.is_written());
        self.takes_work(worker, view)
            && unwritten.count() as u32 <= capacity.scans.max(UNWRITTEN_CLAIMS_MIN)
            && self.has_room(worker, view)
    }
}
