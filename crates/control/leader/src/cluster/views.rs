//! What a part of the leader may do with the state that all parts share.
//!
//! A function that needs one or two things, such as the catalog or the outbox, borrows just those.
//! Any other takes the narrowest of these views that serves it. Each can lend out any narrower one.
//!
//! | View | Reads | Logs commands and holds replies | Sends orders and draws random numbers | Changes the `Fleet` |
//! |---|:-:|:-:|:-:|:-:|
//! | [`Observer`] | yes | | | |
//! | [`Proposer`] | yes | yes | | |
//! | [`Asker`] | yes | | yes | |
//! | [`Decider`] | yes | yes | yes | |
//! | [`Director`] | yes | yes | yes | yes |

use std::ops::Deref;

use lazyjoin_catalog::{Catalog, Visible};
use lazyjoin_model::{Address, JobId, Timestamp, WorkerId};
use lazyjoin_protocol::client::Reply;
use lazyjoin_scheduler::{Fleet, Step, View};
use rand::rngs::StdRng;

use super::arrivals::Arrivals;
use super::log::Log;
use super::outbox::Outbox;
use super::outcomes::reply_action;
use super::witnesses::WITNESS_TIMEOUT;
use crate::interface::{Action, Settings, Ticket};

pub(crate) type Observer<'a> = Borrows<'a, &'a Log, &'a Fleet, &'a Outbox, ()>;
pub(crate) type Proposer<'a> = Borrows<'a, &'a mut Log, &'a Fleet, &'a Outbox, ()>;
pub(crate) type Asker<'a> = Borrows<'a, &'a Log, &'a Fleet, &'a mut Outbox, &'a mut StdRng>;
pub(crate) type Decider<'a> = Borrows<'a, &'a mut Log, &'a Fleet, &'a mut Outbox, &'a mut StdRng>;
pub(crate) type Director<'a> =
    Borrows<'a, &'a mut Log, &'a mut Fleet, &'a mut Outbox, &'a mut StdRng>;

/// The shape of every view. The parameters say which of its borrows are mutable. A view that only
/// reads is passed by value, and any other as `&mut`.
#[derive(Clone, Copy)]
pub(crate) struct Borrows<'a, L, F, O, R> {
    pub log: L,
    /// The scheduler's view of which workers are live and how fast their links are. It also holds
    /// the present time, counted from the start of the term.
    pub fleet: F,
    pub outbox: O,
    /// The only source of randomness, so that a term can be replayed from its seed.
    pub random: R,
    pub arrivals: &'a Arrivals,
    pub settings: &'a Settings,
}

impl<L: Deref<Target = Log>, F: Deref<Target = Fleet>, O: Deref<Target = Outbox>, R>
    Borrows<'_, L, F, O, R>
{
    pub fn observer(&self) -> Observer<'_> {
        let Borrows { log, fleet, outbox, arrivals, settings, .. } = self;
        Observer { log, fleet, outbox, random: (), arrivals, settings }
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
        let (arrivals, one_copy) = (self.arrivals, self.settings.one_copy);
        let is_any_ephemeral = self.catalog().roster().iter().any(|it| it.1.site.is_ephemeral());
        let needed = if one_copy || is_any_ephemeral { 1 } else { 2 };
        let is_short = !arrivals.is_complete() || self.fleet.live().count() < needed;
        (is_short && !arrivals.has_ended()) || (!one_copy && arrivals.is_growing(self.fleet.now()))
    }

    /// Whether some workers may only be on their way to a new leader, so that nobody should be told to give them up.
    pub fn expects_workers(&self) -> bool {
        self.arrivals.expected(self.fleet.now()) > 0
    }

    /// What a reply through [`Proposer::reply_to_read`] may show.
    pub fn visible(&self) -> Visible<'_> {
        self.log.confirmed_instead(&self.fleet).unwrap_or(Visible::all(self.catalog().tables()))
    }

    /// Whether reads are being answered without the latest decisions, which lack their witnesses.
    pub fn hides_decisions(&self) -> bool {
        self.log.confirmed_instead(&self.fleet).is_some()
    }

    /// Why nothing should be committed or dropped now, if the witnesses are away and fewer than two
    /// workers are left. A job must then be able to fail, although nobody can witness that. With more
    /// workers it commits and waits, since coordinators on old disks could undo such a failure.
    pub fn lack_of_workers(&self) -> Option<String> {
        let Observer { log, fleet, .. } = self.observer();
        let workers = self.catalog().roster().iter().map(|(worker, _)| worker);
        let is_gone = |it| fleet.seems_lost(it) && fleet.silence(it) >= WITNESS_TIMEOUT;
        let mut able = workers.filter(|&it| !is_gone(it) && !fleet.is_disk_stalled(it));
        able.nth(1).is_none().then(|| log.absent_witnesses(fleet)).flatten()
    }

    /// What the scheduler may see of a join. It is `None` once the join has ended.
    pub fn view(&self, job: JobId) -> Option<View<'_>> {
        let catalog = self.catalog();
        let join = catalog.jobs().join(job)?;
        let table = |&input| catalog.tables().table(input).expect("inputs are kept");
        Some(View {
            fleet: &self.fleet,
            roster: catalog.roster(),
            ledger: &join.ledger,
            tables: join.plan.inputs.map(table),
            wait_max: std::time::Duration::MAX,
        })
    }
}

impl<F: Deref<Target = Fleet>, O: Deref<Target = Outbox>, R> Borrows<'_, &mut Log, F, O, R> {
    pub fn proposer(&mut self) -> Proposer<'_> {
        let Borrows { log, fleet, outbox, arrivals, settings, .. } = self;
        Proposer { log, fleet, outbox, random: (), arrivals, settings }
    }

    /// As [`Self::reply_to_read`], for a reply that may show a job's failure.
    pub fn reply_with_failures(&mut self, ticket: Ticket, reply: Reply) {
        match self.log.may_tell_failures(&self.fleet) {
            true => self.reply_to_read(ticket, reply),
            false => self.log.reply(ticket, reply),
        }
    }

    /// As [`Log::reply`], for a reply that shows only what is [visible](Self::visible).
    pub fn reply_to_read(&mut self, ticket: Ticket, reply: Reply) {
        self.when_readable(reply_action(ticket, reply));
    }

    pub fn when_readable(&mut self, action: Action) {
        match self.hides_decisions() {
            true => self.log.when_logged(action),
            false => self.log.when_safe(action),
        }
    }

    /// As [`Self::when_readable`], for an action that shows no table but this version.
    pub fn when_version_readable(&mut self, version: JobId, action: Action) {
        match self.log.is_clear_of_waiting_commits(version) {
            true => self.log.when_logged(action),
            false => self.when_readable(action),
        }
    }
}

impl<L: Deref<Target = Log>, F: Deref<Target = Fleet>> Borrows<'_, L, F, &mut Outbox, &mut StdRng> {
    pub fn asker(&mut self) -> Asker<'_> {
        let Borrows { log, fleet, outbox, random, arrivals, settings } = self;
        Asker { log, fleet, outbox, random, arrivals, settings }
    }
}

impl Director<'_> {
    pub fn decider(&mut self) -> Decider<'_> {
        let Borrows { log, fleet, outbox, random, arrivals, settings } = self;
        Decider { log, fleet, outbox, random, arrivals, settings }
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
}
