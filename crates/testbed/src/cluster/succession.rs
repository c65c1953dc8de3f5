//! Gives a coordinator's place to a new one, with an empty disk and the next port of the same host.
//!
//! From then on its [`Node`] means the new one. Telling the cluster is the caller's business.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::MutexGuard;

use rustix::process::Signal;

use super::{Cluster, Node};
use crate::Result;
use crate::process::Process;

/// Counts of successions, for one coordinator.
#[derive(Clone, Copy, Default)]
pub(super) struct Line {
    pub begun: u16,
    /// Other nodes and clients are given the address of this one.
    pub announced: u16,
}

/// A coordinator that has a successor. Dropping it kills it.
pub struct Predecessor {
    pub address: SocketAddr,
    process: Option<Process>,
    command: Option<Command>,
}

impl Cluster {
    /// Leaves the old process as it is: running, paused or gone. The successor is not started yet.
    pub fn appoint_successor(&self, node: Node) -> Result<Predecessor> {
        let (address, command) = (self.address(node), Some(self.node_command(node)?));
        let process = self.life(node).process.take();
        self.line(node).expect("a coordinator").begun += 1;
        Ok(Predecessor { address, process, command })
    }

    /// Puts the successor's address in the command lines of whatever starts from now on.
    pub fn announce_successor(&self, node: Node) {
        let mut line = self.line(node).expect("a coordinator");
        line.announced = line.begun;
    }

    pub(super) fn line(&self, node: Node) -> Option<MutexGuard<'_, Line>> {
        let Node::Coordinator(index) = node else { return None };
        Some(self.lines[index].lock().expect("no panic"))
    }
}

impl Predecessor {
    /// Resumes it, or else starts it once more with its old command line and disk.
    pub fn wake(&mut self) -> Result<()> {
        match &mut self.process {
            Some(process) => process.signal(Signal::CONT),
            None => self.process = self.command.take().map(Process::spawn).transpose()?,
        }
        Ok(())
    }
}
