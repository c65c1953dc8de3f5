//! Which pull to start next. This decides whether a worker's inbound link is full.
//!
//! [`Pulling`] does no I/O, and time is an argument. Tell it what has happened, and then call
//! [`Pulling::poll`] until it has nothing more to say. Each split that a claim wants is waiting, in
//! exactly one pull, or had, and it is had only once a pull with it in has ended whole.

mod choice;
mod needs;
mod reach;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use lazyjoin_model::{CROWD_WORKERS_MIN, Extent, How, JobId, SegmentId, Side, SplitId, WorkerId};
use lazyjoin_protocol::data::Pull;
use lazyjoin_protocol::session::{Claim, Sources};

pub use choice::{OPEN_CLAIMS, PULLS_IN_FLIGHT, SMALL_PULL_GAP, STRAGGLERS_MAX};
use needs::{Batch, Needs, Routes};
pub use reach::Outcome;
use reach::Reach;

/// A pull is a straggler once it has lasted twice as long as is usual, and at least this long, at
/// under a quarter of the usual rate.
const STRAGGLER_AGE_MIN: Duration = Duration::from_millis(200);

const GLANCE: Range<Duration> = Duration::from_millis(25)..Duration::from_millis(250);
const LATELY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PullId(u64);

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// To be answered with [`Pulling::finish`], unless the pull is abandoned first.
    Start {
        id: PullId,
        claim: SegmentId,
        from: WorkerId,
        pull: Pull,
        /// The part of a full pull that it counts as.
        weight: f32,
    },
    Abandon(PullId),
    Fetched(SegmentId),
    Hungry(JobId),
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub block_bytes_max: u64,
    /// Bounds the memory that describes open claims, though a few are always allowed.
    pub wanted_splits_max: u64,
    /// How many pulls from itself a worker with no peers makes at once.
    pub local_pulls: usize,
    /// How many claims can be joined at once.
    pub joins: usize,
}

pub struct Pulling {
    limits: Limits,
    me: WorkerId,
    jobs: BTreeMap<JobId, Job>,
    /// Oldest first. A claim stays until it is released, since its blocks take room until then.
    claims: Vec<Needs>,
    flights: BTreeMap<PullId, Flight>,
    reach: Reach,
    usual: Option<Usual>,
    /// When pulls from others ended whole, within the last [`LATELY`].
    lately_ended: VecDeque<Instant>,
    small_pull_began: Option<Instant>,
    serial: u64,
    actions: VecDeque<Action>,
}

struct Job {
    how: How,
    extent: Extent,
    routes: Routes,
    may_say_hungry: bool,
}

struct Flight {
    claim: SegmentId,
    batch: Batch,
    began: Instant,
    bytes: u64,
    straggles: bool,
}

/// Moving averages over the pulls from other workers that ended whole.
#[derive(Clone, Copy)]
struct Usual {
    seconds: f64,
    bytes_per_second: f64,
}

impl Pulling {
    pub fn new(limits: Limits) -> Pulling {
        Pulling {
            limits,
            me: WorkerId(u32::MAX),
            jobs: BTreeMap::new(),
            claims: Vec::new(),
            flights: BTreeMap::new(),
            reach: Reach::default(),
            usual: None,
            lately_ended: VecDeque::new(),
            small_pull_began: None,
            serial: 0,
            actions: VecDeque::new(),
        }
    }

    pub fn begin_session(&mut self, me: WorkerId) {
        self.me = me;
        self.jobs.values_mut().for_each(|job| job.may_say_hungry = true);
    }

    pub fn open(&mut self, job: JobId, extent: Extent, how: How) {
        let new = || Job { how, extent, routes: Routes::new(extent), may_say_hungry: true };
        self.jobs.entry(job).or_insert_with(new).may_say_hungry = true;
    }

    pub fn close(&mut self, job: JobId) {
        self.drop_claims(|claim| claim.job == job);
        self.jobs.remove(&job);
    }

    pub fn forget_sources(&mut self, id: JobId) {
        if let Some(job) = self.jobs.get_mut(&id) {
            job.routes = Routes::new(job.extent);
            self.reroute();
        }
    }

    pub fn set_sources(&mut self, job: JobId, changes: impl IntoIterator<Item = Sources>) {
        self.heed_reach();
        for sources in changes {
            let Some(Job { routes, .. }) = self.jobs.get_mut(&job) else { return };
            let Some(first) = routes.listed(sources.split).map(|old| old.first().copied()) else {
                continue;
            };
            let before = routes.choose(sources.split, &self.reach);
            routes.set(&sources);
            let after = routes.choose(sources.split, &self.reach);
            for needs in self.claims.iter_mut().filter(|needs| needs.claim.id.job == job) {
                needs.redirect(sources.split, before, after);
            }
            if first != sources.workers.first().copied() {
                self.abandon(job, sources.split, |it| !sources.workers.contains(&it.batch.from));
            }
            // A suspect was asked only for want of another source, and may take long to fail.
            if let Some((before, after)) = before.zip(after)
                && self.reach.suspects(before.from)
                && !self.reach.suspects(after.from)
            {
                self.abandon(job, sources.split, |it| {
                    it.batch.from == before.from && it.bytes == 0
                });
            }
        }
    }

