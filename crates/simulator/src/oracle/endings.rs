//! Whether a job that fails had a reason to.

use lazyjoin_catalog::Job;
use lazyjoin_model::{Failure, Location, Redundancy, TableFile, Work};
use lazyjoin_protocol::client::Request;

use super::Promise;
use super::liveness::UNLOGGED_PROGRESS_MAX;
use crate::host::{Host, address};
use crate::scenario::AMPLE_PATIENCE;
use crate::world::World;

impl World {
    pub(super) fn judge_failure(&mut self, job: &Job, failure: &Failure) {
        let (facts, name) = (&self.stage.facts, &job.request.name);
        let is_true = match (failure, &job.request.work) {
            (Failure::Cancelled, _) => {
                facts.requests.iter().any(|(request, _)| *request == Request::Cancel(name.clone()))
            }
            (Failure::TableExists(table), _) => {
                !job.request.replace && self.quorum.catalog.tables().named(table).is_some()
            }
            (Failure::Mismatch(_), _) => facts.corruptions.get(&job.id) >= Some(&2),
            (Failure::FileChanged { file, .. }, Work::Join(_)) => {
                let location = Location::Input(file.clone());
                let mut files = self.input_files(job).filter(|it| it.location == location);
                files.any(|it| !self.hosts.iter().any(|host| self.can_supply(host, it)))
            }
            (Failure::Stuck { obstacles, .. }, Work::Join(_)) => {
                let is_named = |text: &String| text.contains(":7000") || text.contains('`');
                let is_hasty = job.request.patience < AMPLE_PATIENCE && facts.has_seen_faults;
                obstacles.iter().any(is_named) && (is_hasty || !self.survives_enough(job))
            }
            (Failure::UploadLost, Work::Load) => {
                let mut uploaded = facts.written.keys().filter(|id| id.job == job.id);
                let has =
                    |host: &Host, id| host.gear.disk.store.get(id).is_some_and(|it| !it.is_damaged);
                uploaded.any(|id| !self.hosts.iter().any(|host| has(host, id)))
            }
            (Failure::Stuck { .. }, Work::Load) if facts.abandoned.contains(&job.id) => true,
            // These two have no second way to get at their files.
            (Failure::Stuck { .. }, Work::Load)
            | (
                Failure::Stuck { .. } | Failure::BadFile { .. } | Failure::NoFiles(_),
                Work::Attach { .. },
            ) => facts.has_seen_faults,
            _ => false,
        };
        if facts.unlogged_for(self.stage.now) > job.request.patience + UNLOGGED_PROGRESS_MAX {
            self.stage.count("path: work that was never logged put off a failure".into());
        }
        if !is_true {
            self.stage.violate(Promise::Justified, format!("`{name}` failed: {failure}"));
        }
    }

    pub(super) fn survives_enough(&self, job: &Job) -> bool {
        let healthy = || self.hosts.iter().filter(|host| host.is_healthy());
        self.has_room_for(job.redundancy)
            && self.input_files(job).all(|file| healthy().any(|host| self.can_supply(host, file)))
    }

    pub(super) fn has_room_for(&self, redundancy: Redundancy) -> bool {
        let healthy = self.hosts.iter().filter(|host| host.is_healthy());
        redundancy.is_met(healthy.map(|host| &host.gear.spec.site))
    }

    /// A user's file counts only where the attach found it.
    fn can_supply(&self, host: &Host, file: &TableFile) -> bool {
        let worker = self.quorum.catalog.roster().find(&address(host.gear.spec.number));
        host.gear.disk.has_sound(&file.location, file.facts)
            && (file.location.segment().is_some()
                || worker.is_some_and(|worker| file.holders.contains(&worker)))
    }

    fn input_files(&self, job: &Job) -> impl Iterator<Item = &TableFile> {
        let inputs = job.join.iter().flat_map(|it| [it.plan.inputs.left, it.plan.inputs.right]);
        let versions = inputs.filter_map(|input| self.quorum.catalog.tables().version(input));
        versions.flat_map(|version| &version.table.files).filter(|file| file.facts.rows > 0)
    }
}
