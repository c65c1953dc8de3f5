//! Turns some stored segments of a result into files of a table, each of which has one partition's rows.

use std::io::{BufWriter, Write};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lazyjoin_model::{FileStats, Location, SegmentId, TableFile};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Recut, Scan};
use lazyjoin_rows::{
    Checksummer, ExecContext, FoundCategories, RecutFile, Recutter, ResolvedLayout,
};

use super::scan_file::ScanFile;
use super::{Steps, WRITE_BUFFER_BYTES, join_fault, new_scratch, page_spiller};
use crate::bugs::contained;
use crate::disk::write_fault;
use crate::node::Node;
use crate::pool::Lane;
use crate::store::Draft;
use crate::waits::InputWatch;

pub async fn recut(node: &Arc<Node>, task: Recut, watch: &InputWatch) -> Result<Answer, Fault> {
    let (shared, steps, first) = (node.clone(), watch.steps().clone(), task.first);
    let writing = node.compute.run_in(Lane::Urgent(0), move |cancelled| {
        contained(|| write(&shared, &task, cancelled, &steps))
    });
    let Written { mut files, all, pieces, categories } = writing.await?;
    let all = Arc::new(all);
    for ((range, stats, partition_values), serial) in pieces.into_iter().zip(first.serial..) {
        let (segment, shared, all) = (SegmentId { serial, ..first }, node.clone(), all.clone());
        let storing = node.disk.file_ops.run(move || store(&shared, &all, range, segment, stats));
        storing.stepping(watch.steps()).await?;
        watch.note_step();
        files
            .push(TableFile { partition_values, ..TableFile::at(Location::Store(segment), stats) });
    }
    Ok(Answer::Recut { files, categories })
}

struct Written {
    /// The segments that can stay.
    files: Vec<TableFile>,
    /// The new files, one after another.
    all: Draft,
    pieces: Vec<RecutFile>,
    categories: FoundCategories,
}

fn write(
    node: &Arc<Node>,
    task: &Recut,
    cancelled: &Arc<AtomicBool>,
    steps: &Steps,
) -> Result<Written, Fault> {
    let layout = ResolvedLayout::with_encodings(&task.layout, task.encodings);
    let layout = layout.map_err(|error| Fault::Unreadable(error.to_string()))?;
    let mut out = BufWriter::with_capacity(WRITE_BUFFER_BYTES, Draft::create(node.store.clone())?);
    let memory_bytes = node.budget.workspace_bytes as usize - WRITE_BUFFER_BYTES;
    let (context, scratch) = (ExecContext { memory_bytes, cancelled, steps }, || new_scratch(node));
    let mut recutter =
        Recutter::new(&layout, &task.result, context, &mut out, &scratch).map_err(join_fault)?;
    let (spiller, mut files) = (page_spiller(node, Default::default()), Vec::new());
    for &(segment, stats) in &task.segments {
        let file = TableFile::at(Location::Store(segment), stats);
        let scan = Scan::whole(&file);
        let opened = ScanFile::of(node, &scan, cancelled, &Steps::default())?;
        steps.fetch_add(1, Ordering::Relaxed);
        let split = opened.split(&scan, &spiller);
        let only = (stats.bytes >= task.kept_bytes_min).then(|| recutter.only_partition(split));
        match only.transpose().map_err(join_fault)?.flatten() {
            Some(partition_values) => files.push(TableFile { partition_values, ..file }),
            None => recutter.add(split).map_err(join_fault)?,
        }
    }
    let (pieces, categories) = recutter.finish().map_err(join_fault)?;
    let all = out.into_inner().map_err(|error| write_fault(error.into_error()))?;
    Ok(Written { files, all, pieces, categories })
}

/// Blocks.
fn store(
    node: &Node,
    all: &Draft,
    range: Range<u64>,
    segment: SegmentId,
    stats: FileStats,
) -> Result<(), Fault> {
    let (mut draft, mut sums) = (Draft::create(node.store.clone())?, Checksummer::new());
    for start in range.clone().step_by(WRITE_BUFFER_BYTES) {
        let bytes = all.read(start..range.end.min(start + WRITE_BUFFER_BYTES as u64))?;
        sums.update(&bytes);
        draft.write_all(&bytes).map_err(write_fault)?;
    }
    match sums.finish().checksum() == stats.checksum {
        true => draft.commit(segment, &stats),
        false => Err(Fault::Disk("scratch is corrupt".into())),
    }
}
