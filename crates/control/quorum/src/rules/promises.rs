//! Decides when the witnesses have promised that no earlier epoch will confirm anything more.
//!
//! A report shows only what was confirmed before it. If a coordinator is a standby, and its original
//! runs on, the workers that vouched can go back and confirm a commit there. So the bootstrapper picks
//! the epoch's number first, and counts only the reports that come with its [`Promise`]. As in Paxos,
//! a commit of an earlier epoch then has a witness that either reported it or will never record it.
//!
//! A worker can lose its promise with its disk. The original then takes one more witness, which it cannot
//! find if the other promises are all given. Before that it can, so the bootstrapper collects them twice:
//! a promise of the second round can be lost only after the first is complete.

use lazyjoin_model::{Address, Promise};

use super::{Evidence, WorkerReport, is_vouched_for};

/// One of the two rounds in which a bootstrapper collects promises.
#[derive(Clone, Copy, Debug)]
pub struct Round {
    pub promise: Promise,
    is_last: bool,
}

impl Round {
    pub fn first(promise: Promise) -> Round {
        Round { promise, is_last: false }
    }

    /// The second round, if this is the first and [lacks no promise](missing_promises).
    pub fn next(self, evidence: &Evidence, at: usize) -> Option<Round> {
        let is_due = !self.is_last && missing_promises(evidence, at, Some(self.promise)).is_none();
        let promise = Promise { epoch: self.promise.epoch + 1, ..self.promise };
        is_due.then_some(Round { promise, is_last: true })
    }
}

/// The witnesses that have yet to give `promise`, unless an epoch may be bootstrapped without them from
/// the log of the report with the index `at`, which [`choose_bootstrapper`](super::choose_bootstrapper) has chosen.
pub fn missing_promises(
    evidence: &Evidence,
    at: usize,
    promise: Option<Promise>,
) -> Option<Vec<Address>> {
    let holder = &evidence.reports[at];
    let log = holder.history.as_ref().filter(|log| !evidence.is_only_epoch(log, holder))?;
    // A worker of another cluster refuses every leader of this one.
    let is_bound = |report: &WorkerReport| {
        promise.is_some() && report.promise == promise
            || report.position.is_some_and(|it| it.cluster != log.cluster)
    };
    let report_of = |worker: &Address| {
        let reports = evidence.reports.iter().filter_map(|it| it.workers.get(worker).copied());
        reports.filter(is_bound).max_by_key(|it| it.is_from_memory)
    };
    let members = holder.witnesses.members().into_iter();
    let missing = Vec::from_iter(members.filter(|it| report_of(it).is_none()).cloned());
    let are_enough =
        missing.is_empty() || is_vouched_for(log, &holder.witnesses, &holder.places, report_of);
    (!are_enough).then_some(missing)
}

impl Evidence {
    /// Every promise that a worker has reported.
    pub(crate) fn given_promises(&self) -> impl Iterator<Item = Promise> {
        self.reports.iter().flat_map(|it| it.workers.values()).filter_map(|it| it.promise)
    }

    /// The latest promise that any of these nodes wants. All ask for it, since the workers may reach only some.
    pub(crate) fn wanted_promise(&self) -> Option<Promise> {
        self.reports
            .iter()
            .filter_map(|it| Some(it.wanted?.0))
            .max_by_key(|it| (it.epoch, it.token))
    }

    /// Whether a peer wants a later promise, or a worker can no longer give this one.
    pub(crate) fn outbids(&self, own: Promise) -> bool {
        let mut others = self.given_promises().chain(self.wanted_promise());
        others.any(|it| it != own && it.rules_out(own))
    }
}
