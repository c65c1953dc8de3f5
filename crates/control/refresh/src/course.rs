//! Compares the tables with what the result remembers, and chooses what to join again.

use lazyjoin_model::{
    Files, JoinRequest, JoinSpec, Location, Reason, Record, RefreshKind, Refreshed, Side, Sides,
    Table, TableFile,
};
use serde::{Deserialize, Serialize};

use crate::grouping::{Placed, Sorting};
use crate::maps::Mapping;
use crate::recognition::{Comparisons, Recognition};
use crate::waste::Candidate;
use crate::{Base, Inputs, Purpose, RELEASE, Stages, assembly, cost, lookups, maps, waste};

/// The small table may grow by this power of two before its classes are too short.
const GROWTH_BITS_MAX: u8 = 4;
const GROUPS_MAX: usize = 1000;
/// Finding all lone rows again reads only the big table's keys. As a share of a full join:
const LONE_COST: f64 = 0.25;
/// Maps are dear to make, so they are given up only once a worker could hold so many times the dirty classes.
const SPARE_ROOM_MIN: u64 = 4;

/// What one refresh is to do. It is logged, so that every leader runs the same stages.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Course {
    /// Present if nothing of the base is kept.
    pub full: Option<Reason>,
    /// The new record, before any stage has struck or added rows.
    pub record: Record,
    /// The files of the big table, in order.
    pub members: Vec<Member>,
    /// The result's files of the groups that have lost a file of the big table, if the join has lone rows.
    pub(crate) dropped: Vec<Location>,
    pub(crate) renews_index: bool,
    pub(crate) renews_lone_rows: bool,
    /// How many classes are dirty. It is `None` until all stages that find some have ended.
    pub(crate) dirty: Option<u64>,
    pub(crate) lost_groups: u32,
    /// See [`Base::set_max`].
    pub(crate) set_max: u64,
    /// Present if the groups' dirty rows are found through maps and lists.
    #[serde(default)]
    pub(crate) mapping: Option<Mapping>,
    /// Whether the groups that [can](Files::is_one_to_one) give back their own dirty rows.
    #[serde(default)]
    pub takes_from_result: bool,
    /// Whether it follows a course that has lost a file. The next loss makes the refresh full.
    #[serde(default)]
    pub is_second_try: bool,
    /// Present while the rows of lost files are looked for. The course has no groups or members until then.
    #[serde(default)]
    pub(crate) recognition: Option<Recognition>,
    #[serde(default)]
    pub(crate) comparisons: Comparisons,
    /// The groups whose files differ from their result in the classes of those comparisons.
    #[serde(default)]
    pub(crate) revised: Vec<u32>,
    /// How many of the big table's files have other names or bytes than last night, but are not joined as new.
    #[serde(default)]
    pub(crate) recognized: u32,
    /// Whether the small table has the same files and filter, and so needs no tally.
    #[serde(default)]
    pub(crate) is_small_same: bool,
    /// The lookups that are to be tallied, and after that those that get a new index.
    #[serde(default)]
    pub(crate) lookups: Vec<u32>,
    /// Those of them whose changed keys are looked for in the rows of the big table and of the result.
    #[serde(default)]
    pub(crate) tested_lookups: Vec<u32>,
}

/// A file of the big table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// Its position in the table.
    pub file: u32,
    pub group: u32,
    pub part: JoinedRows,
}

/// Which rows of a file are joined, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename = "Part")] // The shapes of stored formats have that name.
pub enum JoinedRows {
    /// Those with dirty keys. The result has the others.
    Dirty,
    /// All, because the file is new, or its group has lost another.
    New,
    /// All, because the result's files that have them are wasteful or out of reach.
    Again,
}

impl Course {
    pub fn new(base: &Result<Base, Reason>, inputs: &Inputs) -> Course {
        if !inputs.is_refreshable_in_part {
            return Course::in_full(Reason::Query, inputs);
        }
        let base = base.as_ref().map_err(|&reason| reason);
        let course = base.and_then(|base| Course::incremental(base, inputs));
        course.unwrap_or_else(|reason| Course::in_full(reason, inputs))
    }

    /// What follows once this course has lost some file, which is out of the `base`'s reach if it is one of its
    /// own. Then only its group is joined again, or its map made again.
    pub fn after_loss(&self, base: &Result<Base, Reason>, inputs: &Inputs) -> Course {
        let may_try = self.full.is_none() && !self.is_second_try;
        match may_try.then(|| Course::new(base, inputs)).filter(|it| it.full.is_none()) {
            Some(course) => Course { is_second_try: true, ..course },
            None => Course::in_full(Reason::Damaged, inputs),
        }
    }

