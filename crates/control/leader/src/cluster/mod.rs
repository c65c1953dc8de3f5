//! What every part of the leader works on: the catalog, the workers' health, and the way to reach
//! them.

mod arrivals;
mod first_manifests;
pub mod log;
pub mod outbox;
mod witness_changes;
mod witnesses;

use std::collections::BTreeMap;

use lazyjoin_catalog::{Catalog, Command, Denial, JobCommand, ObjectCommand, Visible};
use lazyjoin_model::{Address, Build, Failure, JobId, Timestamp, Url, WorkerId};
use lazyjoin_protocol::client::{Refusal, Reply};
use lazyjoin_scheduler::{Fleet, Step, View};
use rand::SeedableRng;
use rand::rngs::StdRng;

pub(crate) use self::arrivals::ARRIVAL_TIME;
use self::arrivals::Arrivals;
use self::log::Log;
use self::outbox::Outbox;
use crate::join::RecentProgress;
use crate::{Action, Settings, Ticket};

/// The state that the leader's parts share. A part changes the catalog through `log`, and reaches
/// workers through `outbox`.
pub(crate) struct Cluster {
    pub log: Log,
    /// The scheduler's view of which workers are live and how fast their links are. It also holds
    /// the present time, counted from the start of the term.
    pub fleet: Fleet,
    pub outbox: Outbox,
    /// The only source of randomness, so that a term can be replayed from its seed.
    pub random: StdRng,
    /// The job that is next to publish into each table in object storage.
    pub publish_turns: BTreeMap<Url, JobId>,
    pub recent_progress: RecentProgress,
    pub arrivals: Arrivals,
    /// What each worker ran when it last called.
    pub builds: BTreeMap<WorkerId, Build>,
    pub settings: Settings,
}

impl Cluster {
    pub fn new(catalog: Catalog, settings: Settings) -> Cluster {
        Cluster {
            arrivals: Arrivals::new(catalog.roster().iter().map(|(worker, _)| worker).collect()),
            log: Log::new(catalog, !settings.is_hosted && !settings.one_copy),
            fleet: Fleet::default(),
            outbox: Outbox::default(),
            random: StdRng::seed_from_u64(settings.seed),
            publish_turns: BTreeMap::new(),
            builds: BTreeMap::new(),
            recent_progress: RecentProgress::default(),
            settings,
        }
    }

    pub fn catalog(&self) -> &Catalog {
        self.log.catalog()
    }

    pub fn address(&self, worker: WorkerId) -> Address {
        self.catalog().roster()[worker].address.clone()
    }

    /// The wall-clock time.
    pub fn timestamp(&self) -> Timestamp {
        self.settings.began_at + self.fleet.now()
    }

    /// Whether workers are still connecting, so that a job that began now would overlook some.
    pub fn is_awaiting_workers(&self) -> bool {
        let (arrivals, one_copy) = (&self.arrivals, self.settings.one_copy);
        let needed = if one_copy || self.settings.is_hosted { 1 } else { 2 };
        let is_short = !arrivals.is_complete() || self.fleet.live().count() < needed;
        (is_short && !arrivals.has_ended()) || (!one_copy && arrivals.is_growing(self.fleet.now()))
    }

    /// Sends the reply once nothing can undo the catalog as it now is.
    pub fn reply(&mut self, ticket: Ticket, reply: Reply) {
        self.log.when_safe(reply_action(ticket, reply));
    }

