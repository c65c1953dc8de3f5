//! Makes the new deletion vector of one file of a result.

use lazyjoin_model::{RowChecksum, StageTotals};
use roaring::RoaringTreemap;

use super::KeyTest;
use super::maps::mark;
use crate::column::Batch;
use crate::input::{FileError, check_row, corrupt, deleted_positions};
use crate::resolved::ResolvedStage;
use crate::scan::Split;

/// What precedes the bitmap in a deletion vector.
pub const VECTOR_MAGIC: [u8; 4] = 1_681_511_377_u32.to_le_bytes();

/// It must be given every row of the file, the dead ones too, and once for each piece of a list.
pub struct Strike<'a> {
    stage: &'a ResolvedStage,
    split: u32,
    /// The file's, if it has a list.
    number: Option<u32>,
    is_first_pass: bool,
    position: u64,
    dead: RoaringTreemap,
    struck: RoaringTreemap,
    pub totals: StageTotals,
}

impl<'a> Strike<'a> {
    pub fn new(
        stage: &'a ResolvedStage,
        split: Split<'a>,
        number: Option<u32>,
    ) -> Result<Strike<'a>, FileError> {
        assert_eq!(split.part.count, 1, "a strike reads whole files");
        let (dead, (struck, totals)) = (deleted_positions(split.deletes)?, Default::default());
        let split = split.id.index;
        Ok(Strike { stage, split, number, is_first_pass: true, position: 0, dead, struck, totals })
    }

    /// The file's rows are about to come again.
    pub fn rewind(&mut self) {
        (self.position, self.is_first_pass) = (0, false);
    }

    pub fn add(&mut self, batch: &Batch, rows: usize, test: Option<&KeyTest>) {
        let classes = self.stage.classes_in_result(batch, rows);
        let (start, end) = (self.position, self.position + rows as u64);
        let row =
            |position: u64| RowChecksum { rows: 1, hash_sum: classes[(position - start) as usize] };
        if self.is_first_pass {
            let hash_sum = classes.iter().copied().fold(0, u64::wrapping_add);
            self.totals.kept += RowChecksum { rows: rows as u64, hash_sum };
            let mut dead = self.dead.iter();
            dead.advance_to(start);
            self.totals.kept += -dead.take_while(|&it| it < end).map(row).sum::<RowChecksum>();
        }
        let hits = test.map(|it| it.with_users(it.hits_among(&classes), self.stage, (batch, rows)));
        for hit in hits.unwrap_or_default() {
            // A map has the dead rows too.
            let listed = self.number.map_or(0, |number| mark(classes[hit], number));
            self.totals.listed_sum = self.totals.listed_sum.wrapping_add(listed);
            let position = start + hit as u64;
            if !self.dead.contains(position) {
                self.struck.insert(position);
                self.totals.struck += row(position);
                self.totals.kept += -row(position);
            }
        }
        self.position = end;
    }

    /// Ships one row, with the split's number and its vector, unless no row of the file is dead.
    pub fn finish(&mut self, out: &mut Batch) -> Result<(), FileError> {
        let dead = std::mem::take(&mut self.dead) | std::mem::take(&mut self.struck);
        let Some(last) = dead.max() else { return Ok(()) };
        if last >= self.position {
            return Err(corrupt("it lacks a row that its table deletes"));
        }
        let (rows, vector) = (dead.len(), framed_vector(dead)?);
        (self.totals.dead_rows, self.totals.vector_bytes) = (rows, vector.len() as u64);
        out.columns[0].values.words.push(self.split.into());
        out.columns[1].values.push_bytes(&vector);
        out.columns.iter_mut().for_each(|column| column.nulls.push(false));
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        self.dead.serialized_size() + self.struck.serialized_size()
    }
}

/// The bitmap between its length and its checksum.
pub(crate) fn framed_vector(mut dead: RoaringTreemap) -> Result<Vec<u8>, FileError> {
    dead.optimize();
    check_row(dead.serialized_size())?;
    let mut body = VECTOR_MAGIC.to_vec();
    dead.serialize_into(&mut body)?;
    let (length, checksum) = (body.len() as u32, crc32fast::hash(&body));
    Ok([&length.to_be_bytes()[..], &body, &checksum.to_be_bytes()].concat())
}
