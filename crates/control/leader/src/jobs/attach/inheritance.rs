//! Keeps the files that only managed copies have, when a replicated table is attached again.
//!
//! A listing shows that the user has deleted a file only if it comes from a worker that had the file. If all
//! of those are down, have retired or have lost their disks, the file stays in the table.
//!
//! A new, restored or older disk at an owner's address gives the same listing as a deletion. So an owner is
//! believed only if [`Owners`] finds that it has the same one.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;

use lazyjoin_catalog::{Replicas, Version};
use lazyjoin_model::{
    Address, Failure, JobId, Landmark, Location, Redundancy, Roster, Table, TableFile, WorkerId,
};
use lazyjoin_protocol::session::Sighting;
use lazyjoin_rows::{Glob, GlobMatch};

use super::owners::{Owners, Share};
use crate::schemas::Schemas;

/// A table that is yet to get its managed copies. Its holders are the workers that have listed each file.
pub(super) struct Draft {
    pub table: Table,
    pub replicas: Replicas,
    /// The version that it replaces, if that has managed copies.
    pub earlier: Option<JobId>,
}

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
    /// The user has stated that it was deleted.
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
    pub absence_at: A,
    /// Whether an unlisted file that has no managed copy is left out. One that has any never is, even if
    /// their workers are down, since the commit would delete them.
    pub gives_up_lost_files: bool,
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
        let mut unlisted = self.unlisted(folder, listed)?;
        let bare = |file: &TableFile| TableFile { holders: Vec::new(), ..file.clone() };
        let mut files = Vec::from_iter(listed.values().cloned());
        files.extend(unlisted.values().map(|(file, _)| bare(file)));
        files.sort_by(|a, b| a.location.cmp(&b.location));
        let table = match self.earlier.zip(unlisted.keys().next()) {
            None => schemas.table(job, folder, files)?,
            Some((earlier, _)) if listed.is_empty() => {
                Table::new(job, earlier.table.schema.clone(), files)
            }
            Some((earlier, example)) => {
                let mut table = schemas.table(job, folder, files)?;
                if table.schema != earlier.table.schema {
                    let unified = lazyjoin_rows::unify(&earlier.table.schema, &table.schema);
                    table.schema = unified.map_err(|error| {
                        let other = listed.keys().next_back().cloned().unwrap_or_default();
                        Failure::SchemasDisagree {
                            files: [example.to_string(), other],
                            reason: error.to_string(),
                        }
                    })?;
                }
                table
            }
        };
        if let Some(earlier) = self.earlier {
            refuse_twins(&table, &earlier.table)?;
        }
        let mut replicas = Replicas::new(folder.into(), rule, &table)?;
        for file in &table.files {
            if let Some((_, owners)) = unlisted.remove(&file.location) {
                replicas.of_mut(file).owners = owners;
            }
        }
        replicas.landmarks = self.landmarks();
        Ok(Draft { table, replicas, earlier: self.earlier.map(|it| it.table.job) })
    }

    /// A worker that could not look keeps the ones that it had.
    fn landmarks(&self) -> BTreeMap<WorkerId, Vec<Landmark>> {
        let earlier = self.earlier.iter().flat_map(|it| &it.replicas);
        let mut landmarks = BTreeMap::from_iter(earlier.flat_map(|it| it.landmarks.clone()));
        landmarks.extend(self.sightings.iter().map(|(&worker, it)| (worker, it.landmarks.clone())));
        landmarks.retain(|_, own| !own.is_empty());
        landmarks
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
        let (owners, is_selected) =
            (Owners::new(table, replicas, listed, self.sightings), selection(folder));
        for file in &table.files {
            let Location::Input(path) = &file.location else { continue };
            let (replica, now) = (replicas.of(file), listed.get(path));
            let with = |absence| {
                replica.owners.iter().copied().filter(move |&it| (self.absence_at)(it) == absence)
            };
            if now.is_some_and(|it| it.stats.checksum == file.stats.checksum)
                || !is_selected(path)
                || with(Absence::Deleted).next().is_some()
            {
                continue;
            }
            if let Some(now) = now {
                let present = with(Absence::Gone).chain(with(Absence::Replaced));
                let writers = Vec::from_iter(present.filter(|it| now.holders.contains(it)));
                // A file that has lost its owners may have been put back from a backup.
                let is_believed = match writers.is_empty() {
                    true => with(Absence::Gone).any(|it| owners.has_deleted(it, path)),
                    false => writers.iter().any(|&it| owners.has_rewritten(it, path)),
                };
                let is_accepted = |&it: &WorkerId| (self.absence_at)(it) == Absence::Deleted;
                if !is_believed && !now.holders.iter().any(is_accepted) {
                    return Err(doubt_of_rewrite(&self.roster[now.holders[0]].address, path));
                }
            } else if !(with(Absence::Gone).any(|it| owners.has_deleted(it, path))
                || self.gives_up_lost_files && replica.stores.is_empty())
            {
                if let Some(owner) = with(Absence::Gone).next() {
                    return Err(doubt_of_deletion(
                        &self.roster[owner].address,
                        owners.share(owner),
                        path,
                    ));
                }
                kept.insert(&file.location, (file, with(Absence::Unknown).collect()));
            }
        }
        Ok(kept)
    }
}

fn doubt_of_deletion(owner: &Address, Share { had, has }: Share, path: &str) -> Failure {
    Failure::IncompleteInput(format!(
        "{owner} lists only {has} of the {had} files that it had, and may have a new or restored disk, \
         so the managed copies of `{path}` may be the last; pass --accept-input {owner} to keep such \
         files, or --accept-deletions {owner} if you have deleted them"
    ))
}

fn doubt_of_rewrite(owner: &Address, path: &str) -> Failure {
    Failure::IncompleteInput(format!(
        "`{path}` has changed on {owner}, which may have a restored disk, so it may be older than its \
         managed copies; to keep those, move it away and pass --accept-input {owner}, and to replace \
         them pass --accept-deletions {owner}"
    ))
}

/// Whether an attach of this folder or glob would take a file at a path.
fn selection(folder: &str) -> impl Fn(&str) -> bool {
    let names = folder.split('/').filter(|name| !["", "."].contains(name));
    let folder = Vec::from_iter(names).join("/");
    let glob = Glob::split(&folder).and_then(|_| Glob::parse(&folder).ok());
    move |path| {
        Path::new(path).starts_with(&folder)
            || glob.as_ref().is_some_and(|it| it.test(path) == GlobMatch::Whole)
    }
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

/// Files that no worker lists, each with the owners that may still have it.
type Unlisted<'a> = BTreeMap<&'a Location, (&'a TableFile, Vec<WorkerId>)>;
