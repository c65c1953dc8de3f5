//! Verifies the copies that are to remain when one worker has retired.
//!
//! The catalog only says who had a file once. So each holder reads its copy from the disk,
//! after the retirement has begun. If the retirement then has to wait for long, they do so again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::Version;
use lazyjoin_model::{Checksum, FileStats, Location, SegmentId, TableFile, WorkerId};
use lazyjoin_protocol::session::{Answer, Question};
use lazyjoin_scheduler::Fleet;

use crate::cluster::outbox::{Outbox, Topic};
use crate::cluster::read_back::batch;
use crate::cluster::views::Observer;

/// How old the first verification may be when the worker leaves, beyond twice the time that
/// verifying everything has taken.
const FRESH_FOR: Duration = Duration::from_secs(5);
/// An attached file that was not there is looked for again, since its disk may have been mounted.
const RETRY_GAP: Duration = Duration::from_secs(3);
/// A holder that takes this much longer than its peers would is passed over, if there is another.
const OVERDUE_AFTER: Duration = Duration::from_secs(3);
/// The reading of a holder that has failed to show its files more often than this is no progress.
const FAILURES_MAX: u32 = 3;

pub(super) struct RemainingCopies {
    leaver: WorkerId,
    began_at: Duration,
    /// What each holder has shown in its present session.
    holders: BTreeMap<WorkerId, Holder>,
}

#[derive(Default)]
struct Holder {
    /// The attached files that it has shown. The outbox has the record of stored ones.
    sound: BTreeMap<Location, Checksum>,
    /// The attached files that it could not show, and when to ask again. They stay in the catalog,
    /// because their owner may put them back.
    lacking: BTreeMap<(Location, Checksum), Duration>,
    /// The files of its open question, and when that was asked.
    asked: Option<(Vec<(Location, FileStats)>, Duration)>,
    /// How long its answers have taken in all.
    busy: Duration,
    /// How many of its answers have not shown every file.
    failures: u32,
}

impl RemainingCopies {
    /// Forgets any earlier question about this worker's files.
    pub fn new(leaver: WorkerId, now: Duration, outbox: &mut Outbox) -> RemainingCopies {
        outbox.cancel_questions(|topic| *topic == Topic::Retirement(leaver));
        RemainingCopies { leaver, began_at: now, holders: BTreeMap::new() }
    }

    pub fn is_sound(
        &self,
        holder: WorkerId,
        version: &Version,
        file: &TableFile,
        outbox: &Outbox,
    ) -> bool {
        if let Some(segment) = name_in_store(holder, version, file) {
            return outbox.read_back.has_read_in_session(
                holder,
                (segment, file.stats),
                self.began_at,
            );
        }
        let shown = self.holders.get(&holder).and_then(|it| it.sound.get(&file.location));
        shown == Some(&file.stats.checksum)
    }

    pub fn is_lacking(&self, holder: WorkerId, file: &TableFile) -> bool {
        self.retry_at(holder, file).is_some()
    }

    fn retry_at(&self, holder: WorkerId, file: &TableFile) -> Option<Duration> {
        let lacking = &self.holders.get(&holder).filter(|it| !it.lacking.is_empty())?.lacking;
        lacking.get(&(file.location.clone(), file.stats.checksum)).copied()
    }

    /// Each of the `restarts` allows more time, so that a retirement whose other steps are always
    /// slow still ends.
    pub fn is_fresh(&self, now: Duration, restarts: u32) -> bool {
        let busy = self.holders.values().map(|holder| holder.busy).max().unwrap_or_default();
        now <= self.began_at + FRESH_FOR * (restarts + 1).pow(2) + 2 * busy
    }

    pub fn keeps_failing(&self, holder: WorkerId) -> bool {
        self.holders.get(&holder).is_some_and(|it| it.failures > FAILURES_MAX)
    }

    pub fn end_session(&mut self, holder: WorkerId) {
        self.holders.remove(&holder);
    }

