//! How workers find popular keys together, and pass a long list of them on.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::*;
use lazyjoin_protocol::session::*;

use crate::harness::{Harness, Session};
use crate::tables::{JOB, Job, source};

fn sample(job: &Job, scan: usize) -> Sample {
    let JobDescriptor { spec, schemas, partitioning, .. } = (*job.descriptor).clone();
    let (seed, scan) = (partitioning.seed, job.scans[scan].clone());
    Sample { spec, schemas, seed, scan, keys_max: u32::MAX, narrow: None, census: None }
}

async fn keys_of(session: &mut Session, job: &Job, scan: usize) -> Vec<Fingerprint> {
    let narrow = Some(NarrowKeys { hash_max: u32::MAX, rows_max: u32::MAX });
    let answer = session.ask(Question::Sample(Sample { narrow, ..sample(job, scan) }.into())).await;
    let Answer::Sampled(found) = answer else { panic!("{answer:?}") };
    found.narrow.into_iter().map(|it| Fingerprint::of(it.into())).collect()
}

/// Each key of the first file comes once there, and once in the second.
#[tokio::test]
async fn a_census_finds_the_keys_that_only_the_samples_together_repeat() {
    let mut harness = Harness::new().await;
    let (_workers, mut sessions) = harness.workers::<2>().await;
    let job = Job::new(&harness.input(), &mut sessions[0], 2000, 10).await;
    let mut expected = keys_of(&mut sessions[0], &job, 0).await;
    let ask = async |(position, session): (u32, &mut Session)| {
        let (members, time) = (vec![WorkerId(0), WorkerId(1)], Duration::from_secs(600));
        let census = Some(Census { members, position, rows_max: 500, part_min: 1e-4, time });
        session
            .ask(Question::Sample(Sample { census, ..sample(&job, position as usize) }.into()))
            .await
    };
    let mut found = Vec::new();
    for answer in futures::future::join_all((0..).zip(&mut sessions).map(ask)).await {
        let Answer::Sampled(range) = answer else { panic!("{answer:?}") };
        assert!(range.rows == 1000 && !range.repeated.is_empty());
        found.extend(range.repeated.iter().map(|it| it.0));
    }
    found.sort();
    expected.sort();
    assert_eq!(found, expected);
}

/// The first worker has the whole list and offers none of it, as one that is gone would. Rows meet their
/// partners only if the second worker ends up with the same list.
#[tokio::test]
async fn the_parts_of_a_list_come_from_their_holders_or_else_from_the_leader() {
    let mut harness = Harness::new().await;
    let ([receiver, _second, _third], [mut first, mut second, mut third]) = harness.workers().await;
    let job = Job::new(&harness.input(), &mut first, 2000, 10).await;
    let mut list = keys_of(&mut first, &job, 0).await;
    list.extend((0..100_000).map(Fingerprint::of));
    list.sort();
    let mut whole = (*job.descriptor).clone();
    whole.partitioning.local_hot_partitions = 4;
    let parts = PopularPart::cut(&list, &[0, 1, 2].map(WorkerId));
    let in_parts = Arc::new(JobDescriptor { popular_parts: parts.clone(), ..whole.clone() });
    whole.partitioning.popular = list.clone().into();

    first.order(Order::Open(whole.into())).await;
    second.order(Order::Open(in_parts.clone())).await;
    third.order(Order::Open(in_parts)).await;
    let (left, right) = job.scans.split_at(4);
    second.tell(JobOrder::Scan(right[0].clone())).await;
    second.tell(JobOrder::Popular(vec![1, 2, 3, 4].into())).await;
    // The leader never gives the second worker a part of the third.
    for (session, holder) in [(&mut third, 2), (&mut second, 1)] {
        for &part in parts.iter().filter(|it| it.holder == WorkerId(holder)) {
            session.expect_event(Event::Job(JOB, JobEvent::WantsPopular(part))).await;
            session.tell(JobOrder::Popular(part.bytes(&list).unwrap())).await;
        }
    }
    for &part in parts.iter().filter(|it| it.holder == WorkerId(0)) {
        second.expect_event(Event::Job(JOB, JobEvent::WantsPopular(part))).await;
        second.tell(JobOrder::Popular(part.bytes(&list).unwrap())).await;
    }
    let held = second.expect(|event| match event {
        Event::Job(_, JobEvent::Scanned(scanned)) => Some(scanned.clone()),
        _ => None,
    });
    assert!(held.await.local_hot_run_bytes > 0);
    second.scan(&right[1]).await.unwrap();
    for scan in left {
        first.scan(scan).await.unwrap();
    }
    let sources =
        job.scans.iter().map(|it| source(it.split, &[(it.split.side == Side::Right).into()]));
    first.tell(JobOrder::Sources(sources.collect())).await;
    let task = job.whole_task(1);
    first.tell(JobOrder::Task(task)).await;
    assert_eq!(first.result(task, &receiver.data).await, job.expected());
}
