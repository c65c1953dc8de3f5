//! Issuing, revoking and replacing keys on a running cluster, by the procedures of docs/operations/security.md.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;

use lazyjoin_model::Span;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::{Reply, Request};
use lazyjoin_protocol::data::{DataRequest, Piece, Pull};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use lazyjoin_wire::{Connection, Purpose, Role, WireError};
use serde_json::Value;
use tokio::time::{Duration, timeout};

use crate::access::Caller;
use crate::harness::{
    JOIN, Shell, cluster, cluster_from, cluster_with_tables, entries, spec, wait_until,
};
use crate::monitoring::metric;

/// Shorter than the time after which a node hangs up on an idle connection anyway.
const DISCONNECT_TIME: Duration = Duration::from_secs(100);

impl Caller<'_> {
    /// Opens a connection, and has one request answered on it, if only by a refusal.
    fn open_connection(&self, node: Node) -> Result<Connection, WireError> {
        self.runtime.block_on(async {
            let is_worker = matches!(node, Node::Worker(_));
            let purpose = if is_worker { Purpose::Data } else { Purpose::Client };
            let mut connection = self.security.connect(&self.address(node), purpose).await?;
            if is_worker {
                let (job, (rows, keys)) = (lazyjoin_model::JobId(1), Default::default());
                let pull = Pull {
                    job,
                    partitions: Span::single(0),
                    rows,
                    keys,
                    filter: None,
                    level: Default::default(),
                };
                connection.send(&DataRequest::Pull(pull)).await?;
                connection.recv::<Piece>().await?;
            } else {
                connection.send(&Request::Tables).await?;
                connection.recv::<Reply>().await?.ok();
            }
            Ok(connection)
        })
    }

    fn connect_to_all(&self, cluster: &Cluster) -> Vec<Connection> {
        cluster.nodes().map(|node| self.open_connection(node).unwrap()).collect()
    }

    #[track_caller]
    fn assert_disconnected(&self, connections: Vec<Connection>) {
        for mut connection in connections {
            let heard = self
                .runtime
                .block_on(async { timeout(DISCONNECT_TIME, connection.recv_bytes()).await });
            assert!(matches!(heard, Ok(Err(_))), "{connection:?} is still open");
        }
    }

    #[track_caller]
    fn await_revocation(&self, node: Node) {
        wait_until(|| matches!(self.open_connection(node), Err(WireError::KeyRevoked)));
    }
}

/// The state of each key that has this name, from `keys list`.
fn states(shell: &Shell, name: &str) -> Vec<String> {
    let list = shell.json("keys list");
    let named = list["keys"].as_array().unwrap().iter().filter(|key| key["name"] == name);
    named.map(|key| key["state"].as_str().unwrap().to_owned()).collect()
}

/// Copies only the files, so that the links which `mount` makes to folders are left out.
fn copy_key_files(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for file in entries(from).iter().filter(|path| path.is_file()) {
        fs::copy(file, to.join(file.file_name().unwrap())).unwrap();
    }
}

/// Puts files in the nodes' folder as Kubernetes updates a secret: each name is a link through
/// `..data`, which is itself a link that is swapped in one step.
fn mount(cluster: &Cluster, from: &Path) {
    let (folder, version) = (cluster.keys_dir(), format!("..{}", rand::random::<u64>()));
    copy_key_files(from, &folder.join(&version));
    let link = |name: &str, target: String| {
        symlink(target, folder.join("..new")).unwrap();
        fs::rename(folder.join("..new"), folder.join(name)).unwrap();
    };
    link("..data", version);
    for name in ["ca.crt", "node.crt", "node.key"] {
        link(name, format!("..data/{name}"));
    }
}

/// Whether all nodes accept the keys in `folder`, and use the key with this id.
fn all_nodes_use(shell: &Shell, folder: &str, id: &Value) -> bool {
    let output = shell.command(&format!("keys check --json --keys {folder}")).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    report["nodes"].as_array().is_some_and(|all| all.iter().all(|node| node["key"]["id"] == *id))
}

