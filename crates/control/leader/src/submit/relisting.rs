//! Compares the table of a committed attach with the files that now lie under its folder, when a user
//! repeats its `--job-id`.
//!
//! The repeat succeeds only once the workers have listed no other file, and some copy of each file
//! has been read and has the table's checksum. That can take hours, so a comparison outlives the
//! request that began it. The client sends the same request again until there is a verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Catalog, Version};
use lazyjoin_model::{
    AttachOptions, FileStats, JobRequest, Location, Marks, TableFile, Url, Work, WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::Refusal;
use lazyjoin_protocol::session::{Answer, Heartbeat, Question};
use lazyjoin_scheduler::Fleet;

use super::resubmission::{check, outdated, repeated_commit};
use crate::cluster::lingering::Lingering;
use crate::cluster::outbox::{Inquiry, Outbox, Topic};
use crate::cluster::views::{Asker, Observer};
use crate::interface::Ticket;

const FILES_AT_ONCE: usize = 256;
/// An idle worker's heartbeats are too rare to show progress in less.
const STALL_TIMEOUT_MIN: Duration = Duration::from_secs(5);

pub(super) type Relistings = Lingering<Relisting>;

pub(super) struct Relisting {
    files: BTreeMap<String, FileStats>,
    /// The files of which no sound copy has been read yet, and whether any copy has been listed.
    unproven: BTreeMap<String, bool>,
    /// For each worker that has listed the folder, the files that it has yet to read.
    unread: BTreeMap<WorkerId, Vec<String>>,
    /// Why the others that have answered could not list it.
    faults: BTreeMap<WorkerId, String>,
    /// Why these could not read a file that they had listed, which may be unchanged all the same.
    doubts: BTreeMap<WorkerId, String>,
    change: Option<String>,
    advanced_at: Duration,
}

impl Relistings {
    /// Asks the workers whatever is due, and returns the verdict once there is one. Any request but a
    /// repeated attach from the workers' disks passes at once.
    pub fn advance(
        &mut self,
        request: &JobRequest,
        ticket: Ticket,
        cluster: &mut Asker,
    ) -> Option<Result<(), Refusal>> {
        let (catalog, now) = (cluster.catalog(), cluster.fleet.now());
        let Work::Attach { folder, options } = &request.work else { return Some(Ok(())) };
        let is_repeat = repeated_commit(request, catalog).is_some()
            && !Url::is_meant_by(folder)
            && check(request, catalog).is_ok();
        let Some(version) = catalog.tables().named(&request.into).filter(|_| is_repeat) else {
            return Some(Ok(()));
        };
        let (id, relisting) = self.resume(request, ticket, now, || Relisting::new(version, now))?;
        let verdict = relisting.verdict(request, options, version, cluster.observer());
        match verdict {
            Some(_) => self.stop(id, cluster.outbox),
            None => relisting.ask(folder, options.marks, id, cluster.fleet, cluster.outbox),
        }
        verdict
    }

    pub fn answer(&mut self, id: Ticket, worker: WorkerId, answer: Answer, cluster: Observer) {
        if let Some(relisting) = self.get_mut(id) {
            relisting.advanced_at = cluster.fleet.now();
            relisting.answer(worker, answer, cluster.catalog());
        }
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: Observer) {
        for &number in &heartbeat.advancing_questions {
            if let Some(Topic::Submission(id, Inquiry::Relisting)) =
                cluster.outbox.topic(worker, number)
                && let Some(relisting) = self.get_mut(*id)
            {
                relisting.advanced_at = cluster.fleet.now();
            }
        }
    }
}

impl Relisting {
    fn new(Version { table, replicas, .. }: &Version, now: Duration) -> Relisting {
        let files = table.files.iter().filter_map(|it| Some((path(it)?.clone(), it.stats)));
        let files = BTreeMap::from_iter(files);
        // A file that has lost its owners lives on in managed copies, which no listing shows.
        let has_owner =
            |file: &&_| replicas.as_ref().is_none_or(|it| !it.of(file).owners.is_empty());
        let owned = table.files.iter().filter(has_owner).filter_map(path);
        let unproven = owned.map(|path| (path.clone(), false)).collect();
        let (unread, faults, doubts, change) = Default::default();
        Relisting { files, unproven, unread, faults, doubts, change, advanced_at: now }
    }

    fn is_awaited(&self, worker: WorkerId) -> bool {
        !self.faults.contains_key(&worker)
            && self.unread.get(&worker).is_none_or(|it| !it.is_empty() && !self.unproven.is_empty())
    }

    fn ask(&mut self, folder: &str, marks: Marks, id: Ticket, fleet: &Fleet, outbox: &mut Outbox) {
        let topic = Topic::Submission(id, Inquiry::Relisting);
        for worker in Vec::from_iter(fleet.live()) {
            if !self.is_awaited(worker) || outbox.is_asking(worker, |it| *it == topic) {
                continue;
            }
            let question = match self.unread.get_mut(&worker) {
                None => Question::List { folder: folder.to_owned(), marks },
                Some(unread) => {
                    unread.retain(|path| self.unproven.contains_key(path));
                    let next = unread.iter().take(FILES_AT_ONCE);
                    Question::VerifyInputs(next.map(|it| (it.clone(), self.files[it])).collect())
                }
            };
            outbox.ask(worker, question, topic.clone());
        }
    }

    fn answer(&mut self, worker: WorkerId, answer: Answer, catalog: &Catalog) {
        match (answer, self.unread.get_mut(&worker)) {
            (Answer::Listed(_, input), None)
                if let Some(fault) = catalog.inputs().history(worker).fault(&input) =>
            {
                self.faults.insert(worker, format!("it {fault}"));
            }
            (Answer::Listed(listed, _), None) => {
                let mut unread = Vec::new();
                for (path, bytes) in listed {
                    match self.files.get(&path) {
                        None => self.change = Some(format!("`{path}` has appeared")),
                        Some(it) if it.bytes != bytes => {
                            self.change = Some(format!("`{path}` was rewritten"));
                        }
                        Some(_) => {
                            self.unproven.entry(path.clone()).and_modify(|it| *it = true);
                            unread.push(path);
                        }
                    }
                }
                self.unread.insert(worker, unread);
            }
            (Answer::InputsVerified(verdicts), Some(unread)) => {
                let read = unread.drain(..unread.len().min(FILES_AT_ONCE));
                for (path, verdict) in read.zip(verdicts) {
                    match verdict {
                        Ok(_) => _ = self.unproven.remove(&path),
                        Err(Fault::Changed) => {}
                        Err(fault) => _ = self.doubts.insert(worker, format!("`{path}`: {fault}")),
                    }
                }
            }
            (Answer::Failed { fault, .. }, _) => _ = self.faults.insert(worker, fault.to_string()),
            _ => _ = self.faults.insert(worker, "it gave another answer".into()),
        }
    }

    fn verdict(
        &self,
        request: &JobRequest,
        options: &AttachOptions,
        Version { table, replicas, .. }: &Version,
        cluster: Observer,
    ) -> Option<Result<(), Refusal>> {
        let changed = |change| Some(Err(outdated(request, change).into()));
        if let Some(change) = &self.change {
            return changed(change.clone());
        }
        let is_stalled =
            cluster.fleet.now() - self.advanced_at > request.stall_timeout.max(STALL_TIMEOUT_MIN);
        let roster = cluster.catalog().roster();
        if !is_stalled && roster.stable().any(|it| cluster.fleet.is_live(it) && self.is_awaited(it))
        {
            return None;
        }
        let gaps =
            roster.stable().filter(|it| self.is_awaited(*it) || self.faults.contains_key(it));
        let mut gaps = BTreeSet::from_iter(gaps);
        let is_unproven = |it: &&_| path(it).is_some_and(|it| self.unproven.contains_key(it));
        let holders = table.files.iter().filter(is_unproven).flat_map(|it| &it.holders);
        gaps.extend(holders.filter(|it| self.doubts.contains_key(it)));
        // An attach keeps a file that nobody lists from its managed copies, unless every owner has looked.
        let is_kept = |file: &TableFile| {
            let replica = replicas.as_ref().map(|it| it.of(file));
            path(file).is_some_and(|it| self.unproven.get(it) == Some(&false))
                && replica.is_some_and(|it| {
                    !it.stores.is_empty() && it.owners.iter().any(|it| gaps.contains(it))
                })
        };
        let open = Vec::from_iter(table.files.iter().filter(is_unproven).filter(|it| !is_kept(it)));
        // One copy that differs may only be damaged, so all of them must have been looked at.
        for file in open.iter().filter(|it| !it.holders.iter().any(|it| gaps.contains(it))) {
            match path(file).and_then(|it| self.unproven.get_key_value(it)) {
                Some((path, true)) => {
                    return changed(format!("`{path}` was rewritten"));
                }
                Some((path, false)) => return changed(format!("`{path}` can no longer be found")),
                None => {}
            }
        }
        // A worker that has not looked may have a new file. The attach's own options say how many
        // such workers there may be.
        if open.is_empty() {
            gaps.retain(|&it| !options.accepted_inputs.contains(&cluster.address(it)));
            if options.allows_absent || gaps.len() < options.min_copies.unwrap_or(1).max(1) as usize
            {
                return Some(Ok(()));
            }
        }
        if !is_stalled && gaps.iter().any(|&worker| self.is_awaited(worker)) {
            return None;
        }
        let &worker = gaps.first().expect("a file that is neither proven nor changed has a gap");
        let reason = self.faults.get(&worker).or(self.doubts.get(&worker)).cloned();
        let reason = reason.unwrap_or_else(|| "it or its --input does not answer".into());
        let mut reason = format!(
            "job `{}` committed earlier, but whether its files are still the same is not known, since \
             {} has not read them: {reason}",
            request.name,
            cluster.address(worker)
        );
        lazyjoin_model::abridge(&mut reason);
        Some(Err(Refusal::Unproven(reason)))
    }
}

fn path(file: &TableFile) -> Option<&String> {
    if let Location::Input(path) = &file.location { Some(path) } else { None }
}
