//! The end of a refresh or an edit on the cluster: gives every file of the new version a name of the job's own, and
//! commits once enough holders have read each back, under either name, and confirmed it under the new one.
//!
//! The files belong to versions that the job pins: the table's last one, and the stages' results. Each
//! holder makes hard links, so no version shares a name with another, and any tombstone stays safe. If a
//! holder is down, failing or silent, the file is copied under its old name, and the new holder links it.
//!
//! The same goes for a holder that is retiring. The copies that its retirement makes are of the old names,
//! and are abandoned at the commit, so frequent refreshes would otherwise keep it for ever.
//!
//! Nothing is logged until the commit. A new leader draws other names for the links, and the sweep after the commit
//! deletes the earlier ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Catalog, Job, JobCommand, Mark, Tables};
use lazyjoin_model::{
    Deletes, JobId, Location, Record, Redundancy, Schema, SegmentId, Summary, Table, TableFile,
    WorkerId,
};
use lazyjoin_protocol::session::{Answer, Heartbeat, Link, Question};
use rand::Rng;

use super::editing::Editing;
use super::recopying::Recopying;
use super::refresh::{has_given_up, may_start_over, start_over};
use super::securing::{Origin, Securing, Standing};
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::read_back::REPLACE_AFTER;
use crate::cluster::views::{Director, Observer};
use crate::tables::rules::{Attainable, aim_of, earliest_pairs};

/// The most links in one question, and so for one sync of a folder.
const BATCH_LINKS_MAX: usize = 4096;
/// How long after a failure a holder is asked again.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A holder that has failed or restarted this often is going in circles, so its steps are no progress.
const SETBACKS_MAX: u32 = 8;

pub(crate) struct Adoption {
    /// Under the new names, and with no holders.
    table: Table,
    author: Author,
    summary: Summary,
    /// By their new names. The files that an edit has had written need none.
    links: BTreeMap<SegmentId, Link>,
    holders: BTreeMap<WorkerId, Holder>,
    /// It knows the files by their new names, and a holder once that has made its link.
    pub securing: Securing,
    /// Set once the workers that stay have turned out unable to take the files of those that retire.
    relies_on_retiring: bool,
    /// For an edit, two holders link a file, and no more, if they meet one of these, the first for choice. Trimming
    /// waits until no job reads a table, so frequent edits would otherwise hand third copies on for ever.
    pair_rules: Option<[Redundancy; 2]>,
    /// A file that an edit lacks and cannot make again, and since when it has lacked one.
    lacked_file: Option<(SegmentId, Duration)>,
    /// Whether, at the last review, no file of an edit's own result needed another holder.
    has_own_copies: bool,
    /// Set once a refresh has lost a file and must start over.
    pub is_abandoned: bool,
    /// Set once an edit that aims above its own rule for copies must go on with that.
    pub must_settle: bool,
    /// If an edit has lost files that were written for it, the workers that have failed to deliver them.
    pub shunned: Option<BTreeSet<WorkerId>>,
}

/// The kind of job, with what its commit states besides the files.
pub(super) enum Author {
    /// Its record names the files as the table does.
    Refresh(Box<Record>),
    Edit {
        editing: Box<Editing>,
        /// If not, the table has only the files that it adds, and is not committed.
        is_in_turn: bool,
        may_recut_again: bool,
    },
}

/// What outlasts one try of an edit.
#[derive(Default)]
pub(super) struct Remains {
    pub copies: Recopying,
    /// The holders that were failing to link.
    pub failing: BTreeSet<WorkerId>,
}

#[derive(Default)]
struct Holder {
    /// What its open question is about.
    asked: Vec<SegmentId>,
    /// When it was asked, or last took a step towards the answer.
    advanced_at: Duration,
    /// When it last answered, if that answer left a link unmade.
    failed_at: Option<Duration>,
    setbacks: u32,
}

impl Holder {
    fn is_expected_to_link(&self, now: Duration) -> bool {
        self.failed_at.is_none()
            && (self.asked.is_empty() || now <= self.advanced_at + REPLACE_AFTER)
    }
}

/// Chooses the holders that give a file its new name.
struct Linkers {
    /// The workers that are expected to link a file and to confirm it.
    able: BTreeSet<WorkerId>,
    /// If not, one that is retiring is chosen only where no other is expected to link.
    takes_retiring: bool,
    pair_rules: Option<[Redundancy; 2]>,
}

