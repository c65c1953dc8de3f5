//! Second copies whose pages cross the link in a denser form.

use std::fs;

use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{CreditGrant, DataRequest, Piece};
use lazyjoin_protocol::session::*;
use lazyjoin_worker::{Config, segment_path};

use crate::harness::{Harness, Running, Session, dial, listen, soon};
use crate::tables::Job;

/// A worker that has joined coordinates, and one that has yet to measure its link.
struct Pair {
    harness: Harness,
    workers: [Running; 2],
    sessions: [Session; 2],
    segment: SegmentId,
    stats: FileStats,
}

impl Pair {
    async fn new() -> Pair {
        let mut harness = Harness::new().await;
        // With threads to spare, its processors are never the limit.
        let config = Config { threads: 4, memory_bytes: 256 * MIB, ..harness.config(0) };
        let (writer, mut session) = harness.start_and_welcome(0, config).await;
        let config = harness.config(1);
        let (copier, other_session) = harness.start_and_welcome(1, config).await;
        let job = Job::new(&harness.input(), &mut session, 60_000, 0).await;
        job.scan_all(&mut session).await;
        let task = job.whole_task(1);
        job.assign(&mut session, task, &[0]).await;
        let stats = session.outcome(task).await.unwrap().stats;
        let (workers, sessions) = ([writer, copier], [session, other_session]);
        Pair { harness, workers, sessions, segment: task.id, stats }
    }

    /// Has the copy made through a relay, which may change a byte of the first packed page. Returns how it
    /// ended, and the bytes that crossed.
    async fn copy(&mut self, damages: bool) -> (Result<(), Fault>, u64) {
        let Pair { harness, workers, sessions: [_, session], segment, stats } = self;
        let (segment, stats, from) = (*segment, *stats, WorkerId(9));
        let mut relay = listen(&harness.security).await;
        session.order(Order::Peers([(from, relay.local_address())].into_iter().collect())).await;
        session
            .order(Order::Copy { segment, stats, from, attached: None, need: Need::Ordinary })
            .await;
        let mut asker = soon(relay.accept()).await;
        let mut source = dial(&harness.security, &workers[0]).await;
        let request = asker.recv::<DataRequest>().await.unwrap();
        let DataRequest::ReadPacked { mut credit_bytes, .. } = request else {
            panic!("{request:?}")
        };
        source.send(&request).await.unwrap();
        let (mut bytes, mut spent_bytes, mut is_due, mut has_ended) = (0, 0, false, false);
        while !has_ended {
            tokio::select! {
                grant = asker.recv::<CreditGrant>() => {
                    let Ok(grant) = grant else { break };
                    credit_bytes += grant.0;
                    source.send(&grant).await.unwrap();
                }
                piece = soon(source.recv::<Piece>()) => {
                    let mut piece = piece.unwrap();
                    match &mut piece {
                        Piece::Packed { saved_bytes, .. } => {
                            is_due = damages && spent_bytes == bytes;
                            spent_bytes += u64::from(*saved_bytes);
                        }
                        Piece::Bytes(part) => {
                            (bytes, spent_bytes) = (bytes + part.len() as u64, spent_bytes + part.len() as u64);
                            if part.len() > 200 && std::mem::take(&mut is_due) {
                                *part = [&part[..200], &[!part[200]], &part[201..]].concat().into();
                            }
                        }
                        _ => {
                            has_ended = true;
                            assert_eq!([spent_bytes, credit_bytes], [stats.bytes; 2]);
                        }
                    }
                    has_ended |= asker.send(&piece).await.is_err();
                }
            }
        }
        let outcome = |event: &Event| match event {
            Event::Copied(_, outcome) => Some(outcome.clone()),
            _ => None,
        };
        (session.expect(outcome).await, bytes)
    }

    fn files(&self) -> [Option<Vec<u8>>; 2] {
        self.workers
            .each_ref()
            .map(|it| fs::read(segment_path(&it.data, self.segment, &self.stats)).ok())
    }
}

#[tokio::test]
async fn a_copy_of_coordinates_sends_fewer_bytes_and_is_the_same_file() {
    let mut pair = Pair::new().await;
    let (outcome, bytes) = pair.copy(false).await;
    assert_eq!(outcome, Ok(()));
    assert!(bytes < pair.stats.bytes / 10 * 9, "{bytes} of {}", pair.stats.bytes);
    let [first, second] = pair.files();
    assert!(first.is_some() && first == second);
}

#[tokio::test]
async fn a_packed_page_that_comes_out_wrong_is_never_stored_and_the_next_try_sends_the_file() {
    let mut pair = Pair::new().await;
    assert!(pair.copy(true).await.0.is_err());
    assert_eq!(pair.files()[1], None);
    assert_eq!(pair.copy(false).await, (Ok(()), pair.stats.bytes));
    let [first, second] = pair.files();
    assert!(first.is_some() && first == second);
}
