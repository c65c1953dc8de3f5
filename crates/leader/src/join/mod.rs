//! A running join: connects its schedule to the ledger and to the workers.

mod chronicling;
mod commit;
mod headway;
mod high_water;
mod patience;
mod summary;

use std::sync::Arc;

use lazyjoin_catalog::{Command, Denial};
use lazyjoin_chronicle::{Chronicler, Kind};
use lazyjoin_ledger::{Entry, Mismatch, Rejection};
use lazyjoin_model::{Failure, How, JobId, Policy, SegmentId, Work, WorkerId};
use lazyjoin_placement::{Schedule, Step, View};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Brief, Heartbeat, JobEvent, JobHoldings, Order};
use rand::Rng;

use self::commit::Committer;
pub(crate) use self::patience::Advances;
use self::patience::Evidence;
use self::summary::Figures;
use crate::Cluster;
use crate::objects::Inspection;
use crate::watch::Watch;

/// Every serial of a job that is being redone is at least this, and every earlier one is less.
const REDO_SERIAL_MIN: u64 = 1 << 63;
/// Each schedule numbers its claims from a random multiple of this. A counter in the log could
/// repeat, if an accident of the quorum lost its latest entries.
const SERIALS_PER_SCHEDULE: u64 = 1 << 24;
/// Entries beyond this many for each segment that stands are going in circles.
const ENTRIES_PER_SEGMENT_MAX: usize = 10;

pub(crate) struct Join {
    pub job: JobId,
    pub name: String,
    policy: Policy,
    brief: Arc<Brief>,
    pub schedule: Schedule,
    committer: Committer,
    /// The last step of a join into S3, in place of the committer's.
    pub inspection: Option<Inspection>,
    figures: Figures,
    pub chronicler: Chronicler,
    pub watch: Watch,
    evidence: Evidence,
    /// How often the ledger has gained.
    gains: usize,
}

impl Join {
    pub fn start(job: JobId, policy: Policy, watch: Watch, cluster: &mut Cluster) -> Join {
        let running = cluster.catalog().jobs().running(job).expect("the job is running");
        let (Work::Join(request), Some(join)) = (&running.request.work, &running.join) else {
            unreachable!("the job is a join")
        };
        let view = cluster.view(job).expect("it is running");
        let brief = Arc::new(Brief {
            job,
            spec: request.spec.clone(),
            schemas: view.tables.map(|table| table.schema.clone()),
            partitioning: join.plan.partitioning.clone(),
            extent: join.plan.extent(),
            destination: running.request.destination(),
            big_side: join.plan.estimates.big_side(),
        });
        let segments = view.ledger.segments().len();
        let (home, popular) = (brief.partitioning.home(), brief.partitioning.popular.len());
        let name = running.request.name.clone();
        tracing::info!(%job, name, extent = ?brief.extent, ?home, popular, %policy, segments, "a join starts");
        let mut join = Join {
            job,
            name,
            policy,
            schedule: new_schedule(job, brief.spec.how, policy, cluster),
            brief,
            committer: Committer::default(),
            inspection: None,
            chronicler: cluster.chronicler(job),
            figures: Figures::new(watch.started_at),
            watch,
            evidence: Evidence::default(),
            gains: 0,
        };
        join.open_everywhere(cluster);
        join
    }

    fn open_everywhere(&mut self, cluster: &mut Cluster) {
        for worker in cluster.outbox.sessions() {
            self.adopt(worker, None, cluster);
        }
    }

    pub fn adopt(
        &mut self,
        worker: WorkerId,
        mut holdings: Option<JobHoldings>,
        cluster: &mut Cluster,
    ) {
        // A worker that missed the redo may still have the very runs that caused it.
        let was_redone = cluster.view(self.job).is_some_and(|view| view.ledger.was_redone());
        let is_stale = |held: &mut JobHoldings| {
            was_redone && held.claims.iter().all(|(claim, _)| claim.id.serial < REDO_SERIAL_MIN)
        };
        if holdings.take_if(is_stale).is_some() {
            cluster.outbox.order(worker, Order::Close(self.job));
        }
        // The popular keys can take a megabyte, which a new leader's link has no time for.
        if holdings.is_none() {
            cluster.outbox.order(worker, Order::Open(self.brief.clone()));
        }
        self.committer.forget(worker);
        self.drive(cluster, |schedule, view, out| schedule.adopt(worker, holdings, view, out));
    }

    pub fn review(&mut self, cluster: &mut Cluster) {
        self.drive(cluster, Schedule::review);
        self.keep_chronicle(cluster);
        self.try_commit(cluster);
        self.review_patience(cluster);
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: &mut Cluster) {
        self.hear_progress(worker, heartbeat, cluster);
        let Some(view) = cluster.view(self.job) else { return };
        self.schedule.hear(worker, heartbeat, view);
        self.count_flows(worker, heartbeat, view);
        if let Some(&(_, traffic)) = heartbeat.traffic.iter().find(|(job, _)| *job == self.job) {
            self.figures.note_traffic(worker, traffic);
        }
    }

