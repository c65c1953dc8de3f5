//! Fetches the deletion vectors of a refreshed table, and drops the rows that they name.

use std::ops::Range;

use arrow_array::{BooleanArray, RecordBatch};
use arrow_schema::ArrowError;
use arrow_select::filter::filter_record_batch;
use lazyjoin_model::{Deletes, TableFile};
use lazyjoin_rows::CHUNK_BYTES;
use lazyjoin_storage::decode_deletion_vector;
use roaring::RoaringTreemap;
use tokio::sync::Mutex;

use super::chunks::ChunkParts;
use super::holders::Holders;
use super::source::Source;
use crate::Error;

pub(super) struct Vectors<'a> {
    holders: &'a Holders<'a>,
    /// The files that have the vectors, in the order of their locations.
    files: &'a [TableFile],
    /// The one that was read last, whose connection is kept, since the next vector is likely there too.
    open: Mutex<Option<(usize, Source<'a>)>>,
}

/// The deleted rows of one file.
#[derive(Clone, Default)]
pub(super) struct DeletedRows {
    positions: RoaringTreemap,
    /// The position of the next batch's first row.
    next: u64,
}

impl<'a> Vectors<'a> {
    pub fn new(holders: &'a Holders<'a>, files: &'a [TableFile]) -> Vectors<'a> {
        Vectors { holders, files, open: Mutex::default() }
    }

    pub async fn deleted_from(&self, file: &TableFile) -> Result<DeletedRows, Error> {
        let unusable = || Error::Undecodable {
            what: format!("`{}`", file.location),
            reason: "its deletion vector is not the one that its table lists".into(),
        };
        let vector = match &file.deletes[..] {
            [] => return Ok(DeletedRows::default()),
            [Deletes::Vector(vector)] => vector,
            _ => return Err(unusable()),
        };
        let range = vector.offset..vector.offset + vector.bytes;
        let at = self.files.binary_search_by(|it| it.location.cmp(&vector.file)).ok();
        let at = at.filter(|&at| range.end <= self.files[at].stats.bytes).ok_or_else(unusable)?;
        let Ok(Deletes::Bitmap { rows, bytes }) =
            decode_deletion_vector(vector, &self.fetch(at, range).await?)
        else {
            return Err(unusable());
        };
        let positions = RoaringTreemap::deserialize_from(&bytes[..]).ok();
        let positions = positions.filter(|it| it.len() == rows).ok_or_else(unusable)?;
        Ok(DeletedRows::at(positions))
    }

    async fn fetch(&self, at: usize, range: Range<u64>) -> Result<Vec<u8>, Error> {
        let (mut open, mut bytes) = (self.open.lock().await, Vec::new());
        open.take_if(|(last, _)| *last != at);
        let (_, source) =
            open.get_or_insert_with(|| (at, Source::new(self.holders, &self.files[at])));
        for index in range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES) {
            let start = index * CHUNK_BYTES;
            let part = range.start.max(start)..range.end.min(start + CHUNK_BYTES);
            bytes
                .extend_from_slice(&source.chunk(&ChunkParts { index, ranges: vec![part] }).await?);
        }
        Ok(bytes)
    }
}

impl DeletedRows {
    pub fn at(positions: RoaringTreemap) -> DeletedRows {
        DeletedRows { positions, next: 0 }
    }

    pub fn count(&self) -> u64 {
        self.positions.len()
    }

    pub fn as_bitmaps(&self) -> Vec<Deletes> {
        let mut bytes = Vec::new();
        self.positions.serialize_into(&mut bytes).expect("writing to memory does not fail");
        vec![Deletes::Bitmap { rows: self.count(), bytes }]
    }

    /// It must be given all of the file's batches, in order.
    pub fn remove_from(&mut self, batch: RecordBatch) -> Result<RecordBatch, ArrowError> {
        let start = self.next;
        self.next += batch.num_rows() as u64;
        if self.positions.is_empty() {
            return Ok(batch);
        }
        let (mut positions, mut is_live) = (self.positions.iter(), vec![true; batch.num_rows()]);
        positions.advance_to(start);
        for position in positions.take_while(|&position| position < self.next) {
            is_live[(position - start) as usize] = false;
        }
        filter_record_batch(&batch, &BooleanArray::from(is_live))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow_array::cast::AsArray;
    use arrow_array::types::UInt64Type;
    use arrow_array::{ArrayRef, UInt64Array};

    use super::*;

    #[test]
    fn positions_count_from_the_start_of_the_file_whatever_the_batches() {
        let dead = [0, 2, 3, 4, 5, 65_535, 65_536, 69_999];
        let all = Vec::from_iter(0..70_000);
        for batch_rows in [3, 4096, 70_000] {
            let mut deleted = DeletedRows { positions: dead.into_iter().collect(), next: 0 };
            let live = all.chunks(batch_rows).flat_map(|rows| {
                let column: ArrayRef = Arc::new(UInt64Array::from(rows.to_vec()));
                let batch = RecordBatch::try_from_iter([("position", column)]).unwrap();
                let batch = deleted.remove_from(batch).unwrap();
                batch.column(0).as_primitive::<UInt64Type>().values().to_vec()
            });
            assert!(live.eq(all.iter().copied().filter(|it| !dead.contains(it))));
        }
    }
}
