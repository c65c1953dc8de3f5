//! Deletes the copies of a published file beyond the two that it needs. They arise when a worker
//! returns after its files were repaired, and when a file moves. A user's own copy is never deleted.
//!
//! ```text
//! two holders verify their copies --> trim logged --> witnessed --> deleted --> acknowledged
//! ```
//!
//! Until the deletion is ordered, any trouble with one of the two retained copies aborts the trim.
//! The order goes only to the session in which the trim began, so no later leader can have counted
//! on that copy again.

use std::collections::BTreeMap;

use lazyjoin_catalog::{Catalog, ManagedFile, TableCommand};
use lazyjoin_model::{FileStats, JobId, Location, SegmentId, WorkerId, WorkerState, WriteMark};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Order, Question};
use lazyjoin_scheduler::Fleet;

use super::moves::Moves;
use super::rules::{Attainable, earliest_pairs};
use crate::cluster::outbox::Topic;
use crate::cluster::views::{Asker, Decider, Observer};

/// Each verification reads a whole file from a disk that running joins also use.
const VERIFYING_PER_WORKER_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Trimming {
    trims: BTreeMap<SegmentId, Trim>,
}

struct Trim {
    stats: FileStats,
    /// The two holders whose copies stay.
    retained: [WorkerId; 2],
    /// The holder whose copy is deleted.
    surplus: WorkerId,
    phase: TrimPhase,
    /// The workers that owe an answer in this phase.
    awaited: Vec<WorkerId>,
    /// Whether one of the three workers has left its session, or a retained copy has failed its
    /// verification.
    is_aborted: bool,
    /// That of the user's copy which a retained holder has read.
    own_copy: Option<WriteMark>,
}

#[derive(Clone, Copy, PartialEq)]
enum TrimPhase {
    Verifying,
    /// The trim was applied at this sequence, and waits to be witnessed.
    Logged(u64),
    Deleting,
}

impl Trimming {
    /// Whether the catalog no longer lists this copy, while its worker may still be deleting it.
    pub fn is_deleting(&self, worker: WorkerId, segment: SegmentId) -> bool {
        let trim = self.trims.get(&segment);
        trim.is_some_and(|trim| trim.surplus == worker && trim.phase != TrimPhase::Verifying)
    }

    /// Whether it is at work on surplus copies that no move has made.
    pub(super) fn has_backlog(&self, moves: &Moves) -> bool {
        let mut verifying = self.trims.iter().filter(|(_, it)| it.phase == TrimPhase::Verifying);
        verifying.any(|(&segment, _)| moves.leaving(segment).is_none())
    }

    pub fn forget(&mut self, worker: WorkerId) {
        for trim in self.trims.values_mut() {
            trim.is_aborted |= trim.surplus == worker || trim.retained.contains(&worker);
            trim.awaited.retain(|&other| other != worker);
        }
    }

    /// Takes a reading of the user's copy, and returns whether it is sound and not the very file that the other holder has read.
    pub fn has_own_copy(&mut self, segment: SegmentId, read: &[Result<WriteMark, Fault>]) -> bool {
        let mark = read.first().and_then(|it| it.as_ref().ok()).copied();
        let Some(trim) = self.trims.get_mut(&segment) else { return mark.is_some() };
        let is_own = mark.is_some() && std::mem::replace(&mut trim.own_copy, mark) != mark;
        trim.is_aborted |= !is_own;
        is_own
    }

    /// Returns whether the worker has turned out to lack the segment.
    pub fn answer(&mut self, worker: WorkerId, segment: SegmentId, answer: &Answer) -> bool {
        if let Some(trim) = self.trims.get_mut(&segment) {
            trim.awaited.retain(|&other| other != worker);
            trim.is_aborted |= *answer != Answer::MissingCopies(Vec::new())
                && !matches!(answer, Answer::InputsVerified(_));
        }
        matches!(answer, Answer::MissingCopies(missing) if missing.contains(&segment))
    }

    /// Returns each worker whose trim was aborted after it was logged, with the file's job. It
    /// still has its copy, so it should be swept to be credited with that again.
    pub(super) fn review(
        &mut self,
        moves: &Moves,
        cluster: &mut Decider,
    ) -> Vec<(JobId, WorkerId)> {
        let (mut spared, attainable) = (Vec::new(), Attainable::now(cluster.observer()));
        self.trims.retain(|&segment, trim| {
            let goes_on = trim.advance(segment, &attainable, cluster);
            if !goes_on && matches!(trim.phase, TrimPhase::Logged(_)) {
                spared.push((segment.job, trim.surplus));
            }
            goes_on
        });
        self.begin(moves, &attainable, &mut cluster.asker());
        spared
    }

