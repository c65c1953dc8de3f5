//! Creates a table from Parquet files on this machine.
//!
//! A load is a job whose work the client does: it uploads the files, and then reports them to the
//! leader, which commits the table. A client that cannot go on cancels the job. Only the answer to
//! that cancel proves that nothing was published.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{
    Failure, FileStats, LeftOut, Marks, Outcome, PartitionValues, Schema, Summary, TableFile, Work,
    digest_of,
};
use lazyjoin_protocol::client::{JobState, JobStatus, Progress, Request};
use lazyjoin_rows::{
    ChunkSums, Roots, Search, add_partition_columns, check_values_fit, describe, evolved_column,
    unify, without_parent_steps,
};

use crate::jobs::{PROGRESS_INTERVAL, job_timeouts};
use crate::upload::Upload;
use crate::{Client, Error};

const READS_AT_ONCE: usize = 8;

/// Local Parquet files that have been read and checksummed, and whose schemas fit one table.
pub struct Files {
    schema: Schema,
    pub(crate) files: Vec<(PathBuf, FileStats)>,
    /// The hive-style partition values of each of `files`, in the same order.
    partition_values: Vec<PartitionValues>,
    /// The user is to be told of these.
    pub left_out: LeftOut,
}

impl Files {
    /// Each path is a file, or a folder that is searched for Parquet files.
    pub async fn inspect(paths: &[PathBuf], marks: Marks) -> Result<Files, Error> {
        let (found, left_out) = find(paths, marks)?;
        let (found, below): (Vec<_>, Vec<_>) = found.into_iter().unzip();

        let read = |path: PathBuf| tokio::task::spawn_blocking(|| (describe(&path), path));
        let mut descriptions = stream::iter(found).map(read).buffered(READS_AT_ONCE);
        let (mut table, mut sums) = (None::<Files>, Vec::new());
        while let Some(read) = descriptions.next().await {
            let (description, path) = read.expect("describing a file does not panic");
            let description =
                description.map_err(|cause| Error::BadFile { path: path.clone(), cause })?;
            let file = path.display().to_string();
            description.mark.check(&file, marks).map_err(|mark| Failure::Marked { file, mark })?;
            let table = table.get_or_insert_with(|| Files {
                schema: description.schema.clone(),
                files: vec![],
                partition_values: vec![],
                left_out: left_out.clone(),
            });
            if table.schema != description.schema {
                table.schema = unify(&table.schema, &description.schema).map_err(|reason| {
                    let files = [&table.files[0].0, &path].map(|path| path.display().to_string());
                    Failure::SchemasDisagree { files, reason: reason.to_string() }
                })?;
            }
            table.files.push((path, description.stats));
            sums.push(description.sums);
        }
        let table =
            table.ok_or_else(|| Error::NoFiles(paths.first().cloned().unwrap_or_default()))?;
        if let Ok(Some(_)) = evolved_column(&table.schema) {
            table.check_values_fit(sums).await?;
        }
        table.partitioned(&below)
    }

    /// A widened type may not hold every value, as nanoseconds do not hold the year 9999. No command could
    /// give such a table back, and its user may delete these files once it is committed.
    async fn check_values_fit(&self, sums: Vec<ChunkSums>) -> Result<(), Error> {
        let check = |(index, sums): (usize, ChunkSums)| {
            let (schema, path) = (self.schema.clone(), self.files[index].0.clone());
            tokio::task::spawn_blocking(move || {
                check_values_fit(&schema, &path, &sums)
                    .map_err(|cause| Error::Unloadable { path, cause })
            })
        };
        let checks = stream::iter(sums.into_iter().enumerate()).map(check).buffered(READS_AT_ONCE);
        checks.map(|it| it.expect("reading a file does not panic")).try_collect().await
    }

    /// Describes the load by a digest of the files, so that reusing the job's id for other files
    /// fails.
    pub fn work(&self) -> Work {
        let stats = self.files.iter().map(|(_, stats)| stats);
        Work::Load { digest: digest_of(stats.zip(&self.partition_values)) }
    }

    /// Adds partition columns from the `name=value` folders in each file's relative path.
    fn partitioned(self, below: &[String]) -> Result<Files, Error> {
        let below = Vec::from_iter(below.iter().map(String::as_str));
        let (schema, partition_values) =
            add_partition_columns(self.schema, &below).map_err(|(files, reason)| {
                let files = files.map(|file| self.files[file].0.display().to_string());
                Failure::SchemasDisagree { files, reason: reason.to_string() }
            })?;
        Ok(Files { schema, partition_values, ..self })
    }
}

