//! Finds the rows of the big table's lost files in those that it has gained, so that their groups can stay.
//! `journal/old-rows-in-new-files.md` has the algebra.
//!
//! ```text
//! Print a sample --> Print the rest --> cancel equal sums --> Compare a sample --> Compare the rest
//! ```
//!
//! Only equal sums and comparisons are proof. Counts of rows and the prints' marks merely choose what to read,
//! and a sample that finds little ends the search.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{Contents, Print, Reason, RowChecksum, Side};
use serde::{Deserialize, Serialize};

use crate::grouping::{Present, Remains, Sorting};
use crate::{Base, Finished, Inputs, Purpose, cost, equal_sums};

/// Before it reads more of the big table than the first share, it tries about the second.
const UNTRIED_SHARE_MAX: f64 = 0.2;
const SAMPLE_SHARE: f64 = 0.04;
/// At least this part of a sample of gained files must have rows of lost ones.
const RELATED_PART_MIN: f64 = 0.25;
/// A file that has only some of the rows of lost ones may share no mark with them.
const PRINTED_LOTS_MIN: usize = 4;
/// How many rows a rewrite may have lost or gained to be worth comparing. A row that is added or dropped at
/// random is likely to have a popular key, but an erasure takes whole keys, and some from every file.
const GROWTH_MAX: f64 = 0.001;
const SHRINKAGE_MAX: f64 = 0.01;
const SHRINKAGE_OF_EACH_MAX: f64 = 0.1;
const ROWS_OF_SLACK: f64 = 8.0;
const MILLION: f64 = 1e6;

/// It is part of a course, which has no groups until it ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Recognition {
    pub sorting: Sorting,
    pub comparisons: Comparisons,
    /// What its present stage reads, or `None` once it has ended.
    pub reading: Option<Reading>,
    /// How many stages it has had before that one.
    round: u32,
    is_hopeless: bool,
}

/// Those whose classes are dirty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Comparisons {
    pub rounds: Vec<u32>,
    /// The greatest share of its rows that one has found in those classes.
    struck_millionths: u32,
    /// Whether some result may have a row of the big table twice. That row would pass for one that the files
    /// now have twice, so every class with several partners is dirty too.
    pub has_repeats: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Reading {
    /// Some gained files.
    Print(Vec<u32>),
    Compare(Vec<Revision>),
}

/// A guess that these gained files have taken the place of all that a group has lost.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub group: u32,
    gained: Vec<u32>,
}

impl Comparisons {
    pub fn struck(&self) -> f64 {
        f64::from(self.struck_millionths) / MILLION
    }
}

impl Revision {
    /// All files that the group would have.
    pub fn files<'a>(&'a self, sorting: &'a Sorting) -> impl Iterator<Item = u32> + 'a {
        let kept = sorting.groups[self.group as usize].kept.iter().map(|it| it.file);
        kept.chain(self.gained.iter().copied())
    }
}

impl Recognition {
    pub fn new(base: &Base, inputs: &Inputs) -> Recognition {
        let sorting = Sorting::new(&base.record.groups, base.record.big, inputs);
        Recognition { sorting, ..Recognition::default() }.with_reading(base, inputs)
    }

    /// That of its present stage.
    pub fn purpose(&self) -> Option<Purpose> {
        Some(match self.reading.as_ref()? {
            Reading::Print(_) => Purpose::Print(self.round),
            Reading::Compare(_) => Purpose::Compare(self.round),
        })
    }

    /// What follows once that stage has ended.
    pub fn after(mut self, stage: &Finished, base: &Base, inputs: &Inputs) -> Result<Self, Reason> {
        let (prints, big) = (stage.prints(Side::Left), base.record.big);
        let is_first = self.round == 0;
        for Present { file, print } in &mut self.sorting.gained {
            *print = prints.get(file).copied().or(*print);
        }
        match self.reading.take().expect("it has a stage") {
            Reading::Print(files) if !files.iter().all(|it| prints.contains_key(it)) => {
                return Err(Reason::Mismatch);
            }
            Reading::Print(files) if is_first && !self.unprinted(big, inputs).is_empty() => {
                let marks = self.lost_marks();
                let is_related = |file: &u32| {
                    prints.get(file).is_some_and(|it| it.marks().any(|it| marks.contains_key(&it)))
                };
                let lots = lots(files.clone(), big, inputs).into_iter();
                let related =
                    inputs.share(big, lots.filter(|it| it.iter().any(is_related)).flatten());
                self.is_hopeless = related < RELATED_PART_MIN * inputs.share(big, files);
            }
            Reading::Print(_) => {}
            Reading::Compare(revisions) => self.note_comparison(&revisions, stage, base, inputs)?,
        }
        self.round += 1;
        Ok(self.with_reading(base, inputs))
    }

