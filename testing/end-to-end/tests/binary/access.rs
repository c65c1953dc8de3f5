//! What a reader's or a client's key can reach with requests that the real client never makes, and
//! what the other users of a node's machine can read.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use lazyjoin_client::Client;
use lazyjoin_model::{Address, FileStats, JobId, Location, Object, SegmentId, Span, Table, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{DataRequest, Piece, Pull};
use lazyjoin_testbed::{Cluster, Node};
use lazyjoin_wire::{Purpose, Role, Security};
use tokio::runtime::Runtime;

use crate::harness::{
    JOIN, cluster, cluster_with_tables, contents, entries, parquet_files, segment_at, wait_until,
};
use crate::samples;

/// A client with a real key, which builds its requests by hand.
pub struct Caller<'a> {
    pub runtime: Runtime,
    pub security: Security,
    cluster: &'a Cluster,
}

impl<'a> Caller<'a> {
    pub fn new(cluster: &'a Cluster, keys: &Path, role: Role) -> Caller<'a> {
        let security = Security::load(keys, role).unwrap();
        Caller { runtime: Runtime::new().unwrap(), security, cluster }
    }

    pub fn address(&self, node: Node) -> Address {
        Address(self.cluster.address(node).to_string())
    }

    pub fn table(&self, name: &str) -> Table {
        let coordinators = self.cluster.coordinators().map(|node| self.address(node)).collect();
        let client = Client::new(coordinators, self.security.clone());
        self.runtime.block_on(client.table(name)).unwrap().0
    }

    /// Returns how many bytes came, and how the answer ended.
    fn ask(&self, worker: usize, request: DataRequest, body: &[u8]) -> (usize, Result<(), Fault>) {
        self.runtime.block_on(async {
            let address = self.address(Node::Worker(worker));
            let mut connection = self.security.connect(&address, Purpose::Data).await.unwrap();
            connection.send(&request).await.unwrap();
            if matches!(request, DataRequest::Write { .. }) {
                connection.send(&Piece::Bytes(body.to_vec().into())).await.unwrap();
                connection.send(&Piece::End(Ok(()))).await.unwrap();
            }
            let mut bytes = 0;
            loop {
                match connection.recv().await.unwrap() {
                    Piece::Bytes(piece) => bytes += piece.len(),
                    Piece::End(outcome) => return (bytes, outcome),
                    other => panic!("a worker sent {other:?}"),
                }
            }
        })
    }

    pub fn read(&self, worker: usize, location: &Location, stats: FileStats) -> Result<(), Fault> {
        let location = location.clone();
        self.ask(worker, DataRequest::Read { location, stats, credit_bytes: u64::MAX }, &[]).1
    }

    /// Tries every request that returns something of a file.
    #[track_caller]
    fn assert_refused(&self, worker: usize, file: &Location, stats: FileStats) {
        let location = || file.clone();
        for request in [
            DataRequest::ReadRange { location: location(), stats, start: 0, bytes: 4 },
            DataRequest::Read { location: location(), stats, credit_bytes: u64::MAX },
            DataRequest::ChunkChecksums { location: location(), stats },
            DataRequest::Chunk { location: location(), stats, index: 0, ranges: Vec::new() },
        ] {
            let answer = self.ask(worker, request.clone(), &[]);
            assert_eq!(answer, (0, Err(Fault::Forbidden)), "{request:?}");
        }
    }
}

fn reader_and_client(cluster: &Cluster) -> [Caller<'_>; 2] {
    [Role::Reader, Role::Client].map(|role| Caller::new(cluster, &cluster.keys_dir(), role))
}

fn stats_of(path: &Path) -> FileStats {
    lazyjoin_rows::describe(path).unwrap().stats
}

#[test]
fn of_the_input_folder_only_the_files_of_a_committed_table_are_served() {
    let (cluster, shell) = cluster(2);
    samples::write_tables(&cluster.input_dir(0));
    shell.ok("attach scans scans --min-copies 1");
    // These two appear after the attach: one beside the table's files, and one on another worker.
    let file = |worker, path: &str| {
        (Location::Input(path.into()), stats_of(&cluster.input_dir(worker).join(path)))
    };
    samples::write(&cluster.input_dir(0).join("scans/late.parquet"), [("a", samples::texts(0..9))]);
    // That one differs in a bit, since a worker that has the same bytes becomes a holder.
    let mut namesake = fs::read(cluster.input_dir(0).join("scans/0.parquet")).unwrap();
    namesake[1000] ^= 1;
    fs::create_dir_all(cluster.input_dir(1).join("scans")).unwrap();
    fs::write(cluster.input_dir(1).join("scans/0.parquet"), namesake).unwrap();
    let (named, stats) = file(0, "scans/0.parquet");

    for caller in reader_and_client(&cluster) {
        caller.table("scans");
        assert_eq!(caller.read(0, &named, stats), Ok(()));
        for path in ["parcels/0.parquet", "scans/late.parquet", "scans/../parcels/0.parquet"] {
            let (location, stats) = file(0, path);
            caller.assert_refused(0, &location, stats);
        }
        caller.assert_refused(1, &named, stats);
        caller.assert_refused(1, &named, file(1, "scans/0.parquet").1);
        caller.assert_refused(0, &named, FileStats { bytes: stats.bytes + 1, ..stats });
        caller.assert_refused(0, &Location::Input("no/such/file".into()), stats);
        let url = Url::parse("s3://lake/secret.parquet").unwrap();
        let object = Object { url, etag: Default::default() };
        caller.assert_refused(0, &Location::Object(object.into()), stats);
    }

    shell.ok("drop scans");
    for caller in reader_and_client(&cluster) {
        wait_until(|| caller.read(0, &named, stats).is_err());
        caller.assert_refused(0, &named, stats);
    }
}

#[test]
fn no_byte_of_an_attached_file_that_was_overwritten_is_served() {
    let (cluster, shell) = cluster(2);
    let path = cluster.input_dir(0).join("t/0.parquet");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    shell
        .sql(&format!("COPY (SELECT md5(range::TEXT) FROM range(100000)) TO '{}'", path.display()));
    shell.ok("attach t t --min-copies 1");
    let (attached, stats) = (fs::read(&path).unwrap(), stats_of(&path));
    assert!(stats.bytes > 2 * lazyjoin_rows::CHUNK_BYTES);
    let reader = Caller::new(&cluster, &cluster.keys_dir(), Role::Reader);
    let location = || Location::Input("t/0.parquet".into());
    // The second time, the worker has the file's checksums in its cache.
    for export in ["first", "second"] {
        fs::write(&path, vec![b'x'; attached.len()]).unwrap();
        for request in [
            DataRequest::Read { location: location(), stats, credit_bytes: u64::MAX },
            DataRequest::Chunk { location: location(), stats, index: 1, ranges: Vec::new() },
        ] {
            assert_eq!(reader.ask(0, request, &[]), (0, Err(Fault::Changed)));
        }
        fs::write(&path, &attached).unwrap();
        shell.ok(&format!("export t {export}"));
        assert!(fs::read(&parquet_files(&shell.path(export))[0]).unwrap() == attached);
    }
}

#[test]
fn a_worker_that_was_away_when_a_table_was_dropped_stops_serving_it() {
    let (cluster, shell) = cluster(3);
    samples::write_tables(&cluster.input_dir(0));
    shell.ok("attach scans scans --min-copies 1");
    let reader = Caller::new(&cluster, &cluster.keys_dir(), Role::Reader);
    let file = reader.table("scans").files.remove(0);
    assert_eq!(reader.read(0, &file.location, file.stats), Ok(()));

    cluster.pause(Node::Worker(0));
    cluster.restart(cluster.leader().unwrap()).unwrap();
    shell.ok("drop scans");
    cluster.resume(Node::Worker(0));
    wait_until(|| reader.read(0, &file.location, file.stats) == Err(Fault::Forbidden));
}

#[test]
fn the_files_of_a_job_that_has_not_committed_are_not_served() {
    let (cluster, shell) = cluster(2);
    cluster.pause(Node::Worker(1));
    let mut load = shell.spawn("load t scans/0.parquet --job-id j --stall-timeout 10m");
    let data = cluster.data_dir(Node::Worker(0));
    load.until(|_| !parquet_files(&data).is_empty());
    let path = parquet_files(&data).remove(0);
    let segment = segment_at(&path);
    let (location, stats) = (Location::Store(segment), stats_of(&path));

    let (rows, keys) = Default::default();
    let pull = Pull {
        job: segment.job,
        partitions: Span::single(0),
        rows,
        keys,
        filter: None,
        level: Default::default(),
    };
    for caller in reader_and_client(&cluster) {
        caller.assert_refused(0, &location, stats);
        assert_eq!(caller.ask(0, DataRequest::Pull(pull.clone()), &[]), (0, Err(Fault::Forbidden)));
    }

    cluster.resume(Node::Worker(1));
    load.exits(0);
    for caller in reader_and_client(&cluster) {
        assert_eq!(caller.read(0, &location, stats), Ok(()));
    }
}

#[test]
fn a_client_uploads_only_to_a_load_that_is_running() {
    let (cluster, shell) = cluster(2);
    shell.ok("load scans scans");
    let path = shell.path("small.parquet");
    samples::write(&path, [("a", samples::texts(0..9))]);
    let (stats, body) = (stats_of(&path), fs::read(&path).unwrap());
    let before = contents(&cluster.data_dir(Node::Worker(0)));
    for caller in reader_and_client(&cluster) {
        for job in [caller.table("scans").job, JobId(7)] {
            let write = DataRequest::Write { segment: SegmentId { job, serial: 1 }, stats };
            assert_eq!(caller.ask(0, write, &body).1, Err(Fault::Forbidden));
        }
    }
    assert!(contents(&cluster.data_dir(Node::Worker(0))) == before);
}

#[test]
fn an_export_outlasts_the_loss_of_every_coordinator_and_a_restart_of_every_worker() {
    let (cluster, shell) = cluster(2);
    shell.ok("load scans scans");
    let reader = Caller::new(&cluster, &cluster.keys_dir(), Role::Reader);
    let file = reader.table("scans").files.remove(0);
    cluster.workers().for_each(|worker| cluster.pause(worker));
    let export = shell.spawn_until_progress("export scans out --stall-timeout 10m");

    cluster.coordinators().for_each(|node| cluster.kill(node));
    cluster.workers().for_each(|worker| cluster.restart(worker).unwrap());
    let address = reader.address(Node::Worker(0));
    wait_until(|| {
        reader.runtime.block_on(reader.security.connect(&address, Purpose::Data)).is_ok()
    });
    assert_eq!(reader.read(0, &file.location, file.stats), Err(Fault::NoLeader));

    cluster.coordinators().for_each(|node| cluster.start_node(node).unwrap());
    export.exits(0);
    assert!(contents(&shell.path("out")) == contents(&shell.path("scans")));
}

fn is_private(path: &Path) -> bool {
    // A file that was deleted meanwhile exposes nothing.
    path.metadata().map_or(true, |it| it.permissions().mode() & 0o077 == 0)
}

/// The files and folders under `folder` that another user of the machine could open.
fn open_to_others(folder: &Path) -> Vec<PathBuf> {
    entries(folder).into_iter().filter(|path| !is_private(path)).collect()
}

#[test]
fn other_users_of_a_machine_can_read_nothing_that_a_node_keeps() {
    // SAFETY: `umask` takes a plain integer. This is the usual mask, which the nodes inherit.
    unsafe { libc::umask(0o022) };
    let (cluster, shell) = cluster_with_tables(2);
    shell.ok(JOIN);
    for node in cluster.nodes() {
        assert_eq!(open_to_others(&cluster.data_dir(node)), [""; 0].map(PathBuf::from));
    }

    // Release 0.1 left its store open to all.
    let store = cluster.data_dir(Node::Worker(0)).join("store");
    assert!(parquet_files(&store).iter().all(|file| is_private(file)));
    cluster.kill(Node::Worker(0));
    fs::set_permissions(&store, fs::Permissions::from_mode(0o755)).unwrap();
    cluster.start_node(Node::Worker(0)).unwrap();
    wait_until(|| is_private(&store));

    // An output folder is private only until it is complete. It then has the user's usual mode.
    cluster.workers().for_each(|worker| cluster.pause(worker));
    let export = shell.spawn_until_progress("export out exported --stall-timeout 10m");
    let unfinished = shell.names().into_iter().find(|name| name.starts_with('.')).unwrap();
    assert!(is_private(&shell.path(&unfinished)));
    cluster.workers().for_each(|worker| cluster.resume(worker));
    export.exits(0);
    shell.ok("join scans parcels --on id --into joined --coordinators=");
    for folder in ["exported", "joined"].map(|name| shell.path(name)) {
        assert!(!is_private(&folder) && !is_private(&parquet_files(&folder)[0]));
    }
}
