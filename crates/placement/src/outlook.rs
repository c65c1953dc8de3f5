//! When the job will end if every link is kept full. Each decision that could make a straggler is
//! held against this.

use lazyjoin_model::{Direction, Redundancy, WorkerId};

use crate::claims::{Open, Stage};
use crate::plan::{PULL_OVERHEAD_BYTES, claim_bytes};
use crate::{Schedule, View};

/// A slow link that ends early wastes little, and one that ends late idles all the others.
const SLOW_LINK_TRUSTED: f64 = 0.8;

#[derive(Clone, Debug, Default)]
pub(crate) struct Outlook {
    pub input_bytes: f64,
    /// The size of an ordinary claim, and of an ordinary worker's share.
    pub claim_bytes: f64,
    pub share_bytes: f64,
    /// What any claim costs, since it needs a pull from every sender.
    pub overhead_bytes: f64,
    /// Without the homes that their owners keep.
    pub unclaimed_bytes: f64,
    /// What is yet to be shuffled, unclaimed cells included, and yet to be copied.
    pub unfetched_bytes: f64,
    pub uncopied_bytes: f64,
    /// The part of `unfetched_bytes` that comes from all senders alike.
    spread_bytes: f64,
    /// The sum of the speeds of the workers that take claims.
    pub speed_total: f64,
    pub bound_bytes_total: f64,
    pub seconds_left: f64,
    /// The work of the claims written so far, and the bytes of their segments.
    written: (f64, f64),
}

/// What a worker has yet to receive and to send.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlog {
    pub inbound_bytes: f64,
    pub outbound_bytes: f64,
}

impl Outlook {
    pub fn new(input_bytes: u64) -> Outlook {
        Outlook { input_bytes: input_bytes as f64, ..Outlook::default() }
    }

    pub fn note_result(&mut self, cost: f64, result_bytes: u64) {
        self.written = (self.written.0 + cost, self.written.1 + result_bytes as f64);
    }

    /// The size of a claim's segment over the claim's cost.
    pub fn result_ratio(&self) -> f64 {
        let prior = self.claim_bytes.max(1.0);
        (self.written.1 + prior) / (self.written.0 + prior)
    }
}

impl Schedule {
    pub(crate) fn foresee(&mut self, view: View) {
        for open in self.claims.all_mut().filter(|open| open.is_fetching()) {
            let cost = self.sizes.cost(open.claim.cover);
            self.receivers[open.worker].bound_bytes += cost - open.cost;
            open.cost = cost;
        }
        self.measure_homes(view);
        let shuffled = self.claims.unclaimed().within(self.sizes.shuffled());
        let shuffled: f64 = shuffled.map(|cover| self.sizes.cost(cover)).sum();
        let (unclaimed, kept) =
            (shuffled + self.homes.unclaimed_bytes(), self.homes.kept_bytes_total());
        let unfetched: f64 = self.claims.counted().map(Open::unfetched_bytes).sum();
        let uncopied: f64 = self.claims.counted().map(|open| self.uncopied_bytes(open)).sum();
        let repairs = self.copies.wanted().filter_map(|id| Some((id, view.ledger.segment(id)?)));
        let repairs: f64 = repairs
            .map(|(id, it)| {
                it.segment.facts.bytes as f64 * (1.0 - self.copies.fraction_arrived(id))
            })
            .sum();

        let workers: Vec<_> =
            view.fleet.willing().filter(|&w| !self.receivers[w].cut_off).collect();
        let total = |direction| -> f64 {
            workers.iter().map(|&worker| self.shares.speed(view.fleet, worker, direction)).sum()
        };
        let speed = total(Direction::Inbound).min(total(Direction::Outbound)).max(0.01);
        let live = view.fleet.live().count().max(1);

        let outlook = &mut self.outlook;
        // While most workers are silent, or have yet to find a new leader, the rest must not get huge claims.
        let enrolled = view.roster.staying().count();
        outlook.claim_bytes = claim_bytes(outlook.input_bytes as u64, enrolled) as f64;
        outlook.overhead_bytes = PULL_OVERHEAD_BYTES * live as f64;
        outlook.share_bytes = outlook.input_bytes / live as f64;
        outlook.unclaimed_bytes = unclaimed - kept;
        outlook.unfetched_bytes = unclaimed - kept + unfetched;
        outlook.spread_bytes = outlook.unfetched_bytes - self.homes.owed_bytes_total();
        outlook.uncopied_bytes = unclaimed * outlook.result_ratio() + uncopied + repairs;
        outlook.speed_total =
            workers.iter().map(|&w| self.shares.speed_both_ways(view.fleet, w)).sum();
        outlook.bound_bytes_total = workers.iter().map(|&w| self.receivers[w].bound_bytes).sum();
        let copied =
            if matches!(view.ledger.redundancy(), Redundancy::OneCopy | Redundancy::ObjectStore) {
                0.0
            } else {
                1.0
            };
        outlook.seconds_left = (outlook.unfetched_bytes + outlook.uncopied_bytes * copied)
            / (speed * view.fleet.links().typical());

        for worker in workers {
            let is_fetching = self.claims.of(worker).any(|open| open.unfetched_bytes() > 0.0);
            self.copies.set_fetching(worker, is_fetching);
        }
        self.open_homes(view);
    }

    pub(crate) fn uncopied_bytes(&self, open: &Open) -> f64 {
        match open.stage {
            Stage::Copying(written) => self
                .copies
                .attempt(open.claim.id)
                .map_or(written.facts.bytes as f64, |attempt| attempt.bytes_left),
            _ => open.cost * self.outlook.result_ratio(),
        }
    }

    /// What the worker must carry whatever becomes of its claims.
    pub(crate) fn fixed_backlog(&self, worker: WorkerId) -> Backlog {
        Backlog {
            inbound_bytes: self.copies.backlog(worker),
            outbound_bytes: self.senders.duty(worker) * self.outlook.spread_bytes
                + self.homes.owed_bytes(worker),
        }
    }

    /// With its claims, and what is left of its home.
    pub(crate) fn backlog(&self, worker: WorkerId) -> Backlog {
        let mut backlog = self.fixed_backlog(worker);
        backlog.add(0.0, self.homes.kept_bytes(worker) * self.outlook.result_ratio());
        for open in self.claims.of(worker) {
            backlog.add(open.unfetched_bytes(), self.uncopied_bytes(open));
        }
        backlog
    }

    /// How long the worker's links need for a backlog.
    pub(crate) fn seconds_for(&self, worker: WorkerId, backlog: Backlog, view: View) -> f64 {
        let rate = |way| {
            let speed = self.shares.speed(view.fleet, worker, way);
            view.fleet.links().typical() * if speed < 1.0 { speed * SLOW_LINK_TRUSTED } else { 1.0 }
        };
        let inbound = backlog.inbound_bytes / rate(Direction::Inbound);
        inbound.max(backlog.outbound_bytes / rate(Direction::Outbound))
    }

    /// How long an idle, typical worker needs for a claim from start to end, with some margin.
    pub(crate) fn seconds_afresh(&self, cost: f64, view: View) -> f64 {
        let bytes = cost * (1.0 + self.outlook.result_ratio()) + self.outlook.overhead_bytes;
        1.5 * bytes / view.fleet.links().typical()
    }
}

impl Backlog {
    pub fn add(&mut self, inbound_bytes: f64, outbound_bytes: f64) {
        self.inbound_bytes += inbound_bytes;
        self.outbound_bytes += outbound_bytes;
    }
}
