//! The seeded plan of one round's faults.
//!
//! A strike is *brief*, or *lasts* until the round's clients have finished, so that they must succeed in spite of it.
//! Brief strikes may together leave too little, for far less than the clients' patience. Of those that last or destroy,
//! a storm has at most one among the workers and one among the coordinators, so enough survives them.
//! Only the fatal kinds break that rule, and they come alone.

use std::time::Duration;

use lazyjoin_testbed::Node;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::disk::Health;
use super::stage::Roster;
use super::stranger::Mischief;
use crate::history::Damage;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Act {
    Kill,
    Restart,
    Pause,
    PowerLoss,
    EmptyDisk,
    OldDisk,
    /// Gone with its disk until the round is over. A worker's address stays unused for longer.
    Lose,
    Arrive,
    Disk(Health),
    FlipBits,
    ClockJump,
    SlowLink,
    CutFull,
    CutOneWay,
    CutPair,
    CutPort,
    /// The victims reach each other and the clients, and no other node.
    CutMinority,
    CutFromWorkers,
    CutFromClients,
    Pester(Mischief),
    WrongKeys,
    Drain,
    /// As `Lose`, but by `lazyjoin retire`: while it runs, or after it has been killed.
    Retire,
    RetireDead,
    /// By `replace-coordinator`. The old one runs, or is killed or paused first and wakes afterwards.
    Reseat,
    ReseatDead,
    ReseatPaused,
    /// Far slower than a `SlowLink`, and from before the clients start.
    Crawl,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Target {
    Worker,
    Leader,
    Follower,
    Spare,
    /// Whichever worker has just been given some of a hot key. Until then every worker is a victim.
    HotReceiver,
    /// Like that, for the three parties to a loan that has just been ordered.
    Lender,
    Borrower,
    LendingLeader,
    /// A coordinator, while `init` runs.
    Founding,
    FifthOfWorkers,
    LeaderAndWorker,
    TwoWorkers,
    TwoCoordinators,
    Everyone,
    /// Two coordinators, for longer than the clients' patience. This and the next two are fatal.
    Quorum,
    BothInputCopies,
    AllWorkersButOne,
}

pub type Kind = (Act, Target);

#[derive(Clone, Debug)]
pub struct Strike {
    pub act: Act,
    pub target: Target,
    pub victims: Vec<Node>,
    /// From the clients' start. `None` is before it.
    pub delay: Option<Duration>,
    /// `None` lasts.
    pub hold: Option<Duration>,
    pub seed: u64,
}

pub fn kinds() -> Vec<Kind> {
    use {Act::*, Target::*};
    let on_any_node = [
        Kill,
        Restart,
        Pause,
        PowerLoss,
        EmptyDisk,
        OldDisk,
        Lose,
        FlipBits,
        ClockJump,
        CutFull,
        CutOneWay,
        CutPair,
        CutPort,
        Disk(Health::Full),
        Disk(Health::Failing),
        Disk(Health::Hung),
    ];
    let mut kinds: Vec<Kind> =
        on_any_node.into_iter().flat_map(|act| [(act, Worker), (act, Leader)]).collect();
    kinds.extend([Kill, Pause, EmptyDisk, OldDisk, FlipBits, CutOneWay].map(|act| (act, Follower)));
    let mischief = [Mischief::RandomBytes, Mischief::OversizedFrames, Mischief::IdleFlood];
    kinds.extend(mischief.map(|mischief| (Pester(mischief), Everyone)));
    kinds.extend([
        (WrongKeys, Everyone),
        (Restart, Everyone),
        (PowerLoss, Everyone),
        (Arrive, Spare),
        (SlowLink, Worker),
        (CutMinority, LeaderAndWorker),
        (CutFromWorkers, Leader),
        (CutFromClients, Leader),
        (EmptyDisk, TwoWorkers),
        (OldDisk, TwoCoordinators),
        (Kill, Quorum),
        (Pause, BothInputCopies),
        (Kill, AllWorkersButOne),
    ]);
    kinds
}

/// Kinds that only large tables give a target.
pub const AIMED: [Kind; 3] = [
    (Act::Kill, Target::HotReceiver),
    (Act::Restart, Target::HotReceiver),
    (Act::EmptyDisk, Target::HotReceiver),
];

/// Kinds that only the clusters with departures meet.
pub const DEPARTURES: [Kind; 6] = [
    (Act::Drain, Target::Worker),
    (Act::Drain, Target::TwoWorkers),
    (Act::Drain, Target::Leader),
    (Act::Drain, Target::Everyone),
    (Act::Retire, Target::Worker),
    (Act::RetireDead, Target::Worker),
];

/// Those of the clusters whose coordinators are replaced. The kinds that are not replacements are for the streams.
pub fn reseatings() -> Vec<Kind> {
    use {Act::*, Target::*};
    let replacements = [Reseat, ReseatDead, ReseatPaused].map(|it| [(it, Leader), (it, Follower)]);
    let others = [
        (Kill, Worker),
        (Pause, Worker),
        (FlipBits, Worker),
        (Disk(Health::Failing), Worker),
        (Pause, BothInputCopies),
        (EmptyDisk, Leader),
        (OldDisk, TwoCoordinators),
        (PowerLoss, Everyone),
    ];
    let replacements = replacements.into_iter().flatten().cycle();
    replacements.zip(others).flat_map(<[Kind; 2]>::from).collect()
}

/// Those of a crowd.
pub fn on_loans() -> Vec<Kind> {
    use {Act::*, Target::*};
    let acts = [Kill, Pause, Restart, CutFull, PowerLoss, EmptyDisk];
    acts.into_iter()
        .flat_map(|act| [(act, Borrower), (act, Lender), (act, LendingLeader)])
        .collect()
}

/// What a crowd meets in every round, besides its storm.
pub fn crawl(roster: &Roster, random: &mut StdRng) -> Strike {
    let (act, target) = (Act::Crawl, Target::FifthOfWorkers);
    let victims = victims(target, roster, random);
    Strike { act, target, victims, delay: None, hold: None, seed: random.random() }
}

pub fn name((act, target): Kind) -> String {
    format!("{act:?}:{target:?}")
}

/// A storm of `first` and up to three more kinds, each on nodes of its own.
pub fn plan(first: Kind, roster: &Roster, random: &mut StdRng) -> Vec<Strike> {
    let mut kinds = vec![first];
    if !comes_alone(first) {
        let mut others = self::kinds();
        others.retain(|&kind| !comes_alone(kind) && kind != first);
        let count = random.random_range(0..=2);
        kinds.extend(others.choose_multiple(random, count));
        if random.random_bool(0.3) {
            kinds.push((Act::SlowLink, Target::Worker));
        }
    }
    let mut storm: Vec<Strike> = Vec::new();
    for (act, target) in kinds {
        let victims = victims(target, roster, random);
        let may_last = !matches!(
            act,
            Act::Restart
                | Act::PowerLoss
                | Act::EmptyDisk
                | Act::OldDisk
                | Act::Arrive
                | Act::FlipBits
                | Act::CutFromClients
                | Act::Pester(_)
                | Act::WrongKeys
                | Act::Reseat
                | Act::ReseatDead
                | Act::ReseatPaused
        );
        let may_last = may_last && (act != Act::Drain || victims.len() == 1);
        let lasts = act.damage() == Damage::Machine
            || target.is_fatal()
            || (may_last && random.random_bool(0.5));
        let hold_ms = if act == Act::Restart { 0..1 } else { 500..6000 };
        let early = target.is_fatal() && random.random_bool(0.5);
        let strike = Strike {
            act,
            target,
            victims,
            delay: (!early).then(|| Duration::from_millis(random.random_range(20..3500))),
            hold: (!lasts).then(|| Duration::from_millis(random.random_range(hold_ms))),
            seed: random.random(),
        };
        if !strike.victims.is_empty() && !storm.iter().any(|other| strike.clashes_with(other)) {
            storm.push(strike);
        }
    }
    storm
}

fn comes_alone((act, target): Kind) -> bool {
    let many = matches!(target, Target::TwoWorkers | Target::TwoCoordinators | Target::Everyone);
    target.is_fatal() || (many && act.harms())
}

fn victims(target: Target, roster: &Roster, random: &mut StdRng) -> Vec<Node> {
    let in_order: Vec<Node> = roster.workers.iter().copied().map(Node::Worker).collect();
    let mut workers = in_order.clone();
    workers.shuffle(random);
    let mut coordinators = [0, 1, 2].map(|step| Node::Coordinator((roster.leader + step) % 3));
    let leader = coordinators[0];
    let follower = coordinators[random.random_range(1..3)];
    coordinators.shuffle(random);
    match target {
        Target::Worker => vec![workers[0]],
        Target::HotReceiver | Target::Lender | Target::Borrower => workers,
        Target::LendingLeader | Target::Founding => coordinators.into(),
        Target::FifthOfWorkers => workers[..workers.len() / 5].into(),
        Target::Leader => vec![leader],
        Target::Follower => vec![follower],
        Target::Spare => roster.spares.front().copied().map(Node::Worker).into_iter().collect(),
        Target::LeaderAndWorker => vec![leader, workers[0]],
        Target::TwoWorkers => workers[..2].into(),
        Target::TwoCoordinators | Target::Quorum => coordinators[..2].into(),
        Target::Everyone => [&workers[..], &coordinators].concat(),
        Target::BothInputCopies => in_order[..2].into(),
        Target::AllWorkersButOne => workers[1..].into(),
    }
}

impl Act {
    /// Whether its victims cannot be counted on meanwhile.
    pub fn harms(self) -> bool {
        !matches!(
            self,
            Self::Arrive
                | Self::ClockJump
                | Self::SlowLink
                | Self::Crawl
                | Self::Pester(_)
                | Self::WrongKeys
        )
    }

    pub fn damage(self) -> Damage {
        match self {
            Self::EmptyDisk | Self::OldDisk => Damage::Stored,
            Self::Reseat | Self::ReseatDead | Self::ReseatPaused => Damage::Stored,
            Self::FlipBits => Damage::Silent,
            Self::Lose | Self::Retire | Self::RetireDead => Damage::Machine,
            _ => Damage::None,
        }
    }
}

impl Target {
    /// Whether the logs say whom to strike, and when.
    pub fn is_hunted(self) -> bool {
        matches!(self, Self::HotReceiver | Self::Lender | Self::Borrower | Self::LendingLeader)
    }

    pub fn is_fatal(self) -> bool {
        matches!(self, Self::Quorum | Self::BothInputCopies | Self::AllWorkersButOne)
    }
}

impl Strike {
    pub fn damage_to_workers(&self) -> Damage {
        if self.victims.iter().any(is_worker) { self.act.damage() } else { Damage::None }
    }

    fn clashes_with(&self, other: &Self) -> bool {
        let grave = |strike: &Self| strike.hold.is_none() || strike.act.damage() != Damage::None;
        let clash = |this: &Node, that: &Node| {
            this == that || (grave(self) && grave(other) && is_worker(this) == is_worker(that))
        };
        (self.act.harms() && other.act.harms() || self.act == other.act)
            && self.victims.iter().any(|this| other.victims.iter().any(|that| clash(this, that)))
    }
}

pub fn is_worker(node: &Node) -> bool {
    matches!(node, Node::Worker(_))
}
