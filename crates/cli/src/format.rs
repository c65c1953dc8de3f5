//! Keeps a node from using a `--data` that another release has written.
//!
//! The stamp is the name of an empty file, such as `worker-format-1`. So it needs no room on a full
//! disk, and has no contents that damage could turn into another version.

use std::fs::{self, File};
use std::path::Path;

use crate::ending::Stop;

/// Raise these whenever an older program would misread the folder. A coordinator's holds the
/// catalog and its commands, so a change to any type in those counts.
pub const COORDINATOR: Format = Format { node: "coordinator", version: 3 };
pub const WORKER: Format = Format { node: "worker", version: 1 };

pub struct Format {
    node: &'static str,
    version: u32,
}

impl Format {
    /// Stamps a folder that has no stamp. One that cannot be used is for the node to report.
    pub fn check(&self, data: &Path) -> Result<(), Stop> {
        let (Format { node, version }, prefix) = (self, format!("{}-format-", self.node));
        let names = fs::read_dir(data).into_iter().flatten().flatten().map(|it| it.file_name());
        let mut stamps = names.filter_map(|it| it.to_str()?.strip_prefix(&prefix)?.parse().ok());
        if let Some(other) = stamps.find(|stamp: &u32| stamp != version) {
            return Err(Stop::bad_input(format!(
                "{} is in {node} format {other}, and this release reads only format {version}; run \
                 the release that wrote it, or give this node an empty --data",
                data.display()
            )));
        }
        let stamp = data.join(format!("{prefix}{version}"));
        fs::create_dir_all(data).and_then(|()| File::create(stamp)).ok();
        Ok(())
    }
}
