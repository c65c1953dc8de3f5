//! Two faults that make a table of their own and check it, so that they do not depend on what the
//! clients happen to be doing.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::Result;
use lazyjoin_testbed::Node;
use rand::Rng;
use rand::rngs::StdRng;

use super::disk::{Health, contents_under, files_under, hash_file};
use super::harness::{CallOption, Harness};
use super::schedule::is_worker;
use super::{clients, inject, rollbacks, round};
use crate::check::answers;
use crate::history::{Entry, Goal, Request, Wait};

/// Twice as long as two coordinators take to form a quorum by themselves, if the workers do not
/// object.
pub const FOUNDING_TIME: Duration = Duration::from_secs(6);

/// Attaches a table while only one worker's disk has room for its manifest. Then every node is killed,
/// and the two followers return from disks that are older than the commit, with the leader still down.
/// That worker returns with its earlier position, so only full disks can expose them. They must not
/// answer without the table.
pub fn commit_on_full_disks(harness: &Harness) -> Result<String> {
    let (mut workers, coordinators): (Vec<_>, Vec<_>) =
        harness.nodes().into_iter().partition(is_worker);
    let keeper = workers.pop().expect("there are workers");
    let leader = Node::Coordinator(harness.roster().leader);
    let followers = Vec::from_iter(coordinators.into_iter().filter(|&node| node != leader));
    let set_disks =
        |health| workers.iter().try_for_each(|&node| harness.disk(node).set_health(health));
    let pair = harness.test_data.pairs.iter().find(|pair| pair.attached).expect("some");
    let mut make = clients::upload(harness, &pair.names[0], &pair.data.tables()[0].dir, true)?;
    make.table = harness.new_name("full");
    let table = make.table.clone();

    // These come first, or a position from a disk with room could expose the backups.
    let keepers_first = rollbacks::position(harness, keeper)?;
    set_disks(Health::Full)?;
    followers.iter().try_for_each(|&node| inject::back_up(harness, node))?;
    let attach = harness.call(Request::PublishingJob(make))?;
    let unmet = (!attach.succeeded()).then(|| format!("an attach ended with {}", attach.answer));
    harness.record(Entry::Wait(Wait { span: attach.span, goal: Goal::Witnessed, unmet }));

    harness.nodes().into_iter().rev().for_each(|node| harness.kill(node));
    set_disks(Health::Sound)?;
    for &node in &followers {
        harness.cluster.wipe(node)?;
        harness.disk(node).forget_unsynced()?;
        harness.disk(node).restore()?;
    }
    if let Some((last, first)) = rollbacks::position(harness, keeper)?.zip(keepers_first) {
        fs::rename(last, first)?;
    }
    // In a small cluster it takes every worker to vouch for a log.
    let mut returning = workers.iter().chain([&keeper]).chain(&followers);
    returning.try_for_each(|&node| harness.cluster.start_node(node))?;
    harness.call_with(Request::Tables, CallOption::KillAfter(FOUNDING_TIME))?;
    harness.cluster.start_node(leader)?;
    harness.call(Request::Tables)?;
    harness.call(Request::Drop { table })?;
    let hits = workers.iter().map(|&node| harness.disk(node).take_hits());
    Ok(format!("{} accesses hit", hits.sum::<Result<u64>>()?))
}

/// Loads a table, and deletes, truncates or silently flips its files on a running worker, or
/// deletes that worker's whole store. Nobody reads the table, so only the scrub can find out.
pub fn rot(harness: &Harness, worker: Node, random: &mut StdRng) -> Result<String> {
    let pair = harness.test_data.pairs.iter().find(|pair| !pair.attached).expect("some");
    let (table, source) = (harness.new_name("rot"), &pair.data.tables()[0].dir);
    harness.call(Request::PublishingJob(clients::upload(harness, &table, source, false)?))?;
    let listed = answers::tables(&harness.call(Request::Tables)?).unwrap_or_default();
    let Some(listed) = listed.get(&table) else { return Ok("the load failed".into()) };
    let folder = |node| harness.cluster.data_dir(node).join("store").join(&listed.version);

    let (wanted, mut harms) = (contents_under(source), Vec::new());
    let mut copies = files_under(&folder(worker));
    copies.retain(|(path, _)| hash_file(path).is_ok_and(|hash| wanted.contains(&hash)));
    if random.random_bool(0.25) {
        // A rename takes the store away at once, although the worker is writing into it.
        let (store, gone) =
            (harness.cluster.data_dir(worker).join("store"), harness.new_name("gone"));
        fs::rename(store, harness.cluster.dir().join(&gone))?;
        fs::remove_dir_all(harness.cluster.dir().join(&gone))?;
        harms.push("the store deleted");
        copies.clear();
    }
    for (path, about) in copies {
        let mut bytes = fs::read(&path)?;
        let (at, harm) = (random.random_range(0..bytes.len()), random.random_range(0..3));
        match harm {
            0 => fs::remove_file(&path)?,
            1 => fs::write(&path, &bytes[..at])?,
            _ => {
                bytes[at] ^= 1;
                let file = fs::File::options().write(true).open(&path)?;
                std::os::unix::fs::FileExt::write_all_at(&file, &bytes[at..=at], at as u64)?;
                file.set_modified(about.modified()?)?;
            }
        }
        harms.push(["deleted", "truncated", "flipped"][harm]);
    }

    round::wait(harness, Goal::Scrubbed, || {
        let disks = Vec::from_iter(harness.cluster.workers().map(|it| contents_under(&folder(it))));
        let is_short = |hash: &&u64| disks.iter().filter(|it| it.contains(hash)).count() < 2;
        let short = BTreeSet::from_iter(wanted.iter().filter(is_short)).len();
        Ok((short > 0).then(|| format!("{short} files of {table} have one sound copy")))
    })?;
    harness.call(Request::Drop { table })?;
    Ok(harms.join(", "))
}
