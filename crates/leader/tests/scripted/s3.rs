//! The last moments of a join into S3.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_catalog::Command;
use lazyjoin_leader::Input;
use lazyjoin_ledger::Entry;
use lazyjoin_model::*;
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::objects::{Errand, Finding};
use lazyjoin_protocol::session::*;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::script::{Script, ask, request, submit};

const FACTS: FileFacts =
    FileFacts { bytes: 100, rows: 1, decoded_bytes: 100, parts_max: 1, checksum: Checksum(0) };

fn inspects(question: &Question) -> bool {
    matches!(question, Question::Errand(Errand::Inspect { .. }))
}

fn scanned(split: SplitId, window: Span, totals: SplitTotals) -> Scanned {
    let (keys_only, run_bytes, home_run_bytes, heavy) = Default::default();
    Scanned { split, window, keys_only, totals, run_bytes, home_run_bytes, heavy }
}

impl Script {
    /// A join whose ledger is complete, and the worker that is inspecting its table.
    fn inspecting(deadline: Option<Timestamp>) -> (Script, u32) {
        let mut script = Script::with_two_workers();
        script.attach_table();
        let join = JoinRequest {
            tables: Sides::from_fn(|_| "t".into()),
            spec: JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], How::Inner),
            policy: Policy::Lazy,
        };
        let into = "s3://bucket/out".into();
        let request = JobRequest { into, deadline, ..request("join", Work::Join(join)) };
        script.feed([ask(Request::Submit(request.into()))]);
        script.work_until_inspection();
        script.answer_all(inspects, script.inspected());
        let inspector = script.work_until_inspection();
        (script, inspector)
    }

    fn attach_table(&mut self) {
        let columns = Arc::new(parse_message_type("message t { optional int64 key; }").unwrap());
        let writer = SerializedFileWriter::new(Vec::new(), columns, Arc::default()).unwrap();
        let schemas = vec![Schema(writer.into_inner().unwrap())];
        let described = Described { schemas, files: vec![("t/0.parquet".into(), FACTS, 0)] };
        self.feed([submit("t", Work::Attach { folder: "t".into(), allows_absent: false })]);
        self.answer_all(|it| matches!(it, Question::Describe { .. }), Answer::Described(described));
    }

    fn work_until_inspection(&mut self) -> u32 {
        let mut window = Span::new(0, 0);
        for _ in 0..100 {
            if let Some(inspector) = self.asked_of(inspects) {
                return inspector;
            }
            self.now += Duration::from_millis(100);
            let beat = |worker| Input::Event(worker, Event::Heartbeat(Heartbeat::default()));
            self.feed([beat(WorkerId(0)), beat(WorkerId(1)), Input::Tick]);
            for (worker, order) in std::mem::take(&mut self.ordered) {
                let event = match order {
                    JobOrder::Window(span) => {
                        window = span;
                        JobEvent::Hungry
                    }
                    JobOrder::Scan(scan) => {
                        JobEvent::Scanned(scanned(scan.split, window, SplitTotals::default()))
                    }
                    JobOrder::Claim(Claim { id, .. }) => {
                        JobEvent::Written(id, Written { facts: FACTS, intake: Sides::default() })
                    }
                    _ => JobEvent::Hungry,
                };
                self.feed([Input::Event(worker, Event::Job(self.last_job(), event))]);
            }
        }
        panic!("no table is inspected");
    }

    /// The table is new, and every segment that was accepted so far is there.
    fn inspected(&self) -> Answer {
        let stored = self.commands().filter_map(|command| match command {
            Command::Enter(_, Entry::Accept(it, _)) => Some((it.id.serial, it.facts.bytes)),
            _ => None,
        });
        Answer::Found(Finding::Inspected(Intent { version: 0, time_millis: 0 }, stored.collect()))
    }

    fn intended(&self) -> Option<&Summary> {
        self.commands().find_map(|command| match command {
            Command::Intend { summary, .. } => Some(&**summary),
            _ => None,
        })
    }
}

#[test]
fn an_inspection_from_before_a_redo_binds_the_job_to_nothing() {
    let (mut script, inspector) = Script::inspecting(None);
    script.feed([Input::Tick]);
    let stale = script.inspected();
    let other_totals = SplitTotals { dropped_rows: 1, ..SplitTotals::default() };
    let (split, window) = (SplitId { side: Side::Left, index: 0 }, Span::single(0));
    let scanned = vec![scanned(split, window, other_totals)];
    let held = JobHoldings { job: script.last_job(), window, scanned, claims: Vec::new() };
    script.connect(1 - inspector, Holdings { jobs: vec![held] });
    script.answer(inspector, inspects, stale);
    assert!(script.commands().any(|it| matches!(it, Command::Enter(_, Entry::Redo { .. }))));
    assert!(script.intended().is_none());

    script.work_until_inspection();
    script.feed([Input::Tick]);
    script.answer_all(inspects, script.inspected());
    assert!(script.intended().is_some());
}

#[test]
fn the_summary_tells_of_a_missed_deadline() {
    let (mut script, _) = Script::inspecting(Some(Timestamp(1)));
    script.feed([Input::Tick]);
    script.answer_all(inspects, script.inspected());
    assert_eq!(script.intended().unwrap().warnings, ["the join has missed its deadline"]);
}
