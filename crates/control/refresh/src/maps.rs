//! Which files have a map, which are to get one, and what the maps call them.
//!
//! A map is a cache of its files' keys, and knows them by their contents. So one that is lost or mostly
//! dead is simply dropped, and those of its files that are still needed are mapped again.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{ClassMap, FileIdentity, MappedFile, Reason, Record, Side, Span};
use serde::{Deserialize, Serialize};

use crate::inputs::identity_of_result;
use crate::{Base, Course, Finished, Inputs, Purpose, Stages};

/// A map is kept while at least this share of the rows that it stands for are in files that still exist.
const LIVE_SHARE_MIN: f64 = 0.5;
/// Each night adds one. With more, the smaller half are made again as one.
const MAPS_MAX: usize = 64;
/// A file is read once for each piece of its list. Beyond so many more readings of the big table, a full
/// join is quicker, unless they are too few bytes to matter.
const REREADINGS_MAX: f64 = 3.0;
const REREAD_BYTES_MIN: f64 = (256 << 20) as f64;

/// Part of a course whose scans follow lists, because no worker is to hold all dirty classes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Mapping {
    /// The files that are to be mapped tonight. Their sums are not known yet.
    unmapped: Vec<MappedFile>,
    /// See [`Listing::piece_classes_max`](lazyjoin_model::Listing::piece_classes_max).
    pub piece_classes_max: u64,
}

/// A file whose rows with dirty keys are to be taken, or struck.
#[derive(Clone, Copy)]
struct Needed {
    place: Place,
    identity: FileIdentity,
    rows: u64,
}

#[derive(Clone, Copy)]
enum Place {
    /// Its position in the big table.
    Big(u32),
    /// Its position among the files of all groups.
    Result(u32),
}

/// The numbers of some files, by their [`Place`].
#[derive(Default)]
pub(crate) struct Numbers {
    pub big: BTreeMap<u32, u32>,
    pub result: BTreeMap<u32, u32>,
}

impl Mapping {
    pub fn new(course: &Course, base: &Base, inputs: &Inputs) -> Mapping {
        let known = || course.record.maps.iter().flat_map(|map| &map.mapped);
        let (_, others) = claim(needed(course, base, inputs), known());
        // Workers keep a bit for every number up to the highest, so they are used again.
        let used = BTreeSet::from_iter(known().map(|it| it.number));
        let free = (0..).filter(|number| !used.contains(number));
        let file =
            |(Needed { identity, rows, .. }, number)| MappedFile { number, identity, rows, sum: 0 };
        let unmapped = others.into_iter().zip(free).map(file).collect();
        Mapping { unmapped, piece_classes_max: base.list_max.max(1) }
    }

    /// Whether the lists that this stage has made come in too many pieces. Counts of keys cannot tell that
    /// beforehand, since most changed keys are new or recent, and so are in few files.
    pub fn is_too_slow(&self, course: &Course, lists: &Finished, inputs: &Inputs) -> bool {
        let big = course.record.big;
        let sizes =
            || course.sieved_members().map(|it| inputs.file(big, it.file).stats.bytes as f64);
        // The size of the file in which an entry is likely to be.
        let file_bytes = sizes().map(|it| it * it).sum::<f64>() / sizes().sum::<f64>().max(1.0);
        let pieces = lists.shipped_rows(Side::Left) / self.piece_classes_max;
        pieces as f64 * file_bytes
            > (REREADINGS_MAX * inputs.bytes(big) as f64).max(REREAD_BYTES_MIN)
    }

    /// Those of the files that are to be mapped which are still needed.
    pub fn to_map(&self, course: &Course, base: &Base, inputs: &Inputs) -> Numbers {
        claim(needed(course, base, inputs), &self.unmapped).0
    }

    /// The number of the small table's file at this position. It holds for one night.
    pub fn small_numbers(&self, record: &Record, inputs: &Inputs) -> BTreeMap<u32, u32> {
        let all = record.maps.iter().flat_map(|map| &map.mapped).chain(&self.unmapped);
        let first = all.map(|it| it.number + 1).max().unwrap_or(0);
        inputs.files[record.big.other()].iter().copied().zip(first..).collect()
    }

