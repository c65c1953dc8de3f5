//! Fits a join into less scratch than a worker's share.
//!
//! Scans keep the rows of a *window* of partitions. When those are all fetched, the window slides
//! on and everything is scanned again. With enough scratch, the window is the whole join.

use lazyjoin_model::{Cover, Span};
use lazyjoin_protocol::session::{JobOrder, Order};

use crate::{Schedule, Step, View};

/// Runs are this much larger than the Parquet that they come from, with a margin for a sender that
/// takes on more than its share. If they prove larger still, the window is halved.
pub(crate) const RUN_BYTES_PER_INPUT_BYTE: f64 = 2.0;

#[derive(Clone, Debug)]
pub(crate) struct Window {
    pub span: Span,
    /// The widest that fits, once that has been judged.
    width: Option<u32>,
    /// The end of the furthest window that has been scanned.
    scanned_to: u32,
}

impl Window {
    pub fn new(span: Span) -> Window {
        Window { span, width: None, scanned_to: 0 }
    }

    pub fn clip(&self, cover: Cover) -> Cover {
        Cover { partitions: cover.partitions.intersect(self.span), ..cover }
    }

    /// A sender's scratch is full. Returns whether a narrower window is possible.
    pub fn narrow(&mut self) -> bool {
        self.width = Some(self.span.len().div_ceil(2));
        self.span.len() > 1
    }
}

impl Schedule {
    pub(crate) fn slide_window(&mut self, view: View, out: &mut Vec<Step>) {
        let partitions = view.ledger.extent().partitions;
        let Some(width) = self.window.width.or_else(|| self.width_that_fits(view)) else { return };
        self.window.width = Some(width);

        let span = self.window.span;
        if self.senders.is_scanned() && span.end > self.window.scanned_to {
            self.window.scanned_to = span.end;
            self.milestones += 1;
        }
        let fetching = || self.claims.counted().filter(|open| open.is_fetching());
        let is_used =
            fetching().next().is_some() || self.claims.unclaimed().covers_in(span).next().is_some();
        if is_used && span.len() <= width {
            return;
        }
        let unclaimed = self.claims.unclaimed().covers().take(1);
        let wanted = unclaimed.chain(fetching().map(|open| open.claim.cover));
        let Some(start) = wanted.map(|cover| cover.partitions.start).min() else { return };
        let span = Span::new(start, (start + width).min(partitions));

        let stranded = (self.claims.all())
            .filter(|open| open.is_fetching() && !span.encloses(open.claim.cover.partitions));
        for id in Vec::from_iter(stranded.map(|open| open.claim.id)) {
            self.revoke(id, "the window has moved", out);
        }
        self.milestones += u64::from(self.window.span.len() > width);
        self.window.span = span;
        self.senders.restart();
        self.warn("--scratch is short, so the input is scanned several times".into());
        out.push(Step::Broadcast(Order::Job(self.job, JobOrder::Window(span))));
    }

    fn width_that_fits(&self, view: View) -> Option<u32> {
        let capacities = view.fleet.live().filter_map(|worker| view.fleet.capacity(worker));
        let mut room: Vec<_> = capacities.map(|capacity| capacity.run_bytes_max).collect();
        room.sort_unstable();
        // One worker with little room sheds its splits. It is the usual worker that counts.
        let room_bytes = *room.get(room.len() / 2)? as f64 * room.len() as f64;
        let passes = (self.outlook.input_bytes * RUN_BYTES_PER_INPUT_BYTE / room_bytes).ceil();
        Some(view.ledger.extent().partitions.div_ceil((passes as u32).max(1)))
    }
}
