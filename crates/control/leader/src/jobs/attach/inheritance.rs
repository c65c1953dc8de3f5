//! Keeps the files that only managed copies have, when a replicated table is attached again.
//!
//! A listing shows that the user has deleted a file only if it comes from a worker that had the file. If all
//! of those are down, have retired or have lost their disks, the file stays in the table.

use std::collections::BTreeMap;

use lazyjoin_catalog::{Replicas, Version};
use lazyjoin_model::{Failure, JobId, Location, Redundancy, Table, TableFile, WorkerId};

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
             them are absent or have other disks now; an attach without --replicate leaves them out"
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

pub(super) struct Inheritance<'a, A, L> {
    pub earlier: Option<&'a Version>,
    pub absence_at: A,
    /// Whether an unlisted file with these managed copies is to be left out, for want of any to read.
    pub is_given_up: L,
}

impl<A: Fn(WorkerId) -> Absence, L: Fn(&[WorkerId]) -> bool> Inheritance<'_, A, L> {
    /// `schemas` are those of the `listed` files, and are unified.
    pub fn draft(
        &self,
        job: JobId,
        folder: &str,
        rule: Redundancy,
        listed: &BTreeMap<String, TableFile>,
        schemas: &mut Schemas,
    ) -> Result<Draft, Failure> {
        let mut unlisted = self.unlisted(folder, listed);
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
        let mut replicas = Replicas::new(folder.into(), rule, &table)?;
        for file in &table.files {
            if let Some((_, owners)) = unlisted.remove(&file.location) {
                replicas.of_mut(file).owners = owners;
            }
        }
        Ok(Draft { table, replicas, earlier: self.earlier.map(|it| it.table.job) })
    }

    /// Each with the owners that may still have it.
    fn unlisted(
        &self,
        folder: &str,
        listed: &BTreeMap<String, TableFile>,
    ) -> BTreeMap<&Location, (&TableFile, Vec<WorkerId>)> {
        let Some(Version { table, replicas: Some(replicas), .. }) = self.earlier else {
            return BTreeMap::new();
        };
        let kept = table.files.iter().filter_map(|file| {
            let is_unlisted =
                matches!(&file.location, Location::Input(path) if !listed.contains_key(path));
            let replica = is_unlisted.then(|| replicas.of(file))?;
            let owners = |absence| {
                replica.owners.iter().copied().filter(move |&it| (self.absence_at)(it) == absence)
            };
            let is_kept =
                owners(Absence::Deleted).next().is_none() && !(self.is_given_up)(&replica.stores);
            is_kept.then(|| (&file.location, (file, owners(Absence::Unknown).collect())))
        });
        if names(&replicas.folder).eq(names(folder)) { kept.collect() } else { BTreeMap::new() }
    }
}

fn names(folder: &str) -> impl Iterator<Item = &str> {
    folder.split('/').filter(|name| !["", "."].contains(name))
}
