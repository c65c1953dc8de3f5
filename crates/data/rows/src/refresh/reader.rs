//! Yields what a scan ships. That is the split's own rows, unless a stage makes others of them.

use std::ops::Range;
use std::sync::atomic::AtomicBool;

use lazyjoin_model::{
    Emits, Part, PartitionValues, RowChecksum, Side, SieveTotals, SplitId, SplitTotals, StageKind,
    StageTotals,
};

use super::comparison::Comparison;
use super::maps::{Lister, Mapper, mark};
use super::prints::Printer;
use super::repeats::Repeats;
use super::strike::Strike;
use super::tally::Tally;
use super::{ClassSet, Guide, KeyTest, classes_of};
use crate::column::Batch;
use crate::input::{FileError, Origin, corrupt};
use crate::resolved::{ResolvedStage, index_columns};
use crate::scan::{Split, SplitReader};
use crate::sieve::matchable_classes;
use crate::{Content, ExecContext, PageSpiller, ResolvedJoin};

pub(crate) struct StageReader<'a> {
    reader: SplitReader<'a>,
    source: Source<'a>,
    /// If its keys are in a sieve, the sum of their classes.
    class_sum: u64,
    /// The rows that it has taken from a file of the result, and the sum of their classes.
    taken: RowChecksum,
    test: Option<KeyTest>,
    list: Option<Followed<'a>>,
    /// Present if it joins the whole of a split of the big table.
    printer: Option<Printer>,
    summary: Option<Summary<'a>>,
    /// What the summary has made of the last batch, and how many rows it has made in all.
    output: Batch,
    output_rows: u64,
    /// Whether `reader` has come to its end.
    is_read: bool,
}

/// What it takes to read the split, which is done once for each piece of its list.
struct Source<'a> {
    resolved: &'a ResolvedJoin,
    split: Split<'a>,
    /// For pages, and for a batch.
    memory: (usize, usize),
    cancelled: &'a AtomicBool,
}

/// How far a scan has got with its file's list.
struct Followed<'a> {
    /// `None` if all rows are taken, whatever the list.
    number: Option<u32>,
    pieces_left: Range<usize>,
    load: &'a dyn Fn(usize) -> Result<Vec<u64>, FileError>,
    /// The rows that passed with the earlier pieces.
    earlier_rows: u64,
    sum: u64,
}

