//! Passes each event to the state machine of a job's present stage.
//!
//! The matches for events have no wildcards, so a new runner does not compile until it says what it does
//! when a worker is heard, gains or loses a copy, or leaves.

use lazyjoin_catalog::Mark;
use lazyjoin_model::{SegmentId, WorkerId};
use lazyjoin_protocol::session::{Answer, Heartbeat};

use super::adoption::Adoption;
use super::attach::Attach;
use super::editing::Editing;
use super::errands::Errands;
use super::load::Load;
use super::marking::Marking;
use super::recopying::EndedCopy;
use super::securing::Securing;
use super::sharing::Sharing;
use super::unchanged::Unchanged;
use super::unclaimed::Unclaimed;
use crate::cluster::outbox::Subject;
use crate::cluster::views::{Director, Observer};
use crate::join::Join;
use crate::objects::{
    Finishing, Listing, Preflight, PublishTurns, Publishing, Rechecking, Recording,
};
use crate::progress::recent::RecentProgress;
use crate::progress::stall_timer::StallTimer;

/// What running jobs know of each other. Each runner is lent only the part that concerns it.
#[derive(Default)]
pub(super) struct Contention {
    pub progress: RecentProgress,
    pub turns: PublishTurns,
    pub sharing: Sharing,
}

/// The state machine that takes a job through its present stage.
pub(crate) enum Runner {
    /// Workers store nothing for a job until it is logged, since only a job that the quorum knows
    /// can get a tombstone.
    Unlogged {
        sequence: u64,
    },
    /// It starts as soon as there is room for it.
    Queued,
    /// It is `Queued` again once its client shows that it is still waiting.
    Unclaimed(Unclaimed),
    Join(Box<Join>),
    Attach(Box<Attach>),
    Load(Box<Load>),
    /// A parent that waits for one of its stages to end or to lose a file, and is then `Queued` again.
    Staging,
    /// A rewrite whose marks are being counted.
    Marking(Box<Marking>),
    /// An edit whose stages have ended.
    Editing(Box<Editing>),
    /// A refresh on the cluster whose stages have ended, or an edit that has its files.
    Adoption(Box<Adoption>),
    /// A refresh on the cluster that has nothing to join.
    Unchanged(Box<Unchanged>),
    /// An attach of a folder in object storage.
    Listing(Box<Listing>),
    /// A join into object storage whose destination is being checked.
    Preflight(Preflight),
    /// A join into object storage that comes from an earlier epoch, and may have committed.
    Rechecking(Rechecking),
    /// A join into object storage whose files are being merged and checked.
    Finishing(Box<Finishing>),
    /// A join into object storage whose result is being added to the Delta log.
    Publishing(Publishing),
    /// A refresh in object storage that has nothing to join.
    Recording(Recording),
}

/// The runners that count on no worker's disk: they wait, or their files are in object storage.
macro_rules! without_holders {
    () => {
        Runner::Unlogged { .. }
            | Runner::Queued
            | Runner::Unclaimed(_)
            | Runner::Staging
            | Runner::Listing(_)
            | Runner::Preflight(_)
            | Runner::Rechecking(_)
            | Runner::Finishing(_)
            | Runner::Publishing(_)
            | Runner::Recording(_)
    };
}

impl Runner {
    pub(super) fn as_join(&mut self) -> Option<&mut Join> {
        if let Runner::Join(join) = self { Some(join) } else { None }
    }

