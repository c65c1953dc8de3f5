//! Has the workers [stamp](Object::stamped) the files of a listing that came with no ETags: the data files,
//! delete files and files of deletion vectors that a table format or a client has named.
//!
//! A file with no stamp costs a refresh a full join, so what one worker cannot stamp is asked of others. It
//! fails no attach, since a join may not need that file.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{Deletes, DeletionVector, Location, Object, Url, WorkerId};
use lazyjoin_protocol::objects::{Listed, StorageRequest};

use super::hedged_request::HedgedRequest;
use crate::cluster::outbox::Topic;
use crate::cluster::views::{Asker, Observer};

/// A worker holds the names of a batch several times over, and each may be long.
const BATCH_FILES: usize = 64;
pub(super) const BATCHES_PER_WORKER: usize = 2;

pub(super) struct Stamping {
    /// The files that are yet to be stamped.
    batches: BTreeMap<usize, (HedgedRequest, Vec<Url>)>,
    etags: BTreeMap<Url, String>,
}

impl Stamping {
    pub fn new(urls: BTreeSet<Url>) -> Stamping {
        let urls = Vec::from_iter(urls);
        let batches = urls.chunks(BATCH_FILES).map(|it| (HedgedRequest::default(), it.to_vec()));
        Stamping { batches: batches.enumerate().collect(), etags: BTreeMap::new() }
    }

    pub fn of(listed: &mut Listed) -> Stamping {
        let unpinned = objects_of(listed).filter(|it| it.pinned_etag().is_none());
        Stamping::new(unpinned.map(|it| it.url.clone()).collect())
    }

    pub fn send(&mut self, topic: impl Fn(usize) -> Topic, cluster: &mut Asker) {
        let batches_max = BATCHES_PER_WORKER * cluster.fleet.live().count();
        for (&number, (request, urls)) in self.batches.iter_mut().take(batches_max) {
            request.send(topic(number), cluster, |_| StorageRequest::Stamp(urls.clone()));
        }
    }

    /// The batch's request and first file. It is `None` once the batch has been answered.
    pub fn request(&mut self, batch: usize) -> Option<(&mut HedgedRequest, &Url)> {
        self.batches.get_mut(&batch).map(|(request, urls)| (request, &urls[0]))
    }

    /// It is `None` once every batch has been answered.
    pub fn awaited(&self) -> Option<(&HedgedRequest, &Url)> {
        self.batches.values().next().map(|(request, urls)| (request, &urls[0]))
    }

    pub fn etag(&self, url: &Url) -> Option<&String> {
        self.etags.get(url)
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

    pub fn finish(self, mut listed: Listed) -> Listed {
        for object in objects_of(&mut listed) {
            if let Some(etag) = self.etag(&object.url) {
                object.etag.clone_from(etag);
            }
        }
        listed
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
