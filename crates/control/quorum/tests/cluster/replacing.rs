//! A replacement is interrupted after each of its steps, and the coordinators restart.

use std::fs;

use lazyjoin_model::Address;
use lazyjoin_quorum::Config;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, Write};

const STAYING: [usize; 2] = [0, 1];
const SEAT: usize = 2;

/// Logs the next membership, and waits until those that stay have adopted it.
fn give_seat(cluster: &Cluster, to: Option<Address>) {
    let next = cluster.quorum(0).membership().with(cluster.id(), SEAT, to);
    cluster.write(Write::Membership(next.clone()));
    cluster.until_true("it is adopted", || {
        STAYING.iter().all(|&member| cluster.quorum(member).membership() == next)
    });
}

fn with_vacancy(workers: usize) -> Cluster {
    let mut cluster = Cluster::formed(3, workers);
    cluster.kill(SEAT);
    give_seat(&cluster, None);
    cluster.commit();
    cluster
}

fn restart(cluster: &mut Cluster) {
    STAYING.into_iter().for_each(|member| cluster.kill(member));
    STAYING.into_iter().for_each(|member| cluster.start(member));
}

#[test]
fn a_cluster_without_witnesses_restarts_with_a_vacant_seat() {
    let mut cluster = with_vacancy(0);
    restart(&mut cluster);
    cluster.recovers();
}

#[test]
fn a_cluster_whose_witnesses_are_gone_is_recovered_with_a_vacant_seat() {
    let mut cluster = with_vacancy(3);
    cluster.workers.clear();
    restart(&mut cluster);
    cluster.until("it has a leader", || {
        cluster.quorum(0).recover();
        cluster.find_leader()
    });
    cluster.recovers();
}

#[test]
fn a_successor_that_was_logged_but_not_adopted_is_waited_for() {
    let mut cluster = with_vacancy(0);
    let files = STAYING.map(|member| cluster.config(member).data.join("membership"));
    let vacated = fs::read(&files[0]).unwrap();
    let successor = Address(cluster.addresses[SEAT].0.replace(":710", ":720"));
    give_seat(&cluster, Some(successor.clone()));
    files.iter().for_each(|file| fs::write(file, &vacated).unwrap());
    restart(&mut cluster);
    cluster.waits_for(0, [&successor]);

    cluster.addresses[SEAT] = successor;
    cluster.start(SEAT);
    cluster.recovers();
}

#[test]
fn a_coordinator_that_has_two_seats_under_two_names_counts_once() {
    for twice in STAYING {
        let mut cluster = with_vacancy(3);
        let alias = Address(cluster.addresses[twice].0.replacen("127.", "0x7f.", 1));
        give_seat(&cluster, Some(alias));
        restart(&mut cluster);
        cluster.recovers();
        cluster.until_true("two vote", || cluster.quorum(0).voters() == cluster.addresses[..SEAT]);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Current,
    FromBefore,
    Empty,
}

/// A replacement stops after so many of its two entries, and the coordinators restart on these disks. The seed
/// draws whose `--peers` has been updated. The operator recovers, and repeats the command.
fn interrupt_and_repeat(entries: usize, disks: [Disk; 2], seed: u64) {
    let (random, mut cluster) = (&mut StdRng::seed_from_u64(seed), Cluster::formed(3, 3));
    let (first, old) = (cluster.addresses.clone(), cluster.addresses[SEAT].clone());
    // The new address sorts first, so the workers' list has other seats than the log's.
    let new = Address(old.0.replace(":710", ":700"));
    (0..3).for_each(|member| cluster.kill(member));
    let backups = STAYING.map(|member| cluster.back_up(member));
    STAYING.into_iter().for_each(|member| cluster.start(member));
    [None, Some(new.clone())].into_iter().take(entries).for_each(|to| give_seat(&cluster, to));
    cluster.recovers();
    let named = Vec::from_iter(cluster.quorum(0).membership().addresses().cloned());
    let position = cluster.workers.values().next().unwrap().unwrap();

    STAYING.into_iter().for_each(|member| cluster.kill(member));
    cluster.addresses[SEAT] = new.clone();
    cluster.empty(SEAT);
    cluster.start(SEAT);
    for (member, disk) in STAYING.into_iter().zip(disks) {
        let peers = if random.random() { first.clone() } else { cluster.addresses.clone() };
        println!("seed {seed}: {member} has {disk:?}, and the first peers: {}", peers == first);
        if disk != Disk::Current {
            cluster.empty(member);
        }
        if disk == Disk::FromBefore {
            fs::create_dir(cluster.config(member).data).unwrap();
            cluster.restore(member, &backups[member]);
        }
        cluster.start_as(member, Config { peers, ..cluster.config(member) });
    }
    cluster.until("the replacement is complete", || {
        for member in cluster.running() {
            cluster.quorum(member).hear_of_coordinators(position, &named);
            cluster.call(member, async |quorum| quorum.recall_members().await);
            cluster.quorum(member).recover();
        }
        let ((leader, term), old, new) = (cluster.find_leader()?, old.clone(), new.clone());
        let next = cluster.call(leader, async move |quorum| {
            quorum.next_membership(&quorum.membership(), &old, &new).await
        });
        let Some(next) = next.ok()? else { return Some(()) };
        cluster.propose(leader, term, Write::Membership(next)).ok();
        None
    });
    if !disks.contains(&Disk::Current) {
        cluster.confirmed.clear();
    }
    cluster.recovers();
}

fn with_every_pair_of_disks(entries: usize) {
    let kinds = [Disk::Current, Disk::FromBefore, Disk::Empty];
    let pairs =
        (0..3).flat_map(|first| (first..3).map(move |second| [kinds[first], kinds[second]]));
    pairs.zip(0..).for_each(|(disks, seed)| interrupt_and_repeat(entries, disks, seed));
}

#[test]
fn a_replacement_that_has_vacated_the_seat_is_finished_whatever_disks_and_peers_return() {
    with_every_pair_of_disks(1);
}

#[test]
fn a_replacement_that_has_filled_the_seat_is_finished_whatever_disks_and_peers_return() {
    with_every_pair_of_disks(2);
}
