//! Writes a join's result into a table of files, in any format.
//!
//! A format is an *adapter* of three functions, and all that is common to them is here:
//!
//! - `prepare` looks at the table before any work, refuses what cannot succeed, and states the layout.
//! - `intend` checks the finished files against the table as it now is, and names one conditional
//!   write. It decides whether another writer's commit conflicts with this job's.
//! - `publish` makes that write, and reads whether it is this job's that is in the table. It says so,
//!   or that a rival's is, only on the word of something that it has parsed. All else is an error.

mod binding;
mod blocks;
mod data_files;
mod edit;
mod files;
mod fingerprint;
mod flags;
mod job_folder;
mod own_input;
mod receipt;
mod refresh;
mod renames;
mod rivals;
mod slice;
mod unchanged;
mod unnamed;
mod vectors;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::SystemTime;

use futures::future::join_all;
use lazyjoin_model::{
    Commit, DELTA_LOG_FOLDER, Failure, Intent, JobId, Output, OutputFormat, Url, WriteMode,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Publication, Refreshable, StorageResponse, TableWrite};
use lazyjoin_rows::{LayoutError, ResolvedLayout};

pub use self::binding::bind;
pub(crate) use self::binding::{Present, check_binding, is_bound};
pub use self::data_files::DataFiles;
pub(crate) use self::edit::{Edit, Kept};
pub use self::files::{ListedFile, parse_layout};
pub(crate) use self::fingerprint::Run;
pub use self::flags::declare_that_jobs_have_no_copy;
pub(crate) use self::flags::has_no_copy;
pub use self::job_folder::{IndexEntry, JobFolder, Place};
pub(crate) use self::own_input::{
    CHANGED_SINCE_READ, origins_in, place, read_version, relies_on_all_rows, seen_origins,
};
pub(crate) use self::receipt::{Details, Receipt};
pub(crate) use self::refresh::Standing;
pub(crate) use self::rivals::{CommitRecords, refuse_rival};
pub use self::slice::{PlannedFile, SourcePiece};
pub(crate) use self::unnamed::Named;
pub(crate) use self::vectors::{EncodedDeletes, FramedVector};
use crate::bucket::path;
use crate::{Bucket, Buckets, Result, delta, iceberg};

/// What an adapter has found in a table that the job may write.
pub(crate) enum Found<T> {
    Ready(T),
    /// A run of the same job is in the table's history. That run may have had no cluster, or another.
    CommittedEarlier(Commit),
}

/// What an adapter has noticed while it made an intent.
#[derive(Default)]
pub(crate) struct Notes {
    pub warnings: Vec<String>,
    /// The refresh whose record the commit would make obsolete.
    pub replaced_refresh: Option<JobId>,
}

impl Buckets {
    /// Commits nothing, so it also serves a dry run.
    pub async fn prepare(&self, write: &Arc<TableWrite>) -> Result<StorageResponse> {
        let finding = async {
            self.check_name(write).await?;
            match &write.format {
                OutputFormat::Delta => delta::prepare(&self.of(&write.table)?, write).await,
                OutputFormat::Iceberg => iceberg::prepare(self, write).await,
                OutputFormat::Files(layout) => {
                    files::prepare(write, layout.as_ref()).map(|it| Found::Ready((it, None)))
                }
            }
        };
        let (output, standing): (Output, Option<Standing>) =
            match self.in_turn(&write.format, &write.table, finding).await? {
                Found::Ready(found) => found,
                Found::CommittedEarlier(commit) => return Ok(StorageResponse::Committed(commit)),
            };
        // A repeat that finds the same version goes on, and says `unchanged` again.
        if let Some(commit) = self.unchanged_earlier(write, &output.folder).await?
            && standing.as_ref().is_none_or(|it| it.origin.version != commit.version)
        {
            let change = format!("`{}`, which it left unchanged, has been written to", write.table);
            return Err(Failure::JobOutdated { job: write.job_name.clone(), change }.into());
        }
        if standing.as_ref().is_some_and(|it| check_refreshable(write, it.last_refresh).is_err()) {
            return Err(Failure::TableExists(write.table.to_string()).into());
        }
        ResolvedLayout::new(&output.layout)
            .and_then(|it| it.check(&write.result))
            .map_err(unfit)?;
        let folder = JobFolder::new(self.of(&output.folder)?, &output.folder, write.job);
        let response = if write.refreshes.is_some() {
            if folder.bucket.is_managed() {
                return Err(Failure::BadJoin(format!(
                    "cannot refresh `{}`: S3 Tables would delete the files in which a refresh keeps its \
                     record; use --replace in place of --refresh",
                    write.table
                ))
                .into());
            }
            let base = self.base(write, &output, standing).await?;
            StorageResponse::PreparedRefresh(output.into(), base.into())
        } else {
            StorageResponse::Prepared(output.into())
        };
        // This makes the folder of the flags, for which a file system that fills up might have no room later.
        let mut places = vec![folder.flag_url("probe")];
        if write.format == OutputFormat::Delta {
            places.insert(0, write.table.join(&format!("{DELTA_LOG_FOLDER}/_{}", write.job)));
        }
        join_all(places.iter().map(|it| folder.bucket.probe(it)))
            .await
            .into_iter()
            .collect::<Result<()>>()?;
        Ok(response)
    }

