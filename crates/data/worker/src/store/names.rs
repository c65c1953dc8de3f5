//! The names of stored files. A segment's name includes its size and checksum, so listing the store
//! reads no file.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use lazyjoin_model::{
    Checksum, Ending, Fact, FileStats, Gap, JobId, KeyId, Role, SegmentId, Timestamp,
};

use super::StoredCopy;

const IN_SERVICE: &str = "parquet";
const SET_ASIDE: &str = "damaged";
const MANIFEST: &str = "manifest.json";
const DESCRIPTIONS: &str = "descriptions";

/// Where the worker whose `--data` is `data` keeps a segment.
pub fn segment_path(data: &Path, segment: SegmentId, stats: &FileStats) -> PathBuf {
    let stem = segment_stem([segment.serial, stats.bytes, stats.checksum.0]);
    job_folder(data, segment.job).join(stem).with_extension(IN_SERVICE)
}

pub fn manifest_path(data: &Path, job: JobId) -> PathBuf {
    job_folder(data, job).join(MANIFEST)
}

pub fn descriptions_path(data: &Path, job: JobId) -> PathBuf {
    job_folder(data, job).join(DESCRIPTIONS)
}

/// Whether a file in a job's folder has a name that the worker gives.
pub fn is_own(path: &Path) -> bool {
    path.ends_with(MANIFEST) || path.ends_with(DESCRIPTIONS) || parse_segment_name(path).is_some()
}

pub fn job_folder(data: &Path, job: JobId) -> PathBuf {
    root(data).join(job.to_string())
}

pub fn set_aside(path: &Path) -> PathBuf {
    path.with_extension(SET_ASIDE)
}

pub struct StoredFile {
    pub path: PathBuf,
    pub copy: StoredCopy,
    /// False if the file has been set aside as damaged.
    pub in_service: bool,
}

pub fn jobs(data: &Path) -> io::Result<Vec<JobId>> {
    list(&root(data), |path| hex(path.file_name()?.to_str()?).map(JobId))
}

/// The folders of `--data` with the records of each kind of [`Fact`].
pub const FACT_FOLDERS: [&str; 8] = [
    "dropped",
    SPENT_FOLDER,
    REVOKED_FOLDER,
    "spent-generated",
    RECOVERED_FOLDER,
    "failed",
    "failed-generated",
    ENDED_FOLDER,
];
pub const SPENT_FOLDER: &str = "spent";
pub const RECOVERED_FOLDER: &str = "recovered";
pub const ENDED_FOLDER: &str = "ended";
pub const REVOKED_FOLDER: &str = "revoked";

/// The folder and the name of a fact's record.
pub fn of_fact(fact: Fact) -> (&'static str, String) {
    let [dropped, spent, revoked, generated, recovered, failed, failed_generated, ended] =
        FACT_FOLDERS;
    let of_name = |(task, number)| format!("{:032x}-{number}", u128::from_le_bytes(task));
    match fact {
        Fact::Dropped(job) => (dropped, format!("{job}-settled")),
        Fact::MaybeDropped(job) => (dropped, job.to_string()),
        Fact::Renamed(job) => (recovered, format!("{job}-renamed")),
        Fact::Kept(job) => (recovered, format!("{job}-kept")),
        Fact::Inherited(job) => (recovered, format!("{job}-inherited")),
        Fact::Gap(Gap { epoch, after: (term, index) }) => {
            (recovered, format!("{epoch:x}-{term:x}-{index:x}-gap"))
        }
        Fact::Disproved(epoch) => (recovered, format!("{epoch:x}-disproved")),
        Fact::Spent(name) => (spent, of_name(name)),
        Fact::SpentGenerated(name) => (generated, of_name(name)),
        Fact::Failed { name, is_generated, is_for_store } => (
            if is_generated { failed_generated } else { failed },
            of_name(name) + if is_for_store { "-store" } else { "" },
        ),
        Fact::Ended(Ending { table, since_epoch, at: (epoch, sequence) }) => {
            let table = u128::from_le_bytes(table);
            (ended, format!("{table:032x}-{since_epoch:x}-{epoch:x}-{sequence:x}"))
        }
        Fact::Revoked { id, role, expires_at } => {
            (revoked, format!("{id}-{role}-{}", expires_at.0))
        }
    }
}

