//! A worker's process, as `lazyjoin_protocol::session` describes it.

mod chores;
mod orders;
mod questions;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{Incarnation, JobId, SegmentId, Sides, Span, SplitId, Traffic, WorkerId};
use lazyjoin_protocol::session::{
    Brief, Claim, Computation, Event, Flow, Heartbeat, Hello, Holdings, JobEvent, JobHoldings,
    Scanned, Written,
};
use lazyjoin_worker::pulling::{Limits, Pulling};
use lazyjoin_worker::turns::queued;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::Promise;
use crate::data::Piece;
use crate::host::{Gear, address};
use crate::quorum::Quorum;
use crate::session::{Report, Session};
use crate::stage::Stage;
pub use chores::result_bytes;
use chores::{Chore, Task};
use transfers::{COPIES_IN_FLIGHT, Transfer};

/// After this much silence a worker looks for a later leader, and then for any.
const SILENCE_SUSPECT: Duration = Duration::from_millis(2500);
const SILENCE_HOPELESS: Duration = Duration::from_secs(10);
const DISK_STALLED_AFTER: Duration = Duration::from_secs(3);
/// Far more than a leader should ever have one worker of a small cluster keep in hand.
const IN_HAND_MAX: usize = 1000;

pub struct Process {
    incarnation: Incarnation,
    session: Option<Rc<Session>>,
    term_followed: u64,
    heard_at: Duration,
    /// The host of each worker.
    roster: BTreeMap<WorkerId, usize>,
    pace: Duration,
    beat_at: Duration,
    /// News of stored segments that came between sessions.
    unsent: Vec<Event>,
    jobs: BTreeMap<JobId, Job>,
    pulling: Pulling,
    /// Whether `pulling` has been told something since it was last polled.
    has_news: bool,
    transfers: Vec<Transfer>,
    flows: BTreeMap<WorkerId, Flow>,
    /// The last step in which each peer was waited for.
    waited_at: BTreeMap<WorkerId, Duration>,
    chores: Vec<Chore>,
    disk_stuck_since: Option<Duration>,
    /// The segments that this incarnation has written or checked.
    proven: BTreeSet<SegmentId>,
    pub deleted_jobs: BTreeSet<JobId>,
    /// Faulty hardware will get the next join, or the next scan's totals, wrong.
    pub spoils_intake: bool,
    pub spoils_scan: bool,
    /// When it was told to drain.
    pub signalled_at: Option<Duration>,
    pub is_dismissed: bool,
}

struct Job {
    brief: Arc<Brief>,
    window: Span,
    runs: BTreeMap<SplitId, Runs>,
    claims: BTreeMap<SegmentId, OpenClaim>,
    traffic: Traffic,
    lacks_scratch: bool,
}

struct Runs {
    piece: Piece,
    scanned: Scanned,
    bytes: u64,
    is_damaged: bool,
}

struct OpenClaim {
    claim: Claim,
    read: Sides<Vec<Piece>>,
    block_bytes: u64,
    is_fetched: bool,
    written: Option<Written>,
}

impl Process {
    pub fn start(gear: &Gear, stage: &mut Stage) -> Box<Process> {
        let capacity = gear.spec.capacity;
        let limits = Limits {
            block_bytes_max: capacity.block_bytes_max,
            wanted_splits_max: u64::MAX,
            local_pulls: 2,
            joins: capacity.scans as usize,
        };
        Box::new(Process {
            incarnation: Incarnation(stage.random.random()),
            session: None,
            term_followed: 0,
            heard_at: stage.now,
            roster: BTreeMap::new(),
            pace: Duration::from_millis(500),
            beat_at: stage.now,
            unsent: Vec::new(),
            jobs: BTreeMap::new(),
            pulling: Pulling::new(limits),
            has_news: false,
            transfers: Vec::new(),
            flows: BTreeMap::new(),
            waited_at: BTreeMap::new(),
            chores: Vec::new(),
            disk_stuck_since: None,
            proven: BTreeSet::new(),
            deleted_jobs: BTreeSet::new(),
            spoils_intake: false,
            spoils_scan: false,
            signalled_at: None,
            is_dismissed: false,
        })
    }

