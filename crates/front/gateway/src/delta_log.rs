//! Makes a version's Delta log when it is first asked for, from its list of files and their footers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use hyper::HeaderMap;
use hyper::header::USER_AGENT;
use lazyjoin_client::FileBytes;
use lazyjoin_model::{KIB, MIB, TableFile};
use lazyjoin_storage::{ServedFile, ServedLogWriter};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::names::Form;
use crate::refusal::Refusal;
use crate::transfers::Transfers;
use crate::versions::{LogOutcome, Version, Versions, list_bytes};

/// Shorter than readers' own timeouts. The work goes on, and their next try waits for the rest.
const WAIT_MAX: Duration = Duration::from_secs(20);
/// A file whose footer is larger has no statistics.
const FOOTER_BYTES_MAX: u64 = MIB;
const FOOTER_GUESS_BYTES: u64 = 32 * KIB;
/// The footer's length, and the marker `PAR1`.
const TRAILER_BYTES: u64 = 8;
/// One more footer is fetched at once for so much of the memory for tables.
const MEMORY_BYTES_PER_FETCH: u64 = 6 * MIB;
const FETCHES_MAX: u64 = 32;

/// Whose log it is. No one log of a partitioned table suits every reader.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Dialect {
    Common,
    /// Maps columns by name, which Polars refuses. Without that, a Spark frame would read a newer version's files
    /// by its own partition columns.
    Spark,
}

impl Dialect {
    /// Spark reads through Hadoop's client, or EMR's, and each names itself.
    pub fn of(headers: &HeaderMap) -> Dialect {
        let agent = headers.get(USER_AGENT).map(|it| String::from_utf8_lossy(it.as_bytes()));
        let agent = agent.unwrap_or_default().to_lowercase();
        match ["hadoop", "emrfs"].iter().any(|it| agent.contains(it)) {
            true => Dialect::Spark,
            false => Dialect::Common,
        }
    }

    pub fn for_version(self, version: &Version) -> Dialect {
        let first = version.files.table().files.first();
        if first.is_some_and(|it| !it.partition_values.is_empty()) { self } else { Dialect::Common }
    }
}

pub(crate) async fn log_of(
    version: &Arc<Version>,
    dialect: Dialect,
    versions: &'static Versions,
    transfers: &'static Transfers,
) -> LogOutcome {
    let dialect = dialect.for_version(version);
    let start = || {
        let version = version.clone();
        let writing = tokio::spawn(async move {
            let outcome = write(&version, dialect, versions, transfers).await;
            if outcome.as_ref().is_err_and(|it| !matches!(it, Refusal::Unservable(_))) {
                versions.forget(&version);
            }
            outcome
        });
        writing.map(|it| it.unwrap_or_else(|_| Err(Refusal::stopping()))).boxed().shared()
    };
    let log = version.logs[dialect as usize].get_or_init(start).clone();
    let late = || Refusal::Unavailable("the table's log is still being made; try again".into());
    timeout(WAIT_MAX, log).await.map_err(|_| late())?
}

async fn write(
    version: &Arc<Version>,
    dialect: Dialect,
    versions: &Versions,
    transfers: &Transfers,
) -> LogOutcome {
    let unservable = |reason: String| {
        let (name, plain) = (&version.name, version.obstacle_to_plain.is_none());
        let remedy =
            if plain { "read its folder as plain Parquet" } else { "use `lazyjoin export`" };
        Refusal::Unservable(format!(
            "`{name}` cannot be served as a Delta table: {reason}; {remedy}"
        ))
    };
    let fetches = (versions.memory_bytes / MEMORY_BYTES_PER_FETCH).min(FETCHES_MAX);
    let working_bytes =
        (fetches + 1) * FOOTER_BYTES_MAX + ServedLogWriter::FOOTER_MEMORY_BYTES as u64;
    let fixed_bytes = list_bytes(&version.lease) + working_bytes;
    let mut memory = versions.reserve(working_bytes, fixed_bytes).await?;

    let (table, tag) = (version.files.table(), version.tag);
    let has_vectors = version.lease.is_refreshed || table.vector_files().next().is_some();
    let maps_columns = dialect == Dialect::Spark;
    let writer = ServedLogWriter::new(&version.name, tag.number, table, has_vectors, maps_columns);
    let (mut writer, mut log_bytes) = (writer.map_err(unservable)?, 0);
    let footers = stream::iter(0..table.files.len()).map(|index| async move {
        versions.renew(version).await?;
        Ok::<_, Refusal>((index, footer(version, &table.files[index], transfers).await?))
    });
    let mut footers = footers.buffered(fetches as usize);
    loop {
        // A buffer that grows is there twice for a moment.
        let more_bytes =
            (2 * writer.memory_bytes() as u64).saturating_sub(log_bytes).next_multiple_of(64 * KIB);
        log_bytes += more_bytes;
        memory.merge(versions.reserve(more_bytes, fixed_bytes + log_bytes).await?);
        let Some((index, footer)) = footers.next().await.transpose()? else { break };
        let version = version.clone();
        let adding = spawn_blocking(move || {
            let (file, footer) = (&version.files.table().files[index], &footer[..]);
            let (name, vector_id) = (tag.data_name(index, Form::Delta), tag.vector_id(index));
            writer.add(ServedFile { file, name, vector_id, footer }).map(|()| writer)
        });
        writer = adding.await.map_err(|_| Refusal::stopping())?.map_err(unservable)?;
    }
    let log = writer.finish().map_err(unservable)?;
    let kept = crate::limits::permits(log.iter().map(|(_, bytes)| bytes.len() as u64).sum());
    let kept = memory.split(kept as usize).expect("more was reserved");
    Ok(Arc::new((log, kept)))
}

/// Returns nothing for a file that cannot have statistics. A failure to read one is an error, since
/// another gateway would then make another log.
async fn footer(
    version: &Version,
    file: &TableFile,
    transfers: &Transfers,
) -> Result<Vec<u8>, Refusal> {
    let (end, mut source) = (file.stats.bytes, version.files.open(file));
    if file.location.segment().is_none() || end < TRAILER_BYTES {
        return Ok(Vec::new());
    }
    let mut tail =
        read(&mut source, end.saturating_sub(FOOTER_GUESS_BYTES)..end, transfers).await?;
    let trailer = tail.split_off(tail.len() - TRAILER_BYTES as usize);
    let length = u64::from(u32::from_le_bytes(*trailer.first_chunk().expect("it has eight bytes")));
    let end = end - TRAILER_BYTES;
    match tail.len().checked_sub(length as usize) {
        Some(start) => Ok(tail.split_off(start)),
        None if length > FOOTER_BYTES_MAX.min(end) => Ok(Vec::new()),
        None => read(&mut source, end - length..end, transfers).await,
    }
}

async fn read(
    source: &mut FileBytes<'_>,
    mut range: Range<u64>,
    transfers: &Transfers,
) -> Result<Vec<u8>, Refusal> {
    let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
    while !range.is_empty() {
        let piece = transfers.admit(None, &range).await.fetch(source, &range).await?;
        range.start += piece.len() as u64;
        bytes.extend_from_slice(&piece);
    }
    Ok(bytes)
}
