//! Makes a table of the files that lie under one folder of the workers' `--input`.
//!
//! A file that only an absent worker has would be left out without anyone knowing. So an attach
//! waits for every worker that is not yet counted as down, and names those that are.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_catalog::Command;
use lazyjoin_model::{
    Failure, FileFacts, JobId, Labels, Location, Schema, Summary, Table, TableFile, WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::WorkerState;
use lazyjoin_protocol::session::{Answer, Described, Question};

use crate::Cluster;
use crate::outbox::{Subject, Topic};
use crate::watch::Watch;

/// A worker reads all of its files before it answers, and cannot say how far it is.
const PATIENCES_MAX: f64 = 30.0;

/// A table is one entry of the quorum's log, which bounds it at about a million files.
const LISTING_BYTES_MAX: usize = 128 << 20;
const ENTRY_BYTES: usize = 64;

pub(crate) struct Attach {
    job: JobId,
    folder: String,
    watch: Watch,
    answered: BTreeSet<WorkerId>,
    files: BTreeMap<String, (FileFacts, Vec<WorkerId>)>,
    /// The distinct schemas, each with the first file that has it.
    schemas: Vec<(String, Schema)>,
}

impl Attach {
    pub fn new(job: JobId, folder: String, watch: Watch) -> Attach {
        let (answered, files, schemas) = Default::default();
        Attach { job, folder, watch, answered, files, schemas }
    }

    pub fn review(&mut self, cluster: &mut Cluster) {
        if cluster.catalog().jobs().running(self.job).is_none() {
            return;
        }
        let roster = cluster.catalog().roster().iter().map(|(worker, _)| worker);
        let (down, awaited): (Vec<_>, Vec<_>) = roster
            .filter(|worker| !self.answered.contains(worker))
            .partition(|&worker| cluster.fleet.state(worker) == WorkerState::Down);
        if awaited.is_empty() && !self.answered.is_empty() {
            return match self.table() {
                Ok(table) => {
                    let summary =
                        Summary { warnings: warnings(&down, cluster), ..Summary::default() };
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
            let obstacle = match awaited.first().or(down.first()) {
                Some(&worker) => format!("{} has not listed its files", cluster.address(worker)),
                None => "the cluster has no workers".into(),
            };
            self.watch.give_up(vec![obstacle], cluster);
        }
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

fn warnings(down: &[WorkerId], cluster: &Cluster) -> Vec<String> {
    let warning = |&worker| {
        format!("{} is down, so any file that only it has is left out", cluster.address(worker))
    };
    down.iter().take(20).map(warning).collect()
}
