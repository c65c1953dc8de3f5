//! Puts the stages' files and vectors into the new record, and checks that they fit the old one.
//!
//! Each stage's ledger has shown that the stage did what its plan says. These checks are about what lies
//! between the stages, and between one refresh and the next.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_ledger::StoredVector;
use lazyjoin_model::{
    Change, ClassMap, DeletionVector, Files, Reason, Record, ResultFile, RowChecksum, Side, Span,
    SplitId, StageTotals,
};

use crate::stages::lone_classes;
use crate::{Course, Finished, Purpose, Stages, lookups};

/// All of the course's stages must have ended.
pub fn assemble(course: &Course, finished: &Stages) -> Result<Change, Reason> {
    let mut record = course.record.clone();
    check_keys_listed(record.big, finished)?;
    if let Some(mapping) = &course.mapping {
        record.maps = mapping.maps(&course.record, finished);
        check_lists(&record.maps, record.big, finished)?;
    }
    if !course.keeps_maps() {
        record.maps.clear();
    }
    if lone_classes(course, finished).is_none() {
        record.lone = Files::default();
    }
    if let Some(strike) = finished.get(Purpose::Strike) {
        check_same_set(strike, finished.get(Purpose::Join))?;
        check_given_back(course, strike, finished.get(Purpose::Join))?;
        apply(strike, record.groups.iter_mut().map(|group| &mut group.files))?;
    }
    if let Some(strike) = finished.get(Purpose::LoneStrike) {
        check_same_set(strike, finished.get(Purpose::LoneJoin))?;
        apply(strike, [&mut record.lone])?;
    }
    for join in finished.0.iter().filter(|stage| stage.purpose.makes_rows()) {
        add_rows(join, &mut record)?;
    }
    if let Some(tally) = finished.get(Purpose::Index).or(finished.get(Purpose::Tally)) {
        add_to_index(tally, &mut record);
    }
    lookups::renew_indexes(&mut record, finished);
    if let Some(join) = finished.get(Purpose::Join) {
        add_prints(course, join, &mut record);
    }
    Ok(Change { record, is_incremental: course.full.is_none() })
}

/// An index that has lost rows would hide the keys that were deleted.
pub(crate) fn check_tally(course: &Course, tally: &Finished) -> Result<(), Reason> {
    require(tally.digest_sum(Side::Right) == course.record.index_sum)
}

/// If the small table is sieved, a file that is joined whole finds partners only for the keys that were listed.
fn check_keys_listed(big: Side, finished: &Stages) -> Result<(), Reason> {
    let Some(splits) = finished.get(Purpose::Join).map(|it| &it.plan.splits) else { return Ok(()) };
    let listings =
        [Purpose::Keys, Purpose::KeysAgain].into_iter().filter_map(|it| finished.get(it));
    let listed =
        BTreeSet::from_iter(listings.flat_map(|it| &it.plan.splits.left).map(|it| it.file));
    require(
        splits[big.other()].iter().all(|it| !it.only_dirty)
            || splits[big].iter().all(|it| it.only_dirty || listed.contains(&it.file)),
    )
}

