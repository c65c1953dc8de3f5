//! Has an adapter look at the table that a join is to write, before any work. That refuses early what
//! cannot succeed, and gives the layout in which workers write.

use std::hash::Hasher;
use std::sync::Arc;

use lazyjoin_catalog::{Catalog, ObjectCommand};
use lazyjoin_model::{
    Checksum, JobId, JobRequest, Output, Schema, Sides, Table, Url, Work, WorkerId,
};
use lazyjoin_protocol::objects::{Refreshable, StorageRequest, StorageResponse, TableWrite};
use lazyjoin_protocol::session::Answer;
use xxhash_rust::xxh3::Xxh3;

use super::hedged_request::HedgedRequest;
use super::refreshing::note_base;
use crate::cluster::log::Log;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Decider, Proposer};
use crate::progress::stall_timer::StallTimer;

pub(crate) struct Preflight {
    write: Arc<TableWrite>,
    pub timer: StallTimer,
    request: HedgedRequest,
    /// The sequence at which the layout was logged. The join starts once that is witnessed, so that no
    /// later leader can choose another layout while workers have files in this one.
    logged_at: Option<u64>,
}

impl Preflight {
    pub fn new(job: JobId, timer: StallTimer, catalog: &Catalog) -> Preflight {
        let (write, request) = (running_write(job, catalog), HedgedRequest::default());
        Preflight { write, timer, request, logged_at: None }
    }

    pub fn is_passed(&self, log: &Log) -> bool {
        self.logged_at.is_some_and(|sequence| log.is_witnessed(sequence))
    }

    pub fn review(&mut self, cluster: &mut Decider) {
        if self.timer.has_expired(cluster.fleet.now()) {
            let obstacle = self.request.obstacle(&self.write.table, cluster.observer());
            self.timer.give_up(vec![obstacle], &mut cluster.proposer());
        } else if self.logged_at.is_none() {
            let topic = Topic::Job(self.write.job, Subject::Preflight);
            self.request
                .send(topic, &mut cluster.asker(), |_| StorageRequest::Prepare(self.write.clone()));
        }
    }

    pub fn answer(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Proposer) {
        let job = self.write.job;
        if self.logged_at.is_some() || cluster.catalog().jobs().running(job).is_none() {
            return;
        }
        match self.request.receive(worker, answer, &self.write.table, cluster.observer()) {
            Ok(Some(StorageResponse::Prepared(output))) => self.pass(output, cluster.log),
            Ok(Some(StorageResponse::PreparedRefresh(output, base))) => {
                note_base(job, *base, cluster.log);
                self.pass(output, cluster.log);
            }
            Ok(Some(StorageResponse::Committed(commit))) => {
                cluster.log.must_apply(ObjectCommand::Settle { job, commit })
            }
            Ok(_) => {}
            Err(failure) => cluster.log.fail(job, failure),
        }
    }

    fn pass(&mut self, output: Arc<Output>, log: &mut Log) {
        let job = self.write.job;
        log.conclude(job, ObjectCommand::Prepare { job, output });
        self.logged_at = Some(log.to_witness());
    }
}

/// What an adapter is told of a running join into object storage.
pub(super) fn running_write(id: JobId, catalog: &Catalog) -> Arc<TableWrite> {
    let job = catalog.jobs().running(id).expect("the job is running");
    let (join, digests) = job.join.as_ref().zip(job.input_digests).expect("the job is a join");
    let others = catalog.other_inputs(job, &join.plan);
    let sides = Catalog::sides(job, &join.plan);
    let inputs = Sides::from_fn(|side| (digests[side], sides[side]));
    let write = table_write(id, &job.request, &join.plan.result, inputs, &others, catalog);
    let removed = job.earlier.as_ref().and_then(|earlier| {
        let files = &catalog.tables().table(earlier.target?)?.files;
        earlier
            .marked
            .as_ref()?
            .iter()
            .map(|it| files[it.file as usize].location.url().cloned())
            .collect()
    });
    Arc::new(TableWrite { removed, ..Arc::unwrap_or_clone(write) })
}

pub(super) fn table_write(
    job: JobId,
    request: &JobRequest,
    result: &Schema,
    inputs: Sides<(Checksum, JobId)>,
    other_inputs: &[&Table],
    catalog: &Catalog,
) -> Arc<TableWrite> {
    let (mode, partition_by) = (request.mode(), request.write.partition_by.clone());
    let table = |input| catalog.tables().table(input);
    let sides = [inputs.left, inputs.right].into_iter().filter_map(|(_, input)| table(input));
    let read = sides.chain(other_inputs.iter().copied());
    let first_file = |it: &Table| Some((it.origin?, it.objects().next()?.url.clone()));
    let input_files = read.clone().filter_map(first_file).collect();
    let columns = |it: &Table| Some((it.origin?, it.schema.clone()));
    let input_columns = read.clone().filter_map(columns).collect();
    let listed_inputs = read.clone().filter(|it| is_listed_for_job(it, catalog));
    let listed_inputs = listed_inputs.filter_map(|it| it.origin).collect();
    let input_names =
        read.filter_map(|it| Some((it.origin?, attached_from(it, catalog)?))).collect();
    let inputs = inputs.map(|&(digest, input)| (digest, table(input).and_then(|it| it.origin)));
    Arc::new(TableWrite {
        job,
        job_name: request.name.clone(),
        is_name_generated: request.is_name_generated,
        task: catalog.jobs().task_of(&request.name),
        arguments: hash_of_arguments(request),
        cluster: catalog.cluster(),
        inputs,
        other_inputs: other_inputs.iter().map(|table| (table.digest(), table.origin)).collect(),
        input_files,
        input_names,
        input_columns,
        binding: request.binding,
        listed_inputs,
        statement_order: request.statement_order(),
        result: result.clone(),
        table: request.destination().expect("the job has a destination"),
        format: request.write.format.clone(),
        mode,
        partition_by,
        is_sole_writer: request.is_sole_writer,
        is_dry_run: false,
        removed: None,
        refreshes: request.is_refresh().then_some(
            match request.replace || request.write.mode.is_some() {
                true => Refreshable::AnyTable,
                false => Refreshable::OwnTable,
            },
        ),
    })
}

fn is_listed_for_job(table: &Table, catalog: &Catalog) -> bool {
    let attach = catalog.jobs().ended(table.job).map(|it| &*it.job.request);
    attach.is_some_and(|it| {
        it.listing_owner().is_some()
            || matches!(&it.work, Work::Attach { options, .. } if options.skips_stamps)
    })
}

/// The name by which a worker has listed a table in a store, for an attach or for the join itself.
fn attached_from(table: &Table, catalog: &Catalog) -> Option<Url> {
    let request = &catalog.jobs().ended(table.job)?.job.request;
    match &request.work {
        Work::Attach { folder, options } if !options.is_listed_by_client => Url::parse(folder).ok(),
        _ => None,
    }
}

pub(super) fn hash_of_arguments(request: &JobRequest) -> u64 {
    let Work::Join(join) = &request.work else { unreachable!("only a join has a destination") };
    let mut arguments = Xxh3::new();
    join.hash_arguments((request.mode(), &request.write.partition_by), &mut arguments);
    arguments.finish()
}
