//! One pass over a log's large commits, before `delta_kernel` sees them.
//!
//! The kernel has no limit on its memory, so each action is sized up here. It also reads every commit again for
//! each question, though most are not about files. So the few other actions are kept, as the commit's *outline*.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::Url;
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{json_memory_bytes, list_bytes_max, metadata_bytes_max, oversized_bytes_max};
use object_store::{Error, ObjectStoreExt};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use super::bounded::NAME_OVERHEAD_BYTES;
use super::log::unreadable;
use super::{version_name, version_url};
use crate::bucket::path;
use crate::fault::fault;
use crate::steps::{hold_fetched, step};
use crate::{Bucket, Result, blocking};

/// No JSON needs more than this many times its length in memory once it is parsed.
const JSON_EXPANSION_MAX: usize = 256;
/// They share the limit on an action. A commit that needs more than its share is read again alone.
const COMMITS_AT_ONCE: usize = 16;
/// Outlines together take at most this part of the list limit.
const KEPT_DIVISOR: usize = 8;

/// What is known of the large commits since a checkpoint.
#[derive(Debug, Default)]
pub(super) struct Outlines {
    /// The length of their longest action.
    pub action_bytes: usize,
    by_name: BTreeMap<String, Outline>,
}

#[derive(Debug)]
pub(super) struct Outline {
    commit_bytes: u64,
    /// The commit without its actions on files.
    pub text: Bytes,
    /// At least what the kernel keeps for those.
    pub names_bytes: usize,
}

impl Outlines {
    /// The outline of the file that a listing shows with this name and size.
    pub fn of(&self, name: &str, bytes: u64) -> Option<&Outline> {
        self.by_name.get(name).filter(|it| it.commit_bytes == bytes)
    }

    /// Reads the commits that the kernel will replay for `version`, and that are large enough to matter.
    pub async fn read(bucket: &Bucket, table: &Url, version: u64) -> Result<Outlines> {
        let bytes_max = oversized_bytes_max().min(metadata_bytes_max());
        let large = bucket.large_commits(table, version, bytes_max / JSON_EXPANSION_MAX).await?;
        let kept_bytes_max = list_bytes_max() / KEPT_DIVISOR / large.len().max(1);
        let read = async |version, action_bytes_max| {
            let reading = Reading { action_bytes_max, kept_bytes_max, ..Reading::default() };
            Result::Ok((version, reading.read(bucket, table, version).await?))
        };
        let at_once = large.len().clamp(1, COMMITS_AT_ONCE);
        let readings = stream::iter(large).map(|it| read(it, bytes_max / at_once));
        let readings: Vec<_> = readings.buffered(at_once).try_collect().await?;
        let mut outlines = Outlines::default();
        for (version, mut reading) in readings {
            if reading.is_none() && at_once > 1 {
                reading = read(version, bytes_max).await?.1;
            }
            let Some(Reading { commit_bytes, longest, names_bytes, kept, is_partial, .. }) =
                reading
            else {
                return Err(Fault::Unreadable(format!(
                    "in version {version} of its Delta log, an action needs more memory than --memory allows"
                )));
            };
            outlines.action_bytes = outlines.action_bytes.max(longest);
            if !is_partial {
                let outline = Outline { commit_bytes, text: kept.into(), names_bytes };
                outlines.by_name.insert(version_name(version), outline);
            }
        }
        Ok(outlines)
    }
}

/// One commit, as far as it has been read.
#[derive(Default)]
struct Reading {
    action_bytes_max: usize,
    kept_bytes_max: usize,
    commit_bytes: u64,
    longest: usize,
    names_bytes: usize,
    kept: Vec<u8>,
    /// Whether `kept` cannot stand for the commit: it grew too long, or some action is not one line.
    is_partial: bool,
}

/// A line that does nothing but add or remove a file.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum FileAction<'a> {
    #[serde(borrow, alias = "remove")]
    Add(FileName<'a>),
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct FileName<'a> {
    #[serde(borrow)]
    path: &'a RawValue,
    deletion_vector: Option<&'a RawValue>,
}

