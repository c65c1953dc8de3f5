//! The model's state (coordinators, disks and workers around an abstract Raft), and every step that
//! it can take.
//!
//! Raft is trusted within an epoch, whose log is modelled as one growing sequence with a single
//! term. Everything that crosses epochs is modelled explicitly, and the real rules decide each
//! bootstrap.

use lazyjoin_model::WitnessSets;
use lazyjoin_quorum::rules::{Epoch, majority};

use crate::oracle::BootstrapOracle;
use crate::{Bounds, Flaw};

pub const FIRST_EPOCH: Epoch = Epoch(1000);
pub const EPOCHS_MAX: usize = 4;
pub const WORKERS_MAX: usize = 4;

/// A position in a log. Epochs are counted in the order of their bootstraps, and a length of zero
/// is the bootstrap snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Point {
    pub epoch: u8,
    pub length: u8,
}

pub type WitnessedPositions = [Option<Point>; WORKERS_MAX];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    /// Sorted, because no rule tells members apart.
    pub members: Vec<Member>,
    pub epochs: Vec<Group>,
    pub witnessed: WitnessedPositions,
    /// The one commit whose fate is followed.
    pub commit: Option<(Point, Stage)>,
    restarts: u8,
    commands: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    pub disk: Option<Point>,
    /// The epoch that its node is in, or `None` while the node is pending.
    pub active: Option<u8>,
    pub has_caught_up: bool,
    /// The workers' positions when it began to listen, which are the oldest that it can have been
    /// told.
    pub witnessed_at_start: WitnessedPositions,
    votes: bool,
    invited_as_voter: [bool; EPOCHS_MAX],
    invited_as_learner: [bool; EPOCHS_MAX],
    /// This and `answered` are the leader's records, so they outlast the member's process.
    acknowledged: [bool; EPOCHS_MAX],
    answered: bool,
}

/// The Raft group of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    pub number: Epoch,
    pub base: Option<Point>,
    pub length: u8,
    committed: u8,
}

/// How far `Quorum::confirm` has got with the commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    DurabilityCheck,
    Barrier,
    Confirmed,
}

