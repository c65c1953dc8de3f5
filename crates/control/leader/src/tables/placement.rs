//! Plans the copies that published tables need: for a retirement, for a repair, or to even out the disks.
//!
//! All three are one more copy of a file. A copy that evens out the disks leaves the file with three, and
//! `trimming` then deletes the one on the fuller worker. So a file never has fewer copies because it moves,
//! and a leader that forgets a move only loses its work. This module only reads; `repairs` carries plans out.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_catalog::{ManagedFile, Version};
use lazyjoin_model::{
    DataLoss, Direction, MIB, Redundancy, Roster, SegmentId, TableFile, WorkerId, WorkerState,
};
use lazyjoin_protocol::session::Need;
use lazyjoin_scheduler::Fleet;

use super::rules::Attainable;
use crate::cluster::views::Observer;

/// Two workers are even enough if they differ by less than the mean over this, or by less than [`GAP_BYTES_MIN`].
const MEAN_PER_GAP: u64 = 8;
const GAP_BYTES_MIN: u64 = 4 * MIB;
/// A prime above any number of files. Steps of it visit every file once, and mix the tables.
const STRIDE: u64 = (1 << 31) - 1;
/// The search for moves ends once this many in a row have had to wait.
const WAITING_MOVES_MAX: usize = 4096;

/// A file that is short of copies, and can be copied.
pub(super) struct Shortage<'a> {
    pub file: &'a TableFile,
    pub redundancy: Redundancy,
    pub sources: Vec<WorkerId>,
    /// A holder that is retiring, and so has an idle link.
    pub leaver: Option<WorkerId>,
    pub need: Need,
}

/// Also returns whether any file is short, even one that cannot be copied now.
pub(super) fn shortages(cluster: Observer<'_>) -> (BTreeMap<SegmentId, Shortage<'_>>, bool) {
    let (catalog, fleet) = (cluster.log.catalog(), cluster.fleet);
    let (roster, attainable) = (catalog.roster(), Attainable::now(cluster));
    let (mut shortages, mut is_any_short) = (BTreeMap::new(), false);
    for (own_rule, version, ManagedFile { segment, file, .. }) in
        with_rules(catalog.tables().versions())
    {
        let lasting = catalog.tables().lasting_holders(version, file);
        let holders = || lasting.iter().copied().filter(|&it| counts(it, fleet));
        let staying = || holders().filter(|&holder| roster.stays(holder));
        // The table's own rule comes first, since a second machine may have no room.
        let mut rules = [own_rule, attainable.demanded(own_rule)].into_iter();
        let Some(mut redundancy) = rules.find(|&rule| !roster.spreads(rule, staying())) else {
            continue;
        };
        is_any_short = true;
        let is_forced = |holder| roster.retiring().get(&holder) == Some(&DataLoss::Accepted);
        if !attainable.allows(redundancy) && holders().any(is_forced) {
            match attainable.next_best().filter(|&rule| !roster.spreads(rule, staying())) {
                Some(rule) => redundancy = rule,
                None => continue,
            }
        }
        if !file.holders.iter().any(|&holder| fleet.delivers(holder)) {
            continue;
        }
        // The holders that stay have many links between them, so the retiring worker's one link
        // is used only as a last resort.
        let sources = match staying().any(|holder| fleet.delivers(holder)) {
            true => Vec::from_iter(staying()),
            false if holders().any(|holder| fleet.delivers(holder)) => Vec::from_iter(holders()),
            // A disk that seems stalled may only be slow, and nobody else has the file.
            false if lasting.iter().any(|&it| fleet.delivers(it)) => {
                lasting.iter().copied().filter(|&it| fleet.delivers(it)).collect()
            }
            // Only the user has it. No source is a target, so one is named.
            false => Vec::from_iter(file.holders.iter().copied().find(|&it| fleet.delivers(it))),
        };
        let leaver = holders().find(|&holder| !roster.stays(holder));
        let is_retiring = file.holders.iter().any(|it| roster.retiring().contains_key(it));
        let need = if is_retiring { Need::Retirement } else { Need::Ordinary };
        shortages.insert(segment, Shortage { file, redundancy, sources, leaver, need });
    }
    (shortages, is_any_short)
}

/// Whether a holder's copies still count. A worker that is only silent, or has yet to list its
/// store, most likely has them.
pub(super) fn counts(holder: WorkerId, fleet: &Fleet) -> bool {
    fleet.state(holder) != WorkerState::Down && !fleet.is_disk_stalled(holder)
}

fn with_rules<'a>(
    versions: impl Iterator<Item = &'a Version>,
) -> impl Iterator<Item = (Redundancy, &'a Version, ManagedFile<'a>)> {
    let versions = versions.filter_map(|version| Some((version.rule()?, version)));
    versions
        .flat_map(|(rule, version)| version.managed_files().map(move |file| (rule, version, file)))
}

/// One copy of a file goes from a full worker to an emptier one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Move {
    pub from: WorkerId,
    pub to: WorkerId,
    /// The file's other holder, which sends it.
    pub staying: WorkerId,
    pub bytes: u64,
}

