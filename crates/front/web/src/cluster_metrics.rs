//! The metrics of the cluster as a whole. Only the leading coordinator reports them.

use lazyjoin_model::{Direction, Timestamp, WorkerState};
use lazyjoin_protocol::client::{JobState, Status};
use lazyjoin_protocol::overview::{JoinState, JoinSummary, Overview};

use crate::demand::workers_needed;
use crate::metrics::Scrape;

/// Bounds the series of the join metrics. Tables that are named by date would add one every night.
const TABLES_MAX: usize = 20;

pub(crate) fn add_cluster(scrape: &mut Scrape, status: &Status, overview: &Overview) {
    let in_state = |state| status.workers.iter().filter(|it| it.state == state).count() as f64;
    let states = [
        ("up", WorkerState::Up),
        ("resting", WorkerState::Resting),
        ("silent", WorkerState::Silent),
        ("down", WorkerState::Down),
    ];
    scrape.gauges("workers", "Workers, by state", "state", states.map(|it| (it.0, in_state(it.1))));
    // A job that still lists its tables is no join yet.
    let needed = workers_needed(overview).max(f64::from(!status.jobs.is_empty()));
    scrape.gauge("workers_needed", "Workers with which every join would meet its deadline", needed);
    scrape.gauge("jobs_running", "Jobs that have not ended", status.jobs.len() as f64);

    // Every running join reports the same slow links, so take the maximum and not the sum.
    let slow = |direction| {
        let counts = status.jobs.iter().map(|job| match &job.state {
            JobState::Running(it) => {
                it.slow_links.iter().filter(|it| it.direction == direction).count()
            }
            JobState::Ended(_) => 0,
        });
        counts.max().unwrap_or(0) as f64
    };
    let slow = [("inbound", slow(Direction::Inbound)), ("outbound", slow(Direction::Outbound))];
    scrape.gauges("slow_links", "Links that a running join finds slow", "direction", slow);

    let short: u64 = status.short.iter().map(|table| table.files_short).sum();
    let unavailable: u64 = status.short.iter().map(|table| table.files_unavailable).sum();
    scrape.gauge("files_short", "Files of tables that are short of copies", short as f64);
    scrape.gauge("files_unavailable", "Files of tables with no live copy", unavailable as f64);
    let expiring = status.expiring_keys.len() as f64;
    scrape.gauge("keys_expiring", "Unrevoked keys within 30 days of their expiry", expiring);
}

/// Adds metrics for the latest join into each table, labelled with the table's name. Table names
/// are private, so the caller must have checked the page token.
pub(crate) fn add_joins(scrape: &mut Scrape, overview: &Overview) {
    let mut latest: Vec<&JoinSummary> = Vec::new();
    for join in &overview.joins {
        if latest.len() < TABLES_MAX && latest.iter().all(|it| it.into != join.into) {
            latest.push(join);
        }
    }
    let mut gauge = |name, help, value: &dyn Fn(&JoinSummary) -> Option<f64>| {
        let values = latest.iter().filter_map(|join| Some((join.into.as_str(), value(join)?)));
        scrape.gauges(name, help, "table", values);
    };
    let seconds = |at: Option<Timestamp>| at.map(|at| at.0 as f64 / 1e3);
    let is = |join: &JoinSummary, state| Some(f64::from(join.state == state));
    let is_running = |join: &JoinSummary| {
        matches!(join.state, JoinState::Waiting | JoinState::Running | JoinState::Stalled)
    };
    gauge("join_running", "Whether the join has yet to end", &|it| Some(is_running(it).into()));
    gauge("join_late", "Whether the join is late for its deadline", &|it| Some(it.is_late.into()));
    gauge("join_stalled", "Whether the join makes no progress", &|it| is(it, JoinState::Stalled));
    gauge("join_failed", "Whether the join has failed", &|it| is(it, JoinState::Failed));
    gauge("join_progress_ratio", "How much of the join is done", &|it| Some(it.fraction.into()));
    gauge("join_start_timestamp_seconds", "When the join was submitted", &|it| {
        seconds(it.started_at)
    });
    gauge("join_end_timestamp_seconds", "When the join ended, or is expected to", &|it| {
        seconds(it.ended_at.or(it.expected_at))
    });
    gauge("join_deadline_timestamp_seconds", "The join's --deadline", &|it| seconds(it.deadline));
    gauge("join_commit_timestamp_seconds", "When a join last committed the table", &|latest| {
        let has_made =
            |it: &&JoinSummary| it.into == latest.into && it.state == JoinState::Committed;
        seconds(overview.joins.iter().find(has_made)?.ended_at)
    });
}
