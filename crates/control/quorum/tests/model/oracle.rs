//! Finds every bootstrap that the real rules allow in a state of the model. It builds the nodes'
//! reports for every way in which workers can be silent or late, and caches the answers.

use std::collections::{BTreeSet, HashMap};

use lazyjoin_model::{Address, ClusterId, Place, WitnessSets};
use lazyjoin_quorum::rules::{
    BootstrapDecision, Epoch, Evidence, LISTEN_MAX, LogHistory, LogPosition, LogReport,
    WorkerReport, choose_bootstrapper, leave_no_rival, majority,
};

use crate::world::{FIRST_EPOCH, Member, Point, WitnessedPositions, World};
use crate::{Bounds, Flaw};

const CLUSTER: ClusterId = ClusterId(1);

/// The members present, the holder of the best log among them, and the new epoch's number.
pub type Bootstrap = (Vec<usize>, usize, Epoch);

/// The parts of a world that affect a bootstrap: the pending members, the epochs and the workers'
/// positions.
type CacheKey = (
    Vec<Option<(Option<Point>, bool, WitnessedPositions)>>,
    Vec<(Epoch, Option<Point>, bool)>,
    WitnessedPositions,
);

pub struct BootstrapOracle {
    bounds: Bounds,
    answers: HashMap<CacheKey, BTreeSet<Bootstrap>>,
}

impl BootstrapOracle {
    pub fn new(bounds: Bounds) -> Self {
        Self { bounds, answers: HashMap::new() }
    }

    pub fn bootstraps(&mut self, world: &World) -> BTreeSet<Bootstrap> {
        let if_pending = |it: &Member| {
            it.active.is_none().then_some((it.disk, it.has_caught_up, it.witnessed_at_start))
        };
        let key = (
            world.members.iter().map(if_pending).collect(),
            world.epochs.iter().map(|epoch| (epoch.number, epoch.base, epoch.length > 0)).collect(),
            world.witnessed,
        );
        self.answers.entry(key).or_insert_with(|| bootstraps(&self.bounds, world)).clone()
    }
}

fn bootstraps(bounds: &Bounds, world: &World) -> BTreeSet<Bootstrap> {
    let mut bootstraps = BTreeSet::new();
    let pending =
        |present: &Vec<usize>| present.iter().all(|&at| world.members[at].active.is_none());
    for present in majorities(bounds).filter(pending) {
        for reporting in subsets(bounds.workers) {
            for is_late in [true, false] {
                let heard = |at: usize| {
                    if is_late { world.members[at].witnessed_at_start } else { world.witnessed }
                };
                let reports: Vec<_> = present
                    .iter()
                    .map(|&at| report(bounds, world, at, &reporting, heard(at)))
                    .collect();
                if let Some(at) = decide(bounds, reports) {
                    for epoch in numbers(bounds, world, &present) {
                        bootstraps.insert((present.clone(), present[at], epoch));
                    }
                }
            }
        }
    }
    bootstraps
}

fn decide(bounds: &Bounds, mut reports: Vec<LogReport>) -> Option<usize> {
    if bounds.flaw == Some(Flaw::VoteAtOnce) {
        let end = |at: &usize| reports[*at].history.as_ref().map(LogHistory::end);
        return (0..reports.len()).filter(|at| end(at).is_some()).max_by_key(end);
    }
    for report in &mut reports {
        let members = report.witnesses.members();
        let silent = members.into_iter().find(|it| !report.workers.contains_key(it)).cloned();
        match bounds.flaw {
            Some(Flaw::OneWorkerReportFewer) => {
                report.workers.extend(silent.map(|it| (it, first_report())))
            }
            Some(Flaw::TrustTheDisksAfterAWait) => report.witnesses = WitnessSets::default(),
            _ => {}
        }
    }
    match choose_bootstrapper(&Evidence { members: bounds.members, reports, ..Evidence::default() })
    {
        BootstrapDecision::Bootstrapper { at, .. } => Some(at),
        _ => None,
    }
}

