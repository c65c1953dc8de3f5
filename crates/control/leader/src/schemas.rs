//! Gives attached files one schema, and takes their partition columns from their paths. If a table
//! format has listed the files, its snapshot states both instead.

use std::collections::BTreeSet;

use lazyjoin_model::{Deletes, Failure, JobId, PartitionValues, Schema, Table, TableFile};
use lazyjoin_protocol::sizes::encoded_bytes;
use lazyjoin_protocol::snapshot::{Snapshot, SnapshotFile};

/// A table is one entry of the quorum's log, which bounds it at about a million files.
const LISTING_BYTES_MAX: usize = 128 << 20;
const ENTRY_BYTES: usize = 64;
/// Merging schemas of so many bytes takes the leader's thread a part of a second.
const UNIFIED_BYTES_PER_TURN: usize = 1 << 20;
/// The order to scan a file spells out each delete file that applies to it.
const DELETE_FILES_BYTES_MAX: usize = 16 << 20;

/// The distinct schemas among the files of one attach.
#[derive(Default)]
pub(crate) struct Schemas {
    variants: Vec<Variant>,
    variants_added: usize,
    /// How many of the variants have been unified, in the order of their files, and the outcome.
    unified: Option<(usize, Result<Schema, Failure>)>,
    /// If this is present, the files' own schemas do not matter.
    pub snapshot: Option<Snapshot>,
}

struct Variant {
    number: usize,
    schema: Schema,
    /// The first file that was found to have it, to be named in an error.
    file: String,
}

impl Schemas {
    /// Returns a number that stands for this schema.
    pub fn add(&mut self, schema: &Schema, file: &str) -> usize {
        if let Some(known) = self.variants.iter().find(|known| known.schema == *schema) {
            return known.number;
        }
        self.variants_added += 1;
        let number = self.variants_added;
        self.variants.push(Variant { number, schema: schema.clone(), file: file.into() });
        self.unified = None;
        number
    }

    /// Keeps only the schemas with these numbers.
    pub fn retain(&mut self, numbers: &BTreeSet<usize>) {
        self.variants.retain(|variant| numbers.contains(&variant.number));
        self.unified = None;
    }

    /// Takes one turn at unifying the schemas, and returns whether that is done. All of it at once could
    /// hold the leader for minutes, and the next leader too.
    pub fn unify_some(&mut self) -> bool {
        if self.unified.is_none() && self.snapshot.is_none() {
            self.variants.sort_by(|a, b| a.file.cmp(&b.file));
            self.unified = self.variants.first().map(|first| (1, Ok(first.schema.clone())));
        }
        let Some((done, outcome)) = &mut self.unified else { return true };
        let mut bytes = 0;
        while let (Ok(schema), Some(other)) = (&*outcome, self.variants.get(*done)) {
            if bytes >= UNIFIED_BYTES_PER_TURN {
                return false;
            }
            bytes += schema.0.len() + other.schema.0.len();
            *outcome = lazyjoin_rows::unify(schema, &other.schema).map_err(|error| {
                let files = [self.variants[0].file.clone(), other.file.clone()];
                Failure::SchemasDisagree { files, reason: error.to_string() }
            });
            *done += 1;
        }
        true
    }

    /// Adds a file that no worker has listed, from the `table` that has it, once [`Schemas::unify_some`] is done.
    /// It counts only for the next [`Schemas::table`].
    pub fn inherit(&mut self, table: &Table, file: &TableFile) {
        let own = lazyjoin_rows::without_partition_columns(&table.schema, &file.partition_values);
        let (name, listed) = (file.location.to_string(), self.unified.take());
        let other = self.variants.first().map_or(&name, |it| &it.file).clone();
        let disagree = |error: lazyjoin_rows::SchemaError| Failure::SchemasDisagree {
            files: [name.clone(), other.clone()],
            reason: error.to_string(),
        };
        let unified = own.map_err(disagree).and_then(|own| match listed {
            Some((_, listed)) => lazyjoin_rows::unify(&own, &listed?).map_err(disagree),
            None => Ok(own),
        });
        self.unified = Some((self.variants.len(), unified));
    }

