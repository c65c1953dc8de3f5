//! Deletes the objects that ended jobs have left in object storage, once nothing can undo the end
//! of those jobs.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::{Catalog, Job, ObjectCommand, Past};
use lazyjoin_model::{FileLists, JobId, OrphanObjects, Url, WorkerId};
use lazyjoin_protocol::objects::{ForgottenWrite, StorageRequest};
use lazyjoin_protocol::session::Answer;

use super::hedged_request::HedgedRequest;
use crate::cluster::outbox::Topic;
use crate::cluster::views::{Decider, Proposer};

/// Time for the workers to stop an ended job's uploads, which would otherwise be overlooked.
const DELAY: Duration = Duration::from_secs(2);
/// No reader sees orphans, so deleting them is given up after this long.
const TRYING_MAX: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct OrphanCleanup {
    deletions: BTreeMap<JobId, Deletion>,
}

struct Deletion {
    /// The log must be witnessed up to this sequence first.
    sequence: u64,
    due_at: Duration,
    request: HedgedRequest,
}

impl OrphanCleanup {
    pub fn review(&mut self, cluster: &mut Decider) {
        let jobs: Vec<_> = cluster.catalog().orphans().iter().map(|it| it.job).collect();
        self.deletions.retain(|job, _| jobs.contains(job));
        let (now, sequence) = (cluster.fleet.now(), cluster.log.to_witness());
        for job in jobs {
            let fresh =
                || Deletion { sequence, due_at: now + DELAY, request: HedgedRequest::default() };
            let deletion = self.deletions.entry(job).or_insert_with(fresh);
            if now > deletion.due_at + TRYING_MAX {
                cluster.log.must_apply(ObjectCommand::OrphansDeleted(job));
            } else if now >= deletion.due_at && cluster.log.is_witnessed(deletion.sequence) {
                deletion.request.send(Topic::DeleteOrphans(job), &mut cluster.asker(), |catalog| {
                    let orphans = catalog.orphans().iter().find(|it| it.job == job);
                    request_for(orphans.expect("it was just listed"), catalog)
                });
            }
        }
    }

    pub fn answer(&mut self, worker: WorkerId, job: JobId, answer: Answer, cluster: &mut Proposer) {
        let orphans = cluster.catalog().orphans().iter().find(|it| it.job == job);
        let Some((orphans, deletion)) = orphans.zip(self.deletions.get_mut(&job)) else { return };
        if deletion.request.receive(worker, answer, &orphans.folder, cluster.observer()) != Ok(None)
        {
            cluster.log.must_apply(ObjectCommand::OrphansDeleted(job));
        }
    }
}

/// The catalog cannot say which files a job from an earlier epoch has published, but its table can.
fn request_for(orphans: &OrphanObjects, catalog: &Catalog) -> StorageRequest {
    let job = catalog.jobs().ended(orphans.job).map(|it| &it.job);
    match job.and_then(|it| Some((it.past, forgotten_write(it, orphans.folder.clone())?))) {
        Some((Past::Known, write)) => {
            StorageRequest::DeleteOrphans(orphans.clone(), Some(write.into()))
        }
        Some((_, write)) => StorageRequest::DeleteUnnamed(write.into()),
        // The job has left the history, so its table cannot be asked whether a restored copy of this
        // cluster has committed it. With lists and no digest, only the staged files go.
        None if job.is_none() && orphans.published.is_none() => {
            let published = Some(FileLists { run: 0, count: 0 });
            let staged = OrphanObjects { published, files_digest: None, ..orphans.clone() };
            StorageRequest::DeleteOrphans(staged, None)
        }
        None => StorageRequest::DeleteOrphans(orphans.clone(), None),
    }
}

/// `None` unless the job writes a table that has a log to ask.
pub(super) fn forgotten_write(job: &Job, folder: Url) -> Option<ForgottenWrite> {
    write_of(job, folder).filter(|_| job.request.writes_log())
}

/// `None` unless the job writes to a store.
pub(super) fn write_of(job: &Job, folder: Url) -> Option<ForgottenWrite> {
    let (job_name, format) = (job.request.name.clone(), job.request.write.format.clone());
    let (table, reported_version) = (job.request.destination()?, None);
    Some(ForgottenWrite {
        job: job.id,
        job_name,
        table,
        format,
        folder,
        reported_version,
        stand_in: None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_job_that_has_left_the_history_keeps_its_data_files() {
        let folder = Url::parse("s3://lake/t").unwrap();
        let failed = OrphanObjects {
            job: JobId(1),
            folder,
            published: None,
            files_digest: Some(0),
            is_committed: false,
        };
        let StorageRequest::DeleteOrphans(asked, _) = request_for(&failed, &Catalog::default())
        else {
            panic!("its staged files stay");
        };
        assert!(asked.published.is_some() && asked.files_digest.is_none());
    }
}
