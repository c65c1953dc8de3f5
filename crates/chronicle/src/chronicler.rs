//! Writes the chronicle of a running join.
//!
//! A flow costs two additions. A look costs a pass over the workers, and comes the less often the
//! more of them there are.

use std::time::Duration;

use lazyjoin_model::{Address, Incarnation, JobId, Timestamp, WorkerId};

use crate::latch::Latch;
use crate::{Chronicle, Column, Condition, Kind, Look, Sighting, pace};

const LOOK_GAP_MIN: Duration = Duration::from_millis(500);
const LOOK_GAP_PER_WORKER: Duration = Duration::from_millis(2);
/// How many looks in a row it takes to believe each thing, or its opposite.
const LOOKS_FOR_ABSENT: u32 = 2;
const LOOKS_FOR_LATE: u32 = 4;
const LOOKS_FOR_STALLED: u32 = 16;
/// A forecast is often this much too long, so no warning is given that it alone would explain.
const FORECAST_SLACK: f64 = 1.25;
/// The scan keeps links from filling, so they seem slower than they will be.
const FORECAST_SLACK_WHILE_SCANNING: f64 = 2.0;
/// Workers take a moment to find a new leader, and it takes longer to measure their links again.
const LOOKS_TO_SETTLE: u32 = 6;
/// A change of leader loses at most this part of the history so far, within these limits.
const SAVES_PER_AGE: u32 = 16;
const SAVE_GAP_MIN: Duration = Duration::from_secs(1);
const SAVE_GAP_PER_WORKER: Duration = Duration::from_millis(40);
const SAVE_GAP_MAX: Duration = Duration::from_secs(180);

pub struct Chronicler {
    job: JobId,
    deadline: Option<Timestamp>,
    chronicle: Chronicle,
    /// By worker id.
    traces: Vec<Trace>,
    looked_at: Timestamp,
    has_looked: bool,
    saved_at: Option<Timestamp>,
    unsettled_looks: u32,
    looks_without_gain: u32,
    moves: u64,
    hot_partitions: usize,
    late: Latch,
}

/// What is remembered of a worker between looks. Each pair is inbound, then outbound.
#[derive(Clone, Default)]
struct Trace {
    fresh_bytes: [u64; 2],
    slow: [Latch; 2],
    absent: Latch,
    incarnation: Option<Incarnation>,
    address: Option<Address>,
}

impl Chronicler {
    /// Carries on from what an earlier leader `saved`, if it did.
    pub fn new(
        job: JobId,
        deadline: Option<Timestamp>,
        saved: Option<Chronicle>,
        now: Timestamp,
    ) -> Chronicler {
        let is_resumed = saved.is_some();
        let chronicle = saved.unwrap_or(Chronicle { started_at: now, ..Chronicle::default() });
        let traces = chronicle.workers.iter().map(|worker| Trace {
            slow: [&worker.inbound, &worker.outbound]
                .map(|link| Latch::new(link.condition == Condition::Slow)),
            absent: Latch::new(worker.inbound.condition == Condition::Absent),
            ..Trace::default()
        });
        let mut chronicler = Chronicler {
            job,
            deadline,
            traces: traces.collect(),
            late: Latch::new(chronicle.is_late),
            chronicle,
            looked_at: now,
            has_looked: false,
            saved_at: None,
            unsettled_looks: if is_resumed { LOOKS_TO_SETTLE } else { 0 },
            looks_without_gain: 0,
            moves: 0,
            hot_partitions: 0,
        };
        if is_resumed {
            chronicler.note(now, Kind::NewLeader, None, "");
        }
        chronicler
    }

    pub fn chronicle(&self) -> &Chronicle {
        &self.chronicle
    }

    pub fn is_late(&self) -> bool {
        self.late.is_on
    }

    /// Whether this leader has taken a look yet.
    pub fn has_looked(&self) -> bool {
        self.has_looked
    }

    pub fn is_stalled(&self) -> bool {
        self.looks_without_gain >= LOOKS_FOR_STALLED
    }

