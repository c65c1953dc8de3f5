//! What every part of the leader works on: the catalog, the workers, and the way to reach them.

use std::collections::BTreeMap;

use lazyjoin_catalog::{Catalog, Command, Denial};
use lazyjoin_model::{Address, Failure, JobId, Timestamp, Url, WorkerId};
use lazyjoin_placement::{Fleet, Step, View};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::Settings;
use crate::join::Advances;
use crate::log::Log;
use crate::outbox::Outbox;

pub(crate) struct Cluster {
    pub log: Log,
    /// It also keeps the time.
    pub fleet: Fleet,
    pub outbox: Outbox,
    pub random: StdRng,
    /// The job that is next to publish into each table in S3.
    pub turns: BTreeMap<Url, JobId>,
    pub advances: Advances,
    began_at: Timestamp,
}

impl Cluster {
    pub fn new(catalog: Catalog, settings: &Settings) -> Cluster {
        Cluster {
            log: Log::new(catalog),
            fleet: Fleet::default(),
            outbox: Outbox::default(),
            random: StdRng::seed_from_u64(settings.seed),
            turns: BTreeMap::new(),
            advances: Advances::default(),
            began_at: settings.began_at,
        }
    }

    pub fn catalog(&self) -> &Catalog {
        self.log.catalog()
    }

    pub fn address(&self, worker: WorkerId) -> Address {
        self.catalog().roster()[worker].address.clone()
    }

    pub fn timestamp(&self) -> Timestamp {
        self.began_at + self.fleet.now()
    }

    /// Absent once the join has ended.
    pub fn view(&self, job: JobId) -> Option<View<'_>> {
        let catalog = self.catalog();
        let join = catalog.jobs().join(job)?;
        let table = |&input| &catalog.tables().version(input).expect("inputs are kept").table;
        Some(View {
            fleet: &self.fleet,
            roster: catalog.roster(),
            ledger: &join.ledger,
            tables: join.plan.inputs.map(table),
        })
    }

    /// For the steps that concern no job in particular.
    pub fn carry_out(&mut self, step: Step) {
        match step {
            Step::Order(worker, order) => self.outbox.order(worker, order),
            Step::Broadcast(order) => self.outbox.broadcast(order),
            Step::Strike(worker, fault) => {
                tracing::info!(%worker, fault, "a worker gets no new work for a while");
                self.fleet.strike(worker, fault);
            }
            Step::Enter(_) | Step::Fail(_) => unreachable!("only a join takes these steps"),
        }
    }

    /// Does nothing if the job has ended, or is bound to publish.
    pub fn fail(&mut self, job: JobId, failure: Failure) {
        let jobs = self.catalog().jobs();
        if let Some(running) = jobs.running(job).filter(|_| jobs.intent(job).is_none()) {
            tracing::warn!(%job, name = running.request.name, %failure, "a job has failed");
            self.log.apply_surely(Command::Fail(job, failure));
        }
    }

    /// Applies a command that ends the job, one way or the other.
    pub fn conclude(&mut self, job: JobId, command: Command) {
        match self.log.apply(command) {
            Ok(()) => {}
            // Another job has made the table in the meantime.
            Err(Denial::Request(failure)) => self.fail(job, failure),
            Err(denial) => unreachable!("job {job} was checked beforehand: {denial}"),
        }
    }
}
