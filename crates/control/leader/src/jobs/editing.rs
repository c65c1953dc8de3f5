//! The end of an [edit](lazyjoin_model::JobRequest::is_edit), whose own join has ended as a stage: decides which
//! files the table's next version has. [`Adoption`](super::adoption::Adoption) then commits those.
//!
//! A segment that has the table's columns, and rows of one partition, is taken as it is, unless it is one of
//! many small ones. A holder *recuts* the others. For a rewrite, the holders of its marks then make the new
//! deletion vectors.
//!
//! The commit is of the table as it is by then. If another job commits first, this goes on with the files that it
//! has, unless the table now wants others, and the two take effect one after the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lazyjoin_catalog::{Catalog, Job};
use lazyjoin_model::{
    Deletes, DeletionVector, Encodings, Failure, Fate, JobId, JobRequest, MIB, Marked, Schema,
    SegmentId, Summary, Table, TableFile, Work, WorkerId, WriteMode,
};
use lazyjoin_protocol::session::{Answer, Question, Recut, StrikeMarked};
use lazyjoin_rows::{Fitting, FoundCategories, InPlace};

use super::errands::Errands;
use super::leftovers::Leftovers;
use crate::cluster::views::{Director, Observer, Proposer};
use crate::limits::LOADED_FILES_MAX;
use crate::progress::stall_timer::StallTimer;

/// Each batch yields one file for each of its partitions, and takes one thread.
const BATCH_BYTES: u64 = 256 * MIB;
/// Every later edit links each file and reads it back, so a result adds few that are smaller than this.
const SMALL_FILE_BYTES: u64 = 2 * MIB;
const SMALL_FILES_PER_WORKER: usize = 2;

pub(crate) struct Editing {
    job: JobId,
    /// The version of which it keeps files.
    pub base: Option<JobId>,
    result: JobId,
    fitting: Fitting,
    kept_bytes_min: u64,
    first_serial: u64,
    pub(super) errands: Errands,
    pub(super) leftovers: Leftovers,
    marked: Arc<[Marked]>,
    /// Whether the errands have gone on from the result to the lists of marks.
    is_striking: bool,
    /// By the positions of the base's files, with the files that they are in.
    vectors: BTreeMap<u32, DeletionVector>,
    vector_files: Vec<TableFile>,
    /// A file that a worker has written has the job's own name, and that worker as its holder.
    added: Vec<TableFile>,
    categories: BTreeSet<FoundCategories>,
}

/// How the job's result would join its table as that is now, or why it cannot.
pub(crate) fn fit(
    request: &JobRequest,
    result: &Schema,
    catalog: &Catalog,
) -> Result<Fitting, Failure> {
    let (name, base) = (&request.into, catalog.kept_by(request).map(|it| &it.table));
    let is_attached = |it: &Table| {
        it.origin.is_some() || it.files.iter().any(|it| it.location.segment().is_none())
    };
    if base.is_some_and(is_attached) {
        return Err(Failure::BadJoin(format!(
            "`{name}` is attached, so its files are not the cluster's to change; write to where it \
             lies, or copy it into a table with `lazyjoin sql`"
        )));
    }
    let fitting = Fitting::new(base, result, &request.write.partition_by, request.mode());
    let fitting = fitting.map_err(|error| Failure::BadJoin(error.to_string()))?;
    match request.mode() == WriteMode::ReplacePartitions && fitting.layout.partition_by.is_empty() {
        true => Err(Failure::BadJoin(format!(
            "--replace-partitions needs a partitioned table, and `{name}` is none; pass --partition-by \
             when it is made"
        ))),
        false => Ok(fitting),
    }
}

