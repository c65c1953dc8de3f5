//! Child processes that cannot outlive this one, and what the operating system says they used.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, kill_process,
    set_parent_process_death_signal, waitid,
};
use serde::Serialize;

use crate::error::Doing;
use crate::peak_memory::{LOOK_INTERVAL, PeakMemory, shared_kib};
use crate::{Error, Result};

/// A running program. It is killed when this is dropped, or when this process dies in any way.
pub struct Process {
    child: Child,
    peak: Arc<Mutex<PeakMemory>>,
    /// The kernel sends a child its death signal when the *thread* that started it ends, not the process.
    /// So each child is started by a thread of its own, which ends when this is dropped. With one thread
    /// for all, a test's next command would wait behind those of every other test. The thread also
    /// watches the child's memory.
    _parent_thread: mpsc::Sender<()>,
}

/// What a process has used since it started, according to `/proc`.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    /// Of private memory, which leaves out the program's code.
    pub peak_memory_bytes: u64,
    /// The peak of all resident memory, less the code that has run so far. It is too low by the code that
    /// first ran after that peak.
    #[serde(skip)]
    pub peak_less_code_bytes: u64,
    pub threads: u64,
    pub cpu_seconds: f64,
    /// These two count only what reached the device, so reads from the page cache are left out.
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
}

/// What the nodes of a cluster have used, combined for each role.
pub struct RoleUsage {
    pub workers: Usage,
    pub coordinators: Usage,
}

impl Process {
    pub fn spawn(mut command: Command) -> Result<Self> {
        let action = format!("start {}", command.get_program().display());
        die_with_parent(&mut command);
        let ((reply, child), (_parent_thread, dropped)) = (mpsc::channel(), mpsc::channel());
        let peak = Arc::<Mutex<PeakMemory>>::default();
        let watched = peak.clone();
        thread::spawn(move || {
            let child = command.spawn();
            let id = child.as_ref().map(Child::id).ok();
            let _ = reply.send(child);
            // The command holds the child's ends of its pipes.
            drop(command);
            while let Some(id) = id
                && dropped.recv_timeout(LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout)
            {
                watched.lock().unwrap().look(&read(id, "status"));
            }
        });
        let child = child.recv().expect("the parent thread always replies").doing(action)?;
        Ok(Self { child, peak, _parent_thread })
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&mut self, signal: Signal) {
        // Once a child has been reaped, its id may belong to another process.
        if self.ended().is_none() {
            kill_process(Pid::from_child(&self.child), signal).expect("a child can be signalled");
        }
    }

    /// The exit status, or `None` while it is running.
    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().expect("a child can be waited for")
    }

    /// Whether it has ended. Unlike [`Process::ended`], this does not reap it, so its id cannot be reused.
    pub fn is_zombie(&self) -> bool {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        !matches!(waitid(WaitId::Pid(Pid::from_child(&self.child)), options), Ok(None))
    }

    pub fn usage(&mut self) -> Usage {
        match self.ended() {
            Some(_) => Usage::default(),
            None => Usage::of(self.id(), &mut self.peak.lock().unwrap()),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl Usage {
    fn of(process: u32, peak: &mut PeakMemory) -> Self {
        let (status, io) = (read(process, "status"), read(process, "io"));
        Self {
            peak_memory_bytes: peak.look(&status),
            peak_less_code_bytes: figure(&status, "VmHWM:").saturating_sub(shared_kib(&status))
                * 1024,
            threads: figure(&status, "Threads:"),
            cpu_seconds: cpu_seconds(process),
            disk_read_bytes: figure(&io, "read_bytes:"),
            disk_written_bytes: figure(&io, "write_bytes:"),
        }
    }

    /// The combined usage of a process and all of its living descendants. Nobody has watched those,
    /// so their peak memory includes their code.
    pub fn of_tree(root: u32) -> Self {
        let read_parent = |entry: fs::DirEntry| {
            let status = fs::read_to_string(entry.path().join("status")).ok()?;
            Some((entry.file_name().to_str()?.parse().ok()?, figure(&status, "PPid:")))
        };
        let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
        let parents: Vec<(u32, u64)> = processes.filter_map(read_parent).collect();
        let (mut usage, mut unread) = (Self::default(), vec![root]);
        while let Some(process) = unread.pop() {
            usage = usage.and(Self::of(process, &mut PeakMemory::default()));
            let children = parents.iter().filter(|(_, parent)| *parent == u64::from(process));
            unread.extend(children.map(|(child, _)| child));
        }
        usage
    }

    /// The totals since `earlier`, with the peaks as they are.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds - earlier.cpu_seconds,
            disk_read_bytes: self.disk_read_bytes.saturating_sub(earlier.disk_read_bytes),
            disk_written_bytes: self.disk_written_bytes.saturating_sub(earlier.disk_written_bytes),
            ..self
        }
    }

    /// Sums the totals, and keeps the larger of the peaks.
    pub fn and(self, other: Self) -> Self {
        Self {
            peak_memory_bytes: self.peak_memory_bytes.max(other.peak_memory_bytes),
            peak_less_code_bytes: self.peak_less_code_bytes.max(other.peak_less_code_bytes),
            threads: self.threads.max(other.threads),
            cpu_seconds: self.cpu_seconds + other.cpu_seconds,
            disk_read_bytes: self.disk_read_bytes + other.disk_read_bytes,
            disk_written_bytes: self.disk_written_bytes + other.disk_written_bytes,
        }
    }
}

