//! The text of a version that replaces a whole table. It follows from the publication and the
//! version before, so every worker that tries to write it writes the same bytes.

use lazyjoin_model::{JobId, SegmentId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::Publication;
use lazyjoin_rows::DeltaSchema;
use serde_json::{Value, json};

use super::snapshot::{Action, BASIC_FEATURES, ENGINE, LOCAL_TIME, Protocol, Snapshot};
use crate::Result;

pub(super) fn write(publication: &Publication, earlier: Snapshot) -> Result<Vec<u8>> {
    let Publication { job, job_name, table, intent, schema, segments } = publication;
    let schema = DeltaSchema::of(schema).map_err(|error| Fault::Unreadable(error.to_string()))?;
    let (time, mut text) = (intent.time_millis, Vec::new());
    let mut say = |action: Value| text.extend(format!("{action}\n").bytes());

    say(json!({ "commitInfo": {
        "timestamp": time,
        "operation": "WRITE",
        "operationParameters": { "mode": "Overwrite" },
        "engineInfo": ENGINE,
        "txnId": job.to_string(),
        "userMetadata": job_name,
    }}));
    say(json!({ "protocol": protocol(earlier.protocol.clone(), schema.has_local_time) }));
    let fresh = || json!({ "id": table_id(*job, time), "createdTime": time, "configuration": {} });
    let mut metadata = earlier.metadata.clone().map_or_else(fresh, Value::Object);
    metadata["format"] = json!({ "provider": "parquet", "options": {} });
    metadata["schemaString"] = schema.json.to_string().into();
    metadata["partitionColumns"] = json!([]);
    say(json!({ "metaData": metadata }));

    for path in earlier.live_paths() {
        say(json!({ "remove": { "path": path, "deletionTimestamp": time, "dataChange": true } }));
    }
    for &(serial, facts) in segments {
        let url = table.segment(SegmentId { job: *job, serial });
        say(json!({ "add": {
            "path": url.as_str()[table.as_str().len() + 1..],
            "partitionValues": {},
            "size": facts.bytes,
            "modificationTime": time,
            "dataChange": true,
            "stats": json!({ "numRecords": facts.rows }).to_string(),
        }}));
    }
    Ok(text)
}

pub(super) fn is_by(written: &[u8], job: JobId) -> bool {
    let first = serde_json::Deserializer::from_slice(written).into_iter::<Action>().next();
    let info = first.and_then(|action| action.ok()?.commit_info);
    info.is_some_and(|info| info["txnId"].as_str() == Some(&job.to_string()))
}

/// The lowest that will do, but never lower than it was.
fn protocol(earlier: Option<Protocol>, has_local_time: bool) -> Protocol {
    let names = |names: &[&str]| Some(names.iter().map(|&name| name.to_owned()).collect());
    match earlier {
        _ if has_local_time => Protocol {
            min_reader_version: 3,
            min_writer_version: 7,
            reader_features: names(&[LOCAL_TIME]),
            writer_features: names(&[&BASIC_FEATURES[..], &[LOCAL_TIME]].concat()),
        },
        Some(earlier) => earlier,
        None => Protocol {
            min_reader_version: 1,
            min_writer_version: 2,
            reader_features: None,
            writer_features: None,
        },
    }
}

/// In the form of a UUID. A job's id is random already.
fn table_id(job: JobId, time_millis: u64) -> String {
    let (job, time) = (job.to_string(), time_millis & 0xffff_ffff_ffff);
    format!("{}-{}-4{}-8{}00-{time:012x}", &job[..8], &job[8..12], &job[12..15], &job[15..])
}