    pub(super) fn answer(
        &mut self,
        worker: WorkerId,
        subject: Subject,
        answer: Answer,
        contention: &mut Contention,
        cluster: &mut Director,
    ) {
        match (self, subject) {
            (Runner::Join(join), Subject::ReadBack | Subject::Confirmation) => {
                join.shown(worker, subject, &answer, &mut contention.progress, cluster)
            }
            (Runner::Attach(attach), Subject::Files) => {
                attach.described(worker, answer, &mut contention.progress, cluster)
            }
            (Runner::Attach(attach), Subject::ReadBack) => attach.read(worker, &answer, cluster),
            (Runner::Attach(attach), Subject::Replicas) => attach.shown(worker, answer, cluster),
            (Runner::Adoption(it), Subject::Files) => it.linked(worker, answer, cluster),
            (Runner::Marking(it), Subject::Errand(number)) => {
                it.answer(number, answer, &mut cluster.proposer());
                if it.errands.is_done() {
                    it.review(cluster);
                }
            }
            (Runner::Editing(it), Subject::Files) => it.leftovers.listed(worker, answer),
            (Runner::Editing(it), Subject::Errand(number)) => {
                it.answer(worker, number, answer, &mut cluster.proposer())
            }
            (runner, Subject::ReadBack | Subject::Confirmation) => {
                let securing = runner.securing().expect("a job asks only its own kind of question");
                if securing.answer(worker, subject, &answer, cluster) {
                    runner.review(contention, cluster);
                }
            }
            (Runner::Listing(listing), _) => {
                listing.answer(worker, subject, answer, &mut cluster.decider())
            }
            (Runner::Preflight(preflight), Subject::Preflight) => {
                preflight.answer(worker, answer, &mut cluster.proposer())
            }
            (Runner::Rechecking(it), Subject::Recheck) => {
                it.answer(worker, answer, &mut cluster.proposer())
            }
            (Runner::Finishing(it), _) => {
                it.answer(worker, subject, answer, &mut contention.turns, cluster)
            }
            (Runner::Publishing(it), _) => {
                it.answer(worker, subject, answer, &mut contention.turns, &mut cluster.proposer())
            }
            (Runner::Recording(it), Subject::Record) => {
                it.answer(worker, answer, &mut cluster.proposer())
            }
            // Another worker was quicker, and the job has moved on.
            (_, Subject::Preflight | Subject::Recheck) => {}
            _ => unreachable!("a job asks only its own kind of question"),
        }
    }

    fn securing(&mut self) -> Option<&mut Securing> {
        match self {
            Runner::Load(it) => Some(&mut it.securing),
            Runner::Adoption(it) => Some(&mut it.securing),
            Runner::Unchanged(it) => Some(&mut it.securing),
            Runner::Join(_) | Runner::Attach(_) | without_holders!() => None,
            Runner::Marking(_) | Runner::Editing(_) => None,
        }
    }

    fn errands(&mut self) -> Option<&mut Errands> {
        match self {
            Runner::Marking(it) => Some(&mut it.errands),
            Runner::Editing(it) => Some(&mut it.errands),
            _ => None,
        }
    }

    /// The question whose work this one does again, or else itself.
    pub(super) fn first_try(&self, subject: Subject) -> Subject {
        match (self, subject) {
            (Runner::Marking(it), Subject::Errand(at)) => Subject::Errand(it.errands.first_try(at)),
            (Runner::Editing(it), Subject::Errand(at)) => Subject::Errand(it.errands.first_try(at)),
            _ => subject,
        }
    }

    /// Whether it has segments under its job's own name.
    pub(super) fn is_storing(&self) -> bool {
        match self {
            Runner::Join(_) | Runner::Load(_) | Runner::Adoption(_) => true,
            Runner::Attach(it) => it.is_storing(),
            Runner::Marking(_) | Runner::Editing(_) => false,
            Runner::Unchanged(_) | without_holders!() => false,
        }
    }

    /// Whether workers should keep what they have of its join, although that may not go on yet.
    pub(super) fn keeps_work(&self) -> bool {
        matches!(self, Runner::Rechecking(_) | Runner::Unclaimed(_))
    }

