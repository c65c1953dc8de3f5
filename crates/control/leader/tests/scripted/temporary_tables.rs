//! The tables that a client attaches for one job do not outlast that client.

use lazyjoin_model::Work;
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::{Answer, Described, DescribedFile, Question};

use crate::objects::STATS;
use crate::script::{Script, ask, request, schema};

impl Script {
    fn begin_listing(&mut self, job: &str, table: &str) {
        let work = Work::attach("t");
        let listing = request(job, work.clone()).listing(rand::random(), table.into(), work);
        self.feed([ask(Request::Submit(listing.into()))]);
    }

    fn end_listing(&mut self) {
        let file = DescribedFile { path: "t/0.parquet".into(), stats: STATS, schema_index: 0 };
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
