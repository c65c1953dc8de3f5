//! A join's times run from its submission to its commit, whichever stage takes them and whoever leads.

use lazyjoin_history::Kind;
use lazyjoin_model::*;
use lazyjoin_protocol::client::{JobState, Phase, Request, Response};
use lazyjoin_protocol::objects::StorageResponse;
use lazyjoin_protocol::overview::JoinDetails;
use lazyjoin_protocol::session::{Answer, Question};

use crate::objects::{STATS, compacts, inspects, prepares, publishes};
use crate::script::{Script, submit};
use crate::trimming::verifies;

const DEADLINE: Timestamp = Timestamp(15_000);
const MISSED: &str = "the join has missed its deadline";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Preflight,
    Merging,
    Inspection,
    Publishing,
}

impl Script {
    fn state(&mut self) -> JobState {
        let Ok(Response::Job(job)) =
            self.reply_to(Request::Job { name: "join".into(), wait: Default::default() })
        else {
            panic!()
        };
        job.state
    }

    fn page(&mut self) -> JoinDetails {
        let Ok(Response::Overview(it)) = self.reply_to(Request::Overview(None)) else { panic!() };
        it.details.unwrap()
    }

    /// A new leader asks again for the merges that have ended.
    fn merge_up_to_inspection(&mut self) {
        while self.asked_of(inspects).is_none() {
            self.work_until(|it| compacts(it) || inspects(it));
            self.answer_all(compacts, Answer::Storage(StorageResponse::Compacted));
        }
    }

    /// Lets the deadline pass, and then perhaps the lead.
    fn linger(mut self, stage: Stage, changes_leader: bool) -> Script {
        self.witness_and_confirm();
        self.answer_all(|it| matches!(it, Question::StoreManifest { .. }), Answer::Synced);
        self.read_slowly(2, 20);
        let JobState::Running(progress) = self.state() else { panic!("it has ended") };
        assert!(progress.warnings.iter().any(|it| it == MISSED), "{stage:?}: {progress:?}");
        let page = self.page();
        assert!(page.summary.is_late && page.summary.ended_at.is_none(), "{stage:?}");
        assert_eq!(page.phase == Some(Phase::Merging), stage == Stage::Merging);
        if changes_leader { self.with_next_leader() } else { self }
    }
}

#[test]
fn a_deadline_that_passes_in_any_stage_is_told_and_the_times_are_true() {
    let stages = [Stage::Preflight, Stage::Merging, Stage::Inspection, Stage::Publishing];
    for (slow, changes_leader) in stages.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let pass = |script: Script, stage| match stage == slow {
            true => script.linger(stage, changes_leader),
            false => script,
        };
        let mut script = Script::joining("s3://bucket/out", Some(DEADLINE));
        let submitted_at = script.began_at + script.now;
        script.work_until(prepares);
        script = pass(script, Stage::Preflight);
        script.work_up_to_merge();
        script = pass(script, Stage::Merging);
        script.merge_up_to_inspection();
        script = pass(script, Stage::Inspection);
        script.merge_up_to_inspection();
        script.answer_all(inspects, script.inspected(0));
        script = pass(script, Stage::Publishing);
        script.work_until(publishes);
        script.answer_all(publishes, Answer::Storage(StorageResponse::Published(0)));
        let committed_at = script.began_at + script.now;

        script = script.with_next_leader();
        let case = format!("{slow:?}, {changes_leader}");
        let JobState::Ended(Outcome::Committed(summary)) = script.state() else { panic!("{case}") };
        assert_eq!(summary.phases.commit_millis, committed_at.0 - submitted_at.0, "{case}");
        assert_eq!(summary.warnings, [MISSED], "{case}");
        let page = script.page();
        let times = (page.summary.started_at, page.summary.ended_at);
        assert_eq!(times, (Some(submitted_at), Some(committed_at)), "{case}");
        assert_eq!(page.warnings, [MISSED], "{case}");
        assert_eq!(page.job_history.unwrap().ended_at, Some(committed_at), "{case}");
    }
}

#[test]
fn stages_that_start_side_by_side_are_not_told_as_a_change_of_leader() {
    let mut script = Script::with_two_workers();
    script.attach_table(STATS);
    let spec = JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], JoinType::Inner);
    let names = Sides::from_fn(|side| format!("#{side}"));
    let mut join = JoinRequest::new(names.clone(), spec.clone(), Policy::Lazy);
    for name in [names.left, names.right] {
        let (tables, spec) = (Sides::from_fn(|_| "t".into()), spec.clone());
        join.query.earlier.push(QueryStage { name, tables, lookups: Vec::new(), spec });
    }
    script.feed([submit("out", Work::Join(join))]);
    let is_told = |script: &mut Script| {
        script.work_until(verifies);
        let catalog = script.leader.catalog();
        let history = catalog.history_store().get(catalog.jobs().named("out").unwrap().0.id);
        history.unwrap().incidents.kept.iter().any(|it| it.kind == Kind::NewLeader)
    };
    assert!(!is_told(&mut script));
    assert!(is_told(&mut script.with_next_leader()));
}