    pub fn claim(&mut self, claim: Claim) {
        self.heed_reach();
        let Some(job) = self.jobs.get_mut(&claim.id.job) else { return };
        job.may_say_hungry = true;
        let mut needs = Needs::new(claim, job.extent, job.how, self.me);
        needs.route_all(&job.routes, &self.reach);
        if needs.is_fetched() {
            self.actions.push_back(Action::Fetched(claim.id));
        }
        self.claims.push(needs);
    }

    /// Starts no more of the claim's pulls of `side` until [`Pulling::let_go`]. Does nothing, and
    /// says so, if none are left to start.
    pub fn hold_back(&mut self, id: SegmentId, side: Side) -> bool {
        let is_waiting = find(&mut self.claims, id).is_waiting_for(side);
        if is_waiting {
            self.set_held(id, Some(side));
        }
        is_waiting
    }

    pub fn let_go(&mut self, id: SegmentId) {
        self.set_held(id, None);
    }

    fn set_held(&mut self, id: SegmentId, side: Option<Side>) {
        self.heed_reach();
        let needs = find(&mut self.claims, id);
        needs.held = side;
        needs.route_all(&self.jobs[&id.job].routes, &self.reach);
    }

    pub fn has_all_of(&self, id: SegmentId, side: Side) -> bool {
        self.claims.iter().any(|needs| needs.claim.id == id && needs.has_all_of(side))
    }

    /// How many other workers are the first source of some split.
    pub fn remote_senders(&self, job: JobId) -> usize {
        self.jobs.get(&job).map_or(0, |job| job.routes.senders_besides(self.me))
    }

    /// The claim needs no more pulls, and its blocks are gone.
    pub fn release(&mut self, id: SegmentId) {
        self.drop_claims(|claim| claim == id);
    }

