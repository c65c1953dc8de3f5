//! Merges the small files of a join's result in a staging folder, before it is published.
//!
//! A join writes one file for each task, and tasks are small so that they can be bound late. Their row
//! groups are mostly copied without being decoded, so this costs little more than one more write.
//!
//! The files of a table whose files differ are first written again in the table's columns and types,
//! since most readers of a folder go by its first file. So is a loaded file that bears a table format's mark,
//! since the folder would otherwise not be read as plain Parquet, and a refreshed table's file that has deleted
//! rows or a hidden column.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{Deletes, DeletionVector, Encodings, FileStats, Layout, MIB, Table};
use lazyjoin_rows::{
    Checksummer, ExecContext, InPlace, JoinError, Mark, MergeSource, PieceFormat, ResolvedLayout,
    SMALL_FILE_BYTES, encodings_of, evolved_column, folder_types_file, is_mergeable, merge_files,
    parse_footer, rewrite_file, scratch_in_memory,
};
use lazyjoin_storage::decode_deletion_vector;

use crate::{Error, Exported, Part, Staging};

const FILE_BYTES: u64 = 128 * MIB;
/// Together these fit in the memory that any process may use beyond `--memory`.
const MERGES_AT_ONCE: usize = 3;
const MERGE_MEMORY_BYTES: usize = 10 << 20;
const REWRITE_MEMORY_BYTES: usize = 32 << 20;
const BUFFER_BYTES: usize = 256 << 10;

/// Stops blocking work when its future is dropped.
#[derive(Default)]
pub(crate) struct Cancellation(pub Arc<AtomicBool>);

impl Drop for Cancellation {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A file that cannot be parsed is left for [`Staging::check`].
fn has_mark_or_hidden_column(path: &Path, table_columns: usize) -> bool {
    let footer = File::open(path).ok().and_then(|file| parse_footer(&file).ok());
    footer.is_some_and(|footer| {
        let about = footer.file_metadata();
        matches!(Mark::of(about), Mark::Of(_)) || about.schema().get_fields().len() > table_columns
    })
}

fn are_described_alike(table: &Table, paths: Vec<PathBuf>) -> impl FnOnce() -> bool + use<> {
    let columns = InPlace::of(&table.schema);
    move || {
        let footer = |path| parse_footer(&File::open(path).ok()?).ok();
        let described =
            |path| columns.as_ref().ok()?.as_described_by(footer(path)?.file_metadata());
        let mut all = paths.iter().filter_map(described);
        all.next().is_none_or(|first| all.all(|it| it == first))
    }
}

fn read_vector((vector, path): (DeletionVector, PathBuf)) -> io::Result<Deletes> {
    let mut bytes = vec![0; vector.bytes as usize];
    File::open(path)?.read_exact_at(&mut bytes, vector.offset)?;
    decode_deletion_vector(&vector, &bytes).map_err(io::Error::other)
}

impl Staging {
    /// Merges the small files, and then makes the [check](Staging::check) that allows publishing.
    /// The folder must have the files of `table` as its parts, in order. `asked_bytes` is the user's
    /// `--target-file-size`. A few files are worked on at once, or more if the caller has more `threads`.
    pub async fn finish(
        &self,
        table: &Table,
        asked_bytes: Option<u64>,
        threads: usize,
    ) -> Result<Exported, Error> {
        if table.files.is_empty() {
            return self.check(vec![self.write_empty_part(&table.schema)?], 0, threads).await;
        }
        let parts = table.files.iter().enumerate().map(|(index, file)| {
            Ok(Part::new(self.partitioned_part(&file.partition_values, index)?, file.stats))
        });
        let parts = self.rewrite_parts(table, parts.collect::<Result<_, Error>>()?).await?;
        let (mut parts, obstacle) =
            self.merge_small_parts(table, parts, asked_bytes, threads).await?;
        parts.extend(self.write_folder_types(table, &parts)?);
        let warnings =
            Vec::from_iter(obstacle.map(|why| format!("some small files were not merged: {why}")));
        Ok(Exported { warnings, ..self.check(parts, table.rows(), threads).await? })
    }