impl Reading {
    /// Returns `None` if an action is too large. Only a few are in memory at a time.
    async fn read(mut self, bucket: &Bucket, table: &Url, version: u64) -> Result<Option<Reading>> {
        let mut pieces = match bucket.store.get(&path(&version_url(table, version))?).await {
            Err(Error::NotFound { .. }) => stream::empty().boxed(),
            outcome => outcome.map_err(fault)?.into_stream(),
        };
        let mut lines = Vec::new();
        while let Some(piece) = pieces.try_next().await.map_err(fault)? {
            step();
            hold_fetched(piece.len() as u64)?;
            self.commit_bytes += piece.len() as u64;
            let ends = piece.iter().rposition(|&byte| byte == b'\n');
            let (ended, begun) = piece.split_at(ends.unwrap_or(piece.len()));
            lines.extend_from_slice(ended);
            if ends.is_some() || lines.len() > self.action_bytes_max {
                let lines = std::mem::replace(&mut lines, begun.to_vec());
                match blocking(move || Ok(self.add(&lines))).await? {
                    Some(further) => self = further,
                    None => return Ok(None),
                }
            }
        }
        // The kernel would read it as a commit that changes nothing.
        if self.commit_bytes == 0 {
            return Err(unreadable(format!("version {version} of its log is empty")));
        }
        blocking(move || Ok(self.add(&lines))).await
    }

    fn add(mut self, lines: &[u8]) -> Option<Reading> {
        for line in lines.split(|&byte| byte == b'\n') {
            let is_short = line.len() <= self.action_bytes_max / JSON_EXPANSION_MAX;
            if !is_short && json_memory_bytes(line) > self.action_bytes_max {
                return None;
            }
            self.longest = self.longest.max(line.len());
            if self.is_partial || line.trim_ascii().is_empty() {
                continue;
            }
            if let Ok(FileAction::Add(name)) = serde_json::from_slice(line) {
                let vector_bytes = name.deletion_vector.map_or(0, |it| it.get().len());
                self.names_bytes += name.path.get().len() + vector_bytes + NAME_OVERHEAD_BYTES;
            } else if self.kept.len() + line.len() < self.kept_bytes_max
                && serde_json::from_slice::<IgnoredAny>(line).is_ok()
            {
                self.kept.extend(line.iter().chain(b"\n"));
            } else {
                (self.kept, self.is_partial) = (Vec::new(), true);
            }
        }
        Some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outline(commit: &str) -> Option<String> {
        let limits =
            Reading { action_bytes_max: 1 << 20, kept_bytes_max: 200, ..Reading::default() };
        let reading = limits.add(commit.as_bytes()).unwrap();
        (!reading.is_partial).then(|| String::from_utf8(reading.kept).unwrap())
    }

    #[test]
    fn an_outline_lacks_only_lines_that_are_nothing_but_actions_on_files() {
        let files = "{\"add\":{\"path\":\"a\",\"size\":1}}\n { \"remove\": {\"path\":\"b\"} }\r\n";
        for other in [
            r#"{"txn":{"appId":"x"}}"#,
            r#"{"add":{"path":"a"},"txn":{"appId":"x"}}"#,
            r#"{"add":null,"protocol":{}}"#,
        ] {
            assert_eq!(outline(&format!("{files}{other}\n{files}")), Some(format!("{other}\n")));
        }
    }

    #[test]
    fn a_commit_has_no_outline_unless_its_lines_are_actions_and_they_fit() {
        assert_eq!(outline("{\"commitInfo\":\n{\"add\":{\"path\":\"a\"}}\n}"), None);
        assert_eq!(outline(r#"{"add":{"path":"a"}}{"txn":{"appId":"x"}}"#), None);
        assert_eq!(outline(&"{\"txn\":{}}\n".repeat(20)), None);
    }
}