/// Holds the maps and the lists against the keys that the files really have.
///
/// The entries that were searched must add up to the keys from which the maps were made, or a dirty row might
/// be in no list. And the rows that scans have found through their lists must add up to the entries in those.
fn check_lists(maps: &[ClassMap], big: Side, finished: &Stages) -> Result<(), Reason> {
    let scans =
        |purpose, side| finished.get(purpose).into_iter().flat_map(move |it| it.totals(side));
    let sieved = |side| scans(Purpose::Join, side).filter(|(split, _)| split.only_dirty);
    let of_old = Vec::from_iter(scans(Purpose::Strike, Side::Left).chain(sieved(big)));
    let of_small = Vec::from_iter(sieved(big.other()));
    require(of_old.iter().chain(&of_small).all(|(_, it)| it.set == StageTotals::LISTED))?;

    let numbers = BTreeSet::from_iter(of_old.iter().map(|(split, _)| split.number));
    let mapped = maps.iter().flat_map(|map| &map.mapped);
    let mapped = Vec::from_iter(mapped.filter(|it| numbers.contains(&Some(it.number))));
    require(mapped.len() == numbers.len())?;
    let small_map = finished.get(Purpose::MapSmall).filter(|_| !of_small.is_empty());
    for (side, keys_sum, followers) in [
        (Side::Left, sum(mapped.iter().map(|it| it.sum)), of_old),
        (Side::Right, small_map.map_or(0, |it| it.digest_sum(Side::Left)), of_small),
    ] {
        let searches = || scans(Purpose::Lists, side).map(|(_, totals)| totals);
        require(sum(searches().map(|it| it.digest_sum)) == keys_sum)?;
        let found = sum(followers.iter().map(|(_, totals)| totals.listed_sum));
        require(sum(searches().map(|it| it.listed_sum)) == found)?;
    }
    Ok(())
}

/// Rows would be lost or doubled if any scan had no set, or another than the rest.
fn check_same_set(strike: &Finished, join: Option<&Finished>) -> Result<(), Reason> {
    let scans = [strike].into_iter().chain(join).flat_map(|stage| {
        let is_strike = !stage.purpose.makes_rows();
        let scans = Side::BOTH.into_iter().flat_map(|side| stage.totals(side));
        scans.filter(move |(split, _)| is_strike || split.only_dirty)
    });
    let sets = BTreeSet::from_iter(scans.map(|(_, totals)| totals.set));
    require(sets.len() == 1 && !sets.contains(&StageTotals::default().set))
}

/// Each group that gives back its dirty rows must have given exactly those that were struck from it.
fn check_given_back(
    course: &Course,
    strike: &Finished,
    join: Option<&Finished>,
) -> Result<(), Reason> {
    let groups = Vec::from_iter(course.group_files().map(|(_, group)| group));
    let mut owed = vec![RowChecksum::default(); course.record.groups.len()];
    for (split, totals) in strike.totals(Side::Left) {
        let group = groups[split.file as usize];
        if course.gives_back(group) {
            owed[group as usize] += totals.struck;
        }
    }
    if let Some(join) = join {
        for ((split, totals), index) in join.totals(course.record.big).zip(0..) {
            if split.is_result {
                owed[join.group_at(index).ok_or(Reason::Mismatch)?] += -totals.struck;
            }
        }
    }
    require(owed.iter().all(|&it| it == RowChecksum::default()))
}

/// Gives each file its new vector, and removes those that have no live row left.
///
/// A join sums the classes of its input's keys, and a strike those of the stored ones. So a key that did
/// not survive being written is caught here, before it can leave a stale row.
fn apply<'a>(
    strike: &Finished,
    parts: impl IntoIterator<Item = &'a mut Files>,
) -> Result<(), Reason> {
    let found = BTreeMap::from_iter(strike.totals(Side::Left).map(|(split, it)| (split.file, it)));
    let written = BTreeMap::from_iter(strike.segments.iter().zip(&strike.table.files));
    let mut vectors = BTreeMap::new();
    for StoredVector { split, segment, offset, bytes, rows } in strike.ledger.vectors() {
        let file = written.get(&segment).ok_or(Reason::Mismatch)?;
        let (file, file_bytes) = (file.location.clone(), file.stats.bytes);
        let vector = DeletionVector { rows, file, file_bytes, offset, bytes };
        vectors.insert(strike.plan.splits.left[split as usize].file, vector);
    }
    let mut positions = 0..;
    for part in parts {
        let (mut kept, mut struck) = <(RowChecksum, RowChecksum)>::default();
        for (file, position) in std::mem::take(&mut part.files).into_iter().zip(&mut positions) {
            let (totals, vector) =
                (found.get(&position).ok_or(Reason::Mismatch)?, vectors.remove(&position));
            let dead_rows =
                |vector: &Option<DeletionVector>| vector.as_ref().map_or(0, |it| it.rows);
            require(dead_rows(&vector) == dead_rows(&file.vector) + totals.struck.rows)?;
            kept += totals.kept;
            struck += totals.struck;
            part.files.extend((totals.kept.rows > 0).then_some(ResultFile { vector, ..file }));
        }
        require(kept + struck == part.live)?;
        part.live = kept;
    }
    Ok(())
}

