//! Lets a `--job-id` commit only once to a plain local folder, where no cluster and no log remembers it.
//!
//! The record is a hidden file among the result's, so the one rename publishes both. A replacement
//! carries the names over. A folder has no record unless a refresh or a job with a chosen name has written it.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use lazyjoin_client::{Error, JOBS_RECORD};
use lazyjoin_model::{Failure, JobRequest, MatchCounts, Redundancy, Sides, Summary, is_hidden};
use serde::{Deserialize, Serialize};

use crate::console;
use crate::outcome::{CliError, CliResult};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default, Serialize, Deserialize)]
pub struct FolderJobs {
    /// Every job with a chosen name that has committed here.
    names: Vec<String>,
    /// Present if the last of those made the files that are here now.
    current: Option<Receipt>,
    /// Whether a refresh made the files that are here now.
    #[serde(default)]
    is_refreshed: bool,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    /// A hash of the job's arguments and inputs.
    fingerprint: u64,
    rows: u64,
    files_and_bytes: (u64, u64),
    #[serde(default)]
    matches: Sides<Option<MatchCounts>>,
}

impl FolderJobs {
    /// Keeps other joins from replacing the folder, and so its record, for as long as the returned file
    /// is open. Returns nothing if there is no such folder.
    pub async fn lock(folder: &Path) -> io::Result<Option<File>> {
        let (identity, mut has_waited) = (|it: fs::Metadata| (it.dev(), it.ino()), false);
        while folder.is_dir() {
            let file = File::open(folder)?;
            // A file system that cannot lock a folder, such as NFS, cannot exchange two either.
            if let Err(TryLockError::WouldBlock) = file.try_lock() {
                if !std::mem::replace(&mut has_waited, true) {
                    let folder = folder.display();
                    console::stderr(format_args!(
                        "waiting for another process to unlock `{folder}`"
                    ));
                }
                tokio::time::sleep(LOCK_POLL_INTERVAL).await;
            } else if identity(file.metadata()?) == identity(folder.metadata()?) {
                return Ok(Some(file));
            }
        }
        Ok(None)
    }

    pub fn read(folder: &Path) -> CliResult<FolderJobs> {
        use io::ErrorKind::{NotADirectory, NotFound};
        let path = folder.join(JOBS_RECORD);
        match fs::read(&path).and_then(|text| Ok(serde_json::from_slice(&text)?)) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(Self::default()),
            read => read.map_err(|error| {
                CliError::bad_input(format!(
                    "cannot read `{}`, which says what jobs have written there: {error}",
                    path.display()
                ))
            }),
        }
    }

    pub fn has(&self, request: &JobRequest) -> bool {
        self.names.contains(&request.name)
    }

    /// Whether the request may replace the folder.
    pub fn yields_to(&self, request: &JobRequest) -> bool {
        request.replace || (request.refresh && self.is_refreshed)
    }

    /// The summary of the earlier job of this name. It fails unless that job had the same arguments
    /// and inputs, and the folder still holds its result.
    pub fn repeated_by(&self, request: &JobRequest, fingerprint: u64) -> CliResult<Summary> {
        let JobRequest { name, into, .. } = request;
        let found = measure(Path::new(into)).ok();
        let is_intact =
            |it: &&Receipt| self.names.last() == Some(name) && found == Some(it.files_and_bytes);
        let receipt = self.current.as_ref().filter(is_intact).ok_or_else(|| {
            let change = format!("`{into}` has been replaced or changed");
            Error::from(Failure::JobOutdated { job: name.clone(), change })
        })?;
        if receipt.fingerprint != fingerprint {
            return Err(Error::from(Failure::JobNameTaken(name.clone())).into());
        }
        // The earlier run may have died, or met an error, between its rename and the sync of that.
        lazyjoin_storage::sync_upwards(Path::new(into))
            .map_err(|cause| Error::PublishedInDoubt { path: into.into(), cause })?;
        let Receipt { rows, files_and_bytes: (files, bytes), matches, .. } = *receipt;
        let warnings =
            vec!["an earlier run of this job had committed, so nothing was added".into()];
        let redundancy = Some(Redundancy::OneCopy);
        Ok(Summary { rows, files, bytes, matches, redundancy, warnings, ..Summary::default() })
    }

    /// Writes the record, with this job added, into the folder in which its result is `staged`.
    pub fn pass_on(
        mut self,
        request: &JobRequest,
        fingerprint: u64,
        rows: u64,
        matches: Sides<Option<MatchCounts>>,
        staged: &Path,
    ) -> io::Result<()> {
        (self.current, self.is_refreshed) = (None, request.refresh);
        if !request.is_name_generated {
            self.names.push(request.name.clone());
            self.current =
                Some(Receipt { fingerprint, rows, files_and_bytes: measure(staged)?, matches });
        }
        if self.names.is_empty() && !self.is_refreshed {
            return Ok(());
        }
        let mut file = File::create(staged.join(JOBS_RECORD))?;
        file.write_all(&serde_json::to_vec(&self)?)?;
        file.sync_all()
    }
}

/// The number and the size of the visible files under a folder.
fn measure(folder: &Path) -> io::Result<(u64, u64)> {
    fs::read_dir(folder)?.try_fold((0, 0), |(files, bytes), entry| {
        let entry = entry?;
        let more = match entry.metadata()? {
            about if about.is_dir() => measure(&entry.path())?,
            _ if is_hidden(&entry.file_name().to_string_lossy()) => (0, 0),
            about => (1, about.len()),
        };
        Ok((files + more.0, bytes + more.1))
    })
}
