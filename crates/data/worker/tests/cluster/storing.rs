//! Uploads, copies, damage and deletion.

use std::fs;
use std::os::unix::fs::MetadataExt;

use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{DataRequest, PIECE_BYTES_MAX, Piece, Pull};
use lazyjoin_protocol::packed::PackedText;
use lazyjoin_protocol::session::*;
use lazyjoin_rows::Checksummer;
use lazyjoin_wire::{Connection, Role, Security};
use lazyjoin_worker::{Config, segment_path};

use crate::harness::{Harness, Session, damage, dial, soon};
use crate::tables::JOB;

struct Sample {
    id: SegmentId,
    stats: FileStats,
    bytes: Vec<u8>,
}

impl Sample {
    fn new(serial: u64) -> Sample {
        let bytes: Vec<u8> = (0..1_500_000).map(|at| (at % 251 + serial) as u8).collect();
        let mut checksummer = Checksummer::new();
        checksummer.update(&bytes);
        let checksum = checksummer.finish().checksum();
        let stats = FileStats { bytes: bytes.len() as u64, checksum, ..FileStats::default() };
        Sample { id: SegmentId { job: JOB, serial }, stats, bytes }
    }

    async fn write(&self, connection: &mut Connection) -> Result<(), Fault> {
        connection.send(&DataRequest::Write { segment: self.id, stats: self.stats }).await.unwrap();
        for piece in self.bytes.chunks(PIECE_BYTES_MAX) {
            connection.send(&Piece::Bytes(piece.to_vec().into())).await.unwrap();
        }
        connection.send(&Piece::End(Ok(()))).await.unwrap();
        answer(connection).await.map(drop)
    }

    async fn read(&self, connection: &mut Connection, location: Location) -> Result<(), Fault> {
        let request = DataRequest::Read { location, stats: self.stats, credit_bytes: u64::MAX };
        connection.send(&request).await.unwrap();
        answer(connection).await.map(|bytes| assert!(bytes == self.bytes))
    }

    fn link(&self) -> Link {
        Link { from: self.id, to: SegmentId { job: JobId(!JOB.0), ..self.id }, stats: self.stats }
    }

    async fn copy(&self, session: &mut Session, from: u32) -> Result<(), Fault> {
        let order = Order::Copy {
            segment: self.id,
            stats: self.stats,
            from: WorkerId(from),
            attached: None,
            need: Need::Ordinary,
        };
        session.order(order).await;
        session
            .expect(|event| match event {
                Event::Copied(id, outcome) if *id == self.id => Some(outcome.clone()),
                _ => None,
            })
            .await
    }
}

async fn answer(connection: &mut Connection) -> Result<Vec<u8>, Fault> {
    let mut bytes = Vec::new();
    loop {
        match soon(connection.recv()).await.unwrap() {
            Piece::Bytes(piece) => bytes.extend(piece),
            Piece::End(outcome) => return outcome.map(|()| bytes),
            other => panic!("{other:?} came in place of a file"),
        }
    }
}

async fn serials(session: &mut Session) -> Vec<u64> {
    let answer = session.ask(Question::Inventory(None)).await;
    let Answer::Inventory(segments) = answer else { panic!("{answer:?}") };
    segments.iter().map(|copy| copy.segment.serial).collect()
}

#[tokio::test]
async fn a_damaged_segment_is_never_copied_and_can_be_made_again() {
    let mut harness = Harness::new().await;
    let (workers, [mut first, mut second, mut third]) = harness.workers().await;
    let sample = Sample::new(1);
    sample.write(&mut dial(&harness.security, &workers[0]).await).await.unwrap();
    sample.copy(&mut second, 0).await.unwrap();
    assert_eq!(sample.copy(&mut second, 77).await, Ok(()), "it is there, so no source is needed");

    damage(&segment_path(&workers[0].data, sample.id, &sample.stats));
    assert_eq!(sample.copy(&mut third, 0).await, Err(Fault::Changed));
    first.expect_event(Event::Lost(sample.id)).await;
    assert_eq!((serials(&mut first).await, serials(&mut third).await), (vec![], vec![]));
    assert_eq!(sample.copy(&mut third, 0).await, Err(Fault::Missing));

    sample.copy(&mut first, 1).await.unwrap();
    let mut reader = dial(&harness.security, &workers[0]).await;
    sample.read(&mut reader, Location::Store(sample.id)).await.unwrap();
}

