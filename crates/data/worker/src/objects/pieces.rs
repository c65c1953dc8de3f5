//! Uploads the pieces that a task has written for a layout, and the index that says where they are.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{FileStats, SegmentId, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{Piece, ResolvedLayout};
use lazyjoin_storage::{IndexEntry, JobFolder, Place, uploading};

use super::bucket;
use super::upload::{Stretch, upload};
use crate::compute::Steps;
use crate::node::{Node, Notice};
use crate::store::Draft;

/// Each keeps a multipart upload open. The memory for their parts has a bound of its own.
const OBJECTS_AT_ONCE: usize = 4;
/// It has room for one file of about a hundred columns.
const REPORTED_INDEX_BYTES_MAX: usize = 4 << 10;

/// Where a job's files go, and how they are written.
#[derive(Clone)]
pub struct Destination {
    pub folder: Url,
    /// Without one, each segment is written as for the worker's own store, and uploaded whole.
    pub layout: Option<ResolvedLayout>,
}

impl Destination {
    /// The block from which a task numbers its rows, if the table has an identity column.
    pub async fn claim_block(
        &self,
        node: &Arc<Node>,
        task: SegmentId,
        partitions: lazyjoin_model::Span,
    ) -> Result<u32, Fault> {
        if !self.layout.as_ref().is_some_and(ResolvedLayout::numbers_rows) {
            return Ok(0);
        }
        JobFolder::new(bucket(node, &self.folder).await?, &self.folder, task.job)
            .claim_block(task.serial, partitions.start)
            .await
    }
}

/// A piece that may be published as it is becomes an object of its own, and all others share one.
pub async fn upload_pieces(
    node: &Arc<Node>,
    destination: &Destination,
    segment: SegmentId,
    draft: Draft,
    stats: FileStats,
    pieces: Vec<Piece>,
    steps: &Steps,
) -> Result<(), Fault> {
    if stats.rows == 0 {
        return Ok(());
    }
    let _waiting = node.objects.segments.begin();
    let Some(layout) = &destination.layout else {
        let whole = [Stretch { range: 0..stats.bytes, checksum: stats.checksum }];
        let url = destination.folder.hidden_file(segment);
        return upload(node, &url, &draft.into(), &whole, steps).await.map(drop);
    };
    let folder =
        JobFolder::new(bucket(node, &destination.folder).await?, &destination.folder, segment.job);
    let (mut index, mut objects, mut pack, mut offset) = (Vec::new(), Vec::new(), Vec::new(), 0);
    for Piece { partition, rows, range, checksum, format, columns } in pieces {
        let (bytes, stretch) = (range.end - range.start, Stretch { range, checksum });
        let place = match columns {
            Some(columns) => {
                let folders = layout.folders(&partition);
                let path = folder.data_path(
                    &folders,
                    segment.serial,
                    objects.len(),
                    layout.spreads_files(),
                );
                objects.push((folder.data_url(&path), vec![stretch]));
                Place::Alone { path, columns, etag: None }
            }
            None => {
                pack.push(stretch);
                offset += bytes;
                Place::InPack { offset: offset - bytes, format }
            }
        };
        index.push(IndexEntry { partition, rows, bytes, checksum, place });
    }
    objects.extend((!pack.is_empty()).then(|| (folder.pack_url(segment.serial), pack)));

    let draft = &Arc::new(draft);
    let send = |(url, stretches): (Url, Vec<Stretch>)| async move {
        upload(node, &url, draft, &stretches, steps).await.map(|etag| (url, etag))
    };
    let uploads = stream::iter(objects).map(send).buffer_unordered(OBJECTS_AT_ONCE);
    let mut etags: BTreeMap<_, _> = uploads.try_collect().await?;
    for entry in &mut index {
        if let Place::Alone { path, etag, .. } = &mut entry.place {
            *etag = etags.remove(&folder.data_url(path)).flatten();
        }
    }
    let index = uploading(folder.write_index(segment.serial, &index)).await?;
    if index.len() <= REPORTED_INDEX_BYTES_MAX {
        node.notices.send(Notice::Indexed(segment, index)).ok();
    }
    Ok(())
}
