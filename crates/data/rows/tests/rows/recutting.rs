//! A result is cut into one file for each partition.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow_array::Int64Array;
use lazyjoin_model::{JoinType, PartitionField, Side, Transform};
use lazyjoin_rows::{ExecContext, Recutter, ResolvedLayout, plain_layout, scratch_in_memory};

use crate::pipeline::{Job, batch, context, parquet};

#[test]
fn each_file_that_a_recut_writes_is_a_step() {
    let numbers = Arc::new(Int64Array::from_iter_values(0..100));
    let files = [parquet(&batch([("key", numbers.clone()), ("value", numbers)]))];
    let job = Job::new(&files, &files, &["key", "value"], JoinType::Inner).unwrap();
    let (source, transform) = (vec!["key".into()], Transform::Identity);
    let partition_by = [PartitionField { name: "key".into(), source, transform }];
    let layout = plain_layout(&job.schemas.left, &partition_by).unwrap();
    let (layout, steps) = (ResolvedLayout::new(&layout).unwrap(), AtomicU64::new(0));
    let (context, mut out) = (ExecContext { steps: &steps, ..context(16 << 20) }, Vec::new());
    let mut recutter =
        Recutter::new(&layout, &job.schemas.left, context, &mut out, &scratch_in_memory).unwrap();
    recutter.add(job.split(Side::Left, 0)).unwrap();

    steps.store(0, Ordering::Relaxed);
    assert_eq!(recutter.finish().unwrap().0.len(), 100);
    assert!(steps.into_inner() >= 100);
}
