//! Fits a join into less scratch than a worker's share.
//!
//! Scans keep the rows of a *window* of partitions. When those are all fetched, the window slides
//! on and everything is scanned again. With enough scratch, the window is the whole join. A hot
//! partition may be too large by itself, and then the window takes only some of its splits.

use std::time::Duration;

use lazyjoin_model::{Cover, Extent, How, Span};
use lazyjoin_protocol::session::{JobOrder, Order};

use crate::claims::Open;
use crate::room::Room;
use crate::senders::Scope;
use crate::{Schedule, Step, View};

/// Runs are this much larger than the Parquet that they come from, with a margin for a sender that
/// takes on more than its share. If they prove larger still, the window is halved.
pub(crate) const RUN_BYTES_PER_INPUT_BYTE: f64 = 2.0;

/// That margin, in even shares.
const SHARES_ALLOWED_FOR: f64 = 1.4;

const FRUITLESS_WINDOWS_MAX: u32 = 2;

#[derive(Clone, Debug)]
pub(crate) struct Window {
    pub cover: Cover,
    how: How,
    /// Absent until it has been judged.
    room: Option<Room>,
    /// Whether the join needs several windows even with the scratch to itself.
    is_short: bool,
    /// Whether an older join, which is short too, is using the scratch.
    is_taken: bool,
    /// When this window's scan began, and when it was last seen under way.
    scan: Option<(Duration, Duration)>,
    /// Whether `cover` must give way to a smaller one.
    is_too_large: bool,
    /// The end of the furthest window that has been scanned.
    scanned_to: u32,
    /// The ledger's segments when that last grew, and for how many windows they have not.
    fruit: (usize, u32),
    /// To narrow is a milestone, so a job that has gained nothing since must not widen.
    segments_at_resizing: usize,
}

impl Window {
    pub fn new(extent: Extent, how: How) -> Window {
        Window {
            cover: extent.whole(),
            how,
            room: None,
            is_short: false,
            is_taken: false,
            scan: None,
            is_too_large: false,
            scanned_to: 0,
            fruit: (0, 0),
            segments_at_resizing: 0,
        }
    }

    pub fn span(&self) -> Span {
        self.cover.partitions
    }

    fn note_fitted(&mut self, left_bytes: f64, view: View) {
        let Some(room) = &mut self.room else { return };
        room.note_fitted();
        let (before, segments) = (room.bytes, view.ledger.segments().len());
        if let Some(most_bytes) = room_bytes(view).filter(|_| segments > self.segments_at_resizing)
        {
            room.widen(most_bytes, left_bytes);
        }
        if room.bytes > before {
            self.segments_at_resizing = segments;
        }
    }

    pub fn clip(&self, cover: Cover) -> Cover {
        cover.intersect(self.cover)
    }
}

impl Schedule {
    /// A sender's scratch is full. Returns whether a smaller window is possible.
    pub(crate) fn narrow_window(&mut self, view: View) -> bool {
        let (cover, bytes) = (self.window.cover, self.sizes.bytes(self.window.cover));
        // A hot partition that has come to light explains it, and then the room was judged well.
        if !self.window.is_too_large && self.window.room.is_none_or(|room| bytes < 1.5 * room.bytes)
        {
            self.window.room.get_or_insert(Room::new(bytes)).note_overflow(bytes);
            self.window.segments_at_resizing = view.ledger.segments().len();
        }
        self.window.is_too_large =
            cover.partitions.len() > 1 || self.sizes.fit(cover, 0.0) != cover;
        self.window.is_too_large
    }

    /// Another join has ended, and has left its scratch to this one.
    pub fn note_rival_ended(&mut self) {
        self.window.room.iter_mut().for_each(Room::note_freed);
    }

    /// Whether others that are short of scratch should wait. To share would cost them scans, so
    /// they wait out its scan and as long again. Beyond that it is held up by something else.
    pub fn is_worth_waiting_for(&self, now: Duration) -> bool {
        let is_brisk = |(began_at, seen_at)| now - seen_at <= seen_at - began_at;
        let is_scanning = !self.senders.is_scanned() || self.window.scan.is_some_and(is_brisk);
        self.window.is_short && !self.is_giving_way() && is_scanning
    }

    pub(crate) fn time_scan(&mut self, now: Duration) {
        if !self.senders.is_scanned() {
            self.window.scan = Some((self.window.scan.map_or(now, |scan| scan.0), now));
        }
    }

    pub fn set_scratch_taken(&mut self, is_taken: bool) {
        self.window.is_taken = is_taken;
    }

    /// Whether it puts off its next window for another join. One that has been begun is finished.
    pub fn is_giving_way(&self) -> bool {
        self.window.is_short && self.window.is_taken && !self.senders.has_begun()
    }

