//! Joins whose tables are in object storage.

use lazyjoin_model::{MIB, Partitioning};
use lazyjoin_protocol::session::JobEvent;

use crate::script::{Script, WORKERS};

fn script() -> Script {
    Script::in_store(Partitioning {
        seed: 0,
        partitions: 256,
        local_hot_partitions: 0,
        popular: [].into(),
        spread: Default::default(),
    })
}

#[test]
fn tasks_are_few_and_large_until_the_end() {
    let (mut script, mut sizes) = (script(), Vec::new());
    script.scan_all();
    while !script.ledger.uncovered().is_empty() {
        let worker = WORKERS[sizes.len() % 2];
        let task = script.fetch(worker);
        script.write(worker, task);
        sizes.push(task.bytes / MIB);
    }
    assert!(sizes.len() < 64 && sizes[0] >= 9 && sizes.last() <= Some(&2), "{sizes:?}");
}

#[test]
fn a_worker_that_returns_late_downloads_nothing_that_the_first_has_begun() {
    let (mut script, late) = (script(), WORKERS[1]);
    let capacity = script.fleet.capacity(late).unwrap();
    script.fleet.disconnect(late);
    script.tick();
    let begun = Vec::from_iter(script.scans.drain(..).map(|(_, split)| split));
    script.fleet.connect(late, capacity, None);
    script.drive(|schedule, view, out| schedule.adopt(late, None, view, out));
    script.tick_until(|script| !script.scans.is_empty());
    assert!(!begun.is_empty() && script.scans.iter().all(|(_, split)| !begun.contains(split)));
}

#[test]
fn a_worker_that_returns_takes_no_task_before_its_downloads() {
    let (mut script, worker) = (script(), WORKERS[1]);
    script.scan_all();
    script.drive(|schedule, view, out| schedule.adopt(worker, None, view, out));
    script.tell(worker, JobEvent::ReadyForTask);
    script.tick_until(|script| !script.scans.is_empty());
    assert!(script.tasks.is_empty());
}
