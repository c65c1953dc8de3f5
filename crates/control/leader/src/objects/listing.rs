//! Makes a table of the objects under a folder in object storage. One worker lists them, unless
//! the client does, and all share the stamping of a table's files and the reading of footers. No other
//! byte is read until a join wants it, and a table's log can spare even the footers.

use std::collections::BTreeMap;

use lazyjoin_model::{
    AttachOptions, Failure, FileStats, JobId, Location, Marks, Object, Origin, Summary, Table,
    TableFile, Url, WorkerId,
};
use lazyjoin_protocol::objects::{Listed, ListedObject, StorageRequest, StorageResponse};
use lazyjoin_protocol::session::Answer;

use super::hedged_request::HedgedRequest;
use super::stamping::{BATCHES_PER_WORKER, Stamping};
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Decider, Proposer};
use crate::leaving::unreplicated;
use crate::progress::stall_timer::StallTimer;
use crate::schemas::{Schemas, evolution_warning};

/// Reading this many footers is a few seconds of work for one worker.
const BATCH_OBJECTS: usize = 64;
/// A table with more files than this keeps a cluster busy even if none of them is cut into splits.
const FEW_FILES_MAX: usize = 1024;

pub(crate) struct Listing {
    job: JobId,
    folder: Url,
    filter: Option<String>,
    other_side: Option<String>,
    marks: Marks,
    skips_stamps: bool,
    pub timer: StallTimer,
    /// The request that lists the folder. It is `None` once that has been answered.
    lister: Option<HedgedRequest>,
    /// Whether the client is yet to send the list, in which case there is no `lister`.
    awaits_client: bool,
    /// The list, while it waits for its stamps.
    stamping: Option<(Stamping, Box<Listed>)>,
    /// Whether every file is known, and the table waits for its schemas to be unified or for witnesses.
    is_concluding: bool,
    /// The objects that are yet to be described.
    batches: BTreeMap<usize, FooterBatch>,
    files: Vec<TableFile>,
    schemas: Schemas,
    version: Option<u64>,
    origin: Option<Origin>,
    warnings: Vec<String>,
}

/// Objects whose footers one worker is asked to read.
struct FooterBatch {
    request: HedgedRequest,
    objects: Vec<ListedObject>,
}

impl Listing {
    pub fn new(job: JobId, folder: Url, options: &AttachOptions, timer: StallTimer) -> Listing {
        let (batches, files, schemas, warnings) = Default::default();
        let (filter, awaits_client) = (options.filter.clone(), options.is_listed_by_client);
        let lister = (!awaits_client).then(HedgedRequest::default);
        Listing {
            job,
            folder,
            filter,
            other_side: options.other_side.clone(),
            marks: options.marks,
            skips_stamps: options.skips_stamps,
            timer,
            lister,
            awaits_client,
            stamping: None,
            is_concluding: false,
            batches,
            files,
            schemas,
            version: None,
            origin: None,
            warnings,
        }
    }

    pub fn review(&mut self, cluster: &mut Decider) {
        if self.is_concluding && cluster.catalog().jobs().running(self.job).is_some() {
            return self.conclude(&mut cluster.proposer());
        }
        let overdue =
            self.stamping.as_ref().filter(|_| self.timer.is_half_spent(cluster.fleet.now()));
        if let Some(error) = overdue.and_then(|(it, _)| it.error()) {
            self.warnings.push(format!(
                "the versions of some files are unknown, so a refresh that reads them may join in \
                 full: {error}"
            ));
            let (stamping, listed) = self.stamping.take().expect("it was just found");
            self.take_list(stamping.finish(*listed));
            return self.proceed(cluster);
        }
        if let Some(lister) = &mut self.lister {
            let topic = Topic::Job(self.job, Subject::Files);
            let (folder, filter) = (&self.folder, &self.filter);
            let other =
                self.other_side.as_ref().and_then(|it| cluster.catalog().tables().named(it));
            let pinned = other.and_then(|it| it.table.origin);
            lister.send(topic, &mut cluster.asker(), |_| StorageRequest::List {
                folder: folder.clone(),
                filter: filter.clone(),
                pinned,
                marks: self.marks,
            });
        }
        if self.awaits_client && self.timer.has_expired(cluster.fleet.now()) {
            let obstacle = "the client has not sent its list of files".into();
            return self.timer.give_up(vec![obstacle], &mut cluster.proposer());
        }
        // A table's files bear its marks.
        let marks = if self.schemas.snapshot.is_some() { Marks::Ignored } else { self.marks };
        let batches_max = BATCHES_PER_WORKER * cluster.fleet.live().count();
        if let Some((stamping, _)) = &mut self.stamping {
            stamping.send(|it| Topic::Job(self.job, Subject::Stamps(it)), &mut cluster.asker());
        }
        for (&number, FooterBatch { request, objects }) in self.batches.iter_mut().take(batches_max)
        {
            let topic = Topic::Job(self.job, Subject::Footers(number));
            request.send(topic, &mut cluster.asker(), |_| {
                StorageRequest::Describe(objects.clone(), marks)
            });
        }
        let awaited = self.lister.as_ref().or(self.batches.values().next().map(|it| &it.request));
        let awaited = awaited.or(self.stamping.as_ref().and_then(|(it, _)| Some(it.awaited()?.0)));
        if let Some(request) = awaited.filter(|_| self.timer.has_expired(cluster.fleet.now())) {
            let obstacle = request.obstacle(&self.folder, cluster.observer());
            self.timer.give_up(vec![obstacle], &mut cluster.proposer());
        }
    }

