//! How a worker finds the leader, moves to the next one, and refuses the wrong one.

use lazyjoin_model::{ClusterId, WitnessedPosition, WorkerId};
use lazyjoin_protocol::session::*;
use lazyjoin_worker::{Config, Worker, WorkerError};

use crate::harness::{CLUSTER, Harness, soon};
use crate::tables::{JOB, Job};

fn welcome(cluster: ClusterId, term: u64) -> HelloReply {
    HelloReply::Welcome { worker: WorkerId(0), cluster, term }
}

#[tokio::test]
async fn the_next_leader_takes_over_from_a_silent_one() {
    let mut harness = Harness::new().await;
    let ([worker], [mut silent]) = harness.workers().await;
    let job = Job::new(&harness.input(), &mut silent, 2000, 10).await;
    job.scan_all(&mut silent).await;
    let task = job.whole_task(1);
    silent.tell(JobOrder::Task(task)).await;

    let mut second = harness.welcome(1, 0, 2).await;
    let [held] = &second.retained_work.jobs[..] else { panic!("{:?}", second.retained_work) };
    assert_eq!((held.scanned.len(), &held.tasks[..]), (job.scans.len(), &[(task, None)][..]));
    second.order(Order::Open(job.descriptor.clone())).await;
    second.expect_event(Event::Job(JOB, JobEvent::ReadyForTask)).await;
    second.tell(job.sources(&[0])).await;
    assert_eq!(second.result(task, &worker.data).await, job.expected());

    drop(second);
    let third = harness.welcome(0, 0, 3).await;
    assert_eq!(third.retained_work.jobs[0].tasks[0].1.unwrap().stats.rows, 2000);
}

#[tokio::test]
async fn a_hint_leads_to_a_coordinator_that_was_not_listed() {
    let mut harness = Harness::new().await;
    let [listed, leader] = [0, 1].map(|index| harness.coordinators[index].local_address());
    let _worker = harness.start(Config { coordinators: vec![listed], ..harness.config(0) }).await;
    // A worker gives up on a hello whose answer is late, and sends another. So each is answered.
    let (mut follower, hint) =
        (harness.coordinators.remove(0), HelloReply::NotLeader { leader: Some(leader) });
    tokio::spawn(async move {
        loop {
            let mut connection = follower.accept().await;
            while connection.recv::<Hello>().await.is_ok() {
                connection.send(&hint).await.ok();
            }
        }
    });
    harness.welcome(0, 0, 1).await;
}

#[tokio::test]
async fn an_older_term_or_another_cluster_is_refused_even_after_a_restart() {
    let mut harness = Harness::new().await;
    let worker = harness.start(harness.config(0)).await;
    let mut session = harness.welcome(0, 0, 5).await;
    let position = WitnessedPosition { cluster: CLUSTER, term: 4, index: 100 };
    for position in [position, WitnessedPosition { index: 99, ..position }] {
        assert_eq!(session.ask(Question::Witness(position, vec![])).await, Answer::Synced);
    }
    let incarnation = session.hello.incarnation;
    drop(session);
    assert!(harness.greet(0, welcome(CLUSTER, 4)).await.is_none());
    assert!(harness.greet(0, welcome(ClusterId(1), 9)).await.is_none());
    worker.stop().await;

    harness.coordinators = Harness::with_security(harness.security.clone()).await.coordinators;
    let _worker = harness.start(harness.config(0)).await;
    assert!(harness.greet(0, welcome(CLUSTER, 3)).await.is_none());
    assert!(harness.greet(0, welcome(ClusterId(1), 9)).await.is_none());
    let hello = harness.welcome(0, 0, 4).await.hello;
    assert_eq!(hello.witnessed_position, Some(position));
    assert_ne!(hello.incarnation, incarnation);
}

#[tokio::test]
async fn a_worker_with_the_wrong_keys_says_so_and_ends() {
    let (harness, other) = (Harness::new().await, Harness::new().await);
    let ended = soon(other.start(harness.config(0)).await.ended()).await;
    assert!(matches!(ended, Err(WorkerError::Refused(reason)) if reason.contains("--keys")));
}

#[tokio::test]
async fn two_workers_cannot_share_a_data_folder() {
    let harness = Harness::new().await;
    let _first = harness.start(harness.config(0)).await;
    let second = Worker::start(harness.config(0), harness.security.clone()).await;
    assert!(matches!(second, Err(WorkerError::DataInUse { .. })));
}
