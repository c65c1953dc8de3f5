//! Gives each file of an attach the managed copies that it lacks, before the attach commits.
//!
//! ```text
//! each worker: lists what it stores for this job --> links what it has of the replaced version --> fetches the rest
//! ```
//!
//! Nothing is logged until the commit. A copy counts only in the session in which its worker has shown it,
//! and a new session or a new leader finds it again by the listing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lazyjoin_catalog::{ManagedFile, Replicas};
use lazyjoin_model::{JobId, Replicated, SegmentId, Table, TableFile, WorkerId};
use lazyjoin_protocol::session::{Answer, Heartbeat, Link, Question};

use super::super::recopying::{EndedCopy, Recopying};
use super::inheritance::Draft;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Director, Observer};

/// The most links in one question, and so for one sync of a folder.
const BATCH_LINKS_MAX: usize = 4096;
/// How long a worker may take no step towards its answer, before the files that it may have are copied.
const PATIENCE: Duration = Duration::from_secs(3);
/// More than a worker sends at once, so that its link does not wait for the leader.
const WANTED_PER_SOURCE: usize = 12;
/// Going through the files takes about a hundredth of this for each.
const SURVEY_GAP_PER_FILE: Duration = Duration::from_micros(30);

pub(super) struct Replicating {
    job: JobId,
    stores: BTreeMap<WorkerId, Store>,
    recopying: Recopying,
    /// The copies that are yet to be wanted, by their first source.
    waiting: BTreeMap<WorkerId, VecDeque<(SegmentId, Vec<WorkerId>)>>,
    /// The first source of each copy that is wanted.
    wanted: BTreeMap<SegmentId, WorkerId>,
    fetched: BTreeSet<(WorkerId, u64)>,
    /// The most managed copies that have counted at once.
    shown_max: usize,
    next_survey_at: Duration,
    /// Some file that lacked a copy at the last survey.
    short: Option<SegmentId>,
}

/// What one worker has shown in its present session. Files go by their serials.
#[derive(Default)]
struct Store {
    /// What it had under this job when it was first asked.
    listed: Option<BTreeSet<u64>>,
    /// The links that it has been asked for, whatever came of that.
    tried: BTreeSet<u64>,
    /// The links of its open question, and when it last took a step towards the answer.
    asked: Option<(Vec<u64>, Duration)>,
    /// Its managed copies that are synced and have the right checksums.
    shown: BTreeSet<u64>,
}

impl Store {
    fn is_expected(&self, now: Duration) -> bool {
        self.asked.as_ref().is_none_or(|&(_, at)| now <= at + PATIENCE)
    }
}

impl Replicating {
    pub fn new(job: JobId) -> Replicating {
        let (stores, recopying, waiting, wanted, fetched, shown_max, next_survey_at, short) =
            Default::default();
        Replicating {
            job,
            stores,
            recopying,
            waiting,
            wanted,
            fetched,
            shown_max,
            next_survey_at,
            short,
        }
    }

    /// Asks for the links and the copies that are lacking, and returns whether none is. Only the copies
    /// of `workers` count.
    pub fn review(
        &mut self,
        draft: &Draft,
        workers: &BTreeSet<WorkerId>,
        cluster: &mut Director,
    ) -> bool {
        let now = cluster.fleet.now();
        for &worker in workers {
            let store = self.stores.entry(worker).or_default();
            if store.listed.is_none() && store.asked.is_none() {
                store.asked = Some((Vec::new(), now));
                cluster.outbox.ask(worker, Question::Inventory(Some(self.job)), topic(self.job));
            }
        }
        let is_listing = |it: &Store| it.listed.is_none() && it.is_expected(now);
        if workers.iter().any(|it| is_listing(&self.stores[it])) {
            return false;
        }
        let is_quiet = self.wanted.is_empty() && self.stores.values().all(|it| it.asked.is_none());
        let mut is_done = false;
        if is_quiet || now >= self.next_survey_at {
            self.next_survey_at = now + SURVEY_GAP_PER_FILE * draft.table.files.len() as u32;
            is_done = self.survey(draft, workers, cluster);
        }
        self.want_more(draft, cluster);
        is_done
    }

