//! Real coordinators with modelled workers, which can handle more files and joins than real workers
//! could in a test.
//!
//! This is a program of its own, because the modelled workers are its threads. A process that keeps
//! forking, as the other tests of the binary do, stalls its own threads until they count as silent.

use lazyjoin_simulator::scale::{Rehearsal, Setting, rehearse};

#[test]
fn real_coordinators_run_repeated_joins_on_a_hundred_modelled_workers_through_a_failover() {
    let rehearsal = Rehearsal {
        setting: Setting::parse("--workers 100 --gigabytes 1000 --file-megabytes 128").unwrap(),
        speed: 50.0,
        scenarios: 3,
        kill_at: vec![0.3],
        leader_mbit: 1000.0,
        binary: Some(env!("CARGO_BIN_EXE_lazyjoin").into()),
        work: std::env::temp_dir(),
    };
    let mut scenarios = Vec::new();
    rehearse(rehearsal, |scenario| scenarios.push(scenario)).unwrap();
    assert_eq!(
        Vec::from_iter(scenarios.iter().map(|scenario| scenario.resumptions.len())),
        [1, 0, 0]
    );
    for scenario in scenarios {
        assert!(
            scenario.summary.files > 3000 && scenario.summary.bytes > 900_000_000_000,
            "{scenario}"
        );
        assert!(scenario.disk_bytes < 64 << 20, "{scenario}");
    }
}
