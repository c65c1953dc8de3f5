//! Finds copies of attached files that their attach did not see, as on a worker that was down then.
//!
//! A worker lists the folder of each table in turn, and reads the files that are new to the catalog against
//! their checksums. It is credited with all of a table's at once. So a worker that has any has been
//! searched, and only a scrub has it look again.
//!
//! A replicated table counts on the user's own copies, so their workers list its folder regularly, and read its
//! files at a scrub. A copy that is gone or differs no longer counts, and a managed one takes its place.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lazyjoin_catalog::{Replicas, TableCommand, Version};
use lazyjoin_model::{
    Checksum, FileStats, InputState, JobId, Location, Marks, SegmentId, TableFile, WorkerId,
};
use lazyjoin_protocol::session::{Answer, Order, Question};
use lazyjoin_protocol::{Fault, is_io_error};

use crate::cluster::log::Log;
use crate::cluster::outbox::Topic;
use crate::cluster::read_back::batch;
use crate::cluster::views::{Decider, Observer};

/// The time between two listings of the replicated tables. It is 17 minutes for a million files.
const RELISTING_GAP: Duration = Duration::from_secs(30);
const RELISTING_GAP_PER_FILE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct InputSearch {
    /// The workers that begin a search at the next review at which they have none.
    due: BTreeMap<WorkerId, Scope>,
    searches: BTreeMap<WorkerId, Search>,
    /// What each worker has last said of its `--input`, in its present session.
    inputs: BTreeMap<WorkerId, InputState>,
    relisted_at: Duration,
    /// Whether a replicated file has lost a copy since [`InputSearch::take_loss`].
    has_loss: bool,
}

/// The tables whose folders a worker lists.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    /// Those of which it has had a file that is replicated. Only a file that has no holder
    /// left is read. The other scopes include these tables.
    #[default]
    Replicated,
    WithNoFileHere,
    WithAnyFileElsewhere,
}

/// It always has one open question, which is about the last of `tables`.
#[derive(Default)]
struct Search {
    /// Each with its folder.
    tables: Vec<(JobId, String)>,
    unread: VecDeque<(String, FileStats)>,
    sound: Vec<String>,
    unsound: Vec<String>,
    scope: Scope,
}

impl InputSearch {
    pub(super) fn schedule(&mut self, worker: WorkerId, scope: Scope) {
        let due = self.due.entry(worker).or_insert(scope);
        *due = scope.max(*due);
    }

    pub fn note_input(&mut self, worker: WorkerId, state: InputState) {
        self.inputs.insert(worker, state);
        self.schedule(worker, Scope::WithNoFileHere);
    }

    pub(super) fn forget(&mut self, worker: WorkerId) {
        self.due.remove(&worker);
        self.searches.remove(&worker);
        self.inputs.remove(&worker);
    }

