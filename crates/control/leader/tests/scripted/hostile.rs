//! No request or file can occupy the leader, or make a command that the log cannot take.

use std::time::Duration;

use lazyjoin_catalog::{Command, JobCommand};
use lazyjoin_leader::{Input, Mode, Ticket};
use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::{Refusal, Request};
use lazyjoin_protocol::objects::{Listed, ListedObject, StorageRequest, StorageResponse};
use lazyjoin_protocol::session::{Answer, Described, DescribedFile, Event, Heartbeat, Question};
use lazyjoin_protocol::snapshot::{Snapshot, SnapshotFile};

use crate::script::{Script, ask, request, schema, schema_of, submit};

/// Attaches the table `t`, of which the first worker gives this answer.
fn attach(script: &mut Script, job: &str, answer: Answer) {
    let request = JobRequest { into: "t".into(), replace: true, ..request(job, single_copies()) };
    script.feed([ask(Request::Submit(request.into()))]);
    let describes = |question: &Question| matches!(question, Question::Describe { .. });
    script.answer(1, describes, Answer::Described(Described::default()));
    script.answer(0, describes, answer);
}

fn single_copies() -> Work {
    let options = AttachOptions { min_copies: Some(1), ..AttachOptions::default() };
    Work::Attach { folder: "t".into(), options }
}

fn one_file(schema: Schema) -> Answer {
    let file = DescribedFile {
        path: "t/a".into(),
        stats: FileStats::default(),
        schema_index: 0,
        state: None,
    };
    Answer::Described(Described { schemas: vec![schema], files: vec![file], ..Default::default() })
}

fn join() -> Work {
    let spec = JoinSpec::new(vec![Sides::from_fn(|_| "key".to_owned())], JoinType::Inner);
    let tables = Sides::from_fn(|_| "t".to_owned());
    Work::Join(JoinRequest::new(tables, spec, Policy::Lazy))
}

fn failure(script: &Script) -> String {
    let mut failures = script.commands().filter_map(|command| match command {
        Command::Job(JobCommand::Fail(_, failure)) => Some(failure.to_string()),
        _ => None,
    });
    failures.next().expect("the job has failed")
}

/// The first worker has the table's one file, and the second has not answered after two stall timeouts.
fn attach_beside_a_slow_worker(min_copies: Option<u32>, is_hung: bool) -> Script {
    let mut script = Script::with_two_workers();
    let options = AttachOptions { min_copies, ..AttachOptions::default() };
    script.feed([submit("t", Work::Attach { folder: "t".into(), options })]);
    script.answer(0, |it| matches!(it, Question::Describe { .. }), one_file(schema()));
    for beat in 0..240 {
        script.now += Duration::from_millis(500);
        let steps = if is_hung { 0 } else { beat };
        let answering = script.questions_of(1).into_iter().map(|it| (it, steps)).collect();
        let beats = [Heartbeat::default(), Heartbeat { answering, ..Heartbeat::default() }];
        let beats =
            (0..).zip(beats).map(|(it, beat)| Input::Event(WorkerId(it), Event::Heartbeat(beat)));
        script.feed(beats.chain([Input::Tick]));
    }
    script
}

#[test]
fn an_attach_waits_for_an_input_that_answers_and_leaves_out_a_hung_one_only_if_it_has_copies() {
    let has_ended = |it: &Command| {
        matches!(it, Command::Job(JobCommand::Fail(..)) | Command::Job(JobCommand::Publish { .. }))
    };
    assert!(!attach_beside_a_slow_worker(None, false).commands().any(has_ended));
    let failure = failure(&attach_beside_a_slow_worker(None, true));
    assert!(failure.contains("m1:1 gets no answer from its --input"), "{failure}");
    let copied = attach_beside_a_slow_worker(Some(2), true);
    assert!(copied.commands().any(|it| matches!(it, Command::Job(JobCommand::Publish { .. }))));
}

#[test]
fn an_attach_leaves_out_a_failing_disk_only_if_its_files_have_copies() {
    let [alone, copied] = [1, 2].map(|copies| {
        let mut script = Script::with_two_workers();
        let options = AttachOptions { min_copies: Some(copies), ..AttachOptions::default() };
        script.feed([submit("t", Work::Attach { folder: "t".into(), options })]);
        let describes = |it: &Question| matches!(it, Question::Describe { .. });
        let fault = Fault::Disk(std::io::Error::from_raw_os_error(5).to_string());
        script.answer(0, describes, one_file(schema()));
        script.answer(1, describes, Answer::Failed { file: Some("t/0.parquet".into()), fault });
        script.read_slowly(2, 1);
        script
    });
    assert!(copied.commands().any(|it| matches!(it, Command::Job(JobCommand::Publish { .. }))));
    let failure = failure(&alone);
    assert!(failure.contains("the disk of m1:1 fails to read `t/0.parquet`"), "{failure}");
}

