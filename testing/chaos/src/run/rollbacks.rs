//! Faults that commit a table, and then try to make the coordinators forget it. Each asks for the
//! list of tables while the nodes that know better are away, and any answer must have the table.
//!
//! A worker goes back only as a witness here, and keeps its files, so that no loss is excused.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use super::harness::{CallOption, Harness};
use super::schedule::is_worker;
use super::self_checking::FOUNDING_TIME;
use super::{clients, inject};
use crate::history::Request;

pub fn swap_halves(harness: &Harness) -> Result<String> {
    let (workers, leader, followers) = roles(harness);
    let (away, present) = workers.split_at(workers.len() / 2);
    away.iter().chain(&followers[..1]).for_each(|&node| harness.kill(node));
    let table = load(harness)?;

    harness.nodes().into_iter().rev().for_each(|node| harness.kill(node));
    empty(harness, followers[1])?;
    position(harness, present[0])?.map(fs::remove_file).transpose()?;
    start(harness, away.iter().chain(&present[..1]).chain(&followers))?;
    harness.call_with(Request::Tables, CallOption::KillAfter(FOUNDING_TIME))?;
    start(harness, present[1..].iter().chain([&leader]))?;
    check_and_drop(harness, table)
}

pub fn go_back_beside_the_leader(harness: &Harness) -> Result<String> {
    let (workers, _, followers) = roles(harness);
    let positions = workers[1..].iter().map(|&node| position(harness, node));
    let positions = positions.collect::<Result<Vec<_>>>()?;
    followers.iter().try_for_each(|&node| inject::back_up(harness, node))?;
    let table = load(harness)?;

    followers.iter().chain(&workers[1..]).for_each(|&node| harness.kill(node));
    for &node in &followers {
        empty(harness, node)?;
        harness.disk(node).restore()?;
    }
    for (&node, old) in workers[1..].iter().zip(positions) {
        position(harness, node)?.zip(old).map(|(new, old)| fs::rename(new, old)).transpose()?;
    }
    start(harness, workers[1..].iter().chain(&followers))?;
    check_and_drop(harness, table)
}

pub fn restart_with_a_foreign_disk(harness: &Harness) -> Result<String> {
    let (_, leader, _) = roles(harness);
    let table = load(harness)?;
    let (ours, work_dir) = (&harness.cluster, harness.cluster.dir().into());
    let spec =
        ClusterSpec { coordinators: 1, work_dir, ..ClusterSpec::new(&ours.spec().binary, 1) };
    let foreign = Cluster::start(spec)?;
    foreign.nodes().for_each(|node| foreign.kill(node));

    harness.nodes().into_iter().rev().for_each(|node| harness.kill(node));
    empty(harness, leader)?;
    fs::create_dir_all(ours.data_dir(leader))?;
    fs::rename(foreign.data_dir(Node::Coordinator(0)), ours.data_dir(leader))?;
    start(harness, &harness.nodes())?;
    check_and_drop(harness, table)
}

/// The workers, the leader and the followers.
fn roles(harness: &Harness) -> (Vec<Node>, Node, Vec<Node>) {
    let (workers, mut coordinators): (Vec<_>, Vec<_>) =
        harness.nodes().into_iter().partition(is_worker);
    let leader = Node::Coordinator(harness.roster().leader);
    coordinators.retain(|&node| node != leader);
    (workers, leader, coordinators)
}

fn load(harness: &Harness) -> Result<String> {
    let pair = harness.test_data.pairs.iter().find(|pair| !pair.attached).expect("some");
    let (table, source) = (harness.new_name("kept"), &pair.data.tables()[0].dir);
    harness.call(Request::PublishingJob(clients::upload(harness, &table, source, false)?))?;
    Ok(table)
}

/// The file whose name is the position in the log that the worker has witnessed.
pub(super) fn position(harness: &Harness, worker: Node) -> Result<Option<PathBuf>> {
    let mut files = fs::read_dir(harness.cluster.data_dir(worker))?.flatten();
    Ok(files.find(|it| it.file_name().to_string_lossy().starts_with("mark-")).map(|it| it.path()))
}

fn empty(harness: &Harness, node: Node) -> Result<()> {
    harness.cluster.wipe(node)?;
    harness.disk(node).forget_unsynced()
}

fn start<'a>(harness: &Harness, nodes: impl IntoIterator<Item = &'a Node>) -> Result<()> {
    Ok(nodes.into_iter().try_for_each(|&node| harness.cluster.start_node(node))?)
}

fn check_and_drop(harness: &Harness, table: String) -> Result<String> {
    harness.call(Request::Tables)?;
    harness.call(Request::Drop { table: table.clone() })?;
    Ok(table)
}
