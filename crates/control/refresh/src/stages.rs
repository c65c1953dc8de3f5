//! The stages of a course: what each reads, and which must have ended first.

use std::collections::BTreeMap;

use lazyjoin_ledger::Ledger;
use lazyjoin_model::{
    Emits, Files, HashRange, Listing, Location, Plan, Print, Reason, RowChecksum, SegmentId, Side,
    Sides, Split, SplitId, StageKind, StageTotals, Table, TableFile,
};
use serde::{Deserialize, Serialize};

use crate::maps::{Mapping, Numbers, spans_of};
use crate::recognition::{Reading, Recognition};
use crate::{Base, Course, Inputs, JoinedRows};

/// The stages that find the classes whose partners the small table must send, besides the dirty ones.
const WANTED: [Purpose; 2] = [Purpose::Keys, Purpose::KeysAgain];

/// A job has at most one stage for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Purpose {
    /// Subtracts the index from the small table, which leaves the dirty classes.
    Tally,
    /// Makes a new index.
    Index,
    /// Lists the classes of the big table's new files, and of those that it has lost.
    Keys,
    /// Lists the classes of the files that are joined [again](JoinedRows::Again).
    KeysAgain,
    Strike,
    /// Makes the groups' new rows, and in a full refresh the lone rows too.
    Join,
    LoneStrike,
    LoneJoin,
    /// The stage of a query at this position. All of those end before a refresh has a course.
    Earlier(u32),
    /// Maps the old files of the big table and of the result that have no map yet.
    Map,
    /// Maps the small table, for this refresh alone.
    MapSmall,
    /// Looks up the dirty and the wanted classes in the maps.
    Lists,
    /// These two look for the rows of lost files in gained ones. Each has the number of its round.
    Print(u32),
    Compare(u32),
    /// As `Tally` and `Index`, for the lookup at this position among those of the steps.
    LookupTally(u32),
    LookupIndex(u32),
    /// Lists the classes of the small table's rows that use a changed key of a lookup.
    Users,
    /// Lists the classes whose rows of the big table may have several partners.
    Repeated,
}

impl Purpose {
    /// Whether its files are rows of the result. Readers see no others.
    pub fn makes_rows(self) -> bool {
        matches!(self, Purpose::Join | Purpose::LoneJoin)
    }
}

#[derive(Debug)]
pub struct Stage {
    pub purpose: Purpose,
    pub kind: StageKind,
    pub sources: Sides<StageInput>,
    /// The files whose classes are struck, or taken.
    pub dirty: Vec<TableFile>,
    /// The small table's rows of these files' classes are taken too.
    pub wanted: Vec<TableFile>,
    /// Files of the base that give back the big table's dirty rows, each with its group. In the stage's
    /// table they follow all of the big table's files.
    pub given_back: Vec<(TableFile, u32)>,
    /// How many classes are dirty.
    pub dirty_classes: u64,
    /// See [`StagePlan::listing`](lazyjoin_model::StagePlan::listing).
    pub listing: Option<Listing>,
    /// The [numbers](Split::number) of the files at some positions in its tables.
    pub numbers: Sides<BTreeMap<u32, u32>>,
    /// For each file of a table that lies by ranges of classes, the middle of its range.
    pub middles: Sides<Vec<u32>>,
    /// See [`StagePlan::lookups`](lazyjoin_model::StagePlan::lookups).
    pub lookups: Vec<u32>,
}

#[derive(Debug)]
pub enum StageInput {
    /// The positions of some files of one of the user's tables, each with whether only the rows of the
    /// stage's classes are taken.
    Input(Side, Vec<(u32, bool)>),
    /// Some files of the base, or of other stages.
    Base(Vec<TableFile>),
    /// All of the table at this position among the lookups' tables.
    Lookup(u32),
}

/// A stage that has ended.
pub struct Finished<'a> {
    pub purpose: Purpose,
    pub plan: &'a Plan,
    pub ledger: &'a Ledger,
    pub table: &'a Table,
    /// For each file of the table, a segment of the same group.
    pub segments: &'a [SegmentId],
}

