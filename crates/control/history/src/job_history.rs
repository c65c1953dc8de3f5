//! The history of one join.
//!
//! Time is cut into columns of equal width. When they run out, each pair becomes one, so a join of
//! ten seconds and one of ten hours take the same room.

use std::cmp::Reverse;
use std::time::Duration;

use lazyjoin_model::{Address, Timestamp, Traffic};
use serde::{Deserialize, Serialize};

use crate::{Incidents, Kind};

const COLUMNS_MAX: usize = 96;
/// A *strip* is one link's row of cells in the page's heat map. A compact history keeps the strips
/// of only this many workers: those that had the most trouble.
const STRIPS_MAX: usize = 24;
const ABRIDGED_COLUMNS_MAX: usize = 16;
const ABRIDGED_INCIDENTS_MAX: usize = 8;

/// A time series of the join's progress and of each link's traffic, and a list of incidents.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobHistory {
    /// When the join was submitted.
    pub started_at: Timestamp,
    pub ended_at: Option<Timestamp>,
    /// Whether it is expected to miss its deadline, by more than the forecast's usual error.
    pub is_late: bool,
    /// The present width of a column.
    pub column_millis: u64,
    pub columns: Vec<Column>,
    /// By worker id. An abridged job history has none.
    pub workers: Vec<Worker>,
    pub incidents: Incidents,
    pub traffic: Traffic,
    /// What a healthy link carries, as last measured.
    pub typical_bytes_per_second: Option<u64>,
    /// How many links were ever slow, and how many workers were ever lost.
    pub slow_links: u32,
    pub lost_workers: u32,
}

/// The whole join during one interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    /// How much of the interval a leader observed. It is zero for the history that was lost with a
    /// leader.
    pub seen_millis: u64,
    /// When the last snapshot was taken, counted from the join's submission.
    pub at_millis: u64,
    pub done_per_million: u32,
    /// When the join was then expected to end, counted from the same.
    pub expected_millis: Option<u64>,
    /// What all links together received, for this join and any other.
    pub bytes: u64,
    /// How often the scheduler moved work from one worker to another.
    pub moves: u64,
    /// The most at any one snapshot.
    pub slow_links: u32,
    pub absent_workers: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Worker {
    pub inbound: Link,
    pub outbound: Link,
    pub absent_millis: u64,
    /// The worker's address, kept once it has been slow or lost, since it may then retire and leave
    /// its id to a newcomer.
    pub troubled_as: Option<Address>,
}

/// One direction of a worker's link.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub condition: Condition,
    pub bytes: u64,
    /// What it can carry, as measured over the last few snapshots.
    pub bytes_per_second: Option<u64>,
    /// For how long it was slow, and its mean rate in that time.
    pub slow_millis: u64,
    pub slow_bytes_per_second: u64,
    /// A cell for each column, or none at all.
    pub strip: Vec<Cell>,
}

/// One link during one column's interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cell {
    pub kib: u64,
    /// The worst at any one snapshot.
    pub condition: Condition,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    /// The worker had no part in the join, or no record is left.
    #[default]
    Unseen,
    Fine,
    Slow,
    Absent,
}

impl JobHistory {
    pub fn submitted_at(started_at: Timestamp) -> JobHistory {
        JobHistory { started_at, ..JobHistory::default() }
    }

    /// Whether some leader has begun the join, which may first wait behind others.
    pub fn has_begun(&self) -> bool {
        !self.workers.is_empty() || !self.columns.is_empty()
    }

    /// The time since the submission. It never falls below the last snapshot's, even if this leader's clock
    /// is behind the last one's.
    pub fn millis_at(&self, now: Timestamp) -> u64 {
        let so_far = self.last_column().map_or(0, |last| last.at_millis);
        so_far.max(now.since(self.started_at).as_millis() as u64)
    }

    /// Notes the job's end. The recorder has missed a deadline that passed only in its last moments, or
    /// while it was not joining.
    pub fn end(&mut self, now: Timestamp, deadline: Option<Timestamp>) {
        self.ended_at = Some(now);
        if let Some(deadline) = deadline.filter(|&it| it < now && !self.is_late) {
            self.incidents.add(self.millis_at(deadline), 0, Kind::Late, None, "");
            self.is_late = true;
        }
    }