    fn with_reading(mut self, base: &Base, inputs: &Inputs) -> Recognition {
        let big = base.record.big;
        let all_bytes = inputs.bytes(big) as f64;
        let unprinted = self.unprinted(big, inputs);
        if !unprinted.is_empty() && !self.is_hopeless {
            let share = |it: &Vec<u32>| inputs.bytes_of(big, it.iter().copied()) as f64 / all_bytes;
            let lots = lots(unprinted, big, inputs);
            let files = sample(lots, PRINTED_LOTS_MIN, self.round > 0, share).concat();
            return Recognition { reading: Some(Reading::Print(files)), ..self };
        }
        self.cancel_equal_sums(big, inputs);
        let revisions = self.revisions(base, inputs);
        if !revisions.is_empty() && !self.is_hopeless {
            let share =
                |it: &Revision| inputs.bytes_of(big, it.files(&self.sorting)) as f64 / all_bytes;
            let revisions = sample(revisions, 1, !self.comparisons.rounds.is_empty(), share);
            self.reading = Some(Reading::Compare(revisions));
        }
        self
    }

    /// The gained files that have no print yet, in those partitions where one might cancel a lost file's.
    fn unprinted(&self, big: Side, inputs: &Inputs) -> Vec<u32> {
        let gained = self.gained_by_partition(big, inputs);
        let may_be_equal = |it: &&Remains| pair_by_rows(it, &gained).is_none();
        let lost = self.sorting.groups.iter().filter(may_be_equal).flat_map(|it| &it.lost);
        let partitions =
            BTreeSet::from_iter(lost.filter(|it| it.print.is_some()).map(|it| it.partition));
        let files = partitions.iter().filter_map(|it| gained.get(it)).flatten();
        files.filter(|(_, it)| it.print.is_none()).map(|&(file, _)| file).collect()
    }

    fn gained_by_partition(&self, big: Side, inputs: &Inputs) -> ByPartition {
        let mut gained = ByPartition::new();
        for &Present { file, print } in &self.sorting.gained {
            let contents = Contents { print, ..inputs.contents(big, file) };
            gained.entry(contents.partition).or_default().push((file, contents));
        }
        gained
    }

    /// The marks of all lost files, each with its group.
    fn lost_marks(&self) -> BTreeMap<u64, u32> {
        let groups = self.sorting.groups.iter().zip(0..);
        let lost = groups.flat_map(|(it, group)| it.lost.iter().map(move |lost| (lost, group)));
        lost.flat_map(|(it, group)| marks_of(it).map(move |mark| (mark, group))).collect()
    }

    /// Gained files take the place of lost ones that have the same rows. If those are of several groups, the
    /// groups become one.
    fn cancel_equal_sums(&mut self, big: Side, inputs: &Inputs) {
        let (marks, mut gained) = (self.lost_marks(), self.gained_by_partition(big, inputs));
        let Sorting { groups, gained: all_gained } = &mut self.sorting;
        let mut lost = BTreeMap::<u32, Vec<(usize, usize, u128)>>::new();
        for (group, remains) in groups.iter().enumerate() {
            for (at, Contents { partition, print, .. }) in remains.lost.iter().enumerate() {
                lost.entry(*partition).or_default().extend(print.map(|it| (group, at, it.sum())));
            }
        }
        let mut homes = Vec::from_iter(0..groups.len());
        let (mut found, mut taken) = (BTreeSet::new(), BTreeSet::new());
        for (partition, lost) in lost {
            let mut gained = gained.remove(&partition).unwrap_or_default();
            gained.retain(|(_, it)| it.print.is_some());
            // The files that are really new are then likely to be neighbours.
            gained.sort_by_key(|(_, it)| !marks_of(it).any(|it| marks.contains_key(&it)));
            let sums = Vec::from_iter(gained.iter().flat_map(|it| it.1.print).map(Print::sum));
            for (olds, news) in equal_sums::find(&Vec::from_iter(lost.iter().map(|it| it.2)), &sums)
            {
                let merged = BTreeSet::from_iter(olds.iter().map(|&at| homes[lost[at].0]));
                let home = *merged.first().expect("a match has a lost file");
                if merged.len() > 1 {
                    homes.iter_mut().filter(|it| merged.contains(it)).for_each(|it| *it = home);
                }
                found.extend(olds.iter().map(|&at| (lost[at].0, lost[at].1)));
                for (file, Contents { print, .. }) in news.iter().map(|&at| gained[at]) {
                    groups[home].kept.push(Present { file, print });
                    taken.insert(file);
                }
            }
        }
        all_gained.retain(|it| !taken.contains(&it.file));
        for (group, home) in homes.into_iter().enumerate() {
            let mut remains = std::mem::take(&mut groups[group]);
            let mut positions = 0..;
            remains
                .lost
                .retain(|_| positions.next().is_some_and(|at| !found.contains(&(group, at))));
            let Remains { files, kept, lost, is_revised } = &mut groups[home];
            files.absorb(remains.files);
            kept.extend(remains.kept);
            lost.extend(remains.lost);
            *is_revised |= remains.is_revised;
        }
    }

