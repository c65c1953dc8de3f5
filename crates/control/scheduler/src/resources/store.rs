//! How fast object storage is, and whether workers wait for it or for their links to it.
//!
//! A transfer with the store crosses a link too. So the store is blamed only if that link has carried far
//! more between workers, or has no queue.

use lazyjoin_model::{StoreRates, WorkerId};
use lazyjoin_protocol::session::{Flow, Heartbeat};

use super::links::QUEUED_SECONDS_MIN;
use super::queue_delay::QueueDelay;
use super::{MARGIN, Smoothed, rank};
use crate::by_worker::ByWorker;

/// A rate is that of about so much of each worker's waiting, since one part can take seconds.
const RATE_SECONDS: f64 = 10.0;
/// A link that carries less than this part of its best is not full.
const FULL_PART: f64 = 0.4;

#[derive(Clone, Debug, Default)]
pub(super) struct Store(ByWorker<Client>);

#[derive(Clone, Debug, Default)]
struct Client {
    downloads: Rate,
    uploads: Rate,
    /// Parts of the last moments.
    waiting: Smoothed,
    queued: Smoothed,
    /// In bytes a second: what its link has lately carried with the store and from peers, and the most that
    /// it has got from peers.
    carried: Smoothed,
    best: f64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Rate {
    bytes: f64,
    seconds: f64,
}

impl Store {
    pub fn observe(
        &mut self,
        worker: WorkerId,
        heartbeat: &Heartbeat,
        flows: &[Flow],
        delay: Option<QueueDelay>,
    ) {
        let &Heartbeat { interval, downloads, uploads, uploading, capped, .. } = heartbeat;
        let (client, seconds) = (&mut self.0[worker], interval.as_secs_f64());
        client.downloads.add(downloads.work, downloads.busy.as_secs_f64());
        client.uploads.add(uploads.work, uploading.max(uploads.busy).as_secs_f64());
        client
            .waiting
            .add(downloads.busy.max(uploading).saturating_sub(capped).as_secs_f64(), seconds);
        let is_queued = delay.is_none_or(|it| it.inbound.max(it.outbound) > QUEUED_SECONDS_MIN);
        client.queued.add(f64::from(is_queued) * seconds, seconds);

        let pulled: f64 = flows.iter().map(|it| it.bytes as f64).sum();
        client.carried.add(pulled + downloads.work.max(uploads.work) as f64, seconds);
        let waited: f64 = flows.iter().map(|it| f64::from(it.waited_micros) / 1e6).sum();
        if waited > 0.0 && seconds > 0.0 {
            client.best = client.best.max(pulled / waited.clamp(seconds / 2.0, seconds));
        }
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.0[worker] = Client::default();
    }

    pub fn is_waited_for(&self, live: &[WorkerId]) -> bool {
        let median = |figure: fn(&Client) -> f64| {
            rank(live.iter().map(|&it| figure(&self.0[it])), 0.5).unwrap_or(0.0)
        };
        median(|it| it.waiting.0) > MARGIN
            && (median(|it| it.queued.0) < 1.0 - MARGIN
                || median(|it| it.carried.0) < FULL_PART * median(|it| it.best))
    }

    pub fn rates(&self) -> StoreRates {
        let mean = |rate: fn(&Client) -> Rate| {
            let rates = || self.0.iter().map(|(_, client)| rate(client));
            let seconds: f64 = rates().map(|it| it.seconds).sum();
            (seconds > 0.0).then(|| (rates().map(|it| it.bytes).sum::<f64>() / seconds) as u64)
        };
        StoreRates {
            download_bytes_per_second: mean(|it| it.downloads),
            upload_bytes_per_second: mean(|it| it.uploads),
        }
    }
}

impl Rate {
    fn add(&mut self, bytes: u64, seconds: f64) {
        let kept = RATE_SECONDS / (RATE_SECONDS + seconds);
        *self = Rate {
            bytes: self.bytes * kept + bytes as f64,
            seconds: self.seconds * kept + seconds,
        };
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lazyjoin_protocol::session::Usage;

    use super::*;

    /// A worker pulls at `pulled` bytes a second, and then uploads at a million for ten seconds.
    fn after(pulled: u64, queue_seconds: f64, is_capped: bool) -> (bool, Option<u64>) {
        let (mut store, worker, interval) = (Store::default(), WorkerId(0), Duration::from_secs(1));
        let flow = Flow { from: WorkerId(1), bytes: pulled, waited_micros: 3_000_000 };
        store.observe(worker, &Heartbeat { interval, ..Heartbeat::default() }, &[flow], None);
        let (uploads, capped) =
            (Usage { work: 1 << 20, busy: interval }, interval * is_capped.into());
        let beat =
            Heartbeat { interval, uploads, uploading: interval, capped, ..Heartbeat::default() };
        for _ in 0..10 {
            store.observe(
                worker,
                &beat,
                &[],
                Some(QueueDelay { inbound: 0.0, outbound: queue_seconds }),
            );
        }
        (store.is_waited_for(&[worker]), store.rates().upload_bytes_per_second)
    }

    #[test]
    fn the_store_is_blamed_only_for_a_wait_that_no_full_link_and_no_cap_explains() {
        assert_eq!(after(0, 0.0, false), (true, Some(1 << 20)));
        assert!(after(100 << 20, 0.05, false).0);
        assert!(!after(1 << 20, 0.05, false).0 && !after(0, 0.05, false).0);
        assert!(!after(0, 0.0, true).0);
    }
}
