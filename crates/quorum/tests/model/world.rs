//! Coordinators, disks and workers around an abstract Raft, and every step that they can take.
//!
//! Raft is trusted within an era, whose log is one growing sequence with a single term. All that
//! crosses eras is spelled out, and the founding of one is decided by the real rules.

use lazyjoin_model::witnesses_needed;
use lazyjoin_quorum::rules::{Era, majority};

use crate::judge::Judge;
use crate::{Bounds, Flaw};

pub const ERAS_MAX: usize = 4;
pub const WORKERS_MAX: usize = 4;

/// An era, counted in order of founding, and a length of its log. Zero is the founding snapshot.
pub type Point = (u8, u8);
pub type Marks = [Option<Point>; WORKERS_MAX];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    /// Sorted, because no rule tells seats apart.
    pub seats: Vec<Seat>,
    pub eras: Vec<Group>,
    pub marks: Marks,
    /// The one commit whose fate is followed.
    pub commit: Option<(Point, Stage)>,
    restarts: u8,
    commands: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seat {
    pub disk: Option<Point>,
    pub inside: Option<u8>,
    pub remembers: bool,
    /// The workers' marks when it began to listen: the stalest that it can have been told.
    pub marks_at_start: Marks,
    votes: bool,
    welcome_as_voter: [bool; ERAS_MAX],
    welcome_as_learner: [bool; ERAS_MAX],
    /// Kept by a leader, so these two outlast the process that gave them.
    acknowledged: [bool; ERAS_MAX],
    answered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    pub number: Era,
    pub founded_on: Option<Point>,
    length: u8,
    committed: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    RollCall,
    Barrier,
    Confirmed,
}

