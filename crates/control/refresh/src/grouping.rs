//! Matches the big table's files with a record's groups, and puts the others in groups.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{
    Contents, FileIdentity, Files, Group, MIB, PartitionValues, Print, Side, TableFile,
};
use serde::{Deserialize, Serialize};

use crate::{Inputs, JoinedRows, Member};

/// Each group costs a file and a pass over the small table. So a table with more partitions than this
/// has neighbouring ones in one group.
const GROUPS_WANTED: u64 = 100;
/// Such a group has up to so many times the bytes that lie between it and the nearer end of the table, but no
/// more than about one such part of all.
const GROUP_GROWTH: u64 = 3;
const LARGEST_GROUPS_MIN: u64 = 3;
/// Files with no partition values cost over half as much again in groups of their own, so only this share of
/// the table gets such groups in a full join. The rest share one, which is split further if it loses a file.
const OWN_GROUPS_SHARE: f64 = 0.1;
/// So much more can be afforded for each share of the table that is not joined tonight.
const OWN_GROUPS_PER_KEPT_SHARE: f64 = 1.3;
const OWN_GROUPS_BYTES_MIN: u64 = 16 * MIB;

/// The big table's files as they are now, beside the groups of the base.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Sorting {
    pub groups: Vec<Remains>,
    /// The files that are in no group, in order.
    pub gained: Vec<Present>,
}

/// What is left of one group. Its result is right for its `kept` and its `lost` files together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Remains {
    pub files: Files,
    pub kept: Vec<Present>,
    pub lost: Vec<Contents>,
    /// Whether that holds only outside the classes that a comparison has found.
    pub is_revised: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Present {
    /// Its position in the table.
    pub file: u32,
    pub print: Option<Print>,
}

/// Every file in a group.
#[derive(Default)]
pub(crate) struct Placed {
    /// Each has its inputs in the order of the `members`.
    pub groups: Vec<Group>,
    pub members: Vec<Member>,
    pub revised: Vec<u32>,
    /// The results of the groups that have lost rows.
    pub dropped: Vec<Files>,
}

impl Sorting {
    /// Equal files count as often as they occur. The loss of a file of which the join used no row does not count.
    pub fn new(groups: &[Group], big: Side, inputs: &Inputs) -> Sorting {
        let mut unclaimed = BTreeMap::<FileIdentity, Vec<u32>>::new();
        for &position in &inputs.files[big] {
            unclaimed.entry(inputs.identity(big, position)).or_default().push(position);
        }
        let remains = |group: &Group| {
            let mut remains = Remains { files: group.files.clone(), ..Remains::default() };
            assert_eq!(group.inputs.len(), group.contents.len(), "this release made the record");
            for (identity, &contents) in group.inputs.iter().zip(&group.contents) {
                match unclaimed.get_mut(identity).and_then(Vec::pop) {
                    Some(file) => remains.kept.push(Present { file, print: contents.print }),
                    None if contents.print == Some(Print::EMPTY) => {}
                    None => remains.lost.push(contents),
                }
            }
            remains
        };
        let groups = groups.iter().map(remains).collect();
        let files = BTreeSet::from_iter(unclaimed.into_values().flatten());
        Sorting {
            groups,
            gained: files.into_iter().map(|file| Present { file, print: None }).collect(),
        }
    }

