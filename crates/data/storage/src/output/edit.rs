//! Turns what the stages of a refresh have written into one list of files and an [`Edit`], which an adapter
//! then commits as it would any job's files.
//!
//! Each stage has its folder inside its parent's. So the parent's claim covers them all, and its clean-up
//! deletes whatever that one list does not name.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{
    Commit, DataFile, DeletionVector, Failure, FileLists, JobId, Location, Object, Output, Record,
    ResultFile, TableFile, Url,
};
use lazyjoin_protocol::objects::Successor;
use object_store::path::Path;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::job_folder::{JobFolder, LISTS, READS_AT_ONCE, STAGING, encode};
use super::refresh::{HiddenFiles, StoredRecord};
use super::vectors::{StoredDeletes, lists_of_deletes};
use crate::bucket::{Entry, path};
use crate::{Result, blocking};

const OBSOLETE: &str = "obsolete-";

/// The files that an overwrite spares, each with its new deletes if it gets any. Those replace its old ones.
pub(crate) type Kept = HashMap<Url, Option<DeletionVector>>;

/// What a commit makes of its table's files.
#[derive(Serialize, Deserialize)]
pub(crate) struct Edit {
    #[serde(skip)]
    pub added: Vec<DataFile>,
    pub kept: Kept,
    /// The files, rows and bytes that the job reports.
    totals: [u64; 3],
    /// So many of the job's listed files are data files, and come first.
    data_files: usize,
}

impl Edit {
    pub(super) fn adding(added: Vec<DataFile>) -> Edit {
        let sum = |of: fn(&DataFile) -> u64| added.iter().map(of).sum();
        let totals = [sum(|_| 1), sum(|it| it.rows), sum(|it| it.bytes)];
        Edit { data_files: added.len(), added, kept: HashMap::new(), totals }
    }

    pub fn totals(&self, version: u64) -> Commit {
        let [files, rows, bytes] = self.totals;
        Commit { version, files, rows, bytes, ..Commit::default() }
    }
}

impl JobFolder {
    /// Stores a refresh's record and its edit, and then the list of all that it publishes. Every worker
    /// that does so writes the same, unless a file has changed in between.
    pub(super) async fn assemble(
        &self,
        Successor { record, index, totals }: &Successor,
        output: &Output,
        FileLists { run, .. }: FileLists,
    ) -> Result<()> {
        let (stored, mut record) = (self.list(false, true).await?, record.clone());
        let of_stages = self.read_all::<DataFile>(&stored, |it| it.contains(&format!("/{LISTS}")));
        let prefix = format!("{STAGING}{}", lists_of_deletes(run));
        let deletes = self.read_all::<StoredDeletes>(&stored, |it| it.starts_with(&prefix));
        let (of_stages, deletes) = futures::future::try_join(of_stages, deletes).await?;
        let (mut files, kept) = self.sort(&mut record, of_stages, &deletes)?;
        let totals = [totals.files, totals.rows, totals.bytes];
        let edit = Edit { added: Vec::new(), kept, totals, data_files: files.len() };

        files.extend(deletes.into_iter().map(|it| it.file));
        let etags = HashMap::<_, _>::from_iter(stored.iter().map(|it| (&it.meta.location, it)));
        for TableFile { location, stats, .. } in index {
            let Some(url) = location.url().filter(|it| self.is_own(it)) else { continue };
            let etag = etags.get(&path(url)?).and_then(|it| it.meta.e_tag.clone());
            files.push(self.plain_file(url, stats.bytes, stats.checksum, etag));
        }
        let mut record =
            StoredRecord { record, layout: output.layout.clone(), index: index.clone() };
        record.stamp_new_files(self).await?;
        let (name, bytes) = blocking(move || Ok(record.encode())).await?;
        files.push(self.create_file(&self.hidden_url().join(&name), bytes).await?);
        self.create_once(&self.edit_url(run), encode(&edit)).await?;
        self.write_list(run, 0, &files).await
    }

