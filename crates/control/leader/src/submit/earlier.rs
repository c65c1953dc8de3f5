//! Plans each stage of a query once all that it reads is there, as a submitted join is planned. So it
//! goes by the real sizes and keys of its inputs. Nothing here outlasts the term: the catalog says
//! which stages are due.

use std::collections::BTreeMap;
use std::sync::Arc;

use lazyjoin_catalog::{Catalog, Job, StageCommand, StageOf};
use lazyjoin_model::{JobId, JobRequest, JoinRequest, Work};
use lazyjoin_refresh::Purpose;
use rand::Rng;

use super::analysis::Analysis;
use super::planning::Planning;
use crate::cluster::views::Decider;
use crate::interface::Ticket;
use crate::jobs::{Jobs, Runner};
use crate::objects::prepare_stage;

/// Of one query. The cluster runs no more large joins at once than this.
const STAGES_AT_ONCE: usize = 4;

/// By their parents and their positions.
#[derive(Default)]
pub(super) struct StagePlans(BTreeMap<(JobId, u32), (Arc<JobRequest>, Planning)>);

impl StagePlans {
    pub fn planning(&mut self, ticket: Ticket) -> Option<&mut Planning> {
        self.0.values_mut().map(|(_, planning)| planning).find(|it| it.ticket == ticket)
    }

    pub fn next_analysis(&mut self, catalog: &Catalog) -> Option<Analysis> {
        let mut due = self.0.values_mut().filter(|(_, planning)| planning.awaits_analysis());
        due.find_map(|(request, planning)| planning.start_analysis(join_of(request), catalog))
    }

    /// Starts the stages whose plans can be made, and fails the queries of which one has failed.
    pub fn review(&mut self, jobs: &mut Jobs, cluster: &mut Decider) {
        let is_staging =
            |job: &&Job| job.awaits_earlier() && matches!(jobs.get(job.id), Some(Runner::Staging));
        let (mut due, mut failed) = (Vec::new(), Vec::new());
        for job in cluster.catalog().jobs().submitted().filter(is_staging) {
            match &job.stages.failure {
                Some((_, failure)) => failed.push((job.id, failure.clone())),
                None => due.extend(due_stages(job, cluster.catalog()).map(|at| (job.id, at))),
            }
        }
        failed.into_iter().for_each(|(job, failure)| cluster.log.fail(job, *failure));
        for (_, (_, planning)) in self.0.extract_if(.., |stage, _| !due.contains(stage)) {
            planning.cancel_questions(cluster.outbox);
        }
        // Stages are planned for the workers that are there.
        if !due.is_empty() && (!cluster.is_awaiting_workers() || cluster.arrivals.has_ended()) {
            due.into_iter().for_each(|(parent, at)| self.advance(parent, at, jobs, cluster));
        }
    }

    fn advance(&mut self, parent: JobId, at: u32, jobs: &mut Jobs, cluster: &mut Decider) {
        let Some(job) = cluster.log.catalog().jobs().running(parent) else { return };
        let purpose = Purpose::Earlier(at);
        let is_last = job.earlier.iter().all(|it| it.last() == at) && !job.request.is_edit();
        let (request, planning) = self.0.entry((parent, at)).or_insert_with(|| {
            let (request, (ticket, seed)) = (job.request_for(purpose), cluster.random.random());
            let planning = Planning::new(Ticket(ticket), seed, &request, cluster.log.catalog());
            (request, planning.within(parent))
        });
        if !planning.advance(join_of(request), &mut cluster.asker()) {
            return;
        }
        match planning.plan(join_of(request), cluster.observer()).map(|it| Box::new(it.plan)) {
            Err(failure) => cluster.log.fail(parent, failure),
            Ok(plan) if is_last => {
                cluster.log.conclude(parent, StageCommand::PlanLast { job: parent, plan });
                jobs.add(parent, cluster.catalog());
            }
            Ok(plan) => {
                let (job, of) = (JobId(cluster.random.random()), StageOf { parent, purpose });
                let views = Vec::new();
                cluster.log.conclude(parent, StageCommand::StartStage { job, of, plan, views });
                prepare_stage(job, cluster.log);
                jobs.add(job, cluster.catalog());
            }
        }
        planning.cancel_questions(cluster.outbox);
        self.0.remove(&(parent, at));
    }
}

fn due_stages(job: &Job, catalog: &Catalog) -> impl Iterator<Item = u32> {
    let running = catalog.jobs().stages_of(job.id).flat_map(|it| it.stage);
    let running = Vec::from_iter(running.map(|of| of.purpose));
    let room = STAGES_AT_ONCE.saturating_sub(running.len());
    let ready = job.earlier.iter().flat_map(|earlier| earlier.ready());
    ready.filter(move |&at| !running.contains(&Purpose::Earlier(at))).take(room)
}

fn join_of(request: &JobRequest) -> &JoinRequest {
    let Work::Join(join) = &request.work else { unreachable!("a stage is a join") };
    join
}
