//! The stages of a refresh.

use std::sync::Arc;

use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::*;

use crate::harness::Harness;
use crate::tables::Job;

#[tokio::test]
async fn a_scan_keeps_the_classes_of_a_set_that_another_worker_holds() {
    let mut harness = Harness::new().await;
    let (_workers, [mut holder, mut reader, mut misled, mut bereft]) = harness.workers().await;
    let mut job = Job::new(&harness.input(), &mut holder, 800, 1).await;
    let (join, scans) = (job.descriptor.clone(), job.scans.clone());
    let stage = |kind, dirty| {
        let plan = StagePlan {
            kind,
            how: join.spec.how,
            schemas: join.schemas.clone(),
            big: Side::Left,
            classes: Classes { seed: 1, bits: 32 },
            may_alter_keys: false,
            dirty: None,
            wanted: None,
            // No set has this sum, as if a read of its classes had met damage. So its files are read whole.
            hints: StageHints { dirty_sum: Some(1), ..StageHints::default() },
            listing: None,
            result: None,
            lookups: Vec::new(),
        };
        let spec = JoinSpec { how: plan.scheduled_as(), ..join.spec.clone() };
        let stage = Some(StageDescriptor { plan, dirty, wanted: Vec::new() });
        Arc::new(JobDescriptor { spec, stage, ..JobDescriptor::clone(&join) })
    };

    // The first two files have the even keys, and the next two the odd ones.
    job.descriptor = stage(StageKind::Keys, Vec::new());
    Arc::make_mut(&mut job.descriptor).extent.splits = Sides { left: 1, right: 0 };
    job.scans.truncate(1);
    job.scan_all(&mut holder).await;
    let task = job.whole_task(1);
    job.assign(&mut holder, task, &[0]).await;
    let stats = holder.outcome(task).await.unwrap().stats;
    assert_eq!(stats.rows, 200);
    let through_set_on = |worker, id| {
        let (location, holders) = (Location::Store(id), vec![WorkerId(worker)]);
        let (partition_values, deletes) = Default::default();
        let file = TableFile { location, stats, partition_values, deletes, holders };
        Order::Open(stage(StageKind::Join(Emits::All), vec![file]))
    };
    let only_dirty = |split: usize| Scan { only_dirty: true, ..scans[split].clone() };

    reader.order(through_set_on(0, task.id)).await;
    for (scan, rows) in [(only_dirty(1), 200), (only_dirty(2), 0), (scans[3].clone(), 200)] {
        assert_eq!(reader.scan(&scan).await.unwrap().totals.shipped.rows, rows);
    }
    // The file has moved since the join began.
    misled.order(through_set_on(1, task.id)).await;
    assert_eq!(misled.scan(&only_dirty(1)).await.unwrap().totals.shipped.rows, 200);
    // The fault must not be one that the leader blames on the file that is scanned.
    bereft.order(through_set_on(1, SegmentId { serial: 99, ..task.id })).await;
    assert!(matches!(bereft.scan(&only_dirty(1)).await, Err(Fault::Transfer(_))));
}
