//! Finds the [rivals](crate::output::CommitRecords) that a Delta log in S3 shows, and the commits that were
//! overwritten in any store. In a shared folder, a rival's commit can be [waited for](Bucket::outlast_drafts).
//! In the other stores, every writer that is known here commits on a condition.

use std::collections::HashSet;
use std::pin::pin;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{DELTA_LOG_FOLDER, StoreKind, Url};
use lazyjoin_protocol::objects::TableWrite;
use serde_json::Value;

use super::authors::{Author, author, author_or_rival};
use super::commit::OldJob;
use super::version_of;
use crate::bucket::{Entry, path};
use crate::fault::is_denial;
use crate::output::CommitRecords;
use crate::{Bucket, Result};

/// A writer that has made none of so many versions is taken to have gone.
pub(super) const RECENT_VERSIONS: u64 = 1000;
const FIRST_LINES_AT_ONCE: usize = 32;
/// The folder in which Spark stages a commit through DynamoDB.
const STAGED: &str = ".tmp";

/// The writers that can commit to S3 with no condition: the field of `commitInfo` that names each, what
/// precedes its version there, and the first version that uses a condition by default.
const RIVALS: [(&str, &str, Option<[u32; 2]>); 6] = [
    ("engineInfo", "Delta-Lake/", Some([4, 5])),
    ("engineInfo", "Delta-Standalone/", None),
    // The kernel in Java, on which the connectors of Flink and others are built.
    ("engineInfo", "Kernel-", None),
    // It agrees on versions through a service of its own, which knows nothing of other writers.
    ("engineInfo", "Databricks-Runtime/", None),
    ("clientVersion", "delta-rs.", Some([0, 23])),
    ("clusterId", "trino-", Some([457, 0])),
];

/// What the first lines of a log's entries show.
#[derive(Default)]
pub(super) struct Survey {
    /// The latest sign of a rival, and its version. A lock's files have none, and count as the latest.
    rival: Option<(u64, String)>,
    /// The recorded versions whose entries are not lazyjoin's: they were cleaned away, or overwritten.
    pub in_doubt: HashSet<u64>,
    pub old_jobs: Vec<OldJob>,
}

impl Survey {
    /// Reads the entries from version `first` on, and the `recorded` ones. Rivals count from `recent` on.
    pub async fn of(
        bucket: &Bucket,
        table: &Url,
        [first, recent]: [u64; 2],
        recorded: &[u64],
    ) -> Result<Survey> {
        let look = |Entry { relative, meta }| async move {
            let version = version_of(&relative).filter(|it| relative == format!("{it:020}.json"));
            let author = match version {
                Some(it) => Some((it, author_or_rival(bucket, table, it, meta.size).await?)),
                None => None,
            };
            Ok((relative, author))
        };
        let look_back = |version| async move {
            Ok((String::new(), Some((version, author(bucket, table, version).await?))))
        };
        let earlier = Vec::from_iter(recorded.iter().copied().filter(|&it| it < first));
        let earlier = stream::iter(earlier).map(look_back).buffer_unordered(FIRST_LINES_AT_ONCE);
        // This name sorts before every version.
        let staged = match first > 0 && can_be_overwritten(table) {
            true => Some(bucket.entries(&table.join(DELTA_LOG_FOLDER).join(STAGED))?.take(1)),
            false => None,
        };
        let staged = stream::iter(staged).flatten();
        let staged = staged.map_ok(|it| (format!("{STAGED}/{}", it.relative), None));
        let entries = bucket.log_entries(table, first)?;
        let entries = entries.map_ok(look).try_buffer_unordered(FIRST_LINES_AT_ONCE);
        let mut entries = pin!(stream::select(entries, stream::select(earlier, staged)));
        let in_doubt = recorded.iter().copied().collect();
        let mut survey = Survey { in_doubt, ..Survey::default() };
        while let Some((name, author)) = entries.try_next().await? {
            let sign = match author {
                Some((version, Author::Lazyjoin { name_in_0_1, .. })) => {
                    survey.in_doubt.remove(&version);
                    survey.old_jobs.extend(name_in_0_1.map(|name| OldJob { version, name }));
                    None
                }
                Some((version, Author::Other { rival: Some(rival) })) if version >= recent => {
                    Some((version, format!("its version {version} is by `{rival}`")))
                }
                _ if is_of_a_lock(&name) => Some((
                    u64::MAX,
                    format!("`{DELTA_LOG_FOLDER}/{name}` is from a writer with a lock of its own"),
                )),
                _ => None,
            };
            survey.rival = survey.rival.take().max(sign);
        }
        Ok(survey)
    }

    /// Says why the job's commit would not be safe, if it would not.
    pub async fn danger(&self, bucket: &Bucket, write: &TableWrite) -> Result<Option<String>> {
        let is_exposed = can_be_overwritten(&write.table) && !write.is_sole_writer;
        match self.rival.as_ref().filter(|_| is_exposed) {
            Some((_, sign)) if !rejects_overwrites(bucket, write).await? => Ok(Some(format!(
                "{sign}, which commits to S3 with no condition, and so can erase this join's commit"
            ))),
            _ => Ok(None),
        }
    }
}

