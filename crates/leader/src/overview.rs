//! Describes running and past joins, for the page.

use std::cmp::Reverse;
use std::time::Duration;

use lazyjoin_catalog::Job;
use lazyjoin_chronicle::Chronicle;
use lazyjoin_model::{Failure, Outcome, Work};
use lazyjoin_protocol::overview::{Gist, JoinState, Overview, Story};

use crate::Leader;
use crate::active::Active;
use crate::join::Join;

impl Leader {
    /// It has no story if the job of that name is not a join.
    pub(crate) fn overview(&self, name: Option<String>) -> Result<Overview, Failure> {
        let catalog = self.cluster.catalog();
        let running = catalog.jobs().all_running().iter();
        let running = running.filter_map(|job| self.gist(job, None, self.chronicle(job)));
        let ended = catalog.annals().iter().filter_map(|(id, name, chronicle)| {
            let (job, outcome) = catalog.jobs().named(name).filter(|(job, _)| job.id == id)?;
            self.gist(job, Some(outcome?), Some(chronicle))
        });
        let mut ended = Vec::from_iter(ended);
        ended.sort_by_key(|gist| Reverse(gist.started_at));
        let joins = Vec::from_iter(running.chain(ended));

        let foremost = joins.iter().find(|gist| gist.is_late).or(joins.first());
        let name = name.or_else(|| Some(foremost?.name.clone()));
        let named = name.map(|name| catalog.jobs().named(&name).ok_or(Failure::NoSuchJob(name)));
        Ok(Overview {
            now: self.cluster.timestamp(),
            leader: self.settings.address.clone(),
            workers: self.worker_statuses(),
            story: named.transpose()?.and_then(|(job, outcome)| self.story(job, outcome)),
            joins,
        })
    }

    fn story(&self, job: &Job, outcome: Option<&Outcome>) -> Option<Story> {
        let chronicle = self.chronicle(job);
        let mut story = Story {
            gist: self.gist(job, outcome, chronicle)?,
            phase: None,
            obstacles: Vec::new(),
            warnings: Vec::new(),
            chronicle: chronicle.map(Chronicle::compact),
        };
        match (outcome, self.join(job).zip(self.cluster.view(job.id))) {
            (Some(Outcome::Committed(summary)), _) => story.warnings = summary.warnings.clone(),
            (Some(Outcome::Failed(failure)), _) => story.obstacles = vec![failure.to_string()],
            (None, Some((join, view))) => {
                let progress = join.schedule.progress(view);
                (story.phase, story.warnings) = (Some(progress.phase), progress.warnings);
                if join.chronicler.is_stalled() {
                    story.obstacles = join.schedule.obstacles(view);
                }
            }
            (None, None) => {}
        }
        Some(story)
    }

    fn gist(
        &self,
        job: &Job,
        outcome: Option<&Outcome>,
        chronicle: Option<&Chronicle>,
    ) -> Option<Gist> {
        let Work::Join(request) = &job.request.work else { return None };
        let (state, summary) = match (outcome, self.join(job)) {
            (Some(Outcome::Committed(summary)), _) => (JoinState::Committed, Some(summary)),
            (Some(Outcome::Failed(Failure::Cancelled)), _) => (JoinState::Cancelled, None),
            (Some(Outcome::Failed(_)), _) => (JoinState::Failed, None),
            (None, Some(join)) if join.chronicler.is_stalled() => (JoinState::Stalled, None),
            (None, None) if chronicle.is_none() => (JoinState::Waiting, None),
            (None, _) => (JoinState::Running, None),
        };
        let last = chronicle.and_then(Chronicle::last_column).copied().unwrap_or_default();
        // A leader can be lost between logging a join's end and logging its chronicle.
        let end = |it: &Chronicle| {
            it.ended_at.unwrap_or(it.started_at + Duration::from_millis(last.at_millis))
        };
        let is_overdue = job.request.deadline.is_some_and(|at| at < self.cluster.timestamp());
        Some(Gist {
            name: job.request.name.clone(),
            tables: request.tables.clone(),
            into: job.request.into.clone(),
            how: request.spec.how.name().into(),
            placement: request.policy.name().into(),
            state,
            fraction: if summary.is_some() {
                1.0
            } else {
                chronicle.map_or(0.0, |it| it.fraction() as f32)
            },
            deadline: job.request.deadline,
            is_late: outcome.is_none() && (is_overdue || chronicle.is_some_and(|it| it.is_late)),
            started_at: chronicle.map(|it| it.started_at),
            expected_at: chronicle.and_then(Chronicle::expected_at).filter(|_| outcome.is_none()),
            ended_at: outcome.and(chronicle).map(end),
            rows: summary.map_or(0, |it| it.rows),
            bytes: summary.map_or(0, |it| it.bytes),
            slow_links: chronicle.map_or(0, |it| it.slow_links),
            lost_workers: chronicle.map_or(0, |it| it.lost_workers),
        })
    }

    fn chronicle(&self, job: &Job) -> Option<&Chronicle> {
        let live = self.join(job).map(|join| join.chronicler.chronicle());
        live.or_else(|| self.cluster.catalog().annals().get(job.id))
    }

    fn join(&self, job: &Job) -> Option<&Join> {
        if let Active::Join(join) = self.active.get(&job.id)? { Some(join) } else { None }
    }
}