    /// What a reply through [`Cluster::reply_to_read`] may show.
    pub fn visible(&self) -> Visible<'_> {
        self.log.confirmed_instead(&self.fleet).unwrap_or(Visible::all(self.catalog().tables()))
    }

    /// Whether reads are being answered without the latest decisions, which lack their witnesses.
    pub fn hides_decisions(&self) -> bool {
        self.log.confirmed_instead(&self.fleet).is_some()
    }

    /// As [`Cluster::reply_to_read`], for a reply that may show a job's failure.
    pub fn reply_with_failures(&mut self, ticket: Ticket, reply: Reply) {
        match self.log.may_tell_failures(&self.fleet) {
            true => self.reply_to_read(ticket, reply),
            false => self.reply(ticket, reply),
        }
    }

    /// Why nothing should be committed or dropped now, if the witnesses are away and fewer than two
    /// workers are left. A job must then be able to fail, although nobody can witness that. With more
    /// workers it commits and waits, since coordinators on old disks could undo such a failure.
    pub fn lack_of_workers(&self) -> Option<String> {
        let Cluster { log, fleet, .. } = self;
        let workers = self.catalog().roster().iter().map(|(worker, _)| worker);
        let is_gone = |it| fleet.seems_lost(it) && fleet.silence(it) >= witnesses::WITNESS_TIMEOUT;
        let mut able = workers.filter(|&it| !is_gone(it) && !fleet.is_disk_stalled(it));
        able.nth(1).is_none().then(|| log.absent_witnesses(fleet)).flatten()
    }

    /// As [`Cluster::reply`], for a reply that shows only what is [visible](Cluster::visible).
    pub fn reply_to_read(&mut self, ticket: Ticket, reply: Reply) {
        self.when_readable(reply_action(ticket, reply));
    }

    pub fn when_readable(&mut self, action: Action) {
        match self.hides_decisions() {
            true => self.log.when_logged(action),
            false => self.log.when_safe(action),
        }
    }

    /// As [`Cluster::when_readable`], for an action that shows no table but this version.
    pub fn when_version_readable(&mut self, version: JobId, action: Action) {
        match self.log.is_clear_of_waiting_commits(version) {
            true => self.log.when_logged(action),
            false => self.when_readable(action),
        }
    }

    /// What the scheduler may see of a join. It is `None` once the join has ended.
    pub fn view(&self, job: JobId) -> Option<View<'_>> {
        let catalog = self.catalog();
        let join = catalog.jobs().join(job)?;
        let table = |&input| &catalog.tables().version(input).expect("inputs are kept").table;
        Some(View {
            fleet: &self.fleet,
            roster: catalog.roster(),
            ledger: &join.ledger,
            tables: join.plan.inputs.map(table),
            wait_max: std::time::Duration::MAX,
        })
    }

    /// Carries out a step of the scheduler that concerns no job in particular.
    pub fn carry_out(&mut self, step: Step) {
        match step {
            Step::Order(worker, order) => self.outbox.order(worker, order),
            Step::Broadcast(order) => self.outbox.broadcast(order),
            Step::BackOff(worker, fault) => {
                tracing::info!(%worker, fault, "a worker gets no new work for a while");
                self.fleet.back_off(worker, fault);
            }
            Step::Raced(worker) => self.fleet.back_off(worker, "it is holding up the end".into()),
            Step::Enter(_) | Step::Fail(_) => unreachable!("only a join takes these steps"),
        }
    }

    /// Fails the job, unless it has ended already or may have published in object storage.
    pub fn fail(&mut self, job: JobId, failure: Failure) {
        let failure = failure.abridged();
        let jobs = self.catalog().jobs();
        if let Some(running) = jobs.running(job).filter(|_| !jobs.is_irrevocable(job)) {
            tracing::warn!(%job, name = running.request.name, %failure, "a job has failed");
            self.log.must_apply(JobCommand::Fail(job, failure));
        }
    }

    /// Ends the job with its outcome unknown, if it may have published in object storage.
    pub fn abandon(&mut self, job: JobId, mut reason: String) {
        if self.catalog().jobs().is_irrevocable(job) {
            lazyjoin_model::abridge(&mut reason);
            tracing::warn!(%job, reason, "a job has ended with its outcome unknown");
            self.log.must_apply(ObjectCommand::Abandon { job, reason });
        }
    }

    /// Applies a command that commits the job or takes it a stage nearer to that. If the
    /// command is denied because of the request, the job fails instead.
    pub fn conclude(&mut self, job: JobId, command: impl Into<Command>) {
        let command = command.into();
        if let Command::Job(JobCommand::Publish { table, .. }) = &command
            && let Err(failure) = crate::clients::limits::check_totals(&table.files)
        {
            return self.fail(job, failure);
        }
        match self.log.apply(command) {
            Ok(()) => {}
            // Another job has made or replaced the table in the meantime, or the command is too large.
            Err(Denial::Request(failure)) => self.fail(job, failure),
            Err(denial) => unreachable!("job {job} was checked beforehand: {denial}"),
        }
    }
}

fn reply_action(ticket: Ticket, reply: Reply) -> Action {
    let reply = reply.map_err(|refusal| match refusal {
        Refusal::Failed(failure) => failure.abridged().into(),
        refusal => refusal,
    });
    Action::Reply(ticket, Box::new(reply))
}
