//! Coordinators and workers that return after an outage. A confirmed commit is never forgotten, and
//! a cluster that must wait says for whom.

use std::fs;

use lazyjoin_testbed::network::{Cut, Links, Rate};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use xxhash_rust::xxh3::xxh3_64;

use crate::credentials::key_folder_flag;
use crate::harness::{Shell, cluster, cluster_from, copy_folder, entries, spec, wait_until};
use crate::recovering::start;
use crate::samples;

/// Waits until `status` fails and names all of these nodes. It must never succeed meanwhile.
fn waits_for(cluster: &Cluster, nodes: &[Node]) -> String {
    let mut said = String::new();
    wait_until(|| {
        let outcome = cluster.run(&["status"]).unwrap();
        said = outcome.stderr.clone();
        assert!(outcome.succeeded().is_err(), "the coordinators went on without {nodes:?}");
        let (_, advice) = said.split_once("; start ").unwrap_or_default();
        nodes.iter().all(|&node| advice.contains(&cluster.address(node).to_string()))
    });
    said
}

#[test]
fn a_table_outlasts_an_empty_disk_beside_the_half_of_the_cluster_that_missed_it() {
    let (cluster, shell) = cluster(4);
    let [emptied, witness, away] = [0, 1, 2].map(Node::Coordinator);
    let [w0, w1, w2, w3] = [0, 1, 2, 3].map(Node::Worker);
    // It misses the table by going back to this copy. If it stayed away while the workers die, a
    // stall of the machine would rightly leave the other two waiting for them. The workers die first,
    // or a position that they witnessed later would expose the copy.
    [w2, w3].into_iter().for_each(|node| cluster.kill(node));
    cluster.pause(away);
    copy_folder(&cluster.data_dir(away), &shell.path("before"));
    cluster.resume(away);
    shell.ok("load parcels parcels --stall-timeout 10m");

    cluster.nodes().for_each(|node| cluster.kill(node));
    [emptied, away].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    copy_folder(&shell.path("before"), &cluster.data_dir(away));
    start(&cluster, [emptied, away, w2, w3]);
    waits_for(&cluster, &[witness]);
    start(&cluster, [witness, w0, w1]);
    cluster.wait_until_up().unwrap();
    assert_eq!(shell.tables(), ["parcels"]);
}

