//! The names of stored files. A name says all that an inventory needs.

use std::path::{Path, PathBuf};
use std::{fs, io};

use lazyjoin_model::{Checksum, FileFacts, JobId, SegmentId};

const IN_SERVICE: &str = "parquet";
const SET_ASIDE: &str = "damaged";

/// Where the worker whose `--data` is `data` keeps a segment.
pub fn segment_path(data: &Path, segment: SegmentId, facts: &FileFacts) -> PathBuf {
    let name = format!("{:x}-{:x}-{:016x}", segment.serial, facts.bytes, facts.checksum.0);
    job_folder(data, segment.job).join(name).with_extension(IN_SERVICE)
}

pub fn job_folder(data: &Path, job: JobId) -> PathBuf {
    root(data).join(job.to_string())
}

pub fn set_aside(path: &Path) -> PathBuf {
    path.with_extension(SET_ASIDE)
}

pub struct StoredFile {
    pub path: PathBuf,
    pub serial: u64,
    pub bytes: u64,
    pub checksum: Checksum,
    pub in_service: bool,
}

pub fn jobs(data: &Path) -> io::Result<Vec<JobId>> {
    list(&root(data), |path| hex(path.file_name()?.to_str()?).map(JobId))
}

pub fn files(data: &Path, job: JobId) -> io::Result<Vec<StoredFile>> {
    list(&job_folder(data, job), |path| {
        let mut fields = path.file_stem()?.to_str()?.split('-').map(hex);
        let (serial, bytes, checksum) = (fields.next()??, fields.next()??, fields.next()??);
        let in_service = path.extension()? == IN_SERVICE;
        Some(StoredFile { path, serial, bytes, checksum: Checksum(checksum), in_service })
    })
}

fn root(data: &Path) -> PathBuf {
    data.join("store")
}

/// Skips the names that `parse` does not know. A missing folder is an empty one.
fn list<T>(folder: &Path, parse: impl Fn(PathBuf) -> Option<T>) -> io::Result<Vec<T>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => {
            entries?.filter_map(|entry| entry.map(|it| parse(it.path())).transpose()).collect()
        }
    }
}

fn hex(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok()
}