#[test]
fn the_leader_works_on_while_a_join_is_analyzed_and_plans_it_for_the_table_as_it_then_is() {
    let mut script = Script::with_two_workers();
    attach(&mut script, "first", one_file(schema()));
    script.leader.handle(script.now, submit("out", join()));
    assert!(script.leader.next_analysis(Mode::Forecast).is_none());
    let held = script.leader.next_analysis(Mode::Start).expect("the driver analyzes the join");

    attach(&mut script, "second", one_file(schema()));
    script.feed([Input::Analyzed(held.run().into()), Input::Tick]);
    let submitted = Vec::from_iter(script.commands().filter_map(|command| match command {
        Command::Job(JobCommand::Submit { job, plan, .. }) => {
            Some((*job, plan.as_ref().map(|it| it.inputs.left)))
        }
        _ => None,
    }));
    assert!(matches!(submitted[..], [_, (second, None), (_, Some(input))] if input == second));
}

#[test]
fn a_dry_run_whose_client_has_gone_is_never_analyzed() {
    let mut script = Script::with_two_workers();
    attach(&mut script, "first", one_file(schema()));
    for ticket in [1, 2] {
        let dry_run = Request::Forecast(request("out", join()).into());
        script.leader.handle(script.now, Input::Request(Ticket(ticket), Role::Reader, dry_run));
    }
    script.leader.handle(script.now, Input::Abandoned(Ticket(1)));
    assert!(script.leader.next_analysis(Mode::Forecast).is_some());
    assert!(script.leader.next_analysis(Mode::Forecast).is_none());
}

#[test]
fn a_failure_is_cut_to_a_readable_length_before_it_is_logged() {
    let mut script = Script::with_two_workers();
    let fault = Fault::Unreadable(format!("column {} is odd", "é".repeat(1 << 20)));
    attach(&mut script, "t", Answer::Failed { file: None, fault });
    let failure = failure(&script);
    assert!(failure.len() < 10_000 && failure.contains("é is odd"), "{failure:.200}");
}

#[test]
fn a_job_whose_options_are_huge_is_not_accepted() {
    let mut script = Script::with_two_workers();
    let options = AttachOptions { filter: Some("x".repeat(5 << 20)), ..AttachOptions::default() };
    script.feed([submit("t", Work::Attach { folder: "s3://lake/t".into(), options })]);
    assert!(!script.commands().any(|it| matches!(it, Command::Job(JobCommand::Submit { .. }))));
}

#[test]
fn a_table_too_large_for_the_log_fails_its_attach() {
    let mut script = Script::with_two_workers();
    attach(&mut script, "t", one_file(Schema(vec![0; 255 << 20])));
    assert!(failure(&script).contains("bytes to record"));
}

#[test]
fn an_attach_goes_on_for_as_long_as_a_worker_reads_and_no_longer() {
    let mut script = Script::with_two_workers();
    let stall_timeout = Duration::from_secs(2);
    let request = JobRequest { stall_timeout, ..request("t", Work::attach("t")) };
    script.feed([ask(Request::Submit(request.into()))]);
    let has_failed_after = |script: &mut Script, steps_at: fn(u64) -> u64| {
        for beat in 0..200 {
            script.now += stall_timeout / 4;
            let beats = [0, 1].map(|worker| {
                let questions = script.questions_of(worker).into_iter();
                let answering = questions.map(|number| (number, steps_at(beat))).collect();
                let heartbeat = Heartbeat { answering, ..Heartbeat::default() };
                Input::Event(WorkerId(worker), Event::Heartbeat(heartbeat))
            });
            script.feed(beats.into_iter().chain([Input::Tick]));
        }
        script.commands().any(|it| matches!(it, Command::Job(JobCommand::Fail(..))))
    };
    assert!(!has_failed_after(&mut script, |beat| beat));
    assert!(has_failed_after(&mut script, |_| 200));
}

#[test]
fn a_join_may_have_the_longest_stall_timeout_that_a_request_can_hold() {
    let mut script = Script::with_two_workers();
    let Answer::Described(mut table) = one_file(schema()) else { unreachable!() };
    // It needs several passes, and so the leader asks whether it deserves all of the scratch.
    let stats = &mut table.files[0].stats;
    (stats.bytes, stats.decoded_bytes, stats.rows, stats.parts_max) =
        (1 << 42, 1 << 42, 1 << 30, 64);
    attach(&mut script, "t", Answer::Described(table));
    let endless = JobRequest { stall_timeout: Duration::MAX, ..request("out", join()) };
    script.feed([ask(Request::Submit(endless.into()))]);
    for _ in 0..40 {
        script.now += Duration::from_millis(500);
        let beat = |it| Input::Event(WorkerId(it), Event::Heartbeat(Heartbeat::default()));
        script.feed([beat(0), beat(1), Input::Tick]);
    }
    assert!(!script.ordered.is_empty());
}

