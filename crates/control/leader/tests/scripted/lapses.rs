//! A holder's word lapses with its session, with its silence and with age, in every kind of job.

use std::time::Duration;

use lazyjoin_catalog::{Command, StageCommand};
use lazyjoin_leader::Input;
use lazyjoin_model::*;
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::{
    Answer, Described, DescribedFile, Event, Heartbeat, Question, RetainedWork,
};

use crate::copies::committing;
use crate::objects::STATS;
use crate::script::{Script, ask, schema, schema_of, submit};
use crate::trimming::{SOUND, verifies};
use crate::{confirms, one_file, uploaded};

impl Script {
    /// Lets so many seconds pass, in which only these workers are heard.
    fn pass(&mut self, seconds: u64, heard: &[u32]) {
        for _ in 0..10 * seconds {
            self.now += Duration::from_millis(100);
            let beat = |&it| Input::Event(WorkerId(it), Event::Heartbeat(Heartbeat::default()));
            self.feed(heard.iter().map(beat).chain([Input::Tick]));
        }
    }

    fn committed(&self) -> Option<&Table> {
        self.leader.catalog().tables().table(self.last_job())
    }
}

#[test]
fn a_load_copies_the_file_of_a_holder_that_died_after_it_confirmed() {
    let (mut script, segment) = uploaded();
    script.connect(2, RetainedWork::default());
    script.pass(1, &[0, 1, 2]);
    script.answer(0, confirms, SOUND);
    script.feed([Input::SessionEnded(WorkerId(0))]);
    script.answer(1, confirms, SOUND);
    assert_eq!(script.committed(), None);

    assert_eq!(script.copying, [(WorkerId(2), segment)]);
    script.feed([Input::Event(WorkerId(2), Event::Copied(segment, Ok(()))), Input::Tick]);
    script.answer(2, verifies, SOUND);
    assert_eq!(script.committed().unwrap().files[0].holders, [1, 2].map(WorkerId));
}

#[test]
fn a_load_ignores_a_holder_that_was_never_a_worker() {
    let mut script = Script::with_two_workers();
    script.feed([submit("t", Work::Load { digest: Default::default() })]);
    let mut files = one_file(SegmentId { job: script.last_job(), serial: 0 });
    files[0].holders[1] = WorkerId(u32::MAX);
    script.feed([ask(Request::Loaded { name: "t".into(), schema: schema(), files })]);
    script.pass(61, &[0, 1]);
    assert!(matches!(
        script.leader.catalog().jobs().named("t"),
        Some((_, Some(Outcome::Failed(_))))
    ));
}

#[test]
fn no_job_commits_on_a_holder_that_has_stopped_however_often_it_has_asked() {
    for (rounds, seconds) in (0..4).flat_map(|rounds| [(rounds, 1), (rounds, 5)]) {
        for mut script in committing() {
            // Each answer takes much longer than the last, so the one before it has always gone stale.
            script.answer(0, confirms, SOUND);
            for round in 0..rounds {
                script.read_slowly(2, 3_u64.pow(round));
                script.answer((round + 1) % 2, confirms, SOUND);
                assert_eq!(script.committed(), None, "in round {round}");
            }
            let last = (rounds + 1) % 2;
            script.pass(seconds, &[last]);
            script.answer(last, confirms, SOUND);
            script.pass(1, &[last]);
            assert_eq!(script.committed(), None, "after {rounds} rounds and {seconds} s");
        }
    }
}

#[test]
fn holders_that_always_answer_far_apart_do_not_put_off_the_commit() {
    for mut script in committing() {
        for holder in [0, 1, 0, 1] {
            if script.committed().is_none() {
                script.read_slowly(2, 20);
                script.answer(holder, confirms, SOUND);
                script.pass(1, &[0, 1]);
            }
        }
        assert!(script.committed().is_some());
    }
}

fn describes(question: &Question) -> bool {
    matches!(question, Question::Describe { .. })
}

