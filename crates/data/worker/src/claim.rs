//! Notices another worker in the same store, where locks may not show it: on a file system that has none,
//! or that keeps those of each machine to itself.
//!
//! Each process keeps writing a token of its own to one file in the store. A token that it finds there at
//! its start is that of an earlier process. Any later one is a rival's, unless a backup was just put back,
//! and only a rival goes on writing it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use lazyjoin_model::STORE_CLAIM;

use crate::WorkerError;

/// A rival renews its claim every second. This is too short for one stale token to stop a worker.
const CONTESTED_FOR: Duration = Duration::from_secs(3);

type Token = [u8; 16];

pub struct Claim {
    store: PathBuf,
    token: Token,
    has_looked: bool,
    /// Another's token, which the disk did not let this process overwrite.
    stuck: Option<Token>,
    contested_at: Option<Instant>,
}

impl Claim {
    pub fn new(store: PathBuf) -> Claim {
        Claim { store, token: rand::random(), has_looked: false, stuck: None, contested_at: None }
    }

    /// Fails if another process has lately claimed the store. A disk error is left for the next call. Blocks.
    pub fn renew(&mut self, is_needed: bool) -> Result<(), WorkerError> {
        let (path, mut found) = (self.store.join(STORE_CLAIM), Token::default());
        let read = File::open(&path).and_then(|mut file| file.read_exact(&mut found));
        let other = (read.is_ok() && found != self.token).then_some(found);
        if std::mem::replace(&mut self.has_looked, true) && other.is_some() && other != self.stuck {
            self.contested_at = Some(Instant::now());
        }
        if other.is_some() || read.is_err() && is_needed {
            // It is overwritten in place, which needs no room.
            let file = File::options().write(true).create(true).truncate(false).open(&path);
            let written = file.and_then(|mut file| file.write_all(&self.token));
            self.stuck = written.err().and(other.or(self.stuck));
        }
        match self.contested_at.is_some_and(|at| at.elapsed() < CONTESTED_FOR) {
            true => Err(WorkerError::DataInUse { path: self.store.clone() }),
            false => Ok(()),
        }
    }
}

/// Whether a store that has no claim should be given one. `locks_twice` says whether the open store can be
/// locked although this process has locked it already. Blocks.
pub fn is_needed(store: &Path, locks_twice: impl FnOnce(File) -> bool) -> bool {
    let may_hide_locks = |file: File| io::Result::Ok(!is_local(&file)? || locks_twice(file));
    File::open(store).and_then(may_hide_locks).unwrap_or(false) || is_elsewhere(store)
}

/// A store that is a link or a mount may lie in a folder of input, and only its claim tells it apart there.
fn is_elsewhere(store: &Path) -> bool {
    let device = |path: &Path| path.metadata().map(|it| it.dev()).ok();
    let devices = device(store).zip(store.parent().and_then(device));
    store.is_symlink() || devices.is_some_and(|(own, above)| own != above)
}

#[cfg(target_os = "linux")]
fn is_local(file: &File) -> io::Result<bool> {
    /// The numbers of ext4, XFS, Btrfs, ZFS, tmpfs and overlayfs.
    const KINDS: [u32; 6] = [0xef53, 0x58465342, 0x9123683e, 0x2fc12fc1, 0x01021994, 0x794c7630];
    Ok(KINDS.contains(&(rustix::fs::fstatfs(file)?.f_type as u32)))
}

#[cfg(not(target_os = "linux"))]
fn is_local(_: &File) -> io::Result<bool> {
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_takes_over_a_claim_and_a_rival_does_not() {
        let store = tempfile::tempdir().unwrap();
        let [mut first, mut second] = [(); 2].map(|()| Claim::new(store.path().into()));
        let is_needed = is_needed(store.path(), |_| true);
        assert!(first.renew(is_needed).is_ok() && first.renew(is_needed).is_ok());
        assert!(second.renew(is_needed).is_ok() && second.renew(is_needed).is_ok());
        assert!(first.renew(is_needed).is_err() && second.renew(is_needed).is_err());
    }
}