pub type Steps = Vec<(&'static str, World)>;

impl World {
    pub fn formed(bounds: &Bounds) -> Self {
        let (disk, active) = (Some(Point { epoch: 0, length: 1 }), Some(0));
        let member = Member { disk, active, has_caught_up: true, votes: true, ..Member::default() };
        Self {
            members: vec![member; bounds.members],
            epochs: vec![Group { number: FIRST_EPOCH, base: None, length: 1, committed: 1 }],
            witnessed: WitnessedPositions::default(),
            commit: None,
            restarts: 0,
            commands: 0,
        }
    }

    /// Whether a log that ends at `end` has the entry at `point`, whatever the rules believe.
    pub fn truly_holds(&self, end: Option<Point>, point: Point) -> bool {
        end.is_some_and(|Point { epoch, length }| match epoch == point.epoch {
            true => length >= point.length,
            false => self.truly_holds(self.epochs[usize::from(epoch)].base, point),
        })
    }

    pub fn violation(&self) -> Option<&'static str> {
        let mut running = (0..self.epochs.len() as u8).filter(|&epoch| self.is_running(epoch));
        let epoch = running.next()?;
        match self.commit {
            _ if running.next().is_some() => Some("two epochs run at once"),
            Some((point, Stage::Confirmed))
                if !self.truly_holds(Some(Point { epoch, length: u8::MAX }), point) =>
            {
                Some("a confirmed commit is lost")
            }
            _ => None,
        }
    }

    fn is_majority(&self, counts: impl Fn(&Member) -> bool) -> bool {
        self.members.iter().filter(|member| counts(member)).count() >= majority(self.members.len())
    }

    fn is_running(&self, epoch: u8) -> bool {
        self.is_majority(|member| member.active == Some(epoch) && member.votes)
    }

    /// A stale leader may go on acting for as long as one node is left in its epoch.
    fn has_nodes(&self, epoch: u8) -> bool {
        self.members.iter().any(|member| member.active == Some(epoch))
    }

    pub fn order(&self, Point { epoch, length }: Point) -> (Epoch, u8) {
        (self.epochs[usize::from(epoch)].number, length)
    }

    pub fn steps(&self, bounds: &Bounds, oracle: &mut BootstrapOracle) -> Steps {
        let mut steps = Steps::new();
        let mut step = |name, change: &dyn Fn(&mut World)| {
            let mut next = self.clone();
            change(&mut next);
            next.forget_what_cannot_matter(bounds);
            steps.push((name, next));
        };
        for at in (0..self.members.len())
            .filter(|&at| at == 0 || self.members[at] != self.members[at - 1])
        {
            self.faults(bounds, at, &mut step);
            match self.members[at].active {
                Some(epoch) => self.member_steps(at, epoch, &mut step),
                None => self.pending_steps(bounds, at, &mut step),
            }
        }
        for epoch in (0..self.epochs.len() as u8).filter(|&epoch| self.has_nodes(epoch)) {
            self.leader_steps(bounds, epoch, &mut step);
        }
        if self.epochs.len() < bounds.epochs && self.is_majority(|member| member.active.is_none()) {
            for (present, holder, number) in oracle.bootstraps(self) {
                // Any of them may borrow the log, whatever `may_lend` says. Its holder stays pending.
                for &bootstrapper in &present {
                    let is_own = bootstrapper == holder;
                    step(
                        if is_own { "bootstrap an epoch" } else { "bootstrap on a loan" },
                        &|next| next.bootstrap(bounds, &present, bootstrapper, holder, number),
                    );
                }
            }
        }
        steps
    }

    fn faults(&self, bounds: &Bounds, at: usize, step: &mut impl Step) {
        // Once no more epochs can be bootstrapped, a restart can do nothing that leaving cannot.
        if self.restarts == bounds.restarts || self.epochs.len() == bounds.epochs {
            return;
        }
        let disk = self.members[at].disk;
        let points = (0..)
            .zip(&self.epochs)
            .flat_map(|(epoch, it)| (0..=it.length).map(move |length| Point { epoch, length }));
        let older =
            points.map(Some).chain([None]).filter(|old| bounds.disks_regress && *old < disk);
        for old in older.chain([disk]) {
            step(
                if old == disk { "restart" } else { "restart on an old or empty disk" },
                &|next| {
                    next.restarts += 1;
                    next.members[at] = Member {
                        disk: old,
                        has_caught_up: false,
                        witnessed_at_start: self.witnessed,
                        ..self.members[at].with_new_node_id()
                    };
                },
            );
        }
    }

    fn pending_steps(&self, bounds: &Bounds, at: usize, step: &mut impl Step) {
        let member = self.members[at];
        for (index, epoch) in
            (0..self.epochs.len()).zip(0..).filter(|&(_, epoch)| self.has_nodes(epoch))
        {
            if member.invited_as_voter[index] || member.invited_as_learner[index] {
                let votes = member.invited_as_voter[index];
                step("enter", &|next| {
                    next.members[at] =
                        Member { active: Some(epoch), votes, ..member.with_new_node_id() }
                });
            } else if self.is_running(epoch) || bounds.flaw == Some(Flaw::InviteWithoutBarrier) {
                step("be invited", &|next| next.members[at].invited_as_learner[index] = true);
            }
        }
    }

    fn member_steps(&self, at: usize, epoch: u8, step: &mut impl Step) {
        let (member, index) = (self.members[at], usize::from(epoch));
        let group = self.epochs[index];
        let has =
            |length| member.disk.is_some_and(|disk| disk.epoch == epoch && disk.length >= length);
        let witnessed_at_start =
            if member.has_caught_up { self.witnessed } else { member.witnessed_at_start };
        step("leave the epoch", &|next| {
            next.members[at] = Member { witnessed_at_start, ..member.with_new_node_id() }
        });
        for length in (0..=group.length).filter(|&length| group.length > 0 && !has(length)) {
            step("replicate", &|next| next.members[at].disk = Some(Point { epoch, length }));
        }
        if member.votes && has(group.length) && group.committed < group.length {
            step("acknowledge", &|next| next.acknowledge(at, index));
        }
        if !(member.votes && member.has_caught_up)
            && self.is_running(epoch)
            && group.committed > 0
            && has(group.committed)
        {
            let caught_up = Member { votes: true, has_caught_up: true, ..member };
            step("catch up", &|next| next.members[at] = caught_up);
        }
        let may_answer = match self.commit {
            Some((Point { epoch: of, length }, Stage::DurabilityCheck)) => {
                of == epoch && has(length) && member.has_caught_up
            }
            Some((point, Stage::Barrier)) => point.epoch == epoch && member.votes,
            _ => false,
        };
        if may_answer && !member.answered {
            step("answer a call to confirm", &|next| next.answer(at));
        }
    }

    fn leader_steps(&self, bounds: &Bounds, epoch: u8, step: &mut impl Step) {
        let index = usize::from(epoch);
        let Group { length, committed, .. } = self.epochs[index];
        // No later bootstrap could lose what the last epoch writes.
        if index + 1 == bounds.epochs {
            return;
        }
        if length == 0 && self.is_running(epoch) {
            step("elect", &|next| next.epochs[index].length = 1);
        }
        if committed == 0 {
            return;
        }
        if length == committed && self.commands < bounds.commands {
            step("propose", &|next| {
                next.commands += 1;
                next.epochs[index].length += 1;
            });
        }
        let witnessed = Point { epoch, length: committed };
        // Confirming before a session opens keeps an ended epoch from overwriting a later one's
        // position on a worker. The model omits that while clocks run forward, to show that it is
        // then not needed.
        let may_show = self.is_running(epoch)
            || !bounds.clocks_jump
            || bounds.flaw == Some(Flaw::NoConfirmBeforeSession);
        for worker in (0..bounds.workers).filter(|&it| may_show && !self.has_equivalent_before(it))
        {
            if self.witnessed[worker].is_none_or(|held| self.order(held) < self.order(witnessed)) {
                step("sync a log position on a worker", &|next| {
                    next.witnessed[worker] = Some(witnessed)
                });
            }
        }
        let spared = usize::from(bounds.flaw == Some(Flaw::OneWitnessFewer));
        let has_recorded = |&worker: &usize| self.witnessed[worker] == Some(witnessed);
        if self.commit.is_none()
            && WitnessSets::of(0..bounds.workers).shortfall(has_recorded) <= spared
        {
            let stage = match bounds.flaw {
                Some(Flaw::NoConfirmAfterWitnessedPositions) => Stage::Confirmed,
                Some(Flaw::NoDurabilityCheck) => Stage::Barrier,
                _ => Stage::DurabilityCheck,
            };
            step("have enough witnesses", &|next| next.commit = Some((witnessed, stage)));
        }
    }

    /// Makes worlds with the same future equal, or the search would never end.
    fn forget_what_cannot_matter(&mut self, bounds: &Bounds) {
        for (index, epoch) in (0..self.epochs.len()).zip(0..) {
            if !self.has_nodes(epoch) {
                self.epochs[index].committed = 0;
                for member in &mut self.members {
                    member.invited_as_voter[index] = false;
                    member.invited_as_learner[index] = false;
                    member.acknowledged[index] = false;
                }
            }
        }
        if self.commit.is_some_and(|(Point { epoch, .. }, stage)| {
            stage != Stage::Confirmed && !self.has_nodes(epoch)
        }) {
            self.commit = None;
            self.members.iter_mut().for_each(|member| member.answered = false);
        }
        // A worker's first position backs any log, so clearing these only gives the protocol more
        // ways to fail.
        let is_last_epoch = self.epochs.len() == bounds.epochs;
        for member in self.members.iter_mut().filter(|it| {
            is_last_epoch || it.has_caught_up && (it.active.is_some() || !bounds.clocks_jump)
        }) {
            member.witnessed_at_start = WitnessedPositions::default();
        }
        self.members.sort();
    }

    /// Workers with the same past are interchangeable, so only the first of them needs to take a
    /// step.
    fn has_equivalent_before(&self, worker: usize) -> bool {
        let pasts = || {
            self.members.iter().map(|member| &member.witnessed_at_start).chain([&self.witnessed])
        };
        (0..worker).any(|other| pasts().all(|witnessed| witnessed[other] == witnessed[worker]))
    }

    fn acknowledge(&mut self, at: usize, epoch: usize) {
        self.members[at].acknowledged[epoch] = true;
        if self.is_majority(|member| member.acknowledged[epoch]) {
            self.epochs[epoch].committed += 1;
            self.members.iter_mut().for_each(|member| member.acknowledged[epoch] = false);
        }
    }

    fn answer(&mut self, at: usize) {
        self.members[at].answered = true;
        if self.is_majority(|member| member.answered) {
            self.members.iter_mut().for_each(|member| member.answered = false);
            let (_, stage) = self.commit.as_mut().expect("a commit is being confirmed");
            *stage =
                if *stage == Stage::DurabilityCheck { Stage::Barrier } else { Stage::Confirmed };
        }
    }

    fn bootstrap(
        &mut self,
        bounds: &Bounds,
        present: &[usize],
        bootstrapper: usize,
        holder: usize,
        number: Epoch,
    ) {
        let epoch = self.epochs.len();
        let (base, own) = (self.members[holder].disk, self.members[bootstrapper].disk);
        self.epochs.push(Group { number, base, length: 0, committed: 0 });
        present.iter().for_each(|&at| self.members[at].invited_as_voter[epoch] = true);
        let writes = bounds.flaw == Some(Flaw::BootstrapperWritesAtOnce);
        let (disk, active) = (
            if writes { Some(Point { epoch: epoch as u8, length: 0 }) } else { own },
            Some(epoch as u8),
        );
        self.members[bootstrapper] =
            Member { disk, active, votes: true, ..self.members[bootstrapper].with_new_node_id() };
    }
}

impl Member {
    /// The same process and disk, as a pending node.
    fn with_new_node_id(self) -> Self {
        let (invited_as_voter, invited_as_learner) = Default::default();
        Self { active: None, votes: false, invited_as_voter, invited_as_learner, ..self }
    }
}

trait Step: FnMut(&'static str, &dyn Fn(&mut World)) {}

impl<F: FnMut(&'static str, &dyn Fn(&mut World))> Step for F {}