    pub fn last_column(&self) -> Option<&Column> {
        self.columns.iter().rfind(|column| column.seen_millis > 0)
    }

    /// How much was done at the last snapshot, from 0 to 1.
    pub fn fraction(&self) -> f64 {
        self.last_column().map_or(0.0, |last| f64::from(last.done_per_million) / 1e6)
    }

    pub fn expected_at(&self) -> Option<Timestamp> {
        Some(self.started_at + Duration::from_millis(self.last_column()?.expected_millis?))
    }

    /// The form that is logged and shown, which leaves out the strips of most workers.
    pub fn compact(&self) -> JobHistory {
        let trouble = |&at: &usize| {
            let Worker { inbound, outbound, absent_millis, .. } = &self.workers[at];
            let millis = absent_millis + inbound.slow_millis + outbound.slow_millis;
            Reverse((*absent_millis > 0, millis, inbound.condition != Condition::Unseen))
        };
        let mut striped = Vec::from_iter(0..self.workers.len());
        striped.sort_by_key(trouble);
        let mut workers = Vec::from_iter(self.workers.iter().map(Worker::without_strips));
        for &at in striped.iter().take(STRIPS_MAX) {
            workers[at] = self.workers[at].clone();
        }
        let (columns, incidents) = (self.columns.clone(), self.incidents.clone());
        JobHistory { columns, workers, incidents, ..*self }
    }

    /// The form in which an old join is kept. Its size does not depend on the cluster's.
    pub fn abridged(&self) -> JobHistory {
        let (columns, mut incidents) = (self.columns.clone(), self.incidents.clone());
        incidents.keep_most_severe(ABRIDGED_INCIDENTS_MAX);
        let mut abridged = JobHistory { columns, workers: Vec::new(), incidents, ..*self };
        while abridged.columns.len() > ABRIDGED_COLUMNS_MAX {
            abridged.pair_columns();
        }
        abridged
    }

    /// Makes the last column the one that holds `at_millis`, and gives every link a cell in it.
    pub(crate) fn extend_to(&mut self, at_millis: u64) {
        while at_millis / self.column_millis >= COLUMNS_MAX as u64 {
            self.pair_columns();
        }
        let count = self.columns.len().max((at_millis / self.column_millis) as usize + 1);
        self.columns.resize(count, Column::default());
        self.links_mut().for_each(|link| link.strip.resize(count, Cell::default()));
    }

    fn pair_columns(&mut self) {
        self.column_millis *= 2;
        pair(&mut self.columns, Column::merge);
        self.links_mut().for_each(|link| pair(&mut link.strip, Cell::merge));
    }

    fn links_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.workers.iter_mut().flat_map(|worker| [&mut worker.inbound, &mut worker.outbound])
    }
}

impl Column {
    pub(crate) fn merge(self, later: Column) -> Column {
        Column {
            seen_millis: self.seen_millis + later.seen_millis,
            bytes: self.bytes + later.bytes,
            moves: self.moves + later.moves,
            slow_links: self.slow_links.max(later.slow_links),
            absent_workers: self.absent_workers.max(later.absent_workers),
            ..if later.seen_millis > 0 { later } else { self }
        }
    }
}

impl Cell {
    pub(crate) fn merge(self, later: Cell) -> Cell {
        Cell { kib: self.kib + later.kib, condition: self.condition.max(later.condition) }
    }
}

impl Worker {
    fn without_strips(&self) -> Worker {
        let bare = |link: &Link| Link { strip: Vec::new(), ..*link };
        let (inbound, outbound) = (bare(&self.inbound), bare(&self.outbound));
        Worker { inbound, outbound, troubled_as: self.troubled_as.clone(), ..*self }
    }
}

fn pair<T: Copy>(items: &mut Vec<T>, merge: fn(T, T) -> T) {
    *items = items.chunks(2).filter_map(|two| two.iter().copied().reduce(merge)).collect();
}