/// The Parquet files under `paths`, each as the user would spell it, and relative to the folder that
/// holds all of `paths`.
fn find(paths: &[PathBuf], marks: Marks) -> Result<(Vec<(PathBuf, String)>, LeftOut), Error> {
    let absolute = |path: &PathBuf| {
        Error::require_local(path)?;
        path.metadata().and_then(|_| without_parent_steps(path)).map_err(Error::reading(path))
    };
    let starts = paths.iter().map(absolute).collect::<Result<Vec<_>, _>>()?;
    let holds_all = |folder: &&Path| starts.iter().all(|start| start.starts_with(folder));
    let Some(base) = starts.first().and_then(|first| first.ancestors().find(holds_all)) else {
        return Ok(Default::default());
    };
    let roots = Roots::everywhere();
    let mut search = Search::below(&roots, base, marks)?;
    for (start, path) in starts.iter().zip(paths) {
        let below = start.strip_prefix(base).expect("the base holds it").to_str();
        let not_text = || Error::reading(path)(io::Error::other("its path is not UTF-8"));
        if search.add(below.ok_or_else(not_text)?)? == 0 {
            return Err(Error::NoFiles(path.clone()));
        }
    }
    let given: HashMap<&Path, &PathBuf> = starts.iter().map(PathBuf::as_path).zip(paths).collect();
    let as_given = |below: String| {
        let file = base.join(&below);
        let start = file.ancestors().find_map(|start| given.get_key_value(start));
        let (start, path) = start.expect("the search began there");
        (path.iter().chain(file.iter().skip(start.iter().count())).collect(), below)
    };
    let left_out = search.left_out.clone();
    Ok((search.finish()?.into_iter().map(as_given).collect(), left_out))
}

impl Client {
    /// Uploads the files of a submitted [`Work::Load`], and waits for its commit. If the upload
    /// fails, the job is cancelled.
    pub async fn load(
        &self,
        job: JobStatus,
        files: &Files,
        mut on_progress: impl FnMut(&Progress),
    ) -> Result<Summary, Error> {
        if matches!(job.state, JobState::Ended(_)) {
            return self.follow(job, on_progress).await;
        }
        let (name, upload) = (&job.request.name, Upload::new(self, &job, files));
        let work = async { self.report_files(&job, files, upload.run().await?).await };
        let outcome = tokio::select! {
            ended = work => ended,
            ended = self.keep_alive(&job, || on_progress(&upload.progress())) => ended,
        };
        let ended = match outcome {
            Ok(job) => job,
            Err(error) if error.is_in_doubt() => return Err(error.leaving_unknown(name)),
            Err(error) => match self.cancel_own(&job.request).await {
                Ok(job) if matches!(job.state, JobState::Ended(Outcome::Committed(_))) => job,
                Ok(stopped) if stopped.doubt().is_none() => return Err(error),
                // The files may have been reported, by this client or by another with the same job
                // id, so the job may still commit.
                _ => return Err(error.leaving_unknown(name)),
            },
        };
        self.follow(crate::jobs::same_job(job.id, &job.request, ended)?, on_progress).await
    }

    /// Polls the job until it ends, or another has its name. The leader fails a load whose client stops polling.
    async fn keep_alive(
        &self,
        JobStatus { id, request, .. }: &JobStatus,
        mut on_poll: impl FnMut(),
    ) -> Result<JobStatus, Error> {
        loop {
            on_poll();
            let sign = Request::Uploading { name: request.name.clone(), wait: PROGRESS_INTERVAL };
            let job = self.ask_about_job(sign, job_timeouts(request)).await?;
            if job.id != *id || matches!(job.state, JobState::Ended(_)) {
                return Ok(job);
            }
        }
    }

    /// Tells the leader where the files are stored. The report is repeated until the job ends,
    /// because a newly elected leader has not heard it.
    async fn report_files(
        &self,
        JobStatus { id, request, .. }: &JobStatus,
        files: &Files,
        mut stored: Vec<TableFile>,
    ) -> Result<JobStatus, Error> {
        for (file, partition_values) in stored.iter_mut().zip(&files.partition_values) {
            file.partition_values = partition_values.clone();
        }
        let (name, schema) = (request.name.clone(), files.schema.clone());
        let loaded = Request::Loaded { name, schema, files: stored };
        loop {
            let job = self.ask_about_job(loaded.clone(), job_timeouts(request)).await?;
            if job.id != *id || matches!(job.state, JobState::Ended(_)) {
                return Ok(job);
            }
        }
    }
}
