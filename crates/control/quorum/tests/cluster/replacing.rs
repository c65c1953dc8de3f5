//! A replacement is interrupted after each of its steps, and the coordinators restart.

use std::fs;

use lazyjoin_model::Address;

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
