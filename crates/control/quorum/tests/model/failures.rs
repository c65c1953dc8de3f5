//! A job's failure is logged by a majority and witnessed by no worker. Every coordinator then returns in
//! every condition, and no epoch may take that job for one that is certainly still running.

use lazyjoin_model::{Address, ClusterId, WitnessSets};
use lazyjoin_quorum::rules::{
    BootstrapDecision, Epoch, Evidence, LISTEN_MAX, LogHistory, LogPosition, LogReport,
    WorkerReport, choose_bootstrapper, doubtful_work, majority,
};

const CLUSTER: ClusterId = ClusterId(1);
const JOB: u64 = 7;
/// Where a log may end.
const BEFORE: u64 = 1;
const SUBMITTED: u64 = 2;
const FAILED: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    Silent,
    Running,
    Restarted,
    EmptyDisk,
    /// Its disk has gone back to this index, if it was beyond it.
    OldDisk(u64),
}
use Condition::*;

/// Whether an epoch begins in which the job goes on unasked, if the logs had got so far.
fn resumes(ends: &[u64], conditions: &[Condition]) -> bool {
    let at = |index| LogPosition { term: Epoch(1).bootstrap_term() + 1, index };
    let (worker, position) = (Address("w".into()), Some(at(BEFORE).in_cluster(CLUSTER)));
    let report = |(&end, &condition): (&u64, &Condition)| {
        let end = match condition {
            Silent => return None,
            Running | Restarted => Some(end),
            EmptyDisk => None,
            OldDisk(index) => Some(end.min(index)),
        };
        Some(LogReport {
            history: end.map(|end| LogHistory::new(CLUSTER).continued_to(at(end))),
            open_work: (end == Some(SUBMITTED)).then_some(JOB).into_iter().collect(),
            witnesses: WitnessSets::of([worker.clone()]),
            workers: [(worker.clone(), WorkerReport { position, ..Default::default() })].into(),
            has_caught_up: condition == Running,
            listened: LISTEN_MAX,
            ..LogReport::default()
        })
    };
    let reports = ends.iter().zip(conditions).filter_map(report).collect();
    let evidence = Evidence { members: ends.len(), reports, ..Evidence::default() };
    matches!(choose_bootstrapper(&evidence), BootstrapDecision::Bootstrapper { at, .. }
        if evidence.reports[at].open_work.contains(&JOB) && doubtful_work(&evidence, at).is_empty())
}

fn find_resumed_failure(members: usize, conditions: &[Condition]) -> Option<Vec<Condition>> {
    let end = |member| if member < majority(members) { FAILED } else { SUBMITTED };
    let (ends, kinds) = (Vec::from_iter((0..members).map(end)), conditions.len());
    let outage = |number: usize| {
        Vec::from_iter((0..members).map(|at| conditions[number / kinds.pow(at as u32) % kinds]))
    };
    (0..kinds.pow(members as u32)).map(outage).find(|outage| resumes(&ends, outage))
}

#[test]
fn a_failed_job_never_resumes_by_itself() {
    for members in [1, 3, 5] {
        let conditions =
            [Silent, Running, Restarted, EmptyDisk, OldDisk(BEFORE), OldDisk(SUBMITTED)];
        assert_eq!(find_resumed_failure(members, &conditions), None);
    }
}

#[test]
fn a_job_needs_no_client_if_a_majority_has_run_on() {
    for third in [Silent, Restarted, EmptyDisk, OldDisk(BEFORE)] {
        assert!(resumes(&[SUBMITTED; 3], &[Running, Running, third]));
    }
}
