//! `--bandwidth`, measured by the kernel's counters. The test asserts only an upper bound on bytes,
//! which a busy machine cannot make it exceed.

use std::time::Instant;

use lazyjoin_testbed::network::{Links, Rate};
use lazyjoin_testbed::{ClusterSpec, Node};

use crate::busy::{BYTES_PER_SECOND, Busy};
use crate::harness::{spec, wait_until};

/// Packet headers, acknowledgements and the session are not under the cap.
const OVERHEAD: f64 = 1.12;
/// The cap's burst, and what the kernel holds for each connection.
const SLACK_BYTES: f64 = 400_000.0;

#[test]
fn no_link_exceeds_the_cap_through_a_join_a_repair_and_an_export_in_namespaces() {
    let links = Links::new(Rate::mbit(1000.0), 1500);
    let busy = Busy::start(ClusterSpec { links: Some(links), ..spec(3) }, 2, &[]);
    let (cluster, network) = (&busy.cluster, busy.cluster.network().unwrap());
    let mut samples = Vec::new();
    let mut sample = || samples.push((Instant::now(), network.counters().unwrap(), Instant::now()));
    let mut watch = |mut client: lazyjoin_testbed::Client| {
        wait_until(|| (sample(), client.has_ended()).1);
        client.wait().unwrap().succeeded().unwrap();
    };
    let (retiring, folder) = (cluster.address(Node::Worker(0)), cluster.dir().join("exported"));
    watch(cluster.spawn_join(&busy.data, "out", &["--placement", "even"]).unwrap());
    watch(cluster.spawn(&["retire", &retiring.to_string()]).unwrap());
    watch(cluster.spawn(&["export", "out", &folder.to_string_lossy()]).unwrap());
    busy.check_folder(&folder);

    for (at, (began, before, _)) in samples.iter().enumerate() {
        for (_, after, ended) in &samples[at..] {
            let allowed = BYTES_PER_SECOND as f64 * OVERHEAD * (*ended - *began).as_secs_f64();
            for (before, after) in before.iter().zip(after).take(3) {
                let bytes = (after.inbound - before.inbound).max(after.outbound - before.outbound);
                assert!(
                    bytes as f64 <= allowed + SLACK_BYTES,
                    "{bytes} bytes in {:?}",
                    *ended - *began
                );
            }
        }
    }
    let total = samples.last().unwrap().1[1];
    assert!(total.inbound.min(total.outbound) as f64 > 5.0 * SLACK_BYTES, "too little to tell");
}
