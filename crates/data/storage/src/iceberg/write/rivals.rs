//! Finds the [rivals](CommitRecords) of a table in a folder, and the commits that they have overwritten.
//!
//! Iceberg's own library commits to a folder by a rename, which overwrites in S3 and on a local disk.
//! And where the version hint cannot be replaced on a condition, a late write of ours can put it back
//! behind any other program's commit. A catalog has neither danger, nor have Azure and Google's store.

use iceberg::spec::Snapshot;
use lazyjoin_model::{StoreKind, Url};
use lazyjoin_protocol::objects::TableWrite;

use super::prepare::has_every_snapshot;
use super::{EARLIER_FILES_MAX, JOB_NAME, summary};
use crate::iceberg::metadata::Metadata;
use crate::iceberg::table::{Table, file_number, latest_file, load_file};
use crate::iceberg::url;
use crate::output::{CommitRecords, has_no_copy, refuse_rival};
use crate::{Buckets, Result};

const REMEDY: &str = "keep the table in a catalog";

/// What a commit was seen to occupy. A table gives each only once, so a commit that has lost it was erased.
#[derive(Clone, Copy)]
pub(super) enum Slot {
    SequenceNumber(i64),
    /// The number of a metadata file that had the snapshot. Format version 1 has no sequence numbers.
    File(u64),
}

impl Slot {
    pub fn of(snapshot: &Snapshot, metadata: &Metadata) -> Option<Slot> {
        match snapshot.sequence_number() {
            0 => file_number(&metadata.location).map(Slot::File),
            number => Some(Slot::SequenceNumber(number)),
        }
    }

    pub fn text(self) -> String {
        match self {
            Slot::SequenceNumber(number) => number.to_string(),
            Slot::File(number) => format!("v{number}"),
        }
    }

    fn parse(text: &str) -> Option<Slot> {
        match text.strip_prefix('v') {
            Some(number) => number.parse().ok().map(Slot::File),
            None => text.parse().ok().map(Slot::SequenceNumber),
        }
    }
}

/// Fails if the table shows a rival, and otherwise returns a warning for each commit that it has lost.
pub(super) async fn check(
    buckets: &Buckets,
    write: &TableWrite,
    table: &Table,
    metadata: &Metadata,
) -> Result<Vec<String>> {
    let Some(records) = records(buckets, table)? else { return Ok(Vec::new()) };
    let versions = records.versions().await?;
    let lost = erased(buckets, table, metadata, &records, &versions).await?;
    let losses = records.review(write, &versions, &lost).await?;
    if exposed_folder(table).is_some() && !write.is_sole_writer && has_other_writers(metadata) {
        let danger = "another program has committed to it, and with no catalog, two programs that \
                      commit at once can erase or hide each other's commits";
        return Err(refuse_rival(write, danger, REMEDY, &losses));
    }
    Ok(losses)
}

/// Fails if a write of the hint could land after the job has ended, and hide another program's first commit.
/// A command with no cluster renames a local file itself, and looks at the hint again before it ends.
pub(super) async fn check_hint(buckets: &Buckets, write: &TableWrite, table: &Table) -> Result<()> {
    let Some(folder) = exposed_folder(table) else { return Ok(()) };
    let is_local = folder.store() == StoreKind::SharedFolder && has_no_copy();
    let probe = folder.join(&format!("metadata/_{}", write.job));
    if write.is_sole_writer || is_local || buckets.of(folder)?.can_put_over(&probe).await? {
        return Ok(());
    }
    let danger = "its store cannot replace the version hint on a condition, so a late write of the \
                  hint could hide another program's commit";
    Err(refuse_rival(write, danger, REMEDY, &[]))
}

pub(super) fn records(buckets: &Buckets, table: &Table) -> Result<Option<CommitRecords>> {
    let Table::InFolder(folder) = table else { return Ok(None) };
    Ok(Some(CommitRecords::new(&buckets.of(folder)?, &folder.join("metadata"))))
}

/// The table's current metadata, once no rename can replace it. A job confirms or builds on no other.
pub(super) async fn load_final(buckets: &Buckets, table: &Table) -> Result<Option<Metadata>> {
    let Table::InFolder(folder) = table else { return table.load(buckets).await };
    let Some((_, latest)) = latest_file(buckets, folder).await? else { return Ok(None) };
    buckets.of(folder)?.outlast_drafts(&folder.join("metadata"), is_draft).await?;
    load_file(buckets, &latest).await
}