    /// Makes a table of the files under `folder`, once [`Schemas::unify_some`] is done. It fails unless
    /// their schemas could be unified.
    pub fn table(
        &mut self,
        job: JobId,
        folder: &str,
        mut files: Vec<TableFile>,
    ) -> Result<Table, Failure> {
        let entry_bytes = |file: &TableFile| {
            let path = file.location.to_string();
            let stated = self.snapshot.as_ref().and_then(|it| it.file(&path));
            let deletes = stated.iter().flat_map(|it| &it.deletes).map(|deletes| match deletes {
                Deletes::Bitmap { bytes, .. } => bytes.len(),
                Deletes::Vector(vector) => vector.file.to_string().len() + ENTRY_BYTES,
                Deletes::Shared { .. } | Deletes::Files(_) => size_of::<[u32; 3]>(),
            });
            let values = stated
                .map_or_else(|| PartitionValues::of_path(&path), |it| it.partition_values.clone());
            path.len() + values.to_string().len() + deletes.sum::<usize>() + ENTRY_BYTES
        };
        let delete_files = self.snapshot.iter().flat_map(|it| &it.delete_files);
        let delete_files = delete_files.flat_map(|list| &list.files);
        let delete_bytes = delete_files.map(|file| file.object.url.as_str().len());
        if files.iter().map(entry_bytes).chain(delete_bytes).sum::<usize>() > LISTING_BYTES_MAX {
            return Err(Failure::TooManyFiles(files.len()));
        }
        if let Some(snapshot) = &self.snapshot {
            check_delete_files(snapshot)?;
            files.iter_mut().for_each(|file| apply(snapshot, file));
            let (schema, delete_files) = (snapshot.schema.clone(), snapshot.delete_files.clone());
            return Ok(Table { delete_files, ..Table::new(job, schema, files) });
        }
        let schema = self.unified.take().ok_or_else(|| Failure::NoFiles(folder.into()))?.1?;
        let paths: Vec<_> = files.iter().map(|file| file.location.to_string()).collect();
        let (below, by_glob): (Vec<_>, Vec<_>) = paths.iter().map(|it| below(folder, it)).unzip();
        // A worker takes a name such as `t[1]` for a glob only if it has no such folder.
        if let Some(other) = by_glob.iter().position(|&it| it != by_glob[0]) {
            let reason = format!("`{folder}` is a folder on one worker, and a glob on another");
            let files = [paths[0].clone(), paths[other].clone()];
            return Err(Failure::SchemasDisagree { files, reason });
        }
        let (schema, partition_values) = lazyjoin_rows::add_partition_columns(schema, &below)
            .map_err(|(files, error)| {
                let files = files.map(|file| paths[file].clone());
                Failure::SchemasDisagree { files, reason: error.to_string() }
            })?;
        for (file, values) in files.iter_mut().zip(partition_values) {
            file.partition_values = values;
        }
        Ok(Table::new(job, schema, files))
    }
}

/// A reference to delete files takes a few bytes, however many it stands for and however often it is
/// repeated. The leader would run out of memory as it expanded them for a scan.
fn check_delete_files(snapshot: &Snapshot) -> Result<(), Failure> {
    let running_sums = Vec::from_iter(snapshot.delete_files.iter().map(|list| {
        let sums = list.files.iter().scan(0, |sum, file| {
            *sum += encoded_bytes(file) + ENTRY_BYTES;
            Some(*sum)
        });
        Vec::from_iter([0].into_iter().chain(sums))
    }));
    let bytes = |deletes: &Deletes| match *deletes {
        Deletes::Shared { list, files } => {
            let sums = &running_sums[list as usize];
            sums[files.end as usize] - sums[files.start as usize]
        }
        _ => 0,
    };
    let is_overloaded =
        |it: &&SnapshotFile| it.deletes.iter().map(bytes).sum::<usize>() > DELETE_FILES_BYTES_MAX;
    snapshot.files.iter().find(is_overloaded).map_or(Ok(()), |SnapshotFile { path, .. }| {
        Err(Failure::BadRequest(format!("too many delete files apply to `{path}`; compact it")))
    })
}

/// Gives a file the partition values, deletes and addition that its table states.
fn apply(snapshot: &Snapshot, file: &mut TableFile) {
    let stated = snapshot.file(&file.location.to_string()).expect("the snapshot listed the file");
    (file.partition_values, file.deletes) =
        (stated.partition_values.clone(), stated.deletes.clone());
    if file.location.url().is_some() {
        file.stats.checksum = stated.addition;
    }
    let deleted_rows = file.deletes.iter().map(Deletes::rows).fold(0, u64::saturating_add);
    // A file with no rows is never scanned. If the counts contradict each other, a scan must say so.
    file.stats.rows = file.stats.rows.checked_sub(deleted_rows).unwrap_or(1);
}

/// The rest of a path that lies in `folder`, however that was spelled. If `folder` is a glob, the
/// rest begins at its first wildcard, so `day=*` gives a column. Also returns whether it is a glob.
fn below<'a>(folder: &str, path: &'a str) -> (&'a str, bool) {
    let mut rest = path;
    for name in folder.split('/').filter(|name| !["", "."].contains(name)) {
        match rest.strip_prefix(name).filter(|it| it.is_empty() || it.starts_with('/')) {
            Some(after) => rest = after.trim_start_matches('/'),
            None => return (rest, true),
        }
    }
    (rest, false)
}

/// Tells the user that a table's files differ, since that is also how two tables that were mixed by
/// mistake look.
pub(crate) fn evolution_warning(table: &Table) -> Option<String> {
    let mut column = lazyjoin_rows::evolved_column(&table.schema).ok()??;
    lazyjoin_model::abridge(&mut column);
    Some(format!(
        "the files do not all have the same columns, beginning with `{column}`; they are matched by \
         name, with nulls for missing columns and the widest of their types"
    ))
}