/// Runs joins one after another during `steps`, and demands that each commits.
fn while_joining(shell: &Shell, keys: &str, steps: impl FnOnce(&dyn Fn())) {
    struct EndOnDrop<'a>(&'a AtomicBool);
    impl Drop for EndOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let (is_over, commits) = (AtomicBool::new(false), AtomicUsize::new(0));
    thread::scope(|scope| {
        let joining = scope.spawn(|| {
            while !is_over.load(Relaxed) {
                shell.ok(&format!("{JOIN} --replace --keys {keys}"));
                commits.fetch_add(1, Relaxed);
            }
        });
        let await_whole_join = || {
            let wanted = commits.load(Relaxed) + 2;
            wait_until(|| commits.load(Relaxed) >= wanted || joining.is_finished());
        };
        let _end = EndOnDrop(&is_over);
        steps(&await_whole_join);
        await_whole_join();
    });
    shell.ok(&format!("export out exported --keys {keys}"));
    shell.check_folder("exported", "inner");
}

#[test]
fn a_revoked_key_is_disconnected_and_stays_refused_even_by_a_worker_that_was_down() {
    let (cluster, shell) = cluster_with_tables(3);
    shell.ok("keys issue ada ada --role reader");
    shell.ok("keys issue bob bob --role client");
    assert_eq!(states(&shell, "ada"), ["valid"]);
    shell.ok("head scans --keys ada");
    shell.fails("drop scans --keys ada", 2, &["read-only"]);
    let [ada, bob] = ["ada", "bob"].map(|it| Caller::new(&cluster, &shell.path(it), Role::Client));
    for request in [Request::Keys(Vec::new()), Request::RevokeKey(ada.security.key().unwrap().id)] {
        let mut connection = bob.open_connection(cluster.leader().unwrap()).unwrap();
        bob.runtime.block_on(connection.send(&request)).unwrap();
        let reply: Reply = bob.runtime.block_on(connection.recv()).unwrap();
        assert_eq!(reply, Err(lazyjoin_protocol::client::Refusal::Forbidden));
    }

    let connections = ada.connect_to_all(&cluster);
    cluster.kill(Node::Worker(2));
    shell.ok("keys revoke ada");
    ada.assert_disconnected(connections);
    shell.fails("head scans --keys ada", 2, &["revoked"]);
    shell.ok(&format!("{JOIN} --keys bob"));

    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.nodes().for_each(|node| cluster.start_node(node).unwrap());
    cluster.nodes().for_each(|node| ada.await_revocation(node));
    assert_eq!([states(&shell, "ada"), states(&shell, "bob")], [["revoked"], ["valid"]]);
    shell.ok("keys revoke ada");
    shell.ok("keys revoke bob");
    cluster.nodes().for_each(|node| bob.await_revocation(node));
    shell.fails(&format!("{JOIN} --replace --keys bob"), 2, &["revoked"]);
    shell.fails("keys revoke eve", 2, &["`eve`"]);
}

#[test]
fn a_revoked_key_stays_refused_after_a_recovery() {
    let (cluster, shell) = cluster_with_tables(2);
    shell.ok("keys issue ada ada --role reader");
    shell.ok("keys issue bob bob --role reader");
    let ada = Caller::new(&cluster, &shell.path("ada"), Role::Client);
    shell.ok("keys revoke ada");
    crate::recovering::lose_coordinators(&cluster);
    shell.ok("recover");
    shell.fails("head scans --keys ada", 2, &["revoked"]);
    cluster.nodes().for_each(|node| ada.await_revocation(node));
    shell.ok("head scans --keys bob");
}