/// Each file has one column, which is named after it.
fn listing(names: &[&str]) -> Answer {
    let schemas = names.iter().map(|name| schema_of(&format!("optional int64 {name};"))).collect();
    let file = |(schema_index, name)| DescribedFile {
        path: format!("t/{name}.parquet"),
        stats: STATS,
        schema_index,
        state: None,
    };
    let files = (0..).zip(names).map(file).collect();
    Answer::Described(Described { schemas, files, ..Described::default() })
}

#[test]
fn an_attach_does_not_count_a_worker_that_is_lost_after_its_answer() {
    for is_killed in [true, false] {
        let mut script = Script::with_two_workers();
        script.feed([submit("t", Work::attach("t"))]);
        script.answer(0, describes, listing(&["a"]));
        script.feed(is_killed.then_some(Input::SessionEnded(WorkerId(0))));
        script.pass(1, &[1]);
        script.answer(1, describes, listing(&["a"]));
        script.pass(5, &[1]);
        assert_eq!(script.committed(), None);

        if is_killed {
            script.connect_as(0, Incarnation(2), RetainedWork::default());
            script.pass(1, &[0, 1]);
            script.answer(0, describes, listing(&["a"]));
        }
        script.pass(1, &[0, 1]);
        assert_eq!(script.committed().unwrap().files[0].holders.len(), 2);
    }
}

#[test]
fn an_attach_that_may_do_without_a_lost_worker_leaves_out_its_files_and_their_columns() {
    let [lost, never_seen] = [&["a", "b"][..], &[]].map(|names| {
        let mut script = Script::with_two_workers();
        script.connect(2, RetainedWork::default());
        script.pass(1, &[0, 1, 2]);
        let options = AttachOptions { allows_absent: true, ..AttachOptions::default() };
        script.feed([submit("t", Work::Attach { folder: "t".into(), options })]);
        script.answer(0, describes, listing(names));
        script.feed([Input::SessionEnded(WorkerId(0))]);
        script.answer_all(describes, listing(&["a"]));
        script.pass(12, &[1, 2]);
        script.committed().map(|it| (it.schema.clone(), it.files.clone())).unwrap()
    });
    assert_eq!(lost, never_seen);
}

/// A query whose one earlier stage has ended, with its result on workers 0 and 1.
fn between_stages() -> Script {
    let mut script = Script::with_two_workers();
    script.attach_table(STATS);
    let spec = JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], JoinType::Inner);
    let mut join = JoinRequest::new(Sides::from_fn(|_| "#0".into()), spec.clone(), Policy::Lazy);
    let (name, tables) = ("#0".into(), Sides::from_fn(|_| "t".into()));
    join.query.earlier.push(QueryStage { name, tables, lookups: Vec::new(), spec });
    script.feed([submit("out", Work::Join(join))]);
    script.work_until(verifies);
    script.answer_all(verifies, SOUND);
    script
}

fn remakes(command: &Command) -> bool {
    matches!(command, Command::Stage(StageCommand::LoseResult { .. }))
}

#[test]
fn a_query_makes_a_lost_stage_again_after_the_coordinators_have_restarted() {
    let mut script = between_stages().in_next_epoch();
    let query = script.leader.catalog().jobs().named("out").unwrap().0.id;
    let segment = script.committed().unwrap().files[0].location.segment().unwrap();
    script.feed([0, 1].map(|worker| Input::Event(WorkerId(worker), Event::Lost(segment))));
    script.pass(1, &[0, 1]);
    assert!(script.commands().any(remakes));

    // If the log has gone back, the files under the old id may be those of a commit.
    let tables = script.leader.catalog().tables();
    assert!(tables.doubtful_tombstones().eq([query]) && tables.tombstones().all(|it| it != query));
}

#[test]
fn a_query_makes_a_lost_stage_again_though_most_of_the_roster_stays_dead() {
    let mut script = between_stages();
    (2..5).for_each(|worker| script.connect(worker, RetainedWork::default()));
    script.feed([0, 1, 4].map(|worker| Input::SessionEnded(WorkerId(worker))));
    let mut is_made_again_after = |seconds| {
        script.pass(seconds, &[2, 3]);
        script.commands().any(|it| matches!(it, Command::Stage(StageCommand::LoseResult { .. })))
    };
    assert!(!is_made_again_after(20));
    assert!(is_made_again_after(20));
}