impl Editing {
    /// `random` draws the names of the files that are written.
    pub fn new(
        job: &Job,
        random: u64,
        timer: StallTimer,
        catalog: &Catalog,
    ) -> Result<Editing, Failure> {
        let result = job.earlier.as_ref().and_then(|it| catalog.tables().table(it.own_result()?));
        let result = result.expect("its own join has ended");
        catalog.check_target(&job.request)?;
        catalog.check_expectation(job)?;
        job.request.checks().check_rows(result.rows())?;
        let fitting = fit(&job.request, &result.schema, catalog)?;
        let small =
            result.files.iter().filter(|it| it.stats.rows > 0 && it.stats.bytes < SMALL_FILE_BYTES);
        let kept_bytes_min =
            match small.count() > SMALL_FILES_PER_WORKER * catalog.roster().iter().len() {
                _ if !fitting.has_same_columns => u64::MAX,
                true => SMALL_FILE_BYTES,
                false => 0,
            };
        let is_taken_unread = |file: &TableFile| {
            fitting.layout.partition_by.is_empty() && file.stats.bytes >= kept_bytes_min
        };
        let with_rows = result.files.iter().filter(|file| file.stats.rows > 0);
        let added = with_rows.filter(|file| is_taken_unread(file)).cloned().collect();
        let errands = Errands::new(
            job.id,
            result,
            |at| !is_taken_unread(&result.files[at]),
            BATCH_BYTES,
            timer,
        );
        Ok(Editing {
            job: job.id,
            base: catalog.kept_by(&job.request).map(|it| it.table.job),
            result: result.job,
            fitting,
            kept_bytes_min,
            first_serial: random >> 1,
            errands,
            leftovers: Leftovers::default(),
            marked: job.earlier.as_ref().and_then(|it| it.marked.clone()).unwrap_or_default(),
            is_striking: false,
            vectors: BTreeMap::new(),
            vector_files: Vec::new(),
            added,
            categories: BTreeSet::new(),
        })
    }

    /// Takes over the work of one that began on an earlier version. Returns whether that work fits this one.
    ///
    /// Marks always do. A rewrite has got this far only if its table has the same rows in the same files.
    pub fn resume(&mut self, earlier: Editing) -> bool {
        let fits = self.fitting.takes_files_of(&earlier.fitting);
        if fits {
            *self = Editing { base: self.base, fitting: self.fitting.clone(), ..earlier };
        }
        fits
    }

    /// The files that it adds to its table.
    pub fn own_files(&self) -> Vec<TableFile> {
        [&self.added[..], &self.vector_files].concat()
    }

    pub fn set_holders(&mut self, holders_of: impl Fn(SegmentId) -> Vec<WorkerId>) {
        for file in self.added.iter_mut().chain(&mut self.vector_files) {
            if let Some(segment) = file.location.segment().filter(|it| it.job == self.job) {
                file.holders = holders_of(segment);
            }
        }
    }

    pub fn is_done(&self) -> bool {
        self.errands.is_done() && !self.is_strike_due() && self.leftovers.are_known()
    }

    fn is_strike_due(&self) -> bool {
        !self.is_striking && self.struck().next().is_some()
    }

    /// Whether another job has changed the table, so that a new one must [resume](Self::resume) this.
    pub fn is_outdated(&self, catalog: &Catalog) -> bool {
        let job = catalog.jobs().running(self.job);
        job.and_then(|job| catalog.kept_by(&job.request)).map(|it| it.table.job) != self.base
    }

    pub fn review(&mut self, cluster: &mut Director) {
        self.leftovers.review(self.job, &mut cluster.asker());
        let catalog = cluster.catalog();
        let Some(job) = catalog.jobs().running(self.job).filter(|_| !self.is_outdated(catalog))
        else {
            return;
        };
        if self.errands.is_done() && self.is_strike_due() {
            let lists = job.earlier.as_ref().and_then(|it| catalog.tables().table(it.marks()?));
            let wanted = BTreeSet::from_iter(self.struck().map(|it| it.list as usize));
            self.errands.go_on_with(lists.expect("they are pinned"), |at| wanted.contains(&at), 0);
            self.is_striking = true;
        }
        let (first, encodings) =
            (SegmentId { job: self.job, serial: self.first_serial }, encodings(&job.request));
        let name = |number| SegmentId {
            serial: first.serial + u64::from(number) * Recut::FILES_MAX,
            ..first
        };
        if self.is_striking {
            let (base, mut by_list) = (catalog.kept_by(&job.request), BTreeMap::<_, Vec<_>>::new());
            for &Marked { file: at, list, .. } in self.struck() {
                let table = &base.expect("a rewrite has its base").table;
                let file = &table.files[at as usize];
                let old = file.vector().cloned().zip(table.vector_file_of(file).cloned());
                by_list.entry(list as usize).or_default().push((at, old));
            }
            let question = |number, lists: &Table, at: &[usize]| {
                let (list, files) =
                    (lists.files[at[0]].clone(), by_list.get(&at[0]).cloned().unwrap_or_default());
                Question::StrikeMarked(StrikeMarked { list, files, to: name(number) }.into())
            };
            return self.errands.review(question, cluster);
        }
        let question = |number, result: &Table, files: &[usize]| {
            let stored =
                |&at: &usize| Some((result.files[at].location.segment()?, result.files[at].stats));
            Question::Recut(Box::new(Recut {
                segments: files.iter().filter_map(stored).collect(),
                result: result.schema.clone(),
                layout: self.fitting.layout.clone(),
                kept_bytes_min: self.kept_bytes_min,
                encodings,
                first: name(number),
            }))
        };
        self.errands.review(question, cluster);
    }

