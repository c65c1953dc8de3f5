//! The metrics of the cluster as a whole, which only its leader gives.

use lazyjoin_model::{Direction, Timestamp, WorkerState};
use lazyjoin_protocol::client::{JobState, Status};
use lazyjoin_protocol::overview::{Gist, JoinState, Overview};

use crate::metrics::Scrape;

/// A table that is named after its day would otherwise add series without end.
const TABLES_MAX: usize = 20;

pub(crate) fn describe(scrape: &mut Scrape, status: &Status, overview: &Overview) {
    let in_state = |state| status.workers.iter().filter(|it| it.state == state).count() as f64;
    let states = [
        ("up", WorkerState::Up),
        ("resting", WorkerState::Resting),
        ("silent", WorkerState::Silent),
        ("down", WorkerState::Down),
    ];
    scrape.gauges("workers", "Workers, by state", "state", states.map(|it| (it.0, in_state(it.1))));
    scrape.gauge("jobs_running", "Jobs that have not ended", status.jobs.len() as f64);

    // Joins share the links, so each that has begun gives the same list.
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
    describe_joins(scrape, overview);
}

/// The latest join into each table, labelled by that table.
fn describe_joins(scrape: &mut Scrape, overview: &Overview) {
    let mut latest: Vec<&Gist> = Vec::new();
    for gist in &overview.joins {
        if latest.len() < TABLES_MAX && latest.iter().all(|it| it.into != gist.into) {
            latest.push(gist);
        }
    }
    let mut gauge = |name, help, value: &dyn Fn(&Gist) -> Option<f64>| {
        let values = latest.iter().filter_map(|gist| Some((gist.into.as_str(), value(gist)?)));
        scrape.gauges(name, help, "table", values);
    };
    let seconds = |at: Option<Timestamp>| at.map(|at| at.0 as f64 / 1e3);
    let is = |gist: &Gist, state| Some(f64::from(gist.state == state));
    let is_running = |gist: &Gist| {
        matches!(gist.state, JoinState::Waiting | JoinState::Running | JoinState::Stalled)
    };
    gauge("join_running", "Whether it has yet to end", &|it| Some(is_running(it).into()));
    gauge("join_late", "Whether it is missing its deadline", &|it| Some(it.is_late.into()));
    gauge("join_stalled", "Whether it is getting no further", &|it| is(it, JoinState::Stalled));
    gauge("join_failed", "Whether it has failed", &|it| is(it, JoinState::Failed));
    gauge("join_progress_ratio", "How much of it is done", &|it| Some(it.fraction.into()));
    gauge("join_start_timestamp_seconds", "When it began", &|it| seconds(it.started_at));
    gauge("join_end_timestamp_seconds", "When it ended, or is expected to", &|it| {
        seconds(it.ended_at.or(it.expected_at))
    });
    gauge("join_deadline_timestamp_seconds", "Its --deadline", &|it| seconds(it.deadline));
    gauge("join_commit_timestamp_seconds", "When any join last made the table", &|latest| {
        let has_made = |it: &&Gist| it.into == latest.into && it.state == JoinState::Committed;
        seconds(overview.joins.iter().find(has_made)?.ended_at)
    });
}
