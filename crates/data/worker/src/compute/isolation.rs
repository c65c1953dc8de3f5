//! Reads a suspect file in a child process before the worker reads it itself, so that a file that
//! crashes the Parquet reader cannot take down one worker after another.
//!
//! A file is suspect if some worker was lost while reading it, which is nearly always a
//! coincidence. The child does the same read and discards the result. If it survives, so will the
//! worker. If it dies every time while the worker lives on, the file is to blame, and the read
//! fails like that of any corrupt file. Killing workers can never make a good file fail, since only
//! a live worker reports one.
//!
//! The worker writes a [`Trial`] to the child's input. The child writes [`Report`]s to its output,
//! and the worker answers each `Fetch` with those bytes of the object. The child exits when it can
//! no longer report, so it does not outlive the worker.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::FutureExt;
use lazyjoin_model::{Span, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{JobDescriptor, Sample, Scan};
use lazyjoin_rows::{
    ChunkSums, DiskFile, ExecContext, FileError, Keep, Origin, PageSpiller, ReadAt, Remote,
    ResolvedJoin,
};
use rustix::process::Signal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::scan::{SAMPLE_ROWS_MAX, SIZE_ESTIMATE_ROWS_MAX, analyze, content_of};
use super::scan_file::{Unstored, file_fault, split_of};
use crate::folder_pool::Threads;
use crate::node::Node;
use crate::objects::discard_listing;
use crate::reader::cancellation;
use crate::waits;

/// The hidden subcommand that calls [`read_isolated`].
pub const ISOLATED_COMMAND: &str = "read-isolated";

/// The child may be killed for unrelated reasons, but hardly this many times in a row.
const DEATHS_MAX: usize = 3;
/// A bug or a failed allocation ends a process by one of these, and the OOM killer by the last.
const FATAL: [Signal; 6] =
    [Signal::ABORT, Signal::SEGV, Signal::BUS, Signal::ILL, Signal::FPE, Signal::KILL];
const REPORT_GAP: Duration = Duration::from_millis(100);

/// What to do with the file.
#[derive(Serialize, Deserialize)]
pub enum Work {
    Describe,
    Scan(Arc<JobDescriptor>, Span, Scan),
    /// Both of the reads that planning makes: the size estimate and the key sample.
    Sample(Sample),
    /// Reads the metadata of a Delta or Iceberg table, with these `--shared` folders.
    ListTable(Url, Vec<PathBuf>),
}

/// Where the file is.
#[derive(Clone, Copy)]
pub enum Input<'a> {
    /// The chunk checksums are absent only for [`Work::Describe`], which computes them.
    Disk(&'a Path, Option<&'a ChunkSums>),
    Remote(&'a Rc<dyn Remote>),
    /// The child makes its own requests to the store.
    Table,
}

/// Everything that the child needs in order to repeat the worker's read.
#[derive(Serialize, Deserialize)]
struct Trial {
    work: Work,
    /// `None` for an object, which has `object_bytes`.
    file: Option<(PathBuf, ChunkSums)>,
    object_bytes: u64,
    memory_bytes: usize,
    oversized_bytes_max: usize,
    oversized_reserve: usize,
    scratch: PathBuf,
    scratch_bytes: u64,
}

#[derive(Serialize, Deserialize)]
enum Report {
    /// This many more steps have been taken. The worker passes them on as its own progress.
    Steps(u64),
    Fetch(Range<u64>),
    /// One call on the disk has lasted since the last report.
    Blocked,
}

/// A child that is killed when this is dropped.
struct OwnedChild(Option<Child>);

impl OwnedChild {
    fn get(&mut self) -> &mut Child {
        self.0.as_mut().expect("it is taken only by the drop")
    }

    /// `None` once the child has closed its end, whether by finishing or by dying.
    fn report(&mut self) -> Option<Report> {
        receive(self.get().stdout.as_mut()?).ok()
    }
}

impl Drop for OwnedChild {
    fn drop(&mut self) {
        if let Some(mut child) = self.0.take()
            && !matches!(child.try_wait(), Ok(Some(_)))
        {
            child.kill().ok();
            // A process that waits for a disk may not die until that answers.
            std::thread::Builder::new().spawn(move || child.wait()).ok();
        }
    }
}

/// Returns `Ok` unless the read kills the child, or is cancelled, or its object cannot be fetched.
/// Any other fault of the file is left for the real read to find. Blocks.
pub fn try_isolated(
    node: &Node,
    input: Input<'_>,
    work: Work,
    cancelled: &AtomicBool,
    steps: &AtomicU64,
) -> Result<(), Fault> {
    let Some(program) = &node.program else { return Ok(()) };
    let (file, remote) = match input {
        Input::Disk(path, sums) => {
            // The child follows no link, and there may be one on the way to `--data`.
            let data = &node.disk.data;
            let stored = path.strip_prefix(data).ok().zip(data.canonicalize().ok());
            let real = stored.map_or(path.into(), |(below, data)| data.join(below));
            (Some((real, sums.cloned().unwrap_or_default())), None)
        }
        Input::Remote(remote) => (None, Some(&**remote)),
        Input::Table => (None, None),
    };
    // With a full disk the child has no scratch, and neither will the real read.
    let scratch = node.disk.create("isolated").ok();
    let trial = Trial {
        work,
        file,
        object_bytes: remote.map_or(0, Remote::bytes),
        memory_bytes: node.budget.scan_bytes() as usize,
        oversized_bytes_max: lazyjoin_rows::oversized_bytes_max(),
        oversized_reserve: lazyjoin_rows::oversized_reserve(),
        scratch: scratch.as_ref().map(|(_, path)| path.clone()).unwrap_or_default(),
        scratch_bytes: node.current_budget().runs.scratch_bytes,
    };
    let path = trial.file.as_ref().map_or(Path::new(""), |(path, _)| path);
    let threads = node.input_threads.calls.at(path);
    let outcome = run_children(program, &trial, &threads, remote, cancelled, steps);
    scratch.into_iter().for_each(|(file, path)| node.disk.discard(file, path));
    outcome
}

fn run_children(
    program: &Path,
    trial: &Trial,
    threads: &Threads,
    remote: Option<&dyn Remote>,
    cancelled: &AtomicBool,
    steps: &AtomicU64,
) -> Result<(), Fault> {
    let mut command = Command::new(program);
    command.arg(ISOLATED_COMMAND).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut deaths = 0;
    loop {
        let ending = command.spawn().and_then(|child| {
            match serve(OwnedChild(Some(child)), trial, threads, remote, cancelled, steps) {
                Ok(mut child) => child.get().wait().map(Ok),
                Err(fault) => Ok(Err(fault)),
            }
        });
        // A limit on processes is no reason to fail a job.
        let status = match ending {
            Ok(status) => status?,
            Err(error) => {
                tracing::warn!(%error, "cannot start a process to read a suspect file");
                return Ok(());
            }
        };
        if !FATAL.iter().any(|fatal| status.signal() == Some(fatal.as_raw())) {
            return Ok(());
        }
        tracing::warn!(%status, "a process died while it read a suspect file");
        deaths += 1;
        if deaths == DEATHS_MAX {
            return Err(Fault::Unreadable(format!(
                "it kills the process that reads it ({status}), as it has killed a worker before"
            )));
        }
    }
}

/// Returns the child once it has made its last report.
fn serve(
    mut child: OwnedChild,
    trial: &Trial,
    threads: &Threads,
    remote: Option<&dyn Remote>,
    cancelled: &AtomicBool,
    steps: &AtomicU64,
) -> Result<OwnedChild, Fault> {
    let mut input = child.get().stdin.take().expect("it is piped");
    send(&mut input, trial).ok();
    let mut next = child.report();
    while let Some(report) = next {
        match report {
            _ if cancelled.load(Ordering::Relaxed) => return Err(cancellation()),
            Report::Steps(more) => drop(steps.fetch_add(more, Ordering::Relaxed)),
            Report::Fetch(range) => {
                let mut relay = |bytes: &[u8]| {
                    steps.fetch_add(u64::from(!bytes.is_empty()), Ordering::Relaxed);
                    input.write_all(bytes).ok();
                    Ok(())
                };
                remote.ok_or(Fault::Missing)?.fetch(range, &mut relay).map_err(file_fault)?;
            }
            // The child's read is waited for like one of the worker's own, so the work can give way.
            Report::Blocked => {
                let answered = threads.run(move |cancelled| {
                    loop {
                        match child.report() {
                            Some(Report::Blocked) if !cancelled.load(Ordering::Relaxed) => {}
                            report => return (child, report),
                        }
                    }
                });
                (child, next) = waits::wait(answered.map(Ok))?;
                continue;
            }
        }
        next = child.report();
    }
    Ok(child)
}

/// The child process's `main`. It returns normally unless the file crashes it.
pub fn read_isolated() -> io::Result<()> {
    // If memory runs out, the kernel is to kill this process and not the worker.
    std::fs::write("/proc/self/oom_score_adj", "1000").ok();
    let trial: Trial = receive(&mut io::stdin())?;
    lazyjoin_rows::set_oversized_bytes_max(trial.oversized_bytes_max);
    lazyjoin_rows::set_oversized_reserve(trial.oversized_reserve);
    let (steps, (alive, ended)) = (Arc::new(AtomicU64::new(0)), mpsc::channel::<()>());
    let (counted, calls) = (steps.clone(), Calls::default());
    let (own_calls, mut seen) = (calls.clone(), 0);
    // Read on a spawned thread, as the worker does, because the main thread has a larger stack.
    std::thread::Builder::new().name("isolated".into()).spawn(move || {
        trial.run(&counted, own_calls);
        drop(alive);
    })?;
    while ended.recv_timeout(REPORT_GAP) == Err(mpsc::RecvTimeoutError::Timeout) {
        let before = std::mem::replace(&mut seen, calls.0.load(Ordering::Relaxed));
        let report = match before == seen && seen % 2 == 1 {
            true => Report::Blocked,
            false => Report::Steps(steps.swap(0, Ordering::Relaxed)),
        };
        send(&mut io::stdout().lock(), &report)?;
    }
    Ok(())
}

impl Trial {
    fn run(&self, steps: &Arc<AtomicU64>, calls: Calls) -> Option<()> {
        let file = File::options().read(true).write(true).open(&self.scratch).ok().map(Arc::new);
        let scratch = Rc::new(Scratch { file, end: Cell::new(0), bytes_max: self.scratch_bytes });
        let remote: Rc<dyn Remote> =
            Rc::new(Relayed { bytes: self.object_bytes, scratch: scratch.clone() });
        let page_spiller: PageSpiller = Rc::new(move |bytes: Vec<u8>| {
            scratch.append(&bytes).unwrap_or_else(|_| Box::new(Unstored(Fault::ScratchFull)))
        });
        let opened;
        let origin = match &self.file {
            Some((path, sums)) => {
                let file = calls.count(|| lazyjoin_rows::open_real_file(path)).ok()?.into();
                opened = CountedFile { file, calls };
                Origin::Disk { file: &opened, sums }
            }
            None => Origin::Remote(&remote),
        };
        let cancelled = &AtomicBool::new(false);
        let context = ExecContext { memory_bytes: self.memory_bytes, cancelled, steps };
        match (&self.work, origin) {
            (Work::ListTable(table, shared), _) => discard_listing(table, shared, steps),
            (Work::Describe, Origin::Disk { file, .. }) => {
                lazyjoin_rows::describe_with(file, &page_spiller).ok().map(drop)
            }
            (Work::Describe, _) => lazyjoin_rows::describe_remote(&remote).ok().map(drop),
            (Work::Scan(descriptor, pass, scan), _) => {
                let resolved =
                    analyze(&descriptor.schemas, &descriptor.spec, descriptor.stage.as_ref())
                        .ok()?;
                let keep = Keep { partitions: *pass, content: content_of(scan) };
                let (split, discard) = (split_of(scan, origin, &page_spiller), |_, _| Ok(()));
                lazyjoin_rows::scan(
                    &resolved,
                    &descriptor.partitioning,
                    split,
                    keep,
                    context,
                    discard,
                )
                .ok()
                .map(drop)
            }
            (Work::Sample(Sample { spec, schemas, seed, scan, keys_max, .. }), _) => {
                let (resolved, split) =
                    (ResolvedJoin::new(schemas, spec).ok()?, split_of(scan, origin, &page_spiller));
                let limits = (SAMPLE_ROWS_MAX, *keys_max as usize);
                lazyjoin_rows::size_estimate(&resolved, split, SIZE_ESTIMATE_ROWS_MAX, context)
                    .ok();
                lazyjoin_rows::sample(&resolved, *seed, split, limits, None, context).ok().map(drop)
            }
        }
    }
}

/// Counts the beginning and the end of each of the child's calls on the disk, so it is odd during one.
#[derive(Clone, Default)]
struct Calls(Arc<AtomicU64>);

impl Calls {
    fn count<T>(&self, call: impl FnOnce() -> T) -> T {
        self.0.fetch_add(1, Ordering::Relaxed);
        let outcome = call();
        self.0.fetch_add(1, Ordering::Relaxed);
        outcome
    }
}

#[derive(Clone)]
struct CountedFile {
    file: Arc<File>,
    calls: Calls,
}

impl DiskFile for CountedFile {
    fn bytes(&self) -> io::Result<u64> {
        self.calls.count(|| DiskFile::bytes(&*self.file))
    }

    fn fill(&self, buffer: &mut Vec<u8>, offset: u64) -> io::Result<()> {
        self.calls.count(|| self.file.fill(buffer, offset))
    }

    fn request(&self, range: Range<u64>) {
        self.calls.count(|| self.file.request(range));
    }

    fn share(&self) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(self.clone()))
    }
}