#[test]
fn a_key_that_a_recovery_has_forgotten_is_revoked_by_its_name_or_its_id() {
    let (cluster, shell) = cluster_with_tables(2);
    copy_key_files(&cluster.keys_dir(), &shell.path("elsewhere"));
    shell.ok("keys issue ada ada --role client");
    let bob = shell.json("keys issue bob bob --role client --keys elsewhere");
    let recover = || {
        crate::recovering::lose_coordinators(&cluster);
        shell.ok("recover");
    };
    let check = || {
        for name in ["ada", "bob"] {
            shell.fails(&format!("drop scans --keys {name}"), 2, &["revoked"]);
        }
    };
    recover();
    shell.ok("keys revoke ada");
    let revoked = shell.json(&format!("keys revoke {}", bob["id"].as_str().unwrap()));
    assert_eq!([&revoked["id"], &revoked["role"]], [&bob["id"], &Value::Null]);
    check();
    recover();
    check();
    shell.ok("keys revoke ada");
}

#[test]
fn a_name_that_has_a_revoked_key_and_a_newer_one_revokes_nothing() {
    let (_cluster, shell) = cluster(2);
    shell.ok("keys issue ada old --role client");
    shell.ok("keys revoke ada");
    let new = shell.json("keys issue ada new --role client --coordinators=");
    let new = new["id"].as_str().unwrap();
    shell.fails("keys revoke ada", 2, &["several", new]);
    shell.ok("tables --keys new");
    shell.ok(&format!("keys revoke {new}"));
    shell.fails("tables --keys new", 2, &["revoked"]);
    assert!(shell.ok("keys revoke ada").stderr.contains("revoked before"));
}

#[test]
fn a_check_fails_while_a_node_does_not_answer_and_still_shows_the_others() {
    let (cluster, shell) = cluster(3);
    shell.ok("keys check");
    cluster.kill(Node::Worker(2));
    shell.fails("keys check", 1, &[&cluster.address(Node::Worker(2)).to_string()]);
    let report = shell.spawn("keys check --json").wait().json().unwrap();
    let nodes = report["nodes"].as_array().unwrap();
    assert_eq!(nodes.iter().filter(|it| it["key"].is_object()).count(), 5);
}

/// A node key that no node uses, and that every node has heard to be revoked.
fn revoked_node_key<'a>(cluster: &'a Cluster, shell: &Shell) -> Caller<'a> {
    shell.ok("keys issue former former --role node");
    let former = Caller::new(cluster, &shell.path("former"), Role::Node);
    shell.ok("keys revoke former");
    cluster.nodes().for_each(|node| former.await_revocation(node));
    cluster.workers().for_each(|worker| await_record_of_revocation(cluster, worker));
    former
}

#[track_caller]
fn await_record_of_revocation(cluster: &Cluster, worker: Node) {
    let folder = cluster.data_dir(worker).join("revoked");
    wait_until(|| fs::read_dir(&folder).is_ok_and(|mut it| it.next().is_some()));
}

#[test]
fn a_node_that_starts_alone_refuses_a_revoked_key_from_its_first_connection() {
    let (cluster, shell) = cluster(2);
    let former = revoked_node_key(&cluster, &shell);
    let leader = cluster.leader().unwrap();
    cluster.nodes().for_each(|node| cluster.kill(node));
    for node in [leader, Node::Worker(0)] {
        cluster.start_node(node).unwrap();
        wait_until(|| {
            let error = former.open_connection(node).expect_err("the key was accepted");
            matches!(error, WireError::KeyRevoked)
        });
        cluster.kill(node);
    }
}

#[test]
fn a_revoked_key_is_refused_before_a_recovery() {
    let (cluster, shell) = cluster_with_tables(2);
    let former = revoked_node_key(&cluster, &shell);
    crate::recovering::lose_coordinators(&cluster);
    cluster.nodes().for_each(|node| former.await_revocation(node));
    shell.fails("recover --keys former", 2, &["revoked"]);
    shell.ok("recover");
    shell.ok("head scans");
}

