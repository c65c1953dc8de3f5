//! `lazyjoin replace-coordinator`.

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::busy::Busy;
use crate::harness::{JOIN, Running, Shell, cluster, cluster_with_tables, spec, wait_until};

/// Another port on the host of `node`, which belongs to this cluster alone.
fn beside(cluster: &Cluster, node: Node) -> String {
    format!("{}:7500", cluster.address(node).ip())
}

pub fn start_beside(shell: &Shell, cluster: &Cluster, node: Node, peers: &[String]) -> Running {
    let (address, peers) = (beside(cluster, node), peers.join(","));
    shell.spawn(&format!("coordinator --listen {address} --peers {peers} --data new-{node}"))
}

pub fn replace(shell: &Shell, cluster: &Cluster, old: Node) -> Running {
    let others = cluster.coordinators().filter(|&node| node != old);
    let peers = Vec::from_iter(others.map(|node| cluster.address(node).to_string()));
    let new = start_beside(shell, cluster, old, &peers);
    shell.ok(&format!("replace-coordinator {} {}", cluster.address(old), beside(cluster, old)));
    new
}

#[test]
fn all_three_are_replaced_under_a_join_and_no_command_line_changes() {
    let mut busy = Busy::of(3);
    let (cluster, first) = (&busy.cluster, busy.cluster.leader().unwrap());
    let mut old = Vec::from_iter(cluster.coordinators());
    old.sort_by_key(|&node| node != first);
    let new = Vec::from_iter(old.iter().map(|&node| beside(cluster, node)));
    let mut members = Vec::from_iter(old.iter().map(|&node| cluster.address(node).to_string()));
    let join = busy.begin_join("out");

    let mut running = Vec::new();
    for (member, &node) in old.iter().enumerate() {
        let was = std::mem::replace(&mut members[member], new[member].clone());
        running.push(start_beside(&busy.shell, cluster, node, &members));
        if member == 1 {
            cluster.kill(node);
        }
        busy.shell.ok(&format!("replace-coordinator {was} {}", new[member]));
        busy.shell.env[0].1 = members.join(",");
    }
    join.wait().unwrap().succeeded().unwrap();
    old.iter().for_each(|&node| cluster.kill(node));
    let status = busy.shell.json("status");
    let listed = status["coordinators"].as_array().unwrap();
    assert!(
        new.iter()
            .all(|it| listed.iter().any(|one| one["address"] == *it && one["voting"] == true))
    );

    for worker in cluster.workers() {
        wait_until(|| {
            let kept = std::fs::read_to_string(cluster.data_dir(worker).join("coordinators"));
            kept.is_ok_and(|kept| new.iter().all(|address| kept.contains(address)))
        });
        cluster.restart(worker).unwrap();
    }
    busy.shell.ok("export out exported");
    busy.check_folder(&busy.shell.path("exported"));
}

/// Returns the leader, and the new coordinators.
fn replace_the_followers(shell: &Shell, cluster: &Cluster) -> (Node, Vec<Running>) {
    let leader = cluster.leader().unwrap();
    let mut members =
        Vec::from_iter(cluster.coordinators().map(|it| cluster.address(it).to_string()));
    let mut running = Vec::new();
    for (member, old) in cluster.coordinators().enumerate().filter(|&(_, node)| node != leader) {
        let was = std::mem::replace(&mut members[member], beside(cluster, old));
        running.push(start_beside(shell, cluster, old, &members));
        shell.ok(&format!("replace-coordinator {was} {}", members[member]));
        cluster.kill(old);
    }
    (leader, running)
}

#[test]
fn a_waiting_retirement_outlasts_every_coordinator_of_its_command_line() {
    let (cluster, shell) = cluster_with_tables(3);
    cluster.kill(Node::Worker(1));
    let mut retire = shell.spawn(&format!("retire {}", cluster.address(Node::Worker(0))));
    let messages = |retire: &Running| retire.stderr().matches("to go").count();
    retire.until(|it| messages(it) > 0);
    let (leader, _running) = replace_the_followers(&shell, &cluster);
    let before = messages(&retire);
    retire.until(|it| messages(it) > before + 1);
    cluster.kill(leader);
    let before = messages(&retire);
    retire.until(|it| messages(it) > before + 1);
}

