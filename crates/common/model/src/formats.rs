//! Recognises the table formats that keep Parquet files under a log or a tree of metadata.
//!
//! The files of such a table also hold deleted, replaced and uncommitted rows, so reading them as
//! plain Parquet gives a wrong table. This module decides from names alone, for disks and object
//! storage alike. Its callers look for those names in an input, in every folder above it and in
//! every one below.

use serde::{Deserialize, Serialize};

use crate::DELTA_LOG_FOLDER;

/// Hive pads the write ids in its folders' names to this many digits. A date has more.
const HIVE_WRITE_ID_DIGITS: usize = 7;
const HUDI_PARTITION_FILE: &str = ".hoodie_partition_metadata";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display)]
pub enum TableFormat {
    #[strum(to_string = "a Delta table")]
    Delta,
    #[strum(to_string = "an Iceberg table")]
    Iceberg,
    #[strum(to_string = "a Hudi table")]
    Hudi,
    #[strum(to_string = "a Paimon table")]
    Paimon,
    #[strum(to_string = "a transactional Hive table")]
    HiveAcid,
    #[strum(to_string = "the output of a Spark streaming query")]
    SparkStreaming,
    #[strum(to_string = "a DuckLake table")]
    DuckLake,
}

/// What becomes of files that bear a table format's marks, where no log is in sight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Marks {
    #[default]
    Refused,
    /// The user vouches for them with `--plain-parquet`.
    Ignored,
}

impl TableFormat {
    /// The entries that identify a table's root without a listing of the whole folder. Pass each
    /// that exists to [`TableFormat::recognise`], and then the names inside it.
    pub const METADATA_NAMES: [&str; 7] = [
        DELTA_LOG_FOLDER,
        ".hoodie",
        HUDI_PARTITION_FILE,
        ".hoodie_partition_metadata.parquet",
        "_spark_metadata",
        "metadata",
        "schema",
    ];

    /// The format of the outermost table that a path shows evidence of, and the part of the path
    /// that leads to that table's folder.
    pub fn recognise(path: &str) -> Option<(TableFormat, &str)> {
        let mut start = 0_usize;
        path.split('/').find_map(|name| {
            let folder = &path[..start.saturating_sub(1)];
            start += name.len() + 1;
            let below = path.get(start..).unwrap_or_default();
            Some((TableFormat::of_entry(name, below)?, folder))
        })
    }

    /// Why the table's files are refused, and what to do instead.
    pub fn advice(self) -> &'static str {
        match self {
            TableFormat::Delta => {
                "its files may hold deleted rows, so no part of it is read as plain Parquet; name \
                 the table's own folder, by its URL or in a join with no cluster"
            }
            TableFormat::Iceberg => {
                "its files may hold deleted or uncommitted rows, so no part of it is read as plain \
                 Parquet; name its current metadata/*.metadata.json, or iceberg:CATALOG.NAMESPACE.TABLE"
            }
            _ => {
                "its files may hold deleted or uncommitted rows, so no part of it is read as plain \
                 Parquet; export its rows to Parquet first"
            }
        }
    }

    /// `below` is the rest of the path, after the entry `name` of the table's folder.
    fn of_entry(name: &str, below: &str) -> Option<TableFormat> {
        Some(match name {
            DELTA_LOG_FOLDER => TableFormat::Delta,
            ".hoodie" => TableFormat::Hudi,
            "_spark_metadata" => TableFormat::SparkStreaming,
            // Anyone may have folders of these two names, so only what is in them counts.
            "metadata" if is_iceberg_metadata(below) => TableFormat::Iceberg,
            "schema" if below.strip_prefix("schema-").is_some_and(is_number) => TableFormat::Paimon,
            _ if name.starts_with(HUDI_PARTITION_FILE) => TableFormat::Hudi,
            _ if is_hive_transaction(name) => TableFormat::HiveAcid,
            _ if is_ducklake_file(name) => TableFormat::DuckLake,
            _ => return None,
        })
    }
}

