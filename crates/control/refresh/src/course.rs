//! Compares the tables with what the result remembers, and chooses what to join again.

use lazyjoin_model::{
    Files, JoinSpec, Location, Reason, Record, RefreshKind, Refreshed, Side, Table, TableFile,
};
use serde::{Deserialize, Serialize};

use crate::maps::Mapping;
use crate::waste::Candidate;
use crate::{Base, Inputs, RELEASE, grouping, maps, waste};

/// A refresh that would join more of the big table's rows than this joins them all.
const SHARE_MAX: f64 = 0.6;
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
    /// How many classes the tally has found dirty. It is `None` while one is due.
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
        let (big, mut groups, mut members) = (inputs.big(), Vec::new(), Vec::new());
        // No join has this spec, so none builds on the result of any other query.
        let mut spec = JoinSpec::new(Vec::new(), inputs.spec.how);
        if inputs.is_refreshable_in_part {
            grouping::place_others(&mut groups, &mut members, big, inputs);
            spec = inputs.spec.clone();
        }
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
            groups,
            lone: Files::default(),
            lookups: inputs.lookup_digests().unwrap_or_default(),
            maps: Vec::new(),
        };
        Course {
            full: Some(reason),
            record,
            members,
            dropped: Vec::new(),
            renews_index: inputs.is_refreshable_in_part,
            renews_lone_rows: true,
            dirty: Some(0),
            lost_groups: 0,
            set_max: 0,
            mapping: None,
            takes_from_result: false,
            is_second_try: false,
        }
    }

    fn incremental(base: &Base, inputs: &Inputs) -> Result<Course, Reason> {
        check_basis(base, inputs)?;
        let (old, big, small) = (base.record, base.record.big, base.record.big.other());
        let (mut groups, mut members, mut lost) = (Vec::new(), Vec::new(), Vec::new());
        for (group, files) in old.groups.iter().zip(grouping::find(&old.groups, big, inputs)) {
            let Some(files) = files else {
                lost.push(&group.files);
                continue;
            };
            let member =
                |file| Member { file, group: groups.len() as u32, part: JoinedRows::Dirty };
            members.extend(files.into_iter().map(member));
            groups.push(group.clone());
        }
        grouping::place_others(&mut groups, &mut members, big, inputs);
        let record = Record {
            spec: inputs.spec.clone(),
            small: inputs.digest(small),
            groups,
            ..old.clone()
        };
        let mut course = Course {
            full: None,
            record,
            members,
            dropped: Vec::new(),
            renews_index: false,
            renews_lone_rows: false,
            dirty: None,
            lost_groups: lost.len() as u32,
            set_max: base.set_max,
            mapping: None,
            takes_from_result: is_better_source(base, inputs),
            is_second_try: false,
        };
        if old.spec.how.emits_alone(small) && !lost.is_empty() {
            // A row may have lost its last partner. Only the result still has the keys of those.
            if !old.spec.how.emits_pairs() || !old.spec.steps.keeps_every_row() {
                return Err(Reason::KeysLost);
            }
            course.dropped =
                lost.iter().flat_map(|it| &it.files).map(|it| it.file.clone()).collect();
        }
        let mut are_gone = Vec::from_iter(course.record.parts().map(|it| !base.has_all(it)));
        *are_gone.last_mut().expect("the lone rows come last") |=
            !course.dropped.is_empty() && !lost.iter().all(|it| base.has_all(it));
        course.join_again(&are_gone);
        maps::prune(&mut course.record, base, inputs);

        if course.shares(inputs).iter().sum::<f64>() < 1.0 - SHARE_MAX && !course.members.is_empty()
        {
            Err(Reason::MostFiles)
        } else if course.record.groups.len() > GROUPS_MAX {
            Err(Reason::Fragmented)
        } else if course.record.small == old.small && inputs.is_proved(small) {
            course.tallied(0, base, inputs)
        } else {
            // Tonight is likely to be as last night was, and maps need not wait for the tally.
            course.mapping = (!old.maps.is_empty()).then(|| Mapping::new(&course, base, inputs));
            Ok(course)
        }
    }

    /// Completes the course, now that so many classes are known to be dirty.
    pub(crate) fn tallied(
        mut self,
        dirty: u64,
        base: &Base,
        inputs: &Inputs,
    ) -> Result<Course, Reason> {
        let index = || base.record.index.iter().filter_map(|it| base.file(it));
        let index_rows: u64 = index().map(|file| file.stats.rows).sum();
        let struck = dirty as f64 / index_rows.max(dirty).max(1) as f64;
        if struck > SHARE_MAX {
            return Err(Reason::MostKeys);
        }
        self.dirty = Some(dirty);
        if !self.is_idle() {
            let shares = self.shares(inputs);
            let costs = shares.iter().copied().chain([LONE_COST]);
            let candidates =
                self.record.parts().zip(costs).map(|(files, cost)| Candidate { files, cost });
            let candidates = Vec::from_iter(candidates);
            self.join_again(&waste::choose(&candidates, struck, shares.iter().sum(), base));
            self.renews_index =
                dirty > 0 && is_stale(index(), dirty, inputs.rows(self.record.big.other()));
        }
        if dirty > self.set_max && self.mapping.is_none() {
            self.mapping = Some(Mapping::new(&self, base, inputs));
        }
        match &self.mapping {
            Some(mapping) if mapping.is_too_slow(&self, struck, inputs) => Err(Reason::MostKeys),
            _ => Ok(self),
        }
    }

    /// Whether the next refresh may well need maps, if this one has some.
    pub(crate) fn keeps_maps(&self) -> bool {
        self.dirty.is_none_or(|dirty| dirty == 0 || dirty > self.set_max / SPARE_ROOM_MIN)
    }

    /// Whether the group's dirty rows come from its own files, and not from those of the big table.
    pub(crate) fn gives_back(&self, group: u32) -> bool {
        self.takes_from_result && self.record.groups[group as usize].files.is_one_to_one()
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

    pub fn describe(&self, base: &Result<Base, Reason>) -> Refreshed {
        let (kind, reason) = match (self.full, base) {
            (Some(reason), _) => (RefreshKind::Full, reason.to_string()),
            (_, Ok(base)) if self.is_idle() && base.may_stay() => {
                (RefreshKind::Unchanged(base.table.job), "no row of the join has changed".into())
            }
            _ => (RefreshKind::Incremental, self.changes()),
        };
        Refreshed { kind, reason }
    }

    fn changes(&self) -> String {
        let (big, small) = (self.record.big, self.record.big.other());
        let count = |part| self.members.iter().filter(|it| it.part == part).count();
        let (new, again, all) =
            (count(JoinedRows::New), count(JoinedRows::Again), self.members.len());
        let mut text = format!("{new} of the {big} table's {all} files to join as new");
        if again > 0 {
            text += &format!(", and {again} to compact or mend the result");
        }
        let given = self
            .members
            .iter()
            .filter(|it| it.part == JoinedRows::Dirty && self.gives_back(it.group));
        if let given @ 1.. = given.count() {
            text += &format!(", and {given} whose rows the result gives back");
        }
        text + &match self.dirty {
            Some(keys) if self.mapping.is_some() => {
                format!("; changed keys in the {small} table: {keys}, found through maps")
            }
            Some(keys) => format!("; changed keys in the {small} table: {keys}"),
            None => format!("; it will be full if most keys of the {small} table have changed"),
        }
    }
}

