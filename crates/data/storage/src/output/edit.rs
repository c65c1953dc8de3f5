//! Turns what the stages of a refresh have written into one list of files and an [`Edit`], which an adapter
//! then commits as it would any job's files.
//!
//! Each stage has its folder inside its parent's. So the parent's claim covers them all, and its clean-up
//! deletes whatever that one list does not name.

use std::collections::{BTreeSet, HashMap};

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{
    Commit, DataFile, DeletionVector, Failure, FileLists, JobId, Location, Object, Output, Record,
    ResultFile, TableFile, Url,
};
use lazyjoin_protocol::objects::Successor;
use object_store::path::Path;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::DataFiles;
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
    pub added: DataFiles,
    pub kept: Kept,
    /// The files, rows and bytes that the job reports.
    totals: [u64; 3],
    /// So many of the job's listed files are data files, and come first.
    data_files: usize,
}

impl Edit {
    pub(super) fn adding(added: DataFiles) -> Edit {
        let totals = added.totals();
        Edit { data_files: totals[0] as usize, added, kept: HashMap::new(), totals }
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
        let own = record.result_files().filter_map(|it| it.file.url()).filter(|it| self.is_own(it));
        let of_stages = self.files_of_stages(&stored, own.cloned().collect());
        let prefix = format!("{STAGING}{}", lists_of_deletes(run));
        let deletes = self.read_all::<StoredDeletes>(&stored, |it| it.starts_with(&prefix));
        let (mut files, deletes) = futures::future::try_join(of_stages, deletes).await?;
        let kept = self.kept(&mut record, &deletes)?;
        let totals = [totals.files, totals.rows, totals.bytes];
        let edit = Edit {
            added: DataFiles::default(),
            kept,
            totals,
            data_files: files.totals()[0] as usize,
        };

        for deletes in deletes {
            files.push(&deletes.file).await?;
        }
        let etags = HashMap::<_, _>::from_iter(stored.iter().map(|it| (&it.meta.location, it)));
        for TableFile { location, stats, .. } in index {
            let Some(url) = location.url().filter(|it| self.is_own(it)) else { continue };
            let etag = etags.get(&path(url)?).and_then(|it| it.meta.e_tag.clone());
            files.push(&self.plain_file(url, stats.bytes, stats.checksum, etag)).await?;
        }
        let mut record =
            StoredRecord { record, layout: output.layout.clone(), index: index.clone() };
        record.stamp_new_files(self).await?;
        let (name, bytes) = blocking(move || Ok(record.encode())).await?;
        files.push(&self.create_file(&self.hidden_url().join(&name), bytes).await?).await?;
        self.create_once(&self.edit_url(run), encode(&edit)).await?;
        self.write_list(run, 0, files).await
    }

    /// Finds each of the `wanted` files in the stages' lists.
    async fn files_of_stages(
        &self,
        stored: &[Entry],
        mut wanted: BTreeSet<Url>,
    ) -> Result<DataFiles> {
        let lists = self.urls_of(stored, |it| it.contains(&format!("/{LISTS}")));
        let (mut listed, mut files) = (self.listed(lists), self.new_list());
        while let Some(file) = listed.try_next().await? {
            let path = format!("{}/{}", self.own_path(None), file.path);
            if wanted.remove(&self.data_url(&path)) {
                files.push(&DataFile { path, ..file }).await?;
            }
        }
        wanted.pop_first().map_or(Ok(files), |lost| Err(Failure::ObjectLost(lost).into()))
    }

    /// Returns the earlier files that the record keeps. Each new vector in it is pointed at its delete file.
    fn kept(&self, record: &mut Record, deletes: &[StoredDeletes]) -> Result<Kept> {
        let places = deletes.iter().flat_map(|StoredDeletes { file, offsets }| {
            offsets.iter().map(move |(data_file, offset)| (data_file, (file, *offset)))
        });
        let (places, mut kept) = (HashMap::<_, _>::from_iter(places), HashMap::new());
        for ResultFile { file, vector, .. } in record.result_files_mut() {
            let url = file.url().expect("the table is in a store");
            let lost = || Failure::ObjectLost(url.clone());
            if self.is_own(url) {
                assert_eq!(*vector, None, "only earlier files are struck");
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
        Ok(kept)
    }

    /// The edit of a refresh whose list has these files.
    pub(super) async fn read_edit(&self, run: u64, files: DataFiles) -> Result<Edit> {
        let edit: Edit = self.read_object(self.edit_url(run)).await?;
        let (mut files, mut added) = (files.stream().take(edit.data_files), self.new_list());
        while let Some(file) = files.try_next().await? {
            added.push(&file).await?;
        }
        Ok(Edit { added, ..edit })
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
        let urls = stream::iter(self.urls_of(stored, is_wanted));
        urls.map(|url| self.read_object::<Vec<T>>(url)).buffered(READS_AT_ONCE).try_concat().await
    }

    fn urls_of(&self, stored: &[Entry], is_wanted: impl Fn(&str) -> bool) -> Vec<Url> {
        let wanted = stored.iter().filter(|it| is_wanted(&it.relative));
        let mut urls = Vec::from_iter(wanted.map(|it| self.url.join(&it.relative)));
        urls.sort_unstable();
        urls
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
