//! Turns a world into offers, in every way that workers can be silent or late, for the real rules.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use lazyjoin_model::{Address, ClusterId};
use lazyjoin_quorum::rules::{
    Era, History, LISTEN_MIN, Offer, Position, Prospect, WITNESS_PATIENCE, founder, majority,
    vouchers_needed,
};

use crate::world::{Marks, Point, World};
use crate::{Bounds, Flaw};

const CLUSTER: ClusterId = ClusterId(1);

/// The seats present, the founder among them, and the new era's number.
pub type Founding = (Vec<usize>, usize, Era);

/// All of a world that bears on a founding.
type Question =
    (Vec<Option<(Option<Point>, bool, Marks)>>, Vec<(Era, Option<Point>)>, Marks, Option<Point>);

pub struct Judge {
    bounds: Bounds,
    answers: HashMap<Question, BTreeSet<Founding>>,
}

impl Judge {
    pub fn new(bounds: Bounds) -> Self {
        Self { bounds, answers: HashMap::new() }
    }

    pub fn foundings(&mut self, world: &World) -> BTreeSet<Founding> {
        let seats = world.seats.iter();
        let question = (
            seats
                .map(|it| it.inside.is_none().then_some((it.disk, it.remembers, it.marks_at_start)))
                .collect(),
            world.eras.iter().map(|era| (era.number, era.founded_on)).collect(),
            world.marks,
            world.commit.map(|(point, _)| point),
        );
        self.answers.entry(question).or_insert_with(|| foundings(&self.bounds, world)).clone()
    }
}

fn foundings(bounds: &Bounds, world: &World) -> BTreeSet<Founding> {
    let mut foundings = BTreeSet::new();
    let outside = |present: &Vec<usize>| present.iter().all(|&at| world.seats[at].inside.is_none());
    for present in majorities(bounds).filter(outside) {
        for speakers in subsets(bounds.workers) {
            for (is_late, listened) in [true, false]
                .into_iter()
                .flat_map(|late| [(late, LISTEN_MIN), (late, WITNESS_PATIENCE)])
            {
                let heard =
                    |at: usize| if is_late { world.seats[at].marks_at_start } else { world.marks };
                // Running out of patience assumes that a disk or a worker still shows the commit.
                let is_shown = |point| {
                    present.iter().any(|&at| {
                        world.truly_holds(world.seats[at].disk, point)
                            || speakers
                                .iter()
                                .any(|&worker| world.truly_holds(heard(at)[worker], point))
                    })
                };
                let may_tire = bounds.flaw == Some(Flaw::NoTraceLeft)
                    || world.commit.is_none_or(|(point, _)| is_shown(point));
                if listened == WITNESS_PATIENCE && !may_tire {
                    continue;
                }
                let offers: Vec<_> = present
                    .iter()
                    .map(|&at| offer(bounds, world, at, &speakers, heard(at), listened))
                    .collect();
                if let Some(at) = decide(bounds, offers) {
                    let numbers = numbers(bounds, world, &present);
                    foundings
                        .extend(numbers.into_iter().map(|era| (present.clone(), present[at], era)));
                }
            }
        }
    }
    foundings
}

fn decide(bounds: &Bounds, mut offers: Vec<Offer>) -> Option<usize> {
    if bounds.flaw == Some(Flaw::VoteAtOnce) {
        let end = |at: &usize| offers[*at].history.as_ref().map(History::end);
        return (0..offers.len()).filter(|at| end(at).is_some()).max_by_key(end);
    }
    for offer in offers.iter_mut().filter(|_| bounds.flaw == Some(Flaw::OneVoucherFewer)) {
        let silent = offer.roster.iter().find(|worker| !offer.marks.contains_key(worker));
        offer.marks.extend(silent.map(|worker| (worker.clone(), None)));
    }
    match founder(bounds.seats, &offers) {
        Prospect::Founder(at) => Some(at),
        _ => None,
    }
}

/// With a clock that has jumped back, a new era may be numbered below one that none present knows.
fn numbers(bounds: &Bounds, world: &World, present: &[usize]) -> Vec<Era> {
    let disks = present.iter().filter_map(|&at| world.seats[at].disk);
    let newest = disks.map(|disk| world.order(disk).0).max();
    let count = world.eras.len() as u64;
    let by_clock = Era::after(newest, 1000 * (count + 1), 0);
    let by_chance = Era::after(newest, 0, 100 >> count);
    [by_clock].into_iter().chain(bounds.clocks_jump.then_some(by_chance)).collect()
}

/// Whether every majority could found an era after restarting, given any half of the workers.
pub fn can_recover(bounds: &Bounds, world: &World) -> bool {
    let halves =
        || subsets(bounds.workers).filter(|it| it.len() == vouchers_needed(bounds.workers));
    majorities(bounds).all(|present| {
        halves().all(|speakers| {
            let offer = |&at: &usize| offer(bounds, world, at, &speakers, world.marks, LISTEN_MIN);
            let offers = present.iter().map(offer).map(|offer| Offer { remembers: false, ..offer });
            decide(bounds, offers.collect()).is_some()
        })
    })
}

fn offer(
    bounds: &Bounds,
    world: &World,
    at: usize,
    speakers: &[usize],
    marks: Marks,
    listened: Duration,
) -> Offer {
    let name = |worker: usize| Address(worker.to_string());
    let report =
        |&worker: &usize| (name(worker), marks[worker].map(|it| position(world, it).mark(CLUSTER)));
    let seat = world.seats[at];
    Offer {
        history: seat.disk.map(|_| history(world, seat.disk)),
        roster: (0..bounds.workers).map(name).collect(),
        remembers: seat.remembers,
        marks: speakers.iter().map(report).collect(),
        listened,
    }
}

fn history(world: &World, end: Option<Point>) -> History {
    end.map_or(History::new(CLUSTER), |end| {
        history(world, world.eras[usize::from(end.0)].founded_on).continued_to(position(world, end))
    })
}

fn position(world: &World, point: Point) -> Position {
    let (era, length) = world.order(point);
    Position { term: era.founding_term() + u64::from(length > 0), index: length.into() }
}

fn majorities(bounds: &Bounds) -> impl Iterator<Item = Vec<usize>> {
    subsets(bounds.seats).filter(|present| present.len() >= majority(bounds.seats))
}

fn subsets(of: usize) -> impl Iterator<Item = Vec<usize>> {
    (0..1 << of).map(move |bits| (0..of).filter(|at| bits >> at & 1 == 1).collect())
}