    /// Both ids must be below `workers`, or the flow is ignored.
    pub fn count_flow(&mut self, from: WorkerId, to: WorkerId, bytes: u64, workers: usize) {
        if self.traces.len() < workers {
            self.traces.resize_with(workers, Trace::default);
        }
        if let Ok([from, to]) = self.traces.get_disjoint_mut([from.0 as usize, to.0 as usize]) {
            to.fresh_bytes[0] += bytes;
            from.fresh_bytes[1] += bytes;
        }
    }

    pub fn note(&mut self, now: Timestamp, kind: Kind, worker: Option<WorkerId>, detail: &str) {
        let (job, named) = (self.job, worker.map(tracing::field::display));
        let said = Some(detail).filter(|detail| !detail.is_empty());
        tracing::info!(%job, incident = ?kind, worker = named, detail = said, "{}", kind.headline());
        let (at_millis, together_millis) = (self.millis(now), self.chronicle.column_millis);
        self.chronicle.incidents.add(at_millis, together_millis, kind, worker, detail);
    }

    pub fn is_look_due(&self, now: Timestamp) -> bool {
        now >= self.looked_at + look_gap(self.traces.len())
    }

    pub fn look(&mut self, now: Timestamp, look: &Look) {
        let workers = look.workers.len().max(self.traces.len());
        self.traces.resize_with(workers, Trace::default);
        self.chronicle.workers.resize_with(workers, Default::default);
        if self.chronicle.columns.is_empty() {
            self.chronicle.column_millis = 2 * look_gap(workers).as_millis() as u64;
        }
        let mut column = Column {
            seen_millis: (now.since(self.looked_at).as_millis() as u64).max(1),
            at_millis: self.millis(now),
            done_per_million: (look.fraction.clamp(0.0, 1.0) * 1e6) as u32,
            moves: look.moves.saturating_sub(std::mem::replace(&mut self.moves, look.moves)),
            ..Column::default()
        };
        (self.looked_at, self.has_looked) = (now, true);
        self.chronicle.extend_to(column.at_millis);
        self.unsettled_looks = self.unsettled_looks.saturating_sub(1);
        for (trace, address) in self.traces.iter_mut().zip(&look.addresses) {
            trace.address = address.clone().or(trace.address.take());
        }
        for (worker, sighting) in (0..).map(WorkerId).zip(&look.workers) {
            if self.unsettled_looks == 0 {
                self.judge(now, worker, *sighting);
            }
            self.record(worker, *sighting, &mut column);
        }
        self.note_hot_keys(now, &look.hot_partitions);
        self.foresee(now, look, &mut column);

        let chronicle = &mut self.chronicle;
        chronicle.is_late = self.late.is_on;
        chronicle.traffic = look.traffic;
        chronicle.typical_bytes_per_second =
            look.typical_bytes_per_second.or(chronicle.typical_bytes_per_second);
        let last = chronicle.columns.last_mut().expect("it has been extended");
        *last = last.then(column);
    }

    fn judge(&mut self, now: Timestamp, worker: WorkerId, sighting: Option<Sighting>) {
        let (at, mut kinds) = (worker.0 as usize, Vec::new());
        let trace = &mut self.traces[at];
        let has_a_part = self.chronicle.workers[at].inbound.condition != Condition::Unseen;
        let change = trace.absent.see(has_a_part && sighting.is_none(), LOOKS_FOR_ABSENT);
        kinds.extend(change.map(|is_on| if is_on { Kind::WorkerLost } else { Kind::WorkerBack }));
        if let Some(Sighting { incarnation, inbound, outbound }) = sighting {
            let is_new = trace.incarnation.replace(incarnation).is_some_and(|it| it != incarnation);
            kinds.extend((is_new && !trace.absent.is_on).then_some(Kind::WorkerRestarted));
            let ways = [(inbound, Kind::SlowInbound), (outbound, Kind::SlowOutbound)];
            for (slow, (gauge, kind)) in trace.slow.iter_mut().zip(ways) {
                let looks = gauge.looks_to_believe(self.chronicle.typical_bytes_per_second);
                let change = slow.see(gauge.is_slow, looks);
                kinds.extend(change.map(|is_on| if is_on { kind } else { Kind::LinkRecovered }));
            }
        }
        kinds.into_iter().for_each(|kind| self.note(now, kind, Some(worker), ""));
    }

