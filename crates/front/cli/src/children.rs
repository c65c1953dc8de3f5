//! Child processes that cannot outlive this one, for the commands that start nodes.

use std::io;

use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

/// Starts a child that is killed when it is dropped, or when this process dies in any way. Call it
/// on the main thread, because the kernel watches the thread that spawned the child.
pub fn spawn(command: &mut Command) -> io::Result<Child> {
    // In a process group of its own, the child does not get the terminal's Ctrl-C. We stop it instead.
    command.process_group(0).kill_on_drop(true);
    end_with_parent(command);
    command.spawn()
}

/// Sends SIGTERM.
pub fn terminate(child: &Child) {
    send(child, Signal::TERM);
}

/// Sends SIGINT, which also reaches a child that is [shielded](shield_from_sigterm).
pub fn interrupt(child: &Child) {
    send(child, Signal::INT);
}

/// Keeps SIGTERM from the child, since a service manager sends it to every process at once.
pub fn shield_from_sigterm(command: &mut Command) {
    let hook = || {
        let mut blocked = std::mem::MaybeUninit::uninit();
        // SAFETY: the first call initializes the set that the others use.
        unsafe {
            libc::sigemptyset(blocked.as_mut_ptr());
            libc::sigaddset(blocked.as_mut_ptr(), libc::SIGTERM);
            libc::sigprocmask(libc::SIG_BLOCK, blocked.as_ptr(), std::ptr::null_mut());
        }
        Ok(())
    };
    // SAFETY: the hook's calls are all safe between fork and exec.
    unsafe { command.pre_exec(hook) };
}

fn send(child: &Child, signal: Signal) {
    // A child that has an id has not been reaped, so the id is still its own.
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        kill_process(pid, signal).ok();
    }
}

#[cfg(target_os = "linux")]
fn end_with_parent(command: &mut Command) {
    use rustix::process::{getpid, getppid, set_parent_process_death_signal};
    let parent = getpid();
    let hook = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: the hook makes two system calls, both safe between fork and exec.
    unsafe { command.pre_exec(hook) };
}

#[cfg(not(target_os = "linux"))]
fn end_with_parent(_: &mut Command) {}
