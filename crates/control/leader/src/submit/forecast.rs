//! Says what a planned join would do, for a dry run.
//!
//! The time is that of the links and of any store, kept full, since they are what bounds a large join.

use std::time::Duration;

use lazyjoin_model::{Direction, JobRequest, Outcome, Plan, Redundancy, Refreshed, Side, Sides};
use lazyjoin_protocol::forecast::{ClusterThroughput, Forecast, InputForecast};

use super::planning::Planned;
use super::store_forecast::count_store;
use crate::cluster::views::Observer;

pub(crate) fn forecast(
    request: &JobRequest,
    planned: Planned,
    refresh: Option<Refreshed>,
    redundancy: Redundancy,
    cluster: Observer,
) -> Forecast {
    let Planned { plan, resolved, draft } = planned;
    let inputs = Sides::from_fn(|side| InputForecast {
        files: draft.tables[side].files.len() as u64,
        rows: draft.tables[side].rows(),
        bytes: draft.tables[side].bytes(),
        files_read: draft.files[side].len() as u64,
        columns_read: resolved.columns_read[side].clone(),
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
    let throughput = throughput(workers, cluster);
    let time = throughput.as_ref().map(|throughput| {
        Duration::from_secs_f64(
            (shuffled_bytes + copied_bytes) as f64 / throughput.bytes_per_second as f64,
        )
    });
    let mut forecast = Forecast {
        inputs,
        workers,
        partitions: plan.partitioning.partitions,
        local_hot_partitions: plan.partitioning.local_hot_partitions,
        popular_keys: plan.partitioning.popular.len() as u64,
        result: plan.result,
        shuffled_bytes,
        copied_bytes,
        throughput,
        time,
        store: None,
        refresh,
    };
    count_store(&mut forecast, request, &draft, plan.groups.is_some(), cluster);
    forecast
}

/// Estimates the bytes that cross the network. Rows with popular keys stay where they are, and if
/// all do, the small side is broadcast.
fn shuffled_bytes(plan: &Plan, workers: u64) -> u64 {
    let (workers, partitioning) = (workers.max(1) as f64, &plan.partitioning);
    let big = plan.estimates.big_side();
    let [big, small] = [big, big.other()].map(|side| plan.estimates[side].bytes() as f64);
    // Each worker has its own instance of a local hot partition, so it weighs as much as that many
    // ordinary ones.
    let (away, local_hot) = (
        f64::from(partitioning.shuffled().len()),
        f64::from(partitioning.local_hot_partitions) * workers,
    );
    let small_copies = if away == 0.0 { workers } else { 1.0 };
    let bytes = big * away / (away + local_hot) + small * small_copies;
    (bytes * (workers - 1.0) / workers) as u64
}

/// Estimates what all links carry together, from their present rates, or else from those that the
/// latest join measured.
fn throughput(workers: u64, cluster: Observer) -> Option<ClusterThroughput> {
    let total = |rates: Vec<[u64; 2]>| {
        let mean = |way: usize| {
            let known = Vec::from_iter(rates.iter().map(|it| it[way]).filter(|&rate| rate > 0));
            known.iter().sum::<u64>().checked_div(known.len() as u64)
        };
        Some(mean(0)?.min(mean(1)?) * workers).filter(|&total| total > 0)
    };
    let fleet = cluster.fleet;
    let ways = [Direction::Inbound, Direction::Outbound];
    let now = fleet.willing().map(|it| ways.map(|way| fleet.measured_rate(it, way).unwrap_or(0)));
    if let Some(bytes_per_second) = total(now.collect()) {
        return Some(ClusterThroughput { bytes_per_second, job: None });
    }
    cluster.catalog().jobs().latest_ended().find_map(|ended| {
        let Outcome::Committed(summary) = &ended.outcome else { return None };
        let shares = summary.workers.iter();
        let rates = shares.map(|it| [it.inbound_bytes_per_second, it.outbound_bytes_per_second]);
        let job = Some(ended.job.request.name.clone());
        Some(ClusterThroughput { bytes_per_second: total(rates.collect())?, job })
    })
}
