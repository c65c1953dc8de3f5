//! Gives each file of an attach the managed copies that it lacks, before the attach commits.
//!
//! ```text
//! each worker: lists what it stores for this job --> links what it has of the replaced version --> fetches the rest
//! once all are there: reads each copy back from its disk, unless it has done so under another name
//! ```
//!
//! Nothing is logged until the commit. A copy counts only in the session in which its worker has shown it,
//! and a new session or a new leader finds it again by the listing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lazyjoin_catalog::{ManagedFile, Mark, Replicas};
use lazyjoin_model::{JobId, Replicated, SegmentId, Table, TableFile, WorkerId};
use lazyjoin_protocol::session::{Answer, Heartbeat, Link, Question};

use super::super::recopying::{EndedCopy, Recopying};
use super::inheritance::Draft;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::read_back::batch;
use crate::cluster::views::{Director, Observer};

/// The most links in one question, and so for one sync of a folder.
const BATCH_LINKS_MAX: usize = 4096;
/// How long a worker may take no step towards its answer, before the files that it may have are copied.
const PATIENCE: Duration = Duration::from_secs(3);
/// A worker whose disk has spoilt so many copies of one file is given no other.
const SPOILT_MAX: u32 = 2;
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
    /// How many copies of each file have failed their reading on each worker.
    spoilt: BTreeMap<(u64, WorkerId), u32>,
    /// The version from which the stores have tried to link.
    earlier: Option<JobId>,
    /// The most that the stores have had at once, with a point for each copy and another for its reading.
    pub shown_max: usize,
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
    /// Its managed copies that are synced, and have yet to be read from the disk.
    unread: BTreeSet<u64>,
    /// Those of them that it is reading, and when it last took a step.
    reading: Option<(Vec<u64>, Duration)>,
    /// Those that it has read against their checksums.
    shown: BTreeSet<u64>,
}

impl Store {
    fn is_expected(&self, now: Duration) -> bool {
        self.asked.iter().chain(&self.reading).all(|&(_, at)| now <= at + PATIENCE)
    }
}