    pub fn answer(
        &mut self,
        worker: WorkerId,
        subject: Subject,
        answer: Answer,
        cluster: &mut Decider,
    ) {
        let request = match subject {
            Subject::Footers(number) => self.batches.get_mut(&number).map(|it| &mut it.request),
            Subject::Stamps(number) => {
                self.stamping.as_mut().and_then(|(it, _)| Some(it.request(number)?.0))
            }
            _ => self.lister.as_mut(),
        };
        // Another worker may have been quicker.
        let Some(request) = request else { return };
        match (request.receive(worker, answer, &self.folder, cluster.observer()), subject) {
            (Ok(Some(StorageResponse::Listed(listed))), Subject::Files) => self.hear_list(listed),
            (Ok(Some(StorageResponse::Stamped(objects))), Subject::Stamps(number)) => {
                let (stamping, _) = self.stamping.as_mut().expect("it was just found");
                stamping.take(number, worker, objects, cluster.observer())
            }
            (
                Ok(Some(StorageResponse::Described { schemas, footers })),
                Subject::Footers(number),
            ) => {
                let objects = self.batches.remove(&number).expect("it was just found").objects;
                assert_eq!(objects.len(), footers.len(), "every object is described");
                for (ListedObject { object, .. }, (stats, schema)) in
                    objects.into_iter().zip(footers)
                {
                    self.schemas.add(&schemas[schema as usize], object.url.as_str());
                    self.files.push(table_file(object, stats));
                }
            }
            (Ok(_), _) => return,
            (Err(failure), _) => return cluster.log.fail(self.job, failure),
        }
        self.proceed(cluster);
    }

    /// The client repeats its list until the job has ended, and only the first one counts.
    pub fn hear_client(&mut self, listed: Listed, cluster: &mut Decider) {
        if std::mem::take(&mut self.awaits_client) {
            self.hear_list(listed);
            self.proceed(cluster);
        }
    }

    fn hear_list(&mut self, mut listed: Listed) {
        self.lister = None;
        match self.skips_stamps {
            true => self.take_list(listed),
            false => self.stamping = Some((Stamping::of(&mut listed), listed.into())),
        }
    }

    fn take_list(&mut self, listed: Listed) {
        (self.schemas.snapshot, self.version, self.origin) =
            (listed.snapshot, listed.version, listed.origin);
        self.warnings.extend(listed.left_out.warning());
        self.warnings.extend(listed.unseen.map(|above| {
            format!(
                "the credentials do not allow listing `{above}`, so `{}` is read as plain \
                         Parquet without a check that it is no part of a Delta or Iceberg table",
                self.folder
            )
        }));
        let batch =
            |it: &[_]| FooterBatch { request: HedgedRequest::default(), objects: it.to_vec() };
        let uncounted = self.add_counted(listed.objects);
        let batches = uncounted.chunks(BATCH_OBJECTS).map(batch);
        self.batches = batches.enumerate().collect();
    }

    fn proceed(&mut self, cluster: &mut Decider) {
        self.timer.advance(cluster.fleet.now());
        if let Some((stamping, listed)) = self.stamping.take_if(|(it, _)| it.awaited().is_none()) {
            self.take_list(stamping.finish(*listed));
        }
        if self.stamping.is_none() && self.batches.is_empty() {
            self.conclude(&mut cluster.proposer())
        } else {
            self.review(cluster)
        }
    }

    fn conclude(&mut self, cluster: &mut Proposer) {
        if self.files.is_empty() && self.schemas.snapshot.is_none() {
            let reason = "it has no Parquet objects; check the folder's name".into();
            let failure = Failure::BadObject { url: self.folder.clone(), reason };
            return cluster.log.fail(self.job, failure);
        }
        self.is_concluding = !self.schemas.unify_some() || self.timer.awaits_witnesses(cluster);
        if self.is_concluding {
            return;
        }
        let files = std::mem::take(&mut self.files);
        match self.schemas.table(self.job, self.folder.as_str(), files) {
            Ok(table) => {
                let table = Table { origin: self.origin, ..table };
                self.warnings.extend(evolution_warning(&table));
                let (warnings, table_version) = (self.warnings.clone(), self.version);
                let summary = Summary { warnings, table_version, ..Summary::default() };
                let command = unreplicated(table, summary, Default::default(), cluster.observer());
                cluster.log.conclude(self.job, command)
            }
            Err(failure) => cluster.log.fail(self.job, failure),
        }
    }

    /// Takes the objects whose rows the table's metadata has counted, and returns the others, whose
    /// footers must be read. Only a footer tells how finely a file can be cut, so a table of few
    /// files has them all read, unless it has partitions that a filter might prune.
    fn add_counted(&mut self, objects: Vec<ListedObject>) -> Vec<ListedObject> {
        let Some(snapshot) = &self.schemas.snapshot else { return objects };
        let is_partitioned = snapshot.files.iter().any(|file| !file.partition_values.is_empty());
        if !is_partitioned && objects.len() <= FEW_FILES_MAX {
            return objects;
        }
        let (estimate, mut uncounted) =
            (lazyjoin_rows::stats_estimator(&snapshot.schema), Vec::new());
        for listed in objects {
            match snapshot.file(listed.object.url.as_str()).and_then(|file| file.rows) {
                // A file of no rows is never scanned, so only its own footer may say that it has none.
                Some(rows @ 1..) => {
                    self.files.push(table_file(listed.object, estimate(listed.bytes, rows)))
                }
                _ => uncounted.push(listed),
            }
        }
        uncounted
    }
}

fn table_file(object: Object, stats: FileStats) -> TableFile {
    TableFile::at(Location::Object(Box::new(object)), stats)
}
