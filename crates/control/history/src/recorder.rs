//! Writes the job history of a running join.
//!
//! Counting a transfer costs two additions. A snapshot costs a pass over the workers, so snapshots
//! are rarer in a large cluster.

use std::time::Duration;

use lazyjoin_model::{Address, Incarnation, JobId, Timestamp, WorkerId};

use crate::debounce::Debounce;
use crate::{Column, Condition, JobHistory, Kind, Snapshot, WorkerSnapshot, forecast};

const SNAPSHOT_GAP_MIN: Duration = Duration::from_millis(500);
const SNAPSHOT_GAP_PER_WORKER: Duration = Duration::from_millis(2);
/// How many snapshots in a row it takes to report each condition, or its end.
const SNAPSHOTS_FOR_ABSENT: u32 = 2;
const SNAPSHOTS_FOR_LATE: u32 = 4;
const SNAPSHOTS_FOR_STALLED: u32 = 16;
/// A forecast is often too long by this factor, so a join is called late only if it would miss its
/// deadline even so.
const FORECAST_SLACK: f64 = 1.25;
/// The scan keeps links from filling, so they seem slower than they will be.
const FORECAST_SLACK_WHILE_SCANNING: f64 = 2.0;
/// A new leader reports no incidents of workers for this many snapshots, since they take a moment
/// to find it, and their links must be measured again.
const SNAPSHOTS_TO_SETTLE: u32 = 6;
/// The history is logged often enough that a change of leader loses at most a sixteenth of it,
/// within the limits below.
const SAVES_PER_AGE: u32 = 16;
const SAVE_GAP_MIN: Duration = Duration::from_secs(1);
const SAVE_GAP_PER_WORKER: Duration = Duration::from_millis(40);
const SAVE_GAP_MAX: Duration = Duration::from_secs(180);
/// The indices of the two directions of a worker's link.
const INBOUND: usize = 0;
const OUTBOUND: usize = 1;

/// Builds a [`JobHistory`]. The leader counts transfers and notes incidents as they come, takes a
/// snapshot when one is due, and logs whatever [`HistoryRecorder::save`] returns.
pub struct HistoryRecorder {
    job: JobId,
    deadline: Option<Timestamp>,
    history: JobHistory,
    /// By worker id.
    trackers: Vec<WorkerTracker>,
    snapshot_at: Timestamp,
    has_snapshot: bool,
    saved_at: Option<Timestamp>,
    unsettled_snapshots: u32,
    snapshots_without_gain: u32,
    moves: u64,
    hot_partitions: usize,
    late: Debounce,
}

/// What is remembered of a worker between snapshots. Each pair is inbound, then outbound.
#[derive(Clone, Default)]
struct WorkerTracker {
    /// The bytes since the last snapshot.
    fresh_bytes: [u64; 2],
    slow: [Debounce; 2],
    absent: Debounce,
    incarnation: Option<Incarnation>,
    address: Option<Address>,
}

impl HistoryRecorder {
    /// Carries on from what was `saved` at the submission, or by an earlier leader.
    pub fn new(
        job: JobId,
        deadline: Option<Timestamp>,
        saved: Option<JobHistory>,
        now: Timestamp,
    ) -> HistoryRecorder {
        let mut recorder = HistoryRecorder::for_stage(job, deadline, saved, now);
        if recorder.history.has_begun() {
            recorder.note(now, Kind::NewLeader, None, "");
        }
        recorder
    }

    /// Carries on from what the same leader has saved of the job's other stages.
    pub fn for_stage(
        job: JobId,
        deadline: Option<Timestamp>,
        saved: Option<JobHistory>,
        now: Timestamp,
    ) -> HistoryRecorder {
        let is_resumed = saved.as_ref().is_some_and(JobHistory::has_begun);
        let history = saved.unwrap_or(JobHistory::submitted_at(now));
        let trackers = history.workers.iter().map(|worker| WorkerTracker {
            slow: [&worker.inbound, &worker.outbound]
                .map(|link| Debounce::new(link.condition == Condition::Slow)),
            absent: Debounce::new(worker.inbound.condition == Condition::Absent),
            ..WorkerTracker::default()
        });
        HistoryRecorder {
            job,
            deadline,
            trackers: trackers.collect(),
            late: Debounce::new(history.is_late),
            history,
            snapshot_at: now,
            has_snapshot: false,
            saved_at: None,
            unsettled_snapshots: if is_resumed { SNAPSHOTS_TO_SETTLE } else { 0 },
            snapshots_without_gain: 0,
            moves: 0,
            hot_partitions: 0,
        }
    }

    /// Notes a worker that is there as the join starts, so that it is reported as lost even if it
    /// dies before the first snapshot.
    pub fn add_worker(&mut self, worker: WorkerId) {
        let at = worker.0 as usize;
        self.history.workers.resize_with(self.history.workers.len().max(at + 1), Default::default);
        let worker = &mut self.history.workers[at];
        (worker.inbound.condition, worker.outbound.condition) = (Condition::Fine, Condition::Fine);
    }

