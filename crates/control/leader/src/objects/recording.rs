//! The end of a refresh that finds its Delta or Iceberg table right as it is. It makes no commit, so a name
//! that a user has chosen is first recorded beside the table.

use lazyjoin_catalog::{Catalog, StageCommand};
use lazyjoin_model::{Commit, JobId, Summary, WorkerId};
use lazyjoin_protocol::objects::{StorageRequest, UnchangedRefresh};
use lazyjoin_protocol::session::Answer;

use super::hedged_request::HedgedRequest;
use super::inspection::running_write;
use crate::cluster::log::Log;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Decider, Proposer};
use crate::progress::stall_timer::StallTimer;

pub(crate) struct Recording {
    refresh: Box<UnchangedRefresh>,
    summary: Box<Summary>,
    pub timer: StallTimer,
    request: HedgedRequest,
}

impl Recording {
    /// Ends the job at once if there is nothing to record.
    pub fn begin(
        job: JobId,
        summary: Box<Summary>,
        timer: StallTimer,
        log: &mut Log,
    ) -> Option<Recording> {
        let Some(refresh) = to_record(job, log.catalog()) else {
            leave_unchanged(job, summary, log);
            return None;
        };
        Some(Recording { refresh, summary, timer, request: HedgedRequest::default() })
    }

    pub fn review(&mut self, cluster: &mut Decider) {
        let write = &self.refresh.write;
        if self.timer.has_expired(cluster.fleet.now()) {
            let obstacle = self.request.obstacle(&write.table, cluster.observer());
            return self.timer.give_up(vec![obstacle], &mut cluster.proposer());
        }
        let record = |_: &_| StorageRequest::RecordUnchanged(self.refresh.clone());
        self.request.send(Topic::Job(write.job, Subject::Record), &mut cluster.asker(), record);
    }

    pub fn answer(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Proposer) {
        let write = &self.refresh.write;
        match self.request.receive(worker, answer, &write.table, cluster.observer()) {
            _ if cluster.catalog().jobs().running(write.job).is_none() => {}
            Ok(Some(_)) => leave_unchanged(write.job, self.summary.clone(), cluster.log),
            Ok(None) => {}
            Err(failure) => cluster.log.fail(write.job, failure),
        }
    }
}

/// `None` if nobody chose the job's name, or if it is about to fail a check.
fn to_record(id: JobId, catalog: &Catalog) -> Option<Box<UnchangedRefresh>> {
    let job = catalog.jobs().running(id).filter(|it| !it.request.is_name_generated)?;
    let (base, _) = catalog.base_of(id)?.ok()?;
    let rows = base.record.as_ref()?.parts().map(|it| it.live.rows).sum();
    job.request.checks().check_rows(rows).ok()?;
    let (origin, files, bytes) =
        (base.table.origin?, base.table.files.len() as u64, base.table.bytes());
    Some(Box::new(UnchangedRefresh {
        write: running_write(id, catalog),
        folder: catalog.jobs().writing(id)?.output.folder.clone(),
        table: origin.table,
        author: job.refresh.as_ref()?.base_author?,
        commit: Commit { version: origin.version, files, rows, bytes, ..Commit::default() },
    }))
}

fn leave_unchanged(job: JobId, summary: Box<Summary>, log: &mut Log) {
    let confirmations = Some(Default::default());
    log.conclude(job, StageCommand::LeaveUnchanged { job, summary, confirmations });
}