    pub fn step(&mut self, gear: &mut Gear, quorum: &mut Quorum, stage: &mut Stage) {
        while let Some(session) = self.session.as_ref().filter(|_| !gear.ailments.is_deaf)
            && let Some(message) = session.orders.receive(stage.now)
        {
            self.heard_at = stage.now;
            match message {
                Some(order) => self.obey(order, gear, &quorum.catalog, stage),
                None => drop(self.hang_up(stage)),
            }
        }
        self.seek_leader(gear, quorum, stage);
        self.do_chores(gear, stage);
        self.drive_pulls(gear, stage);
        let is_held_up = |session: &Rc<Session>| session.reports.is_overdue(stage.now);
        if stage.now >= self.beat_at + self.pace && !self.session.as_ref().is_some_and(is_held_up) {
            self.beat(stage);
        }
    }

    pub fn die(mut self, is_silent: bool, stage: &mut Stage) {
        match self.session.take_if(|_| is_silent) {
            Some(session) => session.reports.sever(stage),
            None => drop(self.hang_up(stage)),
        }
    }

    /// Returns whether there was a session.
    pub fn hang_up(&mut self, stage: &mut Stage) -> bool {
        self.chores.retain(|chore| !matches!(chore.task, Task::Scan(..) | Task::Answer(..)));
        self.session.take().map(|session| session.reports.close(stage)).is_some()
    }

    /// Returns whether there were any.
    pub fn damage_runs(&mut self, stage: &mut Stage) -> bool {
        let runs = self.jobs.values_mut().flat_map(|job| job.runs.values_mut());
        runs.choose(&mut stage.random).map(|runs| runs.is_damaged = true).is_some()
    }

    pub fn has_open_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Whether some of the job's work is in line here while another job's is ahead of it.
    pub fn keeps_waiting(&self, job: JobId, gear: &Gear) -> bool {
        let is_behind = |line: Vec<JobId>, served: usize| {
            let (ahead, behind) = line.split_at(served.min(line.len()));
            behind.contains(&job) && ahead.iter().any(|&other| other != job)
        };
        let threads = self.chores.iter().filter_map(Chore::computation).map(|it| it.0.job());
        let is_pulling = |job: &Job| job.claims.values().any(|open| !open.is_fetched);
        let others_hold = |holds: fn(&Job) -> bool| {
            self.jobs.iter().any(|(&other, open)| other != job && holds(open))
        };
        is_behind(threads.collect(), gear.spec.capacity.scans as usize)
            || is_behind(self.copy_turns().map(|it| it.0).collect(), COPIES_IN_FLIGHT)
            || (others_hold(|other| !other.claims.is_empty())
                && self
                    .jobs
                    .get(&job)
                    .is_some_and(|open| open.claims.is_empty() || is_pulling(open))
                && self.pulling.turns().any(|turn| turn == (job, false)))
            || (self.jobs.get(&job).is_some_and(|open| open.lacks_scratch)
                && others_hold(|other| !other.runs.is_empty() || !other.claims.is_empty()))
    }

