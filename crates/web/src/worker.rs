//! A worker's health and metrics.

use std::time::Duration;

use hyper::http::request::Parts;
use lazyjoin_worker::{Pulse, Vitals};

use crate::metrics::Scrape;
use crate::server::{Response, Site, check};

/// Heartbeats are at most a second apart, and wait for no disk or peer.
const HUNG_AFTER: Duration = Duration::from_secs(30);

pub struct WorkerSite(pub Pulse);

impl Site for WorkerSite {
    async fn answer(&self, request: &Parts) -> Option<Response> {
        let vitals = self.0.read();
        match request.uri.path() {
            "/healthz" => Some(check(why_unhealthy(&vitals))),
            "/readyz" => Some(check(why_unready(&vitals))),
            "/metrics" => Some(metrics(&vitals)),
            _ => None,
        }
    }
}

/// Only what a restart would cure.
fn why_unhealthy(vitals: &Vitals) -> Option<&'static str> {
    vitals.beat_at.is_some_and(|at| at.elapsed() > HUNG_AFTER).then_some("this worker has hung")
}

fn why_unready(vitals: &Vitals) -> Option<&'static str> {
    if vitals.is_draining {
        Some("this worker is draining")
    } else if !vitals.is_in_session {
        Some("this worker has no session with a leader")
    } else if vitals.is_disk_stalled {
        Some("this worker's disk is stalled")
    } else {
        why_unhealthy(vitals)
    }
}

fn metrics(vitals: &Vitals) -> Response {
    let mut scrape = Scrape::new("worker");
    scrape.gauge("ready", "Whether /readyz passes", why_unready(vitals).is_none());
    scrape.gauge("worker_disk_stalled", "Whether a write has hung", vitals.is_disk_stalled);
    for (name, help, count) in [
        ("worker_open_jobs", "Joins that this worker takes part in", vitals.open_jobs.len()),
        ("worker_transfers", "Claims being fetched, and copies under way", vitals.transfers),
        ("worker_unreachable_peers", "Peers that lately sent no data", vitals.unreachable_peers),
    ] {
        scrape.gauge(name, help, count as f64);
    }
    let traffic = vitals.traffic;
    for (name, help, bytes) in [
        ("worker_shuffled_bytes", "Blocks received from other workers", traffic.shuffled_bytes),
        ("worker_copied_bytes", "Segments received for running joins", traffic.copied_bytes),
        ("worker_resent_bytes", "Received, and then thrown away", traffic.resent_bytes),
        ("worker_spilled_bytes", "Written to scratch", traffic.spilled_bytes),
    ] {
        scrape.counter(name, help, bytes as f64);
    }
    let busy_seconds = vitals.disk_busy.as_secs_f64();
    scrape.counter("worker_disk_busy_seconds", "Time with a read or write under way", busy_seconds);
    scrape.finish()
}
