//! Scans, pulls and joins.

use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{DataRequest, Piece, Pull};
use lazyjoin_protocol::session::*;
use lazyjoin_worker::Config;

use crate::harness::{Harness, Session, damage, dial, listen, soon};
use crate::tables::{JOB, Job, source};

/// With this much padding, 16,000 rows overflow the least memory.
const WIDE: usize = 1000;

async fn heartbeat_with(session: &mut Session, wanted: impl Fn(&Heartbeat) -> bool) {
    let pick = |event: &Event| matches!(event, Event::Heartbeat(it) if wanted(it)).then_some(());
    session.expect(pick).await;
}

fn traffic(heartbeat: &Heartbeat) -> Traffic {
    heartbeat.traffic.first().map(|it| it.1).unwrap_or_default()
}

#[tokio::test]
async fn tasks_that_tile_the_box_add_up_to_the_join() {
    let mut harness = Harness::new().await;
    let (workers, mut sessions) = harness.workers::<3>().await;
    let job = Job::new(&harness.input(), &mut sessions[0], 16_000, WIDE).await;
    // The second task holds the right void, and so needs the keys of the first one's right split.
    let whole = job.descriptor.extent.whole();
    let low = Cover { partitions: Span::new(0, 9), ..whole };
    let first = Cover { splits: Sides { right: Span::single(0), ..low.splits }, ..low };
    let covers = [first, low.without(first)[0], whole.without(low)[0]];
    let tasks = [0, 1, 2].map(|worker| job.task(worker as u64, covers[worker]));
    for (session, task) in sessions.iter_mut().zip(tasks) {
        session.order(Order::Open(job.descriptor.clone())).await;
        session.tell(JobOrder::Task(task)).await;
    }
    for (scan, worker) in job.scans.iter().zip((0..3).cycle()) {
        sessions[worker as usize].scan(scan).await.unwrap();
        for session in &mut sessions {
            session
                .tell(JobOrder::Sources([source(scan.split, &[worker])].into_iter().collect()))
                .await;
        }
    }

    let mut pairs = Vec::new();
    for ((session, task), worker) in sessions.iter_mut().zip(tasks).zip(&workers) {
        session.expect_event(Event::Job(JOB, JobEvent::Fetched(task.id))).await;
        pairs.extend(session.result(task, &worker.data).await);
    }
    pairs.sort();
    assert_eq!(pairs, job.expected());
    let from_2 = |flow: &Flow| flow.from == WorkerId(2) && flow.bytes > 0 && flow.waited_micros > 0;
    heartbeat_with(&mut sessions[0], |it| it.flows.iter().any(from_2)).await;
    heartbeat_with(&mut sessions[0], |it| {
        let Traffic { shuffled_bytes, spilled_bytes, resent_bytes, .. } = traffic(it);
        shuffled_bytes > MIB && spilled_bytes > 0 && resent_bytes == 0
    })
    .await;
}

#[tokio::test]
async fn a_sender_that_falls_silent_in_mid_answer_is_replaced_and_its_blocks_discarded() {
    let mut harness = Harness::new().await;
    let (workers, [mut receiver, mut sender]) = harness.workers().await;
    let job = Job::new(&harness.input(), &mut sender, 2000, 10).await;
    job.scan_all(&mut sender).await;
    let mut flaky = listen(&harness.security).await;
    receiver
        .order(Order::Peers([(WorkerId(9), flaky.local_address())].into_iter().collect()))
        .await;
    job.assign(&mut receiver, job.whole_task(1), &[9, 1]).await;

    // Relays a true answer, all but its end.
    let mut asker = soon(flaky.accept()).await;
    let mut source = dial(&harness.security, &workers[1]).await;
    source.send(&asker.recv::<DataRequest>().await.unwrap()).await.unwrap();
    while let piece @ (Piece::Block { .. } | Piece::Bytes(_)) = source.recv().await.unwrap() {
        asker.send(&piece).await.unwrap();
    }

    assert_eq!(receiver.result(job.whole_task(1), &workers[0].data).await, job.expected());
    heartbeat_with(&mut receiver, |it| it.unreachable == [WorkerId(9)]).await;
    let was_sent_twice =
        |it: Traffic| it.resent_bytes > 0 && it.shuffled_bytes == 2 * it.resent_bytes;
    heartbeat_with(&mut receiver, |it| was_sent_twice(traffic(it))).await;
}

