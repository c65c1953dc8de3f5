//! Reads the JSON that the commands print. No other module knows its fields, but for the documented `leader`.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use crate::history::{Call, End, Request};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum JobState {
    Unknown,
    Running,
    Committed,
    Failed,
    Cancelled,
}

/// A table as `tables` lists it.
#[derive(Clone, Debug, PartialEq)]
pub struct Listed {
    pub rows: u64,
    pub version: String,
}

/// What a `job`, a `cancel` or a submission says of its job. `None` if it leaves that open.
pub fn job_state(call: &Call) -> Option<JobState> {
    let named = match call.answer["state"].as_str() {
        Some("running") => Some(JobState::Running),
        Some("committed") => Some(JobState::Committed),
        Some("failed") => Some(JobState::Failed),
        Some("cancelled") => Some(JobState::Cancelled),
        _ => None,
    };
    match (&call.request, call.end) {
        (Request::PublishingJob(_), End::Exit(0)) => Some(JobState::Committed),
        (Request::Job { .. } | Request::Cancel { .. }, End::Exit(0)) => named,
        (Request::Job { .. } | Request::Cancel { .. }, End::Exit(2)) => Some(JobState::Unknown),
        // Every error says `failed`, even that of a command that never reached the cluster.
        (_, End::Exit(1)) => named.filter(|&state| state != JobState::Failed),
        _ => None,
    }
}

/// Whether this answer tells of a failure that is not final, since too few workers have recorded it.
pub fn is_unwitnessed(answer: &serde_json::Value) -> bool {
    answer["error"].as_str().is_some_and(|it| it.contains("too few workers have recorded"))
}

/// Whether this answer tells of a failure that is not final, since the job's table has not answered.
pub fn is_unchecked(answer: &serde_json::Value) -> bool {
    answer["error"].as_str().is_some_and(|it| it.contains("its table has not said"))
}

pub fn rows(call: &Call) -> Option<u64> {
    call.answer["rows"].as_u64()
}

pub fn warns_of_scratch(call: &Call) -> bool {
    call.answer["warnings"].to_string().contains("--scratch is short")
}

/// The bytes that a join's summary says were scanned, and those shuffled.
pub fn traffic_bytes(call: &Call) -> Option<(u64, u64)> {
    let workers = call.answer["workers"].as_array()?;
    let scanned = workers.iter().filter_map(|worker| worker["scanned_bytes"].as_u64()).sum();
    Some((scanned, call.answer["shuffled_bytes"].as_u64()?))
}

/// Whether a join's summary says that some second copies were joined again, and not sent.
pub fn has_recomputed_copies(call: &Call) -> bool {
    call.answer["recomputed_bytes"].as_u64().is_some_and(|bytes| bytes > 0)
}

/// The error that the command reported, or an empty string. In a stream's last event it is nested
/// one level deeper.
pub fn error(call: &Call) -> &str {
    let error = &call.answer["error"];
    error.as_str().or(error["error"].as_str()).unwrap_or_default()
}

/// `None` unless the call is a `tables` that succeeded.
pub fn tables(call: &Call) -> Option<BTreeMap<String, Listed>> {
    let entry = |table: &Value| {
        let listed =
            Listed { rows: table["rows"].as_u64()?, version: table["version"].as_str()?.into() };
        Some((table["name"].as_str()?.into(), listed))
    };
    let listed =
        call.answer["tables"].as_array().filter(|_| matches!(call.request, Request::Tables))?;
    Some(
        listed
            .iter()
            .map(|table| entry(table).expect("a table has a name, rows and a version"))
            .collect(),
    )
}

pub fn workers_up(status: &Call) -> BTreeSet<String> {
    let workers = status.answer["workers"].as_array().into_iter().flatten();
    workers
        .filter(|worker| worker["state"] == "up")
        .filter_map(|worker| Some(worker["address"].as_str()?.into()))
        .collect()
}

/// How many workers are on the roster and not up. `None` unless the call is a `status` that succeeded.
pub fn workers_absent(call: &Call) -> Option<usize> {
    let workers =
        call.answer["workers"].as_array().filter(|_| matches!(call.request, Request::Status))?;
    Some(workers.len() - workers_up(call).len())
}

/// The addresses of the leader and of all members of the quorum. `None` unless the call is a
/// `status` that succeeded.
pub fn coordinators(call: &Call) -> Option<BTreeSet<&str>> {
    let members = call.answer["coordinators"].as_array();
    let members = members.filter(|_| matches!(call.request, Request::Status))?;
    let addresses = members.iter().map(|member| &member["address"]).chain([&call.answer["leader"]]);
    Some(addresses.filter_map(Value::as_str).collect())
}

/// Whether `status` shows no table as short of copies.
pub fn none_short(status: &Call) -> bool {
    status.answer["short"].as_array().is_some_and(Vec::is_empty)
}
