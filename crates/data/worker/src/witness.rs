//! The newest position in the quorum's log that a leader has had this worker witness. The worker
//! reports it to every coordinator, which is how they notice that their disks have been rolled
//! back.
//!
//! The position is encoded in the name of an empty file in `--data`,
//! `mark-CLUSTER-TERM-INDEX-CHECKSUM`. The file is created at the first start and only renamed from
//! then on. A rename is atomic and needs no free space, so a worker whose disk is full can still
//! witness a commit. The worker's [`Promise`] is kept in the same way, as `promise-CLUSTER-EPOCH-TOKEN-CHECKSUM`.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Instant, SystemTime};

use lazyjoin_model::{Clocks, ClusterId, Promise, Tenure, WitnessedPosition};
use lazyjoin_protocol::Fault;
use xxhash_rust::xxh3::xxh3_64;

use crate::blank::Blankness;
use crate::disk::{Disk, unless_absent, write_fault};
use crate::pool::lock;

/// The file's name until there is a position. Release 0.1 kept the position in this file's
/// contents.
const FIRST_NAME: &str = "mark";

pub struct Witness {
    position: Mark,
    /// Locked after the position's path.
    blankness: Mutex<Blankness>,
    /// When this process was last given a position.
    witnessed_at: Mutex<Option<Clocks>>,
    /// It has the epoch for a term, and the token for an index.
    promise: Mark,
    synced_promise: Mutex<Option<WitnessedPosition>>,
}

impl Witness {
    pub fn load(disk: Arc<Disk>, tenure: Tenure) -> io::Result<Witness> {
        let position = Mark::load(disk.clone(), FIRST_NAME)?;
        let blankness = Blankness::new(disk.clone(), tenure, position.get().is_some()).into();
        let promise = Mark::load(disk, "promise")?;
        let synced_promise = Mutex::new(promise.get());
        Ok(Witness { position, blankness, witnessed_at: Mutex::default(), promise, synced_promise })
    }

    pub fn newest(&self) -> Option<WitnessedPosition> {
        self.position.get()
    }

    /// Runs `work` on the disk's [`Blankness`], with whether the disk has a position. Blocks.
    pub fn with_blankness<T>(
        &self,
        work: impl FnOnce(&mut Blankness, bool) -> io::Result<T>,
    ) -> io::Result<T> {
        let path = lock(&self.position.path);
        work(&mut lock(&self.blankness), self.position.is_on_disk(&path)?)
    }

    /// Whether this process has been given a position since its memory may last have gone back, and its
    /// promise would outlast a restart. Ask before [`Witness::newest`].
    pub fn has_witnessed(&self) -> bool {
        lock(&self.witnessed_at).is_some_and(|at| !read_clocks().have_leapt_since(at))
            && *lock(&self.synced_promise) == self.promise.get()
    }

    pub fn promise(&self) -> Option<Promise> {
        let WitnessedPosition { cluster, term: epoch, index: token } = self.promise.get()?;
        Some(Promise { cluster, epoch, token })
    }

    /// Binds this process at once, whatever becomes of [`Witness::sync_promise`].
    pub fn give(&self, Promise { cluster, epoch: term, token: index }: Promise) {
        self.promise.set(WitnessedPosition { cluster, term, index });
    }

    /// Blocks.
    pub fn sync_promise(&self) -> Result<(), Fault> {
        let mut path = lock(&self.promise.path);
        let Some(promise) = self.promise.get() else { return Ok(()) };
        self.promise.write(&mut path, promise)?;
        *lock(&self.synced_promise) = Some(promise);
        Ok(())
    }

    /// Stores `current` although it sorts before `stale`, if that is still the newest, and takes back
    /// the promise that led to `stale`. Blocks.
    pub fn replace(
        &self,
        stale: WitnessedPosition,
        current: WitnessedPosition,
    ) -> Result<(), Fault> {
        let mut path = lock(&self.position.path);
        if self.newest() != Some(stale) {
            return Ok(());
        }
        if let Some(promise) =
            lock(&self.promise.value).as_mut().filter(|it| it.term <= stale.epoch())
        {
            promise.term = current.epoch();
        }
        self.sync_promise().and(self.store(&mut path, current))
    }

