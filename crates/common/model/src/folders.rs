//! Which files under a folder belong to its table. The rule is the same on every disk and in object
//! storage.
//!
//! Hive, Impala and Trino write Parquet under other suffixes or none, so a name alone never rules
//! out a finished file: its rows would go missing with no error.

use crate::JOB_FOLDER_PREFIX;

/// The empty file that marks a folder as a worker's `--data`.
pub const WORKER_STAMP: &str = "worker-format-1";

/// The file that marks a worker's store if that lies outside its `--data`, or where locks may not work.
pub const STORE_CLAIM: &str = ".lazyjoin-claim";

/// How many of a file's first bytes [`is_table_file`] needs.
pub const MARKER_BYTES: u64 = 4;

/// Parquet's magic numbers. The second is that of an encrypted file, which is recognised so that
/// the reader can refuse it with a clear error.
const MARKERS: [&[u8]; 2] = [b"PAR1", b"PARE"];
/// Impala writes the second.
const EXTENSIONS: [&str; 2] = ["parquet", "parq"];
/// What Hadoop, Impala and Flink call a file until it is whole.
const UNFINISHED_SUFFIXES: [&str; 4] = ["._COPYING_", ".copying", ".inprogress", ".tmp"];

/// Writers keep metadata and unfinished work under such names. `_day=1` is a partition folder,
/// though.
pub fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('='))
}

/// Whether a name is no part of a plain table, with all that is under it. The files in a job's folder
/// count only once a log names them.
pub fn is_left_out(name: &str) -> bool {
    is_hidden(name) || is_job_folder(name)
}

pub fn is_job_folder(name: &str) -> bool {
    let id = name.strip_prefix(JOB_FOLDER_PREFIX);
    id.is_some_and(|id| id.len() == 16 && u64::from_str_radix(id, 16).is_ok())
}

/// Such a file is included without a look at its contents, so that if it is damaged the table fails
/// instead of silently losing rows.
pub fn is_named_parquet(name: &str) -> bool {
    let extension = name.rsplit_once('.').map_or("", |(_, extension)| extension);
    EXTENSIONS.iter().any(|it| it.eq_ignore_ascii_case(extension))
}

/// Whether it is named as Hive and Trino name data files: `000001_0`, `20270101_020000_00007_x`.
fn is_named_by_hive(name: &str) -> bool {
    let Some((number, rest)) = name.split_once('_') else { return false };
    let is_number = number.len() >= 6 && number.bytes().all(|it| it.is_ascii_digit());
    is_number && rest.starts_with(|it: char| it.is_ascii_digit()) && !rest.contains('.')
}

pub fn is_parquet(head: &[u8]) -> bool {
    MARKERS.contains(&head)
}

/// Whether a file that is not named `.parquet`, and begins with `head`, belongs to the table. An
/// error says why that is ambiguous.
pub fn is_table_file(name: &str, head: &[u8]) -> Result<bool, &'static str> {
    // Hive leaves an empty file for a bucket with no rows.
    if !is_parquet(head) && !head.is_empty() && is_named_by_hive(name) {
        return Err(
            "it is named like a data file, but is damaged or is not Parquet; begin its name \
                    with `_` to leave it out",
        );
    }
    if !is_parquet(head) || UNFINISHED_SUFFIXES.iter().any(|it| name.ends_with(it)) {
        return Ok(false);
    }
    // Impala's `.parq` is also how `.parquet` begins.
    if name.to_ascii_lowercase().contains(".parq") {
        return Err("it is Parquet, but is named like a backup; end its name with `.parquet` to \
                    take it, or begin it with `_` to leave it out");
    }
    Ok(true)
}
