//! Migrates a `--data` folder of an earlier release, and refuses one of a later release.
//!
//! The folder's format version is stamped as the name of an empty file, such as `worker-format-1`.
//! So it needs no room on a full disk, and has no contents that damage could turn into another
//! version.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use lazyjoin_coordinator::{Config, prepare_migration};
use lazyjoin_model::WORKER_STAMP;
use lazyjoin_stored::FORMAT;
use lazyjoin_stored::migration::OLDEST_FORMAT;

use crate::outcome::{CliError, CliResult};

const COORDINATOR: Formats = Formats {
    node: "coordinator",
    readable: OLDEST_FORMAT..=FORMAT,
    remedy: "carry the tables over: move every coordinator's --data aside, keep the workers', \
                start all nodes with this release, and run `lazyjoin recover`",
};
/// Format 2 only adds files, but a release that ignored them would leave them to mislead a later recovery.
const WORKER: Formats =
    Formats { node: "worker", readable: 1..=2, remedy: "give this node an empty --data" };

struct Formats {
    node: &'static str,
    /// The last is the one that this release writes.
    readable: RangeInclusive<u8>,
    /// What to do with a folder of another format, besides running the release that wrote it.
    remedy: &'static str,
}

pub fn open_worker(data: &Path) -> CliResult<()> {
    WORKER.stamps(data)?;
    // The first stamp is also what tells a worker's folder from a user's.
    WORKER.stamp(data).and_then(|()| File::create(data.join(WORKER_STAMP))).ok();
    Ok(())
}

pub fn open_coordinator(config: &Config) -> CliResult<()> {
    let data = &config.data;
    match COORDINATOR.stamps(data)?.first() {
        Some(&earlier) if earlier < FORMAT => migrate(config, earlier).map_err(|error| {
            CliError::failed(format!(
                "cannot migrate {} from coordinator format {earlier} to {FORMAT}: {error}",
                data.display()
            ))
        }),
        _ => {
            COORDINATOR.stamp(data).ok();
            Ok(())
        }
    }
}

/// From the new stamp on, the earlier release refuses the folder. Until the old stamp is gone, this one
/// takes up the migration again.
fn migrate(config: &Config, earlier: u8) -> io::Result<()> {
    let (migration, data) = (prepare_migration(config, earlier)?, &config.data);
    COORDINATOR.stamp(data)?;
    File::open(data)?.sync_all()?;
    migration.write()?;
    fs::remove_file(COORDINATOR.stamp_path(data, earlier))?;
    tracing::info!(from = earlier, to = FORMAT, "migrated --data to this release's format");
    Ok(())
}

impl Formats {
    /// Refuses a folder that has the stamp of any other format. A folder that cannot be listed is
    /// refused too, because it may have any stamp.
    fn stamps(&self, data: &Path) -> CliResult<BTreeSet<u8>> {
        let (Formats { node, readable, remedy }, prefix) = (self, format!("{}-format-", self.node));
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
        let check = |stamp: u32| {
            stamp.try_into().ok().filter(|it| readable.contains(it)).ok_or_else(|| {
                CliError::bad_input(format!(
                    "{} is in {node} format {stamp}, which this release cannot read, since it writes \
                     format {}; run the release that wrote it, or {remedy}",
                    data.display(),
                    readable.end()
                ))
            })
        };
        let stamps = names.iter().filter_map(|it| it.to_str()?.strip_prefix(&prefix)?.parse().ok());
        stamps.map(check).collect()
    }

    fn stamp(&self, data: &Path) -> io::Result<()> {
        fs::create_dir_all(data)?;
        File::create(self.stamp_path(data, *self.readable.end())).map(drop)
    }

    fn stamp_path(&self, data: &Path, format: u8) -> PathBuf {
        data.join(format!("{}-format-{format}", self.node))
    }
}
