//! The newest position in the quorum's log that a leader has had this worker witness. The worker
//! reports it to every coordinator, which is how they notice that their disks have been rolled
//! back.
//!
//! The position is encoded in the name of an empty file in `--data`,
//! `mark-CLUSTER-TERM-INDEX-CHECKSUM`. The file is created at the first start and only renamed from
//! then on. A rename is atomic and needs no free space, so a worker whose disk is full can still
//! witness a commit.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use lazyjoin_model::{ClusterId, WitnessedPosition};
use lazyjoin_protocol::Fault;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{Disk, unless_absent, write_fault};
use crate::pool::lock;

/// The file's name until there is a position. Release 0.1 kept the position in this file's
/// contents.
const FIRST_NAME: &str = "mark";

pub struct Witness {
    disk: Arc<Disk>,
    newest: Mutex<Option<WitnessedPosition>>,
    has_witnessed: AtomicBool,
    /// The file's current name. Unlike `newest`, this lock is held across the rename, so that an
    /// older position never replaces a newer one.
    path: Mutex<PathBuf>,
}

impl Witness {
    /// A damaged position counts as none, just as a wiped one does. An I/O error is returned,
    /// because a worker that reports no position raises no objection to any coordinator's log.
    pub fn load(disk: Arc<Disk>) -> io::Result<Witness> {
        let first = disk.data.join(FIRST_NAME);
        let contents = unless_absent(fs::read(&first))?.unwrap_or_default();
        let mut newest = (decode(String::from_utf8_lossy(&contents).trim_end()), first);
        if newest.0.is_none() && !contents.is_empty() {
            disk.set_aside(FIRST_NAME);
        }
        for entry in fs::read_dir(&disk.data)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().replace('-', " ");
            let position = name.strip_prefix("mark ").and_then(decode);
            if position > newest.0 {
                newest = (position, entry.path());
            }
        }
        let (position, path) = newest;
        if position.is_none() {
            // If the disk is too full even for this, each sync tries again and reports the error.
            File::create_new(&path).ok();
        }
        let (newest, has_witnessed) = (Mutex::new(position), AtomicBool::new(false));
        Ok(Witness { disk, newest, has_witnessed, path: Mutex::new(path) })
    }

    pub fn newest(&self) -> Option<WitnessedPosition> {
        *lock(&self.newest)
    }

    /// Whether this process has been given a position. Ask before [`Witness::newest`].
    pub fn has_witnessed(&self) -> bool {
        self.has_witnessed.load(Ordering::SeqCst)
    }

    /// Stores `current` although it sorts before `stale`, if that is still the newest. Blocks.
    pub fn replace(
        &self,
        stale: WitnessedPosition,
        current: WitnessedPosition,
    ) -> Result<(), Fault> {
        let mut path = lock(&self.path);
        if self.newest() == Some(stale) { self.store(&mut path, current) } else { Ok(()) }
    }

    /// Stores the position, unless a newer one is known. It writes even if nothing has changed,
    /// since the disk may have been wiped. Blocks.
    pub fn sync(&self, position: WitnessedPosition) -> Result<(), Fault> {
        let mut path = lock(&self.path);
        let newest = self.newest().unwrap_or(position);
        if newest.cluster != position.cluster {
            return Err(Fault::Forbidden);
        }
        self.store(&mut path, newest.max(position))
    }

    fn store(&self, path: &mut PathBuf, newest: WitnessedPosition) -> Result<(), Fault> {
        // Even if the write fails, this process can still report the position to coordinators.
        *lock(&self.newest) = Some(newest);
        self.has_witnessed.store(true, Ordering::SeqCst);
        let next = self.disk.data.join(format!("mark {}", encode(newest)).replace(' ', "-"));
        let placed = self.disk.watch(|| match unless_absent(fs::rename(&*path, &next))? {
            Some(()) => Ok(()),
            None => {
                fs::create_dir_all(&self.disk.data).and_then(|()| File::create(&next)?.sync_all())
            }
        });
        placed.map_err(write_fault)?;
        *path = next;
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
        let load = || Witness::load(Arc::new(Disk::new(data.path().into()))).unwrap();
        fs::write(data.path().join(FIRST_NAME), encode(POSITION) + "\n").unwrap();
        assert_eq!(load().newest(), Some(POSITION));
        let later = WitnessedPosition { index: 1235, ..POSITION };
        load().sync(later).unwrap();
        assert_eq!(load().newest(), Some(later));
        assert_eq!(fs::read_dir(data.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_witnessed_position_that_cannot_be_read_is_not_taken_for_none() {
        let data = tempfile::tempdir().unwrap();
        fs::create_dir(data.path().join(FIRST_NAME)).unwrap();
        assert!(Witness::load(Arc::new(Disk::new(data.path().into()))).is_err());
    }
}
