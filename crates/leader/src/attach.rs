//! Makes a table of the files that lie under one folder of the workers' `--input`.
//!
//! A file that only an absent worker has would be left out without anyone knowing. So an attach
//! waits for every worker, and goes ahead without those that are down only if the files that it has
//! seen have more copies than there are such workers.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_catalog::Command;
use lazyjoin_model::{
    Failure, FileFacts, JobId, Labels, Location, Schema, Summary, Table, TableFile, WorkerId,
    WorkerState,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Described, Question};

use crate::Cluster;
use crate::outbox::{Subject, Topic};
use crate::watch::Watch;

/// A worker reads all of its files before it answers, and cannot say how far it is.
const PATIENCES_MAX: f64 = 30.0;

/// A table is one entry of the quorum's log, which bounds it at about a million files.
const LISTING_BYTES_MAX: usize = 128 << 20;
const ENTRY_BYTES: usize = 64;

/// An absent worker is taken to have at most this many times the files of the fullest present one.
const ABSENT_SHARE_MAX: usize = 2;
const NAMES_MAX: usize = 20;

pub(crate) struct Attach {
    job: JobId,
    folder: String,
    allows_absent: bool,
    watch: Watch,
    answered: BTreeSet<WorkerId>,
    files: BTreeMap<String, (FileFacts, Vec<WorkerId>)>,
    sightings: Sightings,
    /// The distinct schemas, each with the first file that has it.
    schemas: Vec<(String, Schema)>,
}

impl Attach {
    pub fn new(job: JobId, folder: String, allows_absent: bool, watch: Watch) -> Attach {
        let (answered, files, sightings, schemas) = Default::default();
        Attach { job, folder, allows_absent, watch, answered, files, sightings, schemas }
    }

    pub fn review(&mut self, cluster: &mut Cluster) {
        if cluster.catalog().jobs().running(self.job).is_none() {
            return;
        }
        let roster = cluster.catalog().roster().iter().map(|(worker, _)| worker);
        let (down, awaited): (Vec<_>, Vec<_>) = roster
            .filter(|worker| !self.answered.contains(worker))
            .partition(|&worker| cluster.fleet.state(worker) == WorkerState::Down);
        let seems_whole = self.sightings.can_do_without(down.len());
        if awaited.is_empty() && !self.answered.is_empty() && (seems_whole || self.allows_absent) {
            return match self.table() {
                Ok(table) => {
                    let warnings = warnings(&down, seems_whole, cluster);
                    let summary = Summary { warnings, ..Summary::default() };
                    cluster.conclude(self.job, Command::Publish { table, summary: summary.into() });
                }
                Err(failure) => cluster.fail(self.job, failure),
            };
        }

        for &worker in &awaited {
            if !cluster.outbox.is_asking_about(worker, self.job) {
                let question = Question::Describe { folder: self.folder.clone() };
                cluster.outbox.ask(worker, question, Topic::Job(self.job, Subject::Files));
            }
        }
        let is_reading = |&worker: &WorkerId| cluster.fleet.state(worker) == WorkerState::Up;
        if awaited.iter().any(is_reading) && self.watch.patiences_spent(cluster) < PATIENCES_MAX {
            self.watch.advance(cluster);
        } else if self.watch.has_expired(cluster) {
            let obstacle = self.obstacle(&awaited, &down, cluster);
            self.watch.give_up(vec![obstacle], cluster);
        }
    }

    /// Whether the table may come to name this worker as a holder.
    pub fn may_name(&self, worker: WorkerId, cluster: &Cluster) -> bool {
        self.answered.contains(&worker) || cluster.fleet.state(worker) != WorkerState::Down
    }

    fn obstacle(&self, awaited: &[WorkerId], down: &[WorkerId], cluster: &Cluster) -> String {
        if let Some(&worker) = awaited.first() {
            return format!("{} has not listed its files", cluster.address(worker));
        } else if down.is_empty() {
            return "the cluster has no workers".into();
        }
        let names = down.iter().take(NAMES_MAX).map(|&it| cluster.address(it).to_string());
        let more = (down.len() > NAMES_MAX).then(|| format!("{} more", down.len() - NAMES_MAX));
        format!(
            "files under `{}` may lie only with workers that are down ({}); start or retire them, \
             or pass --allow-absent-workers to leave such files out",
            self.folder,
            Vec::from_iter(names.chain(more)).join(", ")
        )
    }

    pub fn described(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Cluster) {
        let outcome = match answer {
            Answer::Described(described) => self.merge(worker, described, cluster),
            Answer::Failed { file, fault } => {
                let file = file.unwrap_or_else(|| self.folder.clone());
                Err(match fault {
                    Fault::Escapes => Failure::PathEscapes(file),
                    _ => Failure::BadFile {
                        file,
                        worker: cluster.address(worker),
                        reason: fault.to_string(),
                    },
                })
            }
            _ => return,
        };
        match outcome {
            Ok(()) if self.answered.len() == cluster.catalog().roster().iter().len() => {
                self.review(cluster)
            }
            Ok(()) => {}
            Err(failure) => cluster.fail(self.job, failure),
        }
    }