    /// Whether the stages that have run under the `earlier` course are void under this one.
    pub fn starts_over(&self, earlier: Option<&Course>) -> bool {
        self.full.is_some() || (self.is_second_try && earlier.is_some_and(|it| !it.is_second_try))
    }

    pub fn in_full(reason: Reason, inputs: &Inputs) -> Course {
        let big = inputs.big();
        // No join has this spec, so none builds on the result of any other query.
        let (mut spec, mut placed, mut lookup_indexes) =
            (JoinSpec::new(Vec::new(), inputs.spec.how), Placed::default(), Vec::new());
        if inputs.is_refreshable_in_part {
            placed = Sorting::new(&[], big, inputs).place(big, inputs);
            (spec, lookup_indexes) = (inputs.spec.clone(), lookups::empty_indexes(inputs));
        }
        let count = lookup_indexes.len();
        let record = Record {
            release: RELEASE.into(),
            spec,
            schemas: inputs.schemas(),
            big,
            classes: inputs.classes(big.other()),
            small: inputs.digest(big.other()),
            index: Vec::new(),
            index_middles: Vec::new(),
            index_sum: 0,
            groups: placed.groups,
            lone: Files::default(),
            lookups: inputs.lookup_digests().take(count).collect(),
            maps: Vec::new(),
            lookup_indexes,
        };
        Course {
            full: Some(reason),
            members: placed.members,
            renews_index: inputs.is_refreshable_in_part,
            renews_lone_rows: true,
            dirty: Some(0),
            lookups: (0..count as u32).collect(),
            ..Course::towards(record)
        }
    }

    /// One that has found nothing to do so far.
    fn towards(record: Record) -> Course {
        Course {
            full: None,
            record,
            members: Vec::new(),
            dropped: Vec::new(),
            renews_index: false,
            renews_lone_rows: false,
            dirty: None,
            lost_groups: 0,
            set_max: 0,
            mapping: None,
            takes_from_result: false,
            is_second_try: false,
            recognition: None,
            comparisons: Comparisons::default(),
            revised: Vec::new(),
            recognized: 0,
            is_small_same: false,
            lookups: Vec::new(),
            tested_lookups: Vec::new(),
        }
    }

    fn incremental(base: &Base, inputs: &Inputs) -> Result<Course, Reason> {
        check_basis(base, inputs)?;
        let (old, small) = (base.record, base.record.big.other());
        let record = Record {
            spec: inputs.spec.clone(),
            small: inputs.digest(small),
            groups: Vec::new(),
            lookups: inputs.lookup_digests().collect(),
            ..old.clone()
        };
        let course = Course {
            set_max: base.set_max,
            is_small_same: record.small == old.small && inputs.is_proved(small),
            lookups: lookups::changed(old, inputs),
            ..Course::towards(record)
        };
        course.with(Recognition::new(base, inputs), base, inputs, &Stages(Vec::new()))
    }

    /// The course that follows from the stages that have ended, unless it still waits for one. It must not know
    /// its dirty classes yet.
    pub(crate) fn advanced(
        &self,
        base: &Base,
        inputs: &Inputs,
        finished: &Stages,
    ) -> Result<Option<Course>, Reason> {
        if let Some(recognition) = &self.recognition {
            let stage = recognition.purpose().and_then(|it| finished.get(it));
            let after = |stage| {
                self.clone().with(
                    recognition.clone().after(stage, base, inputs)?,
                    base,
                    inputs,
                    finished,
                )
            };
            return stage.map(after).transpose();
        }
        self.check_lookups(inputs, finished)?;
        let is_known = self.tallies(inputs, finished).iter().all(|&it| finished.get(it).is_some());
        is_known.then(|| self.clone().tallied(base, inputs, finished)).transpose()
    }

    /// The stages that must end before the dirty classes are known.
    pub(crate) fn tallies(&self, inputs: &Inputs, finished: &Stages) -> Vec<Purpose> {
        let mut purposes = Vec::from_iter(self.lookups.iter().map(|&it| Purpose::LookupTally(it)));
        let are_known = purposes.iter().all(|&it| finished.get(it).is_some());
        let has_users = are_known && !self.lookups_of_small(inputs, finished).is_empty();
        purposes.extend(has_users.then_some(Purpose::Users));
        purposes.extend(self.comparisons.has_repeats.then_some(Purpose::Repeated));
        purposes.extend((!self.is_small_same).then_some(Purpose::Tally));
        purposes
    }