/// An object, which the worker fetches on the child's behalf.
struct Relayed {
    bytes: u64,
    scratch: Rc<Scratch>,
}

impl Remote for Relayed {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn fetch(
        &self,
        range: Range<u64>,
        sink: &mut dyn FnMut(&[u8]) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        send(&mut io::stdout().lock(), &Report::Fetch(range.clone()))?;
        let (mut buffer, mut outcome) = (vec![0; 64 << 10], Ok(()));
        for start in range.clone().step_by(buffer.len()) {
            let length = buffer.len().min((range.end - start) as usize);
            io::stdin().read_exact(&mut buffer[..length])?;
            // The rest must be read even after an error, or the next fetch would get it.
            outcome = outcome.and_then(|()| sink(&buffer[..length]));
        }
        outcome
    }

    fn spill(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>> {
        self.scratch.append(bytes)
    }
}

/// One file that only grows. The worker deletes it afterwards.
struct Scratch {
    file: Option<Arc<File>>,
    end: Cell<u64>,
    bytes_max: u64,
}

struct SpilledPage {
    file: Arc<File>,
    start: u64,
}

impl Scratch {
    fn append(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>> {
        let start = self.end.replace(self.end.get() + bytes.len() as u64);
        let file = self.file.clone().filter(|_| self.end.get() <= self.bytes_max);
        let file = file.ok_or(io::ErrorKind::StorageFull)?;
        file.write_all_at(bytes, start)?;
        Ok(Box::new(SpilledPage { file, start }))
    }
}

impl ReadAt for SpilledPage {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        FileExt::read_exact_at(&*self.file, buffer, self.start + offset)
    }
}

fn send(pipe: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    pipe.write_all(&[&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat())?;
    pipe.flush()
}

fn receive<T: DeserializeOwned>(pipe: &mut impl Read) -> io::Result<T> {
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    pipe.read_exact(&mut length)?;
    pipe.take(u32::from_le_bytes(length).into()).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