#[test]
fn a_revocation_outlasts_every_disk_that_witnessed_it() {
    let (cluster, shell) = cluster(2);
    revoked_node_key(&cluster, &shell);
    for worker in cluster.workers() {
        cluster.kill(worker);
        cluster.wipe(worker).unwrap();
        cluster.start_node(worker).unwrap();
        await_record_of_revocation(&cluster, worker);
    }
    shell.ok("load scans scans");
    crate::recovering::lose_coordinators(&cluster);
    shell.ok("recover");
    shell.fails("drop scans --keys former", 2, &["revoked"]);
}

#[test]
fn a_client_refuses_a_coordinator_whose_key_is_revoked() {
    let (cluster, shell) = cluster(2);
    shell.ok("keys issue earlier earlier --role reader");
    revoked_node_key(&cluster, &shell);
    copy_key_files(&cluster.keys_dir(), &shell.path("user"));
    shell.ok("keys issue later later --role reader");
    shell.ok("tables --keys earlier");
    cluster.nodes().for_each(|node| cluster.kill(node));
    mount(&cluster, &shell.path("former"));
    let node = Node::Coordinator(0);
    cluster.wipe(node).unwrap();
    cluster.start_node(node).unwrap();
    let unaware = Caller::new(&cluster, &shell.path("former"), Role::Client);
    wait_until(|| unaware.open_connection(node).is_ok());
    // They have learnt of it by revoking, from their issuer, and from an honest coordinator.
    for (command, keys) in [("keys list", "user"), ("tables", "later"), ("tables", "earlier")] {
        let refusal = format!("the key of {} has been revoked", unaware.address(node));
        shell.fails(&format!("{command} --keys {keys}"), 2, &[&refusal]);
    }
}

#[test]
fn a_worker_serves_only_for_a_minute_after_it_last_heard_from_a_leader() {
    let clusters = [(); 2].map(|()| cluster_with_tables(2));
    let [reads_in_touch, reads_cut_off] = clusters.each_ref().map(|(cluster, _)| {
        let callers =
            [Role::Reader, Role::Node].map(|it| Caller::new(cluster, &cluster.keys_dir(), it));
        let file = callers[0].table("scans").files.remove(0);
        move || callers.each_ref().map(|it| it.read(0, &file.location, file.stats))
    });
    let (cluster, shell) = &clusters[1];
    assert_eq!(reads_cut_off(), [Ok(()), Ok(())]);
    cluster.coordinators().for_each(|node| cluster.pause(node));
    thread::sleep(Duration::from_secs(60));
    assert_eq!(reads_cut_off(), [Err(Fault::NoLeader), Err(Fault::NoLeader)]);
    assert_eq!(reads_in_touch(), [Ok(()), Ok(())]);
    cluster.coordinators().for_each(|node| cluster.resume(node));
    shell.join_and_check();
}

#[test]
fn a_nodes_key_alone_may_do_what_a_clients_may() {
    let (_cluster, shell) = cluster(2);
    shell.ok("keys issue ada ada --role node");
    for line in ["status", "load scans scans", "head scans", "drop scans"] {
        shell.ok(&format!("{line} --keys ada"));
    }
}

#[test]
fn an_administrator_locks_out_neither_the_nodes_nor_every_administrator() {
    let (cluster, shell) = cluster(2);
    shell.fails("keys revoke node --force", 2, &["this command is using it"]);
    let first = shell.json("keys issue admin first --role node");
    shell.fails("keys revoke node --keys first", 2, &["5 nodes", "--force"]);
    let second = shell.json("keys issue admin second --role node");
    shell.fails("keys revoke admin", 2, &["several", first["id"].as_str().unwrap()]);

    shell.ok(&format!("keys revoke {} --keys first", second["id"].as_str().unwrap()));
    shell.fails("keys revoke admin --keys second", 2, &["revoked"]);
    assert_eq!(states(&shell, "node"), ["valid"]);
    let stolen = Caller::new(&cluster, &shell.path("second"), Role::Node);
    cluster.nodes().for_each(|node| stolen.await_revocation(node));
    shell.fails("worker --listen 127.0.0.1:0 --data data --keys second", 2, &["revoked"]);

    // A worker with an empty disk cannot know of the revocation, and so serves nobody yet.
    cluster.coordinators().for_each(|node| cluster.kill(node));
    cluster.kill(Node::Worker(0));
    cluster.wipe(Node::Worker(0)).unwrap();
    cluster.start_node(Node::Worker(0)).unwrap();
    wait_until(|| stolen.open_connection(Node::Worker(0)).is_ok());
    let (location, stats) = (lazyjoin_model::Location::Input("any".into()), Default::default());
    assert_eq!(stolen.read(0, &location, stats), Err(Fault::NoLeader));
}