    /// Stores the position, unless a newer one is known. It writes even if nothing has changed,
    /// since the disk may have been wiped. Blocks.
    pub fn sync(&self, position: WitnessedPosition) -> Result<(), Fault> {
        let mut path = lock(&self.position.path);
        let newest = self.newest().unwrap_or(position);
        if newest.cluster != position.cluster {
            return Err(Fault::Forbidden);
        }
        self.store(&mut path, newest.max(position))
    }

    fn store(&self, path: &mut PathBuf, newest: WitnessedPosition) -> Result<(), Fault> {
        // Even if the write fails, this process can still report the position to coordinators.
        self.position.set(newest);
        *lock(&self.witnessed_at) = Some(read_clocks());
        let mut blankness = lock(&self.blankness);
        let marked = self.position.is_on_disk(path).and_then(|it| blankness.before_position(it));
        marked.map_err(write_fault)?;
        self.position.write(path, newest)?;
        blankness.after_position();
        Ok(())
    }
}

fn read_clocks() -> Clocks {
    Clocks { monotonic: Instant::now(), wall: SystemTime::now() }
}

/// A value that is kept in the name of a file.
struct Mark {
    disk: Arc<Disk>,
    first_name: &'static str,
    value: Mutex<Option<WitnessedPosition>>,
    /// The file's current name. Unlike `value`, this lock is held across the rename, so that an
    /// older value never replaces a newer one.
    path: Mutex<PathBuf>,
    /// Whether that file has held a value.
    is_written: AtomicBool,
}

impl Mark {
    /// A damaged position counts as none, just as a wiped one does. An I/O error is returned,
    /// because a worker that reports no position raises no objection to any coordinator's log.
    fn load(disk: Arc<Disk>, first_name: &'static str) -> io::Result<Mark> {
        let first = disk.data.join(first_name);
        let contents = unless_absent(fs::read(&first))?.unwrap_or_default();
        let mut newest = (decode(String::from_utf8_lossy(&contents).trim_end()), first);
        if newest.0.is_none() && !contents.is_empty() {
            disk.set_aside(first_name);
        }
        for entry in fs::read_dir(&disk.data)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().replace('-', " ");
            let position = name.strip_prefix(&format!("{first_name} ")).and_then(decode);
            if position > newest.0 {
                newest = (position, entry.path());
            }
        }
        let (position, path) = newest;
        if position.is_none() {
            // If the disk is too full even for this, each sync tries again and reports the error.
            File::create_new(&path).ok();
        }
        let is_written = position.is_some().into();
        Ok(Mark { disk, first_name, value: position.into(), path: path.into(), is_written })
    }

    /// Whether the disk has a value, and has not been wiped under this process.
    fn is_on_disk(&self, path: &Path) -> io::Result<bool> {
        Ok(self.is_written.load(Relaxed) && self.disk.watch(|| fs::exists(path))?)
    }

    fn get(&self) -> Option<WitnessedPosition> {
        *lock(&self.value)
    }

    fn set(&self, value: WitnessedPosition) {
        *lock(&self.value) = Some(value);
    }

    fn write(&self, path: &mut PathBuf, value: WitnessedPosition) -> Result<(), Fault> {
        let name = format!("{} {}", self.first_name, encode(value));
        let next = self.disk.data.join(name.replace(' ', "-"));
        let placed = self.disk.watch(|| match unless_absent(fs::rename(&*path, &next))? {
            Some(()) => Ok(()),
            None => self
                .disk
                .make_folder(&self.disk.data)
                .and_then(|()| File::create(&next)?.sync_all()),
        });
        placed.map_err(write_fault)?;
        *path = next;
        self.is_written.store(true, Relaxed);
        self.disk.sync_upwards(&self.disk.data).map_err(write_fault)
    }
}

fn encode(WitnessedPosition { cluster, term, index }: WitnessedPosition) -> String {
    let fields = format!("{cluster} {term:x} {index:x}");
    format!("{fields} {:016x}", xxh3_64(fields.as_bytes()))
}

fn decode(text: &str) -> Option<WitnessedPosition> {
    let mut fields = text.split(' ').map(|field| u64::from_str_radix(field, 16).ok());
    let (cluster, term, index) = (ClusterId(fields.next()??), fields.next()??, fields.next()??);
    let position = WitnessedPosition { cluster, term, index };
    (encode(position) == text).then_some(position)
}

