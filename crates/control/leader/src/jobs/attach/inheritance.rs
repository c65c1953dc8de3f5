//! Keeps the files that only managed copies have, when a replicated table is attached again.
//!
//! A listing shows that the user has deleted a file only if it comes from a worker that had the file, and it takes
//! one from each of those. If any is down, has retired or has lost its disk, the file stays in the table.
//!
//! A new, restored or older disk at an owner's address gives the same listing as a deletion. So an owner is
//! believed only if [`Owners`] finds that it has the same one.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use lazyjoin_catalog::{Replicas, Version};
use lazyjoin_model::{
    Address, Failure, JobId, Landmark, Location, Redundancy, Roster, Table, TableFile, WorkerId,
    managed_serial,
};
use lazyjoin_protocol::session::{FileState, Sighting};
use lazyjoin_rows::Glob;

use super::acceptance::Acceptance;
use super::owners::{Change, Owners, Share};
use crate::schemas::Schemas;

/// A table that is yet to get its managed copies. Its holders are the workers that have listed each file, but
/// only one of those that see it on the same disk.
pub(super) struct Draft {
    pub table: Table,
    pub replicas: Replicas,
    /// The version that it replaces, if that has managed copies.
    pub earlier: Option<JobId>,
    /// How many workers had retired. The id of a later one may have gone to a new worker.
    pub retired: usize,
}

/// Each listed copy's inode, by the file's [serial](managed_serial).
pub(super) type States = BTreeMap<(u64, WorkerId), FileState>;

impl Draft {
    pub fn warning(&self) -> Option<String> {
        let mut unlisted = self.table.files.iter().filter(|file| file.holders.is_empty());
        let (example, others) = (&unlisted.next()?.location, unlisted.count());
        Some(format!(
            "`{example}` and {others} more are kept from their managed copies, since the workers that had \
             them are absent or have other disks now; if their rows are now in other files too, they count \
             twice, and an attach without --replicate leaves them out"
        ))
    }
}

/// What a worker's answer shows about a file that it once had, and has not listed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Absence {
    /// It was deleted, or lost with a disk.
    Gone,
    /// It is gone, and the user has stated that it was deleted.
    Deleted,
    /// The worker could not look.
    Unknown,
    /// The user has accepted that the worker's input is another now.
    Replaced,
}

pub(super) struct Inheritance<'a, A> {
    pub earlier: Option<&'a Version>,
    pub roster: &'a Roster,
    /// Of the workers that could look.
    pub sightings: &'a BTreeMap<WorkerId, Sighting>,
    pub states: &'a States,
    /// It leaves [`Absence::Deleted`] to `acceptance`.
    pub absence_at: A,
    pub acceptance: Acceptance<'a>,
    /// Whether a file with no managed copy in the catalog is sure to have none.
    pub knows_all_copies: bool,
    /// Whether an unlisted file that is sure to have no managed copy is left out. One that has any never is, even if
    /// their workers are down, since the commit would delete them.
    pub allows_absent: bool,
}

