//! What a new leader distrusts if a worker may have died with the last one.

use lazyjoin_leader::Input;
use lazyjoin_model::{AttachOptions, Incarnation, Object, Url, Work, WorkerId};
use lazyjoin_protocol::objects::{ListedObject, StorageResponse};
use lazyjoin_protocol::session::{Answer, Described, DescribedFile, JobOrder, Question};

use crate::hostile::listed;
use crate::objects::STATS;
use crate::script::{Script, schema, submit};

/// The next leader always meets the first incarnation, so any other has died.
fn isolated_by_next_leader(incarnation: u64, begin: fn(&mut Script)) -> usize {
    let mut script = Script::with_two_workers();
    script.connect_as(0, Incarnation(incarnation), Default::default());
    begin(&mut script);
    let mut script = script.with_next_leader();
    script.read_slowly(2, 3);
    script.isolated
}

#[test]
fn an_attach_is_tried_in_a_child_only_if_a_worker_was_lost_with_the_leader() {
    let attach = |it: &mut Script| it.feed([submit("t", Work::attach("t"))]);
    assert_eq!([1, 2].map(|it| isolated_by_next_leader(it, attach)), [0, 2]);
}

#[test]
fn so_is_a_scan() {
    let join = |script: &mut Script| {
        script.attach_table(STATS);
        script.submit_join("join", "out", None);
    };
    assert_eq!([1, 2].map(|it| isolated_by_next_leader(it, join) > 0), [false, true]);
}

#[test]
fn but_not_that_of_a_file_which_the_lost_worker_lacks() {
    let isolated = isolated_by_next_leader(2, |script| {
        let options = AttachOptions { min_copies: Some(1), ..Default::default() };
        script.feed([submit("t", Work::Attach { folder: "t".into(), options })]);
        let files = vec![DescribedFile {
            path: "t/0.parquet".into(),
            stats: STATS,
            schema_index: 0,
            state: None,
        }];
        let described = Described { schemas: vec![schema()], files, ..Default::default() };
        let describes = |it: &Question| matches!(it, Question::Describe { .. });
        script.answer(1, describes, Answer::Described(described));
        script.answer(0, describes, Answer::Described(Default::default()));
        begin_join(script);
    });
    assert_eq!(isolated, 0);
}

#[test]
fn the_scan_of_an_object_is_tried_in_a_child_if_a_worker_was_lost_with_the_leader() {
    let isolated = isolated_by_next_leader(2, |script| {
        script.feed([submit("t", Work::attach("s3://b/t"))]);
        let object = Object::stamped(Url::parse("s3://b/t").unwrap().join("a"), "1", "");
        let list = StorageResponse::Listed(listed(vec![ListedObject { object, bytes: 100 }], None));
        let footers =
            StorageResponse::Described { schemas: vec![schema()], footers: vec![(STATS, 0)] };
        for response in [list, footers] {
            let asks = |it: &Question| matches!(it, Question::StorageRequest(_));
            script.answer(script.asked_of(asks).unwrap(), asks, Answer::Storage(response));
        }
        begin_join(script);
    });
    lazyjoin_asserts::known_issue("Fatal files", "trusted", || assert!(isolated > 0, "trusted"));
}

/// Another program may have written to the table since the job first read it.
#[test]
fn a_table_is_inspected_in_a_child_once_a_worker_was_lost_at_that() {
    let (mut script, inspector) = Script::inspecting(None);
    assert_eq!(script.isolated, 0);
    script.feed([Input::SessionEnded(WorkerId(inspector))]);
    script.connect_as(inspector, Incarnation(2), Default::default());
    script.witness_and_confirm();
    script.read_slowly(2, 1);
    assert_eq!(script.isolated, 1);
}

fn begin_join(script: &mut Script) {
    script.submit_join("join", "out", None);
    script.witness_and_confirm();
    script.read_slowly(2, 3);
    assert!(script.ordered.iter().any(|(_, it)| matches!(it, JobOrder::Scan(_))));
}
