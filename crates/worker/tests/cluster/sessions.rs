//! Finding the leader, and changing it.

use lazyjoin_model::{ClusterId, Mark, WorkerId};
use lazyjoin_protocol::session::*;
use lazyjoin_worker::{Config, Worker, WorkerError};

use crate::stage::{CLUSTER, Stage, soon};
use crate::tables::{JOB, Job};

fn welcome(cluster: ClusterId, term: u64) -> Greeting {
    Greeting::Welcome { worker: WorkerId(0), cluster, term }
}

#[tokio::test]
async fn the_next_leader_takes_over_from_a_silent_one() {
    let mut stage = Stage::new().await;
    let ([worker], [mut silent]) = stage.workers().await;
    let job = Job::new(&stage.input(), &mut silent, 2000, 10).await;
    job.scan_all(&mut silent).await;
    let claim = job.whole_claim(1);
    silent.tell(JobOrder::Claim(claim)).await;

    let mut second = stage.welcome(1, 0, 2).await;
    let [held] = &second.holdings.jobs[..] else { panic!("{:?}", second.holdings) };
    assert_eq!((held.scanned.len(), &held.claims[..]), (job.scans.len(), &[(claim, None)][..]));
    second.order(Order::Open(job.brief.clone())).await;
    second.expect_event(Event::Job(JOB, JobEvent::Hungry)).await;
    second.tell(job.sources(&[0])).await;
    assert_eq!(second.result(claim, &worker.data).await, job.expected());

    drop(second);
    let third = stage.welcome(0, 0, 3).await;
    assert_eq!(third.holdings.jobs[0].claims[0].1.unwrap().facts.rows, 2000);
}

#[tokio::test]
async fn a_hint_leads_to_a_coordinator_that_was_not_listed() {
    let mut stage = Stage::new().await;
    let [listed, leader] = [0, 1].map(|index| stage.coordinators[index].local_address());
    let _worker = stage.start(Config { coordinators: vec![listed], ..stage.config(0) }).await;
    let mut follower = soon(stage.coordinators[0].accept()).await;
    follower.recv::<Hello>().await.unwrap();
    follower.send(&Greeting::Elsewhere { leader: Some(leader) }).await.unwrap();
    stage.welcome(1, 0, 1).await;
}

#[tokio::test]
async fn an_older_term_or_another_cluster_is_refused_even_after_a_restart() {
    let mut stage = Stage::new().await;
    let worker = stage.start(stage.config(0)).await;
    let mut session = stage.welcome(0, 0, 5).await;
    let mark = Mark { cluster: CLUSTER, term: 4, index: 100 };
    for mark in [mark, Mark { index: 99, ..mark }] {
        assert_eq!(session.ask(Question::Witness(mark)).await, Answer::Synced);
    }
    let incarnation = session.hello.incarnation;
    drop(session);
    assert!(stage.greet(0, welcome(CLUSTER, 4)).await.is_none());
    assert!(stage.greet(0, welcome(ClusterId(1), 9)).await.is_none());
    worker.stop().await;

    stage.coordinators = Stage::with_security(stage.security.clone()).await.coordinators;
    let _worker = stage.start(stage.config(0)).await;
    assert!(stage.greet(0, welcome(CLUSTER, 3)).await.is_none());
    assert!(stage.greet(0, welcome(ClusterId(1), 9)).await.is_none());
    let hello = stage.welcome(0, 0, 4).await.hello;
    assert_eq!(hello.mark, Some(mark));
    assert_ne!(hello.incarnation, incarnation);
}

#[tokio::test]
async fn a_worker_with_the_wrong_keys_says_so_and_ends() {
    let (stage, other) = (Stage::new().await, Stage::new().await);
    let ended = soon(other.start(stage.config(0)).await.ended()).await;
    assert!(matches!(ended, Err(WorkerError::Refused(reason)) if reason.contains("--keys")));
}

#[tokio::test]
async fn two_workers_cannot_share_a_data_folder() {
    let stage = Stage::new().await;
    let _first = stage.start(stage.config(0)).await;
    let second = Worker::start(stage.config(0), stage.security.clone()).await;
    assert!(matches!(second, Err(WorkerError::DataInUse { .. })));
}
