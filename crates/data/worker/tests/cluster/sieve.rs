//! How a worker gets the keys of a sieve.

use std::sync::Arc;

use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::*;

use crate::harness::Harness;
use crate::tables::Job;

#[tokio::test]
async fn the_keys_come_from_a_holder_or_through_a_worker_that_can_reach_one() {
    let mut harness = Harness::new().await;
    let (workers, [mut holder, mut near, mut far]) = harness.workers().await;
    let mut job = Job::new(&harness.input(), &mut holder, 800, 1).await;
    // At first nobody has the holder's address.
    let holder_id = WorkerId(9);
    let small = job.scans.iter().filter(|scan| scan.split.side == Side::Right);
    let splits = small.clone().map(|scan| (scan.clone(), vec![holder_id])).collect();
    let descriptor = Arc::make_mut(&mut job.descriptor);
    descriptor.spec.how = JoinType::Inner;
    descriptor.sieve =
        Some(SieveDescriptor { plan: Sieve { side: Side::Left, keys: 100, seed: 1 }, splits });
    let mut sum = 0;
    for session in [&mut holder, &mut near, &mut far] {
        session.order(Order::Open(job.descriptor.clone())).await;
        sum = 0u64;
        for scan in small.clone() {
            let given = session.scan(scan).await.unwrap().totals.sieve;
            let Some(SieveTotals::Gave(part)) = given else { panic!("{given:?}") };
            sum = sum.wrapping_add(part);
        }
    }
    assert!(matches!(far.scan(&job.scans[0]).await, Err(Fault::Transfer(_))));

    near.order(Order::Peers([(holder_id, workers[0].address.clone())].into_iter().collect())).await;
    let matches = job.expected().iter().filter(|it| it.0 % 4 == 0 && it.1.is_some()).count();
    for session in [&mut near, &mut far] {
        let totals = session.scan(&job.scans[0]).await.unwrap().totals;
        assert_eq!(totals.shipped.rows, matches as u64);
        assert_eq!(totals.sieve, Some(SieveTotals::Used { sum, has_predicate: false }));
    }
}