impl Linkers {
    fn of(&self, link: &Link, cluster: Observer) -> Vec<WorkerId> {
        let mut holders = source(link.from, cluster.catalog().tables()).holders.clone();
        let stays = |holder| cluster.catalog().roster().stays(holder);
        if !self.takes_retiring && holders.iter().any(|&it| stays(it) && self.able.contains(&it)) {
            holders.retain(|&it| stays(it));
        }
        if let Some(rules) = self.pair_rules.filter(|_| holders.len() > 2) {
            let is_quick = |it| self.able.contains(&it) && !cluster.outbox.read_back.is_slow(it);
            let is_enough = |rule, it: [WorkerId; 2]| {
                it.into_iter().all(is_quick) && cluster.catalog().roster().spreads(rule, it)
            };
            let earliest = |rule| earliest_pairs(&holders).find(|&it| is_enough(rule, it));
            let pair = rules.into_iter().find_map(earliest);
            return pair.map_or(holders, Vec::from);
        }
        holders
    }
}

impl Adoption {
    /// `record` names files of the versions that `job` pins.
    pub fn of_refresh(
        job: JobId,
        schema: Schema,
        record: Record,
        summary: Summary,
        securing: Securing,
        cluster: &mut Director,
    ) -> Adoption {
        let tables = cluster.catalog().tables();
        let find = |it: &Location| Some(source(it.segment()?, tables));
        let table = Table::of_record(job, schema, &record, find);
        let table = table.expect("no vector has more rows than its file");
        Adoption::new(table, Author::Refresh(record.into()), summary, securing, cluster)
    }

    /// The table's files are its job's own, or belong to versions that last for as long as this does.
    pub(super) fn new(
        mut table: Table,
        mut author: Author,
        summary: Summary,
        mut securing: Securing,
        cluster: &mut Director,
    ) -> Adoption {
        let (job, first_serial) = (table.job, cluster.random.random::<u64>() >> 1);
        let tables = cluster.catalog().tables();
        let (mut names, mut links) = (BTreeMap::new(), BTreeMap::new());
        let mut rename = |location: &mut Location| {
            let from = location.segment().expect("a table on the cluster is made of segments");
            if from.job != job {
                let next = SegmentId { job, serial: first_serial + names.len() as u64 };
                let to = *names.entry(from).or_insert(next);
                links.insert(to, Link { from, to, stats: source(from, tables).stats });
                *location = Location::Store(to);
            }
        };
        if let Author::Refresh(record) = &mut author {
            record.locations_mut().for_each(&mut rename);
        }
        for TableFile { location, deletes, holders, .. } in table.all_files_mut() {
            holders.retain(|_| location.segment().is_some_and(|it| it.job == job));
            rename(location);
            for deletes in deletes {
                if let Deletes::Vector(vector) = deletes {
                    rename(&mut vector.file);
                }
            }
        }
        securing.follow(&table);
        let (catalog, attainable) = (cluster.catalog(), Attainable::now(cluster.observer()));
        let edit = catalog.jobs().running(job).filter(|_| matches!(author, Author::Edit { .. }));
        let rules = edit.map(|it| [aim_of(it, catalog), securing.rule]);
        let pair_rules = rules.map(|rules| rules.map(|it| attainable.demanded(it)));
        let (holders, relies_on_retiring, has_own_copies, is_abandoned) = Default::default();
        Adoption {
            table,
            author,
            summary,
            links,
            holders,
            securing,
            relies_on_retiring,
            pair_rules,
            lacked_file: None,
            has_own_copies,
            is_abandoned,
            must_settle: false,
            shunned: None,
        }
    }

    pub(super) fn has_own_copies(&self) -> bool {
        self.has_own_copies
    }

    /// Whether it is an edit that needs nothing but its turn.
    pub(super) fn awaits_turn(&self) -> bool {
        matches!(self.author, Author::Edit { is_in_turn: false, .. }) && self.has_own_copies
    }

    /// Whether it is an edit that a rival's commit would set back, and that is on its way to its own.
    pub(super) fn holds_turn(&self, cluster: Observer) -> bool {
        matches!(self.author, Author::Edit { is_in_turn: true, .. })
            && self.has_own_copies
            && !self.is_overtaken(cluster.catalog())
            && !self.securing.is_blocked()
            && !self.securing.timer.is_stalling(cluster.fleet.now())
    }