    pub(crate) fn is_window_claimed(&self) -> bool {
        self.claims.unclaimed().within(self.window.cover).next().is_none()
    }

    pub(crate) fn slide_window(&mut self, view: View, out: &mut Vec<Step>) {
        if self.window.room.is_none() {
            // One worker must keep all of a split's rows, however much room the others have.
            let lumps = self.senders.largest_part() * view.roster.staying().count() as f64;
            let guess = |bytes| Room::new(bytes / (lumps / SHARES_ALLOWED_FOR).max(1.0));
            self.window.room = room_bytes(view).map(guess);
            let is_short = |room: Room| room.bytes < self.outlook.input_bytes;
            self.window.is_short = self.window.room.is_some_and(is_short);
            self.window.is_too_large = self.window.is_short;
        }
        let Some(room) = self.window.room else { return };
        let span = self.window.span();
        if self.senders.is_scanned() && span.end > self.window.scanned_to {
            self.window.scanned_to = span.end;
            // Going on from window to window is no progress if nothing is ever accepted.
            let (segments, (before, in_vain)) = (view.ledger.segments().len(), self.window.fruit);
            self.window.fruit = (segments, if segments > before { 0 } else { in_vain + 1 });
            self.milestones += u64::from(self.window.fruit.1 <= FRUITLESS_WINDOWS_MAX);
        }
        let fetching = || self.claims.counted().filter(|open| open.is_fetching());
        // A claim that is lost once its runs have been dropped costs a whole scan.
        let is_suspect =
            |worker| view.fleet.last_fault(worker).is_some() || view.fleet.is_wedged(worker);
        let is_at_risk = |open: &Open| {
            !open.is_written()
                && is_suspect(open.worker)
                && self.window.cover.overlaps(open.claim.cover)
        };
        let is_used = fetching().next().is_some()
            || !self.is_window_claimed()
            || self.claims.counted().any(is_at_risk);
        if is_used && !self.window.is_too_large {
            return;
        }
        let unclaimed = self.claims.unclaimed().first().into_iter();
        let wanted = unclaimed.chain(fetching().map(|open| open.claim.cover));
        let Some(first) = wanted.min_by_key(|cover| cover.partitions.start) else { return };
        let extent = view.ledger.extent();
        let mut cover = self.window_from(first, room.bytes, extent);
        let was_too_large = std::mem::take(&mut self.window.is_too_large);
        if cover == self.window.cover {
            return;
        }
        if !was_too_large {
            let partitions = Span::new(first.partitions.start, extent.partitions);
            self.window.note_fitted(self.sizes.bytes(Cover { partitions, ..extent.whole() }), view);
            cover = self.window_from(first, self.window.room.unwrap_or(room).bytes, extent);
        }

        let stranded = (self.claims.all())
            .filter(|open| open.is_fetching() && !cover.encloses(open.claim.cover));
        for id in Vec::from_iter(stranded.map(|open| open.claim.id)) {
            self.revoke(id, "the window has moved", out);
        }
        self.milestones += u64::from(was_too_large);
        self.window.cover = cover;
        if cover.partitions != span {
            self.senders.restart();
            self.window.scan = None;
            out.push(Step::Broadcast(Order::Job(self.job, JobOrder::Window(cover.partitions))));
        }
        self.senders.confine(Scope::of(cover, extent, self.window.how), out);
        self.warn("--scratch is short, so the input is scanned several times".into());
    }

    /// The largest window that fits, of those that begin with some of `first`.
    fn window_from(&self, first: Cover, room_bytes: f64, extent: Extent) -> Cover {
        let start = first.partitions.start;
        let up_to = |end| Cover { partitions: Span::new(start, end), ..extent.whole() };
        let (mut fitting, mut too_far) = (start, extent.partitions + 1);
        while fitting + 1 < too_far {
            match fitting.midpoint(too_far) {
                end if self.sizes.bytes(up_to(end)) <= room_bytes => fitting = end,
                end => too_far = end,
            }
        }
        match fitting > start {
            true => up_to(fitting),
            false => self.sizes.fit(first.intersect(up_to(start + 1)), room_bytes),
        }
    }
}

fn room_bytes(view: View) -> Option<f64> {
    let capacities = view.fleet.live().filter_map(|worker| view.fleet.capacity(worker));
    let mut room: Vec<_> = capacities.map(|capacity| capacity.run_bytes_max).collect();
    room.sort_unstable();
    // A new window drops every run, and absent workers may just be late for a new leader. If they
    // are not, a full scratch narrows the window.
    let workers = view.roster.staying();
    // One worker with little room sheds its splits. It is the usual worker that counts.
    Some(*room.get(room.len() / 2)? as f64 * workers.count() as f64 / RUN_BYTES_PER_INPUT_BYTE)
}