    /// The stages whose files are the dirty set.
    pub(crate) fn dirty_purposes(&self) -> Vec<Purpose> {
        let compared = self.comparisons.rounds.iter().map(|&it| Purpose::Compare(it));
        let tested = self.tested_lookups.iter().map(|&it| Purpose::LookupTally(it));
        let repeated = self.comparisons.has_repeats.then_some(Purpose::Repeated);
        [Purpose::Tally, Purpose::Users]
            .into_iter()
            .chain(compared)
            .chain(repeated)
            .chain(tested)
            .collect()
    }

    /// Puts the files in groups, once the recognition has ended.
    fn with(
        mut self,
        recognition: Recognition,
        base: &Base,
        inputs: &Inputs,
        finished: &Stages,
    ) -> Result<Course, Reason> {
        if recognition.reading.is_some() {
            return Ok(Course { recognition: Some(recognition), ..self });
        }
        let Record { spec, big, maps, .. } = base.record;
        let Placed { groups, members, revised, dropped: lost } =
            recognition.sorting.place(*big, inputs);
        (self.record.groups, self.members, self.revised) = (groups, members, revised);
        (self.recognition, self.comparisons) = (None, recognition.comparisons);
        if !finished.0.is_empty() {
            let gained = Sorting::new(&base.record.groups, *big, inputs).gained;
            let is_gained = |file| gained.binary_search_by_key(&file, |it| it.file).is_ok();
            let kept = self.members.iter().filter(|it| it.part == JoinedRows::Dirty);
            self.recognized = kept.filter(|it| is_gained(it.file)).count() as u32;
        }
        self.lost_groups = lost.len() as u32;
        self.takes_from_result = is_better_source(base, inputs);
        if spec.how.emits_alone(big.other()) && !lost.is_empty() {
            // A row may have lost its last partner. Only the result still has the keys of those.
            if !spec.how.emits_pairs() || !spec.steps.keeps_every_row() {
                return Err(Reason::KeysLost);
            }
            self.dropped = lost.iter().flat_map(|it| &it.files).map(|it| it.file.clone()).collect();
        }
        let mut are_gone = Vec::from_iter(self.record.parts().map(|it| !base.has_all(it)));
        *are_gone.last_mut().expect("the lone rows come last") |=
            !self.dropped.is_empty() && !lost.iter().all(|it| base.has_all(it));
        self.join_again(&are_gone);
        maps::prune(&mut self.record, base, inputs);

        let kept = self.shares(inputs).iter().sum::<f64>();
        if cost::of_night(kept, 0.0) > 1.0 && !self.members.is_empty() {
            Err(self.reason_for_whole_files(inputs))
        } else if self.record.groups.len() > GROUPS_MAX {
            Err(Reason::Fragmented)
        } else if self.tallies(inputs, finished).is_empty() {
            self.tallied(base, inputs, finished)
        } else {
            // Tonight is likely to be as last night was, and maps need not wait for the tally.
            let may_test = self.lookups.iter().any(|&it| self.users_of(it, inputs) == Some(*big));
            self.mapping =
                (!maps.is_empty() && !may_test).then(|| Mapping::new(&self, base, inputs));
            Ok(self)
        }
    }

    /// Completes the course, now that the dirty classes are known.
    fn tallied(
        mut self,
        base: &Base,
        inputs: &Inputs,
        finished: &Stages,
    ) -> Result<Course, Reason> {
        if let Some(tally) = finished.get(Purpose::Tally) {
            assembly::check_tally(&self, tally)?;
        }
        let (lookup, of_tested) = self.note_lookups(inputs, finished);
        let rows = |purposes: &[Purpose]| -> u64 {
            purposes.iter().filter_map(|&it| finished.get(it)).map(|it| it.table.rows()).sum()
        };
        let index = || base.record.index.iter().filter_map(|it| base.file(it));
        let index_rows: u64 = index().map(|file| file.stats.rows).sum();
        let of_keys = |count: u64| count as f64 / index_rows.max(count).max(1) as f64;
        let (changed, users) = (rows(&[Purpose::Tally]), rows(&[Purpose::Users]));
        let (of_lookups, compared) = (of_tested + of_keys(users), self.comparisons.struck());
        let struck = (of_keys(changed) + of_lookups + compared).min(1.0);

        // A full join would have to tally the small table again.
        let (big, shares) = (self.record.big, self.shares(inputs));
        let tally_cost =
            cost::TALLY * inputs.bytes(big.other()) as f64 / inputs.bytes(big).max(1) as f64;
        let kept = shares.iter().sum();
        if struck > 0.0 && cost::of_night(kept, struck) > 1.0 + tally_cost {
            return Err(match lookup {
                _ if 1.0 - kept > kept * struck => self.reason_for_whole_files(inputs),
                Some((nth, _)) if of_lookups > of_keys(changed).max(compared) => {
                    Reason::MostOfLookup(nth)
                }
                _ if compared > of_keys(changed) => Reason::MostFiles,
                _ => Reason::MostKeys,
            });
        }
        let dirty = rows(&self.dirty_purposes());
        self.dirty = Some(dirty);
        if !self.is_idle() {
            let costs = shares.iter().copied().chain([LONE_COST]);
            let candidates =
                self.record.parts().zip(costs).map(|(files, cost)| Candidate { files, cost });
            let candidates = Vec::from_iter(candidates);
            self.join_again(&waste::choose(&candidates, struck, kept, base));
            self.renews_index = changed > 0 && is_stale(index(), changed, inputs.rows(big.other()));
        }
        if dirty > self.set_max && self.mapping.is_none() {
            if let Some(&nth) = self.tested_lookups.first() {
                return Err(Reason::LookupAmongManyKeys(nth));
            }
            self.mapping = Some(Mapping::new(&self, base, inputs));
        }
        Ok(self)
    }

