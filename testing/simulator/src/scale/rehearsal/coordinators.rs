//! Three real coordinators on loopback, and what the operating system says that they used.
//!
//! They are a testbed [`Cluster`] without workers, whose nodes are named here by their addresses.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lazyjoin_model::Address;
use lazyjoin_sandbox::{Cluster, ClusterSpec, Node, Usage};

pub struct Coordinators(Cluster);

impl Coordinators {
    /// Starts the processes, with their disks in `work_dir`. The caller must still run `init`.
    pub fn start(binary: PathBuf, work_dir: &Path) -> Result<Coordinators> {
        let spec = ClusterSpec { work_dir: work_dir.into(), ..ClusterSpec::new(binary, 0) };
        let cluster = Cluster::prepare(spec)?;
        cluster.coordinators().try_for_each(|node| cluster.start_node(node))?;
        Ok(Coordinators(cluster))
    }

    pub fn keys_dir(&self) -> PathBuf {
        self.0.keys_dir()
    }

    pub fn addresses(&self) -> Vec<Address> {
        self.0.coordinators().map(|node| Address(self.0.address(node).to_string())).collect()
    }

    pub fn restart(&self, address: &Address) -> Result<()> {
        Ok(self.0.start_node(self.node(address))?)
    }

    pub fn kill(&self, address: &Address) {
        self.0.kill(self.node(address));
    }

    /// The CPU time of all three together, and the largest peak of memory, killed processes included.
    pub fn usage(&self) -> Usage {
        self.0.coordinators().map(|node| self.0.usage(node)).fold(Usage::default(), Usage::and)
    }

    /// The size of the largest `--data` folder.
    pub fn disk_bytes(&self) -> Result<u64> {
        self.0.coordinators().try_fold(0, |largest: u64, node| {
            let files = fs::read_dir(self.0.data_dir(node))?;
            let bytes = files.map(|file| Ok(file?.metadata()?.len())).sum::<Result<u64>>()?;
            Ok(largest.max(bytes))
        })
    }

    fn node(&self, address: &Address) -> Node {
        let index = self.addresses().iter().position(|own| own == address);
        Node::Coordinator(index.expect("the leader is one of the three"))
    }
}
