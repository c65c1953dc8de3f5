//! A job that may have been reported as failed goes on only once a client has claimed it.

use std::time::Duration;

use lazyjoin_catalog::QuorumCommand;
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::Question;

use crate::script::{Script, ask};

#[test]
fn a_claim_outlasts_its_leader() {
    let goes_on = |script: &mut Script| {
        script.read_slowly(2, 5);
        script.witness_and_confirm();
        script.read_slowly(2, 1);
        script.asked_of(|it| matches!(it, Question::StorageRequest(_))).is_some()
    };
    let script = Script::joining("s3://bucket/out", None);
    let job = script.leader.catalog().jobs().all_running()[0].id;
    let mut script = script.with_next_leader_after(QuorumCommand::AwaitClient(job).into());
    assert!(!goes_on(&mut script));
    script.feed([ask(Request::Job { name: "join".into(), wait: Duration::from_secs(1) })]);
    assert!(goes_on(&mut script));
    assert!(goes_on(&mut script.with_next_leader()));
}