/// Splits `TABLE@v3`, which is Spark's way to name a version of a Delta table, into the table and
/// the version.
pub fn split_version(name: &str) -> Option<(&str, u64)> {
    let (table, version) = name.rsplit_once("@v").filter(|(_, it)| is_number(it))?;
    Some((table.trim_end_matches('/'), version.parse().ok()?))
}

/// A metadata file, a manifest list or a manifest. On a cluster, a worker may have only one kind.
fn is_iceberg_metadata(name: &str) -> bool {
    let is_manifest = |stem: &str| {
        stem.starts_with("snap-") || stem.rsplit_once("-m").is_some_and(|(_, it)| is_number(it))
    };
    !name.contains('/')
        && (name.strip_suffix(".gz").unwrap_or(name).ends_with(".metadata.json")
            || name == "version-hint.text"
            || name.strip_suffix(".avro").is_some_and(is_manifest))
}

/// `base_0000005`, `delta_0000006_0000006_0000` or `delete_delta_0000007_0000007_v0000012`.
fn is_hive_transaction(name: &str) -> bool {
    let (ids, id_count) = match name.strip_prefix("delete_").unwrap_or(name).split_once('_') {
        Some(("base", ids)) => (ids, 1),
        Some(("delta", ids)) => (ids, 2),
        _ => return false,
    };
    let parts = Vec::from_iter(ids.split('_'));
    let Some((ids, suffixes)) = parts.split_at_checked(id_count) else { return false };
    let is_write_id = |id: &&str| {
        let is_longer = id.len() > HIVE_WRITE_ID_DIGITS && !suffixes.is_empty();
        is_number(id) && (id.len() == HIVE_WRITE_ID_DIGITS || is_longer)
    };
    let is_suffix = |it: &&str| match it.strip_prefix('v') {
        Some(visibility) => is_number(visibility) && visibility.len() >= HIVE_WRITE_ID_DIGITS,
        None => is_number(it) && it.len() == 4 && id_count == 2,
    };
    ids.iter().all(is_write_id) && suffixes.iter().all(is_suffix)
}

/// DuckLake keeps its metadata in a database, so only the names of its data files identify it.
fn is_ducklake_file(name: &str) -> bool {
    name.starts_with("ducklake-") && name.ends_with(".parquet") && has_uuid(name)
}

pub fn has_uuid(name: &str) -> bool {
    let lengths = Vec::from_iter(name.split(['-', '.', '_']).map(str::len));
    lengths.windows(5).any(|it| it == [8, 4, 4, 4, 12])
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::TableFormat::*;
    use super::*;

    #[test]
    fn each_format_is_known_by_the_names_that_its_writers_use() {
        for (path, format) in [
            ("_delta_log/00000000000000000000.json", Delta),
            ("metadata/00001-6f1c.metadata.json", Iceberg),
            ("metadata/v2.metadata.json.gz", Iceberg),
            ("metadata/6f1c-m0.avro", Iceberg),
            (".hoodie/hoodie.properties", Hudi),
            (".hoodie_partition_metadata", Hudi),
            ("schema/schema-0", Paimon),
            ("base_0000005/000000_0", HiveAcid),
            ("base_12345678_v0000012", HiveAcid),
            ("delete_delta_0000006_0000006_0000", HiveAcid),
            ("_spark_metadata/0", SparkStreaming),
            ("ducklake-01970000-aaaa-7bbb-8ccc-0123456789ab-delete.parquet", DuckLake),
        ] {
            assert_eq!(TableFormat::recognise(path), Some((format, "")), "{path}");
            assert_eq!(TableFormat::recognise(&format!("/a/t/{path}")), Some((format, "/a/t")));
        }
    }

    #[test]
    fn names_that_are_merely_alike_are_not_taken_for_a_table() {
        for path in [
            "t/data/0.parquet",
            "t/metadata/0.parquet",
            "t/metadata/metadata.json",
            "t/0.metadata.json",
            "t/schema/schema-1/0.parquet",
            "t/base_20270101/0.parquet",
            "t/delta_20270101_20270102/0.parquet",
            "t/delta_1/ducklake-notes.parquet",
        ] {
            assert_eq!(TableFormat::recognise(path), None, "{path}");
        }
    }
}
