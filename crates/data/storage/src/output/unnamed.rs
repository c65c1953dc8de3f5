//! Cleans up after a job of which the catalog may have forgotten a part, a commit included.
//!
//! The store has forgotten nothing, and a file can be published in only two ways. Either the table names
//! it, or a write that names it is still on its way. Such a write has left a [claim](super::flags) in the
//! job's folder, which stays until the table has taken a commit of the job, and after that it takes no other.

use std::collections::HashSet;

use lazyjoin_model::{ICEBERG_PREFIX, OutputFormat};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::ForgottenWrite;

use super::job_folder::{JobFolder, LISTS, is_staged, locations};
use crate::bucket::Entry;
use crate::{Buckets, Result, delta, iceberg};

/// What a table shows of a job's files.
#[derive(Default)]
pub(crate) struct Named {
    /// Without their folders, which the writers of a table may spell in several ways.
    names: HashSet<String>,
    /// Whether the table has taken the one commit that it will take of this job.
    pub is_final: bool,
}

impl Named {
    pub fn add(&mut self, path: &str) {
        self.names.insert(file_name(path).to_owned());
    }

    pub fn len(&self) -> u64 {
        self.names.len() as u64
    }
}

impl Buckets {
    /// Several workers may do this at once. The folder is listed before the table is read, so that a
    /// commit whose lists are gone is seen.
    pub async fn delete_unnamed(&self, write: &ForgottenWrite) -> Result<()> {
        let mut write = write.clone();
        if write.format == OutputFormat::Iceberg && write.folder == write.table {
            let search =
                self.search_in_turn(&write, "folder", iceberg::data_folder_of(self, &write));
            let Some(folder) = search.await? else { return Ok(()) };
            write.folder = folder;
        }
        let folder = JobFolder::new(self.of(&write.folder)?, &write.folder, write.job);
        if folder.bucket.is_managed() {
            return Ok(());
        }
        let flags = folder.flags().await?;
        let stored = folder.entries().await?;
        let (lists, others): (Vec<_>, Vec<_>) =
            stored.into_iter().partition(|it| it.relative.starts_with(LISTS));
        let (staged, mut files): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|it| is_staged(&it.relative));
        let (mut is_final, has_files) = (false, !files.is_empty());
        let mut is_answered = false;
        let (write, folder, has_commit, has_answer) =
            (&write, &folder, &mut is_final, &mut is_answered);
        let choose = |is_claimed: bool| async move {
            let search = self.search_in_turn(write, "files", self.named_files(write, folder));
            let kept = match search.await {
                Err(Fault::Unreadable(_) | Fault::FailsJob(_)) => None,
                kept => kept?.filter(|it| it.is_final || !is_claimed),
            };
            *has_answer = kept.is_some();
            *has_commit = kept.as_ref().is_some_and(|it| it.is_final);
            files.retain(|Entry { relative, .. }| {
                relative.ends_with(".parquet")
                    && kept.as_ref().is_some_and(|it| !it.names.contains(file_name(relative)))
            });
            Ok(locations(files))
        };
        match has_files {
            true => folder.delete_with_notice(&staged, choose).await?,
            false => drop(choose(false).await?),
        }
        folder.bucket.delete(locations(staged)).await?;
        // No later request will need the lists of a table that is never asked, unless a claim stays.
        let is_in_catalog = write.table.as_str().starts_with(ICEBERG_PREFIX);
        if is_final
            || is_in_catalog && !flags.is_empty() && self.find_commit(write).await?.is_some()
        {
            folder.replace_with_mark(flags).await?;
        } else if !(is_in_catalog || is_answered && has_files) || !flags.claims.is_empty() {
            return Ok(());
        }
        folder.delete_lists(lists).await
    }

    /// `None` if that cannot be told.
    async fn named_files(
        &self,
        write: &ForgottenWrite,
        folder: &JobFolder,
    ) -> Result<Option<Named>> {
        match write.format {
            OutputFormat::Delta => delta::named_files(&folder.bucket, write).await,
            OutputFormat::Iceberg => iceberg::named_files(self, write).await,
            OutputFormat::Files(_) => Ok(None),
        }
    }
}

fn file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}
