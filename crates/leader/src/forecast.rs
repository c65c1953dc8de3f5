//! Says what a planned join would do, for a dry run.
//!
//! The time is that of the links alone, kept full, since they are what bounds a large join.

use std::time::Duration;

use lazyjoin_model::{Direction, Outcome, Plan, Redundancy, Side, Sides};
use lazyjoin_protocol::forecast::{Forecast, InputForecast, Pace};

use crate::Cluster;
use crate::planning::Planned;

pub(crate) fn forecast(planned: Planned, redundancy: Redundancy, cluster: &Cluster) -> Forecast {
    let Planned { plan, shape, draft } = planned;
    let inputs = Sides::from_fn(|side| InputForecast {
        files: draft.tables[side].files.len() as u64,
        rows: draft.tables[side].rows(),
        bytes: draft.tables[side].bytes(),
        files_read: draft.files[side].len() as u64,
        columns_read: shape.columns_read(side),
        splits: plan.splits[side].len() as u64,
        estimate: plan.estimates[side],
    });
    let workers = cluster.fleet.willing().count() as u64;
    let shuffled_bytes = shuffled_bytes(&plan, workers);
    let copied_bytes = match redundancy {
        Redundancy::OneCopy => 0,
        _ if draft.how.emits_pairs() => plan.estimates.bytes(),
        _ => plan.estimates[Side::Left].bytes(),
    };
    let pace = pace(workers, cluster);
    let time = pace.as_ref().map(|pace| {
        Duration::from_secs_f64(
            (shuffled_bytes + copied_bytes) as f64 / pace.bytes_per_second as f64,
        )
    });
    Forecast {
        inputs,
        workers,
        partitions: plan.partitioning.partitions,
        home_partitions: plan.partitioning.home_partitions,
        popular_keys: plan.partitioning.popular.len() as u64,
        result: plan.result,
        shuffled_bytes,
        copied_bytes,
        pace,
        time,
    }
}

fn shuffled_bytes(plan: &Plan, workers: u64) -> u64 {
    let (workers, partitioning) = (workers.max(1) as f64, &plan.partitioning);
    let big = plan.estimates.big_side();
    let [big, small] = [big, big.other()].map(|side| plan.estimates[side].bytes() as f64);
    // A home partition is claimed once for each worker, and so stands for that many others.
    let (away, home) = (
        f64::from(partitioning.shuffled().len()),
        f64::from(partitioning.home_partitions) * workers,
    );
    let small_copies = if away == 0.0 { workers } else { 1.0 };
    let bytes = big * away / (away + home) + small * small_copies;
    (bytes * (workers - 1.0) / workers) as u64
}

/// From the links as they are measured now, or else as the latest join found them.
fn pace(workers: u64, cluster: &Cluster) -> Option<Pace> {
    let total = |rates: Vec<[u64; 2]>| {
        let mean = |way: usize| {
            let known = Vec::from_iter(rates.iter().map(|it| it[way]).filter(|&rate| rate > 0));
            known.iter().sum::<u64>().checked_div(known.len() as u64)
        };
        Some(mean(0)?.min(mean(1)?) * workers).filter(|&total| total > 0)
    };
    let fleet = &cluster.fleet;
    let ways = [Direction::Inbound, Direction::Outbound];
    let now = fleet.willing().map(|it| ways.map(|way| fleet.measured_rate(it, way).unwrap_or(0)));
    if let Some(bytes_per_second) = total(now.collect()) {
        return Some(Pace { bytes_per_second, job: None });
    }
    cluster.catalog().jobs().latest_ended().find_map(|ended| {
        let Outcome::Committed(summary) = &ended.outcome else { return None };
        let shares = summary.workers.iter();
        let rates = shares.map(|it| [it.inbound_bytes_per_second, it.outbound_bytes_per_second]);
        let job = Some(ended.job.request.name.clone());
        Some(Pace { bytes_per_second: total(rates.collect())?, job })
    })
}