    /// The next question for each holder that owes no answer, about these files that are not yet
    /// safe. Pass them to [`RemainingCopies::ask`].
    pub fn due<'a>(
        &self,
        files: impl Iterator<Item = (&'a Version, &'a TableFile)>,
        cluster: Observer,
    ) -> BTreeMap<WorkerId, Vec<(Location, FileStats)>> {
        let (roster, fleet) = (cluster.catalog().roster(), cluster.fleet);
        let open = self.holders.iter().filter_map(|(&id, it)| Some((id, it.asked.as_ref()?)));
        let overdue = open.filter(|(_, (files, at))| {
            fleet.now() > *at + OVERDUE_AFTER + cluster.outbox.read_back.usual_time_max(files)
        });
        let overdue = BTreeSet::from_iter(overdue.map(|(holder, _)| holder));
        let mut due: BTreeMap<WorkerId, Vec<_>> = BTreeMap::new();
        for (version, file) in files {
            let is_due = |&holder: &WorkerId| {
                roster.stays(holder)
                    && fleet.is_live(holder)
                    && !overdue.contains(&holder)
                    && !self.is_sound(holder, version, file, cluster.outbox)
                    && self.retry_at(holder, file).is_none_or(|at| at <= fleet.now())
            };
            let mut holders = Vec::from_iter(file.holders.iter().copied().filter(is_due));
            // One copy of an attached file is enough, and every worker may have one.
            if version.rule().is_none() {
                let turn = file.stats.checksum.0 as usize % holders.len().max(1);
                holders.rotate_left(turn);
                holders =
                    Vec::from_iter(holders.into_iter().min_by_key(|&it| self.retry_at(it, file)));
            }
            for holder in holders {
                due.entry(holder).or_default().push((name_in_store(holder, version, file), file));
            }
        }
        due.retain(|holder, _| self.holders.get(holder).is_none_or(|it| it.asked.is_none()));
        let first_batch =
            |(holder, mut files): (WorkerId, Vec<(Option<SegmentId>, &TableFile)>)| {
                files.sort_by_cached_key(|(_, file)| self.retry_at(holder, file));
                let alike = files.iter().filter(|(name, _)| name.is_some() == files[0].0.is_some());
                let located = |&(name, file): &(Option<_>, &TableFile)| {
                    (name.map_or_else(|| file.location.clone(), Location::Store), file.stats)
                };
                (holder, batch(alike.map(located)))
            };
        due.into_iter().map(first_batch).collect()
    }

    /// The files are either all stored or all attached.
    pub fn ask(
        &mut self,
        holder: WorkerId,
        files: Vec<(Location, FileStats)>,
        now: Duration,
        outbox: &mut Outbox,
    ) {
        let (mut stored, mut attached) = (Vec::new(), Vec::new());
        for (location, stats) in &files {
            match location {
                Location::Store(segment) => stored.push((*segment, *stats)),
                Location::Input(path) => attached.push((path.clone(), *stats)),
                Location::Object(_) => unreachable!("an object has no holders"),
            }
        }
        let question = match stored.is_empty() {
            true => Question::VerifyInputs(attached),
            false => Question::Verify(stored),
        };
        outbox.ask(holder, question, Topic::Retirement(self.leaver));
        self.holders.entry(holder).or_default().asked = Some((files, now));
    }

    pub fn answered(&mut self, holder: WorkerId, answer: &Answer, fleet: &Fleet) {
        let (holder, now) = (self.holders.entry(holder).or_default(), fleet.now());
        let Some((files, asked_at)) = holder.asked.take() else { return };
        let are_sound = match answer {
            Answer::InputsVerified(verdicts) => verdicts.iter().map(Result::is_ok).collect(),
            Answer::MissingCopies(missing) => {
                let missing = BTreeSet::from_iter(missing.iter().copied());
                let is_there =
                    |it: &Location| it.segment().is_some_and(|id| !missing.contains(&id));
                files.iter().map(|(location, _)| is_there(location)).collect()
            }
            // It is asked again. If the fault lasts, it reports the stored copies as lost.
            _ => vec![false; files.len()],
        };
        holder.failures = holder.failures.saturating_add(are_sound.contains(&false).into());
        if are_sound.contains(&true) {
            // The next question is asked only at the next tick.
            holder.busy += now - asked_at + fleet.heartbeat_interval();
        }
        let verdicts = files.into_iter().zip(are_sound);
        for ((location, stats), is_sound) in verdicts.filter(|(it, _)| it.0.segment().is_none()) {
            let file = (location, stats.checksum);
            if is_sound {
                holder.lacking.remove(&file);
                holder.sound.insert(file.0, file.1);
            } else {
                holder.lacking.insert(file, now + RETRY_GAP + 2 * (now - asked_at));
            }
        }
    }
}

/// `None` if the holder's copy is the user's own.
fn name_in_store(holder: WorkerId, version: &Version, file: &TableFile) -> Option<SegmentId> {
    let is_managed =
        version.replicas.as_ref().is_some_and(|it| it.of(file).stores.contains(&holder));
    let is_stored = is_managed || file.location.segment().is_some();
    is_stored.then(|| file.location.name_in_store(version.table.job, &file.stats))?
}
