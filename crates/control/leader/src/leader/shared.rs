//! Owns the state that the leader's parts share. No part can name this type: each is lent a
//! [view](crate::cluster::views) of it, or single fields.

use lazyjoin_catalog::Catalog;
use lazyjoin_scheduler::Fleet;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::cluster::arrivals::Arrivals;
use crate::cluster::log::Log;
use crate::cluster::outbox::Outbox;
use crate::cluster::views::{Asker, Decider, Director, Observer, Proposer};
use crate::interface::Settings;

pub(super) struct Cluster {
    pub log: Log,
    pub fleet: Fleet,
    pub outbox: Outbox,
    random: StdRng,
    pub arrivals: Arrivals,
    pub settings: Settings,
}

impl Cluster {
    pub fn new(catalog: Catalog, settings: Settings) -> Cluster {
        Cluster {
            arrivals: Arrivals::new(catalog.roster().iter().map(|(worker, _)| worker).collect()),
            log: Log::new(catalog, !settings.one_copy),
            fleet: Fleet::default(),
            outbox: Outbox::default(),
            random: StdRng::seed_from_u64(settings.seed),
            settings,
        }
    }

    pub fn catalog(&self) -> &Catalog {
        self.log.catalog()
    }

    pub fn observer(&self) -> Observer<'_> {
        let Cluster { log, fleet, outbox, arrivals, settings, .. } = self;
        Observer { log, fleet, outbox, random: (), arrivals, settings }
    }

    pub fn proposer(&mut self) -> Proposer<'_> {
        let Cluster { log, fleet, outbox, arrivals, settings, .. } = self;
        Proposer { log, fleet, outbox, random: (), arrivals, settings }
    }

    pub fn asker(&mut self) -> Asker<'_> {
        let Cluster { log, fleet, outbox, random, arrivals, settings } = self;
        Asker { log, fleet, outbox, random, arrivals, settings }
    }

    pub fn decider(&mut self) -> Decider<'_> {
        let Cluster { log, fleet, outbox, random, arrivals, settings } = self;
        Decider { log, fleet, outbox, random, arrivals, settings }
    }

    pub fn director(&mut self) -> Director<'_> {
        let Cluster { log, fleet, outbox, random, arrivals, settings } = self;
        Director { log, fleet, outbox, random, arrivals, settings }
    }
}
