//! A model of each table as a set of batches of rows, one for each job that it contains. The jobs, drops and
//! repeats of a table must have one serial order. It follows the requests, and never asks the catalog what a
//! version continues.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{FileStats, JobId, JobRequest, Schema, Table, Work};

#[derive(Default)]
pub struct Batches {
    tables: BTreeMap<String, JobId>,
    versions: BTreeMap<JobId, Contents>,
    /// By a job's name, the version of its own table that it reads, or else that it was compiled for.
    read: BTreeMap<String, JobId>,
    bound: BTreeMap<String, JobId>,
    /// By a job's name, when its batch ceased to be in its table.
    gone_at: BTreeMap<String, Duration>,
    /// By founder, the token of the first drop that was logged.
    first_drops: BTreeMap<JobId, u64>,
}

#[derive(Clone)]
struct Contents {
    /// The job that made the table from nothing of its own.
    founder: JobId,
    jobs: BTreeSet<String>,
    /// How many of those have changed any row, and how many have given the table other columns.
    changes: usize,
    reshapings: usize,
    files: Vec<FileStats>,
    schema: Schema,
}

impl Batches {
    fn present(&self, table: &str) -> Option<&Contents> {
        self.tables.get(table).map(|it| &self.versions[it])
    }

    /// A client sends this request.
    pub fn note_request(&mut self, request: &JobRequest) {
        if let Some(&version) = request.input_versions.get(&request.into) {
            self.bound.insert(request.name.clone(), version);
        }
    }

    pub(super) fn note_start(&mut self, request: &JobRequest) {
        if let (Work::Join(join), Some(&version)) = (&request.work, self.tables.get(&request.into))
            && join.inputs().any(|it| *it == request.into)
        {
            self.read.insert(request.name.clone(), version);
        }
    }

    /// Whether the job would do now what it would have done alone.
    pub(super) fn is_serial(&self, request: &JobRequest) -> bool {
        let is_like = |version: &JobId, agree: fn(&Contents, &Contents) -> bool| {
            let then = &self.versions[version];
            self.present(&request.into)
                .is_some_and(|now| now.founder == then.founder && agree(now, then))
        };
        self.read.get(&request.name).is_none_or(|it| is_like(it, |a, b| a.changes == b.changes))
            && self.bound.get(&request.name).is_none_or(|it| is_like(it, |_, _| true))
    }

    /// Whether the job may be refused for what others have done to its table, which may have other columns by now.
    pub(super) fn is_forestalled(&self, request: &JobRequest) -> bool {
        let is_reshaped = |version| {
            self.present(&request.into)
                .is_some_and(|it| it.reshapings > self.versions[version].reshapings)
        };
        !self.is_serial(request) || self.bound.get(&request.name).is_some_and(is_reshaped)
    }

    pub(super) fn note_commit(&mut self, request: &JobRequest, table: &Table, now: Duration) {
        let keeps_rows = request.mode().keeps_rows();
        let files = Vec::from_iter(table.files.iter().map(|it| it.stats));
        let kept = self
            .present(&request.into)
            .filter(|_| keeps_rows || self.read.contains_key(&request.name));
        let mut contents = kept.cloned().unwrap_or_else(|| {
            self.remove(&request.into, now);
            let (jobs, changes, reshapings, files) = Default::default();
            Contents {
                founder: table.job,
                jobs,
                changes,
                reshapings,
                files,
                schema: table.schema.clone(),
            }
        });
        contents.jobs.insert(request.name.clone());
        contents.changes += usize::from(!keeps_rows || contents.files != files);
        contents.reshapings += usize::from(!keeps_rows && contents.schema != table.schema);
        self.versions
            .insert(table.job, Contents { files, schema: table.schema.clone(), ..contents });
        self.tables.insert(request.into.clone(), table.job);
    }

    /// `is_gone` is whether the name now refers to no table.
    pub(super) fn note_drop(
        &mut self,
        table: &str,
        version: JobId,
        token: u64,
        is_gone: bool,
        now: Duration,
    ) {
        self.first_drops.entry(self.versions[&version].founder).or_insert(token);
        if is_gone {
            self.remove(table, now);
        }
    }

    fn remove(&mut self, table: &str, now: Duration) {
        let jobs = self.tables.remove(table).into_iter().flat_map(|it| &self.versions[&it].jobs);
        self.gone_at.extend(jobs.map(|it| (it.clone(), now)));
    }

    /// The token of the drop that has ended the table of this version.
    pub(super) fn first_drop(&self, version: JobId) -> Option<u64> {
        self.first_drops.get(&self.versions.get(&version)?.founder).copied()
    }

    pub(super) fn are_of_one_table(&self, versions: [JobId; 2]) -> bool {
        let [one, other] = versions.map(|it| self.versions.get(&it).map(|it| it.founder));
        one == other
    }

    pub(super) fn contains(&self, version: JobId, job: &str) -> bool {
        self.versions[&version].jobs.contains(job)
    }

    pub(super) fn files(&self, version: JobId) -> &[FileStats] {
        &self.versions[&version].files
    }

    pub(super) fn gone_at(&self, job: &str) -> Option<Duration> {
        self.gone_at.get(job).copied()
    }
}
