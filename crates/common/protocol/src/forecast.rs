//! The answer to a dry run: what a join would do if it were submitted now.

use std::time::Duration;

use lazyjoin_model::{Estimate, Refreshed, Schema, Sides, StoreRates};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    pub inputs: Sides<InputForecast>,
    pub result: Schema,
    /// The workers that would take part.
    pub workers: u64,
    pub partitions: u32,
    pub local_hot_partitions: u32,
    pub popular_keys: u64,
    pub shuffled_bytes: u64,
    /// The number of matches is unknown, so this assumes that the result is as large as its input.
    pub copied_bytes: u64,
    /// This and `time` are absent until some job has saturated the links.
    pub throughput: Option<ClusterThroughput>,
    pub time: Option<Duration>,
    /// Present if an input or the result is in object storage.
    pub store: Option<StoreForecast>,
    /// What a refresh would do. The other fields are those of a full join in any case.
    pub refresh: Option<Refreshed>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputForecast {
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
    /// The files that their partition values do not rule out.
    pub files_read: u64,
    pub columns_read: Vec<String>,
    pub splits: u64,
    pub estimate: Estimate,
}

/// The forecast's `time` includes all of this.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreForecast {
    pub downloaded_bytes: u64,
    pub uploaded_bytes: u64,
    /// Where no job has measured one, the store is taken to be as fast as the links.
    pub rates: StoreRates,
    pub merging_time: Duration,
}

/// What all links carry together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterThroughput {
    pub bytes_per_second: u64,
    /// The earlier job that measured it, unless it is from the last few seconds.
    pub job: Option<String>,
}