#[cfg(test)]
mod tests {
    use super::*;

    const POSITION: WitnessedPosition =
        WitnessedPosition { cluster: ClusterId(0xfeed), term: 7, index: 1234 };

    impl Witness {
        fn is_blank(&self) -> io::Result<bool> {
            self.with_blankness(|it, has_position| it.is_blank(has_position))
        }

        fn end_blankness(&self) -> io::Result<()> {
            self.with_blankness(|it, has_position| it.fill(has_position, || Ok(Some(1))))
        }
    }

    fn load_from(data: &Path) -> io::Result<Witness> {
        Witness::load(Arc::new(Disk::new(data.into())), Tenure::Stable)
    }

    #[test]
    fn no_position_is_stored_on_a_blank_disk_that_cannot_be_marked() {
        let data = tempfile::tempdir().unwrap();
        let (data, mark) = (data.path(), data.path().join("blank.lazyjoin"));
        std::os::unix::fs::symlink("no/where", &mark).unwrap();
        let witness = load_from(data).unwrap();
        assert!(witness.sync(POSITION).is_err() && witness.is_blank().unwrap());
        assert_eq!((witness.newest(), load_from(data).unwrap().newest()), (Some(POSITION), None));

        fs::remove_file(mark).unwrap();
        witness.sync(POSITION).unwrap();
        assert!(load_from(data).unwrap().is_blank().unwrap());
    }

    #[test]
    fn a_disk_is_blank_until_it_is_filled_and_again_once_it_is_wiped() {
        for is_filled_first in [true, false] {
            let data = tempfile::tempdir().unwrap();
            let data = &data.path().join("data");
            fs::create_dir(data).unwrap();
            let witness = load_from(data).unwrap();
            for _ in 0..2 {
                assert!(witness.is_blank().unwrap());
                if is_filled_first {
                    witness.end_blankness().unwrap();
                }
                witness.sync(POSITION).unwrap();
                assert_eq!(load_from(data).unwrap().is_blank().unwrap(), !is_filled_first);
                witness.end_blankness().unwrap();
                assert!(
                    !witness.is_blank().unwrap() && !load_from(data).unwrap().is_blank().unwrap()
                );
                fs::remove_dir_all(data).unwrap();
            }
        }
    }

    #[test]
    fn any_flipped_bit_invalidates_a_position() {
        let text = encode(POSITION);
        assert_eq!(decode(&text), Some(POSITION));
        for bit in 0..text.len() * 8 {
            let mut bytes = text.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&String::from_utf8_lossy(&bytes)), None);
        }
    }

    #[test]
    fn a_witnessed_position_in_the_older_form_is_read_and_then_replaced() {
        let data = tempfile::tempdir().unwrap();
        let load = || load_from(data.path()).unwrap();
        fs::write(data.path().join(FIRST_NAME), encode(POSITION) + "\n").unwrap();
        assert_eq!(load().newest(), Some(POSITION));
        let later = WitnessedPosition { index: 1235, ..POSITION };
        load().sync(later).unwrap();
        assert_eq!(load().newest(), Some(later));
        // The other file is for the promise.
        assert_eq!(fs::read_dir(data.path()).unwrap().count(), 2);
    }

    #[test]
    fn a_promise_counts_in_full_only_once_it_would_outlast_a_restart() {
        let data = tempfile::tempdir().unwrap();
        let load = || load_from(data.path()).unwrap();
        let (witness, promise) =
            (load(), Promise { cluster: POSITION.cluster, epoch: 9, token: 4 });
        witness.sync(POSITION).unwrap();
        witness.give(promise);
        assert_eq!((witness.promise(), witness.has_witnessed()), (Some(promise), false));
        witness.sync_promise().unwrap();
        assert!(witness.has_witnessed());
        assert_eq!((load().promise(), load().newest()), (Some(promise), Some(POSITION)));
    }

    #[test]
    fn a_witnessed_position_that_cannot_be_read_is_not_taken_for_none() {
        let data = tempfile::tempdir().unwrap();
        fs::create_dir(data.path().join(FIRST_NAME)).unwrap();
        assert!(load_from(data.path()).is_err());
    }
}
