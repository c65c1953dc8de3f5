//! Before a refresh starts, compares the stamps of its attached tables with those that their files in a
//! shared folder have now.
//!
//! A read of a file that has changed fails, but a refresh reads few files, and would call the others unchanged.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{Failure, JobRequest, StoreKind, Url, Work, WorkerId};
use lazyjoin_protocol::client::Refusal;
use lazyjoin_protocol::objects::StorageResponse;
use lazyjoin_protocol::session::Answer;

use super::stamping::Stamping;
use crate::cluster::lingering::Lingering;
use crate::cluster::outbox::{Inquiry, Topic};
use crate::cluster::views::{Asker, Observer};
use crate::interface::Ticket;

pub(crate) type Restampings = Lingering<Restamping>;

pub(crate) struct Restamping {
    attached: BTreeMap<Url, String>,
    stamping: Stamping,
    failure: Option<Failure>,
    advanced_at: Duration,
}

impl Restampings {
    /// Asks the workers whatever is due, and returns the verdict once there is one.
    pub fn advance(
        &mut self,
        request: &JobRequest,
        ticket: Ticket,
        cluster: &mut Asker,
    ) -> Option<Result<(), Refusal>> {
        let now = cluster.fleet.now();
        let (id, restamping) = self.resume(request, ticket, now, || {
            let attached = attached_stamps(request, cluster.catalog());
            let stamping = Stamping::new(attached.keys().cloned().collect());
            Restamping { attached, stamping, failure: None, advanced_at: now }
        })?;
        let topic = |batch| Topic::Submission(id, Inquiry::Stamps(batch));
        let verdict = restamping.verdict(request.stall_timeout, cluster.observer());
        match verdict {
            Some(_) => self.stop(id, cluster.outbox),
            None => restamping.stamping.send(topic, cluster),
        }
        verdict.map(|it| it.map_err(Refusal::from))
    }
}

impl Restamping {
    pub fn answer(&mut self, batch: usize, worker: WorkerId, answer: Answer, cluster: Observer) {
        // Another worker may have been quicker.
        let Some((request, url)) = self.stamping.request(batch) else { return };
        match request.receive(worker, answer, url, cluster) {
            Ok(Some(StorageResponse::Stamped(objects))) => {
                self.advanced_at = cluster.fleet.now();
                self.stamping.take(batch, worker, objects, cluster);
            }
            Ok(_) => {}
            Err(failure) => self.failure = Some(failure),
        }
    }

    fn verdict(&self, stall_timeout: Duration, cluster: Observer) -> Option<Result<(), Failure>> {
        if let Some(failure) = &self.failure {
            return Some(Err(failure.clone()));
        }
        if let Some((request, url)) = self.stamping.awaited() {
            let is_stuck = cluster.fleet.now() - self.advanced_at > stall_timeout;
            return is_stuck.then(|| {
                let obstacles = vec![request.obstacle(url, cluster)];
                Err(Failure::Stuck { stall_timeout_seconds: stall_timeout.as_secs(), obstacles })
            });
        }
        let changed = self.attached.iter().find(|&(url, it)| self.stamping.etag(url) != Some(it));
        Some(changed.map_or(Ok(()), |(url, _)| Err(Failure::ObjectChanged(url.to_string()))))
    }
}

/// A table whose name is a URL was listed for this very job.
fn attached_stamps(request: &JobRequest, catalog: &Catalog) -> BTreeMap<Url, String> {
    let Work::Join(join) = &request.work else { unreachable!("a refresh is a join") };
    let names = join.inputs().filter(|name| !Url::is_meant_by(name));
    let tables = names.filter_map(|it| catalog.tables().input(it, &request.input_versions).ok());
    let objects = tables.flat_map(|table| table.objects());
    let shared = objects.filter(|it| it.is_stamped() && it.url.store() == StoreKind::SharedFolder);
    shared.map(|it| (it.url.clone(), it.etag.clone())).collect()
}
