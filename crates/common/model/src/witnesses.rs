//! Which workers must witness a position in the quorum's log. Their copies of it are what stops
//! coordinators with old disks from undoing a commit; see the `lazyjoin-quorum` crate.
//!
//! Safety rests on [`WitnessSets`] alone. The workers that must record a commit, and the workers
//! that must be heard before coordinators trust their disks, always have a member in common.
//! [`witnesses_needed`] only makes the leader wait for more copies than that while it can get them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The workers whose word counts. It is part of the replicated state, and changes in two entries,
/// as Raft's joint consensus does. The first names the `next` set. The second puts that set in
/// force, and is logged only once the first has been confirmed like a commit. A change that has
/// begun is never called off, because some disk may have its second entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WitnessSets<W: Ord> {
    pub current: BTreeSet<W>,
    pub next: Option<BTreeSet<W>>,
}

impl<W: Ord> Default for WitnessSets<W> {
    fn default() -> Self {
        Self::of([])
    }
}

impl<W: Ord> WitnessSets<W> {
    pub fn of(current: impl IntoIterator<Item = W>) -> Self {
        Self { current: current.into_iter().collect(), next: None }
    }

    pub fn map<T: Ord>(&self, name: impl Fn(&W) -> T) -> WitnessSets<T> {
        let map = |set: &BTreeSet<W>| set.iter().map(&name).collect();
        WitnessSets { current: map(&self.current), next: self.next.as_ref().map(map) }
    }

    fn sets(&self) -> impl Iterator<Item = &BTreeSet<W>> {
        [&self.current].into_iter().chain(&self.next)
    }

    pub fn members(&self) -> BTreeSet<&W> {
        self.sets().flatten().collect()
    }

    pub fn contains(&self, worker: &W) -> bool {
        self.sets().any(|set| set.contains(worker))
    }

    /// How many more members must record a position before it may be confirmed.
    pub fn shortfall(&self, has_recorded: impl Fn(&W) -> bool) -> usize {
        let of = |set: &BTreeSet<W>| {
            write_quorum(set.len()).saturating_sub(set.iter().filter(|it| has_recorded(it)).count())
        };
        self.sets().map(of).max().unwrap_or(0)
    }

    /// Whether the members that vouch for a log are sure to include a witness of every confirmed
    /// commit. One that has only its disk to go by may have been rolled back too, so it takes one
    /// more of those, if the set has one more. Nobody can vouch for an empty set.
    pub fn have_vouched(&self, vouches: impl Fn(&W) -> Option<Vouching>) -> bool {
        self.sets().all(|set| {
            let needed = set.len() - write_quorum(set.len()) + 1;
            let vouchers = Vec::from_iter(set.iter().filter_map(&vouches));
            let from_memory = vouchers.iter().filter(|&&it| it == Vouching::FromMemory).count();
            from_memory >= needed || vouchers.len() >= (needed + 1).min(set.len().max(1))
        })
    }
}

/// How a worker knows that its position is the newest that it has ever witnessed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vouching {
    /// A leader gave the position to the process that still runs.
    FromMemory,
    FromDisk,
}

/// Two fifths, rounded up. A majority would keep two workers of four or five from finishing a join.
/// Any fewer would make nearly every worker necessary for the coordinators to restart.
fn write_quorum(members: usize) -> usize {
    (2 * members).div_ceil(5)
}

/// The workers that could witness a position. One that is retiring counts only in `roster`.
#[derive(Clone, Copy, Debug)]
pub struct WitnessCounts {
    pub roster: usize,
    /// Those that have not been declared down, whatever the state of their disks.
    pub present: usize,
    /// Those that have synced the position, or are still being waited for.
    pub expected: usize,
}

/// How many workers the leader waits for, in addition to what [`WitnessSets`] demands: a majority of
/// the roster, or all that are expected if those are fewer.
///
/// If the entries include a commit, there is also a minimum, which failed syncs do not lower. It is
/// two workers, or one if all others are down, and cannot be more because two healthy workers must
/// be enough for a join. Other entries have no minimum, since a job must be able to fail when no
/// worker is left.
pub fn witnesses_needed(counts: WitnessCounts, has_commit: bool) -> usize {
    let WitnessCounts { roster, present, expected } = counts;
    let minimum = if has_commit { present.clamp(1, 2) } else { 0 };
    (roster / 2 + 1).min(expected).max(minimum)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_that_confirm_and_those_that_vouch_always_meet() {
        for size in 1..=8 {
            let sets = WitnessSets::of(0..size);
            let has = |bits: u32, member: &u32| bits >> member & 1 == 1;
            let writers = (0..1 << size).filter(|&bits| sets.shortfall(|it| has(bits, it)) == 0);
            for (wrote, read) in writers.flat_map(|it| (0..1 << size).map(move |read| (it, read))) {
                let vouch = |how| sets.have_vouched(|it| has(read, it).then_some(how));
                let shared = (wrote & read).count_ones();
                assert!(!vouch(Vouching::FromMemory) || shared >= 1);
                assert!(!vouch(Vouching::FromDisk) || shared >= wrote.count_ones().min(2));
            }
        }
    }
}
