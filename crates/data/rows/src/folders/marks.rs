//! Recognises the files of a table whose log is out of sight, by the marks that its writers leave.
//!
//! Files that were rightly copied out of a table bear the same marks, so the user may overrule them with
//! `--plain-parquet`. A [`Mark`] is in a file's footer, and [`Markers`] lie beside it. Each refusal is
//! worded to follow the file's name.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashSet};

use lazyjoin_model::{Marks, TableFormat, has_uuid, is_job_folder};
use parquet::file::metadata::FileMetaData;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

const STARTED: &str = "_started_";
const COMMITTED: &str = "_committed_";

/// What a footer shows of the table that its file was written for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Mark {
    None,
    Of(TableFormat),
    /// Each column has a field id, as Iceberg demands. Copies keep those, so the file's name decides.
    FieldIds,
}

impl Mark {
    pub fn of(footer: &FileMetaData) -> Mark {
        let pairs = || footer.key_value_metadata().into_iter().flatten();
        let has = |start: &str| pairs().any(|it| it.key.starts_with(start));
        let is_mapped = || {
            let schemas = pairs().filter(|it| it.key.starts_with("org.apache.spark.sql."));
            schemas.flat_map(|it| &it.value).any(|it| it.contains("\"delta.columnMapping."))
        };
        let writer = footer.created_by().unwrap_or_default();
        let columns = footer.schema().get_fields();
        if has("iceberg.schema") {
            Mark::Of(TableFormat::Iceberg)
        } else if writer.starts_with("delta-rs ") || !writer.starts_with("lazyjoin ") && is_mapped()
        {
            Mark::Of(TableFormat::Delta)
        } else if has("hoodie_") || has("org.apache.hudi.") {
            Mark::Of(TableFormat::Hudi)
        // The writers of Protocol Buffers and Thrift name their model, and store their own field numbers.
        } else if columns.iter().all(|it| it.get_basic_info().has_id()) && !has("writer.model.name")
        {
            Mark::FieldIds
        } else {
            Mark::None
        }
    }

    /// Fails if the file at `path`, which has this mark, may not be read as plain Parquet.
    pub fn check(self, path: &str, marks: Marks) -> Result<(), String> {
        let (folders, name) = path.rsplit_once('/').unwrap_or(("", path));
        // Spark and Flink put a UUID in the names of plain files too, but begin them with `part-`.
        let is_named_for_a_table =
            has_uuid(name) && !name.starts_with("part-") || folders.split('/').any(is_job_folder);
        match self {
            _ if marks == Marks::Ignored => Ok(()),
            Mark::Of(format) => Err(format!("was written for {format}")),
            Mark::FieldIds if is_named_for_a_table => {
                Err("has the field ids and the name of a file of an Iceberg table".into())
            }
            _ => Ok(()),
        }
    }
}

/// What the other names in a folder say of its files.
///
/// Databricks creates `_started_ID` before a write, and has `-tid-ID-` in the names of its files. It then
/// commits with `_committed_ID`, which lists the files that count and those that they replace. The others stay
/// until a vacuum, which later removes the markers too.
#[derive(Default)]
pub struct Markers {
    started: BTreeSet<String>,
    committed: HashSet<String>,
    /// Hashes of names.
    added: HashSet<u64>,
    removed: HashSet<u64>,
    /// A name that only Delta gives.
    of_delta: Option<String>,
}

#[derive(Deserialize)]
struct Commit<'a> {
    #[serde(borrow)]
    added: Vec<Cow<'a, str>>,
    #[serde(borrow)]
    removed: Vec<Cow<'a, str>>,
}

impl Markers {
    pub fn is_marker(name: &str) -> bool {
        name.starts_with(STARTED) || name.starts_with(COMMITTED) || is_of_delta(name)
    }

    /// Whether a file of this name was written beside markers.
    pub fn are_expected_by(name: &str) -> bool {
        write_of(name).is_some()
    }

    /// Takes any name in the folder. If it returns true, pass that file to [`Markers::add_commit`].
    pub fn add_name(&mut self, name: &str) -> bool {
        self.started.extend(name.strip_prefix(STARTED).map(String::from));
        if is_of_delta(name) {
            self.of_delta = Some(name.into());
        }
        name.starts_with(COMMITTED)
    }

    /// A commit that cannot be parsed counts as a write that has only started.
    pub fn add_commit(&mut self, name: &str, contents: &[u8]) {
        let write = name.strip_prefix(COMMITTED).unwrap_or(name).to_owned();
        let Ok(Commit { added, removed }) = serde_json::from_slice(contents) else {
            self.started.insert(write);
            return;
        };
        self.added.extend(added.iter().map(|it| xxh3_64(it.as_bytes())));
        self.removed.extend(removed.iter().map(|it| xxh3_64(it.as_bytes())));
        self.committed.insert(write);
    }

    /// Fails if this file of the folder may not be read as plain Parquet.
    pub fn check(&self, name: &str, marks: Marks) -> Result<(), String> {
        // A vacuum deletes the files of a dead write, but leaves its marker to the next one.
        let is_vacuumed = |write: &str| {
            write_of(name) != Some(write)
                && self.removed.contains(&xxh3_64(format!("{STARTED}{write}").as_bytes()))
        };
        let unfinished =
            self.started.iter().find(|it| !self.committed.contains(*it) && !is_vacuumed(it));
        match (unfinished, &self.of_delta) {
            _ if marks == Marks::Ignored => Ok(()),
            (Some(write), _) => Err(format!(
                "lies beside `{STARTED}{write}`, a write of Databricks that has not committed"
            )),
            (_, Some(name)) => Err(format!("lies beside `{name}`, which is of a Delta table")),
            _ => Ok(()),
        }
    }

    /// Whether a commit has replaced the file, or has left it out as that of a failed task.
    pub fn excludes(&self, name: &str) -> bool {
        let hash = xxh3_64(name.as_bytes());
        let has_committed = write_of(name).is_some_and(|it| self.committed.contains(it));
        self.removed.contains(&hash) || has_committed && !self.added.contains(&hash)
    }
}

fn write_of(name: &str) -> Option<&str> {
    let (write, _) = name.split_once("-tid-")?.1.split_once('-')?;
    write.parse::<u64>().is_ok().then_some(write)
}

fn is_of_delta(name: &str) -> bool {
    name == "_change_data" || name.starts_with("deletion_vector_") && has_uuid(name)
}
