//! Where a join's rows go: into one segment, into the pieces of a table's layout, or through a
//! query's steps into one of those.

use lazyjoin_model::{FileStats, RowChecksum};

use super::JoinError;
use crate::layout::LayoutWriter;
use crate::output::{SegmentWriter, Selection};
use crate::steps::{Pipeline, Rows};
use crate::{ChunkSums, PackablePage, Piece};

/// See [`super::Joined`].
pub type Finished = (FileStats, ChunkSums, Vec<Piece>, Vec<PackablePage>);

pub enum ResultWriter<'a> {
    Segment(Box<SegmentWriter<'a>>),
    Layout(Box<LayoutWriter<'a>>),
    Steps(Box<Pipeline<'a>>),
}

impl<'a> ResultWriter<'a> {
    /// The writer whose budget says which rows are too large.
    pub fn limits(&self) -> &SegmentWriter<'a> {
        match self {
            ResultWriter::Segment(writer) => writer,
            ResultWriter::Layout(writer) => writer.limits(),
            ResultWriter::Steps(steps) => steps.writer().limits(),
        }
    }

    /// How many rows to append at once, if each side of a row has at most so many bytes.
    pub fn rows_per_append(&self, outer_bytes: usize, inner_bytes: usize) -> usize {
        match self {
            _ if self.limits().overflows(outer_bytes.max(inner_bytes)) => 1,
            ResultWriter::Segment(writer) => writer.rows_per_append(outer_bytes + inner_bytes),
            ResultWriter::Layout(writer) => writer.rows_per_append(outer_bytes + inner_bytes),
            ResultWriter::Steps(_) => self.limits().rows_per_append(outer_bytes + inner_bytes),
        }
    }

    pub fn expect_fast_link(&mut self) {
        match self {
            ResultWriter::Segment(writer) => writer.expect_fast_link(),
            ResultWriter::Layout(writer) => writer.expect_fast_link(),
            ResultWriter::Steps(steps) => steps.writer_mut().expect_fast_link(),
        }
    }

    /// With `is_own_group`, there is one very large row, which gets a row group of its own.
    pub fn append<'c>(
        &mut self,
        selections: impl Iterator<Item = Option<Selection<'c>>>,
        rows: usize,
        is_own_group: bool,
    ) -> Result<(), JoinError> {
        match self {
            ResultWriter::Segment(writer) if is_own_group => writer.append_group(selections),
            ResultWriter::Segment(writer) => writer.append(selections, rows),
            ResultWriter::Layout(writer) => {
                writer.append(&Vec::from_iter(selections), rows, is_own_group)
            }
            ResultWriter::Steps(steps) => {
                steps.push(&Rows { count: rows, leaves: selections.collect() })
            }
        }
    }

    pub fn end_partition(&mut self) -> Result<(), JoinError> {
        if let ResultWriter::Steps(steps) = self { steps.end_partition() } else { Ok(()) }
    }

    /// [`super::Joined::classes`], if the rows that are written are not those that were appended.
    pub fn classes(&self) -> Option<RowChecksum> {
        if let ResultWriter::Steps(steps) = self { steps.classes() } else { None }
    }

    pub fn finish(self) -> Result<Finished, JoinError> {
        match self {
            ResultWriter::Segment(writer) => writer
                .finish_file()
                .map(|(file, _)| (file.stats, file.sums, Vec::new(), file.packable)),
            ResultWriter::Layout(writer) => writer
                .finish()
                .map(|(stats, pieces)| (stats, ChunkSums::default(), pieces, Vec::new())),
            ResultWriter::Steps(steps) => steps.finish(),
        }
    }
}