    /// Why so many files are to be joined whole. None may be chosen for compaction yet.
    fn reason_for_whole_files(&self, inputs: &Inputs) -> Reason {
        let renewed = self.members.iter().filter(|it| it.part == JoinedRows::Again);
        let is_mending = inputs.share(self.record.big, renewed.map(|it| it.file)) > 0.5;
        if is_mending { Reason::Damaged } else { Reason::MostFiles }
    }

    /// Whether the next refresh may well need maps, if this one has some.
    pub(crate) fn keeps_maps(&self) -> bool {
        self.dirty.is_none_or(|dirty| dirty == 0 || dirty > self.set_max / SPARE_ROOM_MIN)
    }

    /// Whether the group's dirty rows come from its own files, and not from those of the big table.
    pub(crate) fn gives_back(&self, group: u32) -> bool {
        self.takes_from_result
            && self.record.groups[group as usize].files.is_one_to_one()
            && self.revised.binary_search(&group).is_err()
    }

    /// The files of the big table from which dirty rows are taken, if there are any.
    pub(crate) fn sieved_members(&self) -> impl Iterator<Item = &Member> {
        let is_sieved = |it: &&Member| it.part == JoinedRows::Dirty && !self.gives_back(it.group);
        self.members.iter().filter(|_| self.has_rows()).filter(is_sieved)
    }

    /// The files of all groups in the record's order, each with its group.
    pub(crate) fn group_files(&self) -> impl Iterator<Item = (&Location, u32)> {
        let groups = self.record.groups.iter().zip(0..);
        groups.flat_map(|(group, at)| group.files.files.iter().map(move |it| (&it.file, at)))
    }

    /// Whether the groups have any files. Those of a semi or anti join with the small table on the left do not.
    pub(crate) fn has_rows(&self) -> bool {
        self.record.spec.how.emits_pairs() || self.record.big == Side::Left
    }

    /// Gives up the result's files of those [parts](Record::parts) that are `chosen`.
    fn join_again(&mut self, chosen: &[bool]) {
        for (group, _) in self.record.groups.iter_mut().zip(chosen).filter(|it| *it.1) {
            group.files = Files::default();
        }
        for member in &mut self.members {
            if member.part == JoinedRows::Dirty && chosen[member.group as usize] {
                member.part = JoinedRows::Again;
            }
        }
        self.renews_lone_rows |= chosen[self.record.groups.len()];
    }

    /// For each group, the share of the big table that it has and that is not joined whole.
    fn shares(&self, inputs: &Inputs) -> Vec<f64> {
        let (big, mut shares) = (self.record.big, vec![0.0; self.record.groups.len()]);
        let total = inputs.bytes(big) as f64;
        for member in self.members.iter().filter(|it| it.part == JoinedRows::Dirty) {
            shares[member.group as usize] +=
                inputs.file(big, member.file).stats.bytes as f64 / total;
        }
        shares
    }

    /// Whether the base is right as it is.
    pub(crate) fn is_idle(&self) -> bool {
        !self.renews_lone_rows
            && (self.dirty, self.lost_groups) == (Some(0), 0)
            && self.members.iter().all(|it| it.part == JoinedRows::Dirty)
    }

    pub fn describe(&self, base: &Result<Base, Reason>, join: &JoinRequest) -> Refreshed {
        let big = base.as_ref().map_or(self.record.big, |it| it.record.big);
        let (kind, reason) = match (self.full, base) {
            (Some(reason), _) => (RefreshKind::Full, reason.with_table(join, big)),
            (_, Ok(base)) if self.is_idle() && base.may_stay() => {
                (RefreshKind::Unchanged(base.table.job), "no row of the join has changed".into())
            }
            _ => (RefreshKind::Incremental, self.changes()),
        };
        Refreshed { kind, reason }
    }

