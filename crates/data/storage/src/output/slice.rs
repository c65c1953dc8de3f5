//! Finds the files that one task of a compaction is to yield.
//!
//! Every task of a batch reads the same indexes and makes the same plan: the batch's small pieces, in
//! the order of their partitions, cut into files. Each takes its own stretch of that plan. So no piece
//! is left out or taken twice, though the tasks never speak to each other, and what a task needs of
//! one pack is a single range of bytes.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{Checksum, Compaction, DataFile, Part, PartitionTuple, Url};
use lazyjoin_protocol::objects::CompactionTask;
use lazyjoin_rows::PieceFormat;

use super::job_folder::{IndexEntry, JobFolder, Place, READS_AT_ONCE};
use crate::Result;

#[derive(Debug, PartialEq)]
pub enum PlannedFile {
    /// A piece that is published as it is.
    Kept(DataFile),
    Merged {
        partition: PartitionTuple,
        sources: Vec<SourcePiece>,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct SourcePiece {
    pub object: Arc<Url>,
    pub offset: u64,
    pub bytes: u64,
    pub rows: u64,
    pub checksum: Checksum,
    pub format: PieceFormat,
    /// Present if the piece is the whole object, and could be published as it is.
    pub file: Option<Box<DataFile>>,
}

/// The pieces of a batch.
#[derive(Default)]
struct Batch {
    large: Vec<DataFile>,
    small: BTreeMap<PartitionTuple, Vec<SourcePiece>>,
}

impl JobFolder {
    pub async fn plan(&self, task: &CompactionTask) -> Result<Vec<PlannedFile>> {
        let read = |serial| async move {
            match task.indexes.get(&serial).and_then(|it| postcard::from_bytes(it).ok()) {
                Some(index) => Ok((serial, index)),
                None => self.read_index(serial).await.map(|index| (serial, index)),
            }
        };
        let serials = stream::iter(task.segments.to_vec());
        let (mut indexes, mut batch) =
            (pin!(serials.map(read).buffered(READS_AT_ONCE)), Batch::default());
        while let Some((serial, index)) = indexes.try_next().await? {
            let pack = Arc::new(self.pack_url(serial));
            for entry in index {
                batch.add(entry, &pack, |path| self.data_url(path), &task.compaction);
            }
        }
        Ok(batch.into_slice(task.part, &task.compaction))
    }
}

impl Batch {
    fn add(
        &mut self,
        IndexEntry { partition, rows, bytes, checksum, place }: IndexEntry,
        pack: &Arc<Url>,
        url_of: impl Fn(&str) -> Url,
        compaction: &Compaction,
    ) {
        let (object, offset, format, file) = match place {
            Place::InPack { offset, format } => (pack.clone(), offset, format, None),
            Place::Alone { path, columns, etag } => {
                let partition = partition.clone();
                let file = DataFile { path, rows, bytes, checksum, etag, partition, columns };
                if bytes >= compaction.small_bytes {
                    return self.large.push(file);
                }
                (url_of(&file.path).into(), 0, PieceFormat::Parquet, Some(file.into()))
            }
        };
        let piece = SourcePiece { object, offset, bytes, rows, checksum, format, file };
        self.small.entry(partition).or_default().push(piece);
    }

    fn into_slice(self, part: Part, compaction: &Compaction) -> Vec<PlannedFile> {
        let mut files = Vec::new();
        for (partition, pieces) in self.small {
            let bytes: u64 = pieces.iter().map(|piece| piece.bytes).sum();
            let count = (bytes + compaction.file_bytes / 2) / compaction.file_bytes;
            let groups = cut_evenly(pieces, count.max(1), |piece| piece.bytes);
            files.extend(groups.into_values().map(|sources| (partition.clone(), sources)));
        }
        let bytes = |(_, sources): &(_, Vec<SourcePiece>)| sources.iter().map(|it| it.bytes).sum();
        let own = cut_evenly(files, part.count.into(), bytes).remove(&part.index.into());
        let plan = |(partition, mut sources): (_, Vec<SourcePiece>)| {
            let merges = compaction.merges() && sources.len() > 1;
            let kept = sources.extract_if(.., |it| !merges && it.file.is_some());
            let mut files =
                Vec::from_iter(kept.flat_map(|it| it.file).map(|it| PlannedFile::Kept(*it)));
            files.extend(
                (!sources.is_empty()).then_some(PlannedFile::Merged { partition, sources }),
            );
            files
        };
        let large = self.large.into_iter().filter(|_| part.index == 0).map(PlannedFile::Kept);
        large.chain(own.into_iter().flatten().flat_map(plan)).collect()
    }
}

/// Cuts a list into `count` stretches of about equal size, and returns those that are not empty.
fn cut_evenly<T>(items: Vec<T>, count: u64, size: impl Fn(&T) -> u64) -> BTreeMap<u64, Vec<T>> {
    let total: u128 = items.iter().map(|item| u128::from(size(item))).sum();
    let (mut stretches, mut before) = (BTreeMap::<_, Vec<T>>::new(), 0);
    for item in items {
        let middle = before + u128::from(size(&item) / 2);
        before += u128::from(size(&item));
        stretches.entry((middle * u128::from(count) / (total + 1)) as u64).or_default().push(item);
    }
    stretches
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::Scalar;

    use super::*;

    #[test]
    fn the_slices_of_a_batch_take_every_piece_once() {
        let compaction = Compaction { run: 0, small_bytes: 50, file_bytes: 200, task_bytes: 1 };
        let pack = Arc::new(Url::parse("s3://b/pack").unwrap());
        // Each piece is known by its number of rows.
        let entry = |rows: u64| IndexEntry {
            partition: vec![(!rows.is_multiple_of(7)).then_some(Scalar::Integer(rows as i64 % 7))],
            rows,
            bytes: 1 + rows * 37 % 90,
            checksum: Checksum(0),
            place: match rows % 3 {
                0 => Place::Alone { path: rows.to_string(), columns: Vec::new(), etag: None },
                _ => Place::InPack { offset: rows, format: PieceFormat::Blocks },
            },
        };
        for count in [1, 2, 5, 500] {
            let mut seen = Vec::new();
            for index in 0..count {
                // Some slices may give up merging while others do not.
                let compaction =
                    if index % 3 == 1 { compaction.without_merging() } else { compaction };
                let mut batch = Batch::default();
                (0..200)
                    .for_each(|it| batch.add(entry(it), &pack, |it| pack.join(it), &compaction));
                for file in batch.into_slice(Part { index, count }, &compaction) {
                    match file {
                        PlannedFile::Kept(file) => seen.push(file.rows),
                        PlannedFile::Merged { partition, sources } => {
                            assert!(sources.iter().all(|it| entry(it.rows).partition == partition));
                            assert!(sources.iter().map(|it| it.bytes).sum::<u64>() < 400);
                            assert!(
                                compaction.merges() || sources.iter().all(|it| it.file.is_none())
                            );
                            seen.extend(sources.iter().map(|it| it.rows));
                        }
                    }
                }
            }
            seen.sort_unstable();
            assert!(seen.into_iter().eq(0..200), "{count} slices");
        }
    }
}