    /// Each part is checked against its checksum before it is read. [`Staging::check`] then counts the
    /// rows that were written.
    async fn rewrite_parts(&self, table: &Table, parts: Vec<Part>) -> Result<Vec<Part>, Error> {
        let cancellation = Cancellation::default();
        let comparing =
            are_described_alike(table, parts.iter().map(|it| it.path.clone()).collect());
        let do_differ = matches!(evolved_column(&table.schema), Ok(Some(_)))
            || !tokio::task::spawn_blocking(comparing)
                .await
                .map_err(|it| self.writing()(it.into()))?;
        // A file that also has its partition columns would differ from the others.
        let in_folders = lazyjoin_rows::partition_columns(table).map_or(0, |it| it.len());
        let columns =
            lazyjoin_rows::columns(&table.schema).map_or(usize::MAX, |it| it.len() - in_folders);
        let rewrites = stream::iter(parts.into_iter().zip(&table.files)).map(|(part, file)| {
            let (schema, values) = (table.schema.clone(), file.partition_values.clone());
            let cancelled = cancellation.0.clone();
            let vector = file.vector().map(|it| (it.clone(), self.vector_file(&it.file)));
            let rewrite = move || {
                if !do_differ && vector.is_none() && !has_mark_or_hidden_column(&part.path, columns)
                {
                    return Ok(part);
                }
                let deleted = vector.map(read_vector).transpose().map_err(JoinError::Read)?;
                let sums = part.verify(&cancelled).map_err(JoinError::Read)?;
                let new = part.path.with_extension("rewritten");
                let written =
                    write_synced(&new, REWRITE_MEMORY_BYTES, &cancelled, |context, out| {
                        rewrite_file(
                            &schema,
                            &values,
                            deleted.as_slice(),
                            (&part.path, &sums),
                            context,
                            out,
                        )
                    })?;
                fs::rename(new, &part.path).map_err(JoinError::Write)?;
                Ok(Part { path: part.path, ..written })
            };
            async move {
                let outcome = tokio::task::spawn_blocking(rewrite).await;
                outcome.map_err(|it| self.writing()(it.into()))?.map_err(|error| match error {
                    JoinError::Unfit(reason) => {
                        Error::Unexportable { file: file.location.to_string(), reason }
                    }
                    error => self.writing()(io_error(error)),
                })
            }
        });
        rewrites.buffered(MERGES_AT_ONCE).try_collect().await
    }

    /// Returns the parts that there are afterwards, and why some could not be merged. Files that
    /// lazyjoin did not write stay as they are, and so do those in partitions' folders.
    async fn merge_small_parts(
        &self,
        table: &Table,
        parts: Vec<Part>,
        asked_bytes: Option<u64>,
        threads: usize,
    ) -> Result<(Vec<Part>, Option<io::Error>), Error> {
        let (schema, partition_by) = (table.schema.clone(), Vec::new());
        let layout = Layout {
            schema,
            partition_by,
            stores_partition_columns: true,
            spreads_files: false,
            rules: Box::default(),
        };
        // Small row groups are encoded again, and must not lose what `--encodings all` gave them.
        let mut found = (0..table.files.len()).map(|index| encodings_of(&self.part(index)));
        let encodings = found.find(|&it| it == Encodings::All).unwrap_or_default();
        let Ok(layout) = ResolvedLayout::with_encodings(&layout, encodings) else {
            return Ok((parts, None));
        };
        let (file_bytes, small_bytes) =
            asked_bytes.map_or((FILE_BYTES, SMALL_FILE_BYTES), |it| (it.max(1), it / 2));
        let is_small = |&(index, part): &(usize, &Part)| {
            part.bytes < small_bytes
                && part.path == self.part(index)
                && is_mergeable(&layout, &part.path)
        };
        let small = Vec::from_iter(parts.iter().enumerate().filter(is_small));

        let total_bytes: u64 = small.iter().map(|(_, part)| part.bytes).sum();
        // One thread writes each file, so they may be half as large if threads would otherwise idle.
        let for_threads = if asked_bytes.is_none() { 2 * total_bytes / file_bytes } else { 0 };
        let count = ((total_bytes + file_bytes / 2) / file_bytes)
            .max(for_threads.min(threads as u64))
            .max(1);
        let (mut groups, mut before) = (vec![Vec::new(); count as usize], 0);
        for (index, part) in small {
            groups[(before / total_bytes.div_ceil(count)) as usize].push(index);
            before += part.bytes;
        }
        groups.retain(|group| group.len() > 1);
        if groups.is_empty() {
            return Ok((parts, None));
        }

        let mut parts = BTreeMap::from_iter(parts.into_iter().enumerate());
        let cancellation = Cancellation::default();
        let merges = stream::iter(groups).map(|group| {
            let (layout, cancelled) = (layout.clone(), cancellation.0.clone());
            let sources = Vec::from_iter(group.iter().filter_map(|index| parts.remove(index)));
            let merge = move || {
                let (left, obstacle) = merge(&layout, sources, &cancelled)?;
                Ok::<_, io::Error>((group.into_iter().zip(left), obstacle))
            };
            async move { tokio::task::spawn_blocking(merge).await? }
        });
        let merged: Vec<_> = merges
            .buffer_unordered(MERGES_AT_ONCE.max(threads))
            .try_collect()
            .await
            .map_err(self.writing())?;
        let mut first_obstacle = None;
        for (left, obstacle) in merged {
            parts.extend(left);
            first_obstacle = first_obstacle.or(obstacle);
        }

        let renumber = |(index, part): (usize, Part)| {
            let path = part.path.with_file_name(self.part(index).file_name().unwrap_or_default());
            fs::rename(&part.path, &path).map(|()| Part { path, ..part })
        };
        let parts = parts.into_values().enumerate().map(renumber).collect::<Result<_, _>>();
        Ok((parts.map_err(self.writing())?, first_obstacle))
    }

