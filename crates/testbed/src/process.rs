//! Child processes that cannot outlive this one, and what the operating system says they used.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::{fs, thread};

use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, kill_process,
    set_parent_process_death_signal, waitid,
};
use serde::Serialize;

use crate::error::Doing;
use crate::{Error, Result};

/// A running program. It is killed when this is dropped, or when this process dies in any way.
pub struct Process(Child);

/// What a process has used since it started.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    pub peak_memory_bytes: u64,
    pub threads: u64,
    pub cpu_seconds: f64,
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
}

type Birth = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel sends the death signal when the parent *thread* ends, so all children come from one that never does.
static PARENT_THREAD: LazyLock<mpsc::Sender<Birth>> = LazyLock::new(|| {
    let (sender, births) = mpsc::channel::<Birth>();
    thread::spawn(move || {
        for (mut command, reply) in births {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

impl Process {
    pub fn spawn(mut command: Command) -> Result<Self> {
        let action = format!("start {}", command.get_program().display());
        die_with_parent(&mut command);
        let (reply, child) = mpsc::channel();
        PARENT_THREAD.send((command, reply)).expect("the parent thread never ends");
        child.recv().expect("the parent thread always replies").map(Self).doing(action)
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    pub fn signal(&mut self, signal: Signal) {
        // Once a child has been waited for, its id may be another's.
        if self.ended().is_none() {
            kill_process(Pid::from_child(&self.0), signal).expect("a child can be signalled");
        }
    }

    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().expect("a child can be waited for")
    }

    /// Whether it has ended, without waiting for it, so that its id stays its own.
    pub fn is_zombie(&self) -> bool {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        !matches!(waitid(WaitId::Pid(Pid::from_child(&self.0)), options), Ok(None))
    }

    pub fn usage(&mut self) -> Usage {
        if self.ended().is_some() { Usage::default() } else { Usage::of(self.id()) }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Usage {
    /// Peak memory is read from `/proc`, since the figure from `wait4` includes the parent's at the fork.
    fn of(process: u32) -> Self {
        let read =
            |file: &str| fs::read_to_string(format!("/proc/{process}/{file}")).unwrap_or_default();
        let (status, io, stat) = (read("status"), read("io"), read("stat"));
        let after_name = stat.rsplit(')').next().unwrap_or_default();
        let user_and_system = after_name.split_whitespace().skip(11).take(2);
        let ticks: u64 = user_and_system.filter_map(|ticks| ticks.parse::<u64>().ok()).sum();
        Self {
            peak_memory_bytes: figure(&status, "VmHWM:") * 1024,
            threads: figure(&status, "Threads:"),
            cpu_seconds: ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
            disk_read_bytes: figure(&io, "read_bytes:"),
            disk_written_bytes: figure(&io, "write_bytes:"),
        }
    }

    /// That of a process and of its living descendants.
    pub(crate) fn of_tree(root: u32) -> Self {
        let read_parent = |entry: fs::DirEntry| {
            let status = fs::read_to_string(entry.path().join("status")).ok()?;
            Some((entry.file_name().to_str()?.parse().ok()?, figure(&status, "PPid:")))
        };
        let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
        let parents: Vec<(u32, u64)> = processes.filter_map(read_parent).collect();
        let (mut usage, mut unread) = (Self::default(), vec![root]);
        while let Some(process) = unread.pop() {
            usage = usage.and(Self::of(process));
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
            threads: self.threads.max(other.threads),
            cpu_seconds: self.cpu_seconds + other.cpu_seconds,
            disk_read_bytes: self.disk_read_bytes + other.disk_read_bytes,
            disk_written_bytes: self.disk_written_bytes + other.disk_written_bytes,
        }
    }
}

fn figure(text: &str, label: &str) -> u64 {
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next());
    value.and_then(|value| value.parse().ok()).unwrap_or(0)
}

/// Entering a user namespace clears the death signal, so this must be the command's last hook.
fn die_with_parent(command: &mut Command) {
    let parent = getpid();
    let hook = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: the hook makes system calls only.
    unsafe { command.pre_exec(hook) };
}

/// Runs a tool to its end and returns what it printed. `input` is called with its id, and gives its standard input.
pub(crate) fn run_tool(
    mut command: Command,
    input: impl FnOnce(u32) -> Result<String>,
) -> Result<String> {
    let program = command.get_program().display().to_string();
    die_with_parent(&mut command);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().doing(format_args!("start {program}"))?;
    let input = input(child.id());
    if let (Ok(text), Some(stdin)) = (&input, &mut child.stdin) {
        // A tool that stops reading has failed, and its own words say why.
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