/// The client never had a reason to call the two new coordinators, since its leader did not change.
#[test]
fn a_waiting_client_outlasts_every_coordinator_of_its_command_line() {
    let shell = Shell::new();
    let env = shell.preload(include_str!("throttle.c"), "THROTTLE");
    let cluster = Cluster::start(ClusterSpec { env, ..spec(2) }).unwrap();
    let shell = shell.on(&cluster);
    shell.load_samples();
    std::fs::write(shell.path("gated"), "").unwrap();
    let mut join = shell.spawn_job(&format!("{JOIN} --events --stall-timeout 10m"), "j");

    let (leader, _running) = replace_the_followers(&shell, &cluster);
    let polls = |join: &Running| (join.stdout() + &join.stderr()).matches("\"progress\"").count();
    let before = polls(&join);
    join.until(|it| polls(it) > before + 2);
    cluster.kill(leader);
    std::fs::remove_file(shell.path("gated")).unwrap();
    join.exits(0);
}

/// The replaced coordinator and one with a wiped disk are a majority of their original `--peers`,
/// and must still not form a quorum.
#[test]
fn a_replaced_coordinator_that_returns_cannot_form_a_majority() {
    let (cluster, shell) = cluster(3);
    shell.ok("load scans scans");
    let old = cluster.leader().unwrap();
    let others = Vec::from_iter(cluster.coordinators().filter(|&node| node != old));
    cluster.pause(old);
    let new = replace(&shell, &cluster, old);
    shell.ok("load parcels parcels");

    new.signal(libc::SIGSTOP);
    cluster.pause(others[1]);
    cluster.wipe(others[0]).unwrap();
    cluster.start_node(others[0]).unwrap();
    cluster.resume(old);
    wait_until(|| cluster.log(others[0]).contains("has seen a newer state"));

    new.signal(libc::SIGCONT);
    cluster.resume(others[1]);
    wait_until(|| cluster.log(old).contains("is not a member"));
    shell.join_and_check();
}

#[test]
fn the_new_membership_outlasts_a_restart_of_all() {
    let (cluster, shell) = cluster_with_tables(2);
    let old = Node::Coordinator(0);
    let new = replace(&shell, &cluster, old);
    let remaining = [1, 2].map(Node::Coordinator);
    drop(new);
    cluster.coordinators().for_each(|node| cluster.kill(node));

    [old, remaining[0]].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    wait_until(|| cluster.log(old).matches("is not a member").count() == 2);
    let peers = remaining.map(|node| cluster.address(node).to_string());
    let _new = start_beside(&shell, &cluster, old, &peers);
    shell.join_and_check();
}

#[test]
fn a_replacement_that_cannot_work_changes_nothing() {
    let (cluster, shell) = cluster(2);
    let [a, b, c] = [0, 1, 2].map(Node::Coordinator);
    let (old, other, new) = (cluster.address(a), cluster.address(b), beside(&cluster, a));
    shell.fails(&format!("replace-coordinator nobody:1 {new}"), 2, &["nobody:1", "status"]);
    shell.fails(&format!("replace-coordinator {old} {other}"), 2, &["already"]);
    let line = format!("replace-coordinator {old} {new}");
    shell.fails(&format!("{line} --stall-timeout 5s"), 1, &["no coordinator answers at", &new]);
    let lone = start_beside(&shell, &cluster, a, std::slice::from_ref(&new));
    shell.fails(&line, 2, &["--peers"]);
    drop(lone);

    let _new = start_beside(&shell, &cluster, a, &[b, c].map(|it| cluster.address(it).to_string()));
    cluster.kill(c);
    wait_until(|| cluster.status().unwrap().is_some());
    shell.fails(&format!("{line} --stall-timeout 5s"), 1, &["too few"]);
    let first = &shell.json("status")["coordinators"][0];
    assert_eq!((&first["address"], &first["voting"]), (&old.to_string().into(), &true.into()));
}
