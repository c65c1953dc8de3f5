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
mod identity;
mod input;
mod listing;
mod log;
mod obligations;
mod opened;
mod outline;
mod properties;
mod pruning;
mod replaced;
mod rivals;
mod rules;
mod served;
mod spark_sql;
mod statistics;
mod symlinks;
mod vectors;
mod verified;
mod write;
mod zone;

use lazyjoin_model::{DELTA_LOG_FOLDER, Url};
use lazyjoin_protocol::Fault;

pub(crate) use self::columns::declare_target;
pub use self::input::{find_local_delta, list_delta};
pub use self::served::{ServedFile, ServedLog, ServedLogWriter};
pub(crate) use self::statistics::{INDEXED_COLUMNS, statistics_json};
pub(crate) use self::vectors::encode_vectors;
pub use self::vectors::vector_file;
pub(crate) use self::write::{find_commit, intend, named_files, prepare, publish};
pub use self::zone::split_zone;
use crate::blocking;

const VERSION_DIGITS: usize = 20;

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
