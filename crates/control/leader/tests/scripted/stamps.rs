//! An attach does without a file's stamp only if no worker can get it.

use lazyjoin_catalog::{Command, JobCommand};
use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{ListedObject, StorageRequest, StorageResponse};
use lazyjoin_protocol::session::{Answer, Question};

use crate::hostile::listed;
use crate::script::{Script, schema, submit};

fn url(name: &str) -> Url {
    Url::parse("s3://b/t").unwrap().join(name)
}

fn stamped(names: &[&str]) -> Answer {
    let objects = names.iter().map(|it| Object::stamped(url(it), "1", ""));
    Answer::Storage(StorageResponse::Stamped(objects.collect()))
}

/// Attaches the files `a` and `b`, and tells which have stamps. `answer` is told whether it speaks for the
/// worker that was asked first, and how many answers came before.
fn attach(answer: impl Fn(bool, usize) -> Answer) -> Vec<bool> {
    let lists = |it: &_| matches!(it, Question::StorageRequest(StorageRequest::List { .. }));
    let stamps = |it: &_| matches!(it, Question::StorageRequest(StorageRequest::Stamp(_)));
    let describes = |it: &_| matches!(it, Question::StorageRequest(StorageRequest::Describe(..)));
    let (mut script, mut asked) = (Script::with_two_workers(), Vec::new());
    script.feed([submit("t", Work::attach("s3://b/t"))]);
    let files = ["a", "b"].map(|it| ListedObject { object: Object::immutable(url(it)), bytes: 9 });
    script.answer_all(lists, Answer::Storage(StorageResponse::Listed(listed(files.into(), None))));
    for _ in 0..70 {
        if let Some(worker) = script.asked_of(stamps) {
            asked.push(worker);
            script.answer(worker, stamps, answer(worker == asked[0], asked.len() - 1));
        }
        let (schemas, footers) = (vec![schema()], vec![(FileStats::default(), 0); 2]);
        let described = StorageResponse::Described { schemas, footers };
        script.answer_all(describes, Answer::Storage(described));
        script.read_slowly(2, 1);
    }
    let table = script.commands().find_map(|command| match command {
        Command::Job(JobCommand::Publish { table, .. }) => Some(table),
        _ => None,
    });
    let is_stamped =
        |it: &TableFile| matches!(&it.location, Location::Object(it) if it.is_stamped());
    table.expect("the attach has succeeded").files.iter().map(is_stamped).collect()
}

#[test]
fn files_that_one_worker_cannot_see_are_stamped_by_another() {
    assert_eq!(attach(|is_first, _| stamped(if is_first { &[] } else { &["a", "b"] })), [true; 2]);
}

#[test]
fn a_file_that_no_worker_can_see_has_no_stamp() {
    assert_eq!(attach(|_, turn| stamped(if turn == 0 { &["a"] } else { &[] })), [true, false]);
}

#[test]
fn a_file_for_which_the_store_fails_is_waited_for_but_fails_no_attach() {
    for (failures, is_stamped) in [(10, true), (usize::MAX, false)] {
        let stamps = attach(|_, turn| match turn {
            0 => stamped(&["a"]),
            _ if turn > failures => stamped(&["b"]),
            _ => Answer::Failed { file: None, fault: Fault::StorageUnavailable("500".into()) },
        });
        assert_eq!(stamps, [true, is_stamped]);
    }
}
