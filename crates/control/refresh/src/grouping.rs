//! Matches the big table's files with a record's groups, and puts the others in groups.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{FileIdentity, Group, PartitionValues, Side};

use crate::{Inputs, JoinedRows, Member};

/// Each group costs a file and a pass over the small table. So a table with more partitions than this
/// has neighbouring ones in one group.
const GROUPS_WANTED: u64 = 100;

/// For each group, the positions of its files, or `None` if it has lost one. Equal files count as often
/// as they occur.
pub(crate) fn find(groups: &[Group], big: Side, inputs: &Inputs) -> Vec<Option<Vec<u32>>> {
    let mut unclaimed = BTreeMap::<FileIdentity, Vec<u32>>::new();
    for &position in &inputs.files[big] {
        unclaimed.entry(inputs.identity(big, position)).or_default().push(position);
    }
    let mut claim = |identity: &FileIdentity| unclaimed.get_mut(identity)?.pop();
    groups.iter().map(|group| group.inputs.iter().map(&mut claim).collect()).collect()
}

/// Puts each file that is no member yet in the group that has its partition, or in a new group.
pub(crate) fn place_others(
    groups: &mut Vec<Group>,
    members: &mut Vec<Member>,
    big: Side,
    inputs: &Inputs,
) {
    // A file with no partition values may expire alone, so it counts as a partition of its own.
    let partition = |position: u32| {
        let values = &inputs.file(big, position).partition_values;
        (values, (values == PartitionValues::NONE).then_some(position))
    };
    let partitions = BTreeSet::from_iter(inputs.files[big].iter().map(|&it| partition(it)));
    let is_fine = partitions.len() as u64 > GROUPS_WANTED;
    let bytes_min = if is_fine { inputs.bytes(big) / GROUPS_WANTED } else { 0 };

    let mut homes = BTreeMap::from_iter(members.iter().map(|it| (partition(it.file), it.group)));
    let (first_new, mut newest_bytes) = (groups.len() as u32, u64::MAX);
    let placed = BTreeSet::from_iter(members.iter().map(|member| member.file));
    let mut others = inputs.files[big].clone();
    others.retain(|file| !placed.contains(file));
    others.sort_by_key(|&file| partition(file));
    for file in others {
        let group = *homes.entry(partition(file)).or_insert_with(|| {
            if newest_bytes >= bytes_min {
                groups.push(Group::default());
                newest_bytes = 0;
            }
            groups.len() as u32 - 1
        });
        if group >= first_new {
            newest_bytes += inputs.file(big, file).stats.bytes;
        }
        groups[group as usize].inputs.push(inputs.identity(big, file));
        members.push(Member { file, group, part: JoinedRows::New });
    }
    members.sort_by_key(|member| member.file);
}