/// A cut can hold a request up until after its file has rightly been deleted.
#[tokio::test]
async fn a_late_request_for_a_deleted_orphan_reports_no_loss() {
    let mut harness = Harness::new().await;
    let ([worker], [mut session]) = harness.workers().await;
    let [orphan, damaged] = [1, 2].map(Sample::new);
    let mut peer = dial(&harness.security, &worker).await;
    for sample in [&orphan, &damaged] {
        sample.write(&mut peer).await.unwrap();
    }
    session.order(Order::DeleteSegments(vec![orphan.id])).await;
    assert_eq!(serials(&mut session).await, [2]);
    assert_eq!(orphan.read(&mut peer, Location::Store(orphan.id)).await, Err(Fault::Missing));

    damage(&segment_path(&worker.data, damaged.id, &damaged.stats));
    assert_eq!(damaged.read(&mut peer, Location::Store(damaged.id)).await, Err(Fault::Changed));
    let lost = |event: &Event| if let Event::Lost(id) = event { Some(*id) } else { None };
    assert_eq!(session.expect(lost).await, damaged.id);
}

#[tokio::test]
async fn the_leader_hears_of_an_upload() {
    let mut harness = Harness::new().await;
    let ([worker], [mut session]) = harness.workers().await;
    Sample::new(1).write(&mut dial(&harness.security, &worker).await).await.unwrap();
    session.expect_event(Event::Uploaded(JOB)).await;
}

#[tokio::test]
async fn a_restarted_worker_confirms_only_what_it_has_read_again() {
    let mut harness = Harness::new().await;
    let ([source, holder], [_source, mut session]) = harness.workers().await;
    let samples = [1, 2, 3, 4].map(Sample::new);
    let mut client = dial(&harness.security, &source).await;
    for sample in &samples[..3] {
        sample.write(&mut client).await.unwrap();
    }
    samples[0].copy(&mut session, 0).await.unwrap();
    let (data, listen) = (source.data.clone(), source.address.0.clone());
    source.stop().await;
    damage(&segment_path(&data, samples[2].id, &samples[2].stats));
    fs::create_dir_all(data.join("scratch")).unwrap();
    fs::write(data.join("scratch/runs-0123456789abcdef.lazyjoin"), "left over").unwrap();

    let (_source, mut restarted) =
        harness.start_and_welcome(0, Config { listen, ..harness.config(0) }).await;
    assert!(!data.join("scratch/runs-0123456789abcdef.lazyjoin").exists());
    assert_eq!(serials(&mut restarted).await, [1, 2, 3]);
    let question = Question::Confirm(samples.iter().map(|it| (it.id, it.stats)).collect());
    assert_eq!(
        restarted.ask(question).await,
        Answer::MissingCopies(vec![samples[2].id, samples[3].id])
    );
    restarted.expect_event(Event::Lost(samples[2].id)).await;
    assert_eq!(samples[1].copy(&mut session, 0).await, Ok(()), "a stale connection is no failure");
    holder.stop().await;
}

#[tokio::test]
async fn an_adopted_file_is_not_copied_and_outlives_the_job_that_wrote_it() {
    let mut harness = Harness::new().await;
    let ([worker], [mut session]) = harness.workers().await;
    let [kept, absent] = [1, 2].map(Sample::new);
    let mut client = dial(&harness.security, &worker).await;
    kept.write(&mut client).await.unwrap();
    let (adopt, name) = (Question::Adopt(vec![kept.link(), absent.link()]), kept.link().to);
    let answer = Answer::MissingCopies(vec![absent.link().to]);
    let path = |segment| segment_path(&worker.data, segment, &kept.stats);
    assert_eq!(session.ask(adopt.clone()).await, answer);
    assert_eq!(path(name).metadata().unwrap().ino(), path(kept.id).metadata().unwrap().ino());

    session.order(Order::DeleteJob(JOB)).await;
    assert_eq!(kept.write(&mut client).await, Err(Fault::Missing));
    assert!(!path(kept.id).exists());
    assert_eq!(session.ask(adopt.clone()).await, answer);
    kept.read(&mut client, Location::Store(name)).await.unwrap();

    session.order(Order::DeleteJob(name.job)).await;
    assert_eq!(session.ask(adopt).await, Answer::Failed { file: None, fault: Fault::Missing });
    assert!(!path(name).exists());
}