impl<A: Fn(WorkerId) -> Absence> Inheritance<'_, A> {
    /// `schemas` are those of the `listed` files, and are unified.
    pub fn draft(
        &self,
        job: JobId,
        folder: &str,
        rule: Redundancy,
        listed: &BTreeMap<String, TableFile>,
        schemas: &mut Schemas,
    ) -> Result<Draft, Failure> {
        self.refuse_damage(listed)?;
        let mut unlisted = self.unlisted(folder, listed)?;
        let bare = |file: &TableFile| TableFile { holders: Vec::new(), ..file.clone() };
        let mut files = Vec::from_iter(listed.values().cloned());
        files.extend(unlisted.values().map(|(file, _)| bare(file)));
        files.sort_by(|a, b| a.location.cmp(&b.location));
        if let Some((earlier, (example, _))) = self.earlier.zip(unlisted.values().next()) {
            schemas.inherit(&earlier.table, example);
        }
        let mut table = schemas.table(job, folder, files)?;
        if let Some(earlier) = self.earlier {
            refuse_twins(&table, &earlier.table)?;
        }
        let mut replicas = Replicas::new(folder.into(), rule, &table)?;
        for file in &mut table.files {
            let mark = |&it| Some((it, self.state(file, it)?.write_mark));
            replicas.of_mut(file).write_marks = file.holders.iter().filter_map(mark).collect();
            self.count_each_disk_once(file);
            if let Some((_, owners)) = unlisted.remove(&file.location) {
                let earlier = self.earlier.iter().flat_map(|it| &it.replicas);
                let marks = earlier.flat_map(|it| it.of(file).write_marks.clone()).collect();
                (replicas.of_mut(file).owners, replicas.of_mut(file).write_marks) = (owners, marks);
            }
        }
        replicas.landmarks = self.landmarks();
        let (earlier, retired) = (self.earlier.map(|it| it.table.job), self.roster.retired_count());
        Ok(Draft { table, replicas, earlier, retired })
    }

    fn state(&self, file: &TableFile, holder: WorkerId) -> Option<FileState> {
        let serial = managed_serial(&file.location.to_string(), &file.stats);
        self.states.get(&(serial, holder)).copied()
    }

    /// Workers that share an `--input` take turns, so that each scans some of its files.
    fn count_each_disk_once(&self, file: &mut TableFile) {
        let (mut in_turn, mut inodes) = (file.holders.clone(), BTreeSet::new());
        in_turn.sort_unstable();
        in_turn.rotate_left(file.stats.checksum.0 as usize % file.holders.len().max(1));
        in_turn.retain(|&it| self.state(file, it).is_none_or(|it| inodes.insert(it.inode)));
        file.holders.retain(|it| in_turn.contains(it));
    }

    /// A worker that could not look keeps the ones that it had.
    fn landmarks(&self) -> BTreeMap<WorkerId, Vec<Landmark>> {
        let earlier = self.earlier.iter().flat_map(|it| &it.replicas);
        let mut landmarks = BTreeMap::from_iter(earlier.flat_map(|it| it.landmarks.clone()));
        landmarks.extend(self.sightings.iter().map(|(&worker, it)| (worker, it.landmarks.clone())));
        landmarks.retain(|_, own| !own.is_empty());
        landmarks
    }

    /// Fails if a copy has other bytes than it had, under whatever name, though nothing has written it.
    fn refuse_damage(&self, listed: &BTreeMap<String, TableFile>) -> Result<(), Failure> {
        let Some(Version { table, replicas: Some(replicas), .. }) = self.earlier else {
            return Ok(());
        };
        let marks = table.files.iter().flat_map(|file| {
            replicas.of(file).write_marks.iter().map(|&it| (it, file.stats.checksum))
        });
        let checksums: HashMap<_, _> = marks.collect();
        for (path, file) in listed.iter().filter(|it| !self.acceptance.covers_bytes(it.1)) {
            for &holder in &file.holders {
                let then =
                    self.state(file, holder).and_then(|it| checksums.get(&(holder, it.write_mark)));
                if then.is_some_and(|&it| it != file.stats.checksum) {
                    return Err(doubt_of_rewrite(
                        &self.roster[holder].address,
                        path,
                        Change::Damaged,
                    ));
                }
            }
        }
        Ok(())
    }

    /// The files to keep. Fails if only a worker that may have another disk shows that one was deleted
    /// or written again.
    fn unlisted(
        &self,
        folder: &str,
        listed: &BTreeMap<String, TableFile>,
    ) -> Result<Unlisted<'_>, Failure> {
        let mut kept = Unlisted::new();
        let Some(Version { table, replicas: Some(replicas), .. }) = self.earlier else {
            return Ok(kept);
        };
        let owners = Owners::new(table, replicas, listed, self.sightings);
        let is_selected = Glob::selection(folder);
        for file in &table.files {
            let Location::Input(path) = &file.location else { continue };
            let now = listed.get(path);
            if now.is_some_and(|it| it.stats.checksum == file.stats.checksum)
                || !is_selected(path)
                || now.is_some_and(|it| self.acceptance.covers_bytes(it))
            {
                continue;
            }
            match now {
                Some(now) => self.check_rewrite(path, file, now, replicas, &owners)?,
                None => {
                    let heirs = self.owners_if_kept(path, file, replicas, &owners)?;
                    kept.extend(heirs.map(|heirs| (&file.location, (file, heirs))));
                }
            }
        }
        Ok(kept)
    }

    fn owners_with(
        &self,
        absence: Absence,
        file: &TableFile,
        replicas: &Replicas,
    ) -> Vec<WorkerId> {
        let absence_at = |owner| match (self.absence_at)(owner) {
            Absence::Gone if self.acceptance.covers_owner(owner, file, replicas) => {
                Absence::Deleted
            }
            other => other,
        };
        replicas.of(file).owners.iter().copied().filter(|&it| absence_at(it) == absence).collect()
    }

    /// `None` if the file, which no worker lists, leaves the table.
    fn owners_if_kept(
        &self,
        path: &str,
        file: &TableFile,
        replicas: &Replicas,
        owners: &Owners,
    ) -> Result<Option<Vec<WorkerId>>, Failure> {
        let replica = replicas.of(file);
        let has_no_copy = self.knows_all_copies && replica.stores.is_empty();
        if has_no_copy && self.allows_absent {
            return Ok(None);
        }
        let gone = self.owners_with(Absence::Gone, file, replicas);
        let doubted = gone.iter().filter(|&&it| !owners.has_deleted(it, path));
        let doubted =
            Vec::from_iter(doubted.map(|&it| (&self.roster[it].address, owners.share(it))));
        if !doubted.is_empty() {
            return Err(doubt_of_deletion(&doubted, path));
        }
        // With no managed copy there is nothing to keep, and nothing that the commit would delete.
        let words = gone.len() + self.owners_with(Absence::Deleted, file, replicas).len();
        if words > 0 && (words == replica.owners.len() || has_no_copy) {
            return Ok(None);
        }
        // One that is down may yet give its word. One that has another disk never will.
        let can_agree = self.owners_with(Absence::Replaced, file, replicas).is_empty();
        Ok(Some(if can_agree { replica.owners.clone() } else { Vec::new() }))
    }

    /// Fails unless the user has written the bytes that the path has `now`.
    fn check_rewrite(
        &self,
        path: &str,
        file: &TableFile,
        now: &TableFile,
        replicas: &Replicas,
        owners: &Owners,
    ) -> Result<(), Failure> {
        let (replica, is_resized) = (replicas.of(file), now.stats.bytes != file.stats.bytes);
        let [gone, deleted] =
            [Absence::Gone, Absence::Deleted].map(|it| self.owners_with(it, file, replicas));
        let change = |&owner| {
            // A copy that still has its mark has been refused as damaged.
            let is_another = is_resized || replica.write_marks.iter().any(|it| it.0 == owner);
            Some((owner, owners.change(owner, path, self.state(now, owner)?, is_another)))
        };
        let changes =
            Vec::from_iter(gone.iter().filter(|it| now.holders.contains(it)).filter_map(change));
        // If no owner has it, it was moved and written, or moved with its rot, or put back from a backup.
        let mut states = now.holders.iter().filter_map(|&it| self.state(now, it));
        let is_written = is_resized
            || states.any(|state| {
                gone.iter()
                    .chain(&deleted)
                    .all(|&it| owners.is_modified_since_attach(it, path, state))
            });
        let is_moved = || {
            is_written
                && !replica.owners.is_empty()
                && gone.len() + deleted.len() == replica.owners.len()
                && gone.iter().all(|&it| !now.holders.contains(&it) && owners.has_deleted(it, path))
        };
        if changes.iter().any(|it| it.1 == Change::Written) || is_moved() {
            return Ok(());
        }
        let (holder, change) =
            changes.first().copied().unwrap_or((now.holders[0], Change::Doubtful));
        Err(doubt_of_rewrite(&self.roster[holder].address, path, change))
    }
}

