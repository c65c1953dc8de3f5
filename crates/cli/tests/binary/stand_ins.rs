//! Real coordinators under modelled workers, which can have more files and nights than real ones.

use lazyjoin_simulator::scale::{Rehearsal, Setting, rehearse};

#[test]
fn coordinators_see_a_hundred_workers_through_a_failover_and_further_nights() {
    let rehearsal = Rehearsal {
        setting: Setting::parse("--workers 100 --gigabytes 1000 --file-megabytes 128").unwrap(),
        speed: 50.0,
        nights: 3,
        kill_at: vec![0.3],
        leader_mbit: 1000.0,
        binary: Some(env!("CARGO_BIN_EXE_lazyjoin").into()),
        work: std::env::temp_dir(),
    };
    let mut nights = Vec::new();
    rehearse(rehearsal, |night| nights.push(night)).unwrap();
    assert_eq!(Vec::from_iter(nights.iter().map(|night| night.resumptions.len())), [1, 0, 0]);
    for night in nights {
        assert!(night.summary.files > 3000 && night.summary.bytes > 900_000_000_000, "{night}");
        assert!(night.disk_bytes < 64 << 20, "{night}");
    }
}