fn add_rows(join: &Finished, record: &mut Record) -> Result<(), Reason> {
    let (has_classes, big) = (record.has_classes(), record.big);
    let small_splits = Span::new(0, join.plan.extent().splits[big.other()]);
    let keeps_all = record.spec.how.keeps_unmatched(big);
    let Record { groups, lone, .. } = record;
    let mut parts = Vec::from_iter(groups.iter_mut().map(|group| &mut group.files).chain([lone]));
    let lone = parts.len() - 1;
    let (mut homes, mut batches) = (BTreeMap::new(), vec![(0, 0); parts.len()]);
    for segment in join.ledger.segments().map(|accepted| &accepted.segment) {
        let (group, live) = match has_classes {
            true => (join.ledger.group_of(segment.cover), segment.classes),
            false => (None, RowChecksum { rows: segment.stats.rows, hash_sum: 0 }),
        };
        require(live.rows == segment.stats.rows)?;
        let home = group.map_or(lone, |group| group as usize);
        parts[home].live += live;
        // If no row is dropped, the count alone shows whether any is repeated. Otherwise a task must have
        // seen all partners of its rows, and made one row of each that had any.
        let is_even = segment.cover.splits[big.other()].encloses(small_splits)
            && segment.matched_rows[big] == Some(live.rows);
        parts[home].may_be_uneven |= !keeps_all && !is_even;
        homes.insert(segment.id, home);
    }
    for (split, index) in join.plan.splits[big].iter().zip(0..) {
        let totals = join.ledger.totals(SplitId { side: big, index }).filter(|_| !split.only_dirty);
        if let Some((group, totals)) = join.group_at(index).zip(totals) {
            parts[group].joined_rows += totals.shipped.rows;
        }
    }
    for (file, segment) in
        join.table.files.iter().zip(join.segments).filter(|it| it.0.stats.rows > 0)
    {
        let home = *homes.get(segment).ok_or(Reason::Mismatch)?;
        parts[home].files.push(ResultFile { file: file.location.clone(), vector: None });
        batches[home] = (batches[home].0 + file.stats.rows, batches[home].1 + file.stats.bytes);
        parts[home].largest_batch = parts[home].largest_batch.max(batches[home]);
    }
    require(join.table.rows() == join.ledger.segments().map(|it| it.segment.stats.rows).sum())
}

fn add_to_index(tally: &Finished, record: &mut Record) {
    if tally.purpose == Purpose::Index {
        (record.index, record.index_middles) = Default::default();
    }
    for (file, range) in tally.ranged_files() {
        record.index.push(file.location.clone());
        record.index_middles.push(range.middle());
    }
    record.index_sum = tally.digest_sum(Side::Left);
}

fn add_prints(course: &Course, join: &Finished, record: &mut Record) {
    let prints = join.prints(record.big);
    let mut groups = Vec::from_iter(record.groups.iter_mut().map(|it| it.contents.iter_mut()));
    for member in &course.members {
        let contents = groups[member.group as usize].next().expect("it has one for each member");
        contents.print = prints.get(&member.file).copied().or(contents.print);
    }
}

fn sum(values: impl IntoIterator<Item = u64>) -> u64 {
    values.into_iter().fold(0, u64::wrapping_add)
}

fn require(holds: bool) -> Result<(), Reason> {
    holds.then_some(()).ok_or(Reason::Mismatch)
}