pub type Steps = Vec<(&'static str, World)>;

impl World {
    pub fn formed(bounds: &Bounds) -> Self {
        let (disk, inside) = (Some((0, 1)), Some(0));
        let seat = Seat { disk, inside, remembers: true, votes: true, ..Seat::default() };
        Self {
            seats: vec![seat; bounds.seats],
            eras: vec![Group { number: Era(1000), founded_on: None, length: 1, committed: 1 }],
            marks: Marks::default(),
            commit: None,
            restarts: 0,
            commands: 0,
        }
    }

    /// Whether a log that ends at `end` has the entry at `point`, whatever the rules believe.
    pub fn truly_holds(&self, end: Option<Point>, point: Point) -> bool {
        end.is_some_and(|(era, length)| match era == point.0 {
            true => length >= point.1,
            false => self.truly_holds(self.eras[usize::from(era)].founded_on, point),
        })
    }

    pub fn violation(&self) -> Option<&'static str> {
        let mut running = (0..self.eras.len() as u8).filter(|&era| self.is_running(era));
        let era = running.next()?;
        match self.commit {
            _ if running.next().is_some() => Some("two eras run at once"),
            Some((point, Stage::Confirmed)) if !self.truly_holds(Some((era, u8::MAX)), point) => {
                Some("a confirmed commit is lost")
            }
            _ => None,
        }
    }

    fn is_majority(&self, counts: impl Fn(&Seat) -> bool) -> bool {
        self.seats.iter().filter(|seat| counts(seat)).count() >= majority(self.seats.len())
    }

    fn is_running(&self, era: u8) -> bool {
        self.is_majority(|seat| seat.inside == Some(era) && seat.votes)
    }

    /// A leader may go on acting for as long as one member is left.
    fn is_inhabited(&self, era: u8) -> bool {
        self.seats.iter().any(|seat| seat.inside == Some(era))
    }

    pub fn order(&self, (era, length): Point) -> (Era, u8) {
        (self.eras[usize::from(era)].number, length)
    }

    pub fn steps(&self, bounds: &Bounds, judge: &mut Judge) -> Steps {
        let mut steps = Steps::new();
        let mut step = |name, change: &dyn Fn(&mut World)| {
            let mut next = self.clone();
            change(&mut next);
            next.forget_what_cannot_matter(bounds);
            steps.push((name, next));
        };
        for at in
            (0..self.seats.len()).filter(|&at| at == 0 || self.seats[at] != self.seats[at - 1])
        {
            self.mishaps(bounds, at, &mut step);
            match self.seats[at].inside {
                Some(era) => self.member_steps(at, era, &mut step),
                None => self.outsider_steps(bounds, at, &mut step),
            }
        }
        for era in (0..self.eras.len() as u8).filter(|&era| self.is_inhabited(era)) {
            self.leader_steps(bounds, era, &mut step);
        }
        if self.eras.len() < bounds.eras && self.is_majority(|seat| seat.inside.is_none()) {
            for (present, founder, number) in judge.foundings(self) {
                step("found an era", &|next| next.found(bounds, &present, founder, number));
            }
        }
        steps
    }

    fn mishaps(&self, bounds: &Bounds, at: usize, step: &mut impl Step) {
        // Once no more eras can be founded, a restart can do nothing that retiring cannot.
        if self.restarts == bounds.restarts || self.eras.len() == bounds.eras {
            return;
        }
        let disk = self.seats[at].disk;
        let points =
            (0..).zip(&self.eras).flat_map(|(era, it)| (0..=it.length).map(move |at| (era, at)));
        let older =
            points.map(Some).chain([None]).filter(|old| bounds.disks_regress && *old < disk);
        for old in older.chain([disk]) {
            step(
                if old == disk { "restart" } else { "restart on an old or empty disk" },
                &|next| {
                    next.restarts += 1;
                    next.seats[at] = Seat {
                        disk: old,
                        remembers: false,
                        marks_at_start: self.marks,
                        ..self.seats[at].retired()
                    };
                },
            );
        }
    }

    fn outsider_steps(&self, bounds: &Bounds, at: usize, step: &mut impl Step) {
        let seat = self.seats[at];
        for (index, era) in (0..self.eras.len()).zip(0..).filter(|&(_, era)| self.is_inhabited(era))
        {
            if seat.welcome_as_voter[index] || seat.welcome_as_learner[index] {
                let votes = seat.welcome_as_voter[index];
                step("enter", &|next| {
                    next.seats[at] = Seat { inside: Some(era), votes, ..seat.retired() }
                });
            } else if self.is_running(era) || bounds.flaw == Some(Flaw::WelcomeWithoutBarrier) {
                step("be welcomed", &|next| next.seats[at].welcome_as_learner[index] = true);
            }
        }
    }

    fn member_steps(&self, at: usize, era: u8, step: &mut impl Step) {
        let (seat, index) = (self.seats[at], usize::from(era));
        let group = self.eras[index];
        let has = |length| seat.disk.is_some_and(|disk| disk.0 == era && disk.1 >= length);
        let marks_at_start = if seat.remembers { self.marks } else { seat.marks_at_start };
        step("retire", &|next| next.seats[at] = Seat { marks_at_start, ..seat.retired() });
        for length in (0..=group.length).filter(|&length| group.length > 0 && !has(length)) {
            step("replicate", &|next| next.seats[at].disk = Some((era, length)));
        }
        if seat.votes && has(group.length) && group.committed < group.length {
            step("acknowledge", &|next| next.acknowledge(at, index));
        }
        if !(seat.votes && seat.remembers)
            && self.is_running(era)
            && group.committed > 0
            && has(group.committed)
        {
            let caught_up = Seat { votes: true, remembers: true, ..seat };
            step("catch up", &|next| next.seats[at] = caught_up);
        }
        let may_answer = match self.commit {
            Some(((of, length), Stage::RollCall)) => of == era && has(length) && seat.remembers,
            Some(((of, _), Stage::Barrier)) => of == era && seat.votes,
            _ => false,
        };
        if may_answer && !seat.answered {
            step("answer a call to confirm", &|next| next.answer(at));
        }
    }

    fn leader_steps(&self, bounds: &Bounds, era: u8, step: &mut impl Step) {
        let index = usize::from(era);
        let Group { length, committed, .. } = self.eras[index];
        // No later founding could lose what the last era writes.
        if index + 1 == bounds.eras {
            return;
        }
        if length == 0 && self.is_running(era) {
            step("elect", &|next| next.eras[index].length = 1);
        }
        if committed == 0 {
            return;
        }
        if length == committed && self.commands < bounds.commands {
            step("propose", &|next| {
                next.commands += 1;
                next.eras[index].length += 1;
            });
        }
        let mark = (era, committed);
        // Confirming before a session opens keeps an ended era from overwriting a later one's mark.
        // It is left out while clocks run forward, to show that it is then not needed.
        let may_show = self.is_running(era)
            || !bounds.clocks_jump
            || bounds.flaw == Some(Flaw::NoConfirmBeforeSession);
        for worker in (0..bounds.workers).filter(|&it| may_show && !self.has_twin_before(it)) {
            if self.marks[worker].is_none_or(|held| self.order(held) < self.order(mark)) {
                step("sync a mark on a worker", &|next| next.marks[worker] = Some(mark));
            }
        }
        let spared = usize::from(bounds.flaw == Some(Flaw::OneWitnessFewer));
        let witnesses = self.marks.iter().filter(|&&held| held == Some(mark)).count();
        if self.commit.is_none()
            && witnesses + spared >= witnesses_needed(bounds.workers, bounds.workers)
        {
            let stage = match bounds.flaw {
                Some(Flaw::NoConfirmAfterMarks) => Stage::Confirmed,
                Some(Flaw::NoRollCall) => Stage::Barrier,
                _ => Stage::RollCall,
            };
            step("have enough witnesses", &|next| next.commit = Some((mark, stage)));
        }
    }

    /// Makes worlds with the same future equal, or the search would never end.
    fn forget_what_cannot_matter(&mut self, bounds: &Bounds) {
        for (index, era) in (0..self.eras.len()).zip(0..) {
            if !self.is_inhabited(era) {
                self.eras[index].committed = 0;
                for seat in &mut self.seats {
                    seat.welcome_as_voter[index] = false;
                    seat.welcome_as_learner[index] = false;
                    seat.acknowledged[index] = false;
                }
            }
        }
        if self
            .commit
            .is_some_and(|((era, _), stage)| stage != Stage::Confirmed && !self.is_inhabited(era))
        {
            self.commit = None;
            self.seats.iter_mut().for_each(|seat| seat.answered = false);
        }
        // Blank marks vouch for any log, so this only gives the protocol more ways to fail.
        let is_last_era = self.eras.len() == bounds.eras;
        for seat in self.seats.iter_mut().filter(|it| {
            is_last_era || it.remembers && (it.inside.is_some() || !bounds.clocks_jump)
        }) {
            seat.marks_at_start = Marks::default();
        }
        self.seats.sort();
    }

    /// Workers with the same past are interchangeable, so only the first of them needs to move.
    fn has_twin_before(&self, worker: usize) -> bool {
        let pasts = || self.seats.iter().map(|seat| &seat.marks_at_start).chain([&self.marks]);
        (0..worker).any(|other| pasts().all(|marks| marks[other] == marks[worker]))
    }

    fn acknowledge(&mut self, at: usize, era: usize) {
        self.seats[at].acknowledged[era] = true;
        if self.is_majority(|seat| seat.acknowledged[era]) {
            self.eras[era].committed += 1;
            self.seats.iter_mut().for_each(|seat| seat.acknowledged[era] = false);
        }
    }

    fn answer(&mut self, at: usize) {
        self.seats[at].answered = true;
        if self.is_majority(|seat| seat.answered) {
            self.seats.iter_mut().for_each(|seat| seat.answered = false);
            let (_, stage) = self.commit.as_mut().expect("a commit is being confirmed");
            *stage = if *stage == Stage::RollCall { Stage::Barrier } else { Stage::Confirmed };
        }
    }

    fn found(&mut self, bounds: &Bounds, present: &[usize], founder: usize, number: Era) {
        let era = self.eras.len();
        let founded_on = self.seats[founder].disk;
        self.eras.push(Group { number, founded_on, length: 0, committed: 0 });
        present.iter().for_each(|&at| self.seats[at].welcome_as_voter[era] = true);
        let writes = bounds.flaw == Some(Flaw::FounderWritesAtOnce);
        let (disk, inside) =
            (if writes { Some((era as u8, 0)) } else { founded_on }, Some(era as u8));
        self.seats[founder] = Seat { disk, inside, votes: true, ..self.seats[founder].retired() };
    }
}

impl Seat {
    /// The same process and disk, under a new identity.
    fn retired(self) -> Self {
        let (welcome_as_voter, welcome_as_learner) = Default::default();
        Self { inside: None, votes: false, welcome_as_voter, welcome_as_learner, ..self }
    }
}

trait Step: FnMut(&'static str, &dyn Fn(&mut World)) {}

impl<F: FnMut(&'static str, &dyn Fn(&mut World))> Step for F {}
