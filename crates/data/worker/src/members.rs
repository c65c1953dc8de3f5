//! The addresses of the cluster's workers, kept in `--data` so that `lazyjoin recover` knows whom to wait for.
//! A manifest names only the workers that there were when it was stored.
//!
//! The file has the cluster's id, one address on each line, and a checksum. A line such as `/0123abcd` is the hash of
//! a worker that has left, which a manifest may still name.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::{fs, io};

use lazyjoin_model::{Address, ClusterId};
use lazyjoin_protocol::recovery::KnownWorkers;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{Disk, is_transient_process_error};
use crate::pool::lock;

/// The suffix keeps it apart from whatever else an operator has in `--data`.
pub const FILE_NAME: &str = "workers.lazyjoin";
/// More than a cluster has workers. A recovery asks about one that left before these.
const DEPARTED_MAX: usize = 4096;

pub struct Members {
    disk: Arc<Disk>,
    heard: Mutex<Heard>,
    /// Held across a write, so that an older list never overwrites a newer one.
    writing: Mutex<()>,
}

#[derive(Clone, Default)]
struct Heard {
    addresses: BTreeSet<Address>,
    /// Whether a leader has named all workers. One whose catalog is lost can only add to the file.
    is_whole: bool,
}

impl Members {
    pub fn new(disk: Arc<Disk>) -> Members {
        Members { disk, heard: Mutex::default(), writing: Mutex::default() }
    }

    pub fn add(&self, addresses: impl IntoIterator<Item = Address>) {
        lock(&self.heard).addresses.extend(addresses);
    }

    pub fn replace(&self, addresses: impl IntoIterator<Item = Address>) {
        let addresses = BTreeSet::from_iter(addresses);
        *lock(&self.heard) = Heard { addresses, is_whole: true };
    }

    /// It looks at the file each time, since the disk may have been wiped. A failure is only tried again
    /// at the next call, since a full disk must still be a witness. Blocks.
    pub fn save(&self, cluster: ClusterId) {
        let _writing = lock(&self.writing);
        let heard = lock(&self.heard).clone();
        if let Err(error) = self.write(cluster, heard) {
            tracing::debug!(%error, "cannot keep the list of workers");
        }
    }

    fn write(&self, cluster: ClusterId, mut heard: Heard) -> io::Result<()> {
        let known = self.saved()?.filter(|it| it.cluster == cluster);
        let (saved, earlier) = known.map(|it| (it.present, it.departed)).unwrap_or_default();
        if !heard.is_whole {
            heard.addresses.extend(saved.iter().cloned());
        }
        if heard.addresses.iter().eq(&saved) {
            return Ok(());
        }
        let present = BTreeSet::from_iter(heard.addresses.iter().map(KnownWorkers::hash_of));
        let departed = saved.iter().map(KnownWorkers::hash_of).chain(earlier);
        let departed = departed.filter(|it| !present.contains(it)).take(DEPARTED_MAX);
        let addresses = heard.addresses.iter().map(|it| format!("{it}\n"));
        let lines: String = addresses.chain(departed.map(|it| format!("/{it:x}\n"))).collect();
        let text = format!("{cluster}\n{lines}");
        let text = format!("{text}{:016x}", xxh3_64(text.as_bytes()));
        self.disk.replace(&self.disk.data.join(FILE_NAME), text.as_bytes())
    }

    /// A damaged or unreadable list counts as none, just as a wiped one does. Otherwise one bad sector
    /// would hide the whole store from a recovery. Blocks.
    pub fn saved(&self) -> io::Result<Option<KnownWorkers>> {
        match self.disk.watch(|| fs::read(self.disk.data.join(FILE_NAME))) {
            Err(error) if is_transient_process_error(&error) => Err(error),
            bytes => Ok(bytes.ok().and_then(|bytes| decode(&bytes))),
        }
    }
}

fn decode(bytes: &[u8]) -> Option<KnownWorkers> {
    let (text, checksum) = bytes.split_at(bytes.len().checked_sub(16)?);
    (format!("{:016x}", xxh3_64(text)).as_bytes() == checksum).then_some(())?;
    let mut lines = str::from_utf8(text).ok()?.lines();
    let cluster = ClusterId(u64::from_str_radix(lines.next()?, 16).ok()?);
    let mut known = KnownWorkers { cluster, present: Vec::new(), departed: Vec::new() };
    for line in lines {
        match line.strip_prefix('/') {
            Some(hash) => known.departed.push(u64::from_str_radix(hash, 16).ok()?),
            None => known.present.push(Address(line.into())),
        }
    }
    Some(known)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hosts(names: &str) -> Vec<Address> {
        names.chars().map(|it| Address(format!("{it}:1"))).collect()
    }

    #[test]
    fn only_a_whole_list_or_another_cluster_takes_a_worker_off_the_record() {
        let data = tempfile::tempdir().unwrap();
        let after_start = |cluster, hear: &dyn Fn(&Members)| {
            let members = Members::new(Arc::new(Disk::new(data.path().into())));
            hear(&members);
            members.save(ClusterId(cluster));
            members.saved().unwrap().map(|it| it.present)
        };
        assert_eq!(after_start(1, &|it| it.replace(hosts("ab"))), Some(hosts("ab")));
        assert_eq!(after_start(1, &|it| it.add(hosts("c"))), Some(hosts("abc")));
        assert_eq!(after_start(1, &|it| it.replace(hosts("bc"))), Some(hosts("bc")));
        assert_eq!(after_start(2, &|it| it.add(hosts("d"))), Some(hosts("d")));

        let path = data.path().join(FILE_NAME);
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("d:1", "e:1")).unwrap();
        assert_eq!(after_start(2, &|_| ()), None);

        // A link to itself cannot be read.
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert_eq!(after_start(2, &|_| ()), None);
        assert_eq!(after_start(2, &|it| it.add(hosts("f"))), Some(hosts("f")));
    }

    #[test]
    fn a_worker_counts_as_departed_until_it_returns() {
        let data = tempfile::tempdir().unwrap();
        let members = Members::new(Arc::new(Disk::new(data.path().into())));
        for (roster, departed) in [("abc", ""), ("ab", "c"), ("a", "bc"), ("ac", "b")] {
            members.replace(hosts(roster));
            members.save(ClusterId(1));
            let departed = Vec::from_iter(hosts(departed).iter().map(KnownWorkers::hash_of));
            assert_eq!(members.saved().unwrap().unwrap().departed, departed);
        }
    }

    #[test]
    fn a_list_that_was_wiped_under_the_worker_is_written_again() {
        let data = tempfile::tempdir().unwrap();
        let members = Members::new(Arc::new(Disk::new(data.path().into())));
        members.replace(hosts("ab"));
        for _ in 0..2 {
            members.save(ClusterId(1));
            fs::remove_file(data.path().join(FILE_NAME)).unwrap();
        }
    }
}
