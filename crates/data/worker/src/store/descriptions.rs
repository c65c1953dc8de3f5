//! Remembers what an attach has learnt of each input file, so that the next attach need not read it.
//!
//! Each attach leaves one file of *records* in its job's folder, so they last as long as its table. A record counts
//! only while its input has the same [stamp](crate::input_stamp). It has a checksum, and to lose or damage it only
//! costs a reading, so no error here fails an attach. See `journal/attaching-again.md`.
//!
//! ```text
//! record: hash of the path and the stamp | length of the body | checksum of the body | body
//! ```

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use lazyjoin_model::{Build, Checksum, JobId, MIB};
use lazyjoin_rows::Description;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Draft, Store, names};
use crate::input_stamp::InputStamp;
use crate::pool::lock;

/// A file is at least this many times as large as its record, which bounds the records' space.
const FILE_BYTES_PER_RECORD_BYTE: u64 = 16;
const BODY_BYTES_MAX: u64 = MIB;
const HEADER_BYTES: u64 = size_of::<Header>() as u64;
/// An attach finds so many records, those of the latest attaches first. Each takes 24 bytes of memory.
const RECORDS_MAX: usize = 1 << 18;
const DISPROVED_MAX: usize = 1 << 16;

type Header = [[u8; 8]; 3];

/// What all of a worker's attaches share.
#[derive(Default)]
pub struct Descriptions {
    /// Seeds the records' hashes. Another build may describe a file differently, so it reads it again.
    build_hash: u64,
    /// Hashes of the paths and checksums that a reading has found not to belong together. Rot and
    /// writes to mapped memory change no stamp. Once this is full, no record counts.
    disproved: Mutex<HashSet<u64>>,
}

/// The records that one attach finds, and those that it leaves. Calls block.
pub struct Records {
    store: Arc<Store>,
    shared: Arc<Descriptions>,
    job: JobId,
    /// Sorted.
    found: Vec<Place>,
    writing: Mutex<Writing>,
}

#[derive(Clone, Copy)]
struct Place {
    key: u64,
    job: JobId,
    offset: u64,
}

enum Writing {
    NotBegun,
    Open(BufWriter<Draft>),
    Ended,
}

impl Descriptions {
    pub fn new(build: &Build) -> Descriptions {
        let build = format!("{build} {}", lazyjoin_wire::PROTOCOL_VERSION);
        Descriptions { build_hash: xxh3_64(build.as_bytes()), ..Descriptions::default() }
    }

    /// The file at `relative` has turned out not to have this checksum. Returns whether that is news.
    /// Does not block.
    pub fn disprove(&self, relative: &str, checksum: Checksum) -> bool {
        let mut disproved = lock(&self.disproved);
        disproved.len() < DISPROVED_MAX
            && disproved.insert(xxh3_64_with_seed(relative.as_bytes(), checksum.0))
    }

    /// Spoils the records of this file, so that no later process recalls one either. Blocks.
    pub fn erase(&self, store: &Store, relative: &str, stamp: InputStamp) {
        let key = self.key(relative, stamp);
        for job in store.disk.watch(|| names::jobs(&store.disk.data)).unwrap_or_default() {
            let mut found = Vec::new();
            index(store, job, &mut found).ok();
            for Place { offset, .. } in found.into_iter().filter(|it| it.key == key) {
                let spoil = || {
                    let path = names::descriptions_path(&store.disk.data, job);
                    let file = File::options().write(true).open(path)?;
                    file.write_all_at(&(!key).to_le_bytes(), offset)?;
                    file.sync_data()
                };
                store.disk.watch(spoil).ok();
            }
        }
    }

    fn is_disproved(&self, relative: &str, checksum: Checksum) -> bool {
        let disproved = lock(&self.disproved);
        disproved.len() >= DISPROVED_MAX
            || disproved.contains(&xxh3_64_with_seed(relative.as_bytes(), checksum.0))
    }

    fn hash(&self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.build_hash)
    }

    fn key(&self, relative: &str, stamp: InputStamp) -> u64 {
        self.hash(format!("{relative} {stamp:?}").as_bytes())
    }
}

impl Records {
    pub fn open(store: Arc<Store>, shared: Arc<Descriptions>, job: JobId) -> Records {
        let written_at = |job| {
            let metadata =
                store.disk.watch(|| names::descriptions_path(&store.disk.data, job).metadata());
            Some((metadata.and_then(|it| it.modified()).ok()?, job))
        };
        let jobs = store.disk.watch(|| names::jobs(&store.disk.data)).unwrap_or_default();
        let (mut jobs, mut found) =
            (Vec::from_iter(jobs.into_iter().filter_map(written_at)), Vec::new());
        jobs.sort_unstable();
        for (_, job) in jobs.into_iter().rev() {
            // It ends with an error, at the end of the file.
            index(&store, job, &mut found).ok();
        }
        found.sort_by_key(|place: &Place| place.key);
        found.dedup_by_key(|place| place.key);
        Records { store, shared, job, found, writing: Mutex::new(Writing::NotBegun) }
    }

