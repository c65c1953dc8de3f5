//! No slip in `replace-coordinator`, and no recovery after one, leaves a cluster that cannot start.

use lazyjoin_testbed::Node;

use crate::harness::cluster;

#[test]
fn another_name_of_a_member_gets_no_seat() {
    let (cluster, shell) = cluster(2);
    let [member, old] = [0, 2].map(|at| cluster.address(Node::Coordinator(at)));
    let alias = member.to_string().replacen("127.", "0x7f.", 1);
    let line = format!("replace-coordinator {old} {alias}");
    shell.fails(&line, 2, &["advertises itself as", &member.to_string()]);
    assert!(shell.json("status")["coordinators"].to_string().contains(&old.to_string()));
}