enum Summary<'a> {
    Tally(Tally<'a>),
    Map(Mapper<'a>),
    Lists(Lister<'a>),
    Strike(Strike<'a>),
    Repeats(Repeats),
    Print(Printer),
    Compare(Comparison<'a>),
    /// The rows that have a dirty key, or that use one of a lookup.
    DirtyOrUsers(&'a ResolvedStage),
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
        let (side, mut test, mut summary, mut list) =
            (split.id.side, split.test.cloned(), None, None);
        if let Some(stage) = resolved.stage() {
            list = Followed::of(stage, split);
            summary = Summary::of(stage, split, list.as_ref().and_then(|it| it.number))?;
            if stage.reads_dead_rows(side) {
                split.deletes = &[];
            }
            if let Some(list) = &mut list {
                test = list.next_test(stage)?;
            }
        }
        let source = Source { resolved, split, memory: (page_bytes, batch_bytes), cancelled };
        let width = summary.as_ref().map_or(0, |_| resolved.kinds(side, Content::Rows).len());
        let output =
            Batch::new(resolved.kinds(side, Content::Rows).get(..width).unwrap_or_default());
        let is_list_empty = test.is_none() && list.as_ref().is_some_and(|it| it.number.is_some());
        let is_whole = test.is_none() && list.is_none() && summary.is_none();
        let printed = resolved.stage().filter(|stage| is_whole && side == stage.big);
        Ok(StageReader {
            printer: printed.map(|stage| Printer::new(stage.classes.seed)),
            reader: source.open(test.as_ref())?,
            source,
            class_sum: 0,
            taken: RowChecksum::default(),
            test,
            list,
            is_read: is_list_empty && summary.is_none(),
            summary,
            output,
            output_rows: 0,
        })
    }

    /// As [`SplitReader::next`].
    pub fn next(&mut self) -> Result<Option<(&Batch, usize)>, FileError> {
        if self.is_read && !self.begin_next_piece()? {
            return Ok(None);
        }
        let (next, out, resolved) = (self.reader.next()?, &mut self.output, self.source.resolved);
        self.is_read = next.is_none();
        let is_last_piece = self.list.as_ref().is_none_or(|it| it.pieces_left.is_empty());
        let Some(summary) = &mut self.summary else {
            let Some((batch, rows)) = next else { return Ok((!is_last_piece).then_some((out, 0))) };
            if let Some(printer) = &mut self.printer {
                printer.add(batch, rows, |_, _| {});
            }
            if let Some(sieve) = resolved.sieve().filter(|it| it.side != self.source.split.id.side)
            {
                let classes = matchable_classes(resolved, batch, rows, sieve.classes());
                self.class_sum = classes.into_iter().fold(self.class_sum, u64::wrapping_add);
            }
            let keys = &batch.columns[..resolved.keys()];
            if let Some(test) = self.test.as_ref().filter(|_| self.source.split.is_result) {
                let row = |hash_sum| RowChecksum { rows: 1, hash_sum };
                self.taken += classes_of(keys, rows, test.classes).into_iter().map(row).sum();
            } else if let (Some(Followed { number: Some(number), sum, .. }), Some(test)) =
                (&mut self.list, &self.test)
            {
                let classes = classes_of(keys, rows, test.classes);
                *sum =
                    classes.into_iter().map(|it| mark(it, *number)).fold(*sum, u64::wrapping_add);
            }
            return Ok(next);
        };
        out.advance(out.rows(), 0);
        match (summary, next) {
            (Summary::Tally(tally), Some((batch, rows))) => {
                tally.add(batch, rows, self.test.as_ref(), out)
            }
            (Summary::Tally(tally), None) => tally.finish(out),
            (Summary::Map(mapper), Some((batch, rows))) => mapper.add(batch, rows, out),
            (Summary::Map(mapper), None) => mapper.finish(out),
            (Summary::Lists(lister), Some((batch, rows))) => lister.add(batch, rows, out)?,
            (Summary::Strike(it), Some((batch, rows))) => it.add(batch, rows, self.test.as_ref()),
            (Summary::Strike(strike), None) if is_last_piece => strike.finish(out)?,
            (Summary::Strike(strike), None) => strike.rewind(),
            (Summary::Repeats(repeats), Some((batch, rows))) => repeats.add(batch, rows, out),
            (Summary::Print(printer), Some((batch, rows))) => printer.add(batch, rows, |_, _| {}),
            (Summary::Compare(it), Some((batch, rows))) => it.add(batch, rows, out),
            (Summary::Compare(comparison), None) => comparison.finish(out),
            (Summary::DirtyOrUsers(stage), Some((batch, rows))) => {
                let test = self.test.as_ref().expect("only a split with a test has this summary");
                let dirty = test.hits(&batch.columns[..resolved.keys()], rows);
                let hits = test.with_users(dirty, stage, (batch, rows));
                for (column, kept) in batch.columns.iter().zip(&mut out.columns) {
                    hits.iter().for_each(|&row| kept.push_from(column, row));
                }
            }
            (_, None) => {}
        }
        self.output_rows += out.rows() as u64;
        Ok(Some((out, out.rows())))
    }

    /// Returns false if none is left.
    fn begin_next_piece(&mut self) -> Result<bool, FileError> {
        let list = self.list.as_mut().filter(|it| !it.pieces_left.is_empty());
        let Some((list, stage)) = list.zip(self.source.resolved.stage()) else { return Ok(false) };
        list.earlier_rows += self.reader.count.passed;
        self.test = list.next_test(stage)?;
        self.reader = self.source.open(self.test.as_ref())?;
        Ok(true)
    }

    pub fn release(&mut self) {
        self.reader.release();
    }

    pub fn memory_bytes(&self) -> usize {
        let summary_bytes = match &self.summary {
            None | Some(Summary::Print(_)) => Printer::MEMORY_BYTES,
            Some(Summary::Lists(_) | Summary::DirtyOrUsers(_)) => 0,
            Some(Summary::Compare(_)) => Comparison::MEMORY_BYTES,
            Some(Summary::Tally(_)) => Tally::MEMORY_BYTES,
            Some(Summary::Map(_)) => Mapper::MEMORY_BYTES,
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
        let (Source { resolved, split, .. }, count) = (self.source, self.reader.count);
        if let Some(sieve) = split.test.and_then(|test| test.sieve.as_ref()) {
            let has_predicate = resolved.condition(split.id.side).is_some();
            totals.sieve = Some(SieveTotals::Used { sum: sieve.class_sum, has_predicate });
            totals.dropped_rows += count.stored - count.passed;
            totals.dropped_null_keys += count.stored - count.passed;
            return;
        }
        totals.sieve = resolved.sieve().map(|_| SieveTotals::Gave(self.class_sum));
        let listed = self.list.as_ref().map(|_| StageTotals::LISTED);
        let set = listed.or(split.test.map(|test| test.set.checksum()));
        let (earlier_rows, listed_sum) = self.list.map_or((0, 0), |it| (it.earlier_rows, it.sum));
        let tested =
            set.map(|_| StageTotals { listed_sum, struck: self.taken, ..StageTotals::default() });
        let printed = |it: Printer| StageTotals { print: Some(it.print), ..StageTotals::default() };
        let (yielded_rows, found) = match self.summary {
            None => (earlier_rows + count.passed, tested.or(self.printer.map(printed))),
            Some(Summary::Repeats(_) | Summary::DirtyOrUsers(_)) => (self.output_rows, tested),
            Some(Summary::Print(printer)) => (0, Some(printed(printer))),
            Some(Summary::Compare(Comparison { printer, compared, .. })) => {
                (self.output_rows, Some(StageTotals { kept: compared, ..printed(printer) }))
            }
            Some(Summary::Tally(Tally { digest_sum, .. })) => {
                (self.output_rows, Some(StageTotals { digest_sum, ..StageTotals::default() }))
            }
            Some(Summary::Map(Mapper { totals, .. }) | Summary::Lists(Lister { totals, .. })) => {
                (self.output_rows, Some(totals))
            }
            // Its one row stands for them all, and tasks are sized by the part that is shipped.
            Some(Summary::Strike(strike)) => (count.stored, Some(strike.totals)),
        };
        totals.dropped_rows += count.stored - yielded_rows;
        totals.stage = found.map(|found| StageTotals { set: set.unwrap_or(0), ..found });
    }
}

impl<'a> Source<'a> {
    fn open(&self, test: Option<&KeyTest>) -> Result<SplitReader<'a>, FileError> {
        let Source { resolved, split, memory, cancelled } = *self;
        let (side, test) = (split.id.side, test.filter(|_| resolved.may_drop_by_key()));
        let (condition, columns) = resolved.read(&split);
        let sieve = test.and_then(|it| Some((it.sieve.as_deref()?, resolved.ranked_key(side)?)));
        let reader = SplitReader::within(sieve, condition, split, columns, memory, cancelled)?;
        Ok(reader.testing(test, resolved.keys()))
    }
}

impl<'a> Followed<'a> {
    fn of(stage: &ResolvedStage, split: Split<'a>) -> Option<Followed<'a>> {
        let Some(Guide::List { number, pieces, load }) = split.guide else { return None };
        let pieces_left = 0..pieces.len();
        let list = Followed { number: Some(number), pieces_left, load, earlier_rows: 0, sum: 0 };
        if pieces.len() > 1 && stage.kind != StageKind::Strike && split.id.side != stage.big {
            // More partners do no harm, and a file that has so many has few other rows.
            let own = pieces.iter().filter(|_| split.part.index == 0);
            let sum = own.map(|piece| piece.sum).fold(0, u64::wrapping_add);
            return Some(Followed { number: None, pieces_left: 0..0, sum, ..list });
        }
        Some(list)
    }

    fn next_test(&mut self, stage: &ResolvedStage) -> Result<Option<KeyTest>, FileError> {
        let members = self.pieces_left.next().map(self.load).transpose()?;
        Ok(members.map(|members| KeyTest::exactly(members, stage.classes)))
    }
}

impl<'a> Summary<'a> {
    /// `number` is the file's, if it follows a list.
    fn of(
        stage: &'a ResolvedStage,
        split: Split<'a>,
        number: Option<u32>,
    ) -> Result<Option<Summary<'a>>, FileError> {
        let side = split.id.side;
        Ok(match (stage.kind, split.guide) {
            (StageKind::Strike, _) => Some(Summary::Strike(Strike::new(stage, split, number)?)),
            (StageKind::Map(_), Some(Guide::Map(it))) => {
                Some(Summary::Map(Mapper::new(stage, side, it)))
            }
            // A scan with no guide only tries whether the file can be read.
            (StageKind::Map(_), _) => Some(Summary::Map(Mapper::new(stage, side, u32::MAX))),
            (StageKind::Lists, Some(Guide::Ranges(load))) => {
                Some(Summary::Lists(Lister::new(stage, side, load)))
            }
            (StageKind::Join(Emits::OnlyLoneRows), _) if side == stage.big => {
                Some(Summary::Repeats(Repeats::new()))
            }
            (StageKind::Print, _) => Some(Summary::Print(Printer::new(stage.classes.seed))),
            (StageKind::Compare, guide) => {
                let group = if let Some(Guide::Map(group)) = guide { group } else { 0 };
                Some(Summary::Compare(Comparison::new(stage, group)))
            }
            (StageKind::Join(_), _) if split.test.is_some() && !stage.lookup_keys.is_empty() => {
                Some(Summary::DirtyOrUsers(stage))
            }
            _ => stage.digests(side).map(|it| Summary::Tally(Tally::new(stage, it))),
        })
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

    /// Adds the classes in a segment of a tally, which has so many rows. Returns their wrapping sum.
    pub fn add_file(
        &mut self,
        file: (Origin<'_>, u64),
        page_spiller: &PageSpiller,
        context: ExecContext<'_>,
    ) -> Result<u64, FileError> {
        let mut sum = 0u64;
        read_classes(file, page_spiller, context, |class| {
            self.insert(class);
            sum = sum.wrapping_add(class);
        })?;
        Ok(sum)
    }
}

/// Passes on each class in a segment of a tally, which has so many `rows`.
pub fn read_classes(
    (origin, rows): (Origin<'_>, u64),
    page_spiller: &PageSpiller,
    context: ExecContext<'_>,
    mut sink: impl FnMut(u64),
) -> Result<(), FileError> {
    let split = Split {
        id: SplitId { side: Side::Left, index: 0 },
        origin,
        part: Part { index: 0, count: 1 },
        partition_values: PartitionValues::NONE,
        deletes: &[],
        test: None,
        guide: None,
        is_result: false,
        page_spiller,
    };
    let (columns, bytes) = (&index_columns()[..1], context.memory_bytes / 4);
    let mut reader = SplitReader::open(None, split, columns, bytes, bytes, context.cancelled)?;
    while let Some((batch, rows)) = reader.next()? {
        if context.is_cancelled() {
            return Err(FileError::Cancelled);
        }
        batch.columns[0].values.words[..rows].iter().copied().for_each(&mut sink);
    }
    if reader.count.passed == rows { Ok(()) } else { Err(corrupt("it lacks some classes")) }
}