/// Every name is looked up among all the others, in the wrong case. That once took hours.
#[test]
fn tens_of_thousands_of_names_are_resolved_in_linear_time() {
    let names = Vec::from_iter((0..20_000).map(|it| format!("{}{it}", "c".repeat(40))));
    let fields = String::from_iter(names.iter().map(|it| format!("optional int64 {it};")));
    let table = |fields: &str| schema_of(&format!("optional int64 key; {fields}"));
    let (flat, nested) = (table(&fields), table(&format!("optional group s {{ {fields} }}")));
    let sum = |names: &[String]| {
        let members = Vec::from_iter(names.iter().map(|it| format!("s.{}", it.to_uppercase())));
        Sides { left: "key".to_owned(), right: format!("coalesce({})", members.join(",")) }
    };
    let mut spec = JoinSpec::new(names.chunks(100).map(sum).collect(), JoinType::Inner);
    spec.select = names.iter().map(|it| it.to_uppercase()).collect();
    let resolved = lazyjoin_rows::ResolvedJoin::new(&Sides { left: flat, right: nested }, &spec);
    assert_eq!(resolved.unwrap().columns_read(Side::Left).len(), 20_001);
}

#[test]
fn many_large_schemas_are_unified_a_few_at_each_tick() {
    let name = "c".repeat(100_000);
    let schemas =
        Vec::from_iter((0..8).map(|at| schema_of(&format!("optional int64 {name}{at};"))));
    let (stats, paths) = (FileStats::default(), (0..8).map(|at| (at, format!("t/{at}"))));
    let published = |script: &Script| {
        script.commands().find_map(|command| match command {
            Command::Job(JobCommand::Publish { table, .. }) => {
                lazyjoin_rows::columns(&table.schema).ok()
            }
            _ => None,
        })
    };

    let mut on_disk = Script::with_two_workers();
    let files = paths.clone().map(|(schema_index, path)| DescribedFile {
        path,
        stats,
        schema_index,
        state: None,
    });
    let described =
        Described { schemas: schemas.clone(), files: files.collect(), ..Default::default() };
    attach(&mut on_disk, "t", Answer::Described(described));

    let mut in_store = Script::with_two_workers();
    let objects = paths.map(|(_, path)| listed_object(&path)).collect();
    let footers = (0..8).map(|at| (stats, at)).collect();
    in_store.feed([submit("t", Work::attach("s3://b/t"))]);
    let lists = |it: &_| matches!(it, Question::StorageRequest(StorageRequest::List { .. }));
    let describes = |it: &_| matches!(it, Question::StorageRequest(StorageRequest::Describe(..)));
    in_store.answer_all(lists, Answer::Storage(StorageResponse::Listed(listed(objects, None))));
    in_store
        .answer_all(describes, Answer::Storage(StorageResponse::Described { schemas, footers }));

    for mut script in [on_disk, in_store] {
        assert!(published(&script).is_none());
        (0..8).for_each(|_| script.feed([Input::Tick]));
        let suffixes = published(&script).unwrap().into_iter().map(|it| it.0.replace('c', ""));
        assert_eq!(String::from_iter(suffixes), "01234567");
    }
}

fn listed_object(key: &str) -> ListedObject {
    let url = Url::parse("s3://b").unwrap().join(key);
    ListedObject { object: Object { url, etag: "1".into() }, bytes: 100 }
}

pub fn listed(objects: Vec<ListedObject>, snapshot: Option<Snapshot>) -> Listed {
    Listed {
        objects,
        snapshot,
        unseen: None,
        left_out: Default::default(),
        version: None,
        origin: None,
    }
}

#[test]
fn a_short_list_cannot_give_a_file_billions_of_delete_files() {
    let [data, deletes] = ["t/data", "t/deletes"].map(listed_object);
    let file = SnapshotFile {
        addition: Default::default(),
        path: data.object.url.to_string(),
        rows: Some(1),
        partition_values: PartitionValues::of_path("key=1/data"),
        deletes: vec![Deletes::Shared { list: 0, files: Span::new(0, 50_000) }; 50_000],
    };
    let files = vec![DeleteFile { object: deletes.object, bytes: 100 }; 50_000];
    let delete_files = vec![DeleteFiles { key: None, files }];
    let snapshot = Snapshot { schema: schema(), files: vec![file], delete_files };
    let options = AttachOptions { is_listed_by_client: true, ..AttachOptions::default() };
    let mut script = Script::with_two_workers();
    script.feed([submit("t", Work::Attach { folder: "s3://b/t".into(), options })]);
    let listed = listed(vec![data], Some(snapshot)).into();
    script.feed([ask(Request::Listed { name: "t".into(), listed })]);
    assert!(failure(&script).contains("too many delete files"));
}