    /// Whether a refresh must decide again what to do.
    pub(super) fn is_abandoned(&self) -> bool {
        match self {
            Runner::Adoption(it) => it.is_abandoned,
            Runner::Unchanged(it) => it.is_abandoned,
            Runner::Marking(_) | Runner::Editing(_) => false,
            Runner::Join(_) | Runner::Load(_) | Runner::Attach(_) | without_holders!() => false,
        }
    }

    pub(super) fn hear(
        &mut self,
        worker: WorkerId,
        heartbeat: &Heartbeat,
        contention: &mut Contention,
        cluster: Observer,
    ) {
        match self {
            Runner::Join(join) => join.hear(worker, heartbeat, &mut contention.progress, cluster),
            Runner::Load(it) => it.securing.hear(worker, heartbeat, cluster),
            Runner::Adoption(it) => it.hear(worker, heartbeat, cluster),
            Runner::Unchanged(it) => it.securing.hear(worker, heartbeat, cluster),
            Runner::Attach(it) => it.hear(worker, heartbeat, cluster),
            Runner::Marking(it) => it.errands.hear(worker, heartbeat, cluster.fleet.now()),
            Runner::Editing(it) => it.errands.hear(worker, heartbeat, cluster.fleet.now()),
            without_holders!() => {}
        }
    }

    /// The segment may be any job's.
    pub(super) fn copied(
        &mut self,
        copy: &EndedCopy,
        contention: &mut Contention,
        cluster: &mut Director,
    ) {
        if let Some(securing) = self.securing() {
            securing.copied(copy, cluster);
        } else if let Some(errands) = self.errands() {
            errands.rescues.ended(copy, cluster);
        } else if let Runner::Attach(attach) = self
            && attach.job == copy.segment.job
        {
            attach.copied(copy, cluster);
        } else if let Some(join) = self.as_join().filter(|join| join.job == copy.segment.job) {
            join.copied(
                copy.worker,
                copy.segment,
                copy.result.clone(),
                &mut contention.progress,
                cluster,
            );
        }
    }

    /// The segment may be any job's.
    pub(super) fn lost(
        &mut self,
        worker: WorkerId,
        segment: SegmentId,
        contention: &mut Contention,
        cluster: &mut Director,
    ) {
        if let Some(securing) = self.securing() {
            securing.lost(worker, segment);
        } else if let Runner::Attach(attach) = self
            && attach.job == segment.job
        {
            attach.lost(worker, segment.serial);
        } else if let Some(join) = self.as_join().filter(|join| join.job == segment.job) {
            join.lost(worker, segment, &mut contention.progress, cluster);
        }
    }

    /// The worker's confirmations lapse by themselves. This ends what else rests on its session.
    pub(super) fn end_session(&mut self, worker: WorkerId) {
        match self {
            Runner::Load(it) => it.securing.end_session(worker),
            Runner::Adoption(it) => it.end_session(worker),
            Runner::Unchanged(it) => it.securing.end_session(worker),
            Runner::Attach(it) => it.end_session(worker),
            Runner::Marking(it) => it.errands.rescues.copies.forget(worker),
            Runner::Editing(it) => it.errands.rescues.copies.forget(worker),
            // It looks at the sessions in each review.
            Runner::Join(_) => {}
            without_holders!() => {}
        }
    }

    /// The timer of a stage whose work is the answering of questions.
    pub(super) fn question_timer(&mut self) -> Option<&mut StallTimer> {
        match self {
            Runner::Unlogged { .. } | Runner::Queued | Runner::Join(_) | Runner::Load(_) => None,
            Runner::Staging | Runner::Adoption(_) | Runner::Unchanged(_) => None,
            Runner::Unclaimed(_) => None,
            Runner::Marking(it) => Some(&mut it.errands.timer),
            Runner::Editing(it) => Some(&mut it.errands.timer),
            Runner::Attach(it) => Some(&mut it.timer),
            Runner::Listing(it) => Some(&mut it.timer),
            Runner::Preflight(it) => Some(&mut it.timer),
            Runner::Rechecking(it) => Some(&mut it.timer),
            Runner::Finishing(it) => Some(&mut it.timer),
            Runner::Publishing(it) => Some(&mut it.timer),
            Runner::Recording(it) => Some(&mut it.timer),
        }
    }