    /// Notes how many bytes of a pull have come so far.
    pub fn observe(&mut self, id: PullId, bytes: u64, now: Instant) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        flight.bytes = bytes;
        let seconds = (now - flight.began).as_secs_f64();
        flight.straggles = self.usual.is_some_and(|usual| {
            seconds > STRAGGLER_AGE_MIN.as_secs_f64().max(2.0 * usual.seconds)
                && bytes as f64 / seconds < usual.bytes_per_second / 4.0
        });
    }

    pub fn finish(&mut self, id: PullId, outcome: Outcome, now: Instant) {
        let Some(flight) = self.flights.remove(&id) else { return };
        self.reach.note(flight.batch.from, outcome, now);
        let Outcome::Whole { bytes } = outcome else { return self.put_back(flight) };
        if flight.batch.from != self.me {
            self.learn(bytes, now - flight.began);
            self.lately_ended.push_back(now);
        }
        let needs = find(&mut self.claims, flight.claim);
        needs.receive(flight.batch, bytes);
        if needs.is_fetched() {
            self.actions.push_back(Action::Fetched(flight.claim));
        }
    }

    /// Copies tell as much about a peer as pulls do.
    pub fn note_copy(&mut self, from: WorkerId, outcome: Outcome, now: Instant) {
        self.reach.note(from, outcome, now);
    }

    pub fn poll(&mut self, now: Instant) -> Option<Action> {
        if let Some(action) = self.actions.pop_front() {
            return Some(action);
        }
        self.reach.expire(now);
        while self.lately_ended.pop_front_if(|at| now - *at > LATELY).is_some() {}
        self.heed_reach();
        if let Some(choice) = self.choose(now) {
            return Some(self.start(choice, now));
        }
        let job = self.hungry_job()?;
        self.jobs.get_mut(&job)?.may_say_hungry = false;
        Some(Action::Hungry(job))
    }

    /// Whether [`Pulling::poll`] may have something to say merely because time has passed.
    pub fn is_busy(&self) -> bool {
        self.claims.iter().any(|needs| !needs.is_fetched())
    }

    /// How often pulls should be observed while it is busy. Each look wakes the worker, which in a
    /// crowd costs as much as a pull.
    pub fn glance(&self) -> Duration {
        let usual = Duration::from_secs_f64(self.usual.map_or(0.0, |usual| usual.seconds));
        let is_crowd = self.jobs.keys().any(|&job| self.remote_senders(job) >= CROWD_WORKERS_MIN);
        if is_crowd { usual.clamp(GLANCE.start, GLANCE.end) } else { GLANCE.start }
    }

    pub fn strikes(&self, peer: WorkerId) -> u32 {
        self.reach.strikes(peer)
    }

    pub fn unreachable(&self, now: Instant) -> Vec<WorkerId> {
        let awaited = |peer| self.flights.values().any(|it| it.batch.from == peer && it.bytes == 0);
        self.reach.unreachable(now, awaited).filter(|&peer| peer != self.me).collect()
    }

    /// The fraction that has arrived of each claim that is not yet fetched.
    pub fn progress(&self) -> impl Iterator<Item = (SegmentId, f32)> {
        self.claims.iter().filter(|needs| !needs.is_fetched()).map(|needs| {
            let flights = self.flights.values().filter(|flight| flight.claim == needs.claim.id);
            (needs.claim.id, needs.fraction(flights.map(|flight| (&flight.batch, flight.bytes))))
        })
    }

    /// For [`crate::turns::queued`]. A job waits if it has a pull to make from a peer that answers,
    /// or has yet to ask for its first claim. A fetched claim holds room.
    pub fn turns(&self) -> impl Iterator<Item = (JobId, bool)> {
        let claims = if self.jobs.len() > 1 { &self.claims[..] } else { &[] };
        let is_ready = |needs: &&Needs| needs.batches().any(|it| !self.reach.avoids(it.from));
        let is_unasked = |(id, job): &(&JobId, &Job)| {
            job.may_say_hungry && claims.iter().all(|needs| needs.claim.id.job != **id)
        };
        let waiting = claims.iter().filter(is_ready).map(|needs| needs.claim.id.job);
        let waiting = waiting.chain(self.jobs.iter().filter(is_unasked).map(|(&id, _)| id));
        let served = claims.iter().filter(|needs| needs.is_fetched()).map(|needs| needs.claim.id);
        let served = served.chain(self.flights.values().map(|flight| flight.claim));
        Vec::from_iter(waiting.map(|job| (job, false)))
            .into_iter()
            .chain(served.map(|claim| (claim.job, true)))
    }

    fn start(&mut self, choice: choice::Choice, now: Instant) -> Action {
        let needs = &mut self.claims[choice.claim];
        let batch = needs.take(choice.from);
        let (claim, pull) = (needs.claim.id, needs.request(&batch));
        self.serial += 1;
        let id = PullId(self.serial);
        self.flights.insert(id, Flight { claim, batch, began: now, bytes: 0, straggles: false });
        self.reach.try_again(choice.from, now);
        if choice.is_small {
            self.small_pull_began = Some(now);
        }
        Action::Start { id, claim, from: choice.from, pull, weight: choice.weight }
    }

    fn learn(&mut self, bytes: u64, took: Duration) {
        let seconds = took.as_secs_f64().max(1e-6);
        let bytes_per_second = bytes as f64 / seconds;
        let usual = self.usual.get_or_insert(Usual { seconds, bytes_per_second });
        usual.seconds += (seconds - usual.seconds) / 8.0;
        usual.bytes_per_second += (bytes_per_second - usual.bytes_per_second) / 8.0;
    }

    fn abandon(&mut self, job: JobId, split: SplitId, is_vain: impl Fn(&Flight) -> bool) {
        let is_stale = |_: &PullId, flight: &mut Flight| {
            flight.claim.job == job && is_vain(flight) && flight.batch.splits.contains(&split)
        };
        for (id, flight) in self.flights.extract_if(.., is_stale).collect::<Vec<_>>() {
            self.actions.push_back(Action::Abandon(id));
            self.put_back(flight);
        }
    }

    fn put_back(&mut self, flight: Flight) {
        let routes = &self.jobs[&flight.claim.job].routes;
        find(&mut self.claims, flight.claim).put_back(flight.batch, routes, &self.reach);
    }

    fn drop_claims(&mut self, doomed: impl Fn(SegmentId) -> bool) {
        self.claims.retain(|needs| !doomed(needs.claim.id));
        self.actions.retain(|action| !matches!(action, Action::Fetched(claim) if doomed(*claim)));
        let flights = self.flights.extract_if(.., |_, flight| doomed(flight.claim));
        self.actions.extend(flights.map(|(id, _)| Action::Abandon(id)));
    }

    /// Batches must agree with whom `reach` avoids before any is used or changed.
    fn heed_reach(&mut self) {
        if self.reach.take_changed() {
            self.reroute();
        }
    }

    fn reroute(&mut self) {
        for needs in &mut self.claims {
            needs.route_all(&self.jobs[&needs.claim.id.job].routes, &self.reach);
        }
    }
}

fn find(claims: &mut [Needs], id: SegmentId) -> &mut Needs {
    claims.iter_mut().find(|needs| needs.claim.id == id).expect("a claim outlives its pulls")
}
