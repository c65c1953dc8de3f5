//! The stages of a course: what each reads, and which must have ended first.

use lazyjoin_ledger::Ledger;
use lazyjoin_model::{
    Emits, Files, Location, Plan, RowChecksum, SegmentId, Side, Sides, StageKind, Table, TableFile,
};
use serde::{Deserialize, Serialize};

use crate::{Base, Course, Inputs, JoinedRows};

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
}

#[derive(Debug)]
pub enum StageInput {
    /// The positions of some files of one of the user's tables, each with whether only the rows of the
    /// stage's classes are taken.
    Input(Side, Vec<(u32, bool)>),
    /// Some files of the base.
    Base(Vec<TableFile>),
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
}

/// The stages that wait for no other, whether they have run or not. The course is complete once all of
/// these have ended.
pub(crate) fn ready(
    course: &Course,
    base: Option<&Base>,
    inputs: &Inputs,
    finished: &Stages,
) -> Vec<Stage> {
    let mut planner = Planner { course, base, inputs, finished, stages: Vec::new() };
    if course.renews_index {
        planner.add(Purpose::Index, StageKind::Tally, planner.small(false), nothing());
    }
    if course.full.is_some() {
        planner.join(Purpose::Join, Emits::All, planner.big(|_| Some(false)), false);
        return planner.stages;
    }
    planner.find_classes();
    let is_awaited =
        |it: &Stage| it.purpose != Purpose::Index && finished.get(it.purpose).is_none();
    if !planner.stages.iter().any(is_awaited) {
        planner.renew_groups();
        planner.renew_lone_rows();
    }
    planner.stages
}

/// The files of the classes whose lone rows may have changed, or `None` if all are to be found again.
pub(crate) fn lone_classes(course: &Course, finished: &Stages) -> Option<Vec<TableFile>> {
    let files = finished.files(&[Purpose::Tally, Purpose::Keys]);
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
    fn find_classes(&mut self) {
        let Course { record, dirty, dropped, .. } = self.course;
        if dirty.is_none() {
            self.add(Purpose::Tally, StageKind::Tally, self.small(false), self.kept(&record.index));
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

    fn renew_groups(&mut self) {
        let (record, dirty) = (&self.course.record, self.finished.files(&[Purpose::Tally]));
        self.strike(Purpose::Strike, record.groups.iter().map(|group| &group.files), &dirty);

        let has_rows = record.spec.how.emits_pairs() || record.big == Side::Left;
        let takes_dirty = self.has(JoinedRows::Dirty) && !dirty.is_empty();
        if has_rows && (takes_dirty || self.has(JoinedRows::New) || self.has(JoinedRows::Again)) {
            let wanted = self.finished.files(&[Purpose::Keys, Purpose::KeysAgain]);
            let sieves_small = rows(&dirty) + rows(&wanted) <= self.course.set_max;
            let big = self.big(|it| {
                (it != JoinedRows::Dirty || takes_dirty).then_some(it == JoinedRows::Dirty)
            });
            let join = self.join(Purpose::Join, Emits::NoLoneRows, big, sieves_small);
            (join.dirty, join.wanted) = (dirty, if sieves_small { wanted } else { Vec::new() });
        }
    }

    fn renew_lone_rows(&mut self) {
        let (record, classes) = (&self.course.record, lone_classes(self.course, self.finished));
        let (is_partial, classes) = (classes.is_some(), classes.unwrap_or_default());
        if record.spec.how.emits_alone(record.big.other()) && !(is_partial && classes.is_empty()) {
            self.strike(Purpose::LoneStrike, [&record.lone].into_iter(), &classes);
            let big = self.big(|_| Some(is_partial));
            self.join(Purpose::LoneJoin, Emits::OnlyLoneRows, big, is_partial).dirty = classes;
        }
    }

    /// Its left table has the parts' files in the record's order.
    fn strike<'f>(
        &mut self,
        purpose: Purpose,
        parts: impl Iterator<Item = &'f Files>,
        dirty: &[TableFile],
    ) {
        let mut files = parts.flat_map(|part| &part.files).map(|it| &it.file).peekable();
        if files.peek().is_some() && !dirty.is_empty() {
            self.add(purpose, StageKind::Strike, self.kept(files), nothing()).dirty = dirty.into();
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
        let (sources, dirty, wanted) = (Sides { left, right }, Vec::new(), Vec::new());
        self.stages.push_mut(Stage { purpose, kind, sources, dirty, wanted })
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

    fn kept<'l>(&self, files: impl IntoIterator<Item = &'l Location>) -> StageInput {
        let find = |it| self.base?.file(it).cloned();
        StageInput::Base(
            files.into_iter().map(|it| find(it).expect("the course checked it")).collect(),
        )
    }
}

fn nothing() -> StageInput {
    StageInput::Base(Vec::new())
}

fn rows(files: &[TableFile]) -> u64 {
    files.iter().map(|file| file.stats.rows).sum()
}