    /// Checks that the job's files are all there and can be committed, and returns the next intent.
    pub async fn inspect(&self, publication: &Publication) -> Result<StorageResponse> {
        let write = &publication.write;
        self.in_turn(
            &write.format,
            &write.table.folder_of(write.job),
            self.inspect_now(publication),
        )
        .await
    }

    async fn inspect_now(&self, publication: &Publication) -> Result<StorageResponse> {
        let Publication { write, output, lists, successor, .. } = publication;
        let folder = JobFolder::new(self.of(&output.folder)?, &output.folder, write.job);
        if let Some(successor) = successor {
            folder.assemble(successor, output, *lists).await?;
        }
        let files = folder.stored_files(*lists).await?;
        folder.sync_folders_of(&files).await?;
        let files_digest = files.digest();
        let edit = Arc::new(edit_of(publication, &folder, files).await?);
        let mut notes = Notes::default();
        let found = match write.format {
            OutputFormat::Delta => {
                delta::intend(&folder.bucket, publication, &edit, &mut notes).await?
            }
            OutputFormat::Iceberg => iceberg::intend(self, publication, &edit, &mut notes).await?,
            OutputFormat::Files(_) => Found::Ready(intent_for(0)),
        };
        if let Some(job) = notes.replaced_refresh {
            folder.note_obsolete(job, successor.as_ref().map(|it| &it.record)).await?;
        }
        Ok(match found {
            Found::Ready(intent) => StorageResponse::Inspected {
                totals: edit.totals(intent.version),
                intent: Intent { files_digest, ..intent },
                warnings: notes.warnings,
            },
            Found::CommittedEarlier(commit) => StorageResponse::Committed(commit),
        })
    }

    /// After an error the outcome is unknown. The call is idempotent, so repeat it, on this worker or
    /// another.
    pub async fn publish(
        &self,
        publication: &Publication,
        intent: &Intent,
    ) -> Result<StorageResponse> {
        let write = &publication.write;
        self.in_turn(
            &write.format,
            &write.table.folder_of(write.job),
            self.publish_now(publication, intent),
        )
        .await
    }

    async fn publish_now(
        &self,
        publication: &Publication,
        intent: &Intent,
    ) -> Result<StorageResponse> {
        let Publication { write, output, lists, .. } = publication;
        let folder = JobFolder::new(self.of(&output.folder)?, &output.folder, write.job);
        // An adapter looks for its commit before it awaits the files, since their lists are deleted
        // after a commit. They are checked again because a vacuum may have run while the job was bound.
        let edit = async {
            edit_of(publication, &folder, folder.claimed_files(*lists, intent).await?).await
        };
        let response = match write.format {
            OutputFormat::Delta => delta::publish(&folder.bucket, publication, intent, edit).await,
            OutputFormat::Iceberg => iceberg::publish(self, write, output, intent, edit).await,
            OutputFormat::Files(_) => {
                files::publish(&folder, output, edit).await.map(|()| StorageResponse::Published(0))
            }
        }?;
        // The job may fail next, and its own claim would keep its files from being deleted.
        if response == (StorageResponse::LostRace { is_reversible: false }) {
            folder.withdraw_claim(intent).await?;
        }
        Ok(response)
    }

