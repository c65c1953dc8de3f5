//! Replaces a coordinator by a new one, which has an empty disk and listens on the next port of the
//! same host.
//!
//! From then on the same [`Node`] means the new one. The caller must run `lazyjoin
//! replace-coordinator` itself.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::MutexGuard;

use rustix::process::Signal;

use super::{Cluster, Node};
use crate::Result;
use crate::process::Process;

/// How often one coordinator has been replaced.
#[derive(Clone, Copy, Default)]
pub(super) struct Replacements {
    /// The replacements that have begun.
    pub begun: u16,
    /// The replacements whose addresses other nodes and clients are given.
    pub announced: u16,
}

/// A coordinator that has been replaced. Dropping this kills its process.
pub struct ReplacedCoordinator {
    pub address: SocketAddr,
    process: Option<Process>,
    command: Option<Command>,
}

impl Cluster {
    /// Makes `node` mean a new coordinator, which is not started yet. The old process stays as it
    /// is: running, paused or gone.
    pub fn begin_replacement(&self, node: Node) -> Result<ReplacedCoordinator> {
        let (address, command) = (self.address(node), Some(self.node_command(node)?));
        let process = self.node_process(node).process.take();
        self.replacements(node).expect("a coordinator").begun += 1;
        Ok(ReplacedCoordinator { address, process, command })
    }

    /// Puts the new coordinator's address in the command line of every process that starts from now
    /// on.
    pub fn announce_replacement(&self, node: Node) {
        let mut count = self.replacements(node).expect("a coordinator");
        count.announced = count.begun;
    }

    pub(super) fn replacements(&self, node: Node) -> Option<MutexGuard<'_, Replacements>> {
        let Node::Coordinator(index) = node else { return None };
        Some(self.replacements[index].lock().expect("no panic"))
    }
}

impl ReplacedCoordinator {
    /// Resumes it, or else starts it once more with its old command line and disk.
    pub fn wake(&mut self) -> Result<()> {
        match &mut self.process {
            Some(process) => process.signal(Signal::CONT),
            None => self.process = self.command.take().map(Process::spawn).transpose()?,
        }
        Ok(())
    }
}
