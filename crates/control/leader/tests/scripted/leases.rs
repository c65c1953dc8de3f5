//! A replaced version stays for as long as its lease is renewed, and no longer.

use std::time::Duration;

use lazyjoin_catalog::RecoveryCommand;
use lazyjoin_model::{JobRequest, Work};
use lazyjoin_protocol::client::{Lease, LeaseRequest, Request, Response};
use lazyjoin_protocol::session::{Answer, Described, DescribedFile, Question};

use crate::objects::STATS;
use crate::script::{Script, ask, request, schema};

impl Script {
    fn replace_table(&mut self, job: &str) {
        let job = JobRequest { into: "t".into(), replace: true, ..request(job, Work::attach("t")) };
        self.feed([ask(Request::Submit(job.into()))]);
        let file = DescribedFile {
            path: "t/0.parquet".into(),
            stats: STATS,
            schema_index: 0,
            state: None,
        };
        let found = Described { schemas: vec![schema()], files: vec![file], ..Default::default() };
        self.answer_all(|it| matches!(it, Question::Describe { .. }), Answer::Described(found));
        self.witness_and_confirm();
        self.answer_all(|it| matches!(it, Question::StoreManifest { .. }), Answer::Synced);
    }

    fn lease(&mut self, earlier: Option<Lease>) -> Option<Lease> {
        let (sequence, length) = (earlier.map(|it| it.sequence), Duration::from_secs(60));
        let request = LeaseRequest { table: "t".into(), sequence, length, wants_files: false };
        match self.reply_to(Request::Lease(request)).ok()? {
            Response::Leased(lease, None) => Some(lease),
            other => panic!("{other:?}"),
        }
    }

    fn is_deleted_after(&mut self, seconds: u64, lease: Lease) -> bool {
        self.read_slowly(2, seconds);
        self.witness_and_confirm();
        self.deleted.contains(&lease.version)
    }
}

fn leased_and_replaced() -> (Script, Lease) {
    let mut script = Script::with_two_workers();
    script.replace_table("first");
    let old = script.lease(None).unwrap();
    script.replace_table("second");
    assert!(script.lease(None).unwrap().sequence > old.sequence);
    (script, old)
}

#[test]
fn a_lease_outlasts_a_replacement_and_a_leader_and_ends_once_it_is_not_renewed() {
    let (mut script, old) = leased_and_replaced();
    for _ in 0..3 {
        assert!(!script.is_deleted_after(50, old));
        assert_eq!(script.lease(Some(old)), Some(old));
    }
    let mut script = script.with_next_leader();
    assert!(!script.is_deleted_after(50, old));
    assert_eq!(script.lease(Some(old)), Some(old));
    assert!(script.is_deleted_after(70, old));
    assert_eq!(script.lease(Some(old)), None);
}

#[test]
fn a_drop_ends_the_leases_on_all_versions_of_its_table() {
    let (mut script, old) = leased_and_replaced();
    let new = script.lease(None).unwrap();
    script.reply_to(Request::Drop { table: "t".into(), version: new.version, token: 1 }).unwrap();
    for lease in [old, new] {
        assert!(script.is_deleted_after(1, lease));
        assert_eq!(script.lease(Some(lease)), None);
    }
}

#[test]
fn a_version_that_follows_a_recovery_has_a_higher_number_than_those_before() {
    let (mut lost, _) = leased_and_replaced();
    let mut before = lost.lease(None).unwrap();
    // Epochs are times in milliseconds, and these two are as near as such epochs can be.
    for (epoch, commits) in [(1_800_000_000_000, 2), (1_800_000_000_064, 1)] {
        let mut script = Script::with_two_workers()
            .with_next_leader_after(RecoveryCommand::RequireRecovery { epoch }.into())
            .with_next_leader_after(RecoveryCommand::Recovered { is_complete: true }.into());
        for job in 0..commits {
            script.replace_table(&format!("job-{job}"));
            let after = script.lease(None).unwrap();
            assert!(after.sequence > before.sequence, "{after:?} follows {before:?}");
            assert_eq!(script.lease(Some(after)), Some(after));
            before = after;
        }
    }
}

#[test]
fn a_version_that_follows_the_restore_of_a_whole_cluster_has_a_higher_number_than_those_it_has_lost()
 {
    let after_commits = |epoch, commits| {
        let begin = lazyjoin_catalog::QuorumCommand::BeginEpoch(epoch);
        let mut script = Script::with_two_workers().with_next_leader_after(begin.into());
        (0..commits).for_each(|job| script.replace_table(&format!("job-{job}")));
        script.lease(None).unwrap().sequence
    };
    assert!(after_commits(1_800_000_000_000, 3) < after_commits(1_800_000_000_064, 1));
}
