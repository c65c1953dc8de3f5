//! Finds copies of attached files that their attach did not see, as on a worker that was down then.
//!
//! A worker lists the folder of each table in turn, and reads the files that are new to the catalog against
//! their checksums. It is credited with all of a table's at once. So a worker that has any has been
//! searched, and only a scrub has it look again.

use std::collections::{BTreeMap, VecDeque};

use lazyjoin_catalog::{TableCommand, Version};
use lazyjoin_model::{FileStats, InputState, JobId, Location, Marks, TableFile, WorkerId};
use lazyjoin_protocol::session::{Answer, Question};

use super::verification::batch;
use crate::cluster::outbox::Topic;
use crate::cluster::views::{Decider, Observer};

#[derive(Default)]
pub(crate) struct InputSearch {
    /// The workers that begin a search at the next review at which they have none.
    due: BTreeMap<WorkerId, Scope>,
    searches: BTreeMap<WorkerId, Search>,
    /// What each worker has last said of its `--input`, in its present session.
    inputs: BTreeMap<WorkerId, InputState>,
}

/// The tables whose folders a worker lists.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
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
        let has_input = |worker| {
            cluster.outbox.is_in_session(worker) && !catalog.roster()[worker].site.is_ephemeral()
        };
        let due = self.due.extract_if(.., |worker, _| !self.searches.contains_key(worker));
        let due = due.filter(|&(worker, _)| has_input(worker));
        let mut due = Vec::from_iter(due.map(|(worker, scope)| (worker, scope, Search::default())));
        if due.is_empty() {
            return;
        }
        for version in catalog.tables().versions() {
            let Some(folder) = common_folder(&version.table.files) else { continue };
            let mut held = BTreeMap::<_, usize>::new();
            let holders = version.table.files.iter().flat_map(|file| &file.holders);
            holders.for_each(|&holder| *held.entry(holder).or_default() += 1);
            for (worker, scope, search) in &mut due {
                let enough = match scope {
                    Scope::WithNoFileHere => 1,
                    Scope::WithAnyFileElsewhere => version.table.files.len(),
                };
                if held.get(worker) < Some(&enough) {
                    search.tables.push((version.table.job, folder.to_owned()));
                }
            }
        }
        due.into_iter().for_each(|(worker, _, search)| self.go_on(worker, search, cluster));
    }

    pub fn answered(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Decider) {
        let mut search = self.searches.remove(&worker).expect("a question ends with its session");
        let &(version, _) = search.tables.last().expect("it was asked about a table");
        match (answer, cluster.catalog().tables().version(version)) {
            (Answer::Listed(listed), Some(version)) => {
                search.unread = uncredited(listed, worker, version);
            }
            (Answer::InputsVerified(verdicts), Some(_)) => {
                let read = search.unread.drain(..verdicts.len().min(search.unread.len()));
                let sound = read.zip(verdicts).filter(|&(_, is_sound)| is_sound);
                search.sound.extend(sound.map(|((path, _), _)| path));
            }
            _ => search.unread.clear(),
        }
        if search.unread.is_empty() {
            search.tables.pop();
            let paths = std::mem::take(&mut search.sound);
            let files = cluster.catalog().tables().version(version).map(|it| positions(paths, it));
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

fn uncredited(
    listed: Vec<(String, u64)>,
    worker: WorkerId,
    version: &Version,
) -> VecDeque<(String, FileStats)> {
    let candidate = |(path, bytes): (String, u64)| {
        let file = version.file_at(&Location::Input(path.clone()))?;
        (file.stats.bytes == bytes && !file.holders.contains(&worker)).then_some((path, file.stats))
    };
    listed.into_iter().filter_map(candidate).collect()
}

fn positions(paths: Vec<String>, version: &Version) -> Vec<u32> {
    let find = |location| version.table.files.binary_search_by(|it| it.location.cmp(&location));
    paths.into_iter().map(Location::Input).flat_map(find).map(|at| at as u32).collect()
}
