//! The tables that a client attaches for one job do not outlast that client.

use lazyjoin_model::{JobRequest, SegmentId, Work};
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::{Answer, Described, DescribedFile, Question};

use crate::objects::STATS;
use crate::script::{Script, ask, request, schema};
use crate::trimming::SOUND;
use crate::{confirms, keeps, one_file};

impl Script {
    fn begin_listing(&mut self, job: &str, table: &str) {
        let work = Work::attach("t");
        let listing = request(job, work.clone()).listing(rand::random(), table.into(), work);
        self.feed([ask(Request::Submit(listing.into()))]);
    }

    fn end_listing(&mut self) {
        let file = DescribedFile {
            path: "t/0.parquet".into(),
            stats: STATS,
            schema_index: 0,
            state: None,
        };
        let found = Described { schemas: vec![schema()], files: vec![file], ..Default::default() };
        self.answer_all(|it| matches!(it, Question::Describe { .. }), Answer::Described(found));
    }

    fn tables_after(&mut self, seconds: u64) -> Vec<&str> {
        self.read_slowly(2, seconds);
        self.leader.catalog().tables().all_named().map(|(name, _)| name).collect()
    }
}

#[test]
fn a_temporary_table_is_dropped_once_its_client_can_have_no_more_use_for_it() {
    let mut script = Script::with_two_workers();
    script.attach_table(STATS);
    for (job, table) in [("killed", "left"), ("slow", "first")] {
        script.begin_listing(job, table);
        script.end_listing();
    }
    assert_eq!(script.tables_after(100), ["first", "left", "t"]);
    script.begin_listing("slow", "second");
    assert_eq!(script.tables_after(30), ["first", "t"]);
    script.end_listing();
    assert_eq!(script.tables_after(100), ["first", "second", "t"]);
    assert_eq!(script.with_next_leader().tables_after(130), ["t"]);
}

#[test]
fn rows_that_were_to_be_printed_are_dropped_but_no_table_that_a_user_has_named_so() {
    let mut script = Script::with_two_workers();
    for (name, is_name_generated) in [("killed", true), ("mine", false)] {
        let load = request(name, Work::Load { digest: Default::default() });
        let load = JobRequest { into: JobRequest::printed_table(name), is_name_generated, ..load };
        script.feed([ask(Request::Submit(load.into()))]);
        let files = one_file(SegmentId { job: script.last_job(), serial: 0 });
        script.feed([ask(Request::Loaded { name: name.into(), schema: schema(), files })]);
        script.answer_all(confirms, SOUND);
        for _ in 0..2 {
            script.witness_and_confirm();
            script.answer_all(keeps, Answer::Synced);
        }
    }
    assert_eq!(script.tables_after(100), ["rows-of-killed", "rows-of-mine"]);
    assert_eq!(script.tables_after(30), ["rows-of-mine"]);
}