    fn record(&mut self, worker: WorkerId, sighting: Option<Sighting>, column: &mut Column) {
        let (chronicle, trace) = (&mut self.chronicle, &mut self.traces[worker.0 as usize]);
        let worker = &mut chronicle.workers[worker.0 as usize];
        let fresh_bytes = std::mem::take(&mut trace.fresh_bytes);
        if sighting.is_none() && worker.inbound.condition == Condition::Unseen {
            return;
        }
        column.bytes += fresh_bytes[0];
        if trace.absent.is_on {
            chronicle.lost_workers += u32::from(worker.absent_millis == 0);
            worker.absent_millis += column.seen_millis;
            column.absent_workers += 1;
        }
        let is_troubled = trace.absent.is_on || trace.slow.iter().any(|it| it.is_on);
        if is_troubled && worker.troubled_as.is_none() {
            worker.troubled_as = trace.address.clone();
        }
        let gauges = sighting.map(|it| [it.inbound, it.outbound]).unwrap_or_default();
        for (way, link) in [&mut worker.inbound, &mut worker.outbound].into_iter().enumerate() {
            link.condition = match (trace.absent.is_on, trace.slow[way].is_on) {
                (true, _) => Condition::Absent,
                (false, true) => Condition::Slow,
                (false, false) => Condition::Fine,
            };
            if link.condition == Condition::Slow {
                chronicle.slow_links += u32::from(link.slow_millis == 0);
                link.crawl(gauges[way], column.seen_millis);
                column.slow_links += 1;
            }
            link.measure(gauges[way]);
            link.carry(fresh_bytes[way]);
        }
    }

    /// They are found as the scan goes on, so only the first and each doubling are told of.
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

    fn foresee(&mut self, now: Timestamp, look: &Look, column: &mut Column) {
        let before = self.chronicle.last_column().map_or(0, |last| last.done_per_million);
        let has_gained = column.done_per_million > before || look.is_computing;
        self.looks_without_gain = if has_gained { 0 } else { self.looks_without_gain + 1 };
        let by_links = look.time_left.filter(|_| !self.is_stalled());
        let left = pace::time_left(&self.chronicle.columns, column, by_links);
        column.expected_millis = left.map(|left| self.millis(now + left));

        let Some(deadline) = self.deadline else { return };
        let slack = match (self.is_late(), look.is_scanning) {
            (true, _) => 1.0,
            (false, true) => FORECAST_SLACK_WHILE_SCANNING,
            (false, false) => FORECAST_SLACK,
        };
        let is_too_long = |left: Duration| now + left.div_f64(slack) > deadline;
        let seems_late = now > deadline || left.map_or(self.is_late(), is_too_long);
        if let Some(is_late) = self.late.see(seems_late, LOOKS_FOR_LATE) {
            self.note(now, if is_late { Kind::Late } else { Kind::OnTime }, None, "");
        }
    }

    /// What to log for the next leader, when that is due.
    pub fn save(&mut self, now: Timestamp) -> Option<Chronicle> {
        let gap_min = SAVE_GAP_MIN + SAVE_GAP_PER_WORKER * self.traces.len() as u32;
        let gap = (now.since(self.chronicle.started_at) / SAVES_PER_AGE).min(SAVE_GAP_MAX);
        self.saved_at.is_none_or(|at| now >= at + gap.max(gap_min)).then(|| {
            self.saved_at = Some(now);
            self.chronicle.compact()
        })
    }

    pub fn finish(&self, now: Timestamp) -> Chronicle {
        Chronicle { ended_at: Some(now), ..self.chronicle.compact() }
    }

    /// It never falls, though this leader's clock be behind the last one's.
    fn millis(&self, now: Timestamp) -> u64 {
        let so_far = self.chronicle.last_column().map_or(0, |last| last.at_millis);
        so_far.max(now.since(self.chronicle.started_at).as_millis() as u64)
    }
}

/// Two heartbeats at least, so that each look hears from every worker.
fn look_gap(workers: usize) -> Duration {
    LOOK_GAP_MIN.max(LOOK_GAP_PER_WORKER * workers as u32)
}
