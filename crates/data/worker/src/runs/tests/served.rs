//! The record of the splits that are served.

use std::sync::Arc;

use lazyjoin_model::{GIB, JobId, MIB, Side, Span, SplitId};
use lazyjoin_protocol::session::Scanned;

use super::{Sender, budget};
use crate::pool::lock;
use crate::runs::Served;

fn report(index: u32) -> Scanned {
    Scanned {
        split: SplitId { side: Side::Left, index },
        pass: Span::new(0, 8),
        keys_only: false,
        totals: Default::default(),
        run_bytes: index.into(),
        local_hot_run_bytes: 0,
        heavy: Vec::new(),
    }
}

#[test]
fn scanned_splits_take_memory_from_the_runs_until_they_are_forgotten() {
    let mut sender = Sender::new(budget(MIB / 4, GIB), 8, 10);
    sender.scan(1000).unwrap();
    let (runs, id) = (sender.runs.clone(), |index| SplitId { side: Side::Left, index });
    let (mut served, rows_bytes) = (Served::new(runs.clone(), JobId(1)), runs.memory_for_rows());
    for (index, runs) in sender.splits.drain(..) {
        served.add(&report(index), Arc::into_inner(runs).unwrap());
    }
    assert_eq!(runs.memory_for_rows(), (rows_bytes - 80_000).max(MIB / 8));
    served.remove(id(7));
    served.truncate(300);
    let kept = Vec::from_iter(served.reports().map(|it| it.split.index));
    assert_eq!(kept, Vec::from_iter((0..256).filter(|&index| index != 7)));
    assert!((0..1000).all(|index| served.scan(id(index)).is_some() == kept.contains(&index)));
    assert_eq!(served.count(), 255);
    drop(served);
    assert_eq!(runs.open_joins.used_bytes(), 0);
}

#[test]
fn splits_that_are_kept_cold_yield_the_same_blocks_and_reports() {
    let mut sender = Sender::new(budget(MIB / 4, GIB), 8, 10);
    sender.scan(1000).unwrap();
    let (job, all, is_kept) = (JobId(1), Span::new(0, 8), |index| index % 7 != 0);
    let id = |index| SplitId { side: Side::Left, index };
    let (blocks, mut served) = (sender.pull(all, is_kept), Served::new(sender.runs.clone(), job));
    for (index, runs) in sender.splits.drain(..).rev() {
        served.add(&report(index), Arc::into_inner(runs).unwrap());
    }
    (0..1000).filter(|&it| !is_kept(it)).for_each(|index| served.remove(id(index)));
    assert!(served.reports().eq((0..1000).filter(|&it| is_kept(it)).map(report)));

    let runs = sender.runs.clone();
    let find = |index| Some((index, lock(&runs.served).get(job, id(index))?));
    sender.splits.extend((0..1000).filter_map(find));
    assert!(sender.splits.iter().all(|(index, runs)| runs.scan == u64::from(*index)));
    let warm = sender.splits.iter().filter(|(_, runs)| Arc::strong_count(runs) > 1);
    assert!(warm.count() < 200);
    assert!(sender.pull(all, |_| true) == blocks);
    drop(served);
    assert!((0..1000).all(|index| find(index).is_none()));
}
