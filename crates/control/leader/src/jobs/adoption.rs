//! The end of a refresh on the cluster: gives every file of the new version a name of the job's own, and
//! commits once enough holders have read each back, under either name, and confirmed it under the new one.
//!
//! The files belong to versions that the job pins: the table's last one, and the stages' results. Each
//! holder makes hard links, so no version shares a name with another, and any tombstone stays safe. If a
//! holder is down, failing or silent, the file is copied from one that has linked it.
//!
//! The same goes for a holder that is retiring. The copies that its retirement makes are of the old names,
//! and are abandoned at the commit, so frequent refreshes would otherwise keep it for ever.
//!
//! Nothing is logged until the commit. A new leader draws other names, and the sweep after the commit
//! deletes the earlier ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_catalog::{Job, JobCommand, Tables};
use lazyjoin_model::{
    JobId, Location, Record, Schema, SegmentId, Summary, Table, TableFile, WorkerId,
};
use lazyjoin_protocol::session::{Answer, Heartbeat, Link, Question};
use rand::Rng;

use super::recopying::{EndedCopy, Recopying};
use super::refresh::{has_given_up, may_start_over, start_over};
use super::securing::{Securing, Standing};
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::read_back::REPLACE_AFTER;
use crate::cluster::views::{Director, Observer};
use crate::tables::rules::Attainable;

/// The most links in one question, and so for one sync of a folder.
const BATCH_LINKS_MAX: usize = 4096;
/// How long after a failure a holder is asked again.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A holder that has failed or restarted this often is going in circles, so its steps are no progress.
const SETBACKS_MAX: u32 = 8;

pub(crate) struct Adoption {
    /// Under the new names, and with no holders.
    table: Table,
    record: Arc<Record>,
    summary: Summary,
    /// By their new names.
    links: BTreeMap<SegmentId, Link>,
    holders: BTreeMap<WorkerId, Holder>,
    /// It knows the files by their new names, and a holder once that has made its link.
    pub securing: Securing,
    /// The copies under the old names that were on their way when the stages ended.
    earlier_copies: Recopying,
    /// Set once the workers that stay have turned out unable to take the files of those that retire.
    relies_on_retiring: bool,
    /// Set once some file has been lost, so that the refresh must start over.
    pub is_abandoned: bool,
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
struct Linkers<'a> {
    holders: &'a BTreeMap<WorkerId, Holder>,
    /// If not, one that is retiring is chosen only where no other is expected to link.
    takes_retiring: bool,
}

impl Linkers<'_> {
    fn of(&self, link: &Link, cluster: Observer) -> Vec<WorkerId> {
        let mut holders = source(link.from, cluster.catalog().tables()).holders.clone();
        let stays = |holder| cluster.catalog().roster().stays(holder);
        if !self.takes_retiring
            && holders.iter().any(|&it| stays(it) && self.is_expected(it, cluster))
        {
            holders.retain(|&it| stays(it));
        }
        holders
    }

    fn is_expected(&self, holder: WorkerId, Observer { fleet, .. }: Observer) -> bool {
        fleet.is_live(holder)
            && !fleet.is_disk_stalled(holder)
            && self.holders.get(&holder).is_none_or(|it| it.is_expected_to_link(fleet.now()))
    }
}

impl Adoption {
    /// `record` names files of the versions that `job` pins.
    pub fn new(
        job: JobId,
        schema: Schema,
        mut record: Record,
        summary: Summary,
        mut securing: Securing,
        cluster: &mut Director,
    ) -> Adoption {
        let first_serial = cluster.random.random::<u64>() >> 1;
        let tables = cluster.catalog().tables();
        let (mut names, mut renamed, mut links) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for location in record.locations_mut() {
            let from = location.segment().expect("a table on the cluster is made of segments");
            let next = SegmentId { job, serial: first_serial + names.len() as u64 };
            let (to, file) = (*names.entry(from).or_insert(next), source(from, tables));
            *location = Location::Store(to);
            links.insert(to, Link { from, to, stats: file.stats });
            let (location, holders) = (location.clone(), Vec::new());
            renamed.insert(location.clone(), TableFile { location, holders, ..file.clone() });
        }
        let table = Table::of_record(job, schema, &record, |it| renamed.get(it));
        let table = table.expect("no vector has more rows than its file");
        securing.follow(&table);
        let (record, (holders, earlier_copies, relies_on_retiring, is_abandoned)) =
            (record.into(), Default::default());
        Adoption {
            table,
            record,
            summary,
            links,
            holders,
            securing,
            earlier_copies,
            relies_on_retiring,
            is_abandoned,
        }
    }

