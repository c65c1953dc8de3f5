//! `init` forms one cluster, once.

use lazyjoin_model::Address;
use lazyjoin_quorum::rules::{LISTEN_MIN, WorkerReport};
use lazyjoin_quorum::{Config, InitError, MemberState, Quorum, ReplaceError, StartError};

use crate::cluster::{Cluster, TestState};

fn init(cluster: &Cluster, member: usize) -> Result<lazyjoin_model::ClusterId, InitError> {
    cluster.call(member, async |quorum| quorum.init(true).await)
}

#[test]
fn init_names_the_peers_that_are_down_and_then_succeeds() {
    let mut cluster = Cluster::new(3);
    cluster.start(0);
    cluster.start(1);
    cluster.until_true("it is uninitialized", || {
        cluster.member_state(0) == MemberState::Uninitialized
    });
    cluster.until_true("only one is down", || {
        init(&cluster, 0) == Err(InitError::PeersDown(vec![cluster.addresses[2].clone()]))
    });
    cluster.start(2);
    let cluster_id = cluster.until("init succeeds", || init(&cluster, 1).ok());
    assert_eq!(cluster_id, cluster.id());
    cluster.recovers();
}

#[test]
fn inits_on_all_nodes_at_once_form_one_cluster() {
    let mut cluster = Cluster::new(3);
    (0..3).for_each(|member| cluster.start(member));
    let clusters = std::thread::scope(|scope| {
        let cluster = &cluster;
        let run = |member| {
            scope.spawn(move || cluster.until("init succeeds", || init(cluster, member).ok()))
        };
        [0, 1, 2].map(run).map(|thread| thread.join().unwrap())
    });
    assert_eq!(clusters, [cluster.id(); 3]);
    cluster.recovers();
}

#[test]
fn init_on_emptied_nodes_never_forms_a_second_cluster() {
    let mut cluster = Cluster::formed(3, 3);
    let cluster_id = cluster.id();
    (0..3).for_each(|member| cluster.kill(member));
    for member in [0, 1] {
        cluster.empty(member);
        cluster.start(member);
    }
    assert!(matches!(init(&cluster, 0), Err(InitError::PeersDown(_))));
    cluster.start(2);
    assert_eq!(cluster.until("init succeeds", || init(&cluster, 0).ok()), cluster_id);
    cluster.recovers();
}

#[test]
fn init_is_refused_while_a_worker_remembers_a_lost_cluster() {
    let mut cluster = Cluster::formed(1, 1);
    cluster.kill(0);
    cluster.empty(0);
    cluster.start(0);
    let refusal = cluster.until("init answers", || Some(init(&cluster, 0)));
    assert!(matches!(refusal, Err(InitError::WorkerHasNewerState { .. })));
}

#[test]
fn init_waits_for_the_next_call_of_a_running_worker() {
    let mut cluster = Cluster::formed(1, 1);
    cluster.kill(0);
    cluster.empty(0);
    cluster.start(0);
    // The worker is heard only after `init` has seen that no worker has called.
    let (worker, position) = cluster.workers.pop_first().unwrap();
    let refusal = cluster.call(0, async move |quorum| {
        let report = async {
            let mut state = quorum.member_state();
            state.wait_for(|it| *it != MemberState::CatchingUp).await.unwrap();
            tokio::time::sleep(LISTEN_MIN / 4).await;
            quorum.witness(
                worker,
                WorkerReport { position, is_from_memory: true, ..WorkerReport::default() },
            );
        };
        tokio::join!(quorum.init(true), report).0
    });
    assert!(matches!(refusal, Err(InitError::WorkerHasNewerState { .. })), "{refusal:?}");
}

#[test]
fn init_is_refused_if_a_disk_is_of_another_cluster() {
    let mut cluster = Cluster::new(3);
    std::fs::create_dir(cluster.config(1).data).unwrap();
    cluster.restore(1, &Cluster::formed(1, 0).back_up(0));
    (0..3).for_each(|member| cluster.start(member));
    let answer =
        || init(&cluster, 0).map_or_else(|it| (!it.is_transient()).then_some(it), |_| panic!());
    let refusal = cluster.until("init answers", answer).to_string();
    assert!(refusal.contains(&cluster.addresses[1].0), "{refusal}");
}

