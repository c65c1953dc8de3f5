//! Finds copies of attached files that their attach did not see, as on a worker that was down then.
//!
//! A worker is [searched](super::table_search) for each table in turn. It is credited with all of a table's files at
//! once. So a worker that has any has been searched, and only a scrub has it look again. That is not so
//! for a table that a recovery has restored, whose manifest lacks the copies that were found after its commit.
//!
//! A replicated table counts on the user's own copies, so their workers look them up regularly, and read them
//! at a scrub. A copy that is gone or differs no longer counts, and a managed one takes its place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Catalog, TableCommand, Version};
use lazyjoin_model::{Checksum, InputState, JobId, Location, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Answer, Order};

use super::table_search::{Scope, TableSearch, counts_on_own_copy, has_known_copy, position};
use crate::cluster::log::Log;
use crate::cluster::outbox::Topic;
use crate::cluster::views::{Decider, Observer};

/// The time between two look-ups of the replicated tables. It is 17 minutes for a million files.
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

/// It always has one open question, which is about the last of its tables.
type Search = Vec<TableSearch>;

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
        let location = Location::Input(path);
        let versions = log.catalog().tables().versions();
        let found = versions.filter_map(|it| Some((it, position(it, &location)?)));
        let found =
            found.filter(|(it, at)| it.table.files[*at as usize].stats.checksum == checksum);
        for (version, at) in Vec::from_iter(found.map(|(it, at)| (it.table.job, at))) {
            self.uncredit(worker, version, vec![at], log);
        }
    }

    /// The worker could not show its own copy of the file whose managed copies have this name.
    pub fn lacks(&mut self, worker: WorkerId, name: SegmentId, log: &mut Log) {
        let version = log.catalog().tables().version(name.job);
        let at = version.and_then(|it| position(it, &it.stored(name)?.location));
        self.uncredit(worker, name.job, Vec::from_iter(at), log);
    }

    fn uncredit(&mut self, worker: WorkerId, version: JobId, mut files: Vec<u32>, log: &mut Log) {
        let Some(table) = log.catalog().tables().version(version) else { return };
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
        let mut due = Vec::from_iter(due.map(|(worker, scope)| (worker, scope, Search::new())));
        if due.is_empty() {
            return;
        }
        for version in catalog.tables().versions().filter(|it| is_searched(it)) {
            let replicas = version
                .replicas
                .iter()
                .flat_map(|it| version.table.files.iter().map(|file| it.of(file)));
            let owners = BTreeSet::from_iter(replicas.flat_map(|it| &it.owners));
            let mut held = BTreeMap::<_, usize>::new();
            for file in &version.table.files {
                let own = file.holders.iter().filter(|&&it| has_known_copy(version, file, it));
                own.for_each(|&holder| *held.entry(holder).or_default() += 1);
            }
            for (worker, scope, search) in &mut due {
                let enough = match scope {
                    Scope::Replicated => 0,
                    Scope::WithNoFileHere if version.order.epoch == catalog.recovery().epoch() => 1,
                    Scope::WithNoFileHere | Scope::WithAnyFileElsewhere => {
                        version.table.files.len()
                    }
                };
                if owners.contains(worker) || *held.get(worker).unwrap_or(&0) < enough {
                    search.push(TableSearch::new(version.table.job, *worker, *scope));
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
        let table = search.last_mut().expect("it was asked about a table");
        if let Some(version) = searched(table.version, cluster.catalog()) {
            let lost = table.answered(answer, version, cluster.fleet);
            self.uncredit(worker, table.version, lost, cluster.log);
        }
        self.go_on(worker, search, cluster);
    }

    fn go_on(&mut self, worker: WorkerId, mut search: Search, cluster: &mut Decider) {
        while let Some(mut table) = search.pop() {
            let Some(version) = searched(table.version, cluster.catalog()) else { continue };
            if let Some(question) = table.next_question(version) {
                search.push(table);
                self.searches.insert(worker, search);
                return cluster.outbox.ask(worker, question, Topic::InputSearch);
            }
            let (id, (doubles, found)) = (table.version, table.finish(version));
            self.uncredit(worker, id, doubles, cluster.log);
            found.into_iter().for_each(|it| cluster.log.must_apply(it));
        }
    }
}

/// The files that have left a table are kept only as managed copies, and at other positions than before.
fn is_searched(version: &Version) -> bool {
    version.table.files.first().is_some_and(|it| matches!(it.location, Location::Input(_)))
        && version.kept_until().is_none()
}

fn searched(version: JobId, catalog: &Catalog) -> Option<&Version> {
    catalog.tables().version(version).filter(|it| is_searched(it))
}