impl Finished<'_> {
    /// What the scan of each split has found.
    pub(crate) fn totals(&self, side: Side) -> impl Iterator<Item = (Split, StageTotals)> {
        self.plan.splits[side].iter().zip(0..).map(move |(&split, index)| {
            let totals = self.ledger.totals(SplitId { side, index });
            (split, totals.and_then(|it| it.stage).unwrap_or_default())
        })
    }

    pub(crate) fn shipped_rows(&self, side: Side) -> u64 {
        let splits = (0..self.plan.splits[side].len() as u32).map(|index| SplitId { side, index });
        splits.filter_map(|it| self.ledger.totals(it)).map(|it| it.shipped.rows).sum()
    }

    pub(crate) fn digest_sum(&self, side: Side) -> u64 {
        self.totals(side).map(|(_, totals)| totals.digest_sum).fold(0, u64::wrapping_add)
    }

    /// Those of the files that were read whole, by their positions.
    pub(crate) fn prints(&self, side: Side) -> BTreeMap<u32, Print> {
        let mut prints = BTreeMap::new();
        for (split, totals) in self.totals(side) {
            let sum = prints.entry(split.file).or_insert(Some(Print::EMPTY));
            *sum = sum.zip(totals.print).map(|(sum, print)| sum + print);
        }
        prints.into_iter().filter_map(|(file, print)| Some((file, print?))).collect()
    }

    /// The group of the big table's split at this index, if the stage is cut by groups.
    pub(crate) fn group_at(&self, index: u32) -> Option<usize> {
        Some(self.plan.groups.as_ref()?.at(index)? as usize)
    }

    /// Its files with rows. It must be a stage that merges none.
    pub(crate) fn ranged_files(&self) -> impl Iterator<Item = (&TableFile, HashRange)> {
        let files = self.table.files.iter().zip(self.segments).filter(|it| it.0.stats.rows > 0);
        files.map(|(file, &id)| {
            let cover = self.ledger.segment(id).expect("it is in the manifest").segment.cover;
            let count = self.plan.partitioning.partitions;
            (file, HashRange { partitions: cover.partitions, count })
        })
    }
}

pub struct Stages<'a>(pub Vec<Finished<'a>>);

impl Stages<'_> {
    pub(crate) fn get(&self, purpose: Purpose) -> Option<&Finished<'_>> {
        self.0.iter().find(|stage| stage.purpose == purpose)
    }

    /// The wrapping sum of the classes in these files of tallies, which must be all of their stages' files.
    pub fn class_sum(&self, files: &[TableFile]) -> u64 {
        let is_among = |stage: &&Finished| {
            let first = stage.table.files.iter().find(|file| file.stats.rows > 0);
            first.is_some_and(|first| files.iter().any(|it| it.location == first.location))
        };
        let segments = self.0.iter().filter(is_among).flat_map(|stage| stage.ledger.segments());
        segments.map(|it| it.segment.classes).sum::<RowChecksum>().hash_sum
    }

    /// The files with rows that these stages have made.
    pub(crate) fn files(&self, purposes: &[Purpose]) -> Vec<TableFile> {
        let files = purposes.iter().filter_map(|&it| self.get(it)).flat_map(|it| &it.table.files);
        files.filter(|file| file.stats.rows > 0).cloned().collect()
    }

    /// The range of each of those [files](Self::files).
    fn ranges(&self, purposes: &[Purpose]) -> Vec<HashRange> {
        let stages = purposes.iter().filter_map(|&it| self.get(it));
        stages.flat_map(Finished::ranged_files).map(|(_, range)| range).collect()
    }
}