    /// Those that are worth a comparison. No gained file is in two.
    fn revisions(&self, base: &Base, inputs: &Inputs) -> Vec<Revision> {
        let (big, marks) = (base.record.big, self.lost_marks());
        let (gained, mut related) =
            (self.gained_by_partition(big, inputs), BTreeMap::<u32, Vec<_>>::new());
        for file @ (_, contents) in gained.values().flatten() {
            if let Some(&group) = marks_of(contents).find_map(|it| marks.get(&it)) {
                related.entry(group).or_default().push(*file);
            }
        }
        let (mut revisions, mut taken) = (Vec::new(), BTreeSet::new());
        for (remains, group) in
            self.sorting.groups.iter().zip(0..).filter(|it| !it.0.lost.is_empty())
        {
            let files = pair_by_rows(remains, &gained)
                .or_else(|| pair_by_marks(remains, related.get(&group)?));
            // Nothing lists the rows that a lookup has repeated.
            let are_repeats_known = has_no_repeats(remains, base) || base.record.lookups.is_empty();
            let is_comparable = are_repeats_known && base.has_all(&remains.files);
            if let Some(gained) =
                files.filter(|it| is_comparable && !it.iter().any(|it| taken.contains(it)))
            {
                taken.extend(gained.iter().copied());
                revisions.push(Revision { group, gained });
            }
        }
        if revisions.is_empty() || base.may_give_back() { revisions } else { Vec::new() }
    }

    /// Accepts the revisions, unless it is cheaper to join their groups again than to redo those classes in all.
    fn note_comparison(
        &mut self,
        revisions: &[Revision],
        stage: &Finished,
        base: &Base,
        inputs: &Inputs,
    ) -> Result<(), Reason> {
        let compared = Side::BOTH.map(|side| {
            let mut sums = BTreeMap::<_, RowChecksum>::new();
            stage
                .totals(side)
                .for_each(|(split, it)| *sums.entry(split.number).or_default() += it.kept);
            move |group| sums.get(&Some(group)).copied().unwrap_or_default()
        });
        let ([of_files, of_result], groups) = (compared, &self.sorting.groups);
        // A row of the result that was not compared could stay though its file has lost it.
        if revisions.iter().any(|it| of_result(it.group) != groups[it.group as usize].files.live) {
            return Err(Reason::Mismatch);
        }
        let live: u64 = revisions.iter().map(|it| of_result(it.group).rows).sum();
        let struck: u64 = stage.ledger.segments().map(|it| it.segment.classes.rows).sum();
        let struck = (struck as f64 / live.max(1) as f64).max(self.comparisons.struck());
        let share = |revisions: &[Revision]| {
            inputs.share(base.record.big, revisions.iter().flat_map(|it| it.files(&self.sorting)))
        };
        let (done, all) = (share(revisions), share(&self.revisions(base, inputs)));
        let redoing = cost::REDO * (struck - self.comparisons.struck());
        self.is_hopeless = redoing + cost::COMPARE * (all - done) > cost::JOIN * all;
        if self.is_hopeless {
            return Ok(());
        }

        self.comparisons.rounds.push(self.round);
        self.comparisons.struck_millionths = (struck.min(1.0) * MILLION) as u32;
        let Sorting { groups, gained } = &mut self.sorting;
        let mut others = BTreeMap::from_iter(gained.iter().map(|&it| (it.file, it)));
        for Revision { group, gained } in revisions {
            let remains = &mut groups[*group as usize];
            remains.kept.extend(gained.iter().map(|it| others.remove(it).expect("it is in one")));
            remains.lost.clear();
            let has_repeats = !has_no_repeats(remains, base);
            self.comparisons.has_repeats |= has_repeats;
            remains.is_revised = stage.table.rows() > 0 || has_repeats;
            remains.files.joined_rows = of_files(*group).rows;
        }
        *gained = others.into_values().collect();
        Ok(())
    }
}

