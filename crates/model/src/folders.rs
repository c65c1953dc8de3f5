//! Which files under a folder belong to its table. The rule is the same on every disk and in S3.
//!
//! Hive, Impala and Trino write Parquet under other suffixes or none, so a name alone never rules
//! out a finished file: its rows would go missing with no error.

/// How many of a file's first bytes [`is_table_file`] needs.
pub const MARKER_BYTES: u64 = 4;

/// The second is that of an encrypted file, which its reader refuses by name.
const MARKERS: [&[u8]; 2] = [b"PAR1", b"PARE"];
const SUFFIX: &str = ".parquet";
/// What Hadoop, Impala and Flink call a file until it is whole.
const UNFINISHED_SUFFIXES: [&str; 4] = ["._COPYING_", ".copying", ".inprogress", ".tmp"];

/// Writers keep their notes and unfinished work under such names. `_day=1` is a label.
pub fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('='))
}

/// Such a file is taken unseen, so that it fails the table if it is damaged.
pub fn is_named_parquet(name: &str) -> bool {
    name.ends_with(SUFFIX)
}

/// For a file of any other name, which begins with `head`. An error says why nobody can tell.
pub fn is_table_file(name: &str, head: &[u8]) -> Result<bool, &'static str> {
    if !MARKERS.contains(&head) || UNFINISHED_SUFFIXES.iter().any(|it| name.ends_with(it)) {
        return Ok(false);
    }
    if name.contains(SUFFIX) {
        return Err("it is Parquet, but is named like a backup; end its name with `.parquet` to \
                    take it, or begin it with `_` to leave it out");
    }
    Ok(true)
}