    /// How far it has got with work that a new leader would begin again, if workers have taken these `steps`
    /// towards its answers. It is `None` while it does no such work.
    pub(super) fn mark(&self, steps: u64, cluster: Observer) -> Option<Mark> {
        let mark = Mark { steps, ..Mark::default() };
        match self {
            Runner::Listing(_) | Runner::Preflight(_) | Runner::Recording(_) => Some(mark),
            Runner::Finishing(it) => it.is_inspecting().then_some(mark),
            Runner::Attach(it) => Some(it.mark(mark)),
            Runner::Join(it) => it.mark(cluster),
            Runner::Marking(it) => Some(it.errands.mark(mark)),
            Runner::Editing(it) => Some(it.errands.mark(mark)),
            Runner::Adoption(it) => it.mark(mark),
            Runner::Unchanged(it) => Some(it.securing.mark(mark)),
            Runner::Load(it) => it.is_uploaded().then(|| it.securing.mark(mark)),
            // The mark is that of the stage which this look has interrupted.
            Runner::Rechecking(_) => Some(Mark::default()),
            Runner::Unlogged { .. } | Runner::Queued | Runner::Unclaimed(_) => None,
            Runner::Staging | Runner::Publishing(_) => None,
        }
    }

    /// The copies that it wants of the files of committed versions, and would make itself.
    pub(super) fn wanted_copies(&self) -> impl Iterator<Item = SegmentId> {
        let securing = match self {
            Runner::Adoption(it) => Some(&it.securing),
            Runner::Unchanged(it) => Some(&it.securing),
            _ => None,
        };
        securing.into_iter().flat_map(Securing::wanted_copies)
    }

    /// The timer of the stage that the catalog has the job at, or of the look that a new epoch puts before it.
    pub(super) fn stage_timer(&mut self) -> Option<&mut StallTimer> {
        match self {
            Runner::Join(join) => Some(&mut join.stalls.timer),
            Runner::Load(_) | Runner::Adoption(_) | Runner::Unchanged(_) => {
                self.securing().map(|it| &mut it.timer)
            }
            Runner::Rechecking(it) if it.has_answer() => None,
            _ => self.question_timer(),
        }
    }

    pub(super) fn tick(&mut self, contention: &mut Contention, cluster: &mut Director) {
        if self.securing().is_none_or(|it| it.is_review_due(cluster.fleet.now())) {
            self.review(contention, cluster);
        }
    }

    pub(super) fn review(&mut self, contention: &mut Contention, cluster: &mut Director) {
        match self {
            Runner::Unlogged { .. } | Runner::Queued | Runner::Staging => {}
            Runner::Unclaimed(it) => it.review(&mut cluster.proposer()),
            Runner::Join(join) => join.review(&mut contention.progress, cluster),
            Runner::Attach(attach) => attach.review(cluster),
            Runner::Load(load) => load.review(cluster),
            Runner::Marking(marking) => marking.review(cluster),
            Runner::Editing(editing) => editing.review(cluster),
            Runner::Adoption(adoption) => adoption.review(cluster),
            Runner::Unchanged(unchanged) => unchanged.review(cluster),
            Runner::Listing(listing) => listing.review(&mut cluster.decider()),
            Runner::Preflight(preflight) => preflight.review(&mut cluster.decider()),
            Runner::Rechecking(rechecking) => rechecking.review(&mut cluster.decider()),
            Runner::Finishing(finishing) => {
                finishing.review(&mut contention.turns, &mut cluster.decider())
            }
            Runner::Recording(recording) => recording.review(&mut cluster.decider()),
            Runner::Publishing(publishing) => publishing.review(&mut cluster.decider()),
        }
    }
}