#[tokio::test]
async fn a_file_that_was_replaced_since_it_was_verified_is_read_before_it_is_adopted() {
    let mut harness = Harness::new().await;
    let ([worker], [mut session]) = harness.workers().await;
    let (sample, other) = (Sample::new(1), worker.data.join("other"));
    sample.write(&mut dial(&harness.security, &worker).await).await.unwrap();
    fs::write(&other, Sample::new(2).bytes).unwrap();
    fs::rename(other, segment_path(&worker.data, sample.id, &sample.stats)).unwrap();
    let answer = session.ask(Question::Adopt(vec![sample.link()])).await;
    assert_eq!(answer, Answer::MissingCopies(vec![sample.link().to]));
}

#[tokio::test]
async fn damage_that_is_found_under_one_name_of_a_file_counts_for_the_other() {
    let mut harness = Harness::new().await;
    let ([worker], [mut session]) = harness.workers().await;
    let (sample, mut client) = (Sample::new(1), dial(&harness.security, &worker).await);
    sample.write(&mut client).await.unwrap();
    let adopt = Question::Adopt(vec![sample.link()]);
    assert_eq!(session.ask(adopt.clone()).await, Answer::MissingCopies(vec![]));

    let path = segment_path(&worker.data, sample.id, &sample.stats);
    let file = fs::File::options().write(true).open(&path).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    damage(&path);
    file.set_modified(modified).unwrap();
    assert!(sample.read(&mut client, Location::Store(sample.id)).await.is_err());
    assert_eq!(session.ask(adopt).await, Answer::MissingCopies(vec![sample.link().to]));
}

#[tokio::test]
async fn a_worker_carries_on_when_its_folder_is_wiped() {
    let mut harness = Harness::new().await;
    let ([worker], [mut session]) = harness.workers().await;
    let (before, after) = (Sample::new(1), Sample::new(2));
    let mut client = dial(&harness.security, &worker).await;
    before.write(&mut client).await.unwrap();
    // The removal fails if the worker adds a file meanwhile, as it does soon after it has started.
    soon(async {
        while fs::remove_dir_all(&worker.data).is_err() {
            tokio::task::yield_now().await;
        }
    })
    .await;
    after.write(&mut client).await.unwrap();
    let question = Question::Confirm(vec![(before.id, before.stats), (after.id, after.stats)]);
    assert_eq!(session.ask(question).await, Answer::MissingCopies(vec![before.id]));
}

#[tokio::test]
async fn deletion_takes_what_it_names_and_a_deleted_job_stays_deleted() {
    let mut harness = Harness::new().await;
    let ([worker], [mut session]) = harness.workers().await;
    let samples = [1, 0x11].map(Sample::new);
    let mut client = dial(&harness.security, &worker).await;
    for sample in &samples {
        sample.write(&mut client).await.unwrap();
    }
    session.order(Order::Close(JOB)).await;
    session.order(Order::DeleteSegments(vec![samples[0].id])).await;
    assert_eq!(serials(&mut session).await, [0x11]);

    session.order(Order::DeleteJob(JOB)).await;
    assert!(serials(&mut session).await.is_empty());
    assert_eq!(samples[0].write(&mut client).await, Err(Fault::Missing));
    for Sample { id, stats, .. } in &samples {
        assert!(!segment_path(&worker.data, *id, stats).parent().unwrap().exists());
    }
}

