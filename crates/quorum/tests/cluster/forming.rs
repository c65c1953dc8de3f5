//! `init` forms one cluster, once.

use lazyjoin_model::Address;
use lazyjoin_quorum::{Config, InitError, Quorum, Standing, StartError};

use crate::bench::{Bench, Notebook};

fn init(bench: &Bench, seat: usize) -> Result<lazyjoin_model::ClusterId, InitError> {
    bench.call(seat, async |quorum| quorum.init().await)
}

#[test]
fn init_names_the_peers_that_are_down_and_then_succeeds() {
    let mut bench = Bench::new(3);
    bench.start(0);
    bench.start(1);
    bench.until("it is unformed", || (bench.standing(0) == Standing::Unformed).then_some(()));
    bench.until("only one is down", || {
        (init(&bench, 0) == Err(InitError::PeersDown(vec![bench.addresses[2].clone()])))
            .then_some(())
    });
    bench.start(2);
    let cluster = bench.until("init succeeds", || init(&bench, 1).ok());
    assert_eq!(cluster, bench.cluster());
    bench.recovers();
}

#[test]
fn inits_on_all_nodes_at_once_form_one_cluster() {
    let mut bench = Bench::new(3);
    (0..3).for_each(|seat| bench.start(seat));
    let clusters = std::thread::scope(|scope| {
        let bench = &bench;
        let run =
            |seat| scope.spawn(move || bench.until("init succeeds", || init(bench, seat).ok()));
        [0, 1, 2].map(run).map(|thread| thread.join().unwrap())
    });
    assert_eq!(clusters, [bench.cluster(); 3]);
    bench.recovers();
}

#[test]
fn init_on_emptied_nodes_never_forms_a_second_cluster() {
    let mut bench = Bench::formed(3, 3);
    let cluster = bench.cluster();
    (0..3).for_each(|seat| bench.kill(seat));
    for seat in [0, 1] {
        bench.empty(seat);
        bench.start(seat);
    }
    assert!(matches!(init(&bench, 0), Err(InitError::PeersDown(_))));
    bench.start(2);
    assert_eq!(bench.until("init succeeds", || init(&bench, 0).ok()), cluster);
    bench.recovers();
}

#[test]
fn init_is_refused_while_a_worker_remembers_a_lost_cluster() {
    let mut bench = Bench::formed(1, 1);
    bench.kill(0);
    bench.empty(0);
    bench.start(0);
    let refusal = bench.until("init answers", || Some(init(&bench, 0)));
    assert!(matches!(refusal, Err(InitError::AlreadyWitnessed { .. })));
}

#[test]
fn a_peer_with_other_peers_is_named() {
    let mut bench = Bench::new(3);
    bench.start(0);
    bench.start(1);
    bench.start_as(2, Config { peers: Vec::new(), ..bench.config(2) });
    let Err(InitError::PeerMisconfigured { peer, .. }) = init(&bench, 0) else { panic!() };
    assert_eq!(peer, bench.addresses[2]);
}

#[tokio::test]
async fn a_folder_serves_one_quorum_at_a_time_and_the_size_is_odd() {
    let bench = Bench::new(1);
    let start = |config| Quorum::<Notebook>::start(config, bench.security.clone());
    let pair = Config { peers: vec![Address("other:1".into())], ..bench.config(0) };
    assert!(matches!(start(pair).await, Err(StartError::Size { .. })));

    let first = start(bench.config(0)).await.unwrap();
    let cluster = first.init().await.unwrap();
    assert!(matches!(start(bench.config(0)).await, Err(StartError::Store { .. })));
    first.shutdown().await;
    assert_eq!(start(bench.config(0)).await.unwrap().init().await, Ok(cluster));
}