/// The facts that are on record in one of [`FACT_FOLDERS`].
pub fn facts(data: &Path, folder: &str) -> io::Result<Vec<Fact>> {
    list(&data.join(folder), |path| parse_fact(folder, path.file_name()?.to_str()?))
}

/// The name of a file that stands in for a fact's record, outside its folder.
pub fn of_stand_in(fact: Fact) -> String {
    let (folder, name) = of_fact(fact);
    format!("{folder}.{name}")
}

pub fn stand_ins(folder: &Path) -> io::Result<Vec<(Fact, PathBuf)>> {
    list(folder, |path| {
        let name = path.file_name()?.to_str()?;
        let fact = name.split_once('.').and_then(|(kind, name)| parse_fact(kind, name))?;
        (of_stand_in(fact) == name).then_some((fact, path))
    })
}

pub fn parse_fact(folder: &str, name: &str) -> Option<Fact> {
    let fact = match Vec::from_iter(name.split('-'))[..] {
        [job] => Fact::MaybeDropped(JobId(hex(job)?)),
        [job, "settled"] => Fact::Dropped(JobId(hex(job)?)),
        [job, "renamed"] => Fact::Renamed(JobId(hex(job)?)),
        [job, "kept"] => Fact::Kept(JobId(hex(job)?)),
        [job, "inherited"] => Fact::Inherited(JobId(hex(job)?)),
        [epoch, term, index, "gap"] => {
            Fact::Gap(Gap { epoch: hex(epoch)?, after: (hex(term)?, hex(index)?) })
        }
        [epoch, "disproved"] => Fact::Disproved(hex(epoch)?),
        ref words @ ([task, number] | [task, number, "store"]) => {
            let task = u128::from_str_radix(task, 16).ok()?;
            let name = (task.to_le_bytes(), number.parse().ok()?);
            let failed =
                |is_generated| Fact::Failed { name, is_generated, is_for_store: words.len() > 2 };
            let kinds =
                [Fact::Spent(name), Fact::SpentGenerated(name), failed(false), failed(true)];
            kinds.into_iter().find(|&it| of_fact(it).0 == folder)?
        }
        [id, role, expires_at] => Fact::Revoked {
            id: KeyId(hex(id)?),
            role: Role::ALL.into_iter().find(|it| it.name() == role)?,
            expires_at: Timestamp(expires_at.parse().ok()?),
        },
        [table, since_epoch, epoch, sequence] => Fact::Ended(Ending {
            table: u128::from_str_radix(table, 16).ok()?.to_le_bytes(),
            since_epoch: hex(since_epoch)?,
            at: (hex(epoch)?, hex(sequence)?),
        }),
        _ => return None,
    };
    (of_fact(fact).0 == folder).then_some(fact)
}

pub fn files(data: &Path, job: JobId) -> io::Result<Vec<StoredFile>> {
    list(&job_folder(data, job), |path| {
        let [serial, bytes, checksum] = parse_segment_name(&path)?;
        let in_service = path.extension()? == IN_SERVICE;
        let (segment, checksum) = (SegmentId { job, serial }, Checksum(checksum));
        Some(StoredFile { path, copy: StoredCopy { segment, bytes, checksum }, in_service })
    })
}

/// Closes the store to the machine's other users, since release 0.1 left it open. It may not exist.
pub fn make_private(data: &Path) {
    fs::set_permissions(root(data), fs::Permissions::from_mode(0o700)).ok();
}

fn segment_stem([serial, bytes, checksum]: [u64; 3]) -> String {
    format!("{serial:x}-{bytes:x}-{checksum:016x}")
}

/// The inverse of [`segment_stem`]. It accepts no other spelling, or `2027-01-01.parquet` would be
/// taken for a segment.
fn parse_segment_name(path: &Path) -> Option<[u64; 3]> {
    let (stem, extension) = path.file_name()?.to_str()?.split_once('.')?;
    let mut numbers = stem.split('-').map(hex);
    let fields = [numbers.next()??, numbers.next()??, numbers.next()??];
    ([IN_SERVICE, SET_ASIDE].contains(&extension) && segment_stem(fields) == stem).then_some(fields)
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
