//! The end of a refresh on the cluster: gives every file of the new version a name of the job's own, and
//! commits once enough holders have confirmed each under that name.
//!
//! The files belong to versions that the job pins: the table's last one, and the stages' results. Each
//! holder makes hard links, so no version shares a name with another, and any tombstone stays safe. If a
//! holder is down, failing or silent, the file is copied from one that has confirmed it.
//!
//! Nothing is logged until the commit. A new leader draws other names, and the sweep after the commit
//! deletes the earlier ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_catalog::{JobCommand, Tables};
use lazyjoin_model::{
    JobId, Location, Record, Redundancy, Schema, SegmentId, Summary, Table, TableFile, WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Heartbeat, Link, Question};
use rand::Rng;

use super::recopying::Recopying;
use super::refresh::{may_start_over, reachability};
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Director, Observer};
use crate::progress::stall_timer::StallTimer;

/// The most links in one question, and so for one sync of a folder.
const BATCH_LINKS_MAX: usize = 4096;
/// How long a holder may owe an answer, and take no step, before its files are copied.
const REPLACE_AFTER: Duration = Duration::from_secs(3);
/// How long after a failure a holder is asked again.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A holder that has failed or restarted this often is going in circles, so its steps are no progress.
const SETBACKS_MAX: u32 = 8;

pub(crate) struct Adoption {
    /// Under the new names, and with no holders.
    table: Table,
    record: Arc<Record>,
    summary: Summary,
    timer: StallTimer,
    /// By their new names.
    files: BTreeMap<SegmentId, Adopted>,
    holders: BTreeMap<WorkerId, Holder>,
    /// The most copies that have been confirmed at once.
    confirmed_max: usize,
    recopying: Recopying,
    /// Set once some file has been lost, so that the refresh must join in full.
    pub is_abandoned: bool,
}

struct Adopted {
    link: Link,
    /// The workers that have confirmed the new name in their present sessions.
    confirmed: Vec<WorkerId>,
}

#[derive(Default)]
struct Holder {
    /// What its open question is about, but for the copies that it has lost since.
    asked: Vec<SegmentId>,
    /// When it was asked, or last took a step towards the answer.
    advanced_at: Duration,
    /// When it last answered, if that answer left a copy unconfirmed.
    failed_at: Option<Duration>,
    setbacks: u32,
}

impl Holder {
    fn is_expected_to_confirm(&self, now: Duration) -> bool {
        self.failed_at.is_none()
            && (self.asked.is_empty() || now <= self.advanced_at + REPLACE_AFTER)
    }
}

impl Adoption {
    /// `record` names files of the versions that `job` pins.
    pub fn new(
        job: JobId,
        schema: Schema,
        mut record: Record,
        summary: Summary,
        timer: StallTimer,
        cluster: &mut Director,
    ) -> Adoption {
        let first_serial = cluster.random.random::<u64>() >> 1;
        let tables = cluster.catalog().tables();
        let (mut names, mut renamed, mut files) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for location in record.locations_mut() {
            let from = location.segment().expect("a table on the cluster is made of segments");
            let next = SegmentId { job, serial: first_serial + names.len() as u64 };
            let (to, file) = (*names.entry(from).or_insert(next), source(from, tables));
            *location = Location::Store(to);
            let link = Link { from, to, stats: file.stats };
            files.insert(to, Adopted { link, confirmed: Vec::new() });
            let (location, holders) = (location.clone(), Vec::new());
            renamed.insert(location.clone(), TableFile { location, holders, ..file.clone() });
        }
        let table = Table::of_record(job, schema, &record, |it| renamed.get(it));
        let table = table.expect("no vector has more rows than its file");
        let (record, (holders, confirmed_max, recopying, is_abandoned)) =
            (record.into(), Default::default());
        Adoption {
            table,
            record,
            summary,
            timer,
            files,
            holders,
            confirmed_max,
            recopying,
            is_abandoned,
        }
    }

    /// Commits if every file has enough confirmed copies. Otherwise it asks for the missing links, and
    /// for copies in place of those that are not to be expected.
    pub fn review(&mut self, cluster: &mut Director) {
        let job = cluster.catalog().jobs().running(self.table.job);
        let Some(job) = job.filter(|_| !self.is_abandoned) else { return };
        if may_start_over(job) && self.has_lost_file(cluster.observer()) {
            self.is_abandoned = true;
            let topic = Topic::Job(job.id, Subject::Files);
            return cluster.outbox.cancel_questions(|it| *it == topic);
        }
        let (catalog, fleet, rule) = (cluster.catalog(), &*cluster.fleet, job.redundancy);
        let (roster, now) = (catalog.roster(), fleet.now());
        let (mut due, mut steps) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let (mut awaited, mut confirmed_count) = (None, 0);
        for Adopted { link, confirmed } in self.files.values_mut() {
            confirmed_count += confirmed.len();
            if roster.spreads(rule, confirmed.iter().copied()) {
                self.recopying.copies.end(link.to, None, &mut steps);
                continue;
            }
            // A file that nobody has is the one to complain of.
            awaited = awaited.filter(|_| !confirmed.is_empty()).or(Some(link.from));
            let mut expected = confirmed.clone();
            let holders = source(link.from, catalog.tables()).holders.iter();
            for &holder in holders.filter(|&&it| !confirmed.contains(&it) && fleet.is_live(it)) {
                due.entry(holder).or_default().push(*link);
                let is_expected =
                    self.holders.entry(holder).or_default().is_expected_to_confirm(now);
                expected.extend((is_expected && !fleet.is_disk_stalled(holder)).then_some(holder));
            }
            if !confirmed.is_empty() && !roster.spreads(rule, expected) {
                self.recopying.copies.want(link.to, link.stats, rule, confirmed.clone());
            }
        }
        if confirmed_count > self.confirmed_max {
            self.confirmed_max = confirmed_count;
            self.timer.advance(now);
        }
        self.recopying.review(steps, cluster);
        match awaited {
            None => self.commit(cluster),
            Some(file) if self.timer.has_expired(now) => self.give_up(file, rule, cluster),
            Some(_) => due.into_iter().for_each(|(holder, links)| self.ask(holder, links, cluster)),
        }
    }