    /// Writes one more part, with no rows, if the folders' names do not show the types of their columns.
    fn write_folder_types(&self, table: &Table, parts: &[Part]) -> Result<Option<Part>, Error> {
        let values = &table.files[0].partition_values;
        if values.is_empty() {
            return Ok(None);
        }
        let (root, path) = (self.contents(), self.partitioned_part(values, parts.len())?);
        let below = |part: &'_ Part| Some(part.path.strip_prefix(&root).ok()?.to_str()?.to_owned());
        let paths = Vec::from_iter(parts.iter().filter_map(below));
        let write = || {
            let footer = parse_footer(&File::open(&parts[0].path)?).map_err(io::Error::other)?;
            let paths = Vec::from_iter(paths.iter().map(String::as_str));
            let file = folder_types_file(&table.schema, &paths, (values, footer.file_metadata()));
            let Some(bytes) = file.map_err(io::Error::other)? else { return Ok(None) };
            let mut file = File::create(&path)?;
            file.write_all(&bytes).and_then(|()| file.sync_all())?;
            let mut sums = Checksummer::new();
            sums.update(&bytes);
            let checksum = sums.finish().checksum();
            Ok(Some(Part { path, rows: 0, bytes: bytes.len() as u64, checksum }))
        };
        write().map_err(self.writing())
    }

    /// Writes a part with the columns of a schema and no rows.
    pub fn write_empty_part(&self, schema: &lazyjoin_model::Schema) -> Result<Part, Error> {
        let layout =
            lazyjoin_rows::plain_layout(schema, &[]).and_then(|it| ResolvedLayout::new(&it));
        let layout = layout.map_err(|error| self.writing()(io::Error::other(error)))?;
        write(&layout, &[], &self.part(0), &false.into()).map_err(self.writing())
    }
}

/// Replaces the files by one with the rows of all. If that cannot be written, as on a disk with little
/// room, it returns them as they are, with the reason.
fn merge(
    layout: &ResolvedLayout,
    files: Vec<Part>,
    cancelled: &AtomicBool,
) -> io::Result<(Vec<Part>, Option<io::Error>)> {
    let sums = files.iter().map(|file| file.verify(cancelled)).collect::<io::Result<Vec<_>>>()?;
    let sources = files.iter().zip(&sums).map(|(Part { path, .. }, sums)| MergeSource {
        path,
        start: 0,
        sums,
        format: PieceFormat::Parquet,
    });
    let path = files[0].path.clone();
    let draft = path.with_extension("merged");
    let merged = match write(layout, &Vec::from_iter(sources), &draft, cancelled) {
        Ok(merged) => merged,
        Err(obstacle) => {
            // The check before publishing refuses a folder in which it has stayed.
            fs::remove_file(draft).ok();
            return Ok((files, Some(obstacle)));
        }
    };
    files.iter().try_for_each(|file| fs::remove_file(&file.path))?;
    fs::rename(&merged.path, &path).map(|()| (vec![Part { path, ..merged }], None))
}

fn write(
    layout: &ResolvedLayout,
    sources: &[MergeSource],
    path: &Path,
    cancelled: &AtomicBool,
) -> io::Result<Part> {
    let merge = |context: ExecContext<'_>, out: &mut dyn Write| {
        Ok(merge_files(layout, sources, context, out, &scratch_in_memory)?.stats)
    };
    write_synced(path, MERGE_MEMORY_BYTES, cancelled, merge).map_err(io_error)
}

fn write_synced(
    path: &Path,
    memory_bytes: usize,
    cancelled: &AtomicBool,
    write: impl FnOnce(ExecContext<'_>, &mut dyn Write) -> Result<FileStats, JoinError>,
) -> Result<Part, JoinError> {
    let file = File::create(path).map_err(JoinError::Write)?;
    let mut out = BufWriter::with_capacity(BUFFER_BYTES, &file);
    let stats = write(ExecContext { memory_bytes, cancelled, steps: &0.into() }, &mut out)?;
    out.flush().and_then(|()| file.sync_all()).map_err(JoinError::Write)?;
    Ok(Part::new(path.to_owned(), stats))
}

fn io_error(error: JoinError) -> io::Error {
    match error {
        JoinError::Read(error) | JoinError::Write(error) => error,
        error => io::Error::other(error),
    }
}