#[tokio::test]
async fn deleting_a_job_spares_the_files_that_the_worker_did_not_make() {
    let mut harness = Harness::new().await;
    let ([worker], [mut session]) = harness.workers().await;
    let sample = Sample::new(1);
    let mut client = dial(&harness.security, &worker).await;
    sample.write(&mut client).await.unwrap();
    let segment = segment_path(&worker.data, sample.id, &sample.stats);
    let folder = segment.parent().unwrap();
    let own = [segment.clone(), segment.with_extension("damaged"), folder.join("manifest.json")];
    let foreign = [
        segment.with_extension("bak"),
        folder.join("notes.txt"),
        // A date is three hexadecimal numbers too.
        folder.join("2027-01-01.parquet"),
        folder.join("saved/manifest.json"),
    ];
    fs::create_dir(folder.join("saved")).unwrap();
    own[1..].iter().chain(&foreign).for_each(|path| fs::write(path, "text").unwrap());
    assert_eq!(serials(&mut session).await, [1]);

    // A write that comes after the deletion is answered only once the folder has been cleared.
    session.order(Order::DeleteJob(JOB)).await;
    assert!(serials(&mut session).await.is_empty());
    assert_eq!(sample.write(&mut client).await, Err(Fault::Missing));
    assert_eq!(own.each_ref().map(|path| path.exists()), [false; 3]);
    assert_eq!(foreign.each_ref().map(|path| path.exists()), [true; 4]);
}

#[tokio::test]
async fn the_data_port_refuses_bad_bytes_bad_paths_and_lesser_roles() {
    let keys = tempfile::tempdir().unwrap();
    let keys = keys.path().join("keys");
    lazyjoin_wire::keygen(&keys).unwrap();
    let [node, client, reader] =
        [Role::Node, Role::Client, Role::Reader].map(|role| Security::load(&keys, role).unwrap());
    let mut harness = Harness::with_security(node).await;
    let ([worker], [mut session]) = harness.workers().await;
    let (mut client, mut reader) = (dial(&client, &worker).await, dial(&reader, &worker).await);
    let mut sample = Sample::new(1);

    fs::create_dir(harness.input()).unwrap();
    fs::write(harness.input().join("inside"), &sample.bytes).unwrap();
    fs::write(harness.input().join("../outside"), &sample.bytes).unwrap();
    let [inside, outside] = ["inside", "../outside"].map(|path| Location::Input(path.into()));
    let files = vec![(inside.clone(), sample.stats), (outside.clone(), sample.stats)];
    session.order(Order::AllowReads { version: JOB, files }).await;
    // Orders are obeyed in turn, so this answer shows that the worker has had the one above.
    assert!(serials(&mut session).await.is_empty());
    assert_eq!(sample.read(&mut reader, inside).await, Ok(()));
    assert_eq!(sample.read(&mut reader, outside).await, Err(Fault::Escapes));
    assert_eq!(sample.write(&mut reader).await, Err(Fault::Forbidden));

    let (rows, keys) = Default::default();
    let pull = Pull {
        job: JOB,
        partitions: Span::single(0),
        rows,
        keys,
        filter: None,
        level: Default::default(),
    };
    client.send(&DataRequest::Pull(pull)).await.unwrap();
    assert_eq!(answer(&mut client).await, Err(Fault::Forbidden));
    sample.bytes[1000] ^= 1;
    let mut node = dial(&harness.security, &worker).await;
    assert!(matches!(sample.write(&mut node).await, Err(Fault::Transfer(_))));
    assert!(serials(&mut session).await.is_empty());
}

#[tokio::test]
async fn a_manifest_is_replaced_only_by_all_the_pieces_of_another() {
    let mut harness = Harness::new().await;
    let ([worker], [mut session]) = harness.workers().await;
    let mut send = async |index, is_last, text: &str| {
        let piece = ManifestPiece { index, is_last, text: PackedText::new(text) };
        session.ask(Question::StoreManifest { job: JOB, piece }).await
    };
    let path = worker.data.join(format!("store/{JOB}/manifest.json"));
    let stored = || fs::read_to_string(&path).ok();
    assert_eq!((send(0, false, "a").await, stored()), (Answer::Appended, None));
    assert_eq!((send(1, true, "b").await, stored()), (Answer::Synced, Some("ab".into())));

    let missing = Answer::Failed { file: None, fault: Fault::Missing };
    assert_eq!(send(0, false, "c").await, Answer::Appended);
    assert_eq!(send(2, true, "e").await, missing);
    assert_eq!((send(1, true, "d").await, stored()), (missing, Some("ab".into())));

    assert_eq!(send(0, false, "f").await, Answer::Appended);
    assert_eq!((send(0, true, "g").await, stored()), (Answer::Synced, Some("g".into())));
}
