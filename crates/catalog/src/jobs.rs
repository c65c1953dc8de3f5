//! The jobs that are running, and the latest of those that have ended.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use lazyjoin_ledger::Ledger;
use lazyjoin_model::{Failure, Intent, JobId, JobRequest, Outcome, Plan, Redundancy, Summary};
use serde::{Deserialize, Serialize};

const RUNNING_MAX: usize = 64;
/// A `--job-id` is recognised until this many later jobs have ended.
const ENDED_MAX: usize = 10_000;
/// Each worker's share is most of a summary's size, so only this many summaries keep them.
const DETAILED_MAX: usize = 50;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Jobs {
    /// Oldest first.
    running: Vec<Job>,
    /// By name.
    ended: BTreeMap<String, Ended>,
    ended_order: VecDeque<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub request: JobRequest,
    pub redundancy: Redundancy,
    pub join: Option<Join>,
    pub handovers: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Join {
    pub plan: Arc<Plan>,
    pub ledger: Ledger,
    /// Once this is set, neither it nor the ledger changes.
    pub intent: Option<Box<(Intent, Summary)>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ended {
    /// Without its `join`.
    pub job: Job,
    pub outcome: Outcome,
}

impl Jobs {
    pub fn all_running(&self) -> &[Job] {
        &self.running
    }

    pub fn running(&self, id: JobId) -> Option<&Job> {
        self.running.iter().find(|job| job.id == id)
    }

    pub fn join(&self, id: JobId) -> Option<&Join> {
        self.running(id)?.join.as_ref()
    }

    pub fn intent(&self, id: JobId) -> Option<Intent> {
        Some(self.join(id)?.intent.as_ref()?.0)
    }

    /// The job of that name, and its outcome if it has one.
    pub fn named(&self, name: &str) -> Option<(&Job, Option<&Outcome>)> {
        match self.ended.get(name) {
            Some(ended) => Some((&ended.job, Some(&ended.outcome))),
            None => Some((self.running.iter().find(|job| job.request.name == name)?, None)),
        }
    }

    /// Those whose summaries are whole, the latest first.
    pub fn latest_ended(&self) -> impl Iterator<Item = &Ended> {
        self.ended_order.iter().rev().take(DETAILED_MAX).map(|name| &self.ended[name])
    }

    pub(crate) fn join_mut(&mut self, id: JobId) -> Option<&mut Join> {
        self.running.iter_mut().find(|job| job.id == id)?.join.as_mut()
    }

    pub(crate) fn count_handover(&mut self) {
        for job in &mut self.running {
            job.handovers = job.handovers.saturating_add(1);
        }
    }

    pub(crate) fn is_reading(&self, version: JobId) -> bool {
        let mut inputs = self.running.iter().flat_map(|job| &job.join).map(|join| join.plan.inputs);
        inputs.any(|inputs| inputs.left == version || inputs.right == version)
    }

    pub(crate) fn start(
        &mut self,
        id: JobId,
        request: JobRequest,
        redundancy: Redundancy,
        plan: Option<Plan>,
    ) -> Result<(), Failure> {
        if self.named(&request.name).is_some() {
            return Err(Failure::JobNameTaken(request.name));
        }
        if self.running.len() >= RUNNING_MAX {
            return Err(Failure::TooManyJobs(self.running.len()));
        }
        let join = plan.map(|plan| Join {
            ledger: Ledger::new(plan.extent(), redundancy),
            plan: plan.into(),
            intent: None,
        });
        self.running.push(Job { id, request, redundancy, join, handovers: 0 });
        Ok(())
    }

    pub(crate) fn end(&mut self, id: JobId, outcome: Outcome) {
        let at = self.running.iter().position(|job| job.id == id).expect("the job is running");
        let job = Job { join: None, ..self.running.remove(at) };
        self.ended_order.push_back(job.request.name.clone());
        self.ended.insert(job.request.name.clone(), Ended { job, outcome });

        if let Some(name) = self.ended_order.iter().nth_back(DETAILED_MAX)
            && let Some(Ended { outcome: Outcome::Committed(summary), .. }) =
                self.ended.get_mut(name)
        {
            summary.workers = Vec::new();
        }
        if self.ended_order.len() > ENDED_MAX
            && let Some(name) = self.ended_order.pop_front()
        {
            self.ended.remove(&name);
        }
    }
}
