//! A dry run's check of the table in object storage that its join would write. It makes the same
//! request as a real join's preflight check, so the two refuse the same things.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{Failure, JobId, JobRequest, Plan, Table, WorkerId};
use lazyjoin_protocol::objects::{Base, StorageRequest, StorageResponse, TableWrite};
use lazyjoin_protocol::session::Answer;
use rand::Rng;

use super::hedged_request::HedgedRequest;
use super::inspection::table_write;
use crate::cluster::outbox::{Inquiry, Topic};
use crate::cluster::views::{Asker, Observer};
use crate::interface::Ticket;

/// The check must end before the client asks again, whatever the stall timeout.
const TIME_MAX: Duration = Duration::from_secs(7);

pub(crate) struct Preview {
    ticket: Ticket,
    write: Arc<TableWrite>,
    until: Duration,
    request: HedgedRequest,
    outcome: Option<Result<StorageResponse, Failure>>,
}

impl Preview {
    /// For a join into object storage. Any plan of it will do, even one made before its samples.
    pub fn new(
        request: &JobRequest,
        plan: Plan,
        other_inputs: &[&Table],
        ticket: Ticket,
        cluster: &mut Asker,
    ) -> Preview {
        let tables = cluster.catalog().tables();
        // An earlier stage's result has no files yet.
        let inputs =
            plan.inputs.map(|&it| (tables.table(it).map(Table::digest).unwrap_or_default(), it));
        // The made-up id names the test object with which the worker tries its right to write.
        let write = table_write(
            JobId(cluster.random.random()),
            request,
            &plan.result,
            inputs,
            other_inputs,
            cluster.catalog(),
        );
        let write = Arc::new(TableWrite { is_dry_run: true, ..Arc::unwrap_or_clone(write) });
        let (until, request) = (cluster.fleet.now() + TIME_MAX, HedgedRequest::default());
        Preview { ticket, write, until, request, outcome: None }
    }

    /// Returns whether the check has ended.
    pub fn advance(&mut self, cluster: &mut Asker) -> bool {
        if self.outcome.is_none() && cluster.fleet.now() >= self.until {
            let obstacles = vec![self.request.obstacle(&self.write.table, cluster.observer())];
            let stall_timeout_seconds = TIME_MAX.as_secs();
            self.outcome = Some(Err(Failure::Stuck { stall_timeout_seconds, obstacles }));
        } else if self.outcome.is_none() {
            let topic = Topic::Submission(self.ticket, Inquiry::Preview);
            self.request.send(topic, cluster, |_| StorageRequest::Prepare(self.write.clone()));
        }
        self.outcome.is_some()
    }

    pub fn answer(&mut self, worker: WorkerId, answer: Answer, cluster: Observer) {
        let response = self.request.receive(worker, answer, &self.write.table, cluster);
        self.outcome = self.outcome.take().or(response.transpose());
    }

    /// Whether the result could be published, and the base if it is a refresh. The check must have ended.
    pub fn verdict(&self) -> Result<Option<&Base>, Failure> {
        match self.outcome.as_ref().expect("the check has ended") {
            Ok(StorageResponse::PreparedRefresh(_, base)) => Ok(Some(base)),
            Ok(_) => Ok(None),
            Err(failure) => Err(failure.clone()),
        }
    }
}
