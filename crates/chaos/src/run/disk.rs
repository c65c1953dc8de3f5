//! A node's disk and wall clock, as the run controls them: through `shim.c`, and by changing files behind its back.

use std::collections::HashSet;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hasher};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

/// The folder that holds a node's `data` and `input`.
pub struct Disk(PathBuf);

/// Numbered as in the shim.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Health {
    Sound,
    Full,
    Failing,
    Hung,
}

const HEALTH_AT: u64 = 0;
const CLOCK_OFFSET_AT: u64 = 8;
const HITS_AT: u64 = 16;
const UNDO_HEADER_BYTES: usize = 24;

pub fn build_shim(dir: &Path) -> Result<PathBuf> {
    let (source, library) = (dir.join("shim.c"), dir.join("shim.so"));
    fs::write(&source, include_str!("shim.c"))?;
    let mut cc = Command::new("cc");
    cc.args(["-O2", "-shared", "-fPIC", "-o"]).args([&library, &source]).args(["-ldl", "-pthread"]);
    ensure!(cc.status().context("start cc")?.success(), "cannot compile the shim");
    Ok(library)
}

/// Every file under `dir`. Those that vanish meanwhile are left out.
pub fn files_under(dir: &Path) -> Vec<(PathBuf, fs::Metadata)> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(about) if about.is_dir() => files.extend(files_under(&entry.path())),
            Ok(about) => files.push((entry.path(), about)),
            Err(_) => {}
        }
    }
    files
}

/// The hashes of the contents of the files under `dir`.
pub fn contents_under(dir: &Path) -> HashSet<u64> {
    files_under(dir).into_iter().filter_map(|(path, _)| hash_file(&path).ok()).collect()
}

/// Reads in pieces, since every megabyte that this process holds slows the start of each client and node.
pub fn hash_file(path: &Path) -> io::Result<u64> {
    hash_unflipped(&File::open(path)?, &[])
}

fn hash_unflipped(file: &File, flips: &[&Flip]) -> io::Result<u64> {
    let (mut piece, mut start, mut hasher) = ([0; 1 << 15], 0, DefaultHasher::new());
    loop {
        let bytes = file.read_at(&mut piece, start)?;
        if bytes == 0 {
            return Ok(hasher.finish());
        }
        for flip in flips.iter().filter(|flip| (start..start + bytes as u64).contains(&flip.offset))
        {
            piece[(flip.offset - start) as usize] ^= flip.mask;
        }
        hasher.write(&piece[..bytes]);
        start += bytes as u64;
    }
}

/// One flipped bit. Its file is kept open, and so is followed through any rename or deletion.
pub struct Flip {
    /// From the node's folder.
    pub path: PathBuf,
    pub offset: u64,
    mask: u8,
    inode: u64,
    file: File,
}

/// The hashes that the files of these flips, all on one disk, would have without them.
pub fn contents_unflipped(flips: &[Flip]) -> impl Iterator<Item = u64> {
    flips.iter().filter_map(|flip| {
        let of_file = Vec::from_iter(flips.iter().filter(|other| other.inode == flip.inode));
        hash_unflipped(&flip.file, &of_file).ok()
    })
}

impl Disk {
    pub fn around(data: &Path) -> Self {
        Self(data.parent().expect("--data is inside a folder").into())
    }

    pub fn install(&self) -> Result<()> {
        fs::create_dir_all(self.0.join("unsynced"))?;
        Ok(fs::write(self.0.join("faults"), [0; 24])?)
    }

    pub fn files(&self) -> Vec<(PathBuf, fs::Metadata)> {
        files_under(&self.0.join("data"))
    }

    /// No more than was there at one moment: a file counts only if two listings have it.
    /// Drafts are left out, since they are results and not overflow.
    pub fn scratch_bytes(&self) -> u64 {
        let list = || files_under(&self.0.join("data/scratch"));
        let (before, after) = (list(), list());
        let bytes = |(path, then): &(PathBuf, fs::Metadata)| {
            let is_draft = path.file_name()?.to_str()?.starts_with("draft-");
            let (_, now) = after.iter().find(|(other, _)| other == path && !is_draft)?;
            Some(then.len().min(now.len()).min(now.blocks() * 512))
        };
        before.iter().filter_map(bytes).sum()
    }

