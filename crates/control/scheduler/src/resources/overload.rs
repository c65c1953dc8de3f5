//! Finds the slow links of a large cluster in which every link has only a few Mbit/s.
//!
//! There, flows are a few packets long and wait in each other's queues, so they say little about
//! either end. But a slow link is the only kind whose own queue stays long while it carries little.
//! Such a worker is *overloaded*, and is given nothing in either direction, since the requests and
//! handshakes of hundreds of peers would fill its link by themselves.
//!
//! Without this, `slow-both` on 400 workers at 2 Mbit/s did not finish (`journal/crowds.md`).

use lazyjoin_model::{Direction, LARGE_CLUSTER_WORKERS_MIN, WorkerId};

use super::CRAWLING;
use super::estimate::Load;
use super::links::{Baseline, Sample, UNQUEUED_WEIGHT};
use crate::by_worker::ByWorker;

/// Below this rate, the few packets that keep a link full are a long wait for what comes behind.
const THIN_BELOW_BYTES_PER_SECOND: f64 = 1e6;
/// Of what comes in, the requests and acknowledgements for what goes out are not counted.
const RECEIVES_LITTLE_BELOW: f64 = 0.15;
/// A queue is long if a typical link would need this much traffic to make it.
const LONG_QUEUE_BYTES: f64 = 16e3;
const LONG_QUEUE_SECONDS_MIN: f64 = 0.1;
/// A link that drops what it cannot carry has no queue. It shows by the number of flows that wait for it.
const LINE_FLOWS_MIN: f64 = 24.0;
/// To overload a slow link again costs far more than to do without one that has recovered.
const OVERLOADED_SECONDS: f64 = 600.0;

/// For how many more seconds each worker counts as overloaded.
#[derive(Clone, Debug, Default)]
pub(super) struct Overloads(ByWorker<f64>);

impl Overloads {
    pub fn add(&mut self, worker: WorkerId) {
        if !self.has(worker) {
            tracing::info!(%worker, "a link is overloaded, so its worker gets no work");
        }
        self.0[worker] = OVERLOADED_SECONDS;
    }

    pub fn has(&self, worker: WorkerId) -> bool {
        self.0[worker] > 0.0
    }

    pub fn pass(&mut self, seconds: f64) {
        self.0.values_mut().for_each(|left| *left -= seconds);
    }
}

pub(super) fn are_links_thin(workers: usize, typical: f64) -> bool {
    workers >= LARGE_CLUSTER_WORKERS_MIN && typical < THIN_BELOW_BYTES_PER_SECOND
}

/// What one round's `sample` shows of one end of a thin link.
pub(super) fn load(sample: Sample, baseline: Baseline) -> Load {
    let little = match baseline.direction {
        Direction::Inbound => RECEIVES_LITTLE_BELOW,
        Direction::Outbound => CRAWLING,
    };
    // Busy processors delay the messages of every worker, so the delay must be well above that noise.
    let long = (LONG_QUEUE_BYTES / baseline.typical).max(LONG_QUEUE_SECONDS_MIN)
        + 4.0 * baseline.delay_noise;
    // If no heartbeat came from a worker that is still sending data, they are stuck in its queue.
    let is_queued = sample.delay.map_or(sample.bytes > 0.0, |delay| delay > long);
    match sample.rate() < baseline.typical * little {
        true if is_queued => Load::WaitedFor { evidence: baseline.round_seconds.min(1.0) },
        true if sample.flows() >= LINE_FLOWS_MIN => Load::WaitedFor { evidence: UNQUEUED_WEIGHT },
        _ => Load::Spare,
    }
}