/// The stages that wait for no other, whether they have run or not. The course is complete once all of
/// these have ended.
pub(crate) fn ready(
    course: &Course,
    base: Option<&Base>,
    inputs: &Inputs,
    finished: &Stages,
) -> Result<Vec<Stage>, Reason> {
    let mut planner = Planner { course, base, inputs, finished, stages: Vec::new() };
    if let Some(recognition) = &course.recognition {
        planner.recognize(recognition);
        return Ok(planner.stages);
    }
    if course.renews_index {
        planner.add(Purpose::Index, StageKind::Tally, planner.small(false), nothing());
    }
    for &nth in course.lookups.iter().filter(|_| course.dirty.is_some()) {
        planner.add(
            Purpose::LookupIndex(nth),
            StageKind::Lookup(nth),
            planner.lookup(nth),
            nothing(),
        );
    }
    if course.full.is_some() {
        planner.join(Purpose::Join, Emits::All, planner.big(|_| Some(false)), false);
        return Ok(planner.stages);
    }
    let mapping = course.mapping.as_ref().zip(base);
    planner.find_classes();
    if let Some((mapping, base)) = mapping {
        planner.make_maps(mapping, base);
    }
    let is_awaited = |it: &Stage| {
        !matches!(it.purpose, Purpose::Index | Purpose::LookupIndex(_))
            && finished.get(it.purpose).is_none()
    };
    if !planner.stages.iter().any(is_awaited) {
        match mapping {
            Some((mapping, base)) => planner.renew_groups_by_lists(mapping, base)?,
            None => planner.renew_groups(),
        }
        planner.renew_lone_rows();
    }
    Ok(planner.stages)
}

/// The files of the classes whose lone rows may have changed, or `None` if all are to be found again.
pub(crate) fn lone_classes(course: &Course, finished: &Stages) -> Option<Vec<TableFile>> {
    let files = finished.files(&[course.dirty_purposes(), vec![Purpose::Keys]].concat());
    (!course.renews_lone_rows && rows(&files) <= course.set_max).then_some(files)
}

struct Planner<'a> {
    course: &'a Course,
    base: Option<&'a Base<'a>>,
    inputs: &'a Inputs<'a>,
    finished: &'a Stages<'a>,
    stages: Vec<Stage>,
}