#[test]
fn the_nodes_key_is_replaced_and_revoked_while_joins_run() {
    let (cluster, shell) = cluster_with_tables(3);
    copy_key_files(&cluster.keys_dir(), &shell.path("old"));
    let old = Caller::new(&cluster, &shell.path("old"), Role::Node);
    while_joining(&shell, "old", |await_whole_join| {
        let new = shell.json("keys issue nodes-2 new --role node --keys old");

        // A key that does not match its certificate changes nothing.
        fs::copy(shell.path("new/node.key"), cluster.keys_dir().join("node.key")).unwrap();
        wait_until(|| cluster.nodes().all(|node| cluster.log(node).contains("keeping the keys")));
        await_whole_join();

        mount(&cluster, &shell.path("new"));
        wait_until(|| all_nodes_use(&shell, "new", &new["id"]));
        shell.ok("keys revoke node --keys new");
        cluster.nodes().for_each(|node| old.await_revocation(node));
    });
    cluster.ensure_none_ended().unwrap();
}

#[test]
fn the_authority_of_release_0_1_is_replaced_while_joins_run() {
    let cluster = Cluster::prepare(spec(3)).unwrap();
    let shell = Shell::new().on(&cluster);
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/keys-0.1");
    fs::remove_dir_all(cluster.keys_dir()).unwrap();
    for copy in [cluster.keys_dir(), shell.path("old"), shell.path("user")] {
        copy_key_files(&fixture, &copy);
    }
    let cluster = cluster.launch().unwrap();
    shell.load_samples();
    shell.fails("keys issue ada ada --role reader", 2, &["ca.key", "0.1"]);
    shell.ok("keys revoke reader");
    let reader = Caller::new(&cluster, &fixture, Role::Reader);
    cluster.nodes().for_each(|node| reader.await_revocation(node));

    shell.ok("keygen new");
    let new = Caller::new(&cluster, &shell.path("new"), Role::Node).security.key().unwrap();
    let new = Value::from(new.id.to_string());
    let read = |path: &str| fs::read_to_string(shell.path(path)).unwrap();
    let both = read("old/ca.crt") + &read("new/ca.crt");
    copy_key_files(&shell.path("new"), &shell.path("overlap"));
    for folder in ["old", "overlap", "user"] {
        fs::write(shell.path(folder).join("ca.crt"), &both).unwrap();
    }
    shell.fails("keys check --keys overlap", 2, &["other keys"]);
    let old = Caller::new(&cluster, &shell.path("old"), Role::Node);
    let old_id = Value::from(old.security.key().unwrap().id.to_string());
    let connections = old.connect_to_all(&cluster);

    // The user's folder is a link, so that all of its files change at once.
    symlink("user", shell.path("current")).unwrap();
    while_joining(&shell, "current", |await_whole_join| {
        mount(&cluster, &shell.path("old"));
        wait_until(|| all_nodes_use(&shell, "overlap", &old_id));

        mount(&cluster, &shell.path("overlap"));
        wait_until(|| all_nodes_use(&shell, "new", &new));
        await_whole_join();
        symlink("overlap", shell.path("next")).unwrap();
        fs::rename(shell.path("next"), shell.path("current")).unwrap();
        await_whole_join();

        mount(&cluster, &shell.path("new"));
        old.assert_disconnected(connections);
    });
    shell.fails("status --keys user", 2, &["other keys"]);
    cluster.ensure_none_ended().unwrap();
}

