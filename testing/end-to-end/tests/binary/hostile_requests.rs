//! Requests that the `lazyjoin` command would never send, made by hand with a real key.

use std::time::{Duration, Instant};

use futures::future::join_all;
use lazyjoin_model::{
    Address, AttachOptions, DeleteFiles, Deletes, FileStats, JobRequest, JoinRequest, JoinSpec,
    JoinType, Location, Policy, Schema, Sides, Span, TableFile, Work,
};
use lazyjoin_protocol::client::{Refusal, Reply, Request, Response};
use lazyjoin_protocol::data::{CHUNK_RANGES_MAX, DataRequest, Piece};
use lazyjoin_protocol::objects::Listed;
use lazyjoin_protocol::snapshot::{Snapshot, SnapshotFile};
use lazyjoin_testbed::forge::Thrift;
use lazyjoin_testbed::{Cluster, ClusterSpec};
use lazyjoin_wire::{Connection, Purpose, Role, Security, WireError};

use crate::harness::{HANG_TIME, JOIN, Shell, cluster, cluster_from, spec};
use crate::hostile_files::nested;

/// A connection is to one coordinator. Among three, a stall of the machine could elect another.
pub fn lone_leader() -> (Cluster, Shell) {
    cluster_from(ClusterSpec { coordinators: 1, ..spec(2) })
}

pub async fn connect(cluster: &Cluster, leader: &Address, role: Role) -> Connection {
    let security = Security::load(cluster.keys_dir(), role).unwrap();
    security.connect(leader, Purpose::Client).await.unwrap()
}

pub fn leader_of(cluster: &Cluster) -> Address {
    Address(cluster.address(cluster.leader().unwrap()).to_string())
}

/// As any client does, it asks again while the leader is waiting for its witnesses.
pub async fn ask(connection: &mut Connection, request: Request) -> Result<Reply, WireError> {
    let deadline = Instant::now() + HANG_TIME;
    loop {
        connection.send(&request).await?;
        match connection.recv().await? {
            Err(Refusal::NotReady(_) | Refusal::Unconfirmed(_)) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(100)).await
            }
            reply => return Ok(reply),
        }
    }
}