impl Replicating {
    /// Adds its copies to the `mark`, with the bytes of those that are under way.
    pub fn mark(&self, mark: Mark) -> Mark {
        Mark { copies: self.shown_max as u64, ..self.recopying.mark(mark) }
    }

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
            spoilt: BTreeMap::new(),
            earlier: None,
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
        if std::mem::replace(&mut self.earlier, draft.earlier) != draft.earlier {
            self.stores.values_mut().for_each(|it| it.tried.clear());
        }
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
        let is_quiet = self.wanted.is_empty() && self.is_asking_nothing();
        let mut is_done = false;
        if is_quiet || now >= self.next_survey_at {
            self.next_survey_at = now + SURVEY_GAP_PER_FILE * draft.table.files.len() as u32;
            is_done = self.survey(draft, workers, cluster);
        }
        self.want_more(draft, cluster);
        // A reading says most about the commit if it is the last thing before it.
        if self.wanted.is_empty() {
            workers.iter().for_each(|&worker| self.read_back(worker, draft, cluster));
        }
        is_done
    }

    fn is_asking_nothing(&self) -> bool {
        self.stores.values().all(|it| it.asked.is_none() && it.reading.is_none())
    }

    fn read_back(&mut self, worker: WorkerId, draft: &Draft, cluster: &mut Director) {
        let Some(store) = self.stores.get_mut(&worker).filter(|it| it.reading.is_none()) else {
            return;
        };
        let unread = store.unread.iter().filter_map(|&it| draft.replicas.get(it, &draft.table));
        let files = batch(unread.map(|it| (it.segment, it.file.stats)));
        if !files.is_empty() {
            let serials = files.iter().map(|it| it.0.serial).collect();
            store.reading = Some((serials, cluster.fleet.now()));
            let question = Question::VerifyOlder(files, Duration::MAX);
            cluster.outbox.ask(worker, question, reading_topic(self.job));
        }
    }

    /// A worker has ended a reading. Returns whether no other question is open.
    pub fn read(
        &mut self,
        worker: WorkerId,
        answer: &Answer,
        draft: Option<&Draft>,
        cluster: &mut Director,
    ) -> bool {
        let store = self.stores.entry(worker).or_default();
        for serial in store.reading.take().unwrap_or_default().0 {
            store.unread.remove(&serial);
            // The missing ones have been reported as lost.
            match answer {
                Answer::MissingCopies(_) => _ = store.shown.insert(serial),
                _ => *self.spoilt.entry((serial, worker)).or_default() += 1,
            }
        }
        draft.inspect(|draft| self.read_back(worker, draft, cluster));
        self.wanted.is_empty() && self.is_asking_nothing()
    }

    /// Goes through all files. Returns whether each has enough copies, and no link or reading is awaited.
    fn survey(
        &mut self,
        draft: &Draft,
        workers: &BTreeSet<WorkerId>,
        cluster: &mut Director,
    ) -> bool {
        let (view, rule, now) = (cluster.observer(), draft.replicas.rule, cluster.fleet.now());
        let roster = view.catalog().roster();
        let (shown, unread) =
            (self.by_file(workers, |it| &it.shown), self.by_file(workers, |it| &it.unread));
        let mut offers = self.offers(draft, workers, view);
        let (mut links, mut steps, mut awaits_link) =
            (BTreeMap::<_, Vec<_>>::new(), Vec::new(), false);
        (self.short, self.waiting) = Default::default();
        for ManagedFile { segment, file, .. } in draft.replicas.all(&draft.table) {
            let holders = holders_of(file, shown.get(&segment.serial));
            let mut expected = holders.clone();
            let readers = unread.get(&segment.serial).into_iter().flatten();
            let readers = Vec::from_iter(readers.filter(|it| !holders.contains(it)).copied());
            expected.extend(readers.iter().filter(|it| self.stores[it].is_expected(now)));
            let mut offers = offers.remove(&segment.serial).unwrap_or_default();
            offers.retain(|it, _| !readers.contains(it));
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
            if !roster.spreads(rule, expected.iter().copied()) {
                self.short = Some(segment);
            }
            let copies = &mut self.recopying.copies;
            if holders.is_empty() || roster.spreads(rule, expected) || copies.is_hopeless(segment) {
                copies.end(segment, None, &mut steps);
                self.wanted.remove(&segment);
            } else if copies.is_wanted(segment) {
                copies.want(segment, file.stats, rule, holders);
                copies.avoid(segment, avoided(&self.stores, &self.spoilt, segment.serial));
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

    fn by_file(
        &self,
        workers: &BTreeSet<WorkerId>,
        copies: fn(&Store) -> &BTreeSet<u64>,
    ) -> BTreeMap<u64, Vec<WorkerId>> {
        let mut by_file = BTreeMap::<_, Vec<_>>::new();
        for (&worker, store) in self.stores.iter().filter(|(it, _)| workers.contains(it)) {
            copies(store).iter().for_each(|&it| by_file.entry(it).or_default().push(worker));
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
                let avoided = avoided(&self.stores, &self.spoilt, segment.serial);
                self.recopying.copies.avoid(segment, avoided);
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
                store.unread.extend(asked.iter().filter(|it| !missing.contains(it)));
            }
            // Whatever it has is then copied again, perhaps to itself, which costs no transfer.
            _ => _ = store.listed.get_or_insert_default(),
        }
        store.tried.extend(asked);
        self.next_survey_at = Duration::ZERO;
        self.stores.values().all(|it| it.asked.is_none())
    }

    /// Returns whether a copy or a reading is advancing.
    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: Observer) -> bool {
        let advances = |topic: Topic| {
            let mut advancing = heartbeat.advancing_questions.iter();
            advancing.any(|&it| cluster.outbox.topic(worker, it) == Some(&topic))
        };
        let is_reading = advances(reading_topic(self.job));
        // A disk takes its questions in turn, so one may wait behind the other.
        if let Some(store) = self.stores.get_mut(&worker)
            && (is_reading || advances(topic(self.job)))
        {
            let open = store.asked.iter_mut().chain(&mut store.reading);
            open.for_each(|(_, at)| *at = cluster.fleet.now());
        }
        self.recopying.hear(worker, heartbeat, cluster.fleet.now()) || is_reading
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
        self.stores.entry(worker).or_default().unread.insert(segment.serial);
        self.fetched.extend(was_wanted.then_some((worker, segment.serial)));
        draft.inspect(|draft| self.want_more(draft, cluster));
        was_wanted && self.wanted.is_empty()
    }

    /// The answer to a question may be older than this report, so it does not bring the copy back.
    pub fn lost(&mut self, worker: WorkerId, serial: u64) {
        let store = self.stores.entry(worker).or_default();
        store.shown.remove(&serial);
        store.unread.remove(&serial);
        // A reading reports one loss twice, as it finds it and in its answer, and a new copy may come between.
        if store.reading.as_ref().is_some_and(|(read, _)| read.contains(&serial)) {
            *self.spoilt.entry((serial, worker)).or_default() += 1;
        }
        let open = store.asked.iter_mut().chain(&mut store.reading);
        open.for_each(|(asked, _)| asked.retain(|&it| it != serial));
    }

    pub fn end_session(&mut self, worker: WorkerId) {
        self.stores.remove(&worker);
        self.recopying.copies.forget(worker);
    }

    /// Whether more copies count than ever before. One that keeps being lost and made again is no progress.
    pub fn has_advanced(&mut self) -> bool {
        let shown: usize =
            self.stores.values().map(|it| 2 * it.shown.len() + it.unread.len()).sum();
        let is_more = shown > self.shown_max;
        self.shown_max = shown.max(self.shown_max);
        is_more
    }

    /// What it is waiting for, in words.
    pub fn obstacle(&self, draft: &Draft, way_to_make_room: Option<String>) -> String {
        let advice = way_to_make_room.unwrap_or_default();
        match self.short.and_then(|it| draft.replicas.get(it.serial, &draft.table)) {
            Some(ManagedFile { file, .. }) if file.holders.is_empty() => format!(
                "`{}` is in no worker's --input, and lacks two managed copies; start the workers that are \
                 down, or `retire --force` those that are lost and pass --allow-absent-workers to leave it out{advice}",
                file.location
            ),
            Some(ManagedFile { file, .. }) => format!(
                "`{}` has no second copy, which takes {} and room under --data{advice}",
                file.location,
                draft.replicas.rule.needs()
            ),
            None => "some workers have not shown their managed copies".into(),
        }
    }

    /// Gives a draft the managed copies of `workers`.
    pub fn finish(
        &self,
        table: &mut Table,
        replicas: &mut Replicas,
        workers: &BTreeSet<WorkerId>,
    ) -> Replicated {
        let mut tally = Replicated::default();
        for (serial, stores) in self.by_file(workers, |it| &it.shown) {
            for worker in stores {
                let Some(file) = replicas.set_store(serial, worker, true, table) else {
                    continue;
                };
                let (files, bytes) = match self.fetched.contains(&(worker, serial)) {
                    true => (&mut tally.copied_files, &mut tally.copied_bytes),
                    false => (&mut tally.kept_files, &mut tally.kept_bytes),
                };
                (*files, *bytes) = (*files + 1, *bytes + file.stats.bytes);
            }
        }
        tally
    }
}

fn topic(job: JobId) -> Topic {
    Topic::Job(job, Subject::Replicas)
}

fn reading_topic(job: JobId) -> Topic {
    Topic::Job(job, Subject::ReadBack)
}

/// The workers that are to get no copy of this file. One that has yet to read its own would only answer that it has it.
fn avoided(
    stores: &BTreeMap<WorkerId, Store>,
    spoilt: &BTreeMap<(u64, WorkerId), u32>,
    serial: u64,
) -> Vec<WorkerId> {
    let is_avoided = |&(&it, store): &(&WorkerId, &Store)| {
        store.unread.contains(&serial) || spoilt.get(&(serial, it)) >= Some(&SPOILT_MAX)
    };
    stores.iter().filter(is_avoided).map(|it| *it.0).collect()
}

fn holders_of(file: &TableFile, stores: Option<&Vec<WorkerId>>) -> Vec<WorkerId> {
    let stores = stores.into_iter().flatten().filter(|it| !file.holders.contains(it));
    file.holders.iter().chain(stores).copied().collect()
}
