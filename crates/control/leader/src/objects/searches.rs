//! Looks again for the commit of a job that has ended as unknown, when a client repeats that job.
//!
//! A search commits nothing, and only this very job's commit changes anything. A table that shows none
//! proves nothing, since the write may land yet, so the outcome then stays unknown.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use lazyjoin_catalog::{Catalog, Job, ObjectCommand};
use lazyjoin_model::{JobRequest, Outcome, WorkerId};
use lazyjoin_protocol::objects::{ForgottenWrite, StorageRequest, StorageResponse};
use lazyjoin_protocol::session::Answer;

use super::cleanup::forgotten_write;
use super::hedged_request::HedgedRequest;
use crate::cluster::outbox::Topic;
use crate::submit::Inquiry;
use crate::{Cluster, Ticket};

const SEARCHES_MAX: usize = 64;
/// A search stops when its client has not asked about it for this long.
const UNWANTED_AFTER: Duration = Duration::from_secs(15);
/// A search may take the repeat's stall timeout, or this if that is shorter.
const TIME_MIN: Duration = Duration::from_secs(5);

/// The searches under way, by the ticket of the request that began each. Each submission has its own,
/// so that no repeat is answered from a look that is older than itself.
#[derive(Default)]
pub(crate) struct Searches(BTreeMap<Ticket, Search>);

struct Search {
    write: ForgottenWrite,
    token: Option<NonZeroU64>,
    request: HedgedRequest,
    is_answered: bool,
    began_at: Duration,
    wanted_at: Duration,
}

impl Searches {
    /// Asks a worker if that is due. Returns whether the catalog has all that can be learned for this
    /// request, as it has at once unless the request repeats a job whose outcome is unknown.
    pub fn advance(&mut self, request: &JobRequest, ticket: Ticket, cluster: &mut Cluster) -> bool {
        let job = unknown(&request.name, cluster.catalog()).filter(|it| it.is_repeated_by(request));
        let Some(write) = job.and_then(|it| forgotten_write(it, it.request.destination()?)) else {
            return true;
        };
        let (now, token) = (cluster.fleet.now(), request.token);
        let known = self.0.iter().find(|(_, it)| (it.write.job, it.token) == (write.job, token));
        let id = match known {
            Some((&id, _)) => id,
            None if self.0.len() < SEARCHES_MAX => ticket,
            None => return false,
        };
        let search = self.0.entry(id).or_insert_with(|| {
            let request = HedgedRequest::default();
            Search { write, token, request, is_answered: false, began_at: now, wanted_at: now }
        });
        if search.is_answered || now - search.began_at >= request.stall_timeout.max(TIME_MIN) {
            self.stop(id, cluster);
            return true;
        }
        search.wanted_at = now;
        let find = |_: &_| StorageRequest::FindCommit(search.write.clone().into());
        search.request.send(Topic::Submission(id, Inquiry::Search), cluster, find);
        false
    }

    pub fn answer(&mut self, id: Ticket, worker: WorkerId, answer: Answer, cluster: &mut Cluster) {
        let Some(Search { write, request, is_answered, .. }) = self.0.get_mut(&id) else { return };
        let response = request.receive(worker, answer, &write.table, cluster);
        *is_answered |= response != Ok(None);
        if let Ok(Some(StorageResponse::Committed(commit))) = response
            && unknown(&write.job_name, cluster.catalog()).is_some_and(|it| it.id == write.job)
        {
            cluster.log.must_apply(ObjectCommand::Settle { job: write.job, commit });
            self.stop(id, cluster);
        }
    }

    pub fn stop_unwanted(&mut self, cluster: &mut Cluster) {
        let now = cluster.fleet.now();
        while let Some((&id, _)) = self.0.iter().find(|it| now > it.1.wanted_at + UNWANTED_AFTER) {
            self.stop(id, cluster);
        }
    }

    fn stop(&mut self, id: Ticket, cluster: &mut Cluster) {
        self.0.remove(&id);
        cluster.outbox.cancel_questions(|it| *it == Topic::Submission(id, Inquiry::Search));
    }
}

fn unknown<'a>(name: &str, catalog: &'a Catalog) -> Option<&'a Job> {
    let (job, outcome) = catalog.jobs().named(name)?;
    matches!(outcome, Some(Outcome::Unknown(_))).then_some(job)
}
