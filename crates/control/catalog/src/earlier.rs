//! The stages that a query runs before its own join. They are [stages](crate::stages) as a refresh's are.
//!
//! Each name of a stage has a view, which is empty until the stages of that name have ended. The job is
//! submitted with a plan over those views, which gives its result's columns and is never run. It gets
//! its real plan once nothing that it reads is missing.
//!
//! The own join of an [edit](lazyjoin_model::JobRequest::is_edit) runs as a stage too, since its files are only
//! some of the table's.
//!
//! A stage is *wanted* if it is a check or has a rewrite's marks, or if the last join or a wanted stage that has no result reads it.
//! That one rule says what to run, what to delete, and what to run again after a loss.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lazyjoin_model::{
    Checks, JobId, JoinRequest, Marked, QueryStage, Rewrite, Schema, StageSummary, Summary, Table,
};
use serde::{Deserialize, Serialize};

/// What a query's names refer to for as long as it runs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sources {
    /// A version for each of the user's tables, and a view for each name of a stage.
    pub tables: BTreeMap<String, JobId>,
    /// They have no files.
    pub views: Vec<Table>,
    #[serde(default)]
    pub fallback: Option<Box<Fallback>>,
}

/// The same for a query's [other plan](lazyjoin_model::JoinRequest::other_plan), and the columns of its result.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fallback {
    pub tables: BTreeMap<String, JobId>,
    pub views: Vec<Table>,
    pub result: Schema,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Earlier {
    /// The earlier stages, and then the job's own join.
    pub stages: Arc<[QueryStage]>,
    /// See [`Sources::tables`].
    pub tables: BTreeMap<String, JobId>,
    /// For each stage, its result while that is wanted.
    pub(crate) results: Vec<Option<JobId>>,
    /// Whether the job has its real plan, or an edit its result.
    pub is_over: bool,
    /// How many results have been lost.
    pub losses: u32,
    /// That of all stages so far.
    summary: Summary,
    /// The version that a rewrite reads and changes.
    #[serde(default)]
    pub target: Option<JobId>,
    /// What it does to that version's files, in their order, once its marks have been counted.
    #[serde(default)]
    pub marked: Option<Arc<[Marked]>>,
}

impl Earlier {
    pub(crate) fn new(join: &JoinRequest, tables: BTreeMap<String, JobId>) -> Earlier {
        let mut stages = join.stages_before().expect("it has been analyzed");
        stages.push(join.last_stage());
        let (results, (is_over, losses, summary)) = (vec![None; stages.len()], Default::default());
        let (target, marked) = (join.target.as_ref().map(|name| tables[name]), None);
        Earlier { stages: stages.into(), tables, results, is_over, losses, summary, target, marked }
    }

    /// The position of the job's own join.
    pub fn last(&self) -> u32 {
        self.stages.len() as u32 - 1
    }

    /// The positions of the stages that have yet to end and wait for no other, whether they run or not.
    pub fn ready(&self) -> Vec<u32> {
        let missing = self.missing();
        let names = BTreeSet::from_iter(missing.iter().map(|&at| &self.stages[at as usize].name));
        let is_ready = |&at: &u32| match at == self.last() {
            true => missing.len() == 1 && !self.awaits_count(),
            false => !self.stages[at as usize].reads().any(|name| names.contains(name)),
        };
        missing.iter().copied().filter(is_ready).collect()
    }

    /// How many stages have ended, and how many there are.
    pub fn progress(&self) -> (u32, u32) {
        ((self.stages.len() - self.missing().len()) as u32, self.stages.len() as u32)
    }

    /// Each result that a later stage is to read, with its stage's position.
    pub fn results(&self) -> impl Iterator<Item = (u32, JobId)> {
        let kept = (0..).zip(&self.results).filter_map(|(at, result)| Some((at, (*result)?)));
        kept.filter(|&(at, _)| !Checks::is_stage(&self.stages[at as usize].name))
    }

    /// The result that has a rewrite's marks.
    pub fn marks(&self) -> Option<JobId> {
        self.results[self.stages.iter().position(|it| it.name == Rewrite::MARKS)?]
    }

    /// Whether those are there, and have yet to be counted.
    pub fn awaits_count(&self) -> bool {
        self.target.is_some() && self.marks().is_some() && self.marked.is_none()
    }

    /// The result of an edit's own join.
    pub fn own_result(&self) -> Option<JobId> {
        self.results[self.last() as usize]
    }

    /// Adds the stages to the summary of the job's own join.
    pub fn add_to(&self, summary: &mut Summary) {
        summary.add_stage(&self.summary);
        summary.stages = self.summary.stages.clone();
        if self.own_result().is_some() {
            summary.matches = self.summary.matches;
        }
    }

    pub(crate) fn pins(&self) -> impl Iterator<Item = JobId> {
        self.tables.values().chain(self.results.iter().flatten()).copied()
    }

    /// Notes a stage's result, and lets go of those that are then no longer wanted.
    pub(crate) fn end(&mut self, at: u32, result: &Table, summary: &Summary) {
        self.results[at as usize] = Some(result.job);
        for (is_wanted, result) in self.wanted().into_iter().zip(&mut self.results) {
            result.take_if(|_| !is_wanted);
        }
        self.summary.add_stage(summary);
        if at == self.last() {
            (self.is_over, self.summary.matches) = (true, summary.matches);
            return;
        }
        self.summary.stages.push(StageSummary {
            name: self.stages[at as usize].name.clone(),
            rows: result.rows(),
            bytes: result.bytes(),
            end_millis: summary.phases.commit_millis,
            bottleneck: summary.resources.bottleneck,
        });
    }

