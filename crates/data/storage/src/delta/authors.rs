//! Reads who wrote an entry of a Delta log. It reads only a line, and without the kernel, so that a bound
//! job can end whatever the winner has written.

use futures::TryStreamExt;
use lazyjoin_model::Url;
use lazyjoin_protocol::objects::TableWrite;
use object_store::{Error, GetOptions};
use serde_json::Value;

use super::commit::ENGINE;
use super::rivals::{can_be_overwritten, rival_in};
use super::version_url;
use crate::bucket::path;
use crate::fault::fault;
use crate::steps::step;
use crate::{Bucket, Result};

/// lazyjoin's own first lines are far shorter.
const LINE_BYTES_MAX: usize = 256 << 10;
/// What the lines of a commit may be.
const ACTIONS: [&str; 8] =
    ["commitInfo", "protocol", "metaData", "txn", "add", "remove", "cdc", "domainMetadata"];

/// Who wrote a version, going by one line of its entry.
#[derive(Debug, PartialEq)]
pub(super) enum Author {
    /// There is no entry, which is also so once it has been cleaned away.
    Nobody,
    /// The store's answer does not begin with an action, and so proves nothing.
    Unclear,
    /// The line is an action that names no writer.
    Unnamed,
    Other {
        /// Its name, if it can commit to S3 with no condition.
        rival: Option<String>,
    },
    Lazyjoin {
        job: String,
        replaces_all: bool,
        /// The job's name, if release 0.1 wrote the entry. That left no receipt.
        name_in_0_1: Option<String>,
    },
}

impl Author {
    fn parse(line: &[u8]) -> Author {
        let action: Value = serde_json::from_slice(line).unwrap_or_default();
        let info = &action["commitInfo"];
        let engine = info["engineInfo"].as_str().and_then(|it| it.split('/').next());
        let parameters = &info["operationParameters"];
        match info["txnId"].as_str() {
            Some(job) if engine == Some(ENGINE) => Author::Lazyjoin {
                job: job.to_owned(),
                replaces_all: parameters["mode"] == "Overwrite"
                    && parameters["partitionOverwriteMode"].is_null(),
                name_in_0_1: info["userMetadata"]
                    .as_str()
                    .filter(|_| info["engineInfo"] == ENGINE)
                    .map(str::to_owned),
            },
            _ if info.is_object() => Author::Other { rival: rival_in(info) },
            _ if ACTIONS.iter().any(|kind| action[kind].is_object()) => Author::Unnamed,
            _ => Author::Unclear,
        }
    }

    pub fn is(&self, write: &TableWrite) -> bool {
        matches!(self, Author::Lazyjoin { job, .. } if *job == write.job.to_string())
    }
}

/// Goes by the first line, where lazyjoin and most other writers name themselves.
pub(super) async fn author(bucket: &Bucket, table: &Url, version: u64) -> Result<Author> {
    author_in(bucket, table, version, GetOptions::default()).await
}

async fn author_in(bucket: &Bucket, table: &Url, version: u64, part: GetOptions) -> Result<Author> {
    let is_enough = |text: &[u8]| text.contains(&b'\n');
    let head = read(bucket, table, version, part, is_enough).await?;
    let first_line = |text: Vec<u8>| Author::parse(lines(&text).next().unwrap_or_default());
    Ok(head.map_or(Author::Nobody, first_line))
}

/// The same for an entry of this many `bytes`, but it also finds a rival that names itself in the last line, as
/// early releases of delta-rs and of Spark's Delta do.
pub(super) async fn author_or_rival(
    bucket: &Bucket,
    table: &Url,
    version: u64,
    bytes: u64,
) -> Result<Author> {
    let head = Some(0..LINE_BYTES_MAX as u64).filter(|it| it.end < bytes);
    let first = author_in(bucket, table, version, GetOptions::new().with_range(head)).await?;
    if first != Author::Unnamed || !can_be_overwritten(table) {
        return Ok(first);
    }
    let range = Some((bytes.saturating_sub(LINE_BYTES_MAX as u64)..).into());
    let options = GetOptions { range, ..GetOptions::default() };
    let tail = read(bucket, table, version, options, |_| false).await?.unwrap_or_default();
    let last = Author::parse(lines(tail.trim_ascii_end()).next_back().unwrap_or_default());
    Ok(if matches!(last, Author::Other { .. }) { last } else { first })
}

async fn read(
    bucket: &Bucket,
    table: &Url,
    version: u64,
    options: GetOptions,
    is_enough: fn(&[u8]) -> bool,
) -> Result<Option<Vec<u8>>> {
    let found = bucket.store.get_opts(&path(&version_url(table, version))?, options).await;
    let mut pieces = match found {
        Err(Error::NotFound { .. }) => return Ok(None),
        outcome => outcome.map_err(fault)?.into_stream(),
    };
    let mut text = Vec::new();
    while text.len() < LINE_BYTES_MAX
        && !is_enough(&text)
        && let Some(piece) = pieces.try_next().await.map_err(fault)?
    {
        text.extend(piece);
    }
    step();
    Ok(Some(text))
}

fn lines(text: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    text.split(|&byte| byte == b'\n')
}
