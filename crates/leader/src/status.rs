//! Describes the cluster, its tables and its jobs to clients.

use lazyjoin_catalog::{Job, Version};
use lazyjoin_model::{Direction, Location, Outcome, WorkerId};
use lazyjoin_protocol::client::{JobState, JobStatus, Progress, Status, TableStatus, WorkerStatus};

use crate::Leader;
use crate::active::Active;

impl Leader {
    pub(crate) fn status(&self) -> Status {
        let running = self.cluster.catalog().jobs().all_running().iter();
        let mut short = self.table_statuses();
        short.retain(|table| table.files_short + table.files_unavailable > 0);
        Status {
            cluster: self.settings.cluster,
            leader: self.settings.address.clone(),
            coordinators: Vec::new(),
            workers: self.worker_statuses(),
            jobs: running.map(|job| self.job_status(job, None)).collect(),
            short,
        }
    }

    pub(crate) fn worker_statuses(&self) -> Vec<WorkerStatus> {
        let (fleet, roster) = (&self.cluster.fleet, self.cluster.catalog().roster());
        let statuses = roster.iter().map(|(id, member)| WorkerStatus {
            id,
            address: member.address.clone(),
            site: member.site.clone(),
            state: fleet.state(id),
            is_retiring: !roster.stays(id),
            sends_slowly: fleet.is_slow(id, Direction::Outbound),
            inbound_bytes_per_second: fleet.measured_rate(id, Direction::Inbound),
            outbound_bytes_per_second: fleet.measured_rate(id, Direction::Outbound),
        });
        statuses.collect()
    }

    pub(crate) fn table_statuses(&self) -> Vec<TableStatus> {
        let tables = self.cluster.catalog().tables().all_named();
        tables.map(|(name, version)| self.table_status(name, version)).collect()
    }

    fn table_status(&self, name: &str, version: &Version) -> TableStatus {
        let counts = |&w: &WorkerId| self.cluster.fleet.is_live(w) && self.custody.has_shown(w);
        let (table, roster) = (&version.table, self.cluster.catalog().roster());
        let (mut files_short, mut files_unavailable) = (0, 0);
        for file in table.files.iter().filter(|it| !matches!(it.location, Location::Object(_))) {
            let holders = || file.holders.iter().copied().filter(counts);
            files_unavailable += u64::from(holders().next().is_none());
            files_short +=
                u64::from(version.redundancy.is_some_and(|r| !roster.spreads(r, holders())));
        }
        TableStatus {
            name: name.into(),
            version: table.job,
            rows: table.rows(),
            bytes: table.bytes(),
            files: table.files.len() as u64,
            files_short,
            files_unavailable,
        }
    }

    pub(crate) fn job_status(&self, job: &Job, outcome: Option<&Outcome>) -> JobStatus {
        let state = match (outcome, self.active.get(&job.id)) {
            (Some(outcome), _) => JobState::Ended(outcome.clone()),
            (None, Some(Active::Join(join))) => JobState::Running(join.progress(&self.cluster)),
            (None, Some(Active::Publishing(it))) => JobState::Running(it.progress(&self.cluster)),
            (None, _) => JobState::Running(Progress::default()),
        };
        JobStatus { id: job.id, request: job.request.clone(), redundancy: job.redundancy, state }
    }
}