impl Planner<'_> {
    fn recognize(&mut self, recognition @ Recognition { sorting, reading, .. }: &Recognition) {
        let (big, purpose) =
            (self.course.record.big, recognition.purpose().expect("it has a stage"));
        let whole = |files: Vec<u32>| {
            StageInput::Input(big, files.into_iter().map(|it| (it, false)).collect())
        };
        match reading.as_ref().expect("it has a stage") {
            Reading::Print(files) => {
                _ = self.add(purpose, StageKind::Print, whole(files.clone()), nothing())
            }
            Reading::Compare(revisions) => {
                let left =
                    revisions.iter().flat_map(|it| it.files(sorting).map(|file| (file, it.group)));
                let left = BTreeMap::from_iter(left);
                let of_result = revisions.iter().flat_map(|it| {
                    sorting.groups[it.group as usize]
                        .files
                        .files
                        .iter()
                        .map(|file| (&file.file, it.group))
                });
                let (files, groups): (Vec<_>, Vec<_>) = of_result.unzip();
                let (inputs, result) = (whole(left.keys().copied().collect()), self.kept(files));
                self.add(purpose, StageKind::Compare, inputs, result).numbers =
                    Sides { left, right: (0..).zip(groups).collect() };
            }
        }
    }

    fn tally(&mut self, purpose: Purpose) {
        let (course, record) = (self.course, &self.course.record);
        match purpose {
            Purpose::LookupTally(nth) => {
                let index = self.kept(&record.lookup_indexes[nth as usize].files);
                self.add(purpose, StageKind::Lookup(nth), self.lookup(nth), index);
            }
            Purpose::Repeated => {
                _ = self.add(purpose, StageKind::Repeated, self.small(false), nothing())
            }
            Purpose::Users => {
                let lookups = course.lookups_of_small(self.inputs, self.finished);
                let tallies = Vec::from_iter(lookups.iter().map(|&it| Purpose::LookupTally(it)));
                let dirty = self.finished.files(&tallies);
                let users = self.add(purpose, StageKind::Users, self.small(false), nothing());
                (users.dirty, users.lookups) = (dirty, lookups);
            }
            _ => {
                let (small, index) = (self.small(false), self.kept(&record.index));
                self.add(purpose, StageKind::Tally, small, index).middles.right =
                    record.index_middles.clone();
            }
        }
    }

    fn find_classes(&mut self) {
        let Course { dirty, dropped, .. } = self.course;
        if dirty.is_none() {
            self.course
                .tallies(self.inputs, self.finished)
                .into_iter()
                .for_each(|it| self.tally(it));
        }
        let whole = |part| self.big(|it| (it == part).then_some(false));
        let (new, again) = (whole(JoinedRows::New), whole(JoinedRows::Again));
        if self.has(JoinedRows::New) || !dropped.is_empty() {
            self.add(Purpose::Keys, StageKind::Keys, new, self.kept(dropped));
        }
        // The tally can add files to those that are joined again.
        if dirty.is_some() && self.has(JoinedRows::Again) {
            self.add(Purpose::KeysAgain, StageKind::Keys, again, nothing());
        }
    }

    fn make_maps(&mut self, mapping: &Mapping, base: &Base) {
        let (course, inputs, record) = (self.course, self.inputs, &self.course.record);
        let Numbers { big, result } = mapping.to_map(course, base, inputs);
        if !big.is_empty() || !result.is_empty() {
            let files = Vec::from_iter(course.group_files());
            let files = self.of_base(result.keys().map(|&at| files[at as usize].0));
            let files = files.into_iter().map(|file| TableFile { deletes: Vec::new(), ..file });
            let left = StageInput::Input(record.big, big.keys().map(|&it| (it, false)).collect());
            let right = StageInput::Base(files.collect());
            self.add(Purpose::Map, StageKind::Map(record.big), left, right).numbers =
                Sides { left: big, right: (0..).zip(result.into_values()).collect() };
        }
        if course.has_rows() {
            let kind = StageKind::Map(record.big.other());
            self.add(Purpose::MapSmall, kind, self.small(false), nothing()).numbers.left =
                mapping.small_numbers(record, inputs);
        }
    }

    /// Every worker holds the dirty classes, and the wanted ones if those fit too.
    fn renew_groups(&mut self) {
        let (record, dirty) =
            (&self.course.record, self.finished.files(&self.course.dirty_purposes()));
        let lookups = &self.course.tested_lookups;
        self.strike(
            Purpose::Strike,
            record.groups.iter().map(|group| &group.files),
            &dirty,
            lookups,
        );
        if let Some(big) = self.joined_files() {
            let wanted = self.finished.files(&WANTED);
            // Nothing has listed the keys of the rows that use a lookup's.
            let sieves_small =
                rows(&dirty) + rows(&wanted) <= self.course.set_max && lookups.is_empty();
            let join = self.join_groups(big, sieves_small);
            (join.dirty_classes, join.dirty, join.lookups) = (rows(&dirty), dirty, lookups.clone());
            join.wanted = if sieves_small { wanted } else { Vec::new() };
        }
    }

    /// A scan holds only the classes that its own file has.
    fn renew_groups_by_lists(&mut self, mapping: &Mapping, base: &Base) -> Result<(), Reason> {
        let (course, finished, record) = (self.course, self.finished, &self.course.record);
        let (maps, joined) = (mapping.maps(record, finished), self.joined_files());
        let (dirty, piece_classes_max) =
            (finished.files(&course.dirty_purposes()), mapping.piece_classes_max);
        let numbers = match dirty.is_empty() {
            true => Numbers::default(),
            false => Numbers::of_all(&maps, course, base, self.inputs)?,
        };
        let (listed, dirty_classes) = (numbers.all(), rows(&dirty));
        if listed.is_empty() && joined.is_none() {
            return Ok(());
        }

        let made = finished.files(&[Purpose::Map]);
        let made = BTreeMap::from_iter(made.iter().map(|file| (&file.location, file)));
        let find =
            |file| made.get(file).copied().or(base.file(file)).expect("the course checked it");
        let read =
            maps.iter().filter(|map| map.mapped.iter().any(|it| listed.contains(&it.number)));
        let (left, left_middles) =
            read.flat_map(|map| &map.files).map(|(it, middle)| (find(it).clone(), *middle)).unzip();
        let of_small = finished.get(Purpose::MapSmall).filter(|_| joined.is_some());
        let of_small = of_small.into_iter().flat_map(Finished::ranged_files);
        let (right, right_middles) =
            of_small.map(|(it, range)| (it.clone(), range.middle())).unzip();
        let (left, right) = (StageInput::Base(left), StageInput::Base(right));
        let lists = self.add(Purpose::Lists, StageKind::Lists, left, right);
        (lists.dirty, lists.wanted) = (dirty, finished.files(&WANTED));
        lists.middles = Sides { left: left_middles, right: right_middles };
        let (dirty, wanted) = (finished.ranges(&course.dirty_purposes()), finished.ranges(&WANTED));
        lists.listing =
            Some(Listing { dirty, wanted, numbers: spans_of(&listed), piece_classes_max });
        let Some(lists) = finished.get(Purpose::Lists) else { return Ok(()) };
        if mapping.is_too_slow(course, lists, self.inputs) {
            return Err(Reason::LongLists);
        }

        let follow = |stage: &mut Stage, numbers| {
            let dirty = finished.ranges(&[Purpose::Lists]);
            stage.listing = Some(Listing { dirty, piece_classes_max, ..Listing::default() });
            (stage.dirty, stage.numbers) = (finished.files(&[Purpose::Lists]), numbers);
            stage.dirty_classes = dirty_classes;
        };
        if !numbers.result.is_empty() {
            let files = course.group_files().map(|(file, _)| file);
            let strike = self.add(Purpose::Strike, StageKind::Strike, self.kept(files), nothing());
            follow(strike, Sides { left: numbers.result.clone(), right: BTreeMap::new() });
        }
        if let Some(big) = joined {
            let given = Vec::from_iter(course.group_files().map(|(_, it)| course.gives_back(it)));
            let mut of_sides = Sides::default();
            let given_back = numbers.result.into_iter().filter(|&(at, _)| given[at as usize]);
            let first = self.inputs.tables[record.big].files.len() as u32;
            let given_back = (first..).zip(given_back.map(|(_, number)| number));
            of_sides[record.big] = numbers.big.into_iter().chain(given_back).collect();
            of_sides[record.big.other()] = mapping.small_numbers(record, self.inputs);
            follow(self.join_groups(big, true), of_sides);
        }
        Ok(())
    }

    /// The files of the big table from which the groups get new rows, unless there are none.
    fn joined_files(&self) -> Option<StageInput> {
        let takes_dirty = self.has(JoinedRows::Dirty) && self.course.dirty != Some(0);
        let has_any = takes_dirty || self.has(JoinedRows::New) || self.has(JoinedRows::Again);
        let whole = self.course.members.iter().filter(|it| it.part != JoinedRows::Dirty);
        let sieved = self.course.sieved_members().filter(|_| takes_dirty);
        let files = whole.map(|it| (it.file, false)).chain(sieved.map(|it| (it.file, true)));
        (has_any && self.course.has_rows())
            .then(|| StageInput::Input(self.course.record.big, files.collect()))
    }

    fn join_groups(&mut self, big: StageInput, sieves_small: bool) -> &mut Stage {
        let is_given =
            |&(_, group): &(_, u32)| self.course.dirty != Some(0) && self.course.gives_back(group);
        let (files, groups): (Vec<_>, Vec<_>) = self.course.group_files().filter(is_given).unzip();
        let given_back = self.of_base(files).into_iter().zip(groups).collect();
        let join = self.join(Purpose::Join, Emits::NoLoneRows, big, sieves_small);
        join.given_back = given_back;
        join
    }

    fn renew_lone_rows(&mut self) {
        let (record, classes) = (&self.course.record, lone_classes(self.course, self.finished));
        let (is_partial, classes) = (classes.is_some(), classes.unwrap_or_default());
        if record.spec.how.emits_alone(record.big.other()) && !(is_partial && classes.is_empty()) {
            self.strike(Purpose::LoneStrike, [&record.lone].into_iter(), &classes, &[]);
            let big = self.big(|_| Some(is_partial));
            let join = self.join(Purpose::LoneJoin, Emits::OnlyLoneRows, big, is_partial);
            (join.dirty_classes, join.dirty) = (rows(&classes), classes);
        }
    }

    /// Its left table has the parts' files in the record's order.
    fn strike<'f>(
        &mut self,
        purpose: Purpose,
        parts: impl Iterator<Item = &'f Files>,
        dirty: &[TableFile],
        lookups: &[u32],
    ) {
        let mut files = parts.flat_map(|part| &part.files).map(|it| &it.file).peekable();
        if files.peek().is_some() && !dirty.is_empty() {
            let strike = self.add(purpose, StageKind::Strike, self.kept(files), nothing());
            (strike.dirty, strike.lookups) = (dirty.into(), lookups.into());
        }
    }

    fn join(
        &mut self,
        purpose: Purpose,
        emits: Emits,
        big: StageInput,
        sieves_small: bool,
    ) -> &mut Stage {
        let (kind, small) = (StageKind::Join(emits), self.small(sieves_small));
        match self.course.record.big {
            Side::Left => self.add(purpose, kind, big, small),
            Side::Right => self.add(purpose, kind, small, big),
        }
    }

    fn add(
        &mut self,
        purpose: Purpose,
        kind: StageKind,
        left: StageInput,
        right: StageInput,
    ) -> &mut Stage {
        let (dirty, wanted, given_back, dirty_classes, listing, numbers, middles, lookups) =
            Default::default();
        let sources = Sides { left, right };
        self.stages.push_mut(Stage {
            purpose,
            kind,
            sources,
            dirty,
            wanted,
            given_back,
            dirty_classes,
            listing,
            numbers,
            middles,
            lookups,
        })
    }

    fn has(&self, part: JoinedRows) -> bool {
        self.course.members.iter().any(|member| member.part == part)
    }

    /// `sieves` gives `None` for the files that are left out.
    fn big(&self, sieves: impl Fn(JoinedRows) -> Option<bool>) -> StageInput {
        let files = self.course.members.iter().filter_map(|it| Some((it.file, sieves(it.part)?)));
        StageInput::Input(self.course.record.big, files.collect())
    }

    fn small(&self, is_sieved: bool) -> StageInput {
        let side = self.course.record.big.other();
        StageInput::Input(side, self.inputs.files[side].iter().map(|&it| (it, is_sieved)).collect())
    }

    fn lookup(&self, nth: u32) -> StageInput {
        StageInput::Lookup(
            self.inputs.spec.steps.lookups().nth(nth as usize).expect("the steps have it").table,
        )
    }

    fn kept<'l>(&self, files: impl IntoIterator<Item = &'l Location>) -> StageInput {
        StageInput::Base(self.of_base(files))
    }

    fn of_base<'l>(&self, files: impl IntoIterator<Item = &'l Location>) -> Vec<TableFile> {
        let find = |it| self.base?.file(it).cloned();
        files.into_iter().map(|it| find(it).expect("the course checked it")).collect()
    }
}

fn nothing() -> StageInput {
    StageInput::Base(Vec::new())
}

fn rows(files: &[TableFile]) -> u64 {
    files.iter().map(|file| file.stats.rows).sum()
}