    /// Goes through all files. Returns whether each has enough copies, and no link is awaited.
    fn survey(
        &mut self,
        draft: &Draft,
        workers: &BTreeSet<WorkerId>,
        cluster: &mut Director,
    ) -> bool {
        let (view, rule, now) = (cluster.observer(), draft.replicas.rule, cluster.fleet.now());
        let roster = view.catalog().roster();
        let (shown, mut offers) = (self.shown_by_file(workers), self.offers(draft, workers, view));
        let (mut links, mut steps, mut awaits_link) =
            (BTreeMap::<_, Vec<_>>::new(), Vec::new(), false);
        (self.short, self.waiting) = Default::default();
        for ManagedFile { segment, file, .. } in draft.replicas.all(&draft.table) {
            let holders = holders_of(file, shown.get(&segment.serial));
            let mut expected = holders.clone();
            let offers = offers.remove(&segment.serial).unwrap_or_default();
            if !roster.spreads(rule, holders.iter().copied().filter(|&it| roster.stays(it))) {
                for (worker, from) in offers.into_iter().filter(|it| !holders.contains(&it.0)) {
                    let store = &self.stores[&worker];
                    if store.asked.is_none() {
                        links.entry(worker).or_default().push(Link {
                            from,
                            to: segment,
                            stats: file.stats,
                        });
                    }
                    expected.extend(store.is_expected(now).then_some(worker));
                }
            }
            awaits_link |= expected.len() > holders.len();
            if !roster.spreads(rule, holders.iter().copied()) {
                self.short = Some(segment);
            }
            let copies = &mut self.recopying.copies;
            if holders.is_empty() || roster.spreads(rule, expected) || copies.is_hopeless(segment) {
                copies.end(segment, None, &mut steps);
                self.wanted.remove(&segment);
            } else if copies.is_wanted(segment) {
                copies.want(segment, file.stats, rule, holders);
            } else {
                self.waiting.entry(holders[0]).or_default().push_back((segment, holders));
            }
        }
        // The others are of files that an earlier draft had.
        let is_gone =
            |it: &SegmentId, _: &mut _| draft.replicas.get(it.serial, &draft.table).is_none();
        for (segment, _) in self.wanted.extract_if(.., is_gone) {
            self.recopying.copies.end(segment, None, &mut steps);
        }
        steps.into_iter().for_each(|step| cluster.carry_out(step));
        for (worker, mut links) in links {
            links.truncate(BATCH_LINKS_MAX);
            let serials = links.iter().map(|link| link.to.serial).collect();
            self.stores.entry(worker).or_default().asked = Some((serials, now));
            cluster.outbox.ask(worker, Question::Adopt(links), topic(self.job));
        }
        self.short.is_none() && !awaits_link
    }

    fn shown_by_file(&self, workers: &BTreeSet<WorkerId>) -> BTreeMap<u64, Vec<WorkerId>> {
        let mut by_file = BTreeMap::<_, Vec<_>>::new();
        for (&worker, store) in self.stores.iter().filter(|(it, _)| workers.contains(it)) {
            store.shown.iter().for_each(|&it| by_file.entry(it).or_default().push(worker));
        }
        by_file
    }

    /// For each serial, the workers that are said to store the file and have yet to show it, each with its name there.
    fn offers(
        &self,
        draft: &Draft,
        workers: &BTreeSet<WorkerId>,
        cluster: Observer,
    ) -> BTreeMap<u64, BTreeMap<WorkerId, SegmentId>> {
        let earlier = draft.earlier.and_then(|it| cluster.catalog().tables().version(it));
        let earlier = earlier.into_iter().flat_map(|version| version.managed_files());
        let earlier =
            earlier.flat_map(|it| it.stores.iter().map(move |&worker| (worker, it.segment)));
        let own = self.stores.iter().flat_map(|(&worker, store)| {
            store
                .listed
                .iter()
                .flatten()
                .map(move |&serial| (worker, SegmentId { job: self.job, serial }))
        });
        let mut offers = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (worker, name) in earlier.chain(own) {
            if workers.contains(&worker) && !self.stores[&worker].tried.contains(&name.serial) {
                offers.entry(name.serial).or_default().insert(worker, name);
            }
        }
        offers
    }

    fn want_more(&mut self, draft: &Draft, cluster: &mut Director) {
        let mut running = BTreeMap::<_, usize>::new();
        self.wanted.values().for_each(|&source| *running.entry(source).or_default() += 1);
        for (&source, waiting) in &mut self.waiting {
            let room = WANTED_PER_SOURCE.saturating_sub(*running.get(&source).unwrap_or(&0));
            for (segment, holders) in waiting.drain(..room.min(waiting.len())) {
                let Some(ManagedFile { file, .. }) =
                    draft.replicas.get(segment.serial, &draft.table)
                else {
                    continue;
                };
                self.recopying.copies.want(segment, file.stats, draft.replicas.rule, holders);
                self.recopying.copies.locate(segment, &file.location);
                self.wanted.insert(segment, source);
            }
        }
        self.recopying.review(Vec::new(), cluster);
    }