    fn changes(&self) -> String {
        let (big, small) = (self.record.big, self.record.big.other());
        if self.recognition.is_some() {
            return format!(
                "it will be full unless the {big} table's new files have the rows of those that it has lost, or are few"
            );
        }
        let count = |part| self.members.iter().filter(|it| it.part == part).count();
        let (new, again, all) =
            (count(JoinedRows::New), count(JoinedRows::Again), self.members.len());
        let mut text = format!("{new} of the {big} table's {all} files to join as new");
        if again > 0 {
            text += &format!(", and {again} to compact or mend the result");
        }
        if self.recognized > 0 {
            text += &format!(", and {} that have old rows", self.recognized);
        }
        let given = self
            .members
            .iter()
            .filter(|it| it.part == JoinedRows::Dirty && self.gives_back(it.group));
        if let given @ 1.. = given.count() {
            text += &format!(", and {given} whose rows the result gives back");
        }
        if self.dirty.is_some() && !self.lookups.is_empty() {
            text += "; rows of a lookup's table have changed";
        }
        let small = match self.dirty_purposes().len() > 2 {
            true => String::new(),
            false => format!(" in the {small} table"),
        };
        text + &match self.dirty {
            Some(keys) if self.mapping.is_some() => {
                format!("; changed keys{small}: {keys}, found through maps")
            }
            Some(keys) => format!("; changed keys{small}: {keys}"),
            None => format!("; it will be full if most keys{small} have changed"),
        }
    }
}

/// Whether dirty rows should come from the result, in those groups that have each row once.
fn is_better_source(base: &Base, inputs: &Inputs) -> bool {
    let is_far = |table: &Table| {
        table
            .files
            .iter()
            .any(|it| matches!(&it.location, Location::Object(it) if !it.is_in_file_system()))
    };
    base.record.groups.iter().any(|group| group.files.is_one_to_one())
        && (!is_far(base.table) || is_far(inputs.tables[base.record.big]))
        && base.may_give_back()
}

/// Fails unless the base was made by the same join of earlier versions of such tables.
fn check_basis(base: &Base, inputs: &Inputs) -> Result<(), Reason> {
    let (old, big, small) = (base.record, base.record.big, base.record.big.other());
    // Another filter on the small table only changes some of its rows.
    let unfiltered = |spec: &JoinSpec| JoinSpec { predicates: Sides::default(), ..spec.clone() };
    let schemas = inputs.schemas();
    if old.release != RELEASE {
        return Err(Reason::OtherRelease);
    }
    // The record of a query that cannot be refreshed in part has no keys.
    if (!old.has_classes() && unfiltered(&old.spec) != unfiltered(inputs.spec))
        || old.spec.steps.lookups().count() != inputs.spec.steps.lookups().count()
    {
        return Err(Reason::OtherPlan);
    }
    // Other columns make another join of the same `SELECT *`, so they come first.
    if let Some(side) = Side::BOTH.into_iter().find(|&it| schemas[it] != old.schemas[it]) {
        return Err(Reason::SchemaChanged(side));
    }
    lookups::check_schemas(old, inputs)?;
    if unfiltered(&old.spec) != unfiltered(inputs.spec) {
        Err(Reason::QueryChanged)
    } else if old.spec.predicates[big] != inputs.spec.predicates[big] {
        Err(Reason::FilterChanged)
    } else if inputs.bytes(small) > 2 * inputs.bytes(big) {
        Err(Reason::Outgrown)
    } else if inputs.classes(small).bits > old.classes.bits + GROWTH_BITS_MAX {
        Err(Reason::ManyMoreKeys)
    } else if !inputs.is_proved(big) {
        Err(Reason::Unproved(big))
    } else if !old.indexes().all(|it| base.has(it)) {
        Err(Reason::Damaged)
    } else {
        Ok(())
    }
}

/// Whether the differences that refreshes have appended to the index make it much larger than a new one.
fn is_stale<'a>(
    index: impl Iterator<Item = &'a TableFile>,
    added_rows: u64,
    keys_max: u64,
) -> bool {
    /// About what a file costs in bytes, however few rows it has, counted in rows.
    const FILE_ROWS: u64 = 100;
    let rows: u64 = index.map(|file| file.stats.rows + FILE_ROWS).sum();
    rows + added_rows > (keys_max + FILE_ROWS) * 3 / 2
}
