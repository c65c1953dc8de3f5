//! Runs one task of a compaction: downloads its small pieces to scratch, merges them into files,
//! uploads those, and writes the list of all the files that it accounts for.
//!
//! The list is what ends the task. It is written only if it is absent, so the task can be repeated or
//! raced, and exactly one worker's files count.

use std::collections::{BTreeMap, VecDeque};
use std::io::BufWriter;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{DataFile, Failure, MIB, PartitionTuple, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::CompactionTask;
use lazyjoin_rows::{
    CHUNK_BYTES, Checksummer, ExecContext, MergeSource, Merged, ResolvedLayout, merge_files,
};
use lazyjoin_storage::{DataFiles, JobFolder, PlannedFile, SourcePiece};

use super::upload::{Stretch, upload};
use super::{bucket, pay};
use crate::bugs::contained;
use crate::compute::{Steps, WRITE_BUFFER_BYTES, join_fault, new_scratch};
use crate::disk::write_fault;
use crate::node::Node;
use crate::pool::Lane;
use crate::store::Draft;
use crate::waits::InputWatch;

const DOWNLOADS_MIN: u64 = 4;
const DOWNLOADS_MAX: u64 = 16;
/// So many new files are read back together, if the store has given no ETags.
const FILES_AT_ONCE: usize = 16;

/// The pieces that are to become one file.
type Merge = (PartitionTuple, Vec<SourcePiece>);

/// What a task has downloaded: one range of each object, one after another in a scratch file.
struct Downloaded {
    scratch: Arc<Draft>,
    /// The range of each object, and where it begins in the scratch file.
    ranges: BTreeMap<Arc<Url>, (Range<u64>, u64)>,
}

pub async fn compact(
    node: &Arc<Node>,
    task: &CompactionTask,
    watch: &InputWatch,
) -> Result<(), Fault> {
    let parent = &task.output.folder;
    let folder = JobFolder::new(bucket(node, parent).await?, parent, task.job);
    let is_done = || folder.has_list(task.compaction.run, task.number);
    match run(node, task, &folder, watch).await {
        // A rival has ended the task, and the job may have been cleaned up since.
        Err(Fault::FailsJob(_)) if is_done().await? => Ok(()),
        outcome => outcome,
    }
}

async fn run(
    node: &Arc<Node>,
    task: &CompactionTask,
    folder: &JobFolder,
    watch: &InputWatch,
) -> Result<(), Fault> {
    let (mut kept, mut merges) = (Vec::new(), VecDeque::new());
    for planned in folder.plan(task).await? {
        match planned {
            PlannedFile::Kept(file) => kept.push(file),
            PlannedFile::Merged { partition, sources } => merges.push_back((partition, sources)),
        }
    }
    let unread = Vec::from_iter(kept.iter_mut().filter(|file| file.etag.is_none()));
    // If only the list is left to write, that takes no longer than to ask for it.
    let has_work = !merges.is_empty() || !unread.is_empty();
    if has_work && folder.has_list(task.compaction.run, task.number).await? {
        return Ok(());
    }
    folder.read_back(unread).await?;
    let (mut files, mut round_bytes) = (folder.new_list(), u64::MAX);
    for file in kept {
        files.push(&file).await?;
    }
    while !merges.is_empty() {
        let round = take_round(&mut merges, round_bytes);
        let pieces = || round.iter().flat_map(|(_, sources)| sources);
        match rewrite(node, task, folder, &round, watch).await {
            Ok(written) => files.append(&written).await?,
            // What is left to rewrite cannot be published as it is, so it must fit whatever room there is.
            Err(Fault::DiskFull) if !task.compaction.merges() && pieces().count() > 1 => {
                round_bytes = pieces().map(|it| it.bytes).sum::<u64>() / 2;
                round.into_iter().rev().for_each(|merge| merges.push_front(merge));
            }
            // If a piece is damaged in the store, the next try must not publish it unmerged.
            Err(fault @ Fault::Transfer(_)) => {
                let mut alone =
                    Vec::from_iter(pieces().filter_map(|it| it.file.as_deref().cloned()));
                folder.read_back(alone.iter_mut().collect()).await?;
                return Err(fault);
            }
            Err(fault) => return Err(fault),
        }
    }
    // The pieces stay until the job has ended. A cluster that was restored from a backup of this one
    // may merge otherwise, and commit them as they are.
    folder.write_list(task.compaction.run, task.number, files).await
}

/// Takes the first merges that come to at most `bytes_max`. If the very first is larger, it takes a part
/// of that, of at least one piece.
fn take_round(merges: &mut VecDeque<Merge>, mut bytes_max: u64) -> Vec<Merge> {
    let mut fits = |bytes| bytes_max.checked_sub(bytes).map(|left| bytes_max = left).is_some();
    let whole =
        merges.iter().take_while(|(_, it)| fits(it.iter().map(|it| it.bytes).sum())).count();
    match &mut merges[0] {
        (partition, sources) if whole == 0 && sources.len() > 1 => {
            let count = sources.iter().take_while(|it| fits(it.bytes)).count().max(1);
            vec![(partition.clone(), sources.drain(..count).collect())]
        }
        _ => merges.drain(..whole.max(1)).collect(),
    }
}

/// Makes one file of each merge, and uploads it.
async fn rewrite(
    node: &Arc<Node>,
    task: &CompactionTask,
    folder: &JobFolder,
    merges: &[Merge],
    watch: &InputWatch,
) -> Result<DataFiles, Fault> {
    let layout = ResolvedLayout::with_encodings(&task.output.layout, task.encodings);
    let layout = &layout.map_err(|error| Failure::BadJoin(error.to_string()))?;
    let downloaded = &Arc::new(download(node, folder, merges).await?);
    let (serial, steps) = (rand::random(), watch.steps());
    let write = |(number, (partition, sources)): (usize, Merge)| async move {
        let path =
            folder.data_path(&layout.folders(&partition), serial, number, layout.spreads_files());
        let (shared, layout, downloaded) = (node.clone(), layout.clone(), downloaded.clone());
        let (merge_steps, in_line) = (steps.clone(), watch.join_line());
        let merging = node.compute.run_in(Lane::InOrder, move |cancelled| {
            drop(in_line);
            contained(|| downloaded.merge(&shared, &layout, sources, cancelled, &merge_steps))
        });
        let (draft, Merged { stats, columns }) = merging.await?;
        let whole = [Stretch { range: 0..stats.bytes, checksum: stats.checksum }];
        let url = folder.data_url(&path);
        // All uploads share a few parts of memory.
        let _in_line = watch.join_line();
        let etag = upload(node, &url, &draft.into(), &whole, steps).await?;
        let (rows, bytes, checksum) = (stats.rows, stats.bytes, stats.checksum);
        Ok::<_, Fault>(DataFile { path, rows, bytes, checksum, etag, partition, columns })
    };
    let written = stream::iter(merges.to_vec()).enumerate().map(write);
    let mut written = pin!(written.buffered(node.budget.workspaces + 1).try_chunks(FILES_AT_ONCE));
    let mut list = folder.new_list();
    while let Some(mut files) = written.try_next().await.map_err(|it| it.1)? {
        match folder.read_back(files.iter_mut().filter(|file| file.etag.is_none()).collect()).await
        {
            // The file's pieces are still there, so the job has lost nothing.
            Err(Fault::FailsJob(failure)) => {
                return Err(Fault::StorageUnavailable(failure.to_string()));
            }
            outcome => outcome?,
        }
        for file in files {
            list.push(&file).await?;
        }
    }
    Ok(list)
}

async fn download(
    node: &Arc<Node>,
    folder: &JobFolder,
    merges: &[Merge],
) -> Result<Downloaded, Fault> {
    let mut ranges = BTreeMap::<Arc<Url>, (Range<u64>, u64)>::new();
    for SourcePiece { object, offset, bytes, .. } in merges.iter().flat_map(|(_, sources)| sources)
    {
        let (range, _) = ranges.entry(object.clone()).or_insert((*offset..*offset, 0));
        *range = range.start.min(*offset)..range.end.max(offset + bytes);
    }
    let mut end = 0;
    for (range, start) in ranges.values_mut() {
        (*start, end) = (end, end + range.end - range.start);
    }
    let store = node.store.clone();
    let scratch = Arc::new(node.disk.file_ops.run(move || Draft::create(store)).await?);
    let fetch = |(url, (range, start)): (Arc<Url>, _)| {
        let scratch = scratch.clone();
        async move { fetch(node, folder, &url, range, &scratch, start).await }
    };
    let at_once = (node.budget.buffer_bytes / MIB).clamp(DOWNLOADS_MIN, DOWNLOADS_MAX) as usize;
    stream::iter(ranges.clone()).map(fetch).buffer_unordered(at_once).try_collect::<()>().await?;
    Ok(Downloaded { scratch, ranges })
}

/// Copies a range of an object to `scratch`, from `offset` on.
async fn fetch(
    node: &Arc<Node>,
    folder: &JobFolder,
    url: &Url,
    range: Range<u64>,
    scratch: &Arc<Draft>,
    mut offset: u64,
) -> Result<(), Fault> {
    let (end, mut buffer) = (offset + range.end - range.start, Vec::new());
    let mut request = node.objects.downloads.begin();
    let mut pieces = pin!(folder.read_range(url, range).await?);
    while let Some(piece) = pieces.try_next().await? {
        pay(node, piece.len(), 0).await;
        request.note_received(piece.len());
        buffer.extend_from_slice(&piece);
        let reached = offset + buffer.len() as u64;
        if reached > end {
            break;
        } else if reached == end || buffer.len() >= WRITE_BUFFER_BYTES {
            // While the disk is written, the link is not what is waited for.
            drop(request);
            let (scratch, bytes) = (scratch.clone(), std::mem::take(&mut buffer));
            node.disk.file_ops.run(move || scratch.write_at(offset, &bytes)).await?;
            (offset, request) = (reached, node.objects.downloads.begin());
        }
    }
    match offset == end {
        true => Ok(()),
        false => Err(Fault::StorageUnavailable("an answer had the wrong length".into())),
    }
}

impl Downloaded {
    /// Blocks. Each piece is first checked against the checksum that it had when it was written.
    fn merge(
        &self,
        node: &Node,
        layout: &ResolvedLayout,
        pieces: Vec<SourcePiece>,
        cancelled: &AtomicBool,
        steps: &Steps,
    ) -> Result<(Draft, Merged), Fault> {
        let mut checked = Vec::new();
        for piece in &pieces {
            let ((range, first), mut sums) = (&self.ranges[&piece.object], Checksummer::new());
            let start = first + piece.offset - range.start;
            for from in (start..start + piece.bytes).step_by(CHUNK_BYTES as usize) {
                sums.update(
                    &self.scratch.read(from..(from + CHUNK_BYTES).min(start + piece.bytes))?,
                );
                steps.fetch_add(1, Ordering::Relaxed);
            }
            let sums = Some(sums.finish()).filter(|sums| sums.checksum() == piece.checksum);
            let damaged =
                || Fault::Transfer(format!("`{}` is not as it was written", piece.object));
            checked.push((start, sums.ok_or_else(damaged)?, piece.format));
        }
        let path = self.scratch.path();
        let sources = checked.iter().map(|(start, sums, format)| MergeSource {
            path,
            start: *start,
            sums,
            format: *format,
        });

        let mut out =
            BufWriter::with_capacity(WRITE_BUFFER_BYTES, Draft::create(node.store.clone())?);
        let memory_bytes = node.budget.workspace_bytes as usize - WRITE_BUFFER_BYTES;
        let context = ExecContext { memory_bytes, cancelled, steps };
        let (sources, scratch) = (Vec::from_iter(sources), &|| new_scratch(node));
        let merged =
            merge_files(layout, &sources, context, &mut out, scratch).map_err(join_fault)?;
        Ok((out.into_inner().map_err(|error| write_fault(error.into_error()))?, merged))
    }
}
