//! Decides whether a process that says hello may have the address that it advertises.
//!
//! A new process at a known address is usually a restart, but it may be a second worker with the
//! same `--advertise`. While the address has a live session, the new process is a *rival*: it is
//! told to ask again, and the present owner is pinged. An answer proves that both ran at once, and
//! the rival is refused. If the session ends or falls silent instead, the rival takes over. So no
//! restart is ever refused, but an old process that wakes after it was replaced is.

use std::collections::BTreeMap;

use lazyjoin_catalog::WorkerCommand;
use lazyjoin_model::{Incarnation, InputChange, WorkerId};
use lazyjoin_protocol::session::{Hello, HelloReply, Question};

use crate::cluster::log::Log;
use crate::cluster::outbox::Topic;
use crate::cluster::views::{Asker, Proposer};

/// A supervisor may restart a refused worker without end, so the list of rivals is cleared at this
/// length. A rival that was forgotten is simply checked again.
const RIVALS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Addresses {
    owners: BTreeMap<WorkerId, Owner>,
}

/// The process that has an address, for as long as its session lasts.
#[derive(Default)]
struct Owner {
    input_path: Option<String>,
    rivals: BTreeMap<Incarnation, Rival>,
}

struct Rival {
    input_path: Option<String>,
    is_refused: bool,
}

impl Addresses {
    /// Returns the reply to a process whose address is, or may be, in use by another.
    pub fn check(&mut self, hello: &Hello, cluster: &mut Asker) -> Option<HelloReply> {
        let roster = cluster.catalog().roster();
        let worker = roster.find(&hello.address)?;
        if roster[worker].incarnation == hello.incarnation || !cluster.fleet.is_live(worker) {
            return None;
        }
        let rivals = &mut self.owners.entry(worker).or_default().rivals;
        match rivals.get(&hello.incarnation) {
            Some(rival) if rival.is_refused => return Some(HelloReply::AddressInUse),
            Some(_) => {}
            None => {
                if rivals.len() == RIVALS_MAX {
                    rivals.clear();
                }
                let rival = Rival { input_path: hello.input_path.clone(), is_refused: false };
                rivals.insert(hello.incarnation, rival);
                cluster.outbox.ask(worker, Question::Ping, Topic::Rival(hello.incarnation));
            }
        }
        Some(HelloReply::NotLeader { leader: None })
    }

    /// Gives the address to the worker that was just welcomed. If its `--input` was on record as
    /// refused, attaches need no longer worry about it.
    pub fn assign(&mut self, worker: WorkerId, input_path: Option<String>, log: &mut Log) {
        let refused = log.catalog().inputs().refused();
        if let Some(path) = input_path.clone().filter(|path| refused.contains_key(path)) {
            log.must_apply(WorkerCommand::Input(InputChange::Resolved { path }));
        }
        self.owners.insert(worker, Owner { input_path, rivals: BTreeMap::new() });
    }

    pub fn release(&mut self, worker: WorkerId) {
        self.owners.remove(&worker);
    }

    /// The owner has answered a ping that was sent after this rival's hello. The rival's `--input`
    /// is logged as refused, so that no attach silently leaves out its files.
    pub fn refuse_rival(
        &mut self,
        worker: WorkerId,
        incarnation: Incarnation,
        cluster: &mut Proposer,
    ) {
        let owner = self.owners.get_mut(&worker);
        let Some(rival) = owner.and_then(|it| it.rivals.get_mut(&incarnation)) else { return };
        rival.is_refused = true;
        let (path, address) = (rival.input_path.clone(), cluster.address(worker));
        tracing::warn!(%address, "two workers advertise one address, so the later is refused");
        let is_unseen = |path: &String| {
            self.owners.values().all(|it| it.input_path.as_ref() != Some(path))
                && !cluster.catalog().inputs().refused().contains_key(path)
        };
        if let Some(path) = path.filter(is_unseen) {
            cluster.log.must_apply(WorkerCommand::Input(InputChange::Refused { path, address }));
        }
    }
}
