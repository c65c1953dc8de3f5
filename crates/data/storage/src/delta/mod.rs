//! The transaction log of a Delta table: one JSON file for each version, created by a conditional
//! write, so that the first writer wins.
//!
//! `delta_kernel` reads logs and writes checkpoints. Commits are built here, because any worker must
//! be able to repeat one from the job's logged intent.

mod authors;
mod bounded;
mod checkpoint;
pub(crate) mod columns;
mod commit;
mod definition;
mod executor;
mod features;
mod founding;
mod guards;
mod history;
mod input;
mod log;
mod obligations;
mod opened;
mod outline;
mod properties;
mod pruning;
mod replaced;
mod rivals;
mod rules;
mod spark_sql;
mod statistics;
mod vectors;
mod verified;
mod write;
mod zone;

use futures::TryStreamExt;
use lazyjoin_model::{DELTA_LOG_FOLDER, Url};
use lazyjoin_protocol::Fault;

pub(crate) use self::columns::declare_target;
pub use self::input::{find_local_delta, list_delta};
pub(crate) use self::statistics::{INDEXED_COLUMNS, statistics_json};
pub(crate) use self::vectors::encode_vectors;
pub(crate) use self::write::{find_commit, intend, named_files, prepare, publish};
use crate::{Bucket, Result, blocking};

const VERSION_DIGITS: usize = 20;

/// The newest version in a log, and the newest of which there is any part of a checkpoint.
#[derive(Clone, Copy, Default)]
struct Newest {
    version: Option<u64>,
    checkpoint: Option<u64>,
}

impl Bucket {
    /// A checkpoint counts too, since the versions before one may have been removed.
    pub(crate) async fn latest_version(&self, table: &Url) -> Result<Option<u64>> {
        Ok(self.newest_in_log(table).await?.version)
    }

    async fn newest_in_log(&self, table: &Url) -> Result<Newest> {
        let log = self.entries(&table.join(DELTA_LOG_FOLDER))?;
        let newest = log.try_fold(Newest::default(), |Newest { version, checkpoint }, entry| {
            let found = version_of(&entry.relative);
            let checkpoint = checkpoint.max(found.filter(|_| is_checkpoint(&entry.relative)));
            std::future::ready(Ok(Newest { version: version.max(found), checkpoint }))
        });
        newest.await
    }
}

fn is_checkpoint(name: &str) -> bool {
    name.contains(".checkpoint.")
}

fn version_url(table: &Url, version: u64) -> Url {
    table.join(&format!("{DELTA_LOG_FOLDER}/{}", version_name(version)))
}

fn version_name(version: u64) -> String {
    format!("{version:0VERSION_DIGITS$}.json")
}

/// The version that a file in a log's folder belongs to.
fn version_of(name: &str) -> Option<u64> {
    name.split('.').next().filter(|digits| digits.len() == VERSION_DIGITS)?.parse().ok()
}

fn unsupported(what: &str) -> Fault {
    Fault::Unreadable(format!("the Delta table uses {what}, which lazyjoin does not support"))
}