/// The user and system time of all of a process's threads, or zero if it has gone.
pub fn cpu_seconds(process: u32) -> f64 {
    seconds_in_stat(process, 11)
}

/// The same for all children of this process that have ended and been waited for, and for theirs.
pub fn cpu_seconds_of_ended_children() -> f64 {
    seconds_in_stat(std::process::id(), 13)
}

/// The sum of the two times that follow so many fields after the process's name.
fn seconds_in_stat(process: u32, fields_before: usize) -> f64 {
    let stat = read(process, "stat");
    let after_name = stat.rsplit(')').next().unwrap_or_default();
    let user_and_system = after_name.split_whitespace().skip(fields_before).take(2);
    let ticks: u64 = user_and_system.filter_map(|ticks| ticks.parse::<u64>().ok()).sum();
    ticks as f64 / rustix::param::clock_ticks_per_second() as f64
}

/// A file of the process in `/proc`, or nothing if it has gone.
fn read(process: u32, file: &str) -> String {
    fs::read_to_string(format!("/proc/{process}/{file}")).unwrap_or_default()
}

/// The number that follows `label` at the start of a line, or zero if there is none.
pub(crate) fn figure(text: &str, label: &str) -> u64 {
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next());
    value.and_then(|value| value.parse().ok()).unwrap_or(0)
}

/// Has the kernel kill the child when its parent dies.
/// Entering a user namespace clears that setting, so this must be the command's last `pre_exec` hook.
fn die_with_parent(command: &mut Command) {
    let parent = getpid();
    let hook = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before the line above took effect.
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: the hook makes system calls only.
    unsafe { command.pre_exec(hook) };
}

/// Runs a program to its end, and returns its standard output. Any exit code but zero is an error.
/// `input` is called with the program's process id once it has started, and returns its standard input.
pub fn run_tool(mut command: Command, input: impl FnOnce(u32) -> Result<String>) -> Result<String> {
    let program = command.get_program().display().to_string();
    die_with_parent(&mut command);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().doing(format_args!("start {program}"))?;
    let input = input(child.id());
    if let (Ok(text), Some(stdin)) = (&input, &mut child.stdin) {
        // A tool that stops reading has failed, and its error output says why.
        let _ = stdin.write_all(text.as_bytes());
    }
    let output = child.wait_with_output().doing(format_args!("wait for {program}"))?;
    input?;
    if !output.status.success() {
        let output =
            format!("{}; {}", output.status, String::from_utf8_lossy(&output.stderr).trim());
        return Err(Error::Command { command: program, output });
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
