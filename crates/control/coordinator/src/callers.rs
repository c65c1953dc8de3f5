//! The workers that have said hello, and are waiting to be let in.
//!
//! A worker that starts before there is a leader asks again after a pause. Until then it is on no
//! roster, so an attach would leave its files out and report success. So an attach is not accepted
//! while there is such a worker. A connection that closes does not show that its worker has gone,
//! since a worker hangs up on a late reply and calls again.
//!
//! One that has another cluster's disk is never let in, and `status` names it.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use lazyjoin_model::{Address, ClusterId, Url, Work};
use lazyjoin_protocol::client::{Refusal, Request};
use lazyjoin_protocol::session::Hello;

use crate::Node;

/// A worker that never joined cannot be retired, so it is waited for only this long after a hello.
const WAITED_FOR: Duration = Duration::from_secs(60);

/// The last hello of each worker, and when it came.
#[derive(Default)]
pub(crate) struct Callers(Mutex<BTreeMap<Address, (Hello, Instant)>>);

impl Callers {
    fn recent(&self) -> MutexGuard<'_, BTreeMap<Address, (Hello, Instant)>> {
        let mut callers = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        callers.retain(|_, (_, called_at)| called_at.elapsed() < WAITED_FOR);
        callers
    }
}

impl Node {
    /// Every caller is noted, since this coordinator's roster may be behind.
    pub(crate) fn note_caller(&self, hello: &Hello) {
        let address = &hello.address;
        let last = self.callers.recent().insert(address.clone(), (hello.clone(), Instant::now()));
        let is_first = last.is_none_or(|it| it.0.incarnation != hello.incarnation);
        if is_first && (hello.witnessed_position.is_none() || self.is_newcomer(hello)) {
            tracing::info!(worker = %address, "a new worker asks to join");
        }
    }

    /// The worker has been told that it can never join.
    pub(crate) fn forget_caller(&self, address: &Address) {
        self.callers.recent().remove(address);
    }

    /// Has the client ask again if the request is an attach that would miss a waiting worker.
    pub(crate) fn refusal_for_newcomers(&self, request: &Request) -> Option<Refusal> {
        let (Request::Submit(job) | Request::SubmitForGood(job)) = request else { return None };
        let Work::Attach { folder, options } = &job.work else { return None };
        let lists_inputs = !Url::is_meant_by(folder) && !options.is_listed_by_client;
        if !lists_inputs || options.allows_absent || self.term.borrow().is_none() {
            return None;
        }
        let callers = Vec::from_iter(self.callers.recent().values().map(|it| it.0.clone()));
        let worker =
            callers.into_iter().find(|it| !it.site.is_ephemeral() && self.is_newcomer(it))?.address;
        Some(Refusal::NotReady(format!(
            "the worker {worker} has started and has not yet joined, so its files would be left out"
        )))
    }

    /// The callers that the log has as [strays](lazyjoin_catalog::Catalog::strays), with their clusters.
    pub(crate) fn strays(&self) -> Vec<(Address, ClusterId)> {
        let logged = self.quorum.read(|replica| replica.0.strays().to_vec());
        let callers = self.callers.recent();
        let calling = logged.into_iter().filter(|(worker, position)| {
            callers.get(worker).is_some_and(|it| it.0.witnessed_position == Some(*position))
        });
        calling.map(|(worker, position)| (worker, position.cluster)).collect()
    }

    fn is_newcomer(&self, hello: &Hello) -> bool {
        let clusters = hello.witnessed_position.map(|it| it.cluster).zip(self.quorum.cluster());
        if clusters.is_some_and(|(its, own)| its != own) {
            return false;
        }
        self.quorum.read(|replica| {
            let roster = replica.0.roster();
            roster.find(&hello.address).is_none() && !hello.is_retired_from(roster)
        })
    }
}