#[test]
fn a_coordinator_restarts_while_another_and_most_workers_are_dead() {
    let (cluster, shell) = cluster(5);
    (2..5).map(Node::Worker).for_each(|node| cluster.kill(node));
    shell.ok("load parcels parcels --stall-timeout 10m");
    wait_until(|| {
        let status = cluster.status().unwrap().unwrap_or_default();
        status["workers"].to_string().matches(r#""down""#).count() == 3
    });
    // Any sooner, and a stall of the machine would rightly leave the other two waiting for those workers.
    cluster.kill(Node::Coordinator(2));
    shell.ok("load scans scans --stall-timeout 10m");

    cluster.restart(Node::Coordinator(0)).unwrap();
    cluster.wait_until_up().unwrap();
    assert_eq!(shell.tables(), ["parcels", "scans"]);
}

#[test]
fn a_load_commits_just_after_a_coordinator_and_most_workers_have_died_together() {
    let (cluster, shell) = cluster(5);
    let dead = [Node::Worker(2), Node::Worker(3), Node::Worker(4), Node::Coordinator(2)];
    dead.into_iter().for_each(|node| cluster.kill(node));
    let folder = shell.path("parcels").display().to_string();
    let mut load = cluster.spawn(&["load", "parcels", &folder, "--stall-timeout", "10m"]).unwrap();
    // Only a stall of the machine leaves the other two without a leader, which is N4.
    let mut waits = false;
    wait_until(|| {
        waits = cluster.run(&["status"]).unwrap().stderr.contains("must hear from more nodes");
        waits || load.has_ended()
    });
    if waits {
        println!("the coordinators wait for the workers");
        start(&cluster, dead);
    }
    load.wait().unwrap().succeeded().unwrap();
}

/// The others are down while it is formed, and so cannot object.
#[test]
fn a_cluster_that_was_formed_by_mistake_in_a_seat_of_another_answers_no_client() {
    let (cluster, shell) = cluster(2);
    shell.ok("load parcels parcels --stall-timeout 10m");
    cluster.nodes().for_each(|node| cluster.kill(node));
    let seat = cluster.address(Node::Coordinator(0));
    let _lone = shell.spawn(&format!("coordinator --listen {seat} --peers {seat} --data lone"));
    shell.ok(&format!("init --coordinators {seat} --stall-timeout 10m"));

    start(&cluster, cluster.nodes().filter(|&node| node != Node::Coordinator(0)));
    wait_until(|| {
        let outcome = shell.command(&format!("tables --coordinators {seat}")).output().unwrap();
        String::from_utf8_lossy(&outcome.stderr).contains("correct its --peers")
    });
    cluster.wait_until_up().unwrap();
    assert_eq!(shell.tables(), ["parcels"]);
}

#[test]
fn three_of_five_find_a_leader_while_the_old_one_still_reaches_one_in_namespaces() {
    let links = Some(Links::new(Rate::mbit(1000.0), 1500));
    let (cluster, _shell) = cluster_from(ClusterSpec { coordinators: 5, links, ..spec(2) });
    let leader = cluster.leader().unwrap();
    let followers = Vec::from_iter(cluster.coordinators().filter(|&node| node != leader));
    let restarted = [followers[0], followers[1]];
    followers[..3].iter().for_each(|&node| cluster.kill(node));
    let cuts = Cut::between(&[cluster.host(leader)], &restarted.map(|it| cluster.host(it)));
    cluster.network().unwrap().cut(&cuts).unwrap();
    start(&cluster, restarted);
    wait_until(|| cluster.run(&["tables"]).unwrap().succeeded().is_ok());
}

#[test]
fn a_client_that_reaches_only_the_followers_is_answered_in_namespaces() {
    let links = Some(Links::new(Rate::mbit(1000.0), 1500));
    let (cluster, shell) = cluster_from(ClusterSpec { coordinators: 3, links, ..spec(2) });
    let folder = shell.path("scans").display().to_string();
    let reader = key_folder_flag(&shell, &cluster, "reader", "reader");
    let reader = shell.path(reader.strip_prefix("--keys ").unwrap()).display().to_string();
    // A leader may be replaced for reasons of its own, so the cut is made several times.
    for table in ["first", "second", "third"] {
        let leader = cluster.host(cluster.leader().unwrap());
        let cuts = Cut::between(&[leader], &[cluster.client_host()]);
        cluster.network().unwrap().cut(&cuts).unwrap();
        cluster.run(&["load", table, &folder]).unwrap().succeeded().unwrap();
        // The leader must go by the client's key, and not by the follower's.
        let refused = cluster.run(&["drop", table, "--keys", &reader]).unwrap();
        assert!(refused.code == Some(2) && refused.stderr.contains("read-only"), "{refused:?}");
        let tables = cluster.run(&["tables", "--keys", &reader]).unwrap().succeeded().unwrap();
        assert!(tables.stdout.contains(table), "{tables:?}");
        cluster.network().unwrap().heal(&cuts).unwrap();
    }
}

/// Only the cut-off coordinator has the last table, so the others can neither wait for it to lead nor
/// leave its log out.
#[test]
fn the_best_log_serves_though_its_coordinator_reaches_only_one_other_in_namespaces() {
    let links = Some(Links::new(Rate::mbit(1000.0), 1500));
    let (cluster, shell) = cluster_from(ClusterSpec { coordinators: 5, links, ..spec(2) });
    let [bridge, a, b, cut_off] = [0, 1, 2, 3].map(Node::Coordinator);
    let load = |table| {
        let folder = shell.path(table).display().to_string();
        let load = cluster.run(&["load", table, &folder, "--stall-timeout", "10m"]);
        load.unwrap().succeeded().unwrap();
    };
    [a, b].into_iter().for_each(|node| cluster.kill(node));
    load("parcels");
    cluster.coordinators().for_each(|node| cluster.kill(node));
    cluster.wipe(bridge).unwrap();
    let cuts = Cut::between(&[cluster.host(cut_off)], &[a, b].map(|it| cluster.host(it)));
    cluster.network().unwrap().cut(&cuts).unwrap();
    start(&cluster, [bridge, a, b, cut_off]);
    cluster.wait_until_up().unwrap();
    load("scans");
    let tables = cluster.run(&["tables"]).unwrap().succeeded().unwrap().stdout;
    assert!(tables.contains("parcels") && tables.contains("scans"), "{tables}");
}

#[test]
fn a_drop_waits_for_witnesses_that_died_together_until_an_operator_gives_one_up() {
    let (cluster, shell) = cluster(3);
    samples::write_tables(&cluster.input_dir(0));
    shell.ok("attach scans scans --min-copies 1");
    // While the leader is stopped, it cannot let one of them go before the other dies.
    cluster.coordinators().for_each(|node| cluster.pause(node));
    let dead = [1, 2].map(Node::Worker);
    dead.into_iter().for_each(|node| cluster.kill(node));
    cluster.coordinators().for_each(|node| cluster.resume(node));

    let [first, second] = dead.map(|node| cluster.address(node).to_string());
    let words = [&first, &second, "`lazyjoin retire --force`"];
    wait_until(|| {
        let outcome = shell.command("drop scans").output().unwrap();
        assert!(!outcome.status.success(), "one witness of three has confirmed a drop");
        words.iter().all(|word| String::from_utf8_lossy(&outcome.stderr).contains(word))
    });
    wait_until(|| {
        let warnings = shell.json("status")["warnings"].to_string();
        words.iter().all(|word| warnings.contains(word))
    });
    assert_eq!(shell.tables(), ["scans"]);
    shell.ok(&format!("retire {first} --force --stall-timeout 10m"));
    // The first attempt was logged only if the leader had yet to notice the deaths.
    shell.command("drop scans").output().unwrap();
    assert!(shell.tables().is_empty());
}

#[test]
fn a_restart_waits_for_absent_witnesses_until_an_operator_recovers_without_them() {
    let (cluster, shell) = cluster_from(ClusterSpec { coordinators: 1, ..spec(4) });
    samples::write_tables(&cluster.input_dir(0));
    shell.ok("attach scans scans --min-copies 1");
    cluster.kill(Node::Coordinator(0));
    let dead = [2, 3].map(Node::Worker);
    dead.into_iter().for_each(|node| cluster.kill(node));
    start(&cluster, [Node::Coordinator(0)]);

    wait_until(|| waits_for(&cluster, &dead).contains("any commit or drop that only they know of"));
    let report = crate::recovering::recover_without(&cluster, &shell, &dead);
    assert_eq!(report["absent_workers"].as_array().unwrap().len(), 2);
    assert_eq!(shell.tables(), ["scans"]);
    shell.ok("load parcels parcels --stall-timeout 10m");
}

/// The workers may have been restarted with the address of a copy of it. What they had sent before they
/// died lies in the coordinator's sockets when it wakes, and must not vouch.
#[test]
fn a_lone_coordinator_that_slept_waits_for_its_workers_even_on_loopback() {
    let (cluster, shell) = cluster_from(ClusterSpec { coordinators: 1, ..spec(3) });
    let coordinator = Node::Coordinator(0);
    shell.ok("load parcels parcels --stall-timeout 10m");
    cluster.pause(coordinator);
    // Longer than the lease. Any longer pause has the same outcome.
    std::thread::sleep(std::time::Duration::from_secs(5));
    cluster.workers().for_each(|node| cluster.kill(node));
    cluster.resume(coordinator);
    wait_until(|| waits_for(&cluster, &[]).contains("; start worker"));
}

/// The workers that return cannot know that another machine did not serve at one of their addresses
/// meanwhile, and confirm a commit with the third. So the coordinators must not go on.
#[test]
fn every_process_restarts_and_one_worker_stays_away() {
    let (cluster, shell) = cluster(3);
    shell.ok("load parcels parcels --stall-timeout 10m");
    cluster.wait_until_up().unwrap();
    // The leader must not let any of the workers go.
    cluster.coordinators().for_each(|node| cluster.kill(node));
    cluster.workers().for_each(|node| cluster.kill(node));
    start(&cluster, cluster.coordinators().chain([0, 1].map(Node::Worker)));
    waits_for(&cluster, &[Node::Worker(2)]);
    lazyjoin_testbed::known_issue("N4", "they wait", || {
        assert!(shell.command("tables").output().unwrap().status.success(), "they wait");
    });
}

pub fn position_of(cluster: &Cluster, worker: Node) -> Option<String> {
    let names = entries(&cluster.data_dir(worker)).into_iter();
    let mut names = names.map(|it| it.file_name().unwrap().to_str().unwrap().to_owned());
    names.find(|name| name.starts_with("mark-"))
}

/// Kills the worker, and gives it the position that it would have if an epoch had begun while the
/// clocks were a day ahead, had confirmed nothing, and had then been lost with a coordinator's disk.
fn give_stale_position(cluster: &Cluster, worker: Node) -> String {
    const TERMS_PER_DAY: u64 = 86_400_000 << 20;
    cluster.kill(worker);
    let (folder, name) = (cluster.data_dir(worker), position_of(cluster, worker).unwrap());
    let [_, id, term, index, _] = Vec::from_iter(name.split('-'))[..] else { panic!("{name}") };
    let fields =
        format!("{id} {:x} {index}", u64::from_str_radix(term, 16).unwrap() + TERMS_PER_DAY);
    let stale = format!("mark {fields} {:016x}", xxh3_64(fields.as_bytes())).replace(' ', "-");
    fs::rename(folder.join(name), folder.join(&stale)).unwrap();
    stale
}

#[test]
fn a_position_from_before_the_clocks_jumped_back_shuts_out_no_worker_and_stops_no_restart() {
    let (cluster, shell) = cluster(3);
    shell.ok("load parcels parcels");
    let worker = Node::Worker(0);
    let stale = give_stale_position(&cluster, worker);

    start(&cluster, [worker]);
    wait_until(|| position_of(&cluster, worker).is_some_and(|name| name != stale));
    assert!(cluster.log(worker).contains("clocks have jumped back"));
    cluster.coordinators().for_each(|node| cluster.kill(node));
    start(&cluster, cluster.coordinators());
    cluster.wait_until_up().unwrap();
    assert_eq!(shell.tables(), ["parcels"]);
}

#[test]
fn a_position_from_before_the_clocks_jumped_back_stops_no_restart_in_which_it_first_shows() {
    let (cluster, shell) = cluster(3);
    shell.ok("load parcels parcels --stall-timeout 10m");
    cluster.coordinators().for_each(|node| cluster.kill(node));
    let worker = Node::Worker(0);
    give_stale_position(&cluster, worker);
    let others = [1, 2].map(Node::Worker);
    // The others cannot vouch before the stale position has been heard.
    others.into_iter().for_each(|node| cluster.pause(node));
    start(&cluster, cluster.coordinators().chain([worker]));
    let objection = format!("{} has seen a newer state", cluster.address(worker));
    wait_until(|| cluster.coordinators().all(|node| cluster.log(node).contains(&objection)));
    others.into_iter().for_each(|node| cluster.resume(node));
    lazyjoin_testbed::known_issue("A5", "they wait", || {
        assert!(shell.command("tables").output().unwrap().status.success(), "they wait");
    });
}

/// Six workers, of which only the first two are left. They have the attached table `scans`.
fn after_most_workers_died_at_once() -> (Cluster, Shell) {
    let (cluster, shell) = cluster(6);
    (0..2).for_each(|worker| samples::write_tables(&cluster.input_dir(worker)));
    shell.ok("attach scans scans --job-id first --stall-timeout 10m");
    let lost = [2, 3, 4, 5].map(Node::Worker);
    // While the leader is stopped, it cannot let one of them go before the others die.
    cluster.coordinators().for_each(|node| cluster.pause(node));
    lost.into_iter().for_each(|node| cluster.kill(node));
    cluster.coordinators().for_each(|node| cluster.resume(node));
    wait_until(|| {
        let status = cluster.status().unwrap().unwrap_or_default();
        status["warnings"].to_string().contains("cannot be confirmed")
            && status["workers"].to_string().matches(r#""down""#).count() == 4
    });
    (cluster, shell)
}

#[test]
fn two_workers_go_on_when_all_others_die_at_once() {
    let (_cluster, shell) = after_most_workers_died_at_once();
    // After a stall of the machine there may be no leader to say what it lacks, but one must come.
    let (mut tries, mut load) = (0, None);
    wait_until(|| {
        tries += 1;
        let outcome = shell.spawn(&format!("load t{tries} parcels --stall-timeout 10s")).wait();
        let said = &load.insert(outcome).stderr;
        said.contains("cannot be confirmed") || !said.contains("does not lead")
    });
    lazyjoin_testbed::known_issue("N4", "cannot be confirmed", || {
        assert_eq!(load.as_ref().unwrap().code, Some(0), "{load:#?}");
    });
}

#[test]
fn tables_are_read_while_too_few_workers_are_left_to_confirm_a_commit() {
    let (cluster, shell) = after_most_workers_died_at_once();
    let _load = shell.spawn("load scans parcels --replace --job-id second --stall-timeout 10m");
    wait_until(|| shell.json("status")["warnings"].to_string().contains("is logged"));
    let rows = || shell.json("tables")["tables"][0]["rows"].clone();
    let first = shell.json("job first");
    assert_eq!((&first["state"], &first["rows"]), (&"committed".into(), &rows()));
    assert_eq!(shell.json("export scans exported")["rows"], first["rows"]);

    start(&cluster, [Node::Worker(5)]);
    wait_until(|| rows() != first["rows"]);
    assert_eq!(shell.json("job second")["rows"], rows());
}

#[test]
fn workers_of_another_cluster_cause_no_handover() {
    let (cluster, shell) = cluster_from(ClusterSpec { coordinators: 3, ..spec(2) });
    shell.ok("load t parcels");
    cluster.workers().for_each(|worker| cluster.kill(worker));
    crate::recovering::lose_coordinators(&cluster);
    shell.ok("init");
    let handovers = || -> usize {
        cluster.coordinators().map(|it| cluster.log(it).matches("handing over to").count()).sum()
    };
    let before = handovers();
    start(&cluster, cluster.workers());
    wait_until(|| cluster.workers().all(|it| cluster.log(it).contains("belongs to another")));
    // Three times as long as a leader waits for workers that seek it.
    std::thread::sleep(std::time::Duration::from_secs(12));
    assert_eq!(handovers(), before);
}