    pub fn job_history(&self) -> &JobHistory {
        &self.history
    }

    pub fn is_late(&self) -> bool {
        self.late.is_on
    }

    /// Whether this leader has taken a snapshot yet.
    pub fn has_snapshot(&self) -> bool {
        self.has_snapshot
    }

    /// Whether the join has shown no progress for many snapshots. It is only for display.
    pub fn is_stalled(&self) -> bool {
        self.snapshots_without_gain >= SNAPSHOTS_FOR_STALLED
    }

    /// Counts bytes that one worker has received from another. They are ignored if the two are the
    /// same, or if either id is unknown.
    pub fn count_flow(&mut self, from: WorkerId, to: WorkerId, bytes: u64, workers: usize) {
        if self.trackers.len() < workers {
            self.trackers.resize_with(workers, WorkerTracker::default);
        }
        if let Ok([from, to]) = self.trackers.get_disjoint_mut([from.0 as usize, to.0 as usize]) {
            to.fresh_bytes[INBOUND] += bytes;
            from.fresh_bytes[OUTBOUND] += bytes;
        }
    }

    /// Adds an incident to the history, and writes it to the coordinator's own log.
    pub fn note(&mut self, now: Timestamp, kind: Kind, worker: Option<WorkerId>, detail: &str) {
        let (job, named) = (self.job, worker.map(tracing::field::display));
        let said = Some(detail).filter(|detail| !detail.is_empty());
        tracing::info!(%job, incident = ?kind, worker = named, detail = said, "{}", kind.headline());
        let (at_millis, together_millis) =
            (self.history.millis_at(now), self.history.column_millis);
        self.history.incidents.add(at_millis, together_millis, kind, worker, detail);
    }

    pub fn is_snapshot_due(&self, now: Timestamp) -> bool {
        now >= self.snapshot_at + snapshot_gap(self.trackers.len())
    }

    pub fn snapshot(&mut self, now: Timestamp, snapshot: &Snapshot) {
        let workers = snapshot.workers.len().max(self.trackers.len());
        self.trackers.resize_with(workers, WorkerTracker::default);
        self.history.workers.resize_with(workers, Default::default);
        if self.history.columns.is_empty() {
            self.history.column_millis = 2 * snapshot_gap(workers).as_millis() as u64;
        }
        let mut column = Column {
            seen_millis: (now.since(self.snapshot_at).as_millis() as u64).max(1),
            at_millis: self.history.millis_at(now),
            done_per_million: (snapshot.fraction.clamp(0.0, 1.0) * 1e6) as u32,
            moves: snapshot
                .moves
                .saturating_sub(std::mem::replace(&mut self.moves, snapshot.moves)),
            ..Column::default()
        };
        (self.snapshot_at, self.has_snapshot) = (now, true);
        self.history.extend_to(column.at_millis);
        self.unsettled_snapshots = self.unsettled_snapshots.saturating_sub(1);
        for (tracker, address) in self.trackers.iter_mut().zip(&snapshot.addresses) {
            tracker.address = address.clone().or(tracker.address.take());
        }
        for (worker, seen) in (0..).map(WorkerId).zip(&snapshot.workers) {
            if self.unsettled_snapshots == 0 {
                self.detect_incidents(now, worker, *seen);
            }
            self.record(worker, *seen, &mut column);
        }
        self.note_hot_keys(now, &snapshot.hot_partitions);
        self.forecast(now, snapshot, &mut column);

        let history = &mut self.history;
        history.is_late = self.late.is_on;
        history.traffic = snapshot.traffic;
        history.typical_bytes_per_second =
            snapshot.typical_bytes_per_second.or(history.typical_bytes_per_second);
        let last = history.columns.last_mut().expect("it has been extended");
        *last = last.merge(column);
    }

    fn detect_incidents(&mut self, now: Timestamp, worker: WorkerId, seen: Option<WorkerSnapshot>) {
        let (at, mut kinds) = (worker.0 as usize, Vec::new());
        let tracker = &mut self.trackers[at];
        let has_a_part = self.history.workers[at].inbound.condition != Condition::Unseen;
        let change = tracker.absent.see(has_a_part && seen.is_none(), SNAPSHOTS_FOR_ABSENT);
        kinds.extend(change.map(|is_on| if is_on { Kind::WorkerLost } else { Kind::WorkerBack }));
        if let Some(WorkerSnapshot { incarnation, inbound, outbound }) = seen {
            let is_new =
                tracker.incarnation.replace(incarnation).is_some_and(|it| it != incarnation);
            kinds.extend((is_new && !tracker.absent.is_on).then_some(Kind::WorkerRestarted));
            let ways = [(inbound, Kind::SlowInbound), (outbound, Kind::SlowOutbound)];
            for (slow, (measured, kind)) in tracker.slow.iter_mut().zip(ways) {
                let snapshots =
                    measured.snapshots_to_believe(self.history.typical_bytes_per_second);
                let change = slow.see(measured.is_slow, snapshots);
                kinds.extend(change.map(|is_on| if is_on { kind } else { Kind::LinkRecovered }));
            }
        }
        kinds.into_iter().for_each(|kind| self.note(now, kind, Some(worker), ""));
    }

