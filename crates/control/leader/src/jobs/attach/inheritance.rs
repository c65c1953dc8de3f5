//! Keeps the files that only managed copies have, when a replicated table is attached again.
//!
//! A listing shows that the user has deleted a file only if it comes from a worker that had the file. If all
//! of those are down, have retired or have lost their disks, the file stays in the table.
//!
//! A new disk or machine at an owner's address gives the same listing as a deletion, once anything has been
//! written to it. So an owner is believed only while it lists at least half of the files that it had.

use std::collections::{BTreeMap, HashMap, HashSet};

use lazyjoin_catalog::{Replicas, Version};
use lazyjoin_model::{Failure, JobId, Location, Redundancy, Roster, Table, TableFile, WorkerId};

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
    Deleted,
    /// The worker could not look.
    Unknown,
    /// The user has accepted that the worker's input is another now.
    Replaced,
}

pub(super) struct Inheritance<'a, A> {
    pub earlier: Option<&'a Version>,
    pub roster: &'a Roster,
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
        Ok(Draft { table, replicas, earlier: self.earlier.map(|it| it.table.job) })
    }

    /// The files to keep. Fails if only a worker that may have another disk shows that one was deleted.
    fn unlisted(
        &self,
        folder: &str,
        listed: &BTreeMap<String, TableFile>,
    ) -> Result<Unlisted<'_>, Failure> {
        let mut kept = Unlisted::new();
        let Some(Version { table, replicas: Some(replicas), .. }) = self.earlier else {
            return Ok(kept);
        };
        if !names(&replicas.folder).eq(names(folder)) {
            return Ok(kept);
        }
        let shares = shares(table, replicas, listed);
        for file in table.files.iter().filter(|it| as_listed(it, listed).is_none()) {
            let replica = replicas.of(file);
            let owners = |absence| {
                replica.owners.iter().copied().filter(move |&it| (self.absence_at)(it) == absence)
            };
            if owners(Absence::Deleted).any(|it| shares[&it].is_mostly_there())
                || (self.gives_up_lost_files && replica.stores.is_empty())
            {
                continue;
            }
            if let Some(owner) = owners(Absence::Deleted).next() {
                let (address, Share { had, has }) = (&self.roster[owner].address, shares[&owner]);
                return Err(Failure::IncompleteInput(format!(
                    "{address} lists only {has} of the {had} files that it had, so it may have another \
                     disk, and the managed copies of `{}` may be the last; pass --accept-input {address} \
                     to keep such files, or attach once without --replicate if you have deleted them",
                    file.location
                )));
            }
            kept.insert(&file.location, (file, owners(Absence::Unknown).collect()));
        }
        Ok(kept)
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

/// How many files of the earlier version a worker owned, and how many of those paths it still lists.
#[derive(Clone, Copy, Default)]
struct Share {
    had: usize,
    has: usize,
}

impl Share {
    fn is_mostly_there(self) -> bool {
        2 * self.has >= self.had
    }
}

fn shares(
    table: &Table,
    replicas: &Replicas,
    listed: &BTreeMap<String, TableFile>,
) -> BTreeMap<WorkerId, Share> {
    let mut shares = BTreeMap::<_, Share>::new();
    for file in &table.files {
        let now = as_listed(file, listed);
        for owner in &replicas.of(file).owners {
            let share = shares.entry(*owner).or_default();
            share.had += 1;
            share.has += usize::from(now.is_some_and(|it| it.holders.contains(owner)));
        }
    }
    shares
}

fn as_listed<'a>(
    file: &TableFile,
    listed: &'a BTreeMap<String, TableFile>,
) -> Option<&'a TableFile> {
    if let Location::Input(path) = &file.location { listed.get(path) } else { None }
}

fn names(folder: &str) -> impl Iterator<Item = &str> {
    folder.split('/').filter(|name| !["", "."].contains(name))
}