#[test]
fn a_coordinator_of_three_does_not_lead_alone() {
    let mut cluster = Cluster::formed(3, 3);
    let [_, lone] = cluster.roles();
    cluster.kill(lone);
    cluster.start_as(lone, Config { peers: Vec::new(), ..cluster.config(lone) });
    cluster.waits_for(lone, &cluster.addresses);
    assert!(matches!(init(&cluster, lone), Err(InitError::ForeignDisk(_))));
    assert_eq!(cluster.quorum(lone).loss(), None);
}

#[test]
fn an_emptied_coordinator_of_three_forms_no_quorum_of_its_own() {
    let mut cluster = Cluster::formed(3, 3);
    let [_, lone] = cluster.roles();
    cluster.kill(lone);
    cluster.empty(lone);
    cluster.start_as(lone, Config { peers: Vec::new(), ..cluster.config(lone) });
    // Workers call it, which would otherwise show a loss that `recover` may repair.
    cluster.until_true("it knows that it has a seat elsewhere", || {
        let obstacle = cluster.quorum(lone).obstacle();
        obstacle.is_some_and(|text| text.contains("correct its --peers"))
            && cluster.quorum(lone).loss().is_none()
    });
    assert!(matches!(init(&cluster, lone), Err(InitError::ForeignDisk(_))));
}

#[test]
fn coordinators_may_move_to_other_addresses_if_all_bring_their_disks() {
    let (mut old, mut new) = (Cluster::formed(3, 3), Cluster::new(3));
    (0..3).for_each(|member| old.kill(member));
    (new.workers, new.confirmed) = (old.workers.clone(), old.confirmed.clone());
    for member in 0..3 {
        new.start(member);
    }
    for member in 0..3 {
        new.kill(member);
        new.restore(member, &old.back_up(member));
        new.start(member);
        if member < 2 {
            new.waits_for(member, &old.addresses);
        }
    }
    new.recovers();
}

#[test]
fn a_coordinator_of_another_cluster_replaces_none() {
    let (ours, theirs) = (Cluster::formed(3, 0), &mut Cluster::new(3));
    theirs.security = ours.security.clone();
    theirs.form(0);
    let [leader, old] = ours.roles();
    let (old, new) = (ours.addresses[old].clone(), theirs.addresses[0].clone());
    let next = ours.call(leader, async move |quorum| {
        quorum.next_membership(&quorum.membership(), &old, &new).await
    });
    assert!(matches!(next, Err(ReplaceError::Misconfigured { .. })), "{next:?}");
}

#[test]
fn init_names_a_peer_that_was_started_with_other_peers() {
    let mut cluster = Cluster::new(3);
    cluster.start(0);
    cluster.start(1);
    cluster.start_as(2, Config { peers: Vec::new(), ..cluster.config(2) });
    let Err(InitError::PeerMisconfigured { peer, .. }) = init(&cluster, 0) else { panic!() };
    assert_eq!(peer, cluster.addresses[2]);
}

#[tokio::test]
async fn a_folder_serves_one_quorum_at_a_time_and_the_size_is_odd() {
    let cluster = Cluster::new(1);
    let start = |config| Quorum::<TestState>::start(config, cluster.security.clone());
    let pair = Config { peers: vec![Address("other:1".into())], ..cluster.config(0) };
    assert!(matches!(start(pair).await, Err(StartError::Size { .. })));

    let first = start(cluster.config(0)).await.unwrap();
    let cluster_id = first.init(true).await.unwrap();
    assert!(matches!(start(cluster.config(0)).await, Err(StartError::Store { .. })));
    first.shutdown().await;
    assert_eq!(start(cluster.config(0)).await.unwrap().init(true).await, Ok(cluster_id));
}