/// Iceberg's library calls a draft `UUID.metadata.json`, whatever version it is for.
fn is_draft(name: &str) -> bool {
    let stem = name.strip_suffix(".metadata.json").map(|it| it.trim_end_matches(".gz"));
    stem.is_some_and(|it| uuid::Uuid::try_parse(it).is_ok())
}

fn exposed_folder(table: &Table) -> Option<&Url> {
    let Table::InFolder(folder) = table else { return None };
    (!matches!(folder.store(), StoreKind::Azure | StoreKind::Gcs)).then_some(folder)
}

/// Those of the recorded snapshots that were overwritten. Any other that the table lacks may have expired.
async fn erased(
    buckets: &Buckets,
    table: &Table,
    metadata: &Metadata,
    records: &CommitRecords,
    recorded: &[u64],
) -> Result<Vec<u64>> {
    let lacks = |it: &Metadata, id: u64| it.table.snapshot_by_id(id as i64).is_none();
    let (mut lost, mut suspects) = (Vec::new(), Vec::new());
    for id in Vec::from_iter(recorded.iter().copied().filter(|&id| lacks(metadata, id))) {
        let Some((_, slot)) = records.read(id).await? else { continue };
        match Slot::parse(&slot) {
            Some(Slot::File(number)) => {
                let then = load_ancestor(buckets, metadata, number).await?;
                lost.extend(then.is_some_and(|it| lacks(&it, id)).then_some(id));
            }
            Some(Slot::SequenceNumber(number)) => suspects.push((id, Some(number))),
            None => suspects.push((id, None)),
        }
    }
    let is_suspect = |it: &Metadata, (id, number): (u64, Option<i64>)| {
        lacks(it, id)
            && (has_every_snapshot(&it.table) || number.is_some_and(|number| is_reused(it, number)))
    };
    if !suspects.iter().any(|&it| is_suspect(metadata, it)) {
        return Ok(lost);
    }
    // Another job may have committed, and recorded that, since the table was read.
    let Some(latest) = table.load(buckets).await? else { return Ok(lost) };
    suspects.retain(|&it| is_suspect(&latest, it));
    // A record with no number is of an earlier release, and may be of a snapshot of version 1, whose expiry leaves
    // no gap. It counts only if its snapshot is in none of the table's metadata files.
    let (mut oldest_read, log) =
        (file_number(&latest.location).unwrap_or(0), latest.table.metadata_log());
    for earlier in log.iter().rev().take(EARLIER_FILES_MAX) {
        if suspects.iter().all(|(_, number)| number.is_some()) {
            break;
        }
        let Some(earlier) = load_file(buckets, &url(&earlier.metadata_file)?).await? else { break };
        suspects.retain(|&(id, _)| lacks(&earlier, id));
        oldest_read = file_number(&earlier.location).unwrap_or(0);
    }
    let is_proved =
        |(id, number): (_, Option<_>)| (number.is_some() || oldest_read == 1).then_some(id);
    lost.extend(suspects.into_iter().filter_map(is_proved));
    Ok(lost)
}

/// The metadata file of this number, if it is `metadata`'s own or one that this lists, and is still there.
async fn load_ancestor(
    buckets: &Buckets,
    metadata: &Metadata,
    number: u64,
) -> Result<Option<Metadata>> {
    let earlier = metadata.table.metadata_log().iter();
    let file = earlier
        .map(|it| &it.metadata_file)
        .chain([&metadata.location])
        .find(|it| file_number(it) == Some(number));
    let Some(file) = file else { return Ok(None) };
    load_file(buckets, &url(file)?).await
}

/// A table gives each sequence number once. So it has lost the commit that took one which is free, or another's.
fn is_reused(Metadata { table, .. }: &Metadata, sequence_number: i64) -> bool {
    table.last_sequence_number() < sequence_number
        || table.snapshots().any(|it| it.sequence_number() == sequence_number)
}

/// Each commit of lazyjoin adds one metadata file and one snapshot, and expires none.
fn has_other_writers(Metadata { table, location, .. }: &Metadata) -> bool {
    table.snapshots().any(|it| summary(it, JOB_NAME).is_none())
        || file_number(location) > Some(table.snapshots().len() as u64)
}