/// Every worker starts with a position that every log contains.
fn first_report() -> WorkerReport {
    let position = LogPosition { term: FIRST_EPOCH.bootstrap_term() + 1, index: 0 };
    WorkerReport {
        position: Some(position.in_cluster(CLUSTER)),
        promise: None,
        is_from_memory: true,
        place: Place(0),
    }
}

/// The numbers that the new epoch may get. If the clock has jumped back, the number may be below
/// that of an epoch that nobody present knows of. More than a bare majority that has run on has been
/// in every epoch that had a leader, and may take the next number.
fn numbers(bounds: &Bounds, world: &World, present: &[usize]) -> Vec<Epoch> {
    let disks = present.iter().filter_map(|&at| world.members[at].disk);
    let newest = disks.map(|disk| world.order(disk).0).max();
    let count = world.epochs.len() as u64;
    let by_clock = Epoch::after(newest, 1000 * (count + 1), 0);
    let by_chance = Epoch::after(newest, 0, 100 >> count);
    let remembering = present.iter().filter(|&&at| world.members[at].has_caught_up).count();
    let entered = world.epochs.iter().filter(|it| it.length > 0).map(|it| it.number);
    let from_memory = entered.chain(newest).max().map(|it| Epoch(it.0 + 1));
    let from_memory = from_memory.filter(|_| leave_no_rival(bounds.members, remembering));
    [by_clock]
        .into_iter()
        .chain(bounds.clocks_jump.then_some(by_chance))
        .chain(from_memory)
        .collect()
}

/// Whether every majority could bootstrap an epoch after restarting, while the workers that are
/// silent are too few to have confirmed a commit by themselves.
pub fn can_recover(bounds: &Bounds, world: &World) -> bool {
    let witnesses = WitnessSets::of(0..bounds.workers);
    let is_enough = |reporting: &Vec<usize>| witnesses.shortfall(|it| !reporting.contains(it)) > 0;
    majorities(bounds).all(|present| {
        subsets(bounds.workers).filter(is_enough).all(|reporting| {
            let report = |&at: &usize| report(bounds, world, at, &reporting, world.witnessed);
            let restarted = |report| LogReport { has_caught_up: false, ..report };
            decide(bounds, present.iter().map(report).map(restarted).collect()).is_some()
        })
    })
}

fn report(
    bounds: &Bounds,
    world: &World,
    at: usize,
    reporting: &[usize],
    witnessed: WitnessedPositions,
) -> LogReport {
    let name = |worker: usize| Address(worker.to_string());
    let report = |&worker: &usize| {
        let position = witnessed[worker].map(|it| position(world, it).in_cluster(CLUSTER));
        (
            name(worker),
            WorkerReport {
                position: position.or(first_report().position),
                promise: None,
                is_from_memory: true,
                place: Place(0),
            },
        )
    };
    let member = world.members[at];
    LogReport {
        history: member.disk.map(|_| history(world, member.disk)),
        other_members: None,
        claimed_by: None,
        witnesses: WitnessSets::of((0..bounds.workers).map(name)),
        places: (0..bounds.workers).map(|worker| (name(worker), Place(0))).collect(),
        has_caught_up: member.has_caught_up,
        workers: reporting.iter().map(report).collect(),
        listened: LISTEN_MAX,
        ..LogReport::default()
    }
}

fn history(world: &World, end: Option<Point>) -> LogHistory {
    end.map_or(LogHistory::new(CLUSTER), |end| {
        history(world, world.epochs[usize::from(end.epoch)].base).continued_to(position(world, end))
    })
}

fn position(world: &World, point: Point) -> LogPosition {
    let (epoch, length) = world.order(point);
    // A log that has had no leader counts as none, so the first epoch starts from one that has.
    let is_led = length > 0 || point.epoch == 0;
    LogPosition { term: epoch.bootstrap_term() + u64::from(is_led), index: length.into() }
}

fn majorities(bounds: &Bounds) -> impl Iterator<Item = Vec<usize>> {
    subsets(bounds.members).filter(|present| present.len() >= majority(bounds.members))
}

pub fn subsets(of: usize) -> impl Iterator<Item = Vec<usize>> {
    (0..1 << of).map(move |bits| (0..of).filter(|at| bits >> at & 1 == 1).collect())
}
