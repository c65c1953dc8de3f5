//! Scans, pulls and joins.

use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{DataRequest, Piece, Pull};
use lazyjoin_protocol::session::*;
use lazyjoin_wire::{Listener, Purpose};
use lazyjoin_worker::Config;

use crate::stage::{Session, Stage, damage, soon};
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
async fn claims_that_tile_the_box_add_up_to_the_join() {
    let mut stage = Stage::new().await;
    let (workers, mut sessions) = stage.workers::<3>().await;
    let job = Job::new(&stage.input(), &mut sessions[0], 16_000, WIDE).await;
    // The second claim holds the right void, and so needs the keys of the first one's right split.
    let whole = job.brief.extent.whole();
    let low = Cover { partitions: Span::new(0, 9), ..whole };
    let first = Cover { splits: Sides { right: Span::single(0), ..low.splits }, ..low };
    let covers = [first, low.without(first)[0], whole.without(low)[0]];
    let claims = [0, 1, 2].map(|worker| job.claim(worker as u64, covers[worker]));
    for (session, claim) in sessions.iter_mut().zip(claims) {
        session.order(Order::Open(job.brief.clone())).await;
        session.tell(JobOrder::Claim(claim)).await;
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
    for ((session, claim), worker) in sessions.iter_mut().zip(claims).zip(&workers) {
        session.expect_event(Event::Job(JOB, JobEvent::Fetched(claim.id))).await;
        pairs.extend(session.result(claim, &worker.data).await);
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
    let mut stage = Stage::new().await;
    let (workers, [mut receiver, mut sender]) = stage.workers().await;
    let job = Job::new(&stage.input(), &mut sender, 2000, 10).await;
    job.scan_all(&mut sender).await;
    let any_port = Address("127.0.0.1:0".into());
    let mut flaky = Listener::bind(&any_port, stage.security.clone()).await.unwrap();
    receiver.order(Order::Peers([(WorkerId(9), flaky.local_address())].into())).await;
    receiver.order(Order::Open(job.brief.clone())).await;
    receiver.tell(job.sources(&[9, 1])).await;
    receiver.tell(JobOrder::Claim(job.whole_claim(1))).await;

    // Relays a true answer, all but its end.
    let mut asker = soon(flaky.accept()).await;
    let mut source = stage.security.connect(&workers[1].address, Purpose::Data).await.unwrap();
    source.send(&asker.recv::<DataRequest>().await.unwrap()).await.unwrap();
    while let piece @ (Piece::Block { .. } | Piece::Bytes(_)) = source.recv().await.unwrap() {
        asker.send(&piece).await.unwrap();
    }

    assert_eq!(receiver.result(job.whole_claim(1), &workers[0].data).await, job.expected());
    heartbeat_with(&mut receiver, |it| it.unreachable == [WorkerId(9)]).await;
    let was_sent_twice =
        |it: Traffic| it.resent_bytes > 0 && it.shuffled_bytes == 2 * it.resent_bytes;
    heartbeat_with(&mut receiver, |it| was_sent_twice(traffic(it))).await;
}

#[tokio::test]
async fn an_answer_that_lacks_a_block_of_keys_is_pulled_again() {
    let mut stage = Stage::new().await;
    let (workers, [mut receiver, mut sender]) = stage.workers().await;
    let job = Job::new(&stage.input(), &mut sender, 2000, 10).await;
    job.scan_all(&mut sender).await;
    let any_port = Address("127.0.0.1:0".into());
    let mut lossy = Listener::bind(&any_port, stage.security.clone()).await.unwrap();
    // The right void alone: the left rows that match none of the right side's keys.
    let whole = job.brief.extent.whole();
    let void = Span::single(job.brief.extent.splits.right);
    let claim = job.claim(1, Cover { splits: Sides { right: void, ..whole.splits }, ..whole });
    receiver.order(Order::Peers([(WorkerId(9), lossy.local_address())].into())).await;
    receiver.order(Order::Open(job.brief.clone())).await;
    receiver.tell(job.sources(&[9, 1])).await;
    receiver.tell(JobOrder::Claim(claim)).await;

    // Relays a true answer, all but one block of keys.
    let mut asker = soon(lossy.accept()).await;
    let mut source = stage.security.connect(&workers[1].address, Purpose::Data).await.unwrap();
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
    assert_eq!(receiver.result(claim, &workers[0].data).await, unmatched);
}

#[tokio::test]
async fn receivers_that_never_read_hold_up_no_other() {
    let mut stage = Stage::new().await;
    let (workers, [mut receiver, mut sender]) = stage.workers().await;
    let job = Job::new(&stage.input(), &mut sender, 16_000, WIDE).await;
    job.scan_all(&mut sender).await;
    let rows = Sides { left: vec![0, 1, 2, 3], right: vec![] };
    let partitions = job.brief.extent.whole().partitions;
    let request = DataRequest::Pull(Pull {
        job: JOB,
        partitions,
        rows,
        keys: Sides::default(),
        filter: None,
    });
    let mut deaf = Vec::new();
    for _ in 0..50 {
        let mut connection =
            stage.security.connect(&workers[1].address, Purpose::Data).await.unwrap();
        connection.send(&request).await.unwrap();
        assert!(matches!(soon(connection.recv()).await.unwrap(), Piece::Block { .. }));
        deaf.push(connection);
    }
    receiver.order(Order::Open(job.brief.clone())).await;
    receiver.tell(job.sources(&[1])).await;
    receiver.tell(JobOrder::Claim(job.whole_claim(1))).await;
    assert_eq!(receiver.result(job.whole_claim(1), &workers[0].data).await, job.expected());
}

#[tokio::test]
async fn damaged_scratch_is_reported_and_the_claim_waits_for_a_new_scan() {
    let mut stage = Stage::new().await;
    let (workers, [mut receiver, mut sender]) = stage.workers().await;
    let job = Job::new(&stage.input(), &mut sender, 16_000, WIDE).await;
    job.scan_all(&mut sender).await;
    let scratch = std::fs::read_dir(workers[1].data.join("scratch")).unwrap();
    scratch.for_each(|file| damage(&file.unwrap().path()));
    receiver.order(Order::Open(job.brief.clone())).await;
    receiver.tell(job.sources(&[1])).await;
    receiver.tell(JobOrder::Claim(job.whole_claim(1))).await;
    let is_damage = |it: &Event| {
        matches!(it, Event::Job(_, JobEvent::ScanFailed { fault: Fault::Disk(_), .. }))
    };
    sender.expect(|event| is_damage(event).then_some(())).await;

    job.scan_all(&mut receiver).await;
    receiver.tell(job.sources(&[0])).await;
    assert_eq!(receiver.result(job.whole_claim(1), &workers[0].data).await, job.expected());
}

#[tokio::test]
async fn scratch_is_enforced_and_a_window_makes_do_with_it() {
    let mut stage = Stage::new().await;
    let config = Config { scratch_bytes: Some(4 * MIB), ..stage.config(0) };
    let (worker, mut session) = stage.enlist(0, config).await;
    let job = Job::new(&stage.input(), &mut session, 16_000, WIDE).await;
    session.order(Order::Open(job.brief.clone())).await;
    let mut faults = Vec::new();
    for scan in &job.scans {
        faults.extend(session.scan(scan).await.err());
    }
    assert!(!faults.is_empty() && faults.iter().all(|fault| *fault == Fault::ScratchFull));

    let mut pairs = Vec::new();
    let whole = job.brief.extent.whole();
    for start in whole.partitions.iter().step_by(2) {
        let partitions = Span::new(start, start + 2);
        session.tell(JobOrder::Window(partitions)).await;
        job.scan_all(&mut session).await;
        session.tell(job.sources(&[0])).await;
        let claim = job.claim(start.into(), Cover { partitions, ..whole });
        session.tell(JobOrder::Claim(claim)).await;
        pairs.extend(session.result(claim, &worker.data).await);
    }
    pairs.sort();
    assert_eq!(pairs, job.expected());

    let rows = Sides { left: vec![0], right: vec![] };
    let outside =
        Pull { job: JOB, partitions: Span::single(0), rows, keys: Sides::default(), filter: None };
    let mut connection = stage.security.connect(&worker.address, Purpose::Data).await.unwrap();
    connection.send(&DataRequest::Pull(outside)).await.unwrap();
    assert_eq!(connection.recv::<Piece>().await.unwrap(), Piece::End(Err(Fault::Missing)));
}

#[tokio::test]
async fn a_changed_input_file_is_noticed_with_or_without_a_restart() {
    let mut stage = Stage::new().await;
    let (_workers, [mut describer, mut stranger]) = stage.workers().await;
    let job = Job::new(&stage.input(), &mut describer, 2000, 10).await;
    damage(&stage.input().join("left/0.parquet"));
    for session in [&mut describer, &mut stranger] {
        session.order(Order::Open(job.brief.clone())).await;
        assert_eq!(session.scan(&job.scans[0]).await, Err(Fault::Changed));
        assert_eq!(session.scan(&job.scans[1]).await.unwrap().totals.shipped.rows, 500);
    }
}
