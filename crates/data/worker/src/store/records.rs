//! A record of every drop, replacement, failure or revocation that this worker has witnessed, which a recovery
//! would otherwise undo. Calls block.
//!
//! A record is an empty file such as `dropped/JOB-settled`, which has no contents to be damaged. Dropping a table
//! is how a full disk is freed, and such a disk may refuse even that file. So the worker keeps spare files,
//! and renames one into a *stand-in* such as `spare-records/dropped.JOB-settled`. Once the record itself is
//! written, the stand-in becomes a spare again.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use lazyjoin_model::{Fact, Gap, KeyId, WORKER_STAMP};
use lazyjoin_protocol::session::Answer;

use super::{names, old_names};
use crate::disk::Disk;
use crate::pool::lock;

/// As many as the catalog remembers. Each kind of fact has this limit, beyond which chosen names
/// [move on](old_names).
const DROPPED_MAX: usize = 20_000;
/// A drop takes two. All their names fit in a folder's first block of 4 KiB, so no rename needs room.
const SPARES: usize = 64;
/// Jobs fail on a full disk, and must leave most spares to the drops that free it.
const STAND_INS_FOR_FAILURES_MAX: usize = 16;
/// A disk that was full before it had a reserve may take an empty file but no folder, so stand-ins then
/// lie in `--data` itself. Many would leave that folder no room to rename the worker's mark.
const LOOSE_STAND_INS_MAX: usize = 8;
/// Records that are taken over must not take the few inodes that drops have just freed.
const INODES_LEFT_MIN: u64 = 1_000;

pub struct DropRecords {
    disk: Arc<Disk>,
    reserve: PathBuf,
    /// Whether every folder and every spare was there when last seen.
    is_stocked: AtomicBool,
    /// A listing could miss a record that is being moved.
    moving: Mutex<()>,
}

impl DropRecords {
    pub(super) fn new(disk: Arc<Disk>) -> DropRecords {
        let reserve = disk.data.join("spare-records");
        let (is_stocked, moving) = Default::default();
        DropRecords { disk, reserve, is_stocked, moving }
    }

    /// Records what the leader asks for. A disk that has no room for failures is still a witness of the rest.
    pub fn witness(&self, facts: &[Fact]) -> io::Result<Answer> {
        let (failures, others): (Vec<_>, Vec<_>) = facts.iter().copied().partition(is_failure);
        let (lasting, others): (Vec<_>, Vec<_>) = others.into_iter().partition(can_wait);
        self.record(&others)?;
        if let (_, Err(error)) = self.write(&lasting) {
            tracing::warn!(%error, "cannot record what has become of some tables");
        }
        let has_failures = failures.is_empty() || self.record(&failures).is_ok();
        Ok(if has_failures { Answer::Synced } else { Answer::SyncedWithoutFailures })
    }

    /// It succeeds only if every fact would survive a power cut. Call it with none too, which fills the reserve.
    fn record(&self, facts: &[Fact]) -> io::Result<()> {
        if facts.is_empty() && self.is_stocked.load(Ordering::Relaxed) {
            return Ok(());
        }
        let _moving = lock(&self.moving);
        self.is_stocked.store(self.restock().unwrap_or(false), Ordering::Relaxed);
        let (refused, Err(error)) = self.write(facts) else { return Ok(()) };
        self.is_stocked.store(false, Ordering::Relaxed);
        if self.disk.watch(|| self.place_stand_ins(&refused))? {
            let folder = if self.reserve.is_dir() { &self.reserve } else { &self.disk.data };
            return self.disk.sync_upwards(folder);
        }
        Err(error)
    }

    /// Records what other workers have witnessed, latest first. Nothing waits for that, so it uses up no
    /// spare. Nor does it ever displace a record of this worker's own.
    pub fn take_over(&self, facts: &[Fact]) -> io::Result<()> {
        if facts.is_empty() {
            return Ok(());
        }
        self.leave_inodes(facts.len())?;
        // One folder that fails must not keep the records of the others off the disk.
        names::FACT_FOLDERS.map(|kind| self.fill_up(kind, facts)).into_iter().collect()
    }