/// The gained files of each partition, by their positions.
type ByPartition = BTreeMap<u32, Vec<(u32, Contents)>>;

fn marks_of(file: &Contents) -> impl Iterator<Item = u64> {
    file.print.into_iter().flat_map(Print::marks)
}

/// Whether the group's result has no row of the big table more than once.
fn has_no_repeats(Remains { files, .. }: &Remains, base: &Base) -> bool {
    let keeps_all = base.record.spec.how.keeps_unmatched(base.record.big);
    if keeps_all { files.is_one_to_one() } else { !files.may_be_uneven }
}

fn is_near(rows: u64, earlier_rows: u64, shrinkage_max: f64) -> bool {
    let (growth, earlier) = (rows as f64 - earlier_rows as f64, earlier_rows as f64);
    (-shrinkage_max * earlier - ROWS_OF_SLACK..=GROWTH_MAX * earlier + ROWS_OF_SLACK)
        .contains(&growth)
}

/// For each lost file, a gained one of its partition with nearly as many rows. It is `None` if they have
/// exactly as many in all, and so may be equal.
fn pair_by_rows(remains: &Remains, gained: &ByPartition) -> Option<Vec<u32>> {
    let mut unpaired = BTreeMap::new();
    let (mut files, mut growth) = (Vec::new(), 0);
    for lost in &remains.lost {
        let all = gained.get(&lost.partition).filter(|_| lost.partition != 0)?;
        let by_rows = || BTreeSet::from_iter(all.iter().map(|(file, it)| (it.rows, *file)));
        let unpaired = unpaired.entry(lost.partition).or_insert_with(by_rows);
        let (below, above) = (unpaired.range(..(lost.rows, 0)), unpaired.range((lost.rows, 0)..));
        let nearest = below.rev().take(1).chain(above.take(1)).copied();
        let nearest = nearest.filter(|it| is_near(it.0, lost.rows, SHRINKAGE_OF_EACH_MAX));
        let (rows, file) = nearest.min_by_key(|it| it.0.abs_diff(lost.rows))?;
        unpaired.remove(&(rows, file));
        growth += i128::from(rows) - i128::from(lost.rows);
        files.push(file);
    }
    (growth != 0).then_some(files)
}

/// The gained files that share a mark with the group's lost ones, if they have nearly as many rows.
fn pair_by_marks(remains: &Remains, related: &[(u32, Contents)]) -> Option<Vec<u32>> {
    let marks = BTreeSet::from_iter(related.iter().flat_map(|(_, it)| marks_of(it)));
    let are_all_found = remains.lost.iter().all(|it| marks_of(it).any(|it| marks.contains(&it)));
    let shrinkage_max = if are_all_found { SHRINKAGE_OF_EACH_MAX } else { SHRINKAGE_MAX };
    let rows = related.iter().map(|(_, it)| it.rows).sum();
    is_near(rows, remains.lost.iter().map(|it| it.rows).sum(), shrinkage_max)
        .then(|| related.iter().map(|&(file, _)| file).collect())
}

/// The files of each partition, and each other file alone. Those of one partition must be neighbours in `files`.
fn lots(files: Vec<u32>, big: Side, inputs: &Inputs) -> Vec<Vec<u32>> {
    let partition = |&file: &u32| inputs.contents(big, file).partition;
    let lots = files.chunk_by(|one, next| partition(one) != 0 && partition(one) == partition(next));
    lots.map(Vec::from).collect()
}

/// What to read next: all of the `items`, or some from all over if that would be much and none `is_tried`.
fn sample<T: Clone>(
    items: Vec<T>,
    count_min: usize,
    is_tried: bool,
    share: impl Fn(&T) -> f64,
) -> Vec<T> {
    let small = Vec::from_iter(items.iter().filter(|it| share(it) < UNTRIED_SHARE_MAX));
    if is_tried || small.is_empty() || items.iter().map(&share).sum::<f64>() <= UNTRIED_SHARE_MAX {
        return items;
    }
    let step = (small.iter().map(|it| share(it)).sum::<f64>() / SAMPLE_SHARE) as usize;
    let step = step.min(small.len() / count_min).max(1);
    small.into_iter().skip(step / 2).step_by(step).cloned().collect()
}