    /// Lets those of the copies end that are under way. Their targets then link them like any holder.
    pub(super) fn await_copies(&mut self, copies: Recopying, cluster: &mut Director) {
        let adopted = BTreeSet::from_iter(self.links.values().map(|link| link.from));
        self.earlier_copies = copies;
        self.earlier_copies.wind_down(|it| adopted.contains(&it), cluster);
    }

    pub fn copied(&mut self, copy: &EndedCopy, cluster: &mut Director) {
        self.earlier_copies.ended(copy, cluster);
        self.securing.copied(copy, cluster);
    }

    /// Commits if every file has enough confirmed copies, and otherwise asks for the missing links.
    pub fn review(&mut self, cluster: &mut Director) {
        let job = cluster.catalog().jobs().running(self.table.job);
        let Some(job) = job.filter(|_| !self.is_abandoned) else { return };
        if may_start_over(job) && self.has_lost_file(job, cluster.observer()) {
            self.is_abandoned = true;
            return start_over(job.id, &mut cluster.decider());
        }
        self.relies_on_retiring |= self.securing.timer.is_half_spent(cluster.fleet.now())
            || !Attainable::now(cluster.observer()).allows(job.redundancy);
        self.earlier_copies.wind_down(|_| true, cluster);
        let linkers = Linkers { holders: &self.holders, takes_retiring: self.relies_on_retiring };
        let promised = |name, cluster: Observer| {
            let mut holders = linkers.of(&self.links[&name], cluster);
            holders.extend(self.earlier_copies.copies.target(self.links[&name].from));
            holders.retain(|&it| linkers.is_expected(it, cluster));
            holders
        };
        match self.securing.review(promised, cluster) {
            Standing::Secured(confirmations) => {
                let table = self.securing.as_confirmed(&self.table, cluster.observer());
                let (record, summary) = (self.record.clone(), self.summary.clone().into());
                let adopt = JobCommand::Adopt { table, record, confirmations, summary };
                cluster.log.conclude(self.table.job, adopt);
            }
            Standing::Awaiting(name) if self.securing.timer.has_expired(cluster.fleet.now()) => {
                let file = self.links[&name].from;
                let holders = source(file, cluster.catalog().tables()).holders.clone();
                self.securing.give_up(
                    &format!("segment {file}"),
                    &holders,
                    &mut cluster.proposer(),
                );
            }
            Standing::Awaiting(_) => self.ask_for_links(cluster),
            Standing::AwaitingWitnesses => {}
        }
    }

    fn has_lost_file(&self, job: &Job, cluster: Observer) -> bool {
        let delivers = |&holder: &WorkerId| cluster.fleet.delivers(holder);
        let is_unheld = |link: &&Link| !self.securing.holders(link.to).iter().any(delivers);
        let has_expired = self.securing.timer.has_expired(cluster.fleet.now());
        let is_given_up = has_given_up(job, has_expired, cluster);
        // A file is copied only from a holder that has linked it, so one that none can link is as good as lost.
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

    fn ask_for_links(&mut self, cluster: &mut Director) {
        let (topic, now, mut due) =
            (self.topic(), cluster.fleet.now(), BTreeMap::<_, Vec<_>>::new());
        let linkers = Linkers { holders: &self.holders, takes_retiring: self.relies_on_retiring };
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
        if self.earlier_copies.hear(worker, heartbeat, cluster.fleet.now()) {
            self.securing.timer.advance(cluster.fleet.now());
        }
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
        self.earlier_copies.copies.forget(worker);
    }
}

fn source(segment: SegmentId, tables: &Tables) -> &TableFile {
    let file = tables.version(segment.job).and_then(|version| version.stored(segment));
    file.expect("a refresh pins the versions whose files it adopts")
}
