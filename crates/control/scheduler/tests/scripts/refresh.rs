//! Where the stages of a refresh are scanned and joined.

use std::time::Duration;

use lazyjoin_model::*;
use lazyjoin_protocol::session::{Flow, Heartbeat, JobEvent};
use lazyjoin_scheduler::Schedule;

use crate::script::{JOB, Script, WORKERS};

fn stage(kind: StageKind) -> StagePlan {
    let (schemas, may_alter_keys, dirty, wanted) = Default::default();
    let (how, big, classes) = (JoinType::Inner, Side::Left, Classes { seed: 0, bits: 32 });
    let index_middles = Vec::from_iter((kind == StageKind::Tally).then_some(3 << 30));
    let hints = StageHints { index_middles, ..StageHints::default() };
    StagePlan {
        kind,
        how,
        schemas,
        big,
        classes,
        may_alter_keys,
        dirty,
        wanted,
        hints,
        listing: None,
        result: None,
        lookups: Vec::new(),
    }
}

impl Script {
    fn begin(&mut self, kind: StageKind) {
        let plan = Plan { stage: Some(stage(kind)), ..self.plan.clone() };
        self.drive(|it, view, _| {
            *it = Schedule::new(JOB, &plan, JoinType::Full, Policy::Lazy, 0, view)
        });
    }

    /// The first worker's inbound link carries so much in a heartbeat, and the second's 100,000 bytes.
    fn measure_links(&mut self, first_bytes: u64) {
        let ([first, second], interval) = (WORKERS, Duration::from_millis(100));
        for _ in 0..40 {
            self.fleet.set_now(self.fleet.now() + interval);
            for (worker, from, bytes) in [(first, second, first_bytes), (second, first, 100_000)] {
                let flows = vec![Flow { from, bytes, waited_micros: interval.as_micros() as u32 }];
                self.fleet.hear(worker, &Heartbeat { interval, flows, ..Heartbeat::default() });
            }
            self.fleet.tick();
        }
    }

    /// The partitions of all the tasks that the worker is given, if it keeps asking and ends none.
    fn partitions_taken(&mut self, worker: WorkerId) -> Vec<u32> {
        let ask = || {
            self.tell(worker, JobEvent::ReadyForTask);
            self.take_task(worker)
        };
        std::iter::from_fn(ask).flat_map(|task| task.cover.partitions.iter()).collect()
    }
}

#[test]
fn a_worker_adds_up_the_range_whose_index_it_scans() {
    let mut script = Script::new(Partitioning::plain(0, 4));
    script.begin(StageKind::Tally);
    script.tick();
    assert!(script.scans.contains(&(WORKERS[1], SplitId { side: Side::Right, index: 0 })));
    script.scan_all();
    assert_eq!(script.partitions_taken(WORKERS[1]), [2, 3]);
    script.fleet.disconnect(WORKERS[0]);
    assert_eq!(script.partitions_taken(WORKERS[1]).first(), Some(&0));
}

#[test]
fn a_slow_worker_does_not_take_all_of_its_range() {
    let mut script = Script::new(Partitioning::plain(0, 6));
    script.measure_links(30_000);
    script.begin(StageKind::Tally);
    script.scan_all();
    assert!(script.partitions_taken(WORKERS[0]).len() < 3);
}

/// The MiB that each worker scans if one keeps all 20 big files. What the second sends to the first crawls.
fn scanned_with_keeper(kind: StageKind, keeper: WorkerId) -> [u64; 2] {
    let (mut script, mut kept) = (Script::new(Partitioning::plain(0, 4)), Vec::new());
    for file in &mut script.tables.left.files {
        let url = Url::parse(&format!("s3://lake/{}", file.location)).unwrap();
        *file = TableFile::at(Location::Object(Object::stamped(url, "1", "").into()), file.stats);
        let key = stage(kind).kept_key(&file.location, file.stats).unwrap();
        kept.push((key, vec![Part { index: 0, count: 1 }]));
    }
    script.measure_links(5000);
    script.fleet.hear(keeper, &Heartbeat { kept: kept.into(), ..Heartbeat::default() });
    script.begin(kind);
    script.scan_all();
    let mut scanned = [0; 2];
    script.drive(|it, _, _| scanned = WORKERS.map(|w| it.scanned_bytes(w) / MIB));
    scanned
}

#[test]
fn a_split_is_scanned_by_the_worker_that_keeps_its_object_even_if_that_link_crawls() {
    assert_eq!(scanned_with_keeper(StageKind::Strike, WORKERS[0]), [20, 1]);
    assert!(scanned_with_keeper(StageKind::Strike, WORKERS[1])[1] >= 20);
}

#[test]
fn a_keeper_whose_link_crawls_does_not_send_all_the_rows_of_its_objects() {
    let [_, scanned] = scanned_with_keeper(StageKind::Join(Emits::All), WORKERS[1]);
    assert!(scanned < 15, "{scanned}");
}
