//! What a join would do if it were submitted now.

use std::time::Duration;

use lazyjoin_model::{Estimate, Schema, Sides};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    pub inputs: Sides<InputForecast>,
    pub result: Schema,
    /// Those that would take work.
    pub workers: u64,
    pub partitions: u32,
    pub home_partitions: u32,
    pub popular_keys: u64,
    pub shuffled_bytes: u64,
    /// Nobody knows how many rows will match, so this takes the result to be as large as its input.
    pub copied_bytes: u64,
    /// Both absent until some job has filled the links.
    pub pace: Option<Pace>,
    pub time: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputForecast {
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
    /// Those that their labels do not rule out.
    pub files_read: u64,
    pub columns_read: Vec<String>,
    pub splits: u64,
    pub estimate: Estimate,
}

/// What all links carry together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    pub bytes_per_second: u64,
    /// The earlier job that measured it, unless it is from the last few seconds.
    pub job: Option<String>,
}
