//! Yields what a scan ships. That is the split's own rows, unless a stage makes others of them.

use std::ops::Range;
use std::sync::atomic::AtomicBool;

use lazyjoin_model::{
    Emits, Part, PartitionValues, Side, SieveTotals, SplitId, SplitTotals, StageKind, StageTotals,
};

use super::repeats::Repeats;
use super::strike::Strike;
use super::tally::Tally;
use super::{ClassSet, KeyTest};
use crate::column::Batch;
use crate::input::{FileError, Origin, corrupt};
use crate::resolved::index_columns;
use crate::scan::{Split, SplitReader};
use crate::sieve::matchable_classes;
use crate::{Content, ExecContext, PageSpiller, ResolvedJoin};

pub(crate) struct StageReader<'a> {
    reader: SplitReader<'a>,
    resolved: &'a ResolvedJoin,
    side: Side,
    /// If its keys are in a sieve, the sum of their classes.
    class_sum: u64,
    test: Option<&'a KeyTest>,
    summary: Option<Summary<'a>>,
    /// What the summary has made of the last batch, and how many rows it has made in all.
    output: Batch,
    output_rows: u64,
    is_finished: bool,
}

enum Summary<'a> {
    Tally(Tally<'a>),
    Strike(Strike<'a>),
    Repeats(Repeats),
}

impl<'a> StageReader<'a> {
    /// As [`SplitReader::open`].
    pub fn open(
        resolved: &'a ResolvedJoin,
        mut split: Split<'a>,
        page_bytes: usize,
        batch_bytes: usize,
        cancelled: &'a AtomicBool,
    ) -> Result<StageReader<'a>, FileError> {
        let (side, test, mut summary) = (split.id.side, split.test, None);
        if let Some(stage) = resolved.stage() {
            summary = stage.digests(side).map(|it| Summary::Tally(Tally::new(stage, it)));
            if stage.kind == StageKind::Strike {
                summary = Some(Summary::Strike(Strike::new(stage, split)?));
                (split.deletes, split.test) = (&[], None);
            } else if (stage.kind, stage.big) == (StageKind::Join(Emits::OnlyLoneRows), side) {
                summary = Some(Summary::Repeats(Repeats::new()));
            }
        }
        let (condition, columns) = (resolved.condition(side), resolved.read(side));
        let sieve = test.and_then(|it| Some((it.sieve.as_deref()?, resolved.ranked_key(side)?)));
        let memory = (page_bytes, batch_bytes);
        let reader = SplitReader::within(sieve, condition, split, columns, memory, cancelled)?;
        let reader = reader.testing(split.test, resolved.keys());
        let width = summary.as_ref().map_or(0, |_| resolved.kinds(side, Content::Rows).len());
        let output =
            Batch::new(resolved.kinds(side, Content::Rows).get(..width).unwrap_or_default());
        Ok(StageReader {
            reader,
            resolved,
            side,
            class_sum: 0,
            test,
            summary,
            output,
            output_rows: 0,
            is_finished: false,
        })
    }

    /// As [`SplitReader::next`].
    pub fn next(&mut self) -> Result<Option<(&Batch, usize)>, FileError> {
        let Some(summary) = &mut self.summary else {
            let (next, sieve) = (self.reader.next()?, self.resolved.sieve());
            if let Some(((batch, rows), sieve)) = next.zip(sieve.filter(|it| it.side != self.side))
            {
                let classes = matchable_classes(self.resolved, batch, rows, sieve.classes());
                self.class_sum = classes.into_iter().fold(self.class_sum, u64::wrapping_add);
            }
            return Ok(next);
        };
        if self.is_finished {
            return Ok(None);
        }
        let (next, out) = (self.reader.next()?, &mut self.output);
        out.advance(out.rows(), 0);
        self.is_finished = next.is_none();
        match (summary, next) {
            (Summary::Tally(tally), Some((batch, rows))) => tally.add(batch, rows, out),
            (Summary::Tally(tally), None) => tally.finish(out),
            (Summary::Strike(strike), Some((batch, rows))) => strike.add(batch, rows),
            (Summary::Strike(strike), None) => strike.finish(out)?,
            (Summary::Repeats(repeats), Some((batch, rows))) => repeats.add(batch, rows, out),
            (Summary::Repeats(_), None) => {}
        }
        self.output_rows += out.rows() as u64;
        Ok(Some((out, out.rows())))
    }

    pub fn release(&mut self) {
        self.reader.release();
    }

    pub fn memory_bytes(&self) -> usize {
        let summary_bytes = match &self.summary {
            None => 0,
            Some(Summary::Tally(_)) => Tally::MEMORY_BYTES,
            Some(Summary::Strike(strike)) => strike.memory_bytes(),
            Some(Summary::Repeats(_)) => Repeats::MEMORY_BYTES,
        };
        self.reader.memory_bytes() + self.output.memory_bytes() + summary_bytes
    }

    pub fn transient_bytes(&self) -> usize {
        self.reader.transient_bytes()
    }

    /// Adds what the router has not seen.
    pub fn finish(self, totals: &mut SplitTotals) {
        let (count, sieve) = (self.reader.count, self.test.and_then(|test| test.sieve.as_ref()));
        if let Some(sieve) = sieve {
            let has_predicate = self.resolved.condition(self.side).is_some();
            totals.sieve = Some(SieveTotals::Used { sum: sieve.class_sum, has_predicate });
            totals.dropped_rows += count.stored - count.passed;
            totals.dropped_null_keys += count.stored - count.passed;
            return;
        }
        totals.sieve = self.resolved.sieve().map(|_| SieveTotals::Gave(self.class_sum));
        let (yielded_rows, found) = match self.summary {
            None => (count.passed, self.test.map(|_| StageTotals::default())),
            Some(Summary::Repeats(_)) => {
                (self.output_rows, self.test.map(|_| StageTotals::default()))
            }
            Some(Summary::Tally(Tally { digest_sum, .. })) => {
                (self.output_rows, Some(StageTotals { digest_sum, ..StageTotals::default() }))
            }
            // Its one row stands for them all, and tasks are sized by the part that is shipped.
            Some(Summary::Strike(strike)) => (count.stored, Some(strike.totals)),
        };
        let set = self.test.map_or(0, |test| test.set.checksum());
        totals.dropped_rows += count.stored - yielded_rows;
        totals.stage = found.map(|found| StageTotals { set, ..found });
    }
}