#[tokio::test]
async fn an_answer_that_lacks_a_block_of_keys_is_pulled_again() {
    let mut harness = Harness::new().await;
    let (workers, [mut receiver, mut sender]) = harness.workers().await;
    let job = Job::new(&harness.input(), &mut sender, 2000, 10).await;
    job.scan_all(&mut sender).await;
    let mut lossy = listen(&harness.security).await;
    // The right void alone: the left rows that match none of the right side's keys.
    let whole = job.descriptor.extent.whole();
    let void = Span::single(job.descriptor.extent.splits.right);
    let task = job.task(1, Cover { splits: Sides { right: void, ..whole.splits }, ..whole });
    receiver
        .order(Order::Peers([(WorkerId(9), lossy.local_address())].into_iter().collect()))
        .await;
    job.assign(&mut receiver, task, &[9, 1]).await;

    // Relays a true answer, all but one block of keys.
    let mut asker = soon(lossy.accept()).await;
    let mut source = dial(&harness.security, &workers[1]).await;
    source.send(&asker.recv::<DataRequest>().await.unwrap()).await.unwrap();
    let mut has_lost = false;
    loop {
        let piece: Piece = source.recv().await.unwrap();
        if matches!(piece, Piece::Block { keys_only: true, .. }) && !has_lost {
            assert!(matches!(source.recv().await.unwrap(), Piece::Bytes(_)));
            has_lost = true;
            continue;
        }
        asker.send(&piece).await.unwrap();
        if matches!(piece, Piece::End(_)) {
            break;
        }
    }
    assert!(has_lost);
    drop((asker, lossy));

    let unmatched = Vec::from_iter(job.expected().into_iter().filter(|pair| pair.1.is_none()));
    assert_eq!(receiver.result(task, &workers[0].data).await, unmatched);
}

#[tokio::test]
async fn rows_that_a_damaged_bloom_filter_dropped_are_pulled_again() {
    let mut harness = Harness::new().await;
    let (workers, [mut receiver, mut sender]) = harness.workers().await;
    let mut job = Job::new(&harness.input(), &mut sender, 2000, 10).await;
    let mut descriptor = JobDescriptor::clone(&job.descriptor);
    descriptor.spec.how = JoinType::Inner;
    job.descriptor = descriptor.into();
    job.scan_all(&mut sender).await;
    let mut faulty = listen(&harness.security).await;
    receiver
        .order(Order::Peers([(WorkerId(9), faulty.local_address())].into_iter().collect()))
        .await;
    // The small side comes straight from the sender, and the big side through the relay if it can.
    let workers_of = |split: SplitId| if split.side == Side::Left { &[9, 1][..] } else { &[1] };
    let sources = job.scans.iter().map(|scan| source(scan.split, workers_of(scan.split)));
    receiver.order(Order::Open(job.descriptor.clone())).await;
    receiver.tell(JobOrder::Sources(sources.collect())).await;
    receiver.tell(JobOrder::Task(job.whole_task(1))).await;

    // Relays a pull with the second half of its filter cleared, and the whole answer to it.
    let mut asker = soon(faulty.accept()).await;
    let mut source = dial(&harness.security, &workers[1]).await;
    let DataRequest::Pull(mut pull) = asker.recv().await.unwrap() else { panic!("it is no pull") };
    let (_, filter) = pull.filter.as_mut().expect("the first task tries a filter");
    let mut damaged = filter.to_vec();
    damaged[filter.len() / 2..].fill(0);
    *filter = damaged.into();
    source.send(&DataRequest::Pull(pull)).await.unwrap();
    loop {
        let piece: Piece = source.recv().await.unwrap();
        if asker.send(&piece).await.is_err() || matches!(piece, Piece::End(_)) {
            break;
        }
    }
    drop(faulty);

    let matched = Vec::from_iter(job.expected().into_iter().filter(|pair| pair.1.is_some()));
    assert_eq!(receiver.result(job.whole_task(1), &workers[0].data).await, matched);
}