/// The request of a job that the real command has submitted.
async fn request_of(connection: &mut Connection, name: &str) -> JobRequest {
    match ask(connection, Request::Job { name: name.into(), wait: Duration::ZERO }).await {
        Ok(Ok(Response::Job(job))) => (*job.request).clone(),
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn assert_refused(reply: Result<Reply, WireError>, why: &str) {
    match reply {
        Ok(Err(Refusal::Failed(failure))) if failure.to_string().contains(why) => {}
        other => panic!("not refused for `{why}`: {:.300}", format!("{other:?}")),
    }
}

#[tokio::test]
async fn a_load_with_a_deep_schema_or_absurd_file_sizes_is_refused() {
    let (cluster, shell) = lone_leader();
    shell.ok("load parcels parcels --job-id real");
    let client = &mut connect(&cluster, &leader_of(&cluster), Role::Client).await;
    let Ok(Ok(Response::Table(table, _))) = ask(client, Request::Table("parcels".into())).await
    else {
        panic!("the table was loaded")
    };
    let (name, into) = ("forged".to_owned(), "forged".to_owned());
    let load = JobRequest { name: name.clone(), into, ..request_of(client, "real").await };
    let Ok(Ok(Response::Job(job))) = ask(client, Request::Submit(load.into())).await else {
        panic!("the load begins")
    };

    let mut deep = nested(5000);
    *deep.footer.field(4) = Thrift::List(Vec::new());
    let deep = Schema(deep.into_bytes());
    let reply = ask(client, Request::Loaded { name: name.clone(), schema: deep, files: vec![] });
    let reply = reply.await;
    // If the table was accepted, this is what has the leader parse its schema.
    shell.fails(
        "join forged parcels --on id --into out --stall-timeout 10s",
        2,
        &["no table `forged`"],
    );
    assert_refused(reply, "nested too deeply");

    let mut file = table.files[0].clone();
    let Location::Store(segment) = &mut file.location else { panic!("it is stored") };
    segment.job = job.id;
    let with = |stats| TableFile { stats, ..file.clone() };
    for (file, why) in [
        (with(FileStats { rows: u64::MAX, ..file.stats }), "too small for the rows"),
        (with(FileStats { decoded_bytes: u64::MAX, ..file.stats }), "too small for the rows"),
        (with(FileStats { bytes: u64::MAX, ..file.stats }), "in one table"),
        (TableFile { holders: vec![file.holders[0]; 2], ..file.clone() }, "same holder twice"),
    ] {
        let (name, schema) = (name.clone(), table.schema.clone());
        assert_refused(ask(client, Request::Loaded { name, schema, files: vec![file] }).await, why);
    }
    let list = DeleteFiles { key: Some(table.schema.clone()), files: Vec::new() };
    let snapshot = Snapshot { schema: table.schema, files: vec![], delete_files: vec![list; 1000] };
    let (objects, unseen, left_out, version, origin) = Default::default();
    let listed =
        Listed { objects, snapshot: Some(snapshot), unseen, left_out, version, origin }.into();
    assert_refused(ask(client, Request::Listed { name, listed }).await, "different keys");
    assert_eq!(shell.tables(), ["parcels"]);
    cluster.ensure_none_ended().unwrap();
}

#[tokio::test]
async fn a_reader_cannot_ask_for_anything_of_unbounded_size() {
    let (cluster, shell) = lone_leader();
    shell.load_samples();
    shell.ok(&format!("{JOIN} --job-id real"));
    let reader = &mut connect(&cluster, &leader_of(&cluster), Role::Reader).await;
    let real = request_of(reader, "real").await;
    let key = Sides::from_fn(|_| "id".to_owned());
    let (plain, long) = (JoinSpec::new(vec![key.clone()], JoinType::Inner), "n".repeat(500_000));
    for (spec, why) in [
        (JoinSpec { suffixes: Sides::from_fn(|_| long.clone()), ..plain.clone() }, "in a suffix"),
        (JoinSpec { select: vec![String::new(); 50_001], ..plain.clone() }, "selected columns"),
        (JoinSpec { select: vec![String::new(); 1_000_000], ..plain.clone() }, "is decoded"),
        (JoinSpec { on: vec![key.clone(); 257], ..plain.clone() }, "keys are too many"),
        (JoinSpec { on: vec![key; 100_000], ..plain }, "is decoded"),
    ] {
        let mut request = JobRequest { name: "new".into(), into: "new".into(), ..real.clone() };
        let lazyjoin_model::Work::Join(join) = &mut request.work else { panic!("it is a join") };
        join.spec = spec;
        assert_refused(ask(reader, Request::Forecast(request.into())).await, why);
    }
    assert_refused(ask(reader, Request::Table(long)).await, "bytes in a name");
    assert!(ask(reader, Request::Table("n".repeat(3 << 20))).await.is_err(), "it is hung up on");
    cluster.ensure_none_ended().unwrap();
}

#[tokio::test]
async fn readers_cannot_take_the_connections_of_others() {
    lazyjoin_wire::raise_descriptor_limit();
    let (cluster, shell) = cluster(2);
    let (leader, mut held) = (leader_of(&cluster), Vec::new());
    // The keys are loaded once, since each load reads their files and starts a thread to watch them.
    let security = Security::load(cluster.keys_dir(), Role::Reader).unwrap();
    let admitted = async |_| {
        let mut reader = security.connect(&leader, Purpose::Client).await.unwrap();
        ask(&mut reader, Request::Overview(Some("none".into()))).await.ok().map(|_| reader)
    };
    // A coordinator closes a connection that is idle for two minutes, and a busy machine can need
    // that long to open them all. So each is used now and then, and counts only if it still answers.
    let still_open =
        async |mut reader: Connection| ask(&mut reader, Request::Init).await.ok().map(|_| reader);
    let mut used_at = Instant::now();
    let deadline = used_at + Duration::from_secs(900);
    loop {
        assert!(Instant::now() < deadline, "only {} stay open", held.len());
        let wanted = held.len() + 16;
        held.extend(join_all((0..16).map(&admitted)).await.into_iter().flatten());
        let is_full = held.len() < wanted;
        if is_full || held.len() > 1024 || used_at.elapsed() > Duration::from_secs(20) {
            held =
                join_all(held.into_iter().map(&still_open)).await.into_iter().flatten().collect();
            used_at = Instant::now();
        }
        assert!(held.len() <= 1024, "there is no limit");
        if is_full {
            break;
        }
    }
    shell.ok("keys issue other other --role reader");
    shell.ok("tables --keys other");
    cluster.restart(cluster.workers().next().unwrap()).unwrap();
    cluster.wait_until_up().unwrap();
    shell.load_samples();
    shell.join_and_check();
}

#[tokio::test]
async fn a_worker_holds_few_and_small_unfinished_requests_of_readers_and_clients() {
    lazyjoin_wire::raise_descriptor_limit();
    let (cluster, shell) = cluster(2);
    let worker = Address(cluster.address(cluster.workers().next().unwrap()).to_string());
    let request = |bytes| {
        let (location, stats) = (Location::Input("n".repeat(bytes)), FileStats::default());
        DataRequest::ReadRange { location, stats, start: 0, bytes: 0 }
    };
    for role in [Role::Reader, Role::Client] {
        let security = Security::load(cluster.keys_dir(), role).unwrap();
        let answered = async |request: DataRequest| {
            let mut connection = security.connect(&worker, Purpose::Data).await.ok()?;
            connection.send(&request).await.ok()?;
            connection.recv::<Piece>().await.ok().map(|_| connection)
        };
        assert!(answered(request(1 << 20)).await.is_none(), "a large request was read");
        let mut held = Vec::new();
        while let Some(connection) = answered(request(1)).await {
            held.push(connection);
            assert!(held.len() <= 128, "the memory does not limit the connections");
        }
        assert!(held.len() > 100);
        shell.ok(&format!("keys issue other other-{role} --role {role}"));
        let other = Security::load(shell.path(&format!("other-{role}")), role).unwrap();
        let mut connection = other.connect(&worker, Purpose::Data).await.unwrap();
        connection.send(&request(1)).await.unwrap();
        assert!(connection.recv::<Piece>().await.is_ok(), "one key has crowded out another");
    }
}

#[tokio::test]
async fn a_readers_filter_that_is_costly_to_parse_is_refused_by_the_leader() {
    let (cluster, shell) = lone_leader();
    shell.load_samples();
    shell.ok(&format!("{JOIN} --job-id real"));
    let reader = &mut connect(&cluster, &leader_of(&cluster), Role::Reader).await;
    let real = request_of(reader, "real").await;
    let deep = "NESTED 'a' COLUMNS(".repeat(1300);
    let deep = format!("id IN (SELECT 1 FROM JSON_TABLE('a', 'b' COLUMNS({deep}");
    for filter in [deep, "(a,b)->".repeat(45)] {
        let mut request = JobRequest { name: "new".into(), into: "new".into(), ..real.clone() };
        let lazyjoin_model::Work::Join(join) = &mut request.work else { panic!("it is a join") };
        join.spec.predicates.left = Some(filter);
        assert_refused(ask(reader, Request::Forecast(request.into())).await, "--left-where");
    }
    cluster.ensure_none_ended().unwrap();
}

fn peak_of_leader(cluster: &Cluster) -> u64 {
    cluster.usage(cluster.leader().unwrap()).peak_memory_bytes
}

#[tokio::test]
async fn a_request_is_refused_before_it_grows_past_twelve_times_its_size() {
    let (cluster, _shell) = lone_leader();
    let client = &mut connect(&cluster, &leader_of(&cluster), Role::Client).await;
    let plain = JoinSpec::new(vec![Sides::from_fn(|_| "id".into())], JoinType::Inner);
    let spec = JoinSpec { select: vec![String::new(); 8 << 20], ..plain };
    let join = JoinRequest::new(Sides::from_fn(|_| "t".into()), spec, Policy::Lazy);
    let job = JobRequest::new("j".into(), "out".into(), Duration::from_secs(60), Work::Join(join));
    let before = peak_of_leader(&cluster);
    let reply = ask(client, Request::Submit(job.into())).await;
    let after = peak_of_leader(&cluster);
    assert!(after < before + 12 * (8 << 20), "it grew from {before} to {after}");
    assert_refused(reply, "once it is decoded");
}

/// This is the densest request that is real: short URLs, and delete files that apply to every file.
#[tokio::test]
async fn a_long_list_whose_files_share_many_delete_files_is_decoded() {
    let (cluster, _shell) = lone_leader();
    let client = &mut connect(&cluster, &leader_of(&cluster), Role::Client).await;
    let shared = |start| Deletes::Shared { list: 0, files: Span { start, end: start + 1 } };
    let (deletes, partition_values) = ((0..127).map(shared).collect(), Default::default());
    let file = SnapshotFile {
        path: "s3://b/1".into(),
        rows: None,
        partition_values,
        deletes,
        addition: Default::default(),
    };
    let (schema, delete_files, objects, unseen, left_out, version, origin) = Default::default();
    let snapshot = Some(Snapshot { schema, files: vec![file; 5000], delete_files });
    let listed = Listed { objects, snapshot, unseen, left_out, version, origin }.into();
    let reply = ask(client, Request::Listed { name: "j".into(), listed }).await;
    assert!(!format!("{reply:?}").contains("once it is decoded"), "{reply:?}");
    assert_refused(reply, "");
}

#[tokio::test]
async fn those_who_wait_for_a_job_share_its_request() {
    let (cluster, shell) = lone_leader();
    let leader = leader_of(&cluster);
    let accepted_inputs = vec![Address("ab".into()); 60_000];
    let options =
        AttachOptions { accepted_inputs, is_listed_by_client: true, ..Default::default() };
    let work = Work::Attach { folder: "list".into(), options };
    let job = JobRequest::new("j".into(), "t".into(), Duration::from_secs(3600), work);
    let client = &mut connect(&cluster, &leader, Role::Client).await;
    ask(client, Request::Submit(job.into())).await.unwrap().unwrap();
    let (before, mut readers) = (peak_of_leader(&cluster), Vec::new());
    let security = Security::load(cluster.keys_dir(), Role::Reader).unwrap();
    for _ in 0..100 {
        readers.push(security.connect(&leader, Purpose::Client).await.unwrap());
    }
    for reader in &mut readers {
        reader.send(&Request::Job { name: "j".into(), wait: Duration::MAX }).await.unwrap();
    }
    shell.ok("cancel j");
    for reader in &mut readers {
        reader.recv_bytes().await.unwrap();
    }
    let after = peak_of_leader(&cluster);
    assert!(after < before + (150 << 20), "it grew from {before} to {after}");
}

#[tokio::test]
async fn a_worker_hangs_up_on_a_short_request_that_would_take_much_memory() {
    let (cluster, _shell) = cluster(2);
    let worker = Address(cluster.address(cluster.workers().next().unwrap()).to_string());
    let security = Security::load(cluster.keys_dir(), Role::Reader).unwrap();
    for (count, is_answered) in [(CHUNK_RANGES_MAX, true), (30_000, false)] {
        let (location, stats) = (Location::Input("n".repeat(4096)), FileStats::default());
        let request = DataRequest::Chunk { location, stats, index: 0, ranges: vec![0..0; count] };
        let mut connection = security.connect(&worker, Purpose::Data).await.unwrap();
        connection.send(&request).await.unwrap();
        assert_eq!(connection.recv::<Piece>().await.is_ok(), is_answered);
    }
}