    pub(super) fn take_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_loss)
    }

    /// The worker's file at `path` does not have this checksum.
    pub fn differs(&mut self, worker: WorkerId, path: String, checksum: Checksum, log: &mut Log) {
        let location = Location::Input(path.clone());
        let is_it =
            |it: &&Version| it.file_at(&location).is_some_and(|it| it.stats.checksum == checksum);
        let versions = log.catalog().tables().versions().filter(is_it);
        for version in Vec::from_iter(versions.map(|it| it.table.job)) {
            self.uncredit(worker, version, vec![path.clone()], log);
        }
    }

    /// The worker could not show its own copy of the file whose managed copies have this name.
    pub fn lacks(&mut self, worker: WorkerId, name: SegmentId, log: &mut Log) {
        let file = log.catalog().tables().version(name.job).and_then(|it| it.stored(name));
        let paths = Vec::from_iter(file.map(|it| it.location.to_string()));
        self.uncredit(worker, name.job, paths, log);
    }

    fn uncredit(&mut self, worker: WorkerId, version: JobId, paths: Vec<String>, log: &mut Log) {
        let Some(table) = log.catalog().tables().version(version) else { return };
        let mut files = positions(paths, table);
        files.retain(|&at| counts_on_own_copy(table, &table.table.files[at as usize], worker));
        if !files.is_empty() {
            tracing::warn!(%worker, %version, files = files.len(), "attached files are missing or have changed");
            log.must_apply(TableCommand::LostInputs { version, worker, files });
            self.has_loss = true;
        }
    }

    /// Whether every worker's `--input` has been searched, so that no copy is left to find.
    pub fn is_complete(&self, cluster: Observer) -> bool {
        let catalog = cluster.catalog();
        let is_faulty = |(&worker, state)| catalog.inputs().history(worker).fault(state).is_some();
        self.due.is_empty()
            && self.searches.is_empty()
            && catalog.roster().stable().all(|it| cluster.outbox.is_in_session(it))
            && !self.inputs.iter().any(is_faulty)
    }

    /// Begins all due searches at once, so that one pass over the catalog's files serves them all.
    pub(super) fn review(&mut self, cluster: &mut Decider) {
        let catalog = cluster.catalog();
        let replicated = catalog.tables().versions().filter(|it| it.replicas.is_some());
        let files: usize = replicated.map(|it| it.table.files.len()).sum();
        let gap = RELISTING_GAP + RELISTING_GAP_PER_FILE * files as u32;
        if files > 0 && cluster.fleet.now() > self.relisted_at + gap {
            self.relisted_at = cluster.fleet.now();
            catalog.roster().stable().for_each(|it| self.schedule(it, Scope::Replicated));
        }
        let has_input = |worker| {
            cluster.outbox.is_in_session(worker) && !catalog.roster()[worker].site.is_ephemeral()
        };
        let due = self.due.extract_if(.., |worker, _| !self.searches.contains_key(worker));
        let due = due.filter(|&(worker, _)| has_input(worker));
        let mut due = Vec::from_iter(
            due.map(|(worker, scope)| (worker, scope, Search { scope, ..Search::default() })),
        );
        if due.is_empty() {
            return;
        }
        for version in catalog.tables().versions() {
            let Some(folder) = common_folder(&version.table.files) else { continue };
            let folder = version.replicas.as_ref().map_or(folder, |it| &it.folder);
            let replicas = version
                .replicas
                .iter()
                .flat_map(|it| version.table.files.iter().map(|file| it.of(file)));
            let owners = BTreeSet::from_iter(replicas.flat_map(|it| &it.owners));
            let mut held = BTreeMap::<_, usize>::new();
            let holders = version.table.files.iter().flat_map(|file| &file.holders);
            holders.for_each(|&holder| *held.entry(holder).or_default() += 1);
            for (worker, scope, search) in &mut due {
                let enough = match scope {
                    Scope::Replicated => 0,
                    Scope::WithNoFileHere => 1,
                    Scope::WithAnyFileElsewhere => version.table.files.len(),
                };
                if owners.contains(worker) || *held.get(worker).unwrap_or(&0) < enough {
                    search.tables.push((version.table.job, folder.to_owned()));
                }
            }
        }
        for (worker, _, search) in due {
            let replicated = cluster.catalog().tables().versions().flat_map(|it| &it.replicas);
            let landmarks = replicated.filter_map(|it| it.landmarks.get(&worker)).flatten();
            let landmarks = Vec::from_iter(landmarks.cloned());
            if !landmarks.is_empty() {
                cluster.outbox.order(worker, Order::Landmarks(landmarks));
            }
            self.go_on(worker, search, cluster);
        }
    }

    pub fn answered(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Decider) {
        let mut search = self.searches.remove(&worker).expect("a question ends with its session");
        let &(version, _) = search.tables.last().expect("it was asked about a table");
        match (answer, cluster.catalog().tables().version(version)) {
            (Answer::Listed(listed, _), Some(version)) => {
                search.unsound = unlisted(&listed, worker, version);
                search.unread = unproven(listed, worker, version, search.scope);
            }
            (Answer::Failed { fault, .. }, Some(version)) if search.unread.is_empty() => {
                if fault == Fault::Missing || matches!(&fault, Fault::Disk(it) if is_io_error(it)) {
                    search.unsound = unlisted(&[], worker, version);
                }
            }
            (Answer::InputsVerified(verdicts), Some(_)) => {
                let read = search.unread.drain(..verdicts.len().min(search.unread.len()));
                for ((path, _), verdict) in read.zip(verdicts) {
                    if verdict.is_ok() { &mut search.sound } else { &mut search.unsound }
                        .push(path);
                }
            }
            _ => search.unread.clear(),
        }
        self.uncredit(worker, version, std::mem::take(&mut search.unsound), cluster.log);
        if search.unread.is_empty() {
            search.tables.pop();
            let paths = std::mem::take(&mut search.sound);
            let files = cluster.catalog().tables().version(version).map(|it| {
                let mut files = positions(paths, it);
                files.retain(|&at| !it.table.files[at as usize].holders.contains(&worker));
                files
            });
            if let Some(files) = files.filter(|it| !it.is_empty()) {
                tracing::info!(%worker, %version, files = files.len(), "attached files are found");
                cluster.log.must_apply(TableCommand::FoundInputs { version, worker, files });
            }
        }
        self.go_on(worker, search, cluster);
    }

    fn go_on(&mut self, worker: WorkerId, search: Search, cluster: &mut Decider) {
        let Some((_, folder)) = search.tables.last() else { return };
        let question = match search.unread.is_empty() {
            true => Question::List { folder: folder.clone(), marks: Marks::Ignored },
            false => Question::VerifyInputs(batch(search.unread.iter().cloned())),
        };
        cluster.outbox.ask(worker, question, Topic::InputSearch);
        self.searches.insert(worker, search);
    }
}