    /// Adds its own work to the `mark`. To wait in line is none.
    pub(super) fn mark(&self, mark: Mark) -> Option<Mark> {
        let mark = match &self.author {
            Author::Edit { editing, .. } => editing.errands.mark(mark),
            Author::Refresh(_) => mark,
        };
        (!self.awaits_turn()).then(|| self.securing.mark(mark))
    }

    /// Whether it is an edit that links the files of a version which another job has replaced.
    pub(super) fn is_overtaken(&self, catalog: &Catalog) -> bool {
        matches!(&self.author, Author::Edit { editing, is_in_turn: true, .. } if editing.is_outdated(catalog))
    }

    /// What an edit keeps for its next try: its files with their holders, and what else it has learnt and begun.
    pub(super) fn into_editing(self, now: Duration) -> (Option<Editing>, Remains) {
        let editing = match self.author {
            Author::Edit { mut editing, .. } => {
                editing.set_holders(|it| self.securing.holders(it).to_vec());
                Some(*editing)
            }
            Author::Refresh(_) => None,
        };
        let failing = self.holders.into_iter().filter(|(_, it)| !it.is_expected_to_link(now));
        let failing = failing.map(|(worker, _)| worker).collect();
        (editing, Remains { copies: self.securing.into_copies(), failing })
    }

    /// These workers are not counted on until they have made a link.
    pub(super) fn doubting(mut self, workers: BTreeSet<WorkerId>) -> Adoption {
        let doubted = || Holder { failed_at: Some(Duration::ZERO), ..Holder::default() };
        self.holders.extend(workers.into_iter().map(|it| (it, doubted())));
        self
    }

    fn linkers(&self, cluster: Observer) -> Linkers {
        let is_able = |&it: &WorkerId| {
            self.securing.is_able(it, cluster)
                && self
                    .holders
                    .get(&it)
                    .is_none_or(|it| it.is_expected_to_link(cluster.fleet.now()))
        };
        let (able, takes_retiring) =
            (cluster.fleet.live().filter(is_able).collect(), self.relies_on_retiring);
        Linkers { able, takes_retiring, pair_rules: self.pair_rules.filter(|_| !takes_retiring) }
    }

    /// Commits if every file has enough confirmed copies, and otherwise asks for the missing links.
    pub fn review(&mut self, cluster: &mut Director) {
        let job = cluster.catalog().jobs().running(self.table.job);
        let Some(job) = job.filter(|_| !self.is_abandoned) else { return };
        let rule = job.redundancy;
        if let Author::Edit { may_recut_again, .. } = self.author {
            self.must_settle |= self.securing.rule != rule && self.is_stuck(cluster.observer());
            if self.must_settle {
                return;
            }
            self.shunned = self.failing_writers(cluster.observer()).filter(|_| may_recut_again);
            if self.shunned.is_some() || self.is_overtaken(cluster.catalog()) {
                return;
            }
            // Copies of the other files may go on being made, but are no progress without this one.
            let (missing, now) = (self.unavailable_file(cluster.observer()), cluster.fleet.now());
            self.lacked_file = missing.map(|name| (name, self.lacked_file.map_or(now, |it| it.1)));
            if let Some((name, since)) = self.lacked_file
                && now - since > job.request.stall_timeout
            {
                return self.give_up(name, cluster);
            }
        } else if may_start_over(job) && self.has_lost_file(job, cluster.observer()) {
            self.is_abandoned = true;
            return start_over(job.id, &mut cluster.decider());
        }
        self.relies_on_retiring |= self.securing.timer.is_half_spent(cluster.fleet.now())
            || !Attainable::now(cluster.observer()).allows(rule);
        let linkers = self.linkers(cluster.observer());
        let origin = |name, cluster: Observer| {
            let link = self.links.get(&name)?;
            let mut promised = linkers.of(link, cluster);
            promised.retain(|it| linkers.able.contains(it));
            let holders = source(link.from, cluster.catalog().tables()).holders.clone();
            Some(Origin { name: link.from, holders, promised })
        };
        let standing = self.securing.review(origin, cluster);
        if let Author::Edit { editing, .. } = &self.author {
            let is_kept =
                |it| self.links.get(&it).is_some_and(|it| Some(it.from.job) == editing.base);
            self.has_own_copies = self.securing.lacking().all(is_kept);
        }
        match standing {
            // Whoever has the turn is advancing, or this would have it too.
            Standing::Secured(_) if self.awaits_turn() => {
                self.securing.timer.advance(cluster.fleet.now())
            }
            Standing::Secured(_) if self.awaits_base(cluster.observer()) => {}
            Standing::Secured(confirmations) => {
                let table = self.securing.as_confirmed(&self.table, cluster.observer());
                let summary = self.summary.clone().into();
                let commit = match self.author {
                    Author::Refresh(ref record) => JobCommand::Adopt {
                        table,
                        record: Record::clone(record).into(),
                        confirmations,
                        summary,
                    },
                    Author::Edit { is_in_turn: false, .. } => return,
                    Author::Edit { ref editing, .. } => {
                        JobCommand::Edit { table, base: editing.base, confirmations, summary }
                    }
                };
                cluster.log.conclude(self.table.job, commit);
            }
            Standing::Awaiting(name) if self.securing.timer.has_expired(cluster.fleet.now()) => {
                self.give_up(self.securing.failed_copies().next().unwrap_or(name), cluster)
            }
            Standing::Awaiting(_) => self.ask_for_links(cluster),
            Standing::AwaitingWitnesses => {}
        }
    }

