//! Which workers must witness a position in the quorum's log. Their copies of it are what stops
//! coordinators with old disks from undoing a commit; see the `lazyjoin-quorum` crate.
//!
//! Safety rests on [`WitnessSets`] alone. The workers that must record a commit, and the workers
//! that must be heard before coordinators trust their disks, always have a member in common.
//! If that member could have lost what it recorded, they have two in common: see [`Moves`] and [`Vouching`].
//! [`witnesses_needed`] only makes the leader wait for more copies than that while it can get them.

use std::collections::{BTreeMap, BTreeSet};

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

    /// How many more members must record a position before it may be confirmed, if none has moved.
    pub fn shortfall(&self, has_recorded: impl Fn(&W) -> bool) -> usize {
        self.shortfall_after(&Moves::default(), has_recorded)
    }

    /// The same after these moves. The process that a member has moved away from may live on, and vouch
    /// for a log that lacks the position. So with such a member it takes one more, if the set has one more.
    pub fn shortfall_after(&self, moves: &Moves<W>, has_recorded: impl Fn(&W) -> bool) -> usize {
        let of = |set: &BTreeSet<W>| {
            let recorders = || set.iter().filter(|it| has_recorded(it));
            let spare = usize::from(recorders().any(|it| moves.contains(it)));
            (write_quorum(set.len()) + spare).min(set.len()).saturating_sub(recorders().count())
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

/// The witnesses whose address has passed to a process in another [`Place`](crate::Place), as after a
/// reboot or when a standby takes over. Until that is confirmed, a log may still name the earlier place.
/// A change of the sets confirms the moves that were logged before it began, even if it keeps every member.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Moves<W: Ord> {
    /// Whether the change under way began after each.
    is_covered: BTreeMap<W, bool>,
}

impl<W: Ord> Default for Moves<W> {
    fn default() -> Self {
        Self { is_covered: BTreeMap::new() }
    }
}

impl<W: Ord> Moves<W> {
    pub fn note(&mut self, worker: W) {
        self.is_covered.insert(worker, false);
    }

    /// Call this with each entry that begins or ends a change.
    pub fn follow(&mut self, sets: &WitnessSets<W>) {
        match sets.next {
            Some(_) => self.is_covered.values_mut().for_each(|is_covered| *is_covered = true),
            None => self.is_covered.retain(|_, is_covered| !*is_covered),
        }
    }

    pub fn contains(&self, worker: &W) -> bool {
        self.is_covered.contains_key(worker)
    }

    pub fn is_empty(&self) -> bool {
        self.is_covered.is_empty()
    }
}

/// How a worker knows that its position is the newest that it has ever witnessed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vouching {
    /// A leader gave the position to the process that still runs, in the place that the log has
    /// confirmed for its address.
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

    #[test]
    fn those_that_confirm_and_those_that_vouch_meet_in_a_member_other_than_one_that_has_moved() {
        let mut moves = Moves::default();
        moves.note(0);
        for size in 2..=8 {
            let sets = WitnessSets::of(0..size);
            let has = |bits: u32, member: &u32| bits >> member & 1 == 1;
            let confirms = |&bits: &u32| sets.shortfall_after(&moves, |it| has(bits, it)) == 0;
            let vouch =
                |&bits: &u32| sets.have_vouched(|it| has(bits, it).then_some(Vouching::FromMemory));
            for wrote in (0..1 << size).filter(confirms) {
                assert!((0..1 << size).filter(vouch).all(|read| wrote & read & !1 != 0));
            }
        }
    }
}