    pub fn set_health(&self, health: Health) -> Result<()> {
        self.set(HEALTH_AT, health as i64)
    }

    pub fn set_clock(&self, offset_s: i64) -> Result<()> {
        self.set(CLOCK_OFFSET_AT, offset_s)
    }

    /// How many accesses have failed or hung since the last call.
    pub fn take_hits(&self) -> Result<u64> {
        let hits = number(&fs::read(self.0.join("faults"))?, HITS_AT as usize);
        self.set(HITS_AT, 0)?;
        Ok(hits)
    }

    /// Undoes the unsynced writes of a node that is not running. Returns how many files that changed.
    pub fn lose_power(&self) -> Result<usize> {
        let mut changed = self.lose_names(&self.0.join("data"))?;
        for (path, about) in self.files() {
            let Ok(log) = fs::read(self.0.join(format!("unsynced/{}", about.ino()))) else {
                continue;
            };
            let file = File::options().write(true).open(path)?;
            let (mut writes, mut rest) = (Vec::new(), &log[..]);
            // A record that the kill cut short stands for a write that never began.
            while let Some((header, body)) = rest.split_at_checked(UNDO_HEADER_BYTES)
                && let Some((old, later)) = body.split_at_checked(number(header, 16) as usize)
            {
                writes.push((number(header, 0), number(header, 8), old));
                rest = later;
            }
            for (file_bytes, offset, old) in writes.into_iter().rev() {
                file.write_all_at(old, offset)?;
                file.set_len(file_bytes)?;
            }
            changed += 1;
        }
        self.forget_unsynced()?;
        Ok(changed)
    }

    fn lose_names(&self, dir: &Path) -> Result<usize> {
        let Some(about) = fs::metadata(dir).ok().filter(fs::Metadata::is_dir) else { return Ok(0) };
        let log = fs::read_to_string(self.0.join(format!("unsynced/{}", about.ino())))
            .unwrap_or_default();
        let names = log.split_inclusive('\0').filter_map(|name| name.strip_suffix('\0'));
        let mut lost = names
            .filter(|name| fs::remove_file(name).or_else(|_| fs::remove_dir_all(name)).is_ok())
            .count();
        for entry in fs::read_dir(dir)? {
            lost += self.lose_names(&entry?.path())?;
        }
        Ok(lost)
    }

    /// Copies the data of a node that is not writing.
    pub fn back_up(&self) -> Result<()> {
        let (data, backup) = (self.0.join("data"), self.0.join("backup"));
        let _ = fs::remove_dir_all(&backup);
        fs::create_dir(&backup)?;
        for (path, _) in self.files() {
            let copy = backup.join(path.strip_prefix(&data)?);
            fs::create_dir_all(copy.parent().expect("inside the backup"))?;
            fs::copy(&path, copy)?;
        }
        Ok(())
    }

    /// Puts the backup in place of a wiped disk.
    pub fn restore(&self) -> Result<()> {
        Ok(fs::rename(self.0.join("backup"), self.0.join("data"))?)
    }

    /// Must follow a wipe, since new files may get the inodes of old ones.
    pub fn forget_unsynced(&self) -> Result<()> {
        fs::remove_dir_all(self.0.join("unsynced"))?;
        Ok(fs::create_dir(self.0.join("unsynced"))?)
    }

