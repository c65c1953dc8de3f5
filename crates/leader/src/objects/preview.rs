//! A dry run's look at the table in S3 that its join would make. It is the errand that vets a real
//! join, so the two refuse the same things.

use std::time::Duration;

use lazyjoin_model::{Failure, JobId, JobRequest, Url, WorkerId};
use lazyjoin_protocol::objects::Errand;
use lazyjoin_protocol::session::Answer;
use rand::Rng;

use super::courier::Courier;
use super::inspection::judge;
use crate::outbox::Topic;
use crate::{Cluster, Ticket};

/// It must end before the client asks again, whatever the patience.
const TIME_MAX: Duration = Duration::from_secs(7);

pub(crate) struct Preview {
    ticket: Ticket,
    table: Url,
    replace: bool,
    /// It only names the scrap with which the worker tries its right to write.
    job: JobId,
    until: Duration,
    courier: Courier,
    pub verdict: Option<Result<(), Failure>>,
}

impl Preview {
    /// There is none unless the result goes to S3.
    pub fn of(request: &JobRequest, ticket: Ticket, cluster: &mut Cluster) -> Option<Preview> {
        Some(Preview {
            ticket,
            table: request.destination()?,
            replace: request.replace,
            job: JobId(cluster.random.random()),
            until: cluster.fleet.now() + TIME_MAX,
            courier: Courier::default(),
            verdict: None,
        })
    }

    /// Returns whether there is a verdict.
    pub fn advance(&mut self, cluster: &mut Cluster) -> bool {
        if self.verdict.is_none() && cluster.fleet.now() >= self.until {
            let obstacles = vec![self.courier.obstacle(&self.table, cluster)];
            let patience_seconds = TIME_MAX.as_secs();
            self.verdict = Some(Err(Failure::Stuck { patience_seconds, obstacles }));
        } else if self.verdict.is_none() {
            let errand = |_: &Cluster| Errand::Inspect { job: self.job, table: self.table.clone() };
            self.courier.send(Topic::Preview(self.ticket), cluster, errand);
        }
        self.verdict.is_some()
    }

    pub fn answer(&mut self, worker: WorkerId, answer: Answer, cluster: &Cluster) {
        let finding = self.courier.receive(worker, answer, &self.table, cluster);
        let verdict = finding.and_then(|finding| judge(finding, &self.table, self.replace));
        self.verdict = self.verdict.take().or(verdict.map(|found| found.map(drop)).transpose());
    }
}
