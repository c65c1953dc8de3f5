//! Starts and stops the work for each job that the catalog says is running.

use lazyjoin_catalog::Version;
use lazyjoin_model::{JobId, Url, Work, WorkerId};
use lazyjoin_protocol::session::{Answer, Holdings, Order};

use crate::attach::Attach;
use crate::join::Join;
use crate::load::Load;
use crate::objects::{Listing, Publishing, Vetting};
use crate::outbox::Subject;
use crate::watch::Watch;
use crate::{Cluster, Leader};

/// More joins at once would only divide the same links and memory further. The rest wait.
const JOINS_MAX: usize = 4;

pub(crate) enum Active {
    /// Workers store nothing for a job until it is logged, since only a job that the quorum knows
    /// can get a tombstone.
    Unlogged {
        sequence: u64,
    },
    /// It starts as soon as there is room for it.
    Queued,
    Join(Box<Join>),
    Attach(Attach),
    Load(Load),
    /// An attach of a folder in S3.
    Listing(Listing),
    /// A join into S3 is these, before and after it is a `Join`.
    Vetting(Vetting),
    Publishing(Publishing),
}

impl Active {
    pub fn as_join(&mut self) -> Option<&mut Join> {
        if let Active::Join(join) = self { Some(join) } else { None }
    }

    pub fn answer(
        &mut self,
        worker: WorkerId,
        subject: Subject,
        answer: Answer,
        cluster: &mut Cluster,
    ) {
        match (self, subject) {
            (Active::Join(join), Subject::Copies(at)) => {
                join.confirmed(worker, at, answer, cluster)
            }
            (Active::Attach(attach), Subject::Files) => attach.described(worker, answer, cluster),
            (Active::Load(load), Subject::Files) => load.confirmed(worker, answer, cluster),
            (Active::Listing(listing), _) => listing.answer(worker, subject, answer, cluster),
            (Active::Vetting(vetting), Subject::Vetting) => vetting.answer(worker, answer, cluster),
            (Active::Join(join), Subject::Inspection(_)) => {
                join.inspected(worker, subject, answer, cluster)
            }
            (Active::Publishing(it), Subject::Publication) => it.answer(worker, answer, cluster),
            // Another worker was quicker, and the job has moved on.
            (_, Subject::Vetting | Subject::Inspection(_)) => {}
            _ => unreachable!("a job asks only its own kind of question"),
        }
    }

    fn review(&mut self, cluster: &mut Cluster) {
        match self {
            Active::Unlogged { .. } | Active::Queued => {}
            Active::Join(join) => join.review(cluster),
            Active::Attach(attach) => attach.review(cluster),
            Active::Load(load) => load.review(cluster),
            Active::Listing(listing) => listing.review(cluster),
            Active::Vetting(vetting) => vetting.review(cluster),
            Active::Publishing(publishing) => publishing.review(cluster),
        }
    }
}

impl Leader {
    pub(crate) fn follow_catalog(&mut self) {
        self.stop_ended();
        self.move_on();
        if self.start_waiting() {
            self.set_pace();
            self.stop_ended();
        }
        self.custody.delete_buried(&mut self.cluster);
    }

    fn stop_ended(&mut self) {
        let jobs = self.cluster.catalog().jobs();
        let ended =
            Vec::from_iter(self.active.extract_if(.., |&job, _| jobs.running(job).is_none()));
        if !ended.is_empty() {
            ended.into_iter().for_each(|(job, run)| self.stop(job, run));
            self.review_polls();
        }
    }

    fn stop(&mut self, job: JobId, mut run: Active) {
        let name = run.as_join().map(|join| join.name.as_str());
        tracing::info!(%job, name, "a job has ended");
        if let Active::Join(join) = &mut run {
            join.close(&mut self.cluster);
            for rival in self.active.values_mut().filter_map(Active::as_join) {
                rival.schedule.note_rival_ended();
            }
        }
        if self.cluster.catalog().tables().version(job).is_some_and(Version::is_stored) {
            for worker in self.cluster.outbox.sessions() {
                self.custody.sweep_soon(job, worker, &self.cluster);
            }
        }
    }

