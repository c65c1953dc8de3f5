//! The S3 that stand-ins read their input from and write their result to. It is never the limit.

use std::collections::BTreeMap;

use lazyjoin_model::{Commit, FileStats, Intent, JobId, Object, SegmentId, Url};
use lazyjoin_protocol::objects::{Listed, ListedObject, StorageRequest, StorageResponse};

use super::setting::Input;
use crate::data;

pub const BUCKET: &str = "s3://warehouse";

pub struct ObjectStorage {
    /// By their URLs.
    inputs: BTreeMap<String, FileStats>,
    pub segments: BTreeMap<SegmentId, FileStats>,
    /// The files that each task of a job's compaction has listed.
    lists: BTreeMap<(JobId, u32), Vec<FileStats>>,
}

impl ObjectStorage {
    pub fn new(inputs: &[Input]) -> ObjectStorage {
        let files = inputs.iter().flatten();
        let inputs = files.map(|file| (format!("{BUCKET}/{}", file.path), file.stats)).collect();
        ObjectStorage { inputs, segments: BTreeMap::new(), lists: BTreeMap::new() }
    }

    pub fn answer(&mut self, request: &StorageRequest) -> StorageResponse {
        match request {
            StorageRequest::List { folder, .. } => {
                let inside = self.inputs.iter().filter(|(url, _)| url.starts_with(folder.as_str()));
                let objects = inside.map(|(url, stats)| {
                    let url = Url::of_object(url).expect("the path is plain");
                    ListedObject { object: Object { url, etag: "1".into() }, bytes: stats.bytes }
                });
                let (objects, snapshot, unseen) = (objects.collect(), None, None);
                StorageResponse::Listed(Listed {
                    objects,
                    snapshot,
                    unseen,
                    left_out: Default::default(),
                    version: None,
                    origin: None,
                })
            }
            StorageRequest::Describe(objects, _) => {
                let footers = objects.iter().map(|it| (self.inputs[it.object.url.as_str()], 0));
                let (schemas, footers) = (vec![data::schema()], footers.collect());
                StorageResponse::Described { schemas, footers }
            }
            StorageRequest::Prepare(write) => StorageResponse::Prepared(data::output(write)),
            // At the projected sizes, segments are large enough to be published as they are.
            StorageRequest::Compact(task) => {
                let stats = |&serial| self.segments[&SegmentId { job: task.job, serial }];
                let segments = task.segments.iter().filter(|_| task.part.index == 0).map(stats);
                self.lists.insert((task.job, task.number), segments.collect());
                StorageResponse::Compacted
            }
            StorageRequest::Inspect(publication) => {
                let own = self.lists.iter().filter(|((job, _), _)| *job == publication.write.job);
                let mut totals = Commit::default();
                for stats in own.flat_map(|(_, files)| files) {
                    (totals.files, totals.rows) = (totals.files + 1, totals.rows + stats.rows);
                    totals.bytes += stats.bytes;
                }
                let intent = Intent::default();
                StorageResponse::Inspected { intent, totals, warnings: Vec::new() }
            }
            StorageRequest::Stamp(_) => unreachable!("every listed object has an ETag"),
            StorageRequest::Gather(..) | StorageRequest::WriteDeletes(_) => {
                unreachable!("no refresh is projected")
            }
            StorageRequest::RecordUnchanged(_) => StorageResponse::Recorded,
            StorageRequest::FindCommit(_) => StorageResponse::NoCommit,
            StorageRequest::Publish(..) => StorageResponse::Published(0),
            StorageRequest::DeleteOrphans(..) | StorageRequest::DeleteUnnamed(_) => {
                StorageResponse::OrphansDeleted
            }
        }
    }
}