    fn merge(
        &mut self,
        worker: WorkerId,
        described: Described,
        cluster: &Cluster,
    ) -> Result<(), Failure> {
        self.answered.insert(worker);
        self.sightings.note_listing(described.files.len());
        for (file, facts, schema) in described.files {
            if let Some(schema) = described.schemas.get(schema as usize)
                && self.schemas.iter().all(|(_, known)| known != schema)
            {
                self.schemas.push((file.clone(), schema.clone()));
            }
            let (known, holders) = self.files.entry(file.clone()).or_insert((facts, Vec::new()));
            if (known.bytes, known.checksum) != (facts.bytes, facts.checksum) {
                let workers = [holders[0], worker].map(|holder| cluster.address(holder));
                return Err(Failure::CopiesDiffer { file, workers });
            }
            holders.push(worker);
            self.sightings.note_copy(holders.len());
        }
        Ok(())
    }

    fn table(&mut self) -> Result<Table, Failure> {
        let files = std::mem::take(&mut self.files).into_iter();
        let files = files.map(|(path, (facts, holders))| TableFile {
            location: Location::Input(path),
            facts,
            labels: Labels::default(),
            holders,
        });
        table_of(self.job, &self.folder, files.collect(), &mut self.schemas)
    }
}

/// `schemas` are the distinct ones among the files, each with a file that has it.
pub(crate) fn table_of(
    job: JobId,
    folder: &str,
    mut files: Vec<TableFile>,
    schemas: &mut [(String, Schema)],
) -> Result<Table, Failure> {
    let entry_bytes = |file: &TableFile| {
        let path = file.location.to_string();
        path.len() + Labels::of_path(&path).to_string().len() + ENTRY_BYTES
    };
    if files.iter().map(entry_bytes).sum::<usize>() > LISTING_BYTES_MAX {
        return Err(Failure::TooManyFiles(files.len()));
    }
    schemas.sort_by(|a, b| a.0.cmp(&b.0));
    let ((first, schema), rest) =
        schemas.split_first().ok_or_else(|| Failure::NoFiles(folder.into()))?;
    let schema = rest.iter().try_fold(schema.clone(), |schema, (file, other)| {
        lazyjoin_rows::unify(&schema, other).map_err(|error| Failure::SchemasDisagree {
            files: [first.clone(), file.clone()],
            reason: error.to_string(),
        })
    })?;
    let paths: Vec<_> = files.iter().map(|file| file.location.to_string()).collect();
    let below = Vec::from_iter(paths.iter().map(|path| below(folder, path)));
    let (schema, labels) = lazyjoin_rows::label(schema, &below).map_err(|(files, error)| {
        let files = files.map(|file| paths[file].clone());
        Failure::SchemasDisagree { files, reason: error.to_string() }
    })?;
    files.iter_mut().zip(labels).for_each(|(file, labels)| file.labels = labels);
    Ok(Table { job, schema, files })
}

/// The rest of a path that lies in `folder`, however that was spelled.
fn below<'a>(folder: &str, path: &'a str) -> &'a str {
    let names = folder.split('/').filter(|name| !["", "."].contains(name));
    names.fold(path, |rest, name| rest.strip_prefix(name).unwrap_or(rest).trim_start_matches('/'))
}

/// How often the files have been seen.
#[derive(Default)]
struct Sightings {
    /// How many files have a first copy, how many a second, and so on.
    by_copy: Vec<usize>,
    listing_max: usize,
}

impl Sightings {
    fn note_listing(&mut self, files: usize) {
        self.listing_max = self.listing_max.max(files);
    }

    fn note_copy(&mut self, ordinal: usize) {
        self.by_copy.resize(self.by_copy.len().max(ordinal), 0);
        self.by_copy[ordinal - 1] += 1;
    }

    /// Whether every file seems to have a copy more than there are absent workers. Some file must
    /// show so many, and the copies that others lack must be few enough for the absent to have.
    fn can_do_without(&self, absent: usize) -> bool {
        let Some(seen) = self.by_copy.get(..=absent) else { return absent == 0 };
        let unseen: usize = seen.iter().map(|files| seen[0] - files).sum();
        unseen <= absent * self.listing_max * ABSENT_SHARE_MAX
    }
}

fn warnings(down: &[WorkerId], seems_whole: bool, cluster: &Cluster) -> Vec<String> {
    let consequence = match seems_whole {
        true => "but the files here are kept on several workers, so none seems to be missing",
        false => "so any file that only it has is left out",
    };
    let warning = |&worker| format!("{} is down, {consequence}", cluster.address(worker));
    down.iter().take(NAMES_MAX).map(warning).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// File `f` of 120 lies on `copies(f)` neighbours among 12 workers, of which the first are down.
    fn goes_ahead(copies: impl Fn(usize) -> usize, absent: usize) -> bool {
        let (mut sightings, mut seen) = (Sightings::default(), [0; 120]);
        for worker in absent..12 {
            let held =
                Vec::from_iter((0..120).filter(|&file| (worker + 120 - file) % 12 < copies(file)));
            sightings.note_listing(held.len());
            for file in held {
                seen[file] += 1;
                sightings.note_copy(seen[file]);
            }
        }
        sightings.can_do_without(absent)
    }

    #[test]
    fn fewer_workers_may_be_absent_than_files_have_copies() {
        for (copies, absent) in (1..4).flat_map(|copies| (0..5).map(move |it| (copies, it))) {
            assert_eq!(goes_ahead(|_| copies, absent), absent < copies, "{copies}, {absent}");
        }
    }

    #[test]
    fn some_files_with_two_copies_do_not_vouch_for_many_with_one() {
        assert!(!goes_ahead(|file| if file < 60 { 2 } else { 1 }, 1));
    }
}