/// A reader may send one, and could have had the workers read the whole table again and again.
#[test]
fn a_dry_run_of_an_attach_has_no_file_read() {
    let mut script = Script::with_two_workers();
    attach(&mut script, "t", one_file(schema()));
    script.witness_and_confirm();
    let repeat = Box::new(JobRequest { replace: true, ..request("t", single_copies()) });
    script.feed([ask(Request::Forecast(repeat.clone())), Input::Tick]);
    assert_eq!(script.asked_of(|it| matches!(it, Question::List { .. })), None);
    script.feed([ask(Request::Submit(repeat)), Input::Tick]);
    assert!(script.asked_of(|it| matches!(it, Question::List { .. })).is_some());
}

#[test]
fn a_repeat_of_an_attach_believes_only_what_a_mounted_input_has_shown() {
    let folder = |is_mount_point, contents| InputState::Folder {
        path: "/in".into(),
        is_mount_point,
        contents,
    };
    let mounted = folder(true, InputContents::Occupied);
    let is_unproven = |other: InputState, read: Result<(), Fault>| {
        let mut script = Script::with_two_workers();
        attach(&mut script, "t", one_file(schema()));
        script.witness_and_confirm();
        script.answer_all(|it| matches!(it, Question::StoreManifest { .. }), Answer::Synced);
        script.witness_and_confirm();
        script.feed([Input::Event(WorkerId(1), Event::Input(mounted.clone()))]);
        script.asked.clear();
        let repeat = JobRequest { replace: true, ..request("t", single_copies()) };
        script.feed([ask(Request::Submit(repeat.into()))]);
        let lists = |it: &Question| matches!(it, Question::List { .. });
        script.answer(1, lists, Answer::Listed(Vec::new(), other));
        script.answer(0, lists, Answer::Listed(vec![("t/a".into(), 0)], mounted.clone()));
        script.reply = None;
        script.answer(
            0,
            |it| matches!(it, Question::VerifyInputs(_)),
            Answer::InputsVerified(vec![read.map(|()| lazyjoin_model::WriteMark(0))]),
        );
        script.witness_and_confirm();
        script.reply.expect("it was answered").err().map(|it| matches!(it, Refusal::Unproven(_)))
    };
    assert_eq!(is_unproven(mounted.clone(), Ok(())), None);
    assert_eq!(is_unproven(mounted.clone(), Err(Fault::Changed)), Some(false));
    // It was unmounted after its listing.
    assert_eq!(is_unproven(mounted.clone(), Err(Fault::Disk("no input".into()))), Some(true));
    // The disk that is away may have a new file.
    assert_eq!(is_unproven(folder(false, InputContents::Empty), Ok(())), Some(true));
}

/// Protocol 19 took any name under `--input` for a file.
#[test]
fn an_input_of_empty_folders_is_in_doubt_after_an_upgrade_only_if_it_is_known_to_have_had_files() {
    let folder =
        |contents| InputState::Folder { path: "/in".into(), is_mount_point: false, contents };
    let is_in_doubt = |protocol: u16, worker: u32, now: InputContents| {
        let mut script = Script::with_two_workers();
        script.leader.begin_in_protocol(protocol);
        attach(&mut script, "t", one_file(schema()));
        script
            .feed([Input::Event(WorkerId(worker), Event::Input(folder(InputContents::Occupied)))]);
        script.leader.begin_in_protocol(20);
        script.feed([Input::Event(WorkerId(worker), Event::Input(folder(now)))]);
        script.leader.catalog().inputs().history(WorkerId(worker)).fault(&folder(now)).is_some()
    };
    assert!(!is_in_doubt(19, 1, InputContents::BareFolders));
    assert!(is_in_doubt(19, 0, InputContents::BareFolders));
    assert!(is_in_doubt(19, 1, InputContents::Empty));
    assert!(is_in_doubt(20, 1, InputContents::BareFolders));
}

/// Each column that some file lacks was once looked for in the folders of every file, which took hours.
#[test]
fn the_folders_of_many_files_are_compared_with_many_columns_in_linear_time() {
    let fields = String::from_iter((0..30_000).map(|it| format!("optional int64 c{it:05};")));
    let evolved = lazyjoin_rows::unify(&schema(), &schema_of(&fields)).unwrap();
    let paths = vec!["a=1/b=1/c=1/d=1/c99999=1/file"; 200_000];
    let (_, values) = lazyjoin_rows::add_partition_columns(evolved, &paths).unwrap();
    assert_eq!(values[0].iter().count(), 5);
}