    /// Returns whether no other question is open.
    pub fn answered(&mut self, worker: WorkerId, answer: Answer) -> bool {
        let store = self.stores.entry(worker).or_default();
        let (asked, _) = store.asked.take().unwrap_or_default();
        match answer {
            Answer::Inventory(stored) => {
                store.listed = Some(stored.iter().map(|it| it.segment.serial).collect())
            }
            Answer::MissingCopies(missing) => {
                let missing = BTreeSet::from_iter(missing.iter().map(|it| it.serial));
                store.shown.extend(asked.iter().filter(|it| !missing.contains(it)));
            }
            // Whatever it has is then copied again, perhaps to itself, which costs no transfer.
            _ => _ = store.listed.get_or_insert_default(),
        }
        store.tried.extend(asked);
        self.next_survey_at = Duration::ZERO;
        self.stores.values().all(|it| it.asked.is_none())
    }

    /// Returns whether a copy is advancing.
    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: Observer) -> bool {
        let is_ours =
            |&number: &u64| cluster.outbox.topic(worker, number) == Some(&topic(self.job));
        if let Some((_, at)) = self.stores.get_mut(&worker).and_then(|it| it.asked.as_mut())
            && heartbeat.advancing_questions.iter().any(is_ours)
        {
            *at = cluster.fleet.now();
        }
        self.recopying.hear(worker, heartbeat, cluster.fleet.now())
    }

    /// Returns whether that was the last copy to wait for.
    pub fn copied(
        &mut self,
        copy: &EndedCopy,
        draft: Option<&Draft>,
        cluster: &mut Director,
    ) -> bool {
        if !self.recopying.finished(copy, cluster) {
            return false;
        }
        let EndedCopy { worker, segment, .. } = *copy;
        let was_wanted = self.wanted.remove(&segment).is_some();
        self.stores.entry(worker).or_default().shown.insert(segment.serial);
        self.fetched.extend(was_wanted.then_some((worker, segment.serial)));
        draft.inspect(|draft| self.want_more(draft, cluster));
        was_wanted && self.wanted.is_empty()
    }

    /// The answer to a question may be older than this report, so it does not bring the copy back.
    pub fn lost(&mut self, worker: WorkerId, serial: u64) {
        let store = self.stores.entry(worker).or_default();
        store.shown.remove(&serial);
        store.asked.iter_mut().for_each(|(asked, _)| asked.retain(|&it| it != serial));
    }

    pub fn end_session(&mut self, worker: WorkerId) {
        self.stores.remove(&worker);
        self.recopying.copies.forget(worker);
    }

    /// Whether more copies count than ever before. One that keeps being lost and made again is no progress.
    pub fn has_advanced(&mut self) -> bool {
        let shown: usize = self.stores.values().map(|it| it.shown.len()).sum();
        let is_more = shown > self.shown_max;
        self.shown_max = shown.max(self.shown_max);
        is_more
    }

    /// What it is waiting for, in words.
    pub fn obstacle(&self, draft: &Draft) -> String {
        match self.short.and_then(|it| draft.replicas.get(it.serial, &draft.table)) {
            Some(ManagedFile { file, .. }) if file.holders.is_empty() => format!(
                "`{}` is in no worker's --input, and lacks two managed copies; start the workers that are \
                 down, or `retire --force` those that are lost and pass --allow-absent-workers to leave it out",
                file.location
            ),
            Some(ManagedFile { file, .. }) => format!(
                "`{}` has no second copy, which takes {} and room under --data",
                file.location,
                draft.replicas.rule.needs()
            ),
            None => "some workers have not shown their managed copies".into(),
        }
    }

    /// The draft with the managed copies of `workers`.
    pub fn finish(
        &self,
        draft: Draft,
        workers: &BTreeSet<WorkerId>,
    ) -> (Table, Replicas, Replicated) {
        let (Draft { mut table, mut replicas, .. }, mut tally) = (draft, Replicated::default());
        for (serial, stores) in self.shown_by_file(workers) {
            for worker in stores {
                let Some(file) = replicas.set_store(serial, worker, true, &mut table) else {
                    continue;
                };
                let (files, bytes) = match self.fetched.contains(&(worker, serial)) {
                    true => (&mut tally.copied_files, &mut tally.copied_bytes),
                    false => (&mut tally.kept_files, &mut tally.kept_bytes),
                };
                (*files, *bytes) = (*files + 1, *bytes + file.stats.bytes);
            }
        }
        (table, replicas, tally)
    }
}

fn topic(job: JobId) -> Topic {
    Topic::Job(job, Subject::Replicas)
}

fn holders_of(file: &TableFile, stores: Option<&Vec<WorkerId>>) -> Vec<WorkerId> {
    let stores = stores.into_iter().flatten().filter(|it| !file.holders.contains(it));
    file.holders.iter().chain(stores).copied().collect()
}
