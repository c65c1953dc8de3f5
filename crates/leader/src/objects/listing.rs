//! Makes a table of the objects under a folder in S3. One worker lists them, and all share the
//! reading of their footers. No other byte is read until a join wants it.

use std::collections::BTreeMap;

use lazyjoin_catalog::Command;
use lazyjoin_model::{Failure, JobId, Location, Object, Schema, TableFile, Url, WorkerId};
use lazyjoin_protocol::objects::{Errand, Finding};
use lazyjoin_protocol::session::Answer;

use super::courier::Courier;
use crate::Cluster;
use crate::attach::table_of;
use crate::outbox::{Subject, Topic};
use crate::watch::Watch;

/// A few seconds of work for one worker.
const BATCH_OBJECTS: usize = 64;
const BATCHES_PER_WORKER: usize = 2;
/// S3 lists a few thousand keys a second, and the worker cannot say how far it is.
const LISTING_PATIENCES_MAX: f64 = 5.0;

pub(crate) struct Listing {
    job: JobId,
    folder: Url,
    watch: Watch,
    /// Absent once the objects are listed.
    lister: Option<Courier>,
    /// The objects that are yet to be described.
    batches: BTreeMap<usize, (Courier, Vec<(Object, u64)>)>,
    files: Vec<TableFile>,
    /// The distinct schemas, each with an object that has it.
    schemas: Vec<(String, Schema)>,
}

impl Listing {
    pub fn new(job: JobId, folder: Url, watch: Watch) -> Listing {
        let (batches, files, schemas) = Default::default();
        Listing { job, folder, watch, lister: Some(Courier::default()), batches, files, schemas }
    }

    pub fn review(&mut self, cluster: &mut Cluster) {
        if let Some(lister) = &mut self.lister {
            let topic = Topic::Job(self.job, Subject::Files);
            lister.send(topic, cluster, |_| Errand::List(self.folder.clone()));
            if lister.is_untroubled() && self.watch.patiences_spent(cluster) < LISTING_PATIENCES_MAX
            {
                self.watch.advance(cluster);
            }
        }
        let batches_max = BATCHES_PER_WORKER * cluster.fleet.live().count();
        for (&number, (courier, objects)) in self.batches.iter_mut().take(batches_max) {
            let topic = Topic::Job(self.job, Subject::Footers(number));
            courier.send(topic, cluster, |_| Errand::Describe(objects.clone()));
        }
        let awaited = self.lister.as_ref().or(self.batches.values().next().map(|it| &it.0));
        if let Some(courier) = awaited.filter(|_| self.watch.has_expired(cluster)) {
            self.watch.give_up(vec![courier.obstacle(&self.folder, cluster)], cluster);
        }
    }

    pub fn answer(
        &mut self,
        worker: WorkerId,
        subject: Subject,
        answer: Answer,
        cluster: &mut Cluster,
    ) {
        let courier = match subject {
            Subject::Footers(number) => self.batches.get_mut(&number).map(|it| &mut it.0),
            _ => self.lister.as_mut(),
        };
        // Another worker may have been quicker.
        let Some(courier) = courier else { return };
        match (courier.receive(worker, answer, &self.folder, cluster), subject) {
            (Ok(Some(Finding::Listed(objects))), Subject::Files) => {
                self.lister = None;
                let batches =
                    objects.chunks(BATCH_OBJECTS).map(|it| (Courier::default(), it.to_vec()));
                self.batches = batches.enumerate().collect();
            }
            (Ok(Some(Finding::Described(schemas, found))), Subject::Footers(number)) => {
                let (_, objects) = self.batches.remove(&number).expect("it has a courier");
                assert_eq!(objects.len(), found.len(), "every object is described");
                for ((object, _), (facts, schema)) in objects.into_iter().zip(found) {
                    let schema = &schemas[schema as usize];
                    if self.schemas.iter().all(|(_, known)| known != schema) {
                        self.schemas.push((object.url.to_string(), schema.clone()));
                    }
                    let location = Location::Object(Box::new(object));
                    let (labels, holders) = Default::default();
                    self.files.push(TableFile { location, facts, labels, holders });
                }
            }
            (Ok(_), _) => return,
            (Err(failure), _) => return cluster.fail(self.job, failure),
        }
        self.watch.advance(cluster);
        if self.batches.is_empty() { self.conclude(cluster) } else { self.review(cluster) }
    }

    fn conclude(&mut self, cluster: &mut Cluster) {
        if self.files.is_empty() {
            let reason = "it has no Parquet objects; check the folder's name".into();
            return cluster.fail(self.job, Failure::BadObject { url: self.folder.clone(), reason });
        }
        let files = std::mem::take(&mut self.files);
        match table_of(self.job, self.folder.as_str(), files, &mut self.schemas) {
            Ok(table) => {
                cluster.conclude(self.job, Command::Publish { table, summary: Box::default() })
            }
            Err(failure) => cluster.fail(self.job, failure),
        }
    }
}
