//! Makes the one change that commits a job, and finds out whether it has been made.
//!
//! The outcome is read from the table, since the answer to any attempt may have been lost. "Not
//! committed" needs proof, because the job would then commit again or delete its files, and the
//! absence of its snapshot is no proof: snapshots expire.

use http::StatusCode;
use iceberg::TableRequirement;
use iceberg::spec::{FormatVersion, TableMetadata};
use lazyjoin_model::{Intent, Output, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{StorageResponse, TableWrite};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::hint::update_hint;
use super::named::names_a_file_of;
use super::next_file::next_file;
use super::prepare::{check_site, destination};
use super::rivals::load_final;
use super::{Base, Numbered, decode, receipt, secure, server, snapshot_id};
use crate::formats::is_free;
use crate::iceberg::metadata::Metadata;
use crate::iceberg::table::{Table, file_number, load_file, parse_loaded};
use crate::iceberg::{parse, unreadable, url};
use crate::output::Edit;
use crate::{Buckets, Result};

/// The most metadata files that are searched for an expired snapshot.
const EARLIER_FILES_MAX: usize = 1000;

/// The token of an intent: a commit as the REST protocol states one, and what it was made for.
#[derive(Serialize, Deserialize)]
pub(super) struct Proposal {
    pub requirements: Vec<Value>,
    pub updates: Vec<Value>,
    /// The table's metadata file at the time, unless the commit creates the table.
    pub built_on: Option<String>,
    pub parent: Option<i64>,
    pub sequence_number: i64,
    pub first_row_id: u64,
}

pub(crate) async fn publish(
    buckets: &Buckets,
    write: &TableWrite,
    output: &Output,
    intent: &Intent,
    edit: impl Future<Output = Result<Edit>>,
) -> Result<StorageResponse> {
    let (proposal, table): (Proposal, _) = (decode(&intent.token)?, destination(write).await?);
    let buckets = &buckets.for_table(&write.table);
    let is_due = |metadata: Option<&Metadata>| match metadata {
        // A branch may have been put back since the commit, so that it would fit again.
        Some(it) if has_trace(write, &it.table) => Ok(false),
        _ => proposal.is_applicable(&table, metadata),
    };
    let (mut metadata, mut failure, mut may_be_under_way) =
        (load_final(buckets, &table).await?, None, false);
    let mut is_turned_down = false;
    if is_due(metadata.as_ref())? {
        edit.await?;
        let base = decode(&output.base)?;
        if metadata.is_none()
            && !is_free(check_site(buckets, write, &table, &output.folder, &base).await)?
        {
            // The next intent says what is in the way.
            return Ok(StorageResponse::LostRace { is_reversible: true });
        }
        match &table {
            Table::InCatalog { catalog, namespace, name } => {
                // The answer has all the metadata again.
                drop(metadata);
                let identifier = json!({ "namespace": namespace, "name": name });
                let Proposal { requirements, updates, .. } = &proposal;
                let body = json!({ "identifier": identifier, "requirements": requirements, "updates": updates });
                let response = catalog.request(namespace, Some(name), Some(&body)).await?;
                // A gateway may answer for the catalog, with a success or with a timeout.
                may_be_under_way = response.status != StatusCode::CONFLICT;
                // With a higher status, such as 460 or 499, a gateway may have given up waiting.
                is_turned_down = matches!(response.status.as_u16(), 400..=422);
                failure = Some(catalog.refusal(&response));
                let answered = parse(move || parse_loaded(&response.body)).await;
                if let Some(it) = answered.ok().filter(|it| has_trace(write, &it.table)) {
                    server::check_commit(buckets, &table, &it, intent.version).await?;
                    return Ok(StorageResponse::Published(intent.version));
                }
            }
            Table::InFolder(folder) | Table::MetadataFile(folder) => {
                // Its creator may have stopped short of the hint, and a second file with none looks like a catalog's.
                if proposal.built_on.as_deref().and_then(file_number) == Some(1) {
                    update_hint(buckets, &table).await?;
                }
                proposal.write_next_file(buckets, folder, metadata, &base).await?;
            }
        }
        metadata = load_final(buckets, &table).await?;
    }
    let failure =
        failure.unwrap_or(Fault::StorageUnavailable("the commit is not visible yet".into()));
    if is_due(metadata.as_ref())? {
        return match failure {
            Fault::StorageRefused(why) if is_turned_down => Ok(StorageResponse::CommitRefused(why)),
            failure => Err(failure),
        };
    }
    let is_same_table = |it: &Metadata| !proposal.fails("assert-table-uuid", &it.table);
    let metadata = metadata.filter(is_same_table);
    let metadata = metadata.ok_or_else(|| unknown("the table has been dropped or renamed"))?;
    if proposal.was_applied(write, buckets, &metadata).await? {
        server::check_commit(buckets, &table, &metadata, intent.version).await?;
        let commit = Numbered::of(intent.version, &metadata);
        drop(metadata);
        proposal.check_foundation(buckets, &table).await?;
        secure(buckets, &table, &write.job_name, commit).await?;
        return Ok(StorageResponse::Published(intent.version));
    }
    let is_reversible =
        matches!(table, Table::InCatalog { .. }) && !proposal.is_lost_for_good(&metadata.table);
    match is_reversible && may_be_under_way {
        true => Err(failure),
        false => Ok(StorageResponse::LostRace { is_reversible }),
    }
}

/// Whether the table shows that it has taken a commit of this job.
fn has_trace(write: &TableWrite, table: &TableMetadata) -> bool {
    let id = snapshot_id(write.job);
    table.snapshots().any(|it| it.snapshot_id() == id || it.parent_snapshot_id() == Some(id))
        || table.history().iter().any(|it| it.snapshot_id == id)
        || receipt(&write.job_name, table).is_some_and(|it| it.job == write.job)
}

impl Proposal {
    /// Whether the table would accept the commit.
    fn is_applicable(&self, table: &Table, metadata: Option<&Metadata>) -> Result<bool> {
        if let Table::InFolder(_) = table {
            // A table that was made again in its folder has files of the same names.
            let is_another = metadata.is_some_and(|it| self.fails("assert-table-uuid", &it.table));
            return Ok(!is_another && metadata.map(|it| &it.location) == self.built_on.as_ref());
        }
        let current = metadata.map(|it| &it.table);
        for requirement in &self.requirements {
            if TableRequirement::deserialize(requirement)
                .map_err(unreadable)?
                .check(current)
                .is_err()
            {
                return Ok(false);
            }
        }
        // A commit to another branch takes a sequence number and row ids too. A catalog lets only a
        // snapshot without a parent reuse a sequence number.
        Ok(current.is_none_or(|it| {
            (self.parent.is_none() || it.next_sequence_number() == self.sequence_number)
                && it.next_row_id() == self.first_row_id
                && !self.is_for_older_format(it)
        }))
    }

    /// Fails if the commit has landed in a folder whose table was made again while the write was under way.
    /// The commit's own file has the old table's UUID, so only the one before it shows that.
    async fn check_foundation(&self, buckets: &Buckets, table: &Table) -> Result<()> {
        let (Table::InFolder(_), Some(built_on)) = (table, &self.built_on) else { return Ok(()) };
        match load_file(buckets, &url(built_on)?).await? {
            Some(it) if self.fails("assert-table-uuid", &it.table) => {
                Err(Fault::Unreadable(format!(
                    "the table was made again during the commit; this job has written the metadata \
                     file after `{built_on}`, which hides the new table"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Whether a catalog will refuse the commit for as long as the table exists. Any other change that
    /// is in its way can be undone, as by renaming a column back or by resetting the branch.
    fn is_lost_for_good(&self, table: &TableMetadata) -> bool {
        let lasting =
            ["assert-create", "assert-last-assigned-field-id", "assert-last-assigned-partition-id"];
        lasting.iter().any(|kind| self.fails(kind, table))
            || (self.parent.is_some() && self.is_number_taken(table))
            || self.is_for_older_format(table)
    }

    /// Whether the table has been upgraded to version 3, whose snapshots state their row ids.
    fn is_for_older_format(&self, table: &TableMetadata) -> bool {
        table.format_version() >= FormatVersion::V3
            && self.updates.iter().all(|it| it["snapshot"]["first-row-id"].is_null())
    }

    /// Whether the commit has a requirement of this kind, which the table does not meet.
    fn fails(&self, kind: &str, table: &TableMetadata) -> bool {
        let stated = self.requirements.iter().filter(|it| it["type"] == kind);
        stated.flat_map(TableRequirement::deserialize).any(|it| it.check(Some(table)).is_err())
    }

    /// Whether some snapshot has been given the commit's sequence number.
    fn is_number_taken(&self, table: &TableMetadata) -> bool {
        table.format_version() > FormatVersion::V1
            && table.last_sequence_number() >= self.sequence_number
    }

    /// `metadata` is current, and the commit is not to be applied to it.
    async fn was_applied(
        &self,
        write: &TableWrite,
        buckets: &Buckets,
        metadata: &Metadata,
    ) -> Result<bool> {
        let mut earlier = None;
        for _ in 0..EARLIER_FILES_MAX {
            let table = &earlier.as_ref().unwrap_or(metadata).table;
            let has_trace = has_trace(write, table);
            if has_trace || self.has_whole_history(table) {
                return Ok(has_trace);
            }
            // Each metadata file names the one before it, which may still have the snapshot.
            let Some(previous) = table.metadata_log().last() else { break };
            let location = previous.metadata_file.clone();
            if self.built_on.as_ref() == Some(&location) {
                return Ok(false);
            }
            let Some(previous) = load_file(buckets, &url(&location)?).await? else { break };
            earlier = Some(previous);
        }
        if names_a_file_of(buckets, metadata, write.job, None).await? {
            return Ok(true);
        }
        Err(unknown("the snapshots and the metadata files that would show it have been removed"))
    }

    /// Whether the main branch still has every snapshot since the one that the commit was made for.
    fn has_whole_history(&self, table: &TableMetadata) -> bool {
        let (mut next, mut oldest) = (table.current_snapshot_id(), None);
        for _ in 0..table.snapshots().len() {
            let Some(snapshot) =
                next.filter(|_| next != self.parent).and_then(|id| table.snapshot_by_id(id))
            else {
                break;
            };
            (next, oldest) = (snapshot.parent_snapshot_id(), Some(snapshot));
        }
        // Some writers erase the id of a parent that expires, so a first snapshot must prove that it is one.
        let is_first = |it: &iceberg::spec::SnapshotRef| match table.format_version() {
            FormatVersion::V1 => table.metadata_log().len() <= table.snapshots().len(),
            _ => it.sequence_number() <= self.sequence_number,
        };
        // The commit may also have been rolled back, and have expired since.
        let is_accounted_for = !self.is_number_taken(table)
            || table.snapshots().any(|it| it.sequence_number() == self.sequence_number);
        is_accounted_for && next == self.parent && (next.is_some() || oldest.is_none_or(is_first))
    }

    /// Commits to a table in a folder, unless another writer has taken the next number.
    async fn write_next_file(
        &self,
        buckets: &Buckets,
        folder: &Url,
        metadata: Option<Metadata>,
        base: &Base,
    ) -> Result<()> {
        let (name, bytes) = next_file(metadata, &self.updates, base)?;
        let url = folder.join(&name);
        let check_table = async {
            let Some(built_on) = &self.built_on else { return Ok(()) };
            match load_file(buckets, &crate::iceberg::url(built_on)?).await? {
                Some(it) if !self.fails("assert-table-uuid", &it.table) => Ok(()),
                // The next try sees what has become of the table.
                _ => Err(Fault::StorageUnavailable("the table changed during the commit".into())),
            }
        };
        buckets.of(folder)?.create_version(&url, bytes.into(), check_table).await.map(drop)
    }
}

fn unknown(why: &str) -> Fault {
    Fault::Unreadable(format!("whether the commit was made cannot be told, because {why}"))
}