    fn has_lost_file(&self, cluster: Observer) -> bool {
        let unconfirmed = self.files.values().filter(|file| file.confirmed.is_empty());
        !unconfirmed
            .map(|it| source(it.link.from, cluster.catalog().tables()))
            .all(reachability(cluster))
    }

    fn ask(&mut self, worker: WorkerId, mut links: Vec<Link>, cluster: &mut Director) {
        let (job, now) = (self.table.job, cluster.fleet.now());
        let holder = self.holders.entry(worker).or_default();
        let has_rested = holder.failed_at.is_none_or(|at| now >= at + RETRY_AFTER);
        if has_rested && !cluster.outbox.is_asking_about(worker, job) {
            links.truncate(BATCH_LINKS_MAX);
            (holder.asked, holder.advanced_at) = (links.iter().map(|it| it.to).collect(), now);
            cluster.outbox.ask(worker, Question::Adopt(links), Topic::Job(job, Subject::Files));
        }
    }

    fn commit(&mut self, cluster: &mut Director) {
        if self.timer.awaits_witnesses(&mut cluster.proposer()) {
            return;
        }
        let (mut table, roster) = (self.table.clone(), cluster.catalog().roster());
        let mut confirmations = BTreeMap::new();
        for file in table.all_files_mut() {
            let name = file.location.segment().expect("it was named here");
            file.holders.clone_from(&self.files[&name].confirmed);
            confirmations.extend(file.holders.iter().map(|&it| (it, roster[it].incarnation)));
        }
        let (record, summary) = (self.record.clone(), self.summary.clone().into());
        cluster
            .log
            .conclude(table.job, JobCommand::Adopt { table, record, confirmations, summary });
    }

    fn give_up(&mut self, file: SegmentId, rule: Redundancy, cluster: &mut Director) {
        let holders = source(file, cluster.catalog().tables()).holders.iter();
        let holders = Vec::from_iter(holders.map(|&holder| cluster.address(holder).0));
        let obstacle = match holders.is_empty() {
            true => format!("no worker has segment {file} any more; run the refresh again"),
            false => format!(
                "segment {file}, which was on {}, has no two confirmed copies, which takes {}",
                holders.join(" and "),
                rule.needs()
            ),
        };
        self.timer.give_up(vec![obstacle], &mut cluster.proposer());
    }

    pub fn answer(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Director) {
        let holder = self.holders.entry(worker).or_default();
        let mut shown = std::mem::take(&mut holder.asked);
        let mut missing = if let Answer::MissingCopies(it) = answer { it } else { shown.clone() };
        holder.failed_at = (!missing.is_empty()).then(|| cluster.fleet.now());
        holder.setbacks += u32::from(!missing.is_empty());
        missing.sort_unstable();
        shown.retain(|name| missing.binary_search(name).is_err());
        shown.into_iter().for_each(|name| self.set_confirmed(worker, name, true));
        // Going through the files for every answer would be quadratic in a large cluster.
        if !self.holders.keys().any(|&it| cluster.outbox.is_asking_about(it, self.table.job)) {
            self.review(cluster);
        }
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: Observer) {
        let now = cluster.fleet.now();
        let mut has_advanced = self.recopying.hear(worker, heartbeat, now);
        let is_ours = |&number: &u64| cluster.outbox.is_about(worker, number, self.table.job);
        if heartbeat.advancing_questions.iter().any(is_ours) {
            let holder = self.holders.entry(worker).or_default();
            holder.advanced_at = now;
            has_advanced |= holder.setbacks <= SETBACKS_MAX;
        }
        if has_advanced {
            self.timer.advance(now);
        }
    }

    /// A worker reports a copy only once it has checked and synced it, so that is a confirmation.
    pub fn copied(
        &mut self,
        worker: WorkerId,
        name: SegmentId,
        result: Result<(), Fault>,
        cluster: &mut Director,
    ) {
        if self.recopying.finished(worker, name, result, cluster) {
            self.set_confirmed(worker, name, true);
            self.recopying.review(Vec::new(), cluster);
        }
    }

    /// The answer to a question may be older than this report, so it does not bring the copy back.
    pub fn lost(&mut self, worker: WorkerId, name: SegmentId) {
        self.holders.entry(worker).or_default().asked.retain(|&asked| asked != name);
        self.set_confirmed(worker, name, false);
    }

    /// Drops a worker's confirmations when its session ends, since it may return with another disk.
    pub fn forget(&mut self, worker: WorkerId) {
        let holder = self.holders.entry(worker).or_default();
        *holder = Holder { setbacks: holder.setbacks + 1, ..Holder::default() };
        self.files.values_mut().for_each(|file| file.confirmed.retain(|&it| it != worker));
        self.recopying.copies.forget(worker);
    }

    fn set_confirmed(&mut self, worker: WorkerId, name: SegmentId, is_confirmed: bool) {
        if let Some(Adopted { confirmed, .. }) = self.files.get_mut(&name) {
            confirmed.retain(|&holder| holder != worker);
            confirmed.extend(is_confirmed.then_some(worker));
        }
    }
}

fn source(segment: SegmentId, tables: &Tables) -> &TableFile {
    let file = tables.version(segment.job).and_then(|version| version.stored(segment));
    file.expect("a refresh pins the versions whose files it adopts")
}
