//! Network namespaces that have no name and need no root.
//!
//! Each is held by a file descriptor of this process, so it vanishes with it. A process with threads cannot enter
//! a user namespace, so this one never does: its children enter between fork and exec.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;

use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketType,
};
use rustix::process::{getegid, geteuid};
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

use crate::Result;
use crate::error::Doing;
use crate::process::{Process, run_tool};

/// A network namespace, with the user namespace in which this user is root and so may configure it.
#[derive(Clone)]
pub struct Namespace {
    user: Arc<File>,
    net: Arc<File>,
}

impl Namespace {
    /// Makes a user namespace with a network namespace in it. Also returns an idle process inside, by whose id tools can refer to it.
    pub fn first() -> Result<(Self, Process)> {
        let mut cat = Command::new("cat");
        cat.stdin(Stdio::piped());
        unshare(&mut cat, UnshareFlags::NEWUSER | UnshareFlags::NEWNET);
        let holder = Process::spawn(cat)?;
        let (user, group) = (geteuid().as_raw(), getegid().as_raw());
        for (file, text) in [
            ("setgroups", "deny".into()),
            ("uid_map", format!("0 {user} 1")),
            ("gid_map", format!("0 {group} 1")),
        ] {
            fs::write(format!("/proc/{}/{file}", holder.id()), text)
                .doing(format_args!("write {file}"))?;
        }
        Ok((Self { user: open(holder.id(), "user")?, net: open(holder.id(), "net")? }, holder))
    }

    /// Makes another network namespace in the same user namespace, and runs lines of `ip` commands in it.
    pub fn sibling(&self, script: String) -> Result<Self> {
        let mut ip = self.batch_command("ip");
        unshare(&mut ip, UnshareFlags::NEWNET);
        let mut net = None;
        run_tool(ip, |process| {
            net = Some(open(process, "net")?);
            Ok(script)
        })?;
        Ok(Self { user: self.user.clone(), net: net.expect("opened before the script was given") })
    }

    /// A command that will run inside this namespace.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        let Self { user, net } = self.clone();
        let enter = move || {
            move_into_link_name_space(user.as_fd(), None)?;
            Ok(move_into_link_name_space(net.as_fd(), None)?)
        };
        // SAFETY: the hook makes system calls only.
        unsafe { command.pre_exec(enter) };
        command
    }

    /// Runs lines of `ip` or `tc` commands in one process.
    pub fn batch(&self, tool: &str, script: String) -> Result<()> {
        if !script.is_empty() {
            run_tool(self.batch_command(tool), |_| Ok(script))?;
        }
        Ok(())
    }

    /// A socket stays in the namespace where it was made, so a child makes one there and passes it back.
    pub fn socket(&self, kind: SocketType) -> Result<OwnedFd> {
        let (ours, theirs) = UnixDatagram::pair().doing("make a socket pair")?;
        let make_and_pass = move || {
            let socket = rustix::net::socket(AddressFamily::INET, kind, None)?;
            let sockets = [socket.as_fd()];
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(&sockets));
            rustix::net::sendmsg(&theirs, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
            Ok(())
        };
        let mut child = self.command("true");
        // SAFETY: the hook makes system calls only, and its buffers are on the stack.
        unsafe { child.pre_exec(make_and_pass) };
        run_tool(child, |_| Ok(String::new()))?;

        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        rustix::net::recvmsg(
            &ours,
            &mut [IoSliceMut::new(&mut [0])],
            &mut control,
            RecvFlags::CMSG_CLOEXEC,
        )
        .doing("receive a socket")?;
        let socket = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
            _ => None,
        });
        socket.ok_or(io::ErrorKind::QuotaExceeded).doing("receive a socket")
    }

    fn batch_command(&self, tool: &str) -> Command {
        let mut command = self.command(tool);
        // An ordinary user's path often lacks these.
        let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
        command.args(["-batch", "-"]).env("PATH", path);
        command
    }
}

fn unshare(command: &mut Command, namespaces: UnshareFlags) {
    // SAFETY: the hook makes one system call, which does not unshare the table of file descriptors.
    unsafe { command.pre_exec(move || Ok(unshare_unsafe(namespaces)?)) };
}

fn open(process: u32, kind: &str) -> Result<Arc<File>> {
    File::open(format!("/proc/{process}/ns/{kind}"))
        .map(Arc::new)
        .doing(format_args!("open a {kind} namespace"))
}
