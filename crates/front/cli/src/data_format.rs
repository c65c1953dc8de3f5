//! Keeps a node from using a `--data` folder that an incompatible release has written.
//!
//! The folder's format version is stamped as the name of an empty file, such as `worker-format-1`.
//! So it needs no room on a full disk, and has no contents that damage could turn into another
//! version.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use crate::outcome::{CliError, CliResult};

/// Raise a version whenever an older program would misread the folder. A coordinator's folder holds
/// the catalog and the Raft log of its commands, so a change to any type in those counts.
pub const COORDINATOR: Format = Format {
    node: "coordinator",
    version: 4,
    remedy: "carry the tables over: move every coordinator's --data aside, keep the workers', \
                start all nodes with this release, and run `lazyjoin recover`",
};
/// Its stamp is [`lazyjoin_model::WORKER_STAMP`].
pub const WORKER: Format =
    Format { node: "worker", version: 1, remedy: "give this node an empty --data" };

pub struct Format {
    node: &'static str,
    version: u32,
    /// What to do with a folder of another format, besides running the release that wrote it.
    remedy: &'static str,
}

impl Format {
    /// Refuses a folder of another format, and stamps one that has no stamp. A folder that cannot
    /// be listed is refused too, because it may have any stamp.
    pub fn check(&self, data: &Path) -> CliResult<()> {
        let (Format { node, version, remedy }, prefix) = (self, format!("{}-format-", self.node));
        let list = || fs::read_dir(data)?.map(|it| Ok(it?.file_name())).collect();
        let names: Vec<_> = match list() {
            Ok(names) => names,
            Err::<_, io::Error>(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(error) => {
                return Err(CliError::failed(format!(
                    "cannot use {} as --data: {error}",
                    data.display()
                )));
            }
        };
        let mut stamps =
            names.iter().filter_map(|it| it.to_str()?.strip_prefix(&prefix)?.parse().ok());
        if let Some(other) = stamps.find(|stamp: &u32| stamp != version) {
            return Err(CliError::bad_input(format!(
                "{} is in {node} format {other}, and this release reads only format {version}; run \
                 the release that wrote it, or {remedy}",
                data.display()
            )));
        }
        let stamp = data.join(format!("{prefix}{version}"));
        fs::create_dir_all(data).and_then(|()| File::create(stamp)).ok();
        Ok(())
    }
}