    /// Whether the copies that it wants are not to be expected.
    fn is_stuck(&self, cluster: Observer) -> bool {
        self.securing.is_blocked()
            || self.securing.timer.is_half_spent(cluster.fleet.now())
            || !Attainable::now(cluster).allows(self.securing.rule)
    }

    /// A commit on a version that is not confirmed yet makes its round of witnessing begin again. A stream of those
    /// would hold up the replies about every table.
    fn awaits_base(&self, cluster: Observer) -> bool {
        let Author::Edit { editing, .. } = &self.author else { return false };
        editing.base.is_some_and(|it| cluster.catalog().tables().without_manifest().contains(&it))
            && !self.securing.timer.is_stalling(cluster.fleet.now())
    }

    fn has_lost_file(&self, job: &Job, cluster: Observer) -> bool {
        let delivers = |&holder: &WorkerId| cluster.fleet.delivers(holder);
        let is_unheld = |link: &&Link| !self.securing.holders(link.to).iter().any(delivers);
        let has_expired = self.securing.timer.has_expired(cluster.fleet.now());
        let is_given_up = has_given_up(job, has_expired, cluster);
        // A file that no holder can link has had a whole stall timeout to be copied to one that can.
        let cannot_link = |holder: &WorkerId| {
            !delivers(holder) || self.holders.get(holder).is_some_and(|it| it.failed_at.is_some())
        };
        let others = cluster.fleet.live().filter(|it| !cannot_link(it));
        let is_worth_remaking =
            has_expired && cluster.catalog().roster().spreads(job.redundancy, others);
        self.securing.has_undelivered_file(cluster.fleet.now())
            || (self.links.values().filter(is_unheld))
                .map(|link| source(link.from, cluster.catalog().tables()))
                .any(|file| {
                    is_given_up(file) || (is_worth_remaking && file.holders.iter().all(cannot_link))
                })
    }

    fn give_up(&self, name: SegmentId, cluster: &mut Director) {
        let (file, holders) = match self.links.get(&name) {
            Some(it) => (it.from, source(it.from, cluster.catalog().tables()).holders.clone()),
            None => (name, self.securing.holders(name).to_vec()),
        };
        let file = match &self.author {
            Author::Edit { editing, .. } if editing.base == Some(file.job) => {
                format!(
                    "segment {file} of `{}`",
                    cluster.catalog().tables().name_of(file.job).unwrap_or_default()
                )
            }
            _ => format!("segment {file}"),
        };
        self.securing.give_up(&file, &holders, &mut cluster.proposer());
    }

    /// The new name of a file that no worker can supply under either.
    fn unavailable_file(&self, cluster: Observer) -> Option<SegmentId> {
        let delivers = |&holder: &WorkerId| cluster.fleet.delivers(holder);
        let is_unavailable = |link: &&Link| {
            let old = &source(link.from, cluster.catalog().tables()).holders;
            !self.securing.holders(link.to).iter().chain(old).any(delivers)
        };
        // The verdict that a holder serves nobody lapses now and then, so that it is tried again.
        let is_still_unsent = |&name: &SegmentId| {
            let old = &source(self.links[&name].from, cluster.catalog().tables()).holders;
            self.securing.lacking().any(|it| it == name)
                && !old.iter().any(|&it| cluster.fleet.has_sent_lately(it))
        };
        let lacked = self.lacked_file.map(|it| it.0).filter(is_still_unsent);
        lacked.or_else(|| self.links.values().find(is_unavailable).map(|link| link.to))
    }