    /// Fails if so many new files would leave the disk short of inodes.
    pub(super) fn leave_inodes(&self, files: usize) -> io::Result<()> {
        // Some file systems have no count of inodes, and report none at all.
        let is_short = rustix::fs::statvfs(&self.disk.data)
            .is_ok_and(|it| it.f_files > 0 && it.f_favail < files as u64 + INODES_LEFT_MIN);
        if is_short { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn fill_up(&self, kind: &str, facts: &[Fact]) -> io::Result<()> {
        let folder = self.disk.data.join(kind);
        let names = facts.iter().map(|&fact| (fact, names::of_fact(fact)));
        let paths =
            names.filter(|(_, it)| it.0 == kind).map(|(fact, it)| (fact, folder.join(it.1)));
        let missing = Vec::from_iter(paths.filter(|it| !it.1.exists()));
        if missing.is_empty() {
            return Ok(());
        }
        let room = DROPPED_MAX.saturating_sub(names::facts(&self.disk.data, kind)?.len());
        if kind == names::SPENT_FOLDER && room < missing.len() {
            let _moving = lock(&self.moving);
            let known = HashSet::<_>::from_iter(old_names::list(&self.disk)?);
            let surplus = missing[room..].iter().map(|it| it.0);
            old_names::add(&self.disk, surplus.filter(|it| !known.contains(it)))?;
        }
        for (age, (_, path)) in missing.iter().take(room).enumerate() {
            // These dates have them forgotten before all others, and the earliest first.
            let date = UNIX_EPOCH + Duration::from_secs((room - age) as u64);
            self.disk.watch(|| {
                self.disk.make_folder(&folder)?;
                File::create(path).map(|file| drop(file.set_modified(date)))
            })?;
        }
        self.disk.sync_upwards(&folder)
    }

    pub fn list(&self) -> io::Result<Vec<Fact>> {
        // In this order no name is missed while it moves.
        Ok([self.list_in(&names::FACT_FOLDERS)?, old_names::list(&self.disk)?].concat())
    }

    pub fn latest_open_gap(&self) -> io::Result<Option<u64>> {
        let facts = self.list_in(&[names::RECOVERED_FOLDER])?;
        Ok(Gap::open_among(facts.iter().copied()).map(|gap| gap.epoch).max())
    }

    pub fn revoked(&self) -> io::Result<Vec<KeyId>> {
        let key = |fact| if let Fact::Revoked { id, .. } = fact { Some(id) } else { None };
        Ok(self.list_in(&[names::REVOKED_FOLDER])?.into_iter().filter_map(key).collect())
    }

    /// The facts in these folders, and all that have stand-ins.
    fn list_in(&self, folders: &[&str]) -> io::Result<Vec<Fact>> {
        let _moving = lock(&self.moving);
        let mut facts = Vec::from_iter(self.stand_ins()?.into_iter().map(|it| it.0));
        for kind in folders {
            facts.extend(names::facts(&self.disk.data, kind)?);
        }
        Ok(facts)
    }

    fn stand_ins(&self) -> io::Result<Vec<(Fact, PathBuf)>> {
        Ok([names::stand_ins(&self.reserve)?, names::stand_ins(&self.disk.data)?].concat())
    }

    fn spares(&self) -> impl Iterator<Item = PathBuf> {
        (0..SPARES).map(|number| self.reserve.join(number.to_string()))
    }

    /// Returns whether each fact has one now.
    fn place_stand_ins(&self, facts: &[Fact]) -> io::Result<bool> {
        let present = HashSet::<_>::from_iter(self.stand_ins()?.into_iter().map(|it| it.0));
        let mut loose = names::stand_ins(&self.disk.data)?.len();
        let mut spares = self.spares().filter(|it| it.exists());
        let mut failures = present.iter().copied().filter(is_failure).count();
        for &fact in facts.iter().filter(|it| !present.contains(it)) {
            failures += usize::from(is_failure(&fact));
            if is_failure(&fact) && failures > STAND_INS_FOR_FAILURES_MAX {
                return Ok(false);
            }
            let name = names::of_stand_in(fact);
            if spares.next().is_some_and(|it| fs::rename(it, self.reserve.join(&name)).is_ok()) {
                continue;
            }
            loose += 1;
            // A second name for an empty file needs no inode.
            let (stamp, path) = (self.disk.data.join(WORKER_STAMP), self.disk.data.join(name));
            let place = || File::create(&path).is_ok() || fs::hard_link(stamp, &path).is_ok();
            // Failures get half of these.
            if loose > LOOSE_STAND_INS_MAX >> u8::from(is_failure(&fact)) || !place() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Writes the records that have stand-ins, and makes the missing spares. Returns whether it did all that.
    fn restock(&self) -> io::Result<bool> {
        let folders = names::FACT_FOLDERS.map(|kind| self.disk.data.join(kind));
        let is_made = |path: &PathBuf| fs::create_dir(path).is_ok() || path.is_dir();
        let has_folders = self.disk.watch(|| is_made(&self.reserve) & folders.iter().all(is_made));
        let stand_ins = self.disk.watch(|| self.stand_ins())?;
        let (refused, _) = self.write(&Vec::from_iter(stand_ins.iter().map(|it| it.0)));
        let has_changed = self.disk.watch(|| {
            let missing = Vec::from_iter(self.spares().filter(|it| !it.exists()));
            let mut missing = missing.into_iter().skip(refused.len()).peekable();
            let has_changed = missing.peek().is_some();
            for (_, path) in stand_ins.iter().filter(|it| !refused.contains(&it.0)) {
                match missing.next_if(|_| path.starts_with(&self.reserve)) {
                    Some(spare) => fs::rename(path, spare)?,
                    None => fs::remove_file(path)?,
                }
            }
            missing.try_for_each(|spare| File::create(spare).map(drop)).map(|()| has_changed)
        })?;
        if has_changed {
            self.disk.sync(&self.reserve)?;
        }
        Ok(has_folders && refused.is_empty())
    }

    /// Returns the facts whose records it could not write and sync, and an error if there are any.
    fn write(&self, facts: &[Fact]) -> (Vec<Fact>, io::Result<()>) {
        let (mut refused, mut outcome) = (Vec::new(), Ok(()));
        let mut refuse = |facts: &[Fact], error| {
            refused.extend(facts);
            outcome = Err(error);
        };
        for kind in names::FACT_FOLDERS {
            let (folder, mut written) = (self.disk.data.join(kind), Vec::new());
            for &fact in facts.iter().filter(|&&it| names::of_fact(it).0 == kind) {
                let path = folder.join(names::of_fact(fact).1);
                let create = || self.disk.make_folder(&folder).and_then(|()| File::create(path));
                match self.disk.watch(create) {
                    Ok(_) => written.push(fact),
                    Err(error) => refuse(&[fact], error),
                }
            }
            if written.is_empty() {
                continue;
            }
            if let Err(error) = self.disk.sync_upwards(&folder) {
                refuse(&written, error);
            } else if let Err(error) = self.forget_oldest(kind, &written) {
                tracing::warn!(%error, kind, "cannot remove the oldest records");
            }
        }
        (refused, outcome)
    }

    fn forget_oldest(&self, kind: &str, new: &[Fact]) -> io::Result<()> {
        let folder = self.disk.data.join(kind);
        let path_of = |&fact: &Fact| folder.join(names::of_fact(fact).1);
        let mut recorded = names::facts(&self.disk.data, kind)?;
        if kind == names::ENDED_FOLDER {
            recorded.sort_unstable_by(|a, b| b.cmp(a));
            recorded.dedup_by(|earlier, later| {
                let is_covered = matches!((*earlier, *later), (Fact::Ended(a), Fact::Ended(b)) if a.subject() == b.subject());
                is_covered.then(|| self.disk.deleter.remove(path_of(earlier))).is_some()
            });
        }
        if let Some(excess) = recorded.len().checked_sub(DROPPED_MAX + 1) {
            let date = |fact| path_of(fact).metadata().and_then(|it| it.modified()).ok();
            let mut all = Vec::from_iter(recorded.iter().map(|fact| (date(fact), *fact)));
            // The new records must count as the newest, even if the clock has gone back.
            let newest =
                all.iter().filter_map(|it| it.0).max().map(|it| it + Duration::from_secs(1));
            let new = HashSet::<_>::from_iter(new);
            for (written_at, fact) in all.iter_mut().filter(|it| new.contains(&it.1)) {
                *written_at = newest;
                newest.map_or(Ok(()), |at| File::open(path_of(fact))?.set_modified(at))?;
            }
            all.sort();
            let oldest = all[..=excess].iter().map(|it| it.1);
            if kind == names::SPENT_FOLDER {
                old_names::add(&self.disk, oldest.clone())?;
            }
            oldest.for_each(|fact| self.disk.deleter.remove(path_of(&fact)));
        }
        Ok(())
    }
}

/// These matter only once other records are forgotten, or once the disk is filled, and are taken over until they are
/// written. So they take no spare from the drops that make room.
fn can_wait(fact: &Fact) -> bool {
    matches!(fact, Fact::Ended(_) | Fact::Inherited(_) | Fact::Gap(_))
}

fn is_failure(fact: &Fact) -> bool {
    matches!(fact, Fact::Failed { .. })
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::time::SystemTime;

    use lazyjoin_model::{Ending, JobId};

    use super::*;

    fn start(data: &Path) -> DropRecords {
        DropRecords::new(Arc::new(Disk::new(data.into())))
    }

    fn dropped(job: usize) -> Fact {
        Fact::Dropped(JobId(job as u64))
    }

    fn listed(data: &Path) -> Vec<Fact> {
        let mut facts = start(data).list().unwrap();
        facts.sort();
        facts
    }

    /// A link to nowhere is no folder, and none can be made in its place.
    fn obstruct(path: &Path) {
        fs::remove_dir_all(path).ok();
        std::os::unix::fs::symlink("nowhere", path).unwrap();
    }

    #[test]
    fn a_record_that_the_disk_has_refused_outlasts_a_restart() {
        for has_reserve in [true, false] {
            let data = tempfile::tempdir().unwrap();
            let (data, kinds) = (data.path(), ["dropped", "spent"]);
            let facts = vec![dropped(1), Fact::Spent(([7; 16], 3))];
            start(data).record(&[]).unwrap();
            let obstacles = kinds.into_iter().chain((!has_reserve).then_some("spare-records"));
            obstacles.clone().for_each(|it| obstruct(&data.join(it)));
            for _ in 0..SPARES {
                start(data).record(&facts).unwrap();
            }
            assert_eq!(listed(data), facts);

            obstacles.for_each(|it| fs::remove_file(data.join(it)).unwrap());
            let records = start(data);
            records.record(&[]).unwrap();
            assert!(records.stand_ins().unwrap().is_empty());
            assert!(records.spares().all(|it| it.exists()));
            assert_eq!(listed(data), facts);
        }
    }

    #[test]
    fn failures_on_a_full_disk_leave_most_spares_to_drops() {
        let data = tempfile::tempdir().unwrap();
        let records = start(data.path());
        let failed = |job: usize| Fact::Failed {
            name: ([7; 16], job as u32),
            is_generated: job.is_multiple_of(2),
            is_for_store: job.is_multiple_of(3),
        };
        ["dropped", "failed", "failed-generated"]
            .iter()
            .for_each(|it| obstruct(&data.path().join(it)));
        let mut facts = Vec::from_iter((0..STAND_INS_FOR_FAILURES_MAX).map(failed));
        assert_eq!(records.witness(&facts).unwrap(), Answer::Synced);
        for job in 0..SPARES - STAND_INS_FOR_FAILURES_MAX {
            let answer = records.witness(&[failed(99), dropped(job)]).unwrap();
            assert_eq!(answer, Answer::SyncedWithoutFailures);
            facts.push(dropped(job));
        }
        facts.sort();
        assert_eq!(listed(data.path()), facts);
    }

    #[test]
    fn a_fact_is_refused_once_no_stand_in_is_left() {
        let data = tempfile::tempdir().unwrap();
        let (records, room) = (start(data.path()), SPARES + LOOSE_STAND_INS_MAX);
        obstruct(&data.path().join("dropped"));
        (0..room).for_each(|job| records.record(&[dropped(job)]).unwrap());
        assert!(records.record(&[dropped(room)]).is_err());
        records.record(&[dropped(0)]).unwrap();
        assert_eq!(listed(data.path()), Vec::from_iter((0..room).map(dropped)));

        fs::remove_file(data.path().join("dropped")).unwrap();
        records.record(&[dropped(room)]).unwrap();
        assert_eq!(listed(data.path()), Vec::from_iter((0..=room).map(dropped)));
        assert_eq!(fs::read_dir(&records.reserve).unwrap().count(), SPARES);
    }

    #[test]
    fn records_that_were_taken_over_displace_none_and_the_earliest_is_forgotten_first() {
        let data = tempfile::tempdir().unwrap();
        let (records, latest) = (start(data.path()), DROPPED_MAX + 1);
        records.record(&[dropped(latest)]).unwrap();
        let earlier = Vec::from_iter((0..latest).rev().map(dropped));
        earlier.chunks(DROPPED_MAX / 3).for_each(|page| records.take_over(page).unwrap());
        assert!(listed(data.path()).into_iter().eq((2..=latest).map(dropped)));
        records.record(&[dropped(latest + 1)]).unwrap();
        assert!(listed(data.path()).into_iter().eq((3..=latest + 1).map(dropped)));
    }

    #[test]
    fn no_chosen_name_is_forgotten_whether_it_was_witnessed_or_taken_over() {
        let data = tempfile::tempdir().unwrap();
        let records = start(data.path());
        let names =
            Vec::from_iter((0..DROPPED_MAX as u32 + 200).map(|it| Fact::Spent(([7; 16], it))));
        let (earlier, later) = names.split_at(DROPPED_MAX + 100);
        (0..2).for_each(|_| records.take_over(earlier).unwrap());
        records.witness(later).unwrap();
        assert!(listed(data.path()) == names);
        assert_eq!(fs::read_dir(data.path().join("spent")).unwrap().count(), DROPPED_MAX);
    }

    #[test]
    fn a_gap_is_open_until_it_is_disproved() {
        let data = tempfile::tempdir().unwrap();
        let records = start(data.path());
        let gap = |epoch| Fact::Gap(Gap { epoch, after: (u64::MAX, 3) });
        let facts = [gap(10), gap(20), Fact::Disproved(20), Fact::Inherited(JobId(1))];
        records.witness(&facts).unwrap();
        assert_eq!(listed(data.path()), facts);
        assert_eq!(records.latest_open_gap().unwrap(), Some(10));
    }

    #[test]
    fn earlier_records_that_the_disk_refused_are_written_once_it_is_mended() {
        let data = tempfile::tempdir().unwrap();
        let (records, folder) = (start(data.path()), data.path().join("dropped"));
        obstruct(&folder);
        assert!(records.take_over(&[dropped(2), dropped(1)]).is_err());
        assert_eq!(listed(data.path()), []);

        fs::remove_file(&folder).unwrap();
        records.take_over(&[dropped(2), dropped(1)]).unwrap();
        assert_eq!(listed(data.path()), [dropped(1), dropped(2)]);
    }

    #[test]
    fn a_name_that_is_dropped_again_and_again_has_one_ending() {
        let data = tempfile::tempdir().unwrap();
        let records = start(data.path());
        let ending = |table, sequence| {
            Fact::Ended(Ending { table: [table; 16], since_epoch: 3, at: (u64::MAX, sequence) })
        };
        for fact in [ending(1, 5), ending(2, 6), ending(1, 7), ending(1, 4)] {
            records.witness(&[fact]).unwrap();
        }
        assert_eq!(listed(data.path()), [ending(1, 7), ending(2, 6)]);
    }

    #[test]
    fn a_new_record_outlasts_those_from_before_the_clock_went_back() {
        let data = tempfile::tempdir().unwrap();
        let records = start(data.path());
        records.record(&Vec::from_iter((0..DROPPED_MAX).map(dropped))).unwrap();
        let next_year = SystemTime::now() + Duration::from_secs(365 * 24 * 3600);
        for entry in fs::read_dir(data.path().join("dropped")).unwrap() {
            File::open(entry.unwrap().path()).unwrap().set_modified(next_year).unwrap();
        }
        let new = [DROPPED_MAX, DROPPED_MAX + 1].map(dropped);
        new.iter().for_each(|&fact| records.record(&[fact]).unwrap());
        let kept = records.list().unwrap();
        assert!(kept.len() == DROPPED_MAX && new.iter().all(|it| kept.contains(it)));
    }
}