/// What the workers store of the named tables.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Loads {
    /// Of the workers that take part in evening out: those that are stable, up and staying.
    bytes: BTreeMap<WorkerId, u64>,
    /// Those of them that should be given no more.
    unwilling: BTreeSet<WorkerId>,
}

/// A file that may move, because it has just the two copies that it needs.
pub(super) struct Movable<'a> {
    pub rule: Redundancy,
    pub managed: ManagedFile<'a>,
    /// Its holders, but for those that are down.
    pair: [WorkerId; 2],
}

/// A version that was replaced shares most of its bytes with the next, so only named ones count.
pub(super) fn stored_bytes(cluster: Observer) -> BTreeMap<WorkerId, u64> {
    let (mut bytes, named) = (BTreeMap::new(), cluster.catalog().tables().all_named());
    for (_, _, ManagedFile { file, stores, .. }) in with_rules(named.map(|it| it.1)) {
        stores.iter().for_each(|&it| *bytes.entry(it).or_default() += file.stats.bytes);
    }
    bytes
}

/// A refresh's index stays where it is read every night, so hidden files do not move.
pub(super) fn movable_files(cluster: Observer<'_>) -> Vec<Movable<'_>> {
    let (attainable, mut files) = (Attainable::now(cluster), Vec::new());
    for (_, version) in cluster.log.catalog().tables().all_named() {
        let Some(rule) = version.rule().map(|it| attainable.demanded(it)) else { continue };
        let visible = version.managed_files().take(version.table.files.len());
        files.extend(visible.filter_map(|managed| {
            let is_there = |&it: &WorkerId| cluster.fleet.state(it) != WorkerState::Down;
            let there = Vec::from_iter(managed.file.holders.iter().copied().filter(is_there));
            Some(Movable { rule, managed, pair: there.try_into().ok()? })
        }));
    }
    files
}

pub(super) fn takes_part(worker: WorkerId, roster: &Roster, fleet: &Fleet) -> bool {
    roster.get(worker).is_some_and(|it| !it.site.is_ephemeral())
        && roster.stays(worker)
        && fleet.is_live(worker)
        && !fleet.is_leaving(worker)
        && !fleet.is_disk_stalled(worker)
}

impl Loads {
    pub fn new(
        stored: &BTreeMap<WorkerId, u64>,
        has_refused: impl Fn(WorkerId) -> bool,
        cluster: Observer,
    ) -> Loads {
        let (roster, fleet) = (cluster.catalog().roster(), cluster.fleet);
        let workers = roster.stable().filter(|&it| takes_part(it, roster, fleet));
        let bytes = BTreeMap::from_iter(workers.map(|it| (it, *stored.get(&it).unwrap_or(&0))));
        let is_unwilling = |&it: &WorkerId| {
            has_refused(it)
                || !fleet.takes_work(it)
                || fleet.spoils_copies(it)
                || fleet.is_slow(it, Direction::Inbound)
        };
        Loads { unwilling: bytes.keys().copied().filter(is_unwilling).collect(), bytes }
    }

    pub fn fullest(&self) -> u64 {
        self.bytes.values().copied().max().unwrap_or(0)
    }

    pub fn mean(&self) -> u64 {
        self.bytes.values().sum::<u64>() / self.bytes.len().max(1) as u64
    }

    /// Whether the fullest and the emptiest differ so much that some move may be worth making.
    pub fn has_gap(&self) -> bool {
        let willing = self.bytes.iter().filter(|(it, _)| !self.unwilling.contains(it));
        willing.map(|it| it.1).min().is_some_and(|least| self.fullest() - least >= self.gap_min())
    }

    /// The workers that would be given files, if they were willing.
    pub fn awaited(&self) -> Vec<WorkerId> {
        let (fullest, gap_min) = (self.fullest(), self.gap_min());
        self.unwilling.iter().copied().filter(|it| fullest - self.bytes[it] >= gap_min).collect()
    }

    fn gap_min(&self) -> u64 {
        (self.mean() / MEAN_PER_GAP).max(GAP_BYTES_MIN)
    }

    pub fn add(&mut self, worker: WorkerId, bytes: i64) {
        self.bytes.entry(worker).and_modify(|it| *it = it.saturating_add_signed(bytes));
    }

    /// Offers `begin` each move that would narrow a gap, and counts those that it takes as made. Returns
    /// whether there were any to offer. `partners` names the workers that may hold the other copy.
    ///
    /// Every move lowers the sum of the loads' squares, so the moves come to an end.
    pub fn even_out(
        &mut self,
        files: &[Movable],
        round: u64,
        mut partners: impl FnMut(Redundancy, WorkerId) -> Vec<WorkerId>,
        mut begin: impl FnMut(&Movable, Move) -> bool,
    ) -> bool {
        let (gap_min, count) = (self.gap_min(), files.len() as u64);
        let (mut has_offered, mut waiting) = (false, 0);
        for step in 0..count {
            let movable = &files[((round % count + step) * (STRIDE % count) % count) as usize];
            let Some(found) = self.best_move(movable, gap_min, &mut partners) else { continue };
            (has_offered, waiting) = (true, waiting + 1);
            if begin(movable, found) {
                self.add(found.from, -(found.bytes as i64));
                self.add(found.to, found.bytes as i64);
                waiting = 0;
            } else if waiting >= WAITING_MOVES_MAX {
                break;
            }
        }
        has_offered
    }

    /// From the fuller holder to the emptiest partner of the other. If racks allow no better, the
    /// less full one may move within its own rack.
    fn best_move(
        &self,
        &Movable { rule, managed: ManagedFile { file, stores, .. }, pair: [one, other] }: &Movable,
        gap_min: u64,
        partners: &mut impl FnMut(Redundancy, WorkerId) -> Vec<WorkerId>,
    ) -> Option<Move> {
        let bytes = file.stats.bytes;
        let mut ways =
            [(*self.bytes.get(&one)?, one, other), (*self.bytes.get(&other)?, other, one)];
        ways.sort_unstable_by(|a, b| b.cmp(a));
        ways.into_iter().filter(|it| stores.contains(&it.1)).find_map(|(load, from, staying)| {
            let targets = partners(rule, staying).into_iter();
            let willing = targets.filter(|to| *to != from && !self.unwilling.contains(to));
            let (least, to) = willing.filter_map(|to| Some((*self.bytes.get(&to)?, to))).min()?;
            let is_worth_it = bytes > 0 && load >= least + gap_min.max(bytes + bytes / 2 + 1);
            is_worth_it.then_some(Move { from, to, staying, bytes })
        })
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::{FileStats, JobId, Location};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Files lie on random pairs of the first `old` of `all` workers, and a copy may go wherever `are_apart`
    /// allows. Returns the loads once nothing moves, and the bytes that have moved.
    fn settle(seed: u64, old: u32, all: u32, are_apart: fn(u32, u32) -> bool) -> (Loads, u64) {
        let (random, mut files) = (&mut StdRng::seed_from_u64(seed), Vec::new());
        while files.len() < 60 * all as usize {
            let [one, other] = [(); 2].map(|()| random.random_range(0..old));
            let stats = FileStats { bytes: random.random_range(0..20 * MIB), ..Default::default() };
            let location = Location::Store(SegmentId { job: JobId(1), serial: files.len() as u64 });
            let holders = vec![WorkerId(one), WorkerId(other)];
            files.extend(
                are_apart(one, other)
                    .then(|| TableFile { holders, ..TableFile::at(location, stats) }),
            );
        }
        let mut moved_bytes = 0;
        for round in 0.. {
            let bytes = (0..all).map(|it| (WorkerId(it), 0)).collect();
            let (mut loads, mut moves) = (Loads { bytes, ..Loads::default() }, Vec::new());
            let movable = Vec::from_iter(files.iter().map(|file| {
                file.holders.iter().for_each(|&it| loads.add(it, file.stats.bytes as i64));
                let segment = file.location.segment().unwrap();
                let managed = ManagedFile { segment, file, stores: &file.holders };
                Movable {
                    rule: Redundancy::TwoWorkers,
                    managed,
                    pair: [0, 1].map(|it| file.holders[it]),
                }
            }));
            let partners = |_, of: WorkerId| {
                (0..all).filter(|&it| are_apart(it, of.0)).map(WorkerId).collect()
            };
            let begin = |file: &Movable, it| {
                let has_room = moves.len() < 2 * all as usize;
                moves.extend(has_room.then_some((file.managed.segment.serial, it)));
                has_room
            };
            if !loads.even_out(&movable, round, partners, begin) {
                return (loads, moved_bytes);
            }
            for (serial, Move { staying, to, bytes, .. }) in moves {
                assert!(are_apart(staying.0, to.0), "seed {seed}");
                files[serial as usize].holders = vec![staying, to];
                moved_bytes += bytes;
            }
        }
        unreachable!()
    }

    #[test]
    fn new_workers_fill_up_and_little_more_moves_than_must() {
        for (seed, (old, all)) in (0..).zip([(2, 3), (4, 6), (12, 24), (20, 21), (3, 30)]) {
            let (loads, moved_bytes) = settle(seed, old, all, |one, other| one != other);
            assert!(loads.fullest() * 100 <= loads.mean() * 113, "from {old} to {all}");
            let least_bytes = loads.mean() * u64::from(all - old);
            let bound = least_bytes * 13 / 10 + loads.mean() * u64::from(old) / 10;
            assert!(moved_bytes <= bound, "from {old} to {all}: {moved_bytes} for {least_bytes}");
        }
    }

    #[test]
    fn racks_of_unequal_size_are_each_evened_out() {
        let (loads, _) = settle(0, 8, 12, |one, other| (one % 4 == 0) != (other % 4 == 0));
        for is_small in [true, false] {
            let rack = loads.bytes.iter().filter(|(it, _)| (it.0 % 4 == 0) == is_small);
            let rack = Vec::from_iter(rack.map(|it| *it.1));
            let gap = rack.iter().max().unwrap() - rack.iter().min().unwrap();
            assert!(gap <= loads.gap_min(), "{rack:?}");
        }
    }
}