#[test]
fn a_key_that_is_about_to_expire_is_warned_of_until_it_is_replaced() {
    let (cluster, shell) = cluster_from(ClusterSpec { http: true, ..spec(2) });
    shell.load_samples();
    copy_key_files(&cluster.keys_dir(), &shell.path("first"));
    assert_eq!(shell.json("status")["warnings"], serde_json::json!([]));

    // The key is issued without telling the cluster, so the leader learns of it only from the
    // nodes.
    let brief = shell.json("keys issue brief brief --role node --valid-for 10d --coordinators=");
    assert_eq!(brief["registered"], false);
    mount(&cluster, &shell.path("brief"));
    let warning = format!("`brief` ({}) expires within 10 days", brief["id"].as_str().unwrap());
    wait_until(|| shell.ok("status").stdout.contains(&warning));
    assert!(shell.json("status")["warnings"].to_string().contains(&warning));
    assert!(shell.json(JOIN)["warnings"].to_string().contains(&warning));
    wait_until(|| cluster.nodes().all(|node| cluster.log(node).contains(&warning)));
    let expiring = || metric(&cluster, cluster.leader().unwrap(), "lazyjoin_keys_expiring");
    wait_until(|| expiring() == Some(1.0));
    let expires_at = humantime::parse_rfc3339(brief["expires_at"].as_str().unwrap()).unwrap();
    let seconds = expires_at.duration_since(std::time::UNIX_EPOCH).unwrap().as_secs_f64();
    for node in cluster.nodes() {
        assert_eq!(metric(&cluster, node, "lazyjoin_key_expiry_timestamp_seconds"), Some(seconds));
    }
    assert_eq!(states(&shell, "brief"), ["expiring"]);

    let next = shell.json("keys issue next next --role node --keys first");
    mount(&cluster, &shell.path("next"));
    wait_until(|| all_nodes_use(&shell, "first", &next["id"]));
    shell.ok("keys revoke brief");
    assert_eq!(shell.json("status")["warnings"], serde_json::json!([]));
    wait_until(|| expiring() == Some(0.0));
}

#[test]
fn an_expired_key_is_disconnected_with_an_error_that_says_so() {
    let (cluster, shell) = cluster(2);
    shell.ok("keys issue brief brief --role reader --valid-for 15s --coordinators=");
    let caller = Caller::new(&cluster, &shell.path("brief"), Role::Reader);
    caller.assert_disconnected(caller.connect_to_all(&cluster));
    assert!(matches!(caller.open_connection(Node::Worker(0)), Err(WireError::KeyExpired)));
    shell.fails("status --keys brief", 2, &["`brief`", "has expired"]);
    assert_eq!(states(&shell, "brief"), ["expired"]);
}

#[test]
fn nodes_whose_key_has_expired_say_so_and_recover_without_a_restart() {
    let (cluster, shell) = cluster_with_tables(2);
    copy_key_files(&cluster.keys_dir(), &shell.path("first"));
    let brief = shell.json("keys issue brief brief --role node --valid-for 25s");
    mount(&cluster, &shell.path("brief"));
    wait_until(|| all_nodes_use(&shell, "brief", &brief["id"]));
    // After this, every connection between the nodes rests on the key that is about to expire.
    shell.ok("keys revoke node --keys brief");
    let has_expired = |node| cluster.log(node).contains(") has expired");
    wait_until(|| cluster.nodes().all(has_expired));
    shell.fails("status --keys first", 2, &["the key of", "has expired"]);

    let next = shell.json("keys issue next next --role node --keys first --coordinators=");
    mount(&cluster, &shell.path("next"));
    wait_until(|| all_nodes_use(&shell, "next", &next["id"]));
    shell.join_and_check();
    cluster.ensure_none_ended().unwrap();
}