    /// The record's maps, and the one that has been made tonight. That has only files that were really read.
    pub fn maps(&self, record: &Record, finished: &Stages) -> Vec<ClassMap> {
        let made = finished.get(Purpose::Map).map(|stage| {
            let mut sums = BTreeMap::<u32, u64>::new();
            for (split, totals) in Side::BOTH.into_iter().flat_map(|side| stage.totals(side)) {
                if let Some(sum) = split.number.map(|it| sums.entry(it).or_default()) {
                    *sum = sum.wrapping_add(totals.digest_sum);
                }
            }
            let read =
                |file: &MappedFile| Some(MappedFile { sum: *sums.get(&file.number)?, ..*file });
            let files = stage.ranged_files().map(|(file, it)| (file.location.clone(), it.middle()));
            ClassMap {
                mapped: self.unmapped.iter().filter_map(read).collect(),
                files: files.collect(),
            }
        });
        record.maps.iter().cloned().chain(made).collect()
    }
}

impl Numbers {
    /// Of every file whose rows with dirty keys are to be taken or struck.
    pub fn of_all(
        maps: &[ClassMap],
        course: &Course,
        base: &Base,
        inputs: &Inputs,
    ) -> Result<Numbers, Reason> {
        let (numbers, others) =
            claim(needed(course, base, inputs), maps.iter().flat_map(|map| &map.mapped));
        others.is_empty().then_some(numbers).ok_or(Reason::Mismatch)
    }

    pub fn all(&self) -> BTreeSet<u32> {
        self.big.values().chain(self.result.values()).copied().collect()
    }
}

pub(crate) fn spans_of(numbers: &BTreeSet<u32>) -> Vec<Span> {
    let numbers = Vec::from_iter(numbers.iter().copied());
    let runs = numbers.chunk_by(|one, next| one + 1 == *next);
    runs.map(|run| Span::new(run[0], run[0] + run.len() as u32)).collect()
}

/// Drops the maps that are out of reach, or no longer worth reading.
pub(crate) fn prune(record: &mut Record, base: &Base, inputs: &Inputs) {
    if record.maps.is_empty() {
        return;
    }
    let of_big = inputs.files[record.big].iter().map(|&it| inputs.identity(record.big, it));
    let of_result = record.result_files().filter_map(|it| base.file(&it.file));
    let existing = BTreeSet::from_iter(of_big.chain(of_result.map(identity_of_result)));
    let rows = |map: &ClassMap| map.mapped.iter().map(|it| it.rows).sum::<u64>();
    record.maps.retain(|map| {
        let live = map.mapped.iter().filter(|it| existing.contains(&it.identity));
        live.map(|it| it.rows).sum::<u64>() as f64 >= LIVE_SHARE_MIN * rows(map).max(1) as f64
            && map.files.iter().all(|(file, _)| base.has(file))
    });
    if record.maps.len() > MAPS_MAX {
        record.maps.sort_by_cached_key(|map| std::cmp::Reverse(rows(map)));
        record.maps.truncate(MAPS_MAX / 2);
    }
}

fn needed(course: &Course, base: &Base, inputs: &Inputs) -> Vec<Needed> {
    let big = course.record.big;
    let of_big = course.sieved_members().map(|member| Needed {
        place: Place::Big(member.file),
        identity: inputs.identity(big, member.file),
        rows: inputs.file(big, member.file).stats.rows,
    });
    let of_result = course.group_files().zip(0..).map(|((file, _), position)| {
        let file = base.file(file).expect("the course checked it");
        let (place, identity) = (Place::Result(position), identity_of_result(file));
        Needed { place, identity, rows: file.stats.rows }
    });
    of_big.chain(of_result).filter(|it| it.rows > 0).collect()
}

/// Gives each file the number of an equal one that is `mapped`, and returns those for which none is left.
fn claim<'a>(
    files: Vec<Needed>,
    mapped: impl IntoIterator<Item = &'a MappedFile>,
) -> (Numbers, Vec<Needed>) {
    let mut unclaimed = BTreeMap::<FileIdentity, Vec<u32>>::new();
    mapped.into_iter().for_each(|it| unclaimed.entry(it.identity).or_default().push(it.number));
    let (mut numbers, mut others) = (Numbers::default(), Vec::new());
    for file in files {
        match (unclaimed.get_mut(&file.identity).and_then(Vec::pop), file.place) {
            (Some(number), Place::Big(at)) => _ = numbers.big.insert(at, number),
            (Some(number), Place::Result(at)) => _ = numbers.result.insert(at, number),
            (None, _) => others.push(file),
        }
    }
    (numbers, others)
}