    /// The description of the file at `relative`, if one was recorded under this very stamp.
    pub fn recall(&self, relative: &str, stamp: InputStamp) -> Option<Description> {
        let key = self.shared.key(relative, stamp);
        let place = self.found[self.found.binary_search_by_key(&key, |it| it.key).ok()?];
        let disk = Some(&self.store.disk).filter(|it| !it.is_stalled(Instant::now()))?;
        let (sum, body) = disk.watch(|| {
            let file = File::open(names::descriptions_path(&disk.data, place.job)).ok()?;
            let mut header = Header::default();
            file.read_exact_at(header.as_flattened_mut(), place.offset).ok()?;
            let [_, bytes, sum] = header.map(u64::from_le_bytes);
            let mut body = vec![0; bytes.min(BODY_BYTES_MAX) as usize];
            file.read_exact_at(&mut body, place.offset + HEADER_BYTES).ok()?;
            Some((sum, body))
        })?;
        let body = Some(&body).filter(|it| self.shared.hash(it) == sum)?;
        let (path, recorded, description): (&str, _, Description) =
            postcard::from_bytes(body).ok()?;
        let is_disproved = self.shared.is_disproved(relative, description.stats.checksum);
        ((path, recorded) == (relative, stamp) && !is_disproved).then_some(description)
    }

    /// `stamp` must be from before the file's first byte was read.
    pub fn add(&self, relative: &str, stamp: InputStamp, description: &Description) {
        let Ok(body) = postcard::to_allocvec(&(relative, stamp, description)) else { return };
        if body.len() as u64 > BODY_BYTES_MAX.min(stamp.bytes / FILE_BYTES_PER_RECORD_BYTE)
            || self.store.disk.is_stalled(Instant::now())
        {
            return;
        }
        let header: Header =
            [self.shared.key(relative, stamp), body.len() as u64, self.shared.hash(&body)]
                .map(u64::to_le_bytes);
        let mut writing = lock(&self.writing);
        let file = match std::mem::replace(&mut *writing, Writing::Ended) {
            Writing::NotBegun => Draft::create(self.store.clone()).ok().map(BufWriter::new),
            Writing::Open(file) => Some(file),
            Writing::Ended => None,
        };
        if let Some(mut file) = file
            && file.write_all(&[header.as_flattened(), &body].concat()).is_ok()
        {
            *writing = Writing::Open(file);
        }
    }

    /// Leaves what has been added for later attaches.
    pub fn commit(&self) {
        let Writing::Open(file) = std::mem::replace(&mut *lock(&self.writing), Writing::Ended)
        else {
            return;
        };
        let path = names::descriptions_path(&self.store.disk.data, self.job);
        if let Err(error) =
            file.into_inner().map_err(io::Error::from).and_then(|it| it.commit_as(&path))
        {
            tracing::debug!(%error, "the next attach will have to read every file again");
        }
        self.store.sweep_if_deleted(self.job).ok();
    }
}

/// Whichever thread drops them must not wait for the disk.
impl Drop for Records {
    fn drop(&mut self) {
        if let Writing::Open(file) = std::mem::replace(&mut *lock(&self.writing), Writing::Ended) {
            drop(file.into_parts());
        }
    }
}

fn index(store: &Store, job: JobId, found: &mut Vec<Place>) -> io::Result<()> {
    let path = names::descriptions_path(&store.disk.data, job);
    let (mut file, mut offset) = (BufReader::new(store.disk.watch(|| File::open(path))?), 0);
    while found.len() < RECORDS_MAX {
        let mut header = Header::default();
        store.disk.watch(|| file.read_exact(header.as_flattened_mut()))?;
        let [key, bytes, _] = header.map(u64::from_le_bytes);
        found.push(Place { key, job, offset });
        file.seek_relative(bytes.min(BODY_BYTES_MAX) as i64)?;
        offset += HEADER_BYTES + bytes.min(BODY_BYTES_MAX);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use lazyjoin_model::{FileStats, Schema};
    use lazyjoin_rows::Mark;
    use tokio::sync::mpsc;

    use super::*;
    use crate::disk::Disk;

    #[test]
    fn a_record_counts_only_if_it_is_whole_and_of_this_build_and_all_four_values_match() {
        let data = tempfile::tempdir().unwrap();
        let store =
            Arc::new(Store::new(Disk::new(data.path().into()).into(), mpsc::unbounded_channel().0));
        let open =
            |shared: &Arc<Descriptions>| Records::open(store.clone(), shared.clone(), JobId(1));
        let (stats, schema, sums) = (FileStats::default(), Schema(vec![1]), Default::default());
        let description = Description { stats, schema, sums, mark: Mark::None };
        let stamp = InputStamp { inode: 1, bytes: MIB, modified: (2, 3), changed: (4, 5) };
        let shared = Arc::new(Descriptions::new(&Build::default()));
        let first = open(&shared);
        first.add("t/a", stamp, &description);
        first.commit();

        let second = open(&shared);
        assert_eq!(second.recall("t/a", stamp), Some(description));
        assert_eq!(second.recall("t/b", stamp), None);
        for other in [
            InputStamp { inode: 2, ..stamp },
            InputStamp { bytes: MIB + 1, ..stamp },
            InputStamp { modified: (2, 4), ..stamp },
            InputStamp { changed: (4, 6), ..stamp },
        ] {
            assert_eq!(second.recall("t/a", other), None, "{other:?}");
        }
        let later = Descriptions::new(&Build { commit: "later".into(), ..Build::default() });
        assert_eq!(open(&later.into()).recall("t/a", stamp), None);

        let path = names::descriptions_path(data.path(), JobId(1));
        let whole = fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped, &whole[..at]] {
                fs::write(&path, damaged).unwrap();
                assert_eq!(open(&shared).recall("t/a", stamp), None, "at byte {at}");
            }
        }
        fs::write(&path, whole).unwrap();
        shared.disprove("t/a", stats.checksum);
        assert_eq!(open(&shared).recall("t/a", stamp), None);
        shared.erase(&store, "t/a", stamp);
        let shared = Arc::new(Descriptions::new(&Build::default()));
        assert_eq!(open(&shared).recall("t/a", stamp), None);
    }
}
