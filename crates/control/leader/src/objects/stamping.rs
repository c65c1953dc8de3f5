//! Has the workers [stamp](Object::stamped) the files of a listing that came with no ETags: the data files,
//! delete files and files of deletion vectors that a table format or a client has named.
//!
//! A file with no stamp costs a refresh a full join, so what one worker cannot stamp is asked of others. It
//! fails no attach, since a join may not need that file.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{Deletes, DeletionVector, JobId, Location, Object, Url, WorkerId};
use lazyjoin_protocol::objects::{Listed, StorageRequest};

use super::hedged_request::HedgedRequest;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Asker, Observer};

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

    /// An error that holds up some batch.
    pub fn error(&self) -> Option<&str> {
        self.batches.values().find_map(|(request, _)| request.last_error())
    }

    pub fn take(
        &mut self,
        batch: usize,
        worker: WorkerId,
        stamped: Vec<Object>,
        cluster: Observer,
    ) {
        let (request, urls) = self.batches.get_mut(&batch).expect("it has a request");
        let asked = urls.len();
        self.etags.extend(stamped.into_iter().map(|it| (it.url, it.etag)));
        urls.retain(|url| !self.etags.contains_key(url));
        if urls.is_empty() || (urls.len() == asked && request.reject_response(worker, cluster)) {
            self.batches.remove(&batch);
        }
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