    /// Plain files have no metadata, and need no turn. A commit takes its turn in the `name` of its job, since
    /// one that hangs says little of the table's other requests.
    async fn in_turn<T>(
        &self,
        format: &OutputFormat,
        name: &Url,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match format {
            OutputFormat::Files(_) => work.await,
            _ => self.turns.run(name, work).await,
        }
    }
}

impl Bucket {
    /// Checks the right to write at `prefix`, and that the server honours conditional writes, by
    /// creating a temporary object twice. Some servers accept the condition and ignore it, which
    /// would let two writers commit the same version.
    pub(crate) async fn probe(&self, prefix: &Url) -> Result<()> {
        let object = temporary(prefix);
        // S3 answers 409 to a write that meets another, and may then store neither.
        if !self.create(&object, b"1".to_vec()).await? && !self.exists(&object).await? {
            return Err(Fault::StorageUnavailable("it reports a conflict between writes".into()));
        }
        let is_overwritten = self.create(&object, b"2".to_vec()).await?;
        // A writer need not be allowed to delete.
        self.delete(vec![path(&object)?]).await.ok();
        match is_overwritten {
            true => Err(Fault::StorageRefused(
                "the server ignores If-None-Match or its equivalent, so it cannot create an object \
                 only if it is absent, which a commit needs".into(),
            )),
            false => Ok(()),
        }
    }

    /// Whether the store can replace an object on a condition, as tried with a temporary one at `prefix`.
    pub(crate) async fn can_put_over(&self, prefix: &Url) -> Result<bool> {
        let object = temporary(prefix);
        self.create(&object, b"1".to_vec()).await?;
        let outcome = async {
            let seen = self.version(&object).await?;
            // The retry of a write that has succeeded is turned down too.
            Ok(self.put_over(&object, seen.clone(), b"2".to_vec()).await?
                || self.version(&object).await? != seen)
        };
        let outcome = outcome.await;
        self.delete(vec![path(&object)?]).await.ok();
        outcome
    }
}

fn temporary(prefix: &Url) -> Url {
    let nanos = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    prefix.with_suffix(&format!("-{nanos}"))
}

/// Says why `write` may not replace a table that exists, and whose rows are from `last_refresh`. It must hold
/// when the job starts, and of the version that its commit follows.
pub(crate) fn check_refreshable(
    write: &TableWrite,
    last_refresh: Option<JobId>,
) -> std::result::Result<(), &'static str> {
    match (write.refreshes, last_refresh) {
        (Some(Refreshable::OwnTable), None) => {
            Err("no refresh made those rows, and --replace was not given")
        }
        _ => Ok(()),
    }
}

/// The data files that a rewrite removes, and none for any other job.
pub(crate) fn removed_by(write: &TableWrite) -> Result<HashSet<&Url>> {
    match (&write.removed, write.mode) {
        (None, WriteMode::Rewrite) => {
            Err(Failure::Bug("a rewrite has no list of files".into()).into())
        }
        (removed, _) => Ok(removed.iter().flatten().collect()),
    }
}

/// An intent to write this version now, with no token.
pub(crate) fn intent_for(version: u64) -> Intent {
    let time_millis = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    Intent { version, time_millis, ..Intent::default() }
}

/// `files` are those that the job's lists name.
async fn edit_of(publication: &Publication, folder: &JobFolder, files: DataFiles) -> Result<Edit> {
    match publication.write.refreshes {
        Some(_) => folder.read_edit(publication.lists.run, files).await,
        None => Ok(Edit::adding(files)),
    }
}

pub(crate) fn unfit(error: impl Into<LayoutError>) -> Fault {
    Failure::BadJoin(error.into().to_string()).into()
}