    /// Whether the job's window here is less than the whole join.
    pub fn has_narrowed(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|open| open.window.len() < open.brief.extent.partitions)
    }

    pub fn has_begun_window(&self, job: JobId) -> bool {
        let mut computations = self.chores.iter().filter_map(Chore::computation);
        self.jobs.get(&job).is_some_and(|open| !open.runs.is_empty())
            || computations.any(|it| matches!(it.0, Computation::Scan(of, _) if of == job))
    }

    fn seek_leader(&mut self, gear: &mut Gear, quorum: &mut Quorum, stage: &mut Stage) {
        let silence = stage.now - self.heard_at;
        let term_min = match &self.session {
            Some(_) if silence < SILENCE_SUSPECT => return,
            Some(session) if silence < SILENCE_HOPELESS => session.term + 1,
            _ => self.term_followed,
        };
        // All start at once, in order, so that a trace's hosts and workers have the same numbers.
        let is_trying = stage.now.is_zero() || stage.random.random_ratio(1, 4);
        if gear.ailments.is_off_the_air() || !is_trying {
            return;
        }
        let (spec, mark) = (&gear.spec, gear.disk.mark);
        let term_min = term_min.max(mark.map_or(0, |mark| mark.term));
        let Some(term) = quorum.find(term_min, stage) else { return };
        self.hang_up(stage);
        let hello = Hello {
            address: address(spec.number),
            site: spec.site.clone(),
            incarnation: self.incarnation,
            mark,
            capacity: spec.capacity,
        };
        if term.has_retired(&hello) {
            // An older disk has come back at its address, and the operator does as the log says.
            if quorum
                .catalog
                .roster()
                .retired(&hello.address)
                .is_some_and(|it| it != self.incarnation)
            {
                gear.disk.empty(stage.now);
            }
            return;
        }
        let session = term.welcome(hello, stage);
        self.begin_session(session, stage);
    }

    fn begin_session(&mut self, session: Rc<Session>, stage: &mut Stage) {
        let holdings = |job: &Job| JobHoldings {
            job: job.brief.job,
            window: job.window,
            scanned: job.runs.values().map(|runs| runs.scanned.clone()).collect(),
            claims: job.claims.values().map(|open| (open.claim, open.written)).collect(),
        };
        let jobs = self.jobs.values().map(holdings).collect();
        session.reports.send(Report::Holdings(Holdings { jobs }), stage);
        self.pulling.begin_session(session.worker);
        (self.term_followed, self.heard_at, self.has_news) = (session.term, stage.now, true);
        self.session = Some(session);

        let claims = self.jobs.values().flat_map(|job| &job.claims);
        let joining = claims.filter(|(_, open)| open.is_fetched && open.written.is_none());
        let fetched =
            Vec::from_iter(joining.map(|(&id, _)| Event::Job(id.job, JobEvent::Fetched(id))));
        for event in std::mem::take(&mut self.unsent).into_iter().chain(fetched) {
            self.emit(event, stage);
        }
        self.beat(stage);
    }

    fn beat(&mut self, stage: &mut Stage) {
        let computations = || self.chores.iter().filter_map(Chore::computation);
        let threads = queued(computations().map(|(what, steps)| (what.job(), steps > 0)));
        let heartbeat = Heartbeat {
            stamps: None,
            interval: stage.now - std::mem::replace(&mut self.beat_at, stage.now),
            flows: std::mem::take(&mut self.flows).into_values().collect(),
            unreachable: self.pulling.unreachable(stage.instant()),
            progress: (self.pulling.progress())
                .chain(self.transfers.iter().filter_map(Transfer::copy_progress))
                .collect(),
            computing: computations().filter(|&(_, steps)| steps > 0).collect(),
            queued: [threads, queued(self.pulling.turns()), queued(self.copy_turns())].concat(),
            traffic: self.jobs.iter().map(|(&id, job)| (id, job.traffic)).collect(),
            disk_busy: Duration::ZERO,
            disk_stalled: self
                .disk_stuck_since
                .is_some_and(|at| stage.now > at + DISK_STALLED_AFTER),
            draining: self.signalled_at.is_some(),
        };
        self.emit(Event::Heartbeat(heartbeat), stage);

        let claims: usize = self.jobs.values().map(|job| job.claims.len()).sum();
        if claims + self.chores.len() + self.transfers.len() > IN_HAND_MAX {
            stage.violate(Promise::Bounded, "a worker's tasks pile up".into());
        }
    }

    fn emit(&mut self, event: Event, stage: &mut Stage) {
        if let Event::Job(job, JobEvent::ScanFailed { fault, .. } | JobEvent::ClaimFailed(_, fault)) =
            &event
            && let Some(job) = self.jobs.get_mut(job)
        {
            job.lacks_scratch |= *fault == lazyjoin_protocol::Fault::ScratchFull;
        }
        match &self.session {
            Some(session) => session.reports.send(Report::Event(event), stage),
            None if matches!(event, Event::Lost(_) | Event::Copied(..)) => self.unsent.push(event),
            None => {}
        }
    }

    fn open_claim(&mut self, id: SegmentId) -> Option<&mut OpenClaim> {
        self.jobs.get_mut(&id.job)?.claims.get_mut(&id)
    }
}
