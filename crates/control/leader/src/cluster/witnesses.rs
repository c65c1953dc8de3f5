//! Has the workers witness one position of the log by syncing it to disk, and decides when enough
//! of them have.
//!
//! A commit, a drop or a change of the coordinators needs a quorum of the catalog's
//! [`WitnessSets`](lazyjoin_model::WitnessSets), however long that takes. Any other entry waits for
//! that quorum only while it is within reach, because a job must be able to fail when its workers
//! are gone.
//!
//! The leader also waits for the number that [`witnesses_needed`] gives, which is normally a
//! majority of the roster's [recorders](Roster::recorders). For that it gives up on a worker that has been unable to answer for
//! [`WITNESS_TIMEOUT`], and on any other after [`MAJORITY_WAIT_MAX`]. A worker whose sync fails is asked again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{
    Fact, Roster, WitnessCounts, WitnessedPosition, WorkerId, WorkerState, witnesses_needed,
};
use lazyjoin_protocol::session::{Answer, Question};
use lazyjoin_scheduler::Fleet;

use super::witness_changes::is_given_up;
use crate::cluster::outbox::{Outbox, Topic};

/// Long enough for a worker to restart or reconnect, and shorter than the least time that a client
/// waits for a reply.
pub(super) const WITNESS_TIMEOUT: Duration = Duration::from_secs(3);
/// A worker that is heard, but does not answer, may have a slow disk or may hear nothing itself.
const MAJORITY_WAIT_MAX: Duration = Duration::from_secs(5);
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(250);
const WORKERS_NAMED_MAX: usize = 5;
const ADVICE: &str = "repair or start those workers. If they were shut down for good, run `lazyjoin \
    retire --stopped`. If they are lost, `lazyjoin retire --force` goes on without them, and gives up \
    any file or record of a commit that only they have";

/// The workers' answers about one position of the log.
pub(crate) struct Witnesses {
    pub position: WitnessedPosition,
    /// The drops, failures and revocations, of which each witness keeps a record.
    drops: Vec<Fact>,
    /// The sequence of the last command at that position.
    pub sequence: u64,
    /// Answers count only for the kind of round that asked, since the kinds record different drops.
    topic: fn(u64) -> Topic,
    began_at: Duration,
    retried_at: Duration,
    synced: BTreeSet<WorkerId>,
    /// Those of them that have the failures on record too.
    with_failures: BTreeSet<WorkerId>,
    /// The latest error of each worker whose syncs have all failed.
    failed: BTreeMap<WorkerId, String>,
}

/// What the count of witnesses depends on, besides their answers.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub fleet: &'a Fleet,
    pub catalog: &'a Catalog,
    /// How many workers have not found this leader yet, but are expected to.
    pub awaited: usize,
}

/// Why a decision could not be confirmed now, if too many of the witnesses are known to be away.
pub(super) fn absence(catalog: &Catalog, fleet: &Fleet) -> Option<String> {
    let (sets, roster) = (catalog.witnesses(), catalog.roster());
    let may_count = |&worker: &WorkerId| {
        !(fleet.seems_lost(worker) || fleet.is_disk_stalled(worker))
            || is_given_up(worker, roster, fleet)
    };
    let shortfall = Some(catalog.witness_shortfall(may_count)).filter(|&it| it > 0)?;
    let away = roster.iter().filter(|(worker, _)| sets.contains(worker) && !may_count(worker));
    let reasons = away.take(WORKERS_NAMED_MAX).map(|(worker, member)| {
        let reason =
            if fleet.seems_lost(worker) { "it does not answer" } else { "its disk is stalled" };
        format!("worker {}: {reason}", member.address)
    });
    Some(format!(
        "a cancel, a commit or a drop cannot be confirmed until {shortfall} more of the workers can \
         record it on their disks ({}); {ADVICE}",
        Vec::from_iter(reasons).join(", "),
    ))
}

impl Witnesses {
    pub fn ask(
        position: WitnessedPosition,
        drops: Vec<Fact>,
        sequence: u64,
        topic: fn(u64) -> Topic,
        now: Duration,
        outbox: &mut Outbox,
    ) -> Witnesses {
        let ((synced, with_failures, failed), began_at, retried_at) =
            (Default::default(), now, now);
        let witnesses = Witnesses {
            position,
            drops,
            sequence,
            topic,
            began_at,
            retried_at,
            synced,
            with_failures,
            failed,
        };
        outbox.sessions().into_iter().for_each(|worker| witnesses.ask_worker(worker, outbox));
        witnesses
    }

    pub fn ask_worker(&self, worker: WorkerId, outbox: &mut Outbox) {
        let question = Question::Witness(self.position, self.drops.clone());
        outbox.ask(worker, question, (self.topic)(self.sequence));
    }

    fn is_answered_by(&self, topic: &Topic) -> bool {
        let (Topic::Witness(at) | Topic::Records(at) | Topic::EarlyDrops(at)) = *topic else {
            return false;
        };
        self.sequence <= at && *topic == (self.topic)(at)
    }

    pub fn hear(&mut self, worker: WorkerId, topic: &Topic, answer: &Answer) {
        match answer {
            _ if !self.is_answered_by(topic) => {}
            Answer::Synced | Answer::SyncedWithoutFailures => {
                self.with_failures.extend((*answer == Answer::Synced).then_some(worker));
                self.failed.remove(&worker);
                self.synced.insert(worker);
            }
            Answer::Failed { fault, .. } if !self.synced.contains(&worker) => {
                self.failed.insert(worker, fault.to_string());
            }
            _ => {}
        }
    }

