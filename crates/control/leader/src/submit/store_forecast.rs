//! What object storage adds to a dry run: the download, a slower upload, and the merging of small files.

use std::time::Duration;

use lazyjoin_model::{Bottleneck, FileStats, JobRequest, Outcome, Side, StoreKind, StoreRates};
use lazyjoin_protocol::forecast::{Forecast, StoreForecast};
use lazyjoin_scheduler::Draft;

use crate::cluster::views::Observer;
use crate::objects::Conditions;

/// The values of a partition column are not known before the join.
const PARTITIONS_ASSUMED: u32 = 64;

/// `forecast` has so far counted only the links. `is_cut` says that each task writes one partition.
pub(super) fn count_store(
    forecast: &mut Forecast,
    request: &JobRequest,
    draft: &Draft,
    is_cut: bool,
    cluster: Observer,
) {
    let in_store = Side::BOTH.into_iter().filter(|&side| draft.tables[side].is_in_object_storage());
    let estimates = in_store.map(|side| forecast.inputs[side].estimate);
    let downloaded_bytes = estimates.map(|it| it.column_bytes.min(it.stored_bytes)).sum();
    let (table, workers) = (request.destination(), forecast.workers.max(1));
    if downloaded_bytes == 0 && table.is_none() {
        return;
    }
    let uploaded_bytes = if table.is_some() { forecast.copied_bytes } else { 0 };
    let ((rates, was_limit), mut merging_time) = (latest_rates(cluster), Duration::ZERO);
    if let (Some(time), Some(links)) = (&mut forecast.time, &forecast.throughput) {
        let link_rate = links.bytes_per_second / workers;
        let [download_rate, upload_rate] =
            [rates.download_bytes_per_second, rates.upload_bytes_per_second]
                .map(|it| it.unwrap_or(link_rate).max(1));
        let time_for =
            |bytes: u64, rate: u64| Duration::from_secs_f64((bytes / workers) as f64 / rate as f64);
        let join_time = time_for(downloaded_bytes, download_rate)
            .saturating_add(time_for(uploaded_bytes, upload_rate).max(*time));
        let conditions = Conditions {
            workers,
            store: table.map_or(StoreKind::S3, |it| it.store()),
            bytes_per_second: Some(if was_limit {
                upload_rate
            } else {
                upload_rate.max(link_rate)
            }),
            is_limit: true,
            join_time,
        };
        let is_whole = is_cut || request.write.partitioning().is_empty();
        let parts_max = if is_whole { 1 } else { PARTITIONS_ASSUMED };
        let segment =
            FileStats { bytes: draft.uploaded_segment_bytes(), parts_max, ..FileStats::default() };
        merging_time = conditions.merging_ahead(uploaded_bytes, &segment, request.write.file_bytes);
        *time = join_time.saturating_add(merging_time);
    }
    forecast.store = Some(StoreForecast { downloaded_bytes, uploaded_bytes, rates, merging_time });
}

/// Those of the latest join that used a store, and whether that set its pace.
fn latest_rates(cluster: Observer) -> (StoreRates, bool) {
    let mut used = cluster.catalog().jobs().latest_ended().filter_map(|ended| {
        let Outcome::Committed(summary) = &ended.outcome else { return None };
        Some((summary.resources.store, summary.resources.bottleneck == Some(Bottleneck::Store)))
    });
    used.find(|it| it.0 != StoreRates::default()).unwrap_or_default()
}
