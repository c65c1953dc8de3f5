//! Cleans up after a job of which the catalog may have forgotten a part, a commit included.
//!
//! The store has forgotten nothing, and a file can be published in only two ways. Either the table names
//! it, or a write that names it is still on its way. Such a write is made from lists in the job's
//! folder, which stay until the table has taken a commit of the job, and after that it takes no other.

use std::collections::HashSet;

use futures::TryStreamExt;
use lazyjoin_model::{DataFile, ICEBERG_PREFIX, OutputFormat};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::ForgottenWrite;

use super::job_folder::{JobFolder, LISTS, STAGING, locations};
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
            let Some(folder) = iceberg::data_folder_of(self, &write).await? else { return Ok(()) };
            write.folder = folder;
        }
        let folder = JobFolder::new(self.of(&write.folder)?, &write.folder, write.job);
        let flags = folder.flags().await?;
        let stored: Vec<Entry> = folder.bucket.entries(&folder.url)?.try_collect().await?;
        let (lists, others): (Vec<_>, Vec<_>) =
            stored.into_iter().partition(|it| it.relative.starts_with(LISTS));
        let (staged, mut files): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|it| it.relative.starts_with(STAGING));
        let (mut is_final, has_files) = (false, !files.is_empty());
        let (write, folder, listed, has_commit) = (&write, &folder, &lists, &mut is_final);
        // The cluster from whose backup this one was restored may still run, and list other files yet.
        let choose = |is_claimed: bool| async move {
            let kept = match self.files_to_keep(write, folder, listed).await {
                Err(Fault::Unreadable(_) | Fault::FailsJob(_)) => None,
                kept => kept?.filter(|it| it.is_final || !is_claimed),
            };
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
        } else if !is_in_catalog || !flags.claims.is_empty() {
            return Ok(());
        }
        folder.delete_lists(lists).await
    }

    /// `None` if that cannot be told.
    async fn files_to_keep(
        &self,
        write: &ForgottenWrite,
        folder: &JobFolder,
        lists: &[Entry],
    ) -> Result<Option<Named>> {
        let mut kept = match write.format {
            OutputFormat::Delta => delta::named_files(&folder.bucket, write).await?,
            OutputFormat::Iceberg => iceberg::named_files(self, write).await?,
            OutputFormat::Files(_) => None,
        };
        if let Some(kept) = kept.as_mut().filter(|it| !it.is_final) {
            for list in lists {
                let files: Vec<DataFile> =
                    folder.read_object(folder.url.join(&list.relative)).await?;
                files.iter().for_each(|it| kept.add(&it.path));
            }
        }
        Ok(kept)
    }
}

fn file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}
