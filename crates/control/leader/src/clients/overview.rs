//! Describes running and past jobs, for the web page and for `lazyjoin jobs`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lazyjoin_catalog::Job;
use lazyjoin_history::JobHistory;
use lazyjoin_model::{Build, Failure, Outcome, Work, WorkerId};
use lazyjoin_protocol::client::{LISTED_JOBS_MAX, ListedJob, ListedState, Phase};
use lazyjoin_protocol::overview::{JoinDetails, JoinState, JoinSummary, Overview};

use super::status::worker_statuses;
use super::times;
use crate::cluster::views::Observer;
use crate::jobs::Jobs;

/// Reads the catalog for joins that have ended, and the leader's own state for those that run.
pub(crate) struct Reporter<'a> {
    pub jobs: &'a Jobs,
    pub builds: &'a BTreeMap<WorkerId, Build>,
    pub cluster: Observer<'a>,
}

impl Reporter<'_> {
    /// Lists the joins, with the details of the one called `name`. Without a name, the details are
    /// those of a late join if there is one, and otherwise of the first.
    pub fn overview(&self, name: Option<String>) -> Result<Overview, Failure> {
        let catalog = self.cluster.catalog();
        let running = catalog.jobs().submitted();
        let running = running.filter_map(|job| self.summary(job, None, self.history(job)));
        let ended = catalog.history_store().iter().filter_map(|stored| {
            let (job, outcome) =
                catalog.jobs().named(&stored.name).filter(|(job, _)| job.id == stored.job)?;
            self.summary(job, Some(outcome?), Some(&stored.history))
        });
        let mut ended = Vec::from_iter(ended);
        ended.sort_by_key(|join| Reverse(join.started_at));
        let joins = Vec::from_iter(running.chain(ended));

        let foremost = joins.iter().find(|join| join.is_late).or(joins.first());
        let name = name.or_else(|| Some(foremost?.name.clone()));
        let named = name.map(|name| catalog.jobs().named(&name).ok_or(Failure::NoSuchJob(name)));
        Ok(Overview {
            now: self.cluster.timestamp(),
            leader: self.cluster.settings.address.clone(),
            workers: worker_statuses(self.builds, self.cluster),
            details: named.transpose()?.and_then(|(job, outcome)| self.details(job, outcome)),
            joins,
        })
    }

    /// Lists jobs of every kind: the running ones, and then the ended ones, each the latest first.
    pub fn list(&self, count: u32) -> Vec<ListedJob> {
        let jobs = self.cluster.catalog().jobs();
        let running = jobs.submitted().rev().map(|job| (job, None));
        let ended = jobs.all_ended().map(|ended| (&ended.job, Some(&ended.outcome)));
        let listed = |(job, outcome): (&Job, Option<&Outcome>)| {
            let history = self.history(job);
            let state = match self.visible(job, outcome) {
                None => ListedState::Running {
                    fraction: history.map_or(0.0, JobHistory::fraction) as f32,
                },
                Some(Outcome::Committed(it)) => {
                    ListedState::Committed { rows: it.rows, bytes: it.bytes }
                }
                Some(Outcome::Unknown(_)) => ListedState::Unknown,
                Some(it) if self.is_open_failure(job, it) => ListedState::Unknown,
                Some(Outcome::Failed(Failure::Cancelled)) => ListedState::Cancelled,
                Some(Outcome::Failed(it)) => ListedState::Failed { error_kind: it.kind().into() },
            };
            ListedJob {
                name: job.request.name.clone(),
                kind: job.request.work.kind().into(),
                into: job.request.into.clone(),
                started_at: history.map(|it| it.started_at),
                state,
            }
        };
        running.chain(ended).take(count.min(LISTED_JOBS_MAX) as usize).map(listed).collect()
    }

    /// Whether the job has failed, and yet its id has committed or may commit.
    fn is_open_failure(&self, job: &Job, outcome: &Outcome) -> bool {
        outcome.leaves_name_open()
            || job.is_table_unasked
            || self.cluster.log.is_failure_unwitnessed(job.id)
    }

    fn details(&self, job: &Job, outcome: Option<&Outcome>) -> Option<JoinDetails> {
        let (history, outcome) = (self.history(job), self.visible(job, outcome));
        let Work::Join(request) = &job.request.work else { return None };
        let ended = job.ended_stages();
        let mut details = JoinDetails {
            summary: self.summary(job, outcome, history)?,
            phase: None,
            obstacles: Vec::new(),
            warnings: Vec::new(),
            job_history: history.map(JobHistory::compact),
            resources: ended.resources,
            statement: request.is_query().then(|| request.query.sql.clone()),
            stages: ended.stages,
        };
        match (
            outcome,
            self.jobs.shown(job.id).and_then(|it| Some((it, self.cluster.view(it.job)?))),
        ) {
            (Some(Outcome::Committed(summary)), _) => {
                (details.warnings, details.resources) =
                    (summary.warnings.clone(), summary.resources.clone());
                details.stages = summary.stages.clone();
                // Stages that run side by side each record only their own.
                details.job_history.iter_mut().for_each(|it| it.traffic = summary.traffic);
            }
            (Some(Outcome::Failed(failure)), _) => details.obstacles = vec![failure.to_string()],
            (Some(Outcome::Unknown(reason)), _) => details.obstacles = vec![reason.clone()],
            (None, Some((join, view))) => {
                let progress = join.schedule.progress(view);
                (details.phase, details.warnings) = (Some(progress.phase), progress.warnings);
                details.resources.add_stage(&join.schedule.resource_use());
                if join.history.recorder.is_stalled() {
                    details.obstacles = join.schedule.obstacles(view);
                }
            }
            (None, None) => {
                let progress = times::progress(job, self.jobs, self.cluster);
                details.phase = Some(progress.phase).filter(|&it| it != Phase::Waiting);
                details.warnings = progress.warnings;
            }
        }
        Some(details)
    }

    fn summary(
        &self,
        job: &Job,
        outcome: Option<&Outcome>,
        history: Option<&JobHistory>,
    ) -> Option<JoinSummary> {
        let Work::Join(request) = &job.request.work else { return None };
        let outcome = self.visible(job, outcome);
        let (state, summary) = match (outcome, self.jobs.shown(job.id)) {
            (Some(Outcome::Committed(summary)), _) => (JoinState::Committed, Some(summary)),
            (Some(it), _) if self.is_open_failure(job, it) => (JoinState::Unknown, None),
            (Some(Outcome::Failed(Failure::Cancelled)), _) => (JoinState::Cancelled, None),
            (Some(Outcome::Failed(_)), _) => (JoinState::Failed, None),
            (Some(Outcome::Unknown(_)), _) => (JoinState::Unknown, None),
            (None, Some(join)) if join.history.recorder.is_stalled() => (JoinState::Stalled, None),
            (None, None) if !history.is_some_and(JobHistory::has_begun) => {
                (JoinState::Waiting, None)
            }
            (None, _) => (JoinState::Running, None),
        };
        let fraction = history.map_or(0.0, JobHistory::fraction);
        Some(JoinSummary {
            name: job.request.name.clone(),
            tables: request.tables.clone(),
            into: job.request.into.clone(),
            how: request.spec.how.name().into(),
            placement: request.policy.name().into(),
            state,
            fraction: if summary.is_some() { 1.0 } else { fraction as f32 },
            deadline: job.request.deadline,
            is_late: outcome.is_none() && times::is_late(job, self.jobs, self.cluster),
            started_at: history.map(|it| it.started_at),
            expected_at: times::expected_at(job, self.jobs, self.cluster),
            ended_at: outcome.and(history).map(|it| times::ended_at(it, summary)),
            rows: summary.map_or(0, |it| it.rows),
            bytes: summary.map_or(0, |it| it.bytes),
            slow_links: history.map_or(0, |it| it.slow_links),
            lost_workers: history.map_or(0, |it| it.lost_workers),
        })
    }

    /// A job counts as running until its outcome may be shown.
    fn visible<'o>(&self, job: &Job, outcome: Option<&'o Outcome>) -> Option<&'o Outcome> {
        outcome.filter(|_| !self.cluster.visible().hides_end_of(job.id))
    }

    /// A running join's own history is newer than the one in the catalog.
    fn history(&self, job: &Job) -> Option<&JobHistory> {
        let live = self.jobs.shown(job.id).map(|join| join.history.recorder.job_history());
        live.or_else(|| self.cluster.catalog().history_store().get(job.id))
    }
}
