//! No slip in `replace-coordinator`, and no recovery after one, leaves a cluster that cannot start.

use std::fs;

use lazyjoin_testbed::{Cluster, Node};

use crate::harness::{Running, Shell, cluster, cluster_with_tables, copy_folder, wait_until};
use crate::recovering::start;
use crate::replacing::{replace, start_beside};

const KEPT: [Node; 2] = [Node::Coordinator(0), Node::Coordinator(1)];
const OLD: Node = Node::Coordinator(2);

pub fn voters(cluster: &Cluster) -> usize {
    let status = cluster.status().unwrap().unwrap_or_default();
    status["coordinators"].to_string().matches(r#""voting":true"#).count()
}

/// Stops the present coordinators, of which `new` has replaced [`OLD`], and deletes their disks.
fn lose_disks(cluster: &Cluster, shell: &Shell, new: Running) {
    drop(new);
    KEPT.into_iter().for_each(|node| cluster.wipe(node).unwrap());
    fs::remove_dir_all(shell.path(&format!("new-{OLD}"))).unwrap();
}

#[test]
fn another_name_of_a_member_gets_no_seat() {
    let (cluster, shell) = cluster(2);
    let [member, old] = [0, 2].map(|at| cluster.address(Node::Coordinator(at)));
    let alias = member.to_string().replacen("127.", "0x7f.", 1);
    let line = format!("replace-coordinator {old} {alias}");
    shell.fails(&line, 2, &["advertises itself as", &member.to_string()]);
    assert!(shell.json("status")["coordinators"].to_string().contains(&old.to_string()));
}

#[test]
fn empty_coordinators_are_recovered_with_the_peers_that_they_had_before_a_replacement() {
    let (cluster, shell) = cluster(2);
    let new = replace(&shell, &cluster, OLD);
    cluster.kill(OLD);
    shell.load_samples();
    lose_disks(&cluster, &shell, new);

    start(&cluster, KEPT);
    let _new = start_beside(&shell, &cluster, OLD, &KEPT.map(|it| cluster.address(it).to_string()));
    shell.ok("recover");
    assert_eq!(shell.tables(), ["parcels", "scans"]);
}

/// The operator goes back to the first three addresses. One coordinator starts before the third is up.
#[test]
fn empty_coordinators_that_start_in_turn_agree_on_their_peers() {
    let (cluster, shell) = cluster(2);
    let new = replace(&shell, &cluster, OLD);
    cluster.wipe(OLD).unwrap();
    shell.load_samples();
    lose_disks(&cluster, &shell, new);

    start(&cluster, KEPT);
    let _new = start_beside(&shell, &cluster, OLD, &KEPT.map(|it| cluster.address(it).to_string()));
    wait_until(|| cluster.log(KEPT[0]).contains("overrides --peers"));
    cluster.kill(KEPT[1]);
    start(&cluster, [OLD, KEPT[1]]);
    shell.ok("recover");
    assert_eq!(shell.tables(), ["parcels", "scans"]);
}

/// The recovery goes back to the first three addresses. The backup has the list that came between.
#[test]
fn a_list_of_coordinators_from_before_a_recovery_ousts_nobody() {
    let (cluster, shell) = cluster_with_tables(2);
    let new = replace(&shell, &cluster, OLD);
    wait_until(|| voters(&cluster) == 3);
    cluster.kill(KEPT[0]);
    copy_folder(&cluster.data_dir(KEPT[0]), &shell.path("backup"));
    cluster.wipe(OLD).unwrap();
    lose_disks(&cluster, &shell, new);
    start(&cluster, cluster.coordinators());
    shell.ok("recover");
    wait_until(|| voters(&cluster) == 3);

    let oustings = || cluster.log(OLD).matches("is not a member").count();
    let before = oustings();
    cluster.wipe(KEPT[0]).unwrap();
    wait_until(|| voters(&cluster) == 2);
    copy_folder(&shell.path("backup"), &cluster.data_dir(KEPT[0]));
    start(&cluster, [KEPT[0]]);
    wait_until(|| oustings() > before || voters(&cluster) == 3);
    assert_eq!(oustings(), before);
    shell.join_and_check();
}