    fn begin(&mut self, moves: &Moves, attainable: &Attainable, cluster: &mut Asker) {
        let mut verifying = BTreeMap::<_, usize>::new();
        for &worker in self.trims.values().flat_map(|trim| &trim.awaited) {
            *verifying.entry(worker).or_default() += 1;
        }
        let catalog = cluster.log.catalog();
        let versions = catalog.tables().versions().filter(|version| version.rule().is_some());
        // A join may be scanning the very copy that would go.
        let idle = versions.filter(|version| !catalog.jobs().is_reading(version.table.job));
        for managed in idle.flat_map(|it| it.managed_files()).filter(|it| it.file.holders.len() > 2)
        {
            let ManagedFile { segment, file, stores } = managed;
            let Some(trim) =
                Trim::of(managed, moves.leaving(segment), attainable, cluster.observer())
            else {
                continue;
            };
            let has_room = |it| verifying.get(it).is_none_or(|&n| n < VERIFYING_PER_WORKER_MAX);
            if self.trims.contains_key(&segment) || !trim.retained.iter().all(has_room) {
                continue;
            }
            for holder in trim.retained {
                *verifying.entry(holder).or_default() += 1;
                let question = match &file.location {
                    Location::Input(path) if !stores.contains(&holder) => {
                        Question::VerifyInputs(vec![(path.clone(), file.stats)])
                    }
                    _ => Question::Verify(vec![(segment, file.stats)]),
                };
                cluster.outbox.ask(holder, question, Topic::Trim(segment));
            }
            self.trims.insert(segment, trim);
        }
    }
}

impl Trim {
    /// Chooses the copies to retain. Holders are listed in the order in which they got their
    /// copies, so retaining the earliest puts the file back where its job placed it: on two
    /// partners, and evenly over the disks. But the user's own come first, and one that is `leaving` last.
    fn of(
        ManagedFile { segment, file, stores }: ManagedFile,
        leaving: Option<WorkerId>,
        attainable: &Attainable,
        cluster: Observer,
    ) -> Option<Trim> {
        let up = file.holders.iter().copied().filter(|&it| is_up(it, cluster.fleet));
        let mut up = Vec::from_iter(up.filter(|_| !stores.is_empty()));
        up.sort_by_key(|it| (Some(*it) == leaving, stores.contains(it)));
        let retained = earliest_pairs(&up)
            .find(|&it| are_enough(segment, it, attainable, cluster.catalog()))?;
        let surplus = up.into_iter().rfind(|it| !retained.contains(it) && stores.contains(it))?;
        let (stats, phase, awaited) = (file.stats, TrimPhase::Verifying, retained.to_vec());
        Some(Trim { stats, retained, surplus, phase, awaited, is_aborted: false, own_copy: None })
    }

    /// Returns whether there is more to do.
    fn advance(
        &mut self,
        segment: SegmentId,
        attainable: &Attainable,
        cluster: &mut Decider,
    ) -> bool {
        let Trim { retained, surplus, .. } = *self;
        let is_safe = !self.is_aborted
            && retained.iter().all(|&holder| is_up(holder, cluster.fleet))
            && are_enough(segment, retained, attainable, cluster.catalog());
        match self.phase {
            // Even an aborted trim waits for its answers, so that they are never taken for those of
            // a later trim.
            TrimPhase::Verifying if !self.awaited.is_empty() => {}
            TrimPhase::Verifying
                if !is_safe || cluster.catalog().jobs().is_reading(segment.job) =>
            {
                return false;
            }
            TrimPhase::Verifying => {
                cluster.log.must_apply(TableCommand::Trim { segment, surplus, retained });
                self.phase = TrimPhase::Logged(cluster.catalog().sequence());
            }
            TrimPhase::Logged(_) if !is_safe => return false,
            TrimPhase::Logged(sequence) if cluster.log.is_witnessed(sequence) => {
                cluster.outbox.order(surplus, Order::Trim(segment, self.stats));
                // A worker finishes its deletions before it confirms anything.
                cluster.outbox.ask(surplus, Question::Confirm(Vec::new()), Topic::Trim(segment));
                (self.phase, self.awaited) = (TrimPhase::Deleting, vec![surplus]);
            }
            TrimPhase::Logged(_) => {}
            TrimPhase::Deleting => {
                let is_listing = |it: &Topic| {
                    matches!(it, Topic::Inventory(_) | Topic::Sweep(_) | Topic::Found(_))
                };
                return !self.awaited.is_empty() || cluster.outbox.is_asking(surplus, is_listing);
            }
        }
        true
    }
}

fn are_enough(
    segment: SegmentId,
    retained: [WorkerId; 2],
    attainable: &Attainable,
    catalog: &Catalog,
) -> bool {
    let version = catalog.tables().version(segment.job);
    let rule = version.and_then(|version| version.rule());
    // A recovery makes holders of all owners, until each has been searched.
    let replicated = version.and_then(|it| Some((it.replicas.as_ref()?, it.stored(segment)?)));
    catalog.are_enough_holders(segment, retained)
        && !replicated.is_some_and(|(replicas, file)| replicas.share_a_disk(file, retained))
        && rule.is_some_and(|rule| catalog.roster().spreads(attainable.demanded(rule), retained))
}

fn is_up(worker: WorkerId, fleet: &Fleet) -> bool {
    fleet.state(worker) == WorkerState::Up
}
