//! The uplinks of the racks that workers name with `--rack`.
//!
//! Nothing can be measured at a switch. But a flow inside a rack crosses the same kinds of links as
//! one between racks, except for the uplinks. So an uplink is being waited for when the flows that
//! cross it are much slower than those inside racks, and what it then carries is its capacity.

use lazyjoin_model::{Direction, WorkerId};

use super::Smoothed;
use super::estimate::{Estimate, Load};
use super::links::Sample;
use crate::by_worker::ByWorker;

/// An uplink is full when a flow across it gets less than this part of what one inside a rack gets.
const FULL_BELOW: f64 = 0.5;

#[derive(Clone, Debug, Default)]
pub(super) struct Uplinks {
    /// Positions in `racks`.
    rack_of: ByWorker<Option<usize>>,
    pub racks: Vec<Rack>,
    inside_racks: Traffic,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Rack {
    pub name: String,
    pub inbound: Uplink,
    pub outbound: Uplink,
}

/// One direction of one rack's uplink.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Uplink {
    estimate: Estimate,
    pub is_full: bool,
    /// All that crosses it, and the part of that which is between two sound workers.
    all: Traffic,
    comparable: Traffic,
}

#[derive(Clone, Copy, Debug, Default)]
struct Traffic {
    this_round: Sample,
    bytes: Smoothed,
    waited_seconds: Smoothed,
}

impl Uplinks {
    pub fn set_rack(&mut self, worker: WorkerId, name: Option<&str>) {
        self.rack_of[worker] = name.map(|name| {
            self.racks.iter().position(|rack| rack.name == name).unwrap_or_else(|| {
                self.racks.push(Rack { name: name.into(), ..Rack::default() });
                self.racks.len() - 1
            })
        });
    }

    pub fn forget_rates(&mut self) {
        self.inside_racks = Traffic::default();
        self.racks.iter_mut().for_each(|it| (it.inbound, it.outbound) = Default::default());
    }

    /// `is_comparable` is false if either worker is slow itself, and so explains a slow flow.
    pub fn observe(&mut self, from: WorkerId, to: WorkerId, flow: Sample, is_comparable: bool) {
        let comparable = if is_comparable { flow } else { Sample::default() };
        let Some((from, to)) = self.rack_of[from].zip(self.rack_of[to]) else { return };
        if from == to {
            return self.inside_racks.this_round.add(comparable);
        }
        self.racks[from].outbound.observe(flow, comparable);
        self.racks[to].inbound.observe(flow, comparable);
    }

    /// Object storage is taken to lie outside every rack.
    pub fn observe_storage(&mut self, worker: WorkerId, direction: Direction, flow: Sample) {
        let Some(rack) = self.rack_of[worker].map(|at| &mut self.racks[at]) else { return };
        match direction {
            Direction::Inbound => rack.inbound.observe(flow, Sample::default()),
            Direction::Outbound => rack.outbound.observe(flow, Sample::default()),
        }
    }

    pub fn close_round(&mut self, seconds: f64) {
        self.inside_racks.close_round(seconds);
        let inside = self.inside_racks.flow_rate();
        for uplink in self.racks.iter_mut().flat_map(|it| [&mut it.inbound, &mut it.outbound]) {
            uplink.all.close_round(seconds);
            uplink.comparable.close_round(seconds);
            // With less than one flow waiting, it has no backlog to be judged by.
            uplink.is_full = uplink.comparable.waited_seconds.0 > 1.0
                && uplink.comparable.flow_rate() < inside * FULL_BELOW;
            let evidence = 1.0 - uplink.comparable.flow_rate() / inside;
            let load = if uplink.is_full { Load::WaitedFor { evidence } } else { Load::Busy };
            // An uplink has no typical rate to drift back to, so one that was full stays known as scarce.
            uplink.estimate.update(load, uplink.bytes_per_second(), f64::INFINITY);
        }
    }

    /// The most that a flow between these workers can expect from the uplinks, in bytes a second.
    /// A scarce uplink counts even in a round in which it was not found full. Otherwise the links of a
    /// whole rack were rated slow whenever few flows inside racks were left to compare with.
    pub fn flow_rate_max(&self, from: WorkerId, to: WorkerId) -> f64 {
        let scarce = self.crossed(from, to).filter(|uplink| uplink.estimate.is_limited);
        scarce.map(|uplink| uplink.comparable.flow_rate()).fold(f64::INFINITY, f64::min)
    }

    /// Whether a flow between these workers crosses an uplink that has been found full.
    pub fn is_scarce(&self, from: WorkerId, to: WorkerId) -> bool {
        self.crossed(from, to).any(|uplink| uplink.estimate.is_limited)
    }

    /// Whether at least half of the racks have an uplink that is full.
    pub fn are_full(&self) -> bool {
        let full = self.racks.iter().filter(|it| it.inbound.is_full || it.outbound.is_full).count();
        full > 0 && 2 * full >= self.racks.len()
    }

    fn crossed(&self, from: WorkerId, to: WorkerId) -> impl Iterator<Item = &Uplink> {
        let racks = self.rack_of[from].zip(self.rack_of[to]).filter(|(from, to)| from != to);
        racks
            .into_iter()
            .flat_map(|(from, to)| [&self.racks[from].outbound, &self.racks[to].inbound])
    }
}

impl Uplink {
    fn observe(&mut self, flow: Sample, comparable: Sample) {
        self.all.this_round.add(flow);
        self.comparable.this_round.add(comparable);
    }

    pub fn bytes_per_second(&self) -> f64 {
        self.all.bytes.0
    }
}

impl Traffic {
    fn close_round(&mut self, seconds: f64) {
        let sample = std::mem::take(&mut self.this_round);
        self.bytes.add(sample.bytes, seconds);
        self.waited_seconds.add(sample.waited_seconds, seconds);
    }

    /// The mean rate of one flow, in bytes a second.
    fn flow_rate(&self) -> f64 {
        self.bytes.0 / self.waited_seconds.0.max(1e-3)
    }
}