#[tokio::test]
async fn receivers_that_never_read_hold_up_no_other() {
    let mut harness = Harness::new().await;
    let (workers, [mut receiver, mut sender]) = harness.workers().await;
    let job = Job::new(&harness.input(), &mut sender, 16_000, WIDE).await;
    job.scan_all(&mut sender).await;
    let rows = Sides { left: vec![0, 1, 2, 3], right: vec![] };
    let partitions = job.descriptor.extent.whole().partitions;
    let pull = Pull {
        job: JOB,
        partitions,
        rows,
        keys: Sides::default(),
        filter: None,
        level: Default::default(),
    };
    let request = DataRequest::Pull(pull);
    let mut deaf = Vec::new();
    for _ in 0..50 {
        let mut connection = dial(&harness.security, &workers[1]).await;
        connection.send(&request).await.unwrap();
        // Once the buffers are short, batches are too small to be announced as trains.
        let first = match soon(connection.recv()).await.unwrap() {
            Piece::Train { .. } => soon(connection.recv()).await.unwrap(),
            piece => piece,
        };
        assert!(matches!(first, Piece::Block { .. }), "{first:?}");
        deaf.push(connection);
    }
    job.assign(&mut receiver, job.whole_task(1), &[1]).await;
    assert_eq!(receiver.result(job.whole_task(1), &workers[0].data).await, job.expected());
}

#[tokio::test]
async fn damaged_scratch_is_reported_and_the_task_waits_for_a_new_scan() {
    let mut harness = Harness::new().await;
    let (workers, [mut receiver, mut sender]) = harness.workers().await;
    let job = Job::new(&harness.input(), &mut sender, 16_000, WIDE).await;
    job.scan_all(&mut sender).await;
    let scratch = std::fs::read_dir(workers[1].data.join("scratch")).unwrap();
    // A draft is some small file of the worker's on its way into place, and may be gone at any moment.
    let files = scratch.map(Result::unwrap);
    let spilled = files.filter(|it| !it.file_name().to_string_lossy().starts_with("draft-"));
    spilled.for_each(|file| damage(&file.path()));
    job.assign(&mut receiver, job.whole_task(1), &[1]).await;
    let is_damage = |it: &Event| {
        matches!(it, Event::Job(_, JobEvent::ScanFailed { fault: Fault::Disk(_), .. }))
    };
    sender.expect(|event| is_damage(event).then_some(())).await;

    job.scan_all(&mut receiver).await;
    receiver.tell(job.sources(&[0])).await;
    assert_eq!(receiver.result(job.whole_task(1), &workers[0].data).await, job.expected());
}

#[tokio::test]
async fn scratch_is_enforced_and_a_pass_makes_do_with_it() {
    let mut harness = Harness::new().await;
    let config = Config { scratch_bytes: Some(4 * MIB), ..harness.config(0) };
    let (worker, mut session) = harness.start_and_welcome(0, config).await;
    let job = Job::new(&harness.input(), &mut session, 16_000, WIDE).await;
    session.order(Order::Open(job.descriptor.clone())).await;
    let mut faults = Vec::new();
    for scan in &job.scans {
        faults.extend(session.scan(scan).await.err());
    }
    assert!(!faults.is_empty() && faults.iter().all(|fault| *fault == Fault::ScratchFull));

    let mut pairs = Vec::new();
    let whole = job.descriptor.extent.whole();
    for start in whole.partitions.iter().step_by(2) {
        let partitions = Span::new(start, start + 2);
        session.tell(JobOrder::Pass(partitions)).await;
        job.scan_all(&mut session).await;
        session.tell(job.sources(&[0])).await;
        let task = job.task(start.into(), Cover { partitions, ..whole });
        session.tell(JobOrder::Task(task)).await;
        pairs.extend(session.result(task, &worker.data).await);
    }
    pairs.sort();
    assert_eq!(pairs, job.expected());

    let rows = Sides { left: vec![0], right: vec![] };
    let outside = Pull {
        job: JOB,
        partitions: Span::single(0),
        rows,
        keys: Sides::default(),
        filter: None,
        level: Default::default(),
    };
    let mut connection = dial(&harness.security, &worker).await;
    connection.send(&DataRequest::Pull(outside)).await.unwrap();
    assert_eq!(connection.recv::<Piece>().await.unwrap(), Piece::End(Err(Fault::Missing)));
}

