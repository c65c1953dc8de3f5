//! Has the workers [stamp](Object::stamped) the files of a listing that came with no ETags: the data files,
//! delete files and files of deletion vectors that a table format or a client has named.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{Deletes, DeletionVector, JobId, Location, Object, Url};
use lazyjoin_protocol::objects::{Listed, StorageRequest};

use super::hedged_request::HedgedRequest;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::Asker;

/// A worker holds the names of a batch several times over, and each may be long.
const BATCH_FILES: usize = 64;

pub(super) struct Stamping {
    listed: Listed,
    /// The files that are yet to be stamped.
    batches: BTreeMap<usize, (HedgedRequest, Vec<Url>)>,
    etags: BTreeMap<Url, String>,
}

impl Stamping {
    pub fn new(mut listed: Listed) -> Stamping {
        let unpinned = objects_of(&mut listed).filter(|it| it.pinned_etag().is_none());
        let urls = Vec::from_iter(BTreeSet::from_iter(unpinned.map(|it| it.url.clone())));
        let batches = urls.chunks(BATCH_FILES).map(|it| (HedgedRequest::default(), it.to_vec()));
        Stamping { listed, batches: batches.enumerate().collect(), etags: BTreeMap::new() }
    }

    pub fn send(&mut self, job: JobId, batches_max: usize, cluster: &mut Asker) {
        for (&number, (request, urls)) in self.batches.iter_mut().take(batches_max) {
            let topic = Topic::Job(job, Subject::Stamps(number));
            request.send(topic, cluster, |_| StorageRequest::Stamp(urls.clone()));
        }
    }

    /// It is `None` once the batch has been answered.
    pub fn request(&mut self, batch: usize) -> Option<&mut HedgedRequest> {
        self.batches.get_mut(&batch).map(|(request, _)| request)
    }

    /// It is `None` once every batch has been answered.
    pub fn awaited(&self) -> Option<&HedgedRequest> {
        self.batches.values().next().map(|(request, _)| request)
    }

    pub fn take(&mut self, batch: usize, stamped: Vec<Object>) {
        self.batches.remove(&batch);
        self.etags.extend(stamped.into_iter().map(|it| (it.url, it.etag)));
    }

    pub fn finish(mut self) -> Listed {
        for object in objects_of(&mut self.listed) {
            if let Some(etag) = self.etags.get(&object.url) {
                object.etag.clone_from(etag);
            }
        }
        self.listed
    }
}

fn objects_of(Listed { objects, snapshot, .. }: &mut Listed) -> impl Iterator<Item = &mut Object> {
    let of_deletes = snapshot.iter_mut().flat_map(|snapshot| {
        let deletes = snapshot.files.iter_mut().flat_map(|file| &mut file.deletes);
        let vectors = deletes.filter_map(|deletes| match deletes {
            Deletes::Vector(DeletionVector { file: Location::Object(it), .. }) => Some(&mut **it),
            _ => None,
        });
        let files = snapshot.delete_files.iter_mut().flat_map(|list| &mut list.files);
        vectors.chain(files.map(|file| &mut file.object))
    });
    objects.iter_mut().map(|file| &mut file.object).chain(of_deletes)
}