    pub fn answer(
        &mut self,
        worker: WorkerId,
        number: u32,
        answer: Answer,
        cluster: &mut Proposer,
    ) {
        let held = |file| TableFile { holders: vec![worker], ..file };
        match self.errands.answer(number, answer, cluster) {
            Some((Answer::Recut { files, categories }, _)) => {
                self.added.extend(files.into_iter().map(held));
                self.categories.insert(categories);
            }
            Some((Answer::Struck(file, vectors), _)) => {
                self.vector_files.push(held(*file));
                self.vectors.extend(vectors);
            }
            // Its rows will be found to be missing.
            _ => {}
        }
    }

    fn struck(&self) -> impl Iterator<Item = &Marked> {
        self.marked.iter().filter(|it| it.fate == Fate::Struck)
    }

    /// The next version, with its files under their present names. Call it once this is done, and
    /// while the base is current.
    pub fn finish(&mut self, cluster: Observer) -> Result<(Table, Summary), Failure> {
        self.added.iter_mut().for_each(|file| self.leftovers.credit(file));
        let job = cluster.catalog().jobs().running(self.job).expect("it is running");
        let mut summary = job.ended_stages();
        let sum = |of: fn(&TableFile) -> u64| self.added.iter().map(of).sum();
        (summary.files, summary.rows, summary.bytes) =
            (sum(|_| 1), sum(|it| it.stats.rows), sum(|it| it.stats.bytes));
        let (history, now) = (cluster.catalog().history_store().get(job.id), cluster.timestamp());
        summary.note_time(history.map_or(0, |it| it.millis_at(now)), now, job.request.deadline);

        let mismatch = || Failure::Mismatch("its files do not add up to its rows".into());
        let result = cluster.catalog().tables().table(self.result);
        result.filter(|it| it.rows() == summary.rows).ok_or_else(mismatch)?;
        let schema = self.fitting.table(&self.added, &self.categories);
        let schema = schema.map_err(|error| Failure::BadJoin(error.to_string()))?;
        let mut table = Table::new(self.job, schema, Vec::new());
        if let Some(base) = cluster.catalog().kept_by(&job.request).map(|it| &it.table) {
            table.files = self.kept(base, job.request.mode()).ok_or_else(mismatch)?;
            table.hidden = [&base.hidden[..], &self.vector_files].concat();
            table.hidden = table.vector_files().cloned().collect();
        }
        table.files.extend_from_slice(&self.added);
        match table.files.len() {
            count if count > LOADED_FILES_MAX => Err(Failure::TooManyFiles(count)),
            _ => Ok((table, summary)),
        }
    }

    /// It is `None` if a vector does not have exactly the rows that were dead or marked.
    fn kept(&self, base: &Table, mode: WriteMode) -> Option<Vec<TableFile>> {
        let mut files = base.files.clone();
        for &Marked { file: at, rows, fate, .. } in &*self.marked {
            let file = &mut files[at as usize];
            if fate == Fate::Struck {
                let vector =
                    self.vectors.get(&at).filter(|it| it.rows == file.deleted_rows() + rows)?;
                file.deletes = vec![Deletes::Vector(vector.clone())];
            }
            file.stats.rows -= if fate == Fate::Struck { rows } else { file.stats.rows };
        }
        files.retain(|file| file.stats.rows > 0);
        if mode == WriteMode::ReplacePartitions {
            // A loaded file's folders may spell a value in another way.
            let columns = InPlace::of(&base.schema).expect("it has been fitted");
            let partition = |file: &TableFile| columns.partition_of(&file.partition_values);
            let written = BTreeSet::from_iter(self.added.iter().filter_map(partition));
            files.retain(|file| partition(file).is_none_or(|it| !written.contains(&it)));
        }
        Some(files)
    }
}

fn encodings(request: &JobRequest) -> Encodings {
    if let Work::Join(join) = &request.work { join.spec.encodings } else { Encodings::default() }
}