pub(super) fn can_be_overwritten(table: &Url) -> bool {
    table.store() == StoreKind::S3
}

pub(super) fn records(bucket: &Bucket, table: &Url) -> CommitRecords {
    CommitRecords::new(bucket, &table.join(DELTA_LOG_FOLDER))
}

/// The latest version, once no rename can replace it or an earlier one. A job confirms or builds on no other.
pub(super) async fn final_version(bucket: &Bucket, table: &Url) -> Result<Option<u64>> {
    let Some(latest) = bucket.latest_version(table).await? else { return Ok(None) };
    outlast_drafts(bucket, table, latest).await.map(|()| Some(latest))
}

/// For the versions up to `last`. Spark calls a draft `.VERSION.json.UUID.tmp`.
pub(super) async fn outlast_drafts(bucket: &Bucket, table: &Url, last: u64) -> Result<()> {
    let is_draft = |name: &str| {
        let rest =
            name.strip_prefix('.').filter(|it| it.contains(".json.") && it.ends_with(".tmp"));
        rest.and_then(version_of).is_some_and(|it| it <= last)
    };
    bucket.outlast_drafts(&table.join(DELTA_LOG_FOLDER), is_draft).await
}

/// The name that a rival has given itself in this `commitInfo`, unless it is from no known rival.
pub(super) fn rival_in(info: &Value) -> Option<String> {
    let named = RIVALS.iter().find_map(|(field, label, safe_from)| {
        let name = info[field].as_str()?;
        let version = name.split(' ').find_map(|word| word.strip_prefix(label))?;
        let numbers = version.split(|it: char| !it.is_ascii_digit()).flat_map(str::parse::<u32>);
        let is_safe = safe_from.is_some_and(|it| numbers.take(2).ge(it));
        Some((!is_safe).then(|| name.chars().take(100).collect()))
    });
    // Spark gave no name before Delta 1.1, and only the libraries in Java wrote this field then.
    let is_old_spark = info["isBlindAppend"].is_boolean()
        && ["engineInfo", "kernelVersion"].iter().all(|it| info[it].is_null());
    named.unwrap_or_else(|| is_old_spark.then(|| "an early Delta Lake".into()))
}

/// Whether a file in a log's folder is one that Spark or delta-rs stages for a commit through DynamoDB,
/// or a lock of Trino's.
fn is_of_a_lock(name: &str) -> bool {
    name.starts_with("_commit_")
        || name.split_once('/').is_some_and(|(it, _)| [STAGED, "_sb_lock"].contains(&it))
}

/// Tries what a rival would, on an object of the job's own. Its name is as long as an entry's and ends
/// like one, so that a bucket's policy for entries covers it, but no reader takes it for one.
async fn rejects_overwrites(bucket: &Bucket, write: &TableWrite) -> Result<bool> {
    let object = write.table.join(&format!("{DELTA_LOG_FOLDER}/_{}-ow.json", write.job));
    bucket.create(&object, b"{}".to_vec()).await?;
    let outcome = bucket.put(&object, b"{}".to_vec()).await;
    // A writer need not be allowed to delete.
    bucket.delete(vec![path(&object)?]).await.ok();
    match outcome {
        Err(fault) if is_denial(&fault) => Ok(true),
        outcome => outcome.map(|()| false),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_writer_is_a_rival_until_the_version_that_commits_on_a_condition() {
        for (field, name, is_rival) in [
            ("engineInfo", "Apache-Spark/4.1.4 Delta-Lake/4.4.1", true),
            ("engineInfo", "Apache-Spark/3.5.6-amzn-1 Delta-Lake/3.3.2-amzn-0", true),
            ("engineInfo", "Apache-Spark/4.2.0 Delta-Lake/4.5.0", false),
            ("engineInfo", "Apache-Spark/4.2.0 Delta-Lake/4.10.0", false),
            ("engineInfo", "Apache-Spark/5.0.0 Delta-Lake/5.0.0rc1", false),
            ("engineInfo", "Apache-Spark/4.2.0 Delta-Lake/unknown", true),
            ("engineInfo", "flink-engine/1.16.1 Delta-Standalone/3.3.0", true),
            ("engineInfo", "Kernel-4.5.0/flink", true),
            ("engineInfo", "Databricks-Runtime/16.4.x-photon-scala2.12", true),
            ("engineInfo", "DuckDB", false),
            ("clientVersion", "delta-rs.0.22.3", true),
            ("clientVersion", "delta-rs.0.23.0", false),
            ("clientVersion", "delta-rs.py-1.7.0", false),
            ("clusterId", "trino-435-7f1c", true),
            ("clusterId", "trino-480-7f1c", false),
            ("clusterId", "0102-etl", true),
        ] {
            let info = json!({ field: name, "isBlindAppend": true });
            assert_eq!(rival_in(&info).is_some(), is_rival, "{name}");
        }
        assert_eq!(rival_in(&json!({ "operation": "WRITE" })), None);
    }
}
