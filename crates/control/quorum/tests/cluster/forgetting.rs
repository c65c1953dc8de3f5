//! The ways to forget a commit that no node can tell from a harmless restart. Each is expected to fail,
//! and has its proof in the journal.

use lazyjoin_asserts::known_issue;

use crate::cluster::Cluster;
use crate::returning::stays_leaderless;

/// The coordinator returns on a copy of its disk from before a commit. So many of the workers stay away,
/// and the others report what they had before it.
fn go_back(issue: &str, workers: usize, away: usize) {
    let mut cluster = Cluster::formed(1, workers);
    let (backup, earlier) = (cluster.back_up(0), cluster.workers.clone());
    cluster.commit();
    cluster.kill(0);
    cluster.restore(0, &backup);
    cluster.workers = earlier.into_iter().skip(away).collect();
    cluster.start(0);
    known_issue(issue, "none votes", || stays_leaderless(&cluster));
}

/// Of the commit's two witnesses, one is away. The other is resumed from a snapshot, with its clocks.
#[test]
fn a_worker_whose_memory_goes_back_does_not_vouch_for_an_old_log() {
    go_back("K2", 3, 1);
}

/// Of the commit's three witnesses, one is away.
#[test]
fn two_witnesses_on_old_disks_do_not_vouch_for_an_old_log() {
    go_back("K3", 6, 1);
}

#[test]
fn a_cluster_whose_every_disk_is_old_does_not_go_on() {
    go_back("K3", 2, 0);
}

#[test]
fn an_old_log_without_witnesses_is_not_served() {
    go_back("K3", 0, 0);
}
