//! What a worker tells whoever monitors it. The figures are those of its latest heartbeat, so to
//! read them disturbs nothing.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use lazyjoin_model::{JobId, Traffic};
use lazyjoin_protocol::session::Heartbeat;

use crate::pool::lock;

#[derive(Clone, Default)]
pub struct Pulse(Arc<Mutex<Vitals>>);

#[derive(Clone, Debug, Default)]
pub struct Vitals {
    /// When the dispatcher last came round to a heartbeat.
    pub beat_at: Option<Instant>,
    pub is_in_session: bool,
    pub is_draining: bool,
    pub is_disk_stalled: bool,
    pub open_jobs: Vec<(JobId, Traffic)>,
    pub transfers: usize,
    pub unreachable_peers: usize,
    /// These two count from the start of the process.
    pub traffic: Traffic,
    pub disk_busy: Duration,
}

impl Pulse {
    pub fn read(&self) -> Vitals {
        lock(&self.0).clone()
    }

    pub(crate) fn beat(&self, now: Instant, is_in_session: bool) {
        let mut vitals = lock(&self.0);
        (vitals.beat_at, vitals.is_in_session) = (Some(now), is_in_session);
    }

    pub(crate) fn note(&self, heartbeat: &Heartbeat) {
        let mut vitals = lock(&self.0);
        let earlier = std::mem::replace(&mut vitals.open_jobs, heartbeat.traffic.clone());
        for (job, now) in &heartbeat.traffic {
            let then = earlier.iter().find(|it| it.0 == *job).map(|it| it.1).unwrap_or_default();
            vitals.traffic += Traffic {
                shuffled_bytes: now.shuffled_bytes.saturating_sub(then.shuffled_bytes),
                resent_bytes: now.resent_bytes.saturating_sub(then.resent_bytes),
                spilled_bytes: now.spilled_bytes.saturating_sub(then.spilled_bytes),
                copied_bytes: now.copied_bytes.saturating_sub(then.copied_bytes),
            };
        }
        vitals.is_draining = heartbeat.draining;
        vitals.is_disk_stalled = heartbeat.disk_stalled;
        vitals.transfers = heartbeat.progress.len();
        vitals.unreachable_peers = heartbeat.unreachable.len();
        vitals.disk_busy += heartbeat.disk_busy;
    }
}
