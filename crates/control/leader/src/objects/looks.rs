//! Looks in a Delta or Iceberg table before a client is told that its job has failed. The same job may have
//! committed on a restored copy of this cluster, on another cluster, or with none.
//!
//! Unlike the [search](super::searches) for a repeat, a look that gets no answer lets the failure be told,
//! since a job must be able to fail while its store is down. The reply then says that it is unchecked.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::Job;
use lazyjoin_model::{Failure, JobId, Outcome, WorkerId};
use lazyjoin_protocol::objects::{ForgottenWrite, StorageRequest};
use lazyjoin_protocol::session::Answer;

use super::cleanup::write_of;
use super::hedged_request::HedgedRequest;
use super::searches::{correct, other_run};
use crate::cluster::outbox::Topic;
use crate::cluster::views::{Asker, Observer, Proposer};

/// A look stops when no client has waited for it for this long.
const UNWANTED_AFTER: Duration = Duration::from_secs(2);

/// The clients that ask about one job at the same time share a look.
#[derive(Default)]
pub(crate) struct Looks(BTreeMap<JobId, Look>);

/// Whether a reply may call a job's failure final, as far as its table goes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Check {
    /// The table has answered, or need not be asked.
    Passed,
    Missed,
}

struct Look {
    write: ForgottenWrite,
    /// It is `None` once the table has answered.
    request: Option<HedgedRequest>,
    check: Check,
    began_at: Duration,
    wanted_at: Duration,
    /// A client has stopped waiting for it, so a later one gets another.
    is_spent: bool,
}

impl Looks {
    /// How long a failure is held back for a table that does not answer.
    pub const TIME_MAX: Duration = Duration::from_secs(10);

    /// Asks a worker if that is due. Returns `None` until a client that waits no longer than `patience` may
    /// be told of the job.
    pub fn advance(
        &mut self,
        name: &str,
        patience: Duration,
        cluster: &mut Asker,
    ) -> Option<Check> {
        let Some(job) = failed_in_table(name, cluster.observer()) else {
            return Some(Check::Passed);
        };
        if cluster.fleet.live().next().is_none() && !cluster.observer().expects_workers() {
            return Some(Check::Missed);
        }
        let (now, topic) = (cluster.fleet.now(), Topic::Look(job.id));
        let look = self.0.entry(job.id).or_insert_with(|| Look::new(job, now));
        look.wanted_at = now;
        if let Some(request) = &mut look.request {
            request.send(topic, cluster, |_| StorageRequest::FindCommit(look.write.clone().into()));
        }
        let waited = now - look.began_at;
        look.is_spent = look.request.is_none() || waited >= Looks::TIME_MAX;
        (look.is_spent || waited >= patience).then_some(look.check)
    }

    pub fn answer(&mut self, job: JobId, worker: WorkerId, answer: Answer, cluster: &mut Proposer) {
        let Some(Look { write, request, check, .. }) = self.0.get_mut(&job) else { return };
        let receive = |it: &mut HedgedRequest| {
            it.receive(worker, answer, &write.table, cluster.observer()).transpose()
        };
        if let Some(response) = request.as_mut().and_then(receive) {
            *request = None;
            if matches!(response, Ok(_) | Err(Failure::JobNameTaken(_))) {
                *check = Check::Passed;
            }
            correct(write, &response, cluster);
        }
    }

    /// Call it after [`Looks::advance`] has been called for every client that waits.
    pub fn stop_unwanted(&mut self, cluster: &mut Asker) {
        let now = cluster.fleet.now();
        let is_over = |_: &_, it: &mut Look| it.is_spent || now > it.wanted_at + UNWANTED_AFTER;
        for (job, _) in self.0.extract_if(.., is_over) {
            cluster.outbox.cancel_questions(|topic| *topic == Topic::Look(job));
        }
    }
}

impl Look {
    fn new(job: &Job, now: Duration) -> Look {
        let write = job.request.destination().and_then(|table| write_of(job, table));
        let stand_in = Some(other_run(job, &job.request));
        Look {
            write: ForgottenWrite { stand_in, ..write.expect("it writes a log") },
            request: Some(HedgedRequest::default()),
            check: Check::Missed,
            began_at: now,
            wanted_at: now,
            is_spent: false,
        }
    }
}

/// The job, if it would be shown as failed, and there is a table to ask.
/// A join with no cluster has no copy, and nobody asks about it later.
fn failed_in_table<'a>(name: &str, cluster: Observer<'a>) -> Option<&'a Job> {
    let (job, Some(Outcome::Failed(failure))) = cluster.log.catalog().jobs().named(name)? else {
        return None;
    };
    let has_table = job.request.writes_log() && !cluster.settings.one_copy;
    (has_table && !failure.leaves_name_open()).then_some(job)
}
