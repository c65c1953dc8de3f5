//! A library, preloaded into nodes, that counts and limits their disk calls without any privileges.
//!
//! It also makes disks fail and clocks jump. `shim.c` describes both of its control files.
//! It sees only the calls that a dynamically linked program makes through the C library.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

pub use lazyjoin_scenarios::DiskSpeed;
use serde::Serialize;

use crate::Result;
use crate::error::Doing;
use crate::process::run_tool;
use crate::workdir::create_dir;

/// Compiles the library into `dir`, and returns the path to put in `LD_PRELOAD`.
pub fn build(dir: &Path) -> Result<PathBuf> {
    let (library, mut cc) = (dir.join("shim.so"), Command::new("cc"));
    cc.args(["-O2", "-shared", "-fPIC", "-o"]).arg(&library);
    cc.args(["-x", "c", "-", "-ldl", "-pthread"]);
    run_tool(cc, |_| Ok(include_str!("shim.c").into()))?;
    Ok(library)
}

/// How a disk answers calls. The variants are in the order of `enum health` in `shim.c`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Health {
    Sound,
    Full,
    Failing,
    Hung,
    /// Only reads of files in the scratch folder hang.
    ScratchReadsHung,
    /// Reads, writes and syncs fail, while names are still served from the kernel's cache.
    FailingBehindCache,
}

/// The size of `struct faults` in `shim.c`, whose first word is the health.
const FAULTS_WORDS: usize = 3;

/// Lets [`set_health`] reach the node that has this `--data`, from the next time that it starts.
pub fn allow_faults(data_dir: &Path) -> Result<()> {
    create_dir(&data_dir.with_file_name("unsynced"))?;
    fs::write(data_dir.with_file_name("faults"), [0; 8 * FAULTS_WORDS]).doing("allow disk faults")
}

pub fn set_health(data_dir: &Path, health: Health) -> Result<()> {
    let faults = File::options().write(true).open(data_dir.with_file_name("faults"));
    (faults.and_then(|it| it.write_all_at(&(health as i64).to_ne_bytes(), 0)))
        .doing("set a disk's health")
}

/// One node's disk, as the library meters it. The counters survive a restart of the node.
pub struct MeteredDisk(File);

/// A node's calls on files. Calls on sockets and pipes, and writes to its log, are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct DiskCalls {
    pub reads: u64,
    pub read_bytes: u64,
    pub writes: u64,
    pub written_bytes: u64,
    pub syncs: u64,
    /// What a device with no page cache would do: one operation for each call, and one more for each further MiB.
    pub operations: u64,
}

/// The layout of `struct meter` in `shim.c`, in words of eight bytes: the limits, the counters, and the shim's own state.
const LIMIT_WORDS: usize = 3;
const COUNTER_WORDS: usize = 6;
const METER_WORDS: usize = LIMIT_WORDS + COUNTER_WORDS + 2;

impl MeteredDisk {
    /// Meters the node that has this `--data`, from the next time that it starts.
    pub fn install(data_dir: &Path) -> Result<Self> {
        let home = data_dir.parent().expect("--data is inside a folder");
        create_dir(home)?;
        let path = home.join("meter");
        fs::write(&path, [0; 8 * METER_WORDS]).doing("create a disk meter")?;
        File::options().read(true).write(true).open(path).map(Self).doing("open a disk meter")
    }

    /// Takes effect at once. `None` lifts the limit.
    pub fn limit(&self, speed: Option<DiskSpeed>) -> Result<()> {
        let words: [f64; LIMIT_WORDS] = speed.map_or_else(Default::default, |speed| {
            [speed.operations_per_second, speed.bytes_per_second, speed.latency_seconds]
        });
        self.0.write_all_at(words.map(f64::to_ne_bytes).as_flattened(), 0).doing("limit a disk")
    }

    pub fn calls(&self) -> Result<DiskCalls> {
        let mut words = [[0; 8]; COUNTER_WORDS];
        (self.0.read_exact_at(words.as_flattened_mut(), 8 * LIMIT_WORDS as u64))
            .doing("read a disk meter")?;
        let [reads, read_bytes, writes, written_bytes, syncs, operations] =
            words.map(u64::from_ne_bytes);
        Ok(DiskCalls { reads, read_bytes, writes, written_bytes, syncs, operations })
    }
}

impl DiskCalls {
    /// Combines each counter with its namesake in `other`, for example by adding or subtracting.
    pub fn combine(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        Self {
            reads: with(self.reads, other.reads),
            read_bytes: with(self.read_bytes, other.read_bytes),
            writes: with(self.writes, other.writes),
            written_bytes: with(self.written_bytes, other.written_bytes),
            syncs: with(self.syncs, other.syncs),
            operations: with(self.operations, other.operations),
        }
    }
}