/// The deepest folder that has all of these sorted files, if they lie under `--input`. A lone file
/// stands for itself, since the user may have named one that the listing of its folder leaves out.
fn common_folder(files: &[TableFile]) -> Option<&str> {
    let [Location::Input(first), Location::Input(last)] =
        [files.first()?, files.last()?].map(|it| &it.location)
    else {
        return None;
    };
    if files.len() == 1 {
        return Some(first);
    }
    let mut slashes = first.rmatch_indices('/').map(|(at, _)| at);
    Some(slashes.find(|&at| last.starts_with(&first[..=at])).map_or(".", |at| &first[..at]))
}

/// Whether a replicated version counts on the worker's `--input` for this file.
fn counts_on_own_copy(version: &Version, file: &TableFile, worker: WorkerId) -> bool {
    let is_own = |replicas: &Replicas| !replicas.of(file).stores.contains(&worker);
    file.holders.contains(&worker) && version.replicas.as_ref().is_some_and(is_own)
}

/// The copies that count in a replicated version, and are not in their worker's listing.
fn unlisted(listed: &[(String, u64)], worker: WorkerId, version: &Version) -> Vec<String> {
    let listed = BTreeSet::from_iter(listed.iter().map(|(path, bytes)| (path.as_str(), *bytes)));
    let files = version.table.files.iter().filter(|it| counts_on_own_copy(version, it, worker));
    let files = files.map(|file| (file.location.to_string(), file.stats.bytes));
    files
        .filter(|(path, bytes)| !listed.contains(&(path.as_str(), *bytes)))
        .map(|it| it.0)
        .collect()
}

fn unproven(
    listed: Vec<(String, u64)>,
    worker: WorkerId,
    version: &Version,
    scope: Scope,
) -> VecDeque<(String, FileStats)> {
    let candidate = |(path, bytes): (String, u64)| {
        let file = version.file_at(&Location::Input(path.clone()))?;
        let is_due = match scope {
            Scope::Replicated => file.holders.is_empty(),
            _ if !file.holders.contains(&worker) => true,
            Scope::WithNoFileHere => false,
            Scope::WithAnyFileElsewhere => counts_on_own_copy(version, file, worker),
        };
        (file.stats.bytes == bytes && is_due).then_some((path, file.stats))
    };
    listed.into_iter().filter_map(candidate).collect()
}

fn positions(paths: Vec<String>, version: &Version) -> Vec<u32> {
    let find = |location| version.table.files.binary_search_by(|it| it.location.cmp(&location));
    paths.into_iter().map(Location::Input).flat_map(find).map(|at| at as u32).collect()
}