    fn record(&mut self, worker: WorkerId, seen: Option<WorkerSnapshot>, column: &mut Column) {
        let (history, tracker) = (&mut self.history, &mut self.trackers[worker.0 as usize]);
        let worker = &mut history.workers[worker.0 as usize];
        let fresh_bytes = std::mem::take(&mut tracker.fresh_bytes);
        if seen.is_none() && worker.inbound.condition == Condition::Unseen {
            return;
        }
        column.bytes += fresh_bytes[INBOUND];
        if tracker.absent.is_on {
            history.lost_workers += u32::from(worker.absent_millis == 0);
            worker.absent_millis += column.seen_millis;
            column.absent_workers += 1;
        }
        let is_troubled = tracker.absent.is_on || tracker.slow.iter().any(|it| it.is_on);
        if is_troubled && worker.troubled_as.is_none() {
            worker.troubled_as = tracker.address.clone();
        }
        let measured = seen.map(|it| [it.inbound, it.outbound]).unwrap_or_default();
        for (way, link) in [&mut worker.inbound, &mut worker.outbound].into_iter().enumerate() {
            link.condition = match (tracker.absent.is_on, tracker.slow[way].is_on) {
                (true, _) => Condition::Absent,
                (false, true) => Condition::Slow,
                (false, false) => Condition::Fine,
            };
            if link.condition == Condition::Slow {
                history.slow_links += u32::from(link.slow_millis == 0);
                link.add_slow_time(measured[way], column.seen_millis);
                column.slow_links += 1;
            }
            link.measure(measured[way]);
            link.add_bytes(fresh_bytes[way]);
        }
    }

    /// Hot partitions are found as the scan goes on, so only the first and each doubling of their
    /// number is an incident.
    fn note_hot_keys(&mut self, now: Timestamp, parts: &[f64]) {
        if !parts.is_empty() && parts.len() >= 2 * self.hot_partitions {
            self.hot_partitions = parts.len();
            let percent = 100.0 * parts.iter().sum::<f64>();
            let count = parts.len();
            let which = if count == 1 { "partition holds" } else { "partitions hold" };
            let detail = format!("{count} {which} {percent:.1}% of the input");
            self.note(now, Kind::HotKeys, None, &detail);
        }
    }

    /// Updates the expected end, and whether the join is stalled or late.
    fn forecast(&mut self, now: Timestamp, snapshot: &Snapshot, column: &mut Column) {
        let before = self.history.last_column().map_or(0, |last| last.done_per_million);
        let has_gained = column.done_per_million > before || snapshot.is_computing;
        self.snapshots_without_gain = if has_gained { 0 } else { self.snapshots_without_gain + 1 };
        let by_links = snapshot.time_left.filter(|_| !self.is_stalled());
        let left = forecast::time_left(&self.history.columns, column, by_links);
        column.expected_millis = left.map(|left| self.history.millis_at(now + left));

        let Some(deadline) = self.deadline else { return };
        let slack = match (self.is_late(), snapshot.is_scanning) {
            (true, _) => 1.0,
            (false, true) => FORECAST_SLACK_WHILE_SCANNING,
            (false, false) => FORECAST_SLACK,
        };
        let is_too_long = |left: Duration| now + left.div_f64(slack) > deadline;
        let seems_late = now > deadline || left.map_or(self.is_late(), is_too_long);
        if let Some(is_late) = self.late.see(seems_late, SNAPSHOTS_FOR_LATE) {
            self.note(now, if is_late { Kind::Late } else { Kind::OnTime }, None, "");
        }
    }

    /// What to log for the next leader, when that is due.
    pub fn save(&mut self, now: Timestamp) -> Option<JobHistory> {
        let gap_min = SAVE_GAP_MIN + SAVE_GAP_PER_WORKER * self.trackers.len() as u32;
        let gap = (now.since(self.history.started_at) / SAVES_PER_AGE).min(SAVE_GAP_MAX);
        self.saved_at.is_none_or(|at| now >= at + gap.max(gap_min)).then(|| {
            self.saved_at = Some(now);
            self.history.compact()
        })
    }
}

/// It spans at least two heartbeats, so that each snapshot has heard from every worker.
fn snapshot_gap(workers: usize) -> Duration {
    SNAPSHOT_GAP_MIN.max(SNAPSHOT_GAP_PER_WORKER * workers as u32)
}