    pub fn handle(&mut self, worker: WorkerId, event: JobEvent, cluster: &mut Cluster) {
        tracing::trace!(%worker, ?event);
        self.hear_event(worker, &event, cluster);
        self.figures.note_event(&event, cluster.fleet.now());
        self.drive(cluster, |schedule, view, out| schedule.handle(worker, event, view, out));
    }

    pub fn copied(
        &mut self,
        worker: WorkerId,
        segment: SegmentId,
        result: Result<(), Fault>,
        cluster: &mut Cluster,
    ) {
        self.drive(cluster, |schedule, view, out| {
            schedule.copied(worker, segment, result, view, out)
        });
    }

    pub fn lost(&mut self, worker: WorkerId, segment: SegmentId, cluster: &mut Cluster) {
        if cluster.catalog().credits(worker, segment) {
            self.note(Kind::CopyLost, worker, "", cluster);
        }
        self.drive(cluster, |schedule, view, out| schedule.lost(worker, segment, view, out));
    }

    /// For a join that has ended, or has only to publish its result in S3.
    pub fn close(&mut self, cluster: &mut Cluster) {
        self.end_chronicle(cluster);
        cluster.outbox.broadcast(Order::Close(self.job));
    }

    fn drive(
        &mut self,
        cluster: &mut Cluster,
        act: impl FnOnce(&mut Schedule, View, &mut Vec<Step>),
    ) {
        let Some(view) = cluster.view(self.job) else { return };
        let mut steps = Vec::new();
        act(&mut self.schedule, view, &mut steps);

        let mut has_gained = false;
        for step in steps {
            tracing::trace!(?step);
            if let Step::Strike(worker, fault) = &step {
                self.note(Kind::Struck, *worker, fault, cluster);
            }
            match step {
                Step::Enter(entry) => match self.enter(entry, cluster) {
                    Ok(is_gain) => has_gained |= is_gain,
                    Err(Denial::Ledger(Rejection::Mismatch(mismatch))) => {
                        return self.redo(mismatch, cluster);
                    }
                    Err(Denial::NotRunning) => return,
                    Err(denial) => unreachable!("the schedule mirrors the ledger: {denial}"),
                },
                Step::Fail(failure) => return cluster.fail(self.job, failure),
                step => cluster.carry_out(step),
            }
        }
        if has_gained {
            self.try_commit(cluster);
        }
    }

    /// Returns whether the ledger has gained by it.
    fn enter(&mut self, entry: Entry, cluster: &mut Cluster) -> Result<bool, Denial> {
        let is_totals = matches!(entry, Entry::Totals(..));
        let is_copy = matches!(entry, Entry::Accept(..) | Entry::AddCopy(..));
        let is_gain = is_totals || is_copy;
        self.figures.note_entry(&entry, cluster.fleet.now());
        self.gains += usize::from(is_copy);
        cluster.log.apply(Command::Enter(self.job, entry))?;

        let segments = cluster.view(self.job).map_or(0, |view| view.ledger.segments().len());
        if is_gain && self.gains <= ENTRIES_PER_SEGMENT_MAX * (segments + 10) {
            match is_totals {
                true => self.note_totals(cluster),
                false => self.note_gain(cluster),
            }
        }
        Ok(is_gain)
    }

    pub fn redo(&mut self, mismatch: Mismatch, cluster: &mut Cluster) {
        if cluster.view(self.job).is_some_and(|view| view.ledger.was_redone()) {
            return cluster.fail(self.job, Failure::Mismatch(mismatch.to_string()));
        }
        tracing::error!(job = %self.job, %mismatch, "the join does not reconcile, and is redone");
        self.chronicler.note(cluster.timestamp(), Kind::Redone, None, &mismatch.to_string());
        let redo = Entry::Redo { serial_min: REDO_SERIAL_MIN };
        cluster.log.apply_surely(Command::Enter(self.job, redo));
        cluster.outbox.broadcast(Order::Close(self.job));
        self.schedule = new_schedule(self.job, self.brief.spec.how, self.policy, cluster);
        self.committer = Committer::default();
        self.abandon_inspection(cluster);
        self.gains = 0;
        self.forget_records();
        self.open_everywhere(cluster);
    }
}

fn new_schedule(job: JobId, how: How, policy: Policy, cluster: &mut Cluster) -> Schedule {
    let block = cluster.random.random_range(0..REDO_SERIAL_MIN / SERIALS_PER_SCHEDULE - 1);
    let join = cluster.catalog().jobs().join(job).expect("the join is running");
    let floor = if join.ledger.was_redone() { REDO_SERIAL_MIN } else { 0 };
    let view = cluster.view(job).expect("the join is running");
    Schedule::new(job, &join.plan, how, policy, floor + block * SERIALS_PER_SCHEDULE, view)
}