#[tokio::test]
async fn a_changed_input_file_is_noticed_with_or_without_a_restart() {
    let mut harness = Harness::new().await;
    let (_workers, [mut describer, mut stranger]) = harness.workers().await;
    let job = Job::new(&harness.input(), &mut describer, 2000, 10).await;
    damage(&harness.input().join("left/0.parquet"));
    for session in [&mut describer, &mut stranger] {
        session.order(Order::Open(job.descriptor.clone())).await;
        assert_eq!(session.scan(&job.scans[0]).await, Err(Fault::Changed));
        assert_eq!(session.scan(&job.scans[1]).await.unwrap().totals.shipped.rows, 500);
    }
}

#[tokio::test]
async fn a_worker_that_has_written_an_identical_twin_keeps_it_as_the_copy() {
    let mut harness = Harness::new().await;
    let (_workers, [mut first, mut second]) = harness.workers().await;
    let job = Job::new(&harness.input(), &mut first, 4000, 10).await;
    job.scan_all(&mut first).await;
    job.scan_all(&mut second).await;
    let twin_of = |serial, other, worker| Task {
        twin: Some(Twin { id: job.whole_task(other).id, worker: WorkerId(worker) }),
        ..job.whole_task(serial)
    };
    let (task, twin) = (twin_of(1, 2, 1), twin_of(2, 1, 0));
    job.assign(&mut first, task, &[0]).await;
    // This worker has its rows in other blocks, from two senders.
    let sources = job.scans.iter().map(|scan| source(scan.split, &[scan.split.index % 2]));
    second.tell(JobOrder::Sources(sources.collect())).await;
    second.tell(JobOrder::Task(twin)).await;
    let stats = first.outcome(task).await.unwrap().stats;
    assert_eq!(second.outcome(twin).await.unwrap().stats, stats);

    // No worker has this number, so a copy can succeed only without a transfer.
    let (segment, from) = (task.id, WorkerId(9));
    let copied = |event: &Event| match event {
        Event::Copied(_, outcome) => Some(outcome.is_ok()),
        _ => None,
    };
    let other_stats = FileStats { checksum: Checksum(!stats.checksum.0), ..stats };
    second
        .order(Order::Copy {
            segment,
            stats: other_stats,
            from,
            attached: None,
            need: Need::Ordinary,
        })
        .await;
    assert!(!second.expect(copied).await, "a twin with another checksum passed for the copy");
    second.order(Order::Copy { segment, stats, from, attached: None, need: Need::Ordinary }).await;
    second.tell(JobOrder::Release(twin.id)).await;
    assert!(second.expect(copied).await, "the identical twin was not used");

    second.order(Order::DeleteSegments(vec![twin.id])).await;
    assert_eq!(
        second.ask(Question::Verify(vec![(segment, stats)])).await,
        Answer::MissingCopies(vec![])
    );
    let stored = second.ask(Question::Inventory(Some(JOB))).await;
    assert_eq!(stored, Answer::Inventory(vec![StoredCopy::new(segment, &stats)]));
    heartbeat_with(&mut second, |it| traffic(it).recomputed_bytes == stats.bytes).await;
}