    pub fn retry(&mut self, now: Duration, outbox: &mut Outbox) {
        if now < self.retried_at + RETRY_PAUSE {
            return;
        }
        self.retried_at = now;
        for &worker in self.failed.keys() {
            if !outbox.is_asking(worker, |topic| self.is_answered_by(topic)) {
                self.ask_worker(worker, outbox);
            }
        }
    }

    pub fn are_enough(&self, context: Context) -> bool {
        let catalog = context.catalog;
        self.count(catalog.roster()) >= self.needed(context)
            && (self.shortfall(context) == 0
                || catalog.unwitnessed_decision().is_none() && self.is_out_of_reach(context))
    }

    /// Whether too few of the catalog's witnesses can still answer to make their quorum.
    pub fn is_out_of_reach(&self, context: Context) -> bool {
        let Context { fleet, catalog, awaited } = context;
        let may_sync = |&it: &WorkerId| self.counts(it, context) || self.may_answer(it, context);
        let on_their_way = if fleet.now() < self.began_at + WITNESS_TIMEOUT { awaited } else { 0 };
        catalog.witness_shortfall(may_sync) > on_their_way
    }

    /// How many more of the catalog's witnesses it takes to make their quorum.
    pub fn shortfall(&self, context: Context) -> usize {
        context.catalog.witness_shortfall(|&worker| self.counts(worker, context))
    }

    /// Whether that quorum has recorded the failures, so that no recovery lets their jobs run again.
    pub fn have_recorded_failures(&self, Context { fleet, catalog, .. }: Context) -> bool {
        let counts = |&it: &WorkerId| {
            self.with_failures.contains(&it) || is_given_up(it, catalog.roster(), fleet)
        };
        catalog.witness_shortfall(counts) == 0
    }

    fn counts(&self, worker: WorkerId, Context { fleet, catalog, .. }: Context) -> bool {
        self.synced.contains(&worker) || is_given_up(worker, catalog.roster(), fleet)
    }

    /// Whether a majority of the recorders has recorded the drops. Until then, every round repeats
    /// them.
    pub fn have_recorded_drops(&self, roster: &Roster) -> bool {
        !self.drops.is_empty()
            && 2 * self.count(roster) > roster.recorders().len() + roster.retiring().len()
    }

    /// Explains to clients why they get no answer, once the wait is longer than a healthy cluster
    /// needs.
    pub fn obstacle(&self, context: Context) -> Option<String> {
        let (fleet, roster) = (context.fleet, context.catalog.roster());
        if fleet.now() < self.began_at + WITNESS_TIMEOUT || self.are_enough(context) {
            return None;
        }
        let (shortfall, recorders) = (self.shortfall(context), roster.recorders());
        let would_help = |worker: WorkerId| match shortfall {
            0 => recorders.contains(&worker),
            _ => context.catalog.witnesses().contains(&worker),
        };
        let missing = roster.iter().filter(|&(it, _)| would_help(it) && !self.counts(it, context));
        let reasons = missing.take(WORKERS_NAMED_MAX).map(|(worker, member)| {
            let reason = match self.failed.get(&worker) {
                _ if !fleet.is_live(worker) => "it does not answer",
                Some(error) => error,
                None => "its disk is slow or stalled",
            };
            format!("worker {}: {reason}", member.address)
        });
        Some(format!(
            "the latest change is logged, but cannot be confirmed until {} workers have recorded \
             it on their disks, and {} have ({}); {ADVICE}",
            self.needed(context).max(self.count(roster) + shortfall),
            self.count(roster),
            Vec::from_iter(reasons).join(", "),
        ))
    }

    fn count(&self, roster: &Roster) -> usize {
        self.synced.intersection(&roster.recorders()).count()
    }

    fn may_answer(&self, worker: WorkerId, Context { fleet, catalog, .. }: Context) -> bool {
        let is_early = fleet.now() < self.began_at + WITNESS_TIMEOUT;
        match fleet.is_live(worker) {
            true => {
                !fleet.is_disk_stalled(worker) && (is_early || !self.failed.contains_key(&worker))
            }
            // A reply that confirms no commit is not held up for a worker that is not there.
            false => {
                catalog.unwitnessed_commit().is_some() && fleet.silence(worker) < WITNESS_TIMEOUT
            }
        }
    }

    fn needed(&self, context: Context) -> usize {
        let Context { fleet, catalog, awaited } = context;
        let (roster, has_commit) = (catalog.roster(), catalog.unwitnessed_commit().is_some());
        let is_worth_waiting = fleet.now() < self.began_at + MAJORITY_WAIT_MAX;
        let may_answer = |worker| is_worth_waiting && self.may_answer(worker, context);
        let mut recorders = roster.recorders();
        // An ephemeral worker is not expected back.
        recorders.retain(|&it| fleet.is_live(it) || !roster[it].site.is_ephemeral());
        let staying = || recorders.iter().copied();
        let expected = staying().filter(|&it| self.synced.contains(&it) || may_answer(it)).count();
        let present = staying().filter(|&it| fleet.state(it) != WorkerState::Down).count();
        let counts = WitnessCounts {
            roster: recorders.len() + roster.retiring().len(),
            present,
            expected: (expected + awaited).min(staying().count()),
        };
        witnesses_needed(counts, has_commit)
    }
}