    /// Takes the joins into S3 from one stage to the next.
    fn move_on(&mut self) {
        for (&job, run) in &mut self.active {
            if matches!(run, Active::Vetting(vetting) if vetting.is_passed) {
                *run = Active::Queued;
            } else if let Active::Join(join) = run
                && let Some(intent) = self.cluster.catalog().jobs().intent(job)
            {
                join.close(&mut self.cluster);
                *run = Active::Publishing(Publishing::new(job, intent, &self.cluster));
            }
        }
    }

    fn start_waiting(&mut self) -> bool {
        let mut has_started = false;
        let running = self.cluster.catalog().jobs().all_running();
        for job in Vec::from_iter(running.iter().map(|job| job.id)) {
            // A job from an earlier term is logged already.
            let is_new = match *self.active.entry(job).or_insert(Active::Queued) {
                Active::Unlogged { sequence } if self.cluster.log.is_logged(sequence) => true,
                Active::Queued => false,
                _ => continue,
            };
            if let Some(run) = self.start(job, is_new) {
                self.active.insert(job, run);
                self.share_scratch();
                if !self.is_gathering() {
                    self.active.entry(job).and_modify(|run| run.review(&mut self.cluster));
                }
                has_started = true;
            }
        }
        has_started
    }

    fn start(&mut self, job: JobId, is_new: bool) -> Option<Active> {
        let joins = self.active.values().filter(|run| matches!(run, Active::Join(_))).count();
        let request = &self.cluster.catalog().jobs().running(job)?.request;
        let watch = Watch::new(job, request.patience, self.cluster.fleet.now());
        if let Some(intent) = self.cluster.catalog().jobs().intent(job) {
            return Some(Active::Publishing(Publishing::new(job, intent, &self.cluster)));
        }
        // Workers would drop what they have of an older join while it was vetted.
        if let Some(table) = request.destination().filter(|_| is_new) {
            return Some(Active::Vetting(Vetting::new(job, table, watch)));
        }
        Some(match &request.work {
            Work::Attach { folder, .. } if let Ok(folder) = Url::parse(folder) => {
                Active::Listing(Listing::new(job, folder, watch))
            }
            Work::Join(_) if joins >= JOINS_MAX => return None,
            Work::Join(join) => {
                let policy = join.policy;
                Active::Join(Box::new(Join::start(job, policy, watch, &mut self.cluster)))
            }
            Work::Attach { folder, allows_absent } => {
                Active::Attach(Attach::new(job, folder.clone(), *allows_absent, watch))
            }
            Work::Load => Active::Load(Load::new(job, watch)),
        })
    }

    /// Joins that are each short of scratch take it in turn, the oldest first. To share it would
    /// multiply the scans of every one of them.
    fn share_scratch(&mut self) {
        let mut is_filled = false;
        for job in self.cluster.catalog().jobs().all_running() {
            if let Some(join) = self.active.get_mut(&job.id).and_then(Active::as_join) {
                join.schedule.set_scratch_taken(is_filled);
                is_filled |= join.fills_scratch(&self.cluster);
            }
        }
    }

    pub(crate) fn review_active(&mut self) {
        if !self.is_gathering() || self.gathering.has_ended() {
            self.share_scratch();
            for run in self.active.values_mut() {
                run.review(&mut self.cluster);
            }
        }
    }

    pub(crate) fn adopt(&mut self, worker: WorkerId, holdings: Holdings) {
        self.follow_catalog();
        let mut held = holdings.jobs;
        for (&job, run) in &mut self.active {
            if let Some(join) = run.as_join() {
                let holdings = held.extract_if(.., |holdings| holdings.job == job).next();
                join.adopt(worker, holdings, &mut self.cluster);
            }
        }
        for holdings in held {
            self.cluster.outbox.order(worker, Order::Close(holdings.job));
            self.custody.sweep_soon(holdings.job, worker, &self.cluster);
        }
    }
}