fn doubt_of_deletion(doubted: &[(&Address, Share)], path: &str) -> Failure {
    let shares = doubted.iter().map(|(owner, Share { had, has })| {
        format!("{owner} lists only {has} of the {had} files that it had")
    });
    let shares = Vec::from_iter(shares).join(", ");
    let owners = Vec::from_iter(doubted.iter().map(|it| it.0.to_string())).join(",");
    let each = if doubted.len() > 1 { " each" } else { "" };
    Failure::IncompleteInput(format!(
        "{shares}, and{each} may have a new or restored disk, so the managed copies of `{path}` may be \
         the last; pass --accept-input {owners} to keep such files, or --accept-deletions {owners} if \
         you have deleted them"
    ))
}

fn doubt_of_rewrite(owner: &Address, path: &str, change: Change) -> Failure {
    let doubt = match change {
        Change::Damaged => "though its size and times show no write, so it is damaged",
        _ => "which may have a restored disk, so it may be older than its managed copies",
    };
    Failure::IncompleteInput(format!(
        "`{path}` has changed on {owner}, {doubt}; to keep the attached rows, restore it from an `export` \
         of the table, or move it away and pass --accept-input {owner}, and to replace them pass \
         --accept-deletions {owner}"
    ))
}

/// Fails if a new file has the rows of one that no worker lists. It may be that file, put back under another name.
fn refuse_twins(table: &Table, earlier: &Table) -> Result<(), Failure> {
    let kept = table.files.iter().filter(|it| it.holders.is_empty() && it.stats.rows > 0);
    let kept: HashMap<_, _> = kept.map(|it| ((it.stats, &it.partition_values), it)).collect();
    let known: HashSet<_> = earlier.files.iter().map(|it| (&it.location, it.stats)).collect();
    for new in table.files.iter().filter(|it| !known.contains(&(&it.location, it.stats))) {
        if let Some(old) = kept.get(&(new.stats, &new.partition_values)) {
            let (new, old) = (&new.location, &old.location);
            return Err(Failure::IncompleteInput(format!(
                "`{new}` has the same bytes as `{old}`, which no worker lists and which is kept from its \
                 managed copies, so their rows would count twice; if they are one file, give it its old \
                 name, and if you want both, put it under both names"
            )));
        }
    }
    Ok(())
}

/// Files that no worker lists, each with the owners that it is to have.
type Unlisted<'a> = BTreeMap<&'a Location, (&'a TableFile, Vec<WorkerId>)>;