    /// Forgets a result that is lost. A stage that runs again may yield other rows, as among ties. So what
    /// was made of its first rows goes too, or its readers would have seen different tables.
    pub(crate) fn lose(&mut self, at: u32) {
        (self.results[at as usize], self.is_over) = (None, false);
        self.losses += 1;
        while let Some(at) = self.first_outdated() {
            self.results[at] = None;
        }
        if self.marks().is_none() {
            self.marked = None;
        }
    }

    /// A result that comes, directly or not, from a stage that is to run again.
    fn first_outdated(&self) -> Option<usize> {
        let (missing, mut changing) = (self.missing(), BTreeSet::new());
        self.stages.iter().zip(0..).position(|(stage, at)| {
            let is_outdated = stage.reads().any(|name| changing.contains(name));
            if is_outdated || missing.contains(&at) {
                changing.insert(&stage.name);
            }
            is_outdated && self.results[at as usize].is_some()
        })
    }

    fn missing(&self) -> Vec<u32> {
        let stages = (0..).zip(self.wanted()).zip(&self.results);
        stages
            .filter_map(|((at, is_wanted), it)| (is_wanted && it.is_none()).then_some(at))
            .collect()
    }

    fn wanted(&self) -> Vec<bool> {
        let (mut wanted, mut read) = (vec![false; self.stages.len()], BTreeSet::new());
        for (at, stage) in self.stages.iter().enumerate().rev() {
            wanted[at] = at as u32 == self.last()
                || Checks::is_stage(&stage.name)
                || stage.name == Rewrite::MARKS
                || read.contains(&stage.name);
            if wanted[at] && self.results[at].is_none() {
                read.extend(stage.reads());
            }
        }
        wanted
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::{JoinSpec, JoinType, Policy, Sides};

    use super::*;

    /// `#1` is the union of two stages, `#2` reads it, and nothing reads `#4`.
    fn query() -> Earlier {
        let join = |left: &str, right: &str| {
            let tables = Sides { left: left.into(), right: right.into() };
            JoinRequest::new(tables, JoinSpec::new(Vec::new(), JoinType::Inner), Policy::Lazy)
        };
        let stages = [("#1", "t"), ("#1", "t"), ("#2", "#1"), ("#3", "t"), ("#4", "t")];
        let stage = |(name, left): (&str, _)| QueryStage {
            name: name.into(),
            ..join(left, "t").last_stage()
        };
        let mut last = join("#2", "#3");
        last.query.earlier = stages.map(stage).into();
        Earlier::new(&last, BTreeMap::new())
    }

    /// Returns the stages that are then ready, and those whose results are kept.
    fn end(earlier: &mut Earlier, at: u32) -> [Vec<u32>; 2] {
        let result = Table::new(JobId(at.into()), Schema::default(), Vec::new());
        earlier.end(at, &result, &Summary::default());
        [earlier.ready(), earlier.results().map(|(at, _)| at).collect()]
    }

    #[test]
    fn a_result_is_made_before_its_readers_kept_for_them_and_made_again_from_its_own_inputs() {
        let mut earlier = query();
        assert_eq!(earlier.ready(), [0, 1, 3]);
        assert_eq!(end(&mut earlier, 0), [vec![1, 3], vec![0]]);
        assert_eq!(end(&mut earlier, 1), [vec![2, 3], vec![0, 1]]);
        assert_eq!(end(&mut earlier, 2), [vec![3], vec![2]]);
        assert_eq!(end(&mut earlier, 3), [vec![5], vec![2, 3]]);
        earlier.lose(2);
        assert_eq!(earlier.ready(), [0, 1]);
    }

    #[test]
    fn two_readers_of_a_stage_both_run_again_if_that_does() {
        let mut earlier = query();
        Arc::make_mut(&mut earlier.stages)[3].tables.left = "#1".into();
        [0, 1, 2].into_iter().for_each(|at| _ = end(&mut earlier, at));
        assert_eq!(end(&mut earlier, 3), [vec![5], vec![2, 3]]);
        earlier.lose(2);
        assert_eq!(end(&mut earlier, 0), [vec![1], vec![0]]);
        assert_eq!(end(&mut earlier, 1), [vec![2, 3], vec![0, 1]]);
    }

    #[test]
    fn a_check_and_its_join_read_the_same_run_of_a_stage() {
        const JOIN: u32 = 2;
        const CHECK: u32 = 4;
        for (ended, lost) in [(&[CHECK][..], 0), (&[JOIN], 0), (&[CHECK, JOIN], JOIN)] {
            let mut earlier = query();
            let stages = Arc::make_mut(&mut earlier.stages);
            stages[CHECK as usize] =
                QueryStage { name: Checks::UNIQUE.into(), ..stages[JOIN as usize].clone() };
            [0, 1, 3].iter().chain(ended).for_each(|&at| _ = end(&mut earlier, at));
            earlier.lose(lost);
            earlier.ready().into_iter().for_each(|at| _ = end(&mut earlier, at));
            assert_eq!(earlier.ready(), [JOIN, CHECK], "{ended:?}");
        }
    }
}