    /// Drops the groups that have lost rows. Their other files, and the gained ones, go to the group that has
    /// their partition, or to a new group.
    pub fn place(self, big: Side, inputs: &Inputs) -> Placed {
        let (mut placed, mut others, mut all) = (Placed::default(), self.gained, Vec::new());
        for Remains { files, kept, lost, is_revised } in self.groups {
            if !lost.is_empty() {
                placed.dropped.push(files);
                others.extend(kept);
            } else if !kept.is_empty() {
                let group = placed.groups.len() as u32;
                placed.revised.extend(is_revised.then_some(group));
                placed.groups.push(Group { files, ..Group::default() });
                all.extend(kept.into_iter().map(|it| (it, group, JoinedRows::Dirty)));
            }
        }
        others.sort_by_key(|it| it.file);
        let (values, first_shared) =
            (|file| &inputs.file(big, file).partition_values, first_shared(&others, big, inputs));
        let partition = |file: u32| {
            (
                values(file),
                (values(file) == PartitionValues::NONE).then_some(file.min(first_shared)),
            )
        };
        let is_partitioned = |it: &&(Present, _, _)| values(it.0.file) != PartitionValues::NONE;
        let mut homes = BTreeMap::from_iter(
            all.iter().filter(is_partitioned).map(|it| (partition(it.0.file), it.1)),
        );

        let (first_new, mut room) = (placed.groups.len() as u32, 0);
        let bytes_min = group_bytes_min(first_new == 0, big, inputs);
        others.sort_by_key(|it| partition(it.file));
        for other in others {
            let group = *homes.entry(partition(other.file)).or_insert_with(|| {
                if room == 0 {
                    placed.groups.push(Group::default());
                    room = bytes_min[values(other.file)];
                }
                placed.groups.len() as u32 - 1
            });
            if group >= first_new {
                room = room.saturating_sub(inputs.file(big, other.file).stats.bytes);
            }
            all.push((other, group, JoinedRows::New));
        }
        all.sort_by_key(|it| it.0.file);
        for (Present { file, print }, group, part) in all {
            let Group { inputs: identities, contents, .. } = &mut placed.groups[group as usize];
            identities.push(inputs.identity(big, file));
            contents.push(Contents { print, ..inputs.contents(big, file) });
            placed.members.push(Member { file, group, part });
        }
        placed
    }
}

/// For each partition, the bytes that a new group which begins with it must have before another begins.
///
/// Rows expire at one end of a long history and are corrected at the other, so groups grow towards its middle.
/// One that is formed while others are kept may well lose rows again, and stays small.
fn group_bytes_min<'a>(
    is_full: bool,
    big: Side,
    inputs: &'a Inputs,
) -> BTreeMap<&'a PartitionValues, u64> {
    let (mut partitions, mut count, total) = (BTreeMap::new(), 0, inputs.bytes(big));
    for &position in &inputs.files[big] {
        let TableFile { partition_values: values, stats, .. } = inputs.file(big, position);
        count += u64::from(values == PartitionValues::NONE || !partitions.contains_key(values));
        *partitions.entry(values).or_default() += stats.bytes;
    }
    let (even, mut before) = (total / GROUPS_WANTED, 0);
    let most = if is_full { total / LARGEST_GROUPS_MIN } else { even };
    for (&values, bytes) in &mut partitions {
        let graded =
            (before * GROUP_GROWTH).min((total - before) / (GROUP_GROWTH + 1) * GROUP_GROWTH);
        before += *bytes;
        *bytes = match count > GROUPS_WANTED {
            true if values == PartitionValues::NONE || total <= OWN_GROUPS_BYTES_MIN => even,
            true => graded.min(most),
            false => 0,
        };
    }
    partitions
}

/// The position from which those of `others` that have no partition values share a group. Names mostly
/// begin with a date or a number, so the first files are the likeliest to expire.
fn first_shared(others: &[Present], big: Side, inputs: &Inputs) -> u32 {
    let kept = 1.0 - inputs.share(big, others.iter().map(|it| it.file));
    let share = OWN_GROUPS_SHARE + OWN_GROUPS_PER_KEPT_SHARE * kept;
    let mut room = ((share * inputs.bytes(big) as f64) as u64).max(OWN_GROUPS_BYTES_MIN);
    for &Present { file: position, .. } in others {
        let file = inputs.file(big, position);
        if room == 0 {
            return position;
        } else if &file.partition_values == PartitionValues::NONE {
            room = room.saturating_sub(file.stats.bytes);
        }
    }
    u32::MAX
}