impl ClassSet {
    /// Where a segment of a tally has its classes, if its footer is within `tail`, its last bytes.
    pub fn ranges_in_file(tail: &[u8], file_bytes: u64) -> Option<Vec<Range<u64>>> {
        let (rest, trailer) = tail.split_last_chunk::<8>()?;
        let start = rest.len().checked_sub(crate::bits::load(&trailer[..4], 0) as usize)?;
        let (_, groups) = crate::footer::parse_for_scan(&rest[start..]).ok()?;
        groups.iter().map(|group| Some(group.chunks.first()?.range(file_bytes))).collect()
    }

    /// Adds the classes in a segment of a tally, which has so many `rows`. Returns their wrapping sum.
    pub fn add_file(
        &mut self,
        (origin, rows): (Origin<'_>, u64),
        page_spiller: &PageSpiller,
        context: ExecContext<'_>,
    ) -> Result<u64, FileError> {
        let split = Split {
            id: SplitId { side: Side::Left, index: 0 },
            origin,
            part: Part { index: 0, count: 1 },
            partition_values: PartitionValues::NONE,
            deletes: &[],
            test: None,
            page_spiller,
        };
        let (columns, bytes) = (&index_columns()[..1], context.memory_bytes / 4);
        let mut reader = SplitReader::open(None, split, columns, bytes, bytes, context.cancelled)?;
        let mut sum = 0u64;
        while let Some((batch, rows)) = reader.next()? {
            if context.is_cancelled() {
                return Err(FileError::Cancelled);
            }
            for &class in &batch.columns[0].values.words[..rows] {
                self.insert(class);
                sum = sum.wrapping_add(class);
            }
        }
        if reader.count.passed == rows { Ok(sum) } else { Err(corrupt("it lacks some classes")) }
    }
}
