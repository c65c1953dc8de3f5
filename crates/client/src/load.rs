//! Making a table of files on this machine.
//!
//! A load is a job like any other, whose work the client does. A client that cannot go on cancels
//! it, and only the answer to that cancel shows that nothing was published.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use futures::{StreamExt, stream};
use lazyjoin_model::{
    DELTA_LOG_FOLDER, DELTA_OUTSIDE_S3, Failure, FileFacts, JobRequest, Labels, MARKER_BYTES,
    Outcome, Schema, Summary, TableFile, is_hidden, is_named_parquet, is_table_file,
};
use lazyjoin_protocol::client::{JobState, JobStatus, Progress, Request};
use lazyjoin_rows::{FileError, describe, label, unify};

use crate::jobs::limits_of;
use crate::upload::Upload;
use crate::{Client, Error};

const READS_AT_ONCE: usize = 8;

/// Parquet files that have each been read to the end, and that can be one table.
pub struct Files {
    schema: Schema,
    pub(crate) files: Vec<(PathBuf, FileFacts)>,
    /// For each of them.
    labels: Vec<Labels>,
}

impl Files {
    /// Each path is a file, or a folder that is searched for Parquet files.
    pub async fn inspect(paths: &[PathBuf]) -> Result<Files, Error> {
        let mut seen = BTreeSet::new();
        let mut found = Vec::new();
        for path in paths {
            Error::unless_local(path)?;
            let mut files = Vec::new();
            search(path, &mut BTreeSet::new(), &mut files)?;
            if files.is_empty() {
                return Err(Error::NoFiles(path.clone()));
            }
            let new = files.into_iter().filter(|file| seen.insert(file.real.clone()));
            found.extend(new.map(|file| file.as_reached));
        }

        let read = |path: PathBuf| tokio::task::spawn_blocking(|| (describe(&path), path));
        let mut descriptions = stream::iter(found).map(read).buffered(READS_AT_ONCE);
        let mut table: Option<Files> = None;
        while let Some(read) = descriptions.next().await {
            let (description, path) = read.expect("describing a file does not panic");
            let description =
                description.map_err(|cause| Error::BadFile { path: path.clone(), cause })?;
            let table = table.get_or_insert_with(|| Files {
                schema: description.schema.clone(),
                files: vec![],
                labels: vec![],
            });
            if table.schema != description.schema {
                table.schema = unify(&table.schema, &description.schema).map_err(|reason| {
                    let files = [&table.files[0].0, &path].map(|path| path.display().to_string());
                    Failure::SchemasDisagree { files, reason: reason.to_string() }
                })?;
            }
            table.files.push((path, description.facts));
        }
        let table = table.ok_or_else(|| Error::NoFiles(paths.first().cloned().unwrap_or_default()));
        table?.labelled(paths)
    }

    /// Only folders below the one that holds all of `roots` count.
    fn labelled(self, roots: &[PathBuf]) -> Result<Files, Error> {
        let names = |path: &PathBuf| {
            let path = std::path::absolute(path).unwrap_or_else(|_| path.clone());
            Vec::from_iter(path.iter().map(|name| name.to_string_lossy().into_owned()))
        };
        let first = names(&roots[0]);
        let shared = |root| names(root).iter().zip(&first).take_while(|(a, b)| a == b).count();
        let depth = roots.iter().map(shared).min().unwrap_or(0);
        let below =
            Vec::from_iter(self.files.iter().map(|(path, _)| names(path)[depth..].join("/")));
        let below = Vec::from_iter(below.iter().map(String::as_str));
        let (schema, labels) = label(self.schema, &below).map_err(|(files, reason)| {
            let files = files.map(|file| self.files[file].0.display().to_string());
            Failure::SchemasDisagree { files, reason: reason.to_string() }
        })?;
        Ok(Files { schema, labels, files: self.files })
    }
}

struct Found {
    as_reached: PathBuf,
    real: PathBuf,
}

/// Whatever is reached twice, by links or otherwise, counts once.
fn search(path: &Path, seen: &mut BTreeSet<PathBuf>, found: &mut Vec<Found>) -> Result<(), Error> {
    let unreadable = |cause| Error::BadFile { path: path.to_owned(), cause: FileError::Io(cause) };
    let real = path.canonicalize().map_err(unreadable)?;
    if !seen.insert(real.clone()) {
        return Ok(());
    }
    if !path.is_dir() {
        found.push(Found { as_reached: path.to_owned(), real });
        return Ok(());
    }
    if path.join(DELTA_LOG_FOLDER).exists() {
        return Err(unreadable(io::Error::other(DELTA_OUTSIDE_S3)));
    }
    let entries = fs::read_dir(path).map_err(unreadable)?.map(|entry| Ok(entry?.path()));
    let entries: BTreeSet<PathBuf> = entries.collect::<Result<_, _>>().map_err(unreadable)?;
    for entry in entries {
        match is_wanted(&entry) {
            Ok(true) => search(&entry, seen, found)?,
            Ok(false) => {}
            Err(cause) => return Err(Error::BadFile { path: entry, cause: FileError::Io(cause) }),
        }
    }
    Ok(())
}

fn is_wanted(entry: &Path) -> io::Result<bool> {
    let name = entry.file_name().unwrap_or_default().to_string_lossy();
    if is_hidden(&name) {
        return Ok(false);
    }
    let metadata = entry.metadata()?;
    if metadata.is_dir() || is_named_parquet(&name) {
        return Ok(true);
    }
    let mut head = Vec::new();
    if metadata.is_file() {
        File::open(entry)?.take(MARKER_BYTES).read_to_end(&mut head)?;
    }
    is_table_file(&name, &head).map_err(io::Error::other)
}

impl Client {
    /// Does the work of a submitted [`Work::Load`](lazyjoin_model::Work::Load), and waits for
    /// its commit. On an error of its own it cancels the job.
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
        let work = async { self.name_files(&job.request, files, upload.run().await?).await };
        let outcome = tokio::select! {
            ended = work => ended,
            ended = self.show_life(&job.request, || on_progress(&upload.progress())) => ended,
        };
        let job = match outcome {
            Ok(job) => job,
            Err(error) if error.is_in_doubt() => return Err(error.leaving_unknown(name)),
            Err(error) => match self.cancel(name).await {
                Ok(job) if matches!(job.state, JobState::Ended(Outcome::Committed(_))) => job,
                Ok(_) => return Err(error),
                // The files may have been named, by this client or by another with the same job.
                Err(_) => return Err(error.leaving_unknown(name)),
            },
        };
        self.follow(job, on_progress).await
    }

    /// The leader fails a load whose client stops asking after it. Returns once the job has ended.
    async fn show_life(
        &self,
        request: &JobRequest,
        mut on_poll: impl FnMut(),
    ) -> Result<JobStatus, Error> {
        loop {
            on_poll();
            let job = self.poll(request).await?;
            if matches!(job.state, JobState::Ended(_)) {
                return Ok(job);
            }
        }
    }

    /// Names them until the job has ended, since a new leader has not heard of them.
    async fn name_files(
        &self,
        request: &JobRequest,
        files: &Files,
        mut stored: Vec<TableFile>,
    ) -> Result<JobStatus, Error> {
        for (file, labels) in stored.iter_mut().zip(&files.labels) {
            file.labels = labels.clone();
        }
        let (name, schema) = (request.name.clone(), files.schema.clone());
        let loaded = Request::Loaded { name, schema, files: stored };
        loop {
            let job = self.ask_about_job(loaded.clone(), limits_of(request)).await?;
            if matches!(job.state, JobState::Ended(_)) {
                return Ok(job);
            }
        }
    }
}