    /// Flips one bit of any file, and says where. Leaves its time of change alone, as a failing disk would.
    pub fn flip(&self, random: &mut impl Rng) -> Option<Flip> {
        let mut files = self.files();
        files.retain(|(_, about)| about.len() > 0);
        let (path, about) = files.choose(random)?;
        let file = File::options().read(true).write(true).open(path).ok()?;
        let (offset, mut byte) = (random.random_range(0..about.len()), [0]);
        file.read_exact_at(&mut byte, offset).ok()?;
        let mask = 1 << random.random_range(0..8);
        file.write_all_at(&[byte[0] ^ mask], offset).ok()?;
        file.set_modified(about.modified().ok()?).ok()?;
        let (path, inode) = (path.strip_prefix(&self.0).ok()?.into(), file.metadata().ok()?.ino());
        Some(Flip { path, offset, mask, inode, file })
    }

    fn set(&self, at: u64, value: i64) -> Result<()> {
        let faults = File::options().write(true).open(self.0.join("faults"))?;
        Ok(faults.write_all_at(&value.to_ne_bytes(), at)?)
    }
}

fn number(bytes: &[u8], at: usize) -> u64 {
    u64::from_ne_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a Perl script as if it were a node, in its data folder.
    fn act(home: &Path, script: &str) -> bool {
        let mut perl = Command::new("perl");
        perl.args(["-MIO::Handle", "-e", script, "--", "--data"]).arg(home.join("data"));
        perl.env("LD_PRELOAD", home.join("shim.so")).current_dir(home.join("data"));
        perl.status().unwrap().success()
    }

    fn installed() -> (tempfile::TempDir, Disk) {
        let home = tempfile::tempdir().unwrap();
        let disk = Disk(home.path().into());
        build_shim(home.path()).unwrap();
        disk.install().unwrap();
        fs::create_dir(home.path().join("data")).unwrap();
        (home, disk)
    }

    #[test]
    fn power_loss_keeps_exactly_what_was_synced() {
        let (home, disk) = installed();
        let script = "open F, '>f'; syswrite F, 'synced'; F->sync; syswrite F, ' more'; sysseek F, 0, 0; syswrite F, 'XX'";
        assert!(act(home.path(), script));
        let content = || fs::read_to_string(home.path().join("data/f")).unwrap();
        assert_eq!(content(), "XXnced more");
        assert_eq!(disk.lose_power().unwrap(), 1);
        assert_eq!(content(), "synced");
    }

    #[test]
    fn power_loss_keeps_only_the_names_that_were_synced() {
        let (home, disk) = installed();
        let script = "$d = $ARGV[1]; sub make { open F, qq(>$d/$_[0]); F->sync } make 'kept'; open D, $d; D->sync; make 'draft'; rename qq($d/draft), qq($d/lost)";
        assert!(act(home.path(), script));
        assert_eq!(disk.lose_power().unwrap(), 1);
        let names: Vec<_> = disk.files().into_iter().map(|(path, _)| path).collect();
        assert_eq!(names, [home.path().join("data/kept")]);
    }

    #[test]
    fn a_flipped_file_is_known_by_its_true_content_wherever_it_goes() {
        let (home, disk) = installed();
        let path = home.path().join("data/draft");
        fs::write(&path, [7; 100_000]).unwrap();
        let whole = hash_file(&path).unwrap();
        let flips = [(); 3].map(|()| disk.flip(&mut rand::rng()).unwrap());
        assert_ne!(hash_file(&path).unwrap(), whole);
        fs::remove_file(path).unwrap();
        assert_eq!(Vec::from_iter(contents_unflipped(&flips)), [whole; 3]);
    }

    #[test]
    fn a_full_disk_can_be_read_and_a_failing_one_cannot() {
        let (home, disk) = installed();
        let (write, read) =
            ("open F, '>>f'; exit !syswrite F, 'x'", "open F, 'f'; exit !sysread F, $_, 1");
        for (health, can) in [
            (Health::Sound, [true, true]),
            (Health::Full, [false, true]),
            (Health::Failing, [false, false]),
        ] {
            disk.set_health(health).unwrap();
            assert_eq!([write, read].map(|script| act(home.path(), script)), can, "{health:?}");
        }
        assert_eq!(disk.take_hits().unwrap(), 3);
    }
}