    /// The only holders of files that are quicker to write again than to wait for.
    fn failing_writers(&self, Observer { fleet, .. }: Observer) -> Option<BTreeSet<WorkerId>> {
        let is_able =
            |&it: &WorkerId| fleet.is_live(it) && fleet.delivers(it) && !fleet.is_disk_stalled(it);
        let names = self.table.all_files().filter_map(|it| it.location.segment());
        let unheld = names.filter(|&it| !self.securing.holders(it).iter().any(is_able));
        let is_overdue = self.securing.timer.is_half_spent(fleet.now());
        let lost = unheld.chain(self.securing.failed_copies().filter(|_| is_overdue));
        let mut own = lost.filter(|it| !self.links.contains_key(it)).peekable();
        own.peek()?;
        Some(own.flat_map(|it| self.securing.holders(it)).copied().collect())
    }

    fn ask_for_links(&mut self, cluster: &mut Director) {
        let (topic, now, mut due) =
            (self.topic(), cluster.fleet.now(), BTreeMap::<_, Vec<_>>::new());
        let linkers = self.linkers(cluster.observer());
        for link in self.links.values() {
            let linked = self.securing.holders(link.to);
            let holders = linkers.of(link, cluster.observer()).into_iter();
            for holder in holders.filter(|&it| !linked.contains(&it) && cluster.fleet.is_live(it)) {
                due.entry(holder).or_default().push(*link);
            }
        }
        for (worker, mut links) in due {
            let holder = self.holders.entry(worker).or_default();
            let has_rested = holder.failed_at.is_none_or(|at| now >= at + RETRY_AFTER);
            if has_rested && !cluster.outbox.is_asking(worker, |it| *it == topic) {
                links.truncate(BATCH_LINKS_MAX);
                (holder.asked, holder.advanced_at) = (links.iter().map(|it| it.to).collect(), now);
                cluster.outbox.ask(worker, Question::Adopt(links), topic.clone());
            }
        }
    }

    fn topic(&self) -> Topic {
        Topic::Job(self.table.job, Subject::Files)
    }

    pub fn linked(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Director) {
        let (topic, now) = (self.topic(), cluster.fleet.now());
        let holder = self.holders.entry(worker).or_default();
        let mut made = std::mem::take(&mut holder.asked);
        let mut missing = if let Answer::MissingCopies(it) = answer { it } else { made.clone() };
        holder.failed_at = (!missing.is_empty()).then_some(now);
        holder.setbacks += u32::from(!missing.is_empty());
        missing.sort_unstable();
        made.retain(|name| missing.binary_search(name).is_err());
        for name in made {
            // A copy that landed meanwhile may have taken the link's place.
            if !self.securing.holders(name).contains(&worker) {
                cluster.outbox.read_back.link(worker, self.links[&name].from, name);
            }
            self.securing.add_holder(worker, name, now);
        }
        // Going through the files for every answer would be quadratic in a large cluster.
        if !self.holders.keys().any(|&it| cluster.outbox.is_asking(it, |it| *it == topic)) {
            self.review(cluster);
        }
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: Observer) {
        self.securing.hear(worker, heartbeat, cluster);
        let is_ours = |&number: &u64| cluster.outbox.topic(worker, number) == Some(&self.topic());
        if heartbeat.advancing_questions.iter().any(is_ours) {
            let holder = self.holders.entry(worker).or_default();
            // A process that has not read its files yet does so as it links them.
            if !cluster.outbox.read_back.is_slow(worker) {
                holder.advanced_at = cluster.fleet.now();
            }
            if holder.setbacks <= SETBACKS_MAX {
                self.securing.timer.advance(cluster.fleet.now());
            }
        }
    }

    /// The worker may return with another disk, and is then asked for its links again.
    pub fn end_session(&mut self, worker: WorkerId) {
        let holder = self.holders.entry(worker).or_default();
        *holder = Holder { setbacks: holder.setbacks + 1, ..Holder::default() };
        self.securing.end_session(worker);
    }
}

fn source(segment: SegmentId, tables: &Tables) -> &TableFile {
    let file = tables.version(segment.job).and_then(|version| version.stored(segment));
    file.expect("the versions whose files are adopted stay")
}