    /// Returns the record's new data files and those that it keeps. Each new vector in it is pointed at its
    /// delete file.
    fn sort(
        &self,
        record: &mut Record,
        of_stages: Vec<DataFile>,
        deletes: &[StoredDeletes],
    ) -> Result<(Vec<DataFile>, Kept)> {
        let mut written = HashMap::<_, _>::from_iter(of_stages.into_iter().map(|file| {
            let path = format!("{}/{}", self.own_path(None), file.path);
            (self.data_url(&path), DataFile { path, ..file })
        }));
        let places = deletes.iter().flat_map(|StoredDeletes { file, offsets }| {
            offsets.iter().map(move |(data_file, offset)| (data_file, (file, *offset)))
        });
        let (places, mut added, mut kept) =
            (HashMap::<_, _>::from_iter(places), Vec::new(), HashMap::new());
        for ResultFile { file, vector, .. } in record.result_files_mut() {
            let url = file.url().expect("the table is in a store");
            let lost = || Failure::ObjectLost(url.clone());
            if self.is_own(url) {
                assert_eq!(*vector, None, "only earlier files are struck");
                added.push(written.remove(url).ok_or_else(lost)?);
                continue;
            }
            let mut new =
                vector.as_mut().filter(|it| it.file.url().is_some_and(|it| self.is_own(it)));
            if let Some(vector) = &mut new {
                let &(file, offset) = places.get(url).ok_or_else(lost)?;
                vector.file = Location::Object(Object::immutable(self.data_url(&file.path)).into());
                (vector.file_bytes, vector.offset) = (file.bytes, offset);
            }
            kept.insert(url.clone(), new.cloned());
        }
        Ok((added, kept))
    }

    /// The edit of a refresh whose list has these files.
    pub(super) async fn read_edit(&self, run: u64, mut files: Vec<DataFile>) -> Result<Edit> {
        let edit: Edit = self.read_object(self.edit_url(run)).await?;
        files.truncate(edit.data_files);
        Ok(Edit { added: files, ..edit })
    }

    /// Leaves word of the hidden files that the clean-up is to delete if this job replaces the refresh `earlier`.
    pub(super) async fn note_obsolete(
        &self,
        earlier: JobId,
        successor: Option<&Record>,
    ) -> Result<()> {
        let hidden = HiddenFiles::list(&self.bucket, &self.parent).await?;
        let mut files = hidden.obsolete(earlier, successor).await?;
        files.retain(|it| !self.is_own(it));
        self.create_once(&self.staged(&format!("{OBSOLETE}{earlier}")), encode(&files)).await
    }

    /// Those files. Another worker that has deleted the note has deleted them first.
    pub(super) async fn noted_obsolete(&self, staged: &[Entry]) -> Result<Vec<Path>> {
        let prefix = format!("{STAGING}{OBSOLETE}");
        match self.read_all::<Url>(staged, |it| it.starts_with(&prefix)).await {
            Err(lazyjoin_protocol::Fault::FailsJob(_)) => Ok(Vec::new()),
            files => files?.iter().map(path).collect(),
        }
    }

    /// Joins the lists whose names are wanted, in the order of those.
    async fn read_all<T: DeserializeOwned>(
        &self,
        stored: &[Entry],
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<T>> {
        let wanted = stored.iter().filter(|it| is_wanted(&it.relative));
        let mut urls = Vec::from_iter(wanted.map(|it| self.url.join(&it.relative)));
        urls.sort_unstable();
        let lists = stream::iter(urls).map(|url| self.read_object::<Vec<T>>(url));
        lists.buffered(READS_AT_ONCE).try_concat().await
    }

    fn edit_url(&self, run: u64) -> Url {
        self.staged(&format!("edit-{run:016x}"))
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_shapes::digest;

    use super::*;

    #[test]
    fn what_a_refresh_stages_keeps_its_shape() {
        assert_eq!(
            [digest::<Edit>(), digest::<StoredDeletes>()],
            [3355295776, 2615452726],
            "unless only a name has changed, a refresh that was running at an upgrade would misread these"
        );
    }
}
