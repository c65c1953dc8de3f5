//! Answers the part of a pull that is about either the rows or the keys of one side, a step at a time.

use std::sync::Arc;

use lazyjoin_model::{BlockLevel, RowChecksum, Side, Span};
use lazyjoin_rows::{Bands, Block, Content, KeyFilter, Merge, MergeError};

use super::divided::{Divided, Progress};
use super::divisions::Shelf;
use super::inputs::{Inputs, Origins};
use super::{Runs, SplitRuns};

pub struct Section {
    pub side: Side,
    pub content: Content,
    level: BlockLevel,
    filter: Option<Arc<KeyFilter>>,
    /// By the index of the split, and in that order. There is at least one.
    splits: Vec<(u32, Arc<SplitRuns>)>,
    /// Those of all its runs, if it has any.
    bands: Option<Bands>,
    shelf: Arc<Shelf>,
    /// Those that are not finished.
    partitions: Span,
    step: Step,
}

/// Between partitions nothing is kept, and each step looks the runs up again. So a slow receiver does not
/// keep runs in memory after they were spilled.
enum Step {
    BetweenPartitions,
    Dividing(Vec<Arc<Divided>>),
    Merging(Box<OpenMerge>),
}

struct OpenMerge {
    merge: Merge,
    origins: Origins,
    /// Those whose runs it reads.
    divisions: Vec<Arc<Divided>>,
}

/// A run could not be read, so the scans of these splits are lost.
#[derive(Debug)]
pub struct Damage {
    pub error: MergeError,
    /// The index of each, and the number of its scan.
    pub scans: Vec<(u32, u64)>,
}

impl Section {
    pub fn new(
        shelf: Arc<Shelf>,
        (side, content): (Side, Content),
        mut splits: Vec<(u32, Arc<SplitRuns>)>,
        partitions: Span,
        (level, filter): (BlockLevel, Option<Arc<KeyFilter>>),
    ) -> Section {
        splits.sort_by_key(|&(index, _)| index);
        splits.dedup_by_key(|&mut (index, _)| index);
        let bands = splits.iter().find_map(|(_, split)| split.runs.first()).map(|it| it.bands());
        let step = Step::BetweenPartitions;
        Section { side, content, level, filter, splits, bands, shelf, partitions, step }
    }

    pub fn is_done(&self) -> bool {
        self.partitions.is_empty()
    }

    pub fn run_count(&self) -> usize {
        self.splits.iter().map(|(_, split)| split.runs.len()).sum()
    }

    /// Divides or makes blocks from about `run_bytes` more of the runs. Blocks while it reads them.
    pub fn next(
        &mut self,
        runs: &Runs,
        run_bytes: usize,
        dropped: &mut RowChecksum,
    ) -> Result<Vec<Block>, Damage> {
        let open = match std::mem::replace(&mut self.step, Step::BetweenPartitions) {
            Step::BetweenPartitions => self.begin(runs, run_bytes)?,
            Step::Dividing(divisions) => self.divide(runs, divisions, run_bytes)?,
            Step::Merging(open) => Some(*open),
        };
        let Some(mut open) = open else { return Ok(Vec::new()) };
        let blocks = open.merge.next(run_bytes).map_err(|error| {
            open.divisions.iter().for_each(|it| it.fail());
            self.damage(open.origins.blame(error))
        })?;
        *dropped += open.merge.take_dropped();
        match open.merge.untouched_partitions() {
            Some(Span { start, .. }) => {
                let served = Span::new(self.partitions.start, start);
                if self.band().is_some() {
                    self.shelf.mark_served((self.subject(), &self.splits), served);
                }
                self.partitions.start = start;
            }
            None => self.step = Step::Merging(open.into()),
        }
        Ok(blocks)
    }

    fn begin(&mut self, runs: &Runs, run_bytes: usize) -> Result<Option<OpenMerge>, Damage> {
        let alike = self.bands.map_or(self.partitions, |it| it.alike(self.partitions));
        if self.band().is_none() {
            return Ok(Some(self.merge_alone(runs, alike)));
        }
        let wanted = (self.subject(), &self.splits[..]);
        let divisions = self.shelf.find_or_begin(runs, wanted, alike, run_bytes);
        self.divide(runs, divisions, run_bytes)
    }

    /// Returns a merge once all of the divisions are done.
    fn divide(
        &mut self,
        runs: &Runs,
        divisions: Vec<Arc<Divided>>,
        run_bytes: usize,
    ) -> Result<Option<OpenMerge>, Damage> {
        let (mut parts, mut partitions) = (Vec::new(), self.partitions);
        for divided in &divisions {
            match divided.advance(runs, partitions, run_bytes).map_err(|it| self.damage(it))? {
                Progress::Done(own, available) => {
                    self.shelf.keep(divided);
                    parts.extend(own);
                    partitions = available;
                }
                Progress::Unfinished => {
                    drop(parts);
                    runs.divisions.make_room(runs);
                    self.step = Step::Dividing(divisions);
                    return Ok(None);
                }
                Progress::Unusable => {
                    let band = self.band().expect("only bands are divided");
                    return Ok(Some(self.merge_alone(runs, band.intersect(self.partitions))));
                }
            }
        }
        let unpooled = divisions.iter().flat_map(|it| &it.unpooled);
        let mut inputs = Inputs::of(unpooled.map(|(index, slot)| (*index, slot)), runs);
        parts.into_iter().for_each(|part| inputs.add_divided(part));
        let (selection, origins) = inputs.select(&self.splits[0].1.resolved, self.subject());
        let merge = self.set_up(Merge::without_bands(selection, partitions));
        Ok(Some(OpenMerge { merge, origins, divisions }))
    }

    /// A merge that takes all its rows from the runs of the scans.
    fn merge_alone(&self, runs: &Runs, partitions: Span) -> OpenMerge {
        let splits = self.splits.iter();
        let slots = splits.flat_map(|(index, it)| it.runs.iter().map(|slot| (*index, slot)));
        let (selection, origins) =
            Inputs::of(slots, runs).select(&self.splits[0].1.resolved, self.subject());
        let merge = self.set_up(Merge::new(selection, partitions));
        OpenMerge { merge, origins, divisions: Vec::new() }
    }

    fn set_up(&self, merge: Merge) -> Merge {
        merge.at_level(self.level).through(self.filter.clone())
    }

    /// The band of the next partition.
    fn band(&self) -> Option<Span> {
        self.bands?.band_of(self.partitions.start)
    }

    fn subject(&self) -> (Side, Content) {
        (self.side, self.content)
    }

    fn damage(&self, (error, indexes): (MergeError, Vec<u32>)) -> Damage {
        let lost = self.splits.iter().filter(|(index, _)| indexes.contains(index));
        Damage { error, scans: lost.map(|(index, split)| (*index, split.scan)).collect() }
    }
}