/// Whether dirty rows should come from the result, in those groups that have each row once.
fn is_better_source(base: &Base, inputs: &Inputs) -> bool {
    let Record { spec, big, .. } = base.record;
    let is_far = |table: &Table| {
        table
            .files
            .iter()
            .any(|it| matches!(&it.location, Location::Object(it) if !it.is_in_file_system()))
    };
    spec.how.emits_pairs()
        && spec.steps.keeps_every_row()
        && base.record.groups.iter().any(|group| group.files.is_one_to_one())
        && (!is_far(base.table) || is_far(inputs.tables[*big]))
        && (base.gives_back_columns)()
}

/// Fails unless the base was made by the same join of earlier versions of such tables.
fn check_basis(base: &Base, inputs: &Inputs) -> Result<(), Reason> {
    let (old, big, small) = (base.record, base.record.big, base.record.big.other());
    // Another filter on the small table only changes some of its rows.
    let query = |spec: &JoinSpec| {
        let mut spec = spec.clone();
        spec.predicates[small] = None;
        spec
    };
    let schemas = inputs.schemas();
    if old.release != RELEASE {
        Err(Reason::OtherRelease)
    } else if query(&old.spec) != query(inputs.spec) {
        // The record of a query that cannot be refreshed in part has no keys.
        let is_other_plan = old.spec.on.is_empty()
            || old.spec.steps.lookups().count() != inputs.spec.steps.lookups().count();
        Err(if is_other_plan { Reason::OtherPlan } else { Reason::QueryChanged })
    } else if let Some(side) = Side::BOTH.into_iter().find(|&it| schemas[it] != old.schemas[it]) {
        Err(Reason::SchemaChanged(side))
    } else if inputs.lookup_digests().as_ref() != Some(&old.lookups) {
        Err(Reason::LookupChanged)
    } else if inputs.bytes(small) > 2 * inputs.bytes(big)
        || inputs.classes(small).bits > old.classes.bits + GROWTH_BITS_MAX
    {
        Err(Reason::Outgrown)
    } else if !inputs.is_proved(big) {
        Err(Reason::Unproved(big))
    } else if !old.index.iter().all(|it| base.has(it)) {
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
