//! Takes a join into object storage from its complete ledger to the intent to publish.
//!
//! The ledger is *sealed*, which frees the workers of the join. A compaction turns its pieces into
//! files. Then the table's adapter checks that every file is there and that no other writer has
//! changed what the job relies on, and names the version to write. A job that loses the race for
//! that version comes back here, to have the same checks made against the winner.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_catalog::{Catalog, Job, ObjectCommand, Sealed, StageCommand, Writing};
use lazyjoin_ledger::Segment;
use lazyjoin_model::{
    Bottleneck, Compaction, Failure, FileLists, JobId, SegmentId, Summary, TableFile, Url, Work,
    WorkerId,
};
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::objects::{
    ForgottenWrite, Publication, StorageRequest, StorageResponse, Successor, VectorsTask,
};
use lazyjoin_protocol::session::Answer;
use lazyjoin_scheduler::Schedule;
use rand::Rng;

use super::cleanup::forgotten_write;
use super::compacting::{Compacting, Task};
use super::file_sizes::{self, Conditions, Slice};
use super::hedged_request::HedgedRequest;
use super::indexes::Indexes;
use super::inspection::running_write;
use super::refreshing::{end_hidden_stage, new_vectors, successor};
use super::turns::PublishTurns;
use crate::cluster::log::Log;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Decider, Director, Observer, Proposer};
use crate::progress::stall_timer::StallTimer;

/// A table that is written more often than a commit takes could starve the job for ever.
const LOST_RACES_MAX: u32 = 20;
/// Unless the user has asked for a size, no merge begins once merging has taken as long as the join did, and
/// at least this long. That is far beyond what it was planned to take.
const MERGING_TIME_MIN: Duration = Duration::from_secs(60);
/// A merge ends with its leader's session, and is progress again under the next. So the leader that is this
/// many after the sealing one merges no more, or a job could outlast leader after leader.
const LATER_LEADERS_MAX: u8 = 3;
/// A shorter join may have waited only for the round trips of small objects, which a merge makes many at a time.
const LATENCY_BOUND_MAX: Duration = Duration::from_secs(10);
const SEGMENTS_SAMPLED: usize = 64;

pub(crate) struct Finishing {
    job: JobId,
    table: Url,
    /// What follows the compaction: `Inspect`, or for a stage `Gather`.
    check: StorageRequest,
    lost_races: u32,
    /// Tasks wait until the seal is witnessed, so that no later leader begins another merge beside theirs.
    sealed_at: u64,
    /// When the merging should end, if that is known.
    merged_at: Option<Duration>,
    pub timer: StallTimer,
    /// The job that last had the turn at the table, how many races it had lost, and whether it had an intent.
    ahead: Option<(JobId, u32, bool)>,
    compacting: Compacting,
    inspection: HedgedRequest,
    /// An object of the job that is gone, and the request for a commit that would explain that.
    loss: Option<(Failure, ForgottenWrite, HedgedRequest)>,
}

/// Seals the complete ledger of a join that has got as far as this summary says.
pub(crate) fn seal(job: JobId, mut summary: Summary, cluster: &mut Decider) {
    let run = cluster.random.random();
    let (segments, conditions) =
        (segments(job, cluster.catalog()), conditions(job, &summary, cluster.observer()));
    if writing(job, cluster.catalog()).output.is_hidden {
        return end_hidden_stage(job, &segments, summary, cluster.log);
    }
    let running = cluster.catalog().jobs().running(job).expect("it is running");
    let parent = cluster.catalog().jobs().running(running.owner()).expect("it outlasts its stages");
    let is_incremental =
        parent.refresh.iter().flat_map(|it| &it.course).any(|it| it.full.is_none());
    let quick = is_incremental.then(|| file_sizes::quickly_merged(&segments, &conditions));
    let (compaction, warning) =
        file_sizes::choose(&segments, running.request.write.file_bytes.or(quick), &conditions, run);
    summary.warnings.extend(warning);
    summary.warnings.extend(writing(job, cluster.catalog()).output.warnings.clone());
    let lists = FileLists { run, count: slices(job, &compaction, cluster.catalog()).len() as u32 };
    cluster.log.conclude(
        job,
        ObjectCommand::Seal { job, sealed: Sealed { compaction, lists, summary }.into() },
    );
}

fn conditions(job: JobId, summary: &Summary, cluster: Observer) -> Conditions {
    let join_time = Duration::from_millis(summary.phases.commit_millis);
    conditions_after(job, summary.resources.bottleneck, join_time, cluster)
}

fn conditions_after(
    job: JobId,
    bottleneck: Option<Bottleneck>,
    join_time: Duration,
    cluster: Observer,
) -> Conditions {
    let is_store_slow = bottleneck == Some(Bottleneck::Store) && join_time > LATENCY_BOUND_MAX;
    let link_rate = cluster.fleet.typical_rate().filter(|_| !is_store_slow);
    Conditions {
        workers: cluster.fleet.live().count() as u64,
        store: writing(job, cluster.catalog()).output.folder.store(),
        bytes_per_second: link_rate.max(cluster.fleet.store_rates().upload_bytes_per_second),
        is_limit: matches!(
            bottleneck,
            Some(Bottleneck::Links | Bottleneck::RackUplinks | Bottleneck::Store)
        ),
        join_time,
    }
}

/// How long the result of a running join will take to merge, if the join takes `join_time` in all.
pub(crate) fn merging_ahead(
    job: JobId,
    schedule: &Schedule,
    join_time: Duration,
    cluster: Observer,
) -> Option<Duration> {
    let (jobs, bottleneck) = (cluster.catalog().jobs(), schedule.bottleneck());
    jobs.writing(job).filter(|it| !it.output.is_hidden)?;
    let first = jobs.join(job)?.ledger.segments().take(SEGMENTS_SAMPLED).map(|it| it.segment.stats);
    let (segment, asked_bytes) =
        (first.max_by_key(|it| it.bytes)?, jobs.running(job)?.request.write.file_bytes);
    let conditions = conditions_after(job, bottleneck, join_time, cluster);
    Some(conditions.merging_ahead(schedule.result_bytes(), &segment, asked_bytes))
}

impl Finishing {
    pub fn new(job: JobId, cluster: Observer) -> Finishing {
        let Job { request, stage, .. } =
            cluster.catalog().jobs().running(job).expect("it is running");
        let Work::Join(join) = &request.work else { unreachable!("the job is a join") };
        let (Writing { output, lost_races, later_leaders, .. }, now) =
            (writing(job, cluster.catalog()), cluster.fleet.now());
        let Sealed { compaction, lists, .. } = *sealed(job, cluster.catalog());
        let successor = successor(job, sealed(job, cluster.catalog()), cluster.catalog());
        let write_deletes = |(vectors, number)| {
            let (output, format, run) = (output.clone(), request.write.format.clone(), lists.run);
            Task::WriteDeletes(VectorsTask { job, output, format, run, number, vectors })
        };
        let tasks = match (lost_races, &successor) {
            (0, None) => {
                slices(job, &compaction, cluster.catalog()).into_iter().map(Task::Merge).collect()
            }
            (0, Some(it)) => new_vectors(job, &it.record, output)
                .into_iter()
                .zip(0..)
                .map(write_deletes)
                .collect(),
            _ => Vec::new(),
        };
        let conditions = conditions(job, &sealed(job, cluster.catalog()).summary, cluster);
        let merging_time = conditions.merging_time(&segments(job, cluster.catalog()), &compaction);
        let merging_until = match request.write.file_bytes {
            _ if *later_leaders >= LATER_LEADERS_MAX => Duration::ZERO,
            Some(_) => Duration::MAX,
            None => now + conditions.join_time.max(MERGING_TIME_MIN),
        };
        Finishing {
            job,
            table: request.destination().expect("it writes a table"),
            check: match stage {
                Some(_) => StorageRequest::Gather(job, output.folder.clone(), lists),
                None => StorageRequest::Inspect(publication(job, successor, cluster.catalog())),
            },
            lost_races: *lost_races,
            sealed_at: cluster.log.to_witness(),
            merged_at: (!merging_time.is_zero()).then(|| now + merging_time),
            timer: StallTimer::new(job, request.stall_timeout, now),
            ahead: None,
            compacting: Compacting::new(
                job,
                output.clone(),
                join.spec.encodings,
                compaction,
                tasks,
                merging_until,
            ),
            inspection: HedgedRequest::default(),
            loss: None,
        }
    }

    pub fn with_indexes(mut self, indexes: Indexes) -> Finishing {
        self.compacting.indexes = indexes;
        self
    }

    pub fn merges_left(&self) -> usize {
        self.compacting.tasks_left()
    }

    /// Whether it waits for no merge and for no other job.
    pub fn is_inspecting(&self) -> bool {
        self.compacting.is_done() && self.ahead.is_none() && self.loss.is_none()
    }

    pub fn review(&mut self, turns: &mut PublishTurns, cluster: &mut Decider) {
        let (job, table) = (self.job, &self.table);
        // A stage publishes nothing, so it needs no turn at the table.
        let is_stage = matches!(self.check, StorageRequest::Gather(..));
        if !self.is_current(cluster.catalog()) {
            return;
        }
        if let Some((failure, write, request)) = &mut self.loss {
            let find = |_: &_| StorageRequest::FindCommit(write.clone().into());
            return match self.timer.has_expired(cluster.fleet.now()) {
                true => cluster.log.fail(job, failure.clone()),
                false => {
                    request.send(Topic::Job(job, Subject::Recheck), &mut cluster.asker(), find)
                }
            };
        }
        // The job ahead advances with each step of a try at a version, of which it has only so many, and by ending.
        let ahead = turns.holder(table).filter(|&other| other != job && !is_stage);
        let step = |other| {
            let Writing { lost_races, intent, .. } = cluster.catalog().jobs().writing(other)?;
            Some((other, *lost_races, intent.is_some()))
        };
        let ahead = ahead.and_then(step).filter(|_| self.compacting.is_done());
        if std::mem::replace(&mut self.ahead, ahead) != ahead {
            self.timer.advance(cluster.fleet.now());
        }
        if self.timer.has_expired(cluster.fleet.now()) {
            let obstacle = match self.compacting.is_done() {
                true if !is_stage && !turns.take(job, table, cluster.catalog()) => {
                    format!("another job is publishing `{table}`")
                }
                true => self.inspection.obstacle(table, cluster.observer()),
                false => (self.compacting.last_error.clone())
                    .unwrap_or_else(|| format!("no worker has merged the files of `{table}`")),
            };
            let obstacle = cluster.log.obstacle(cluster.fleet).unwrap_or(obstacle);
            return self.timer.give_up(vec![obstacle], &mut cluster.proposer());
        }
        if !cluster.log.is_witnessed(self.sealed_at) {
            return;
        }
        if !self.compacting.is_done() {
            self.compacting
                .review(self.timer.is_half_spent(cluster.fleet.now()), &mut cluster.asker());
        } else if is_stage
            || turns.take(job, table, cluster.catalog())
                && !self.timer.awaits_witnesses(&mut cluster.proposer())
        {
            let topic = Topic::Job(job, Subject::Inspection(self.lost_races));
            self.inspection.send(topic, &mut cluster.asker(), |_| self.check.clone());
        }
    }

    /// A worker has got further with a question of that job. This one may be waiting for it to publish.
    pub fn note_steps_of(&mut self, other: JobId, turns: &PublishTurns, cluster: Observer) {
        let (table, jobs) = (&self.table, cluster.catalog().jobs());
        let is_bound = jobs.intent(other).is_some()
            && !turns.has_stepped_aside(other)
            && jobs.running(other).and_then(|it| it.request.destination()).as_ref() == Some(table);
        if self.compacting.is_done() && (is_bound || turns.holder(table) == Some(other)) {
            self.timer.advance(cluster.fleet.now());
        }
    }

    pub fn answer(
        &mut self,
        worker: WorkerId,
        subject: Subject,
        answer: Answer,
        turns: &mut PublishTurns,
        cluster: &mut Director,
    ) {
        let job = self.job;
        match subject {
            _ if !self.is_current(cluster.catalog()) => {}
            Subject::Recheck => {
                let Some((failure, write, request)) = &mut self.loss else { return };
                match request.receive(worker, answer, &write.table, cluster.observer()) {
                    Ok(Some(StorageResponse::Committed(commit))) => {
                        cluster.log.must_apply(ObjectCommand::Settle { job, commit })
                    }
                    Ok(None) => {}
                    _ => cluster.log.fail(job, failure.clone()),
                }
            }
            _ if self.loss.is_some() => {}
            Subject::Compaction { task, .. } => {
                match self.compacting.answer(worker, task, answer, cluster) {
                    Ok(true) => {
                        self.timer.advance(cluster.fleet.now());
                        self.review(turns, &mut cluster.decider());
                    }
                    Ok(false) => {}
                    Err(failure) => self.fail(failure, cluster.fleet.now(), cluster.log),
                }
            }
            Subject::Inspection(races) if races == self.lost_races => {
                let table = &self.table;
                match self.inspection.receive(worker, answer, table, cluster.observer()) {
                    Ok(Some(response)) => {
                        // A slower worker could still write a refresh's lists after the clean-up.
                        cluster.outbox.cancel_questions(|it| *it == Topic::Job(job, subject));
                        self.inspected(response, &mut cluster.proposer())
                    }
                    Ok(None) => {}
                    Err(failure) => self.fail(failure, cluster.fleet.now(), cluster.log),
                }
            }
            _ => {}
        }
    }

    pub fn progress(&self, now: Duration) -> Progress {
        let phase = if self.compacting.is_done() { Phase::Committing } else { Phase::Merging };
        let merged_at = self.merged_at.filter(|_| phase == Phase::Merging);
        let time_left = merged_at.and_then(|it| it.checked_sub(now));
        Progress { phase, time_left, fraction: self.compacting.fraction(), ..Progress::default() }
    }

    /// Whether the job is still at the stage for which this was made.
    pub fn is_current(&self, catalog: &Catalog) -> bool {
        let writing = catalog.jobs().writing(self.job);
        writing.is_some_and(|it| it.intent.is_none() && it.lost_races == self.lost_races)
    }

    /// A cluster that was restored from a backup of this one deletes the job's objects when it has
    /// committed the job. So the table is asked before a job fails for the lack of one.
    fn fail(&mut self, failure: Failure, now: Duration, log: &mut Log) {
        let (job, folder) = (self.job, writing(self.job, log.catalog()).output.folder.clone());
        let write = log.catalog().jobs().running(job).filter(|it| it.stage.is_none());
        let write = write.and_then(|it| forgotten_write(it, folder));
        match write.filter(|_| matches!(failure, Failure::ObjectLost(_))) {
            Some(write) => {
                self.timer.advance(now);
                self.loss = Some((failure, write, HedgedRequest::default()));
            }
            None => log.fail(job, failure),
        }
    }

    fn inspected(&self, response: StorageResponse, cluster: &mut Proposer) {
        let (job, table) = (self.job, self.table.clone());
        match response {
            StorageResponse::Committed(commit) => {
                cluster.log.must_apply(ObjectCommand::Settle { job, commit })
            }
            StorageResponse::Gathered(lists) => end_stage(job, lists, cluster.log),
            StorageResponse::Inspected { intent, .. } if self.lost_races >= LOST_RACES_MAX => {
                let (version, reason) =
                    (intent.version.saturating_sub(1), format!("won {LOST_RACES_MAX} such races"));
                cluster.log.fail(job, Failure::CommitConflict { table, version, reason });
            }
            StorageResponse::Inspected { intent, totals, warnings } => {
                if let Err(failure) = check_rows(job, totals.rows, cluster.catalog()) {
                    return cluster.log.fail(job, failure);
                }
                let mut summary = Box::new(sealed(job, cluster.catalog()).summary.clone());
                (summary.files, summary.rows, summary.bytes) =
                    (totals.files, totals.rows, totals.bytes);
                let (catalog, now) = (cluster.catalog(), cluster.timestamp());
                let millis = catalog.history_store().get(job).map_or(0, |it| it.millis_at(now));
                let deadline = catalog.jobs().running(job).and_then(|it| it.request.deadline);
                summary.note_time(millis, now, deadline);
                summary.warnings.extend(
                    self.compacting
                        .warning()
                        .or_else(|| earlier_warning(job, totals.files, catalog)),
                );
                summary.warnings.extend(warnings.into_iter().filter(|_| self.lost_races == 0));
                tracing::info!(%job, %table, intent.version, "a job is bound to publish");
                cluster.log.conclude(job, ObjectCommand::Intend { job, intent, summary });
            }
            _ => {}
        }
    }
}

fn end_stage(job: JobId, lists: Vec<Vec<TableFile>>, log: &mut Log) {
    let rows = lists.iter().flatten().map(|file| file.stats.rows).sum();
    if let Err(failure) = check_rows(job, rows, log.catalog()) {
        return log.fail(job, failure);
    }
    let (Sealed { compaction, summary, .. }, mut objects) =
        (sealed(job, log.catalog()), Vec::new());
    for (slice, files) in slices(job, compaction, log.catalog()).into_iter().zip(lists) {
        let segment = SegmentId { job, serial: slice.segments[0] };
        objects.extend(files.into_iter().map(|file| (segment, file)));
    }
    let (confirmations, summary) = (Default::default(), summary.clone().into());
    log.conclude(job, StageCommand::EndStage { job, confirmations, objects, summary });
}

/// Carries the ledger's check of row counts through the compaction. A refresh has had that for each stage.
fn check_rows(job: JobId, found: u64, catalog: &Catalog) -> Result<(), Failure> {
    let rows: u64 = segments(job, catalog).iter().map(|it| it.stats.rows).sum();
    match found == rows || catalog.jobs().running(job).is_some_and(|it| it.refresh.is_some()) {
        true => Ok(()),
        false => Err(Failure::Mismatch(format!("the files have {found} rows, and not {rows}"))),
    }
}

/// A leader that gives up merging does not log that, so the next one can tell only from the files.
fn earlier_warning(job: JobId, files: u64, catalog: &Catalog) -> Option<String> {
    let compaction = &sealed(job, catalog).compaction;
    let (segments, slices) = (segments(job, catalog), slices(job, compaction, catalog));
    file_sizes::was_left_unmerged(&segments, &slices, compaction, files)
        .then(|| "the small files were not merged: that failed, or took too long".into())
}

fn writing(job: JobId, catalog: &Catalog) -> &Writing {
    catalog.jobs().writing(job).expect("the job has its layout")
}

pub(super) fn sealed(job: JobId, catalog: &Catalog) -> &Sealed {
    writing(job, catalog).sealed.as_ref().expect("the job is sealed")
}

pub(super) fn publication(
    job: JobId,
    successor: Option<Successor>,
    catalog: &Catalog,
) -> Arc<Publication> {
    let Sealed { lists, ref summary, .. } = *sealed(job, catalog);
    let (matches, changed_rows) = (summary.matches, summary.changed_rows());
    let output = writing(job, catalog).output.clone();
    Arc::new(Publication {
        write: running_write(job, catalog),
        output,
        lists,
        matches,
        changed_rows,
        successor,
    })
}

/// The tasks of the job's compaction. Each writes the list of files that has its number.
pub(super) fn slices(job: JobId, compaction: &Compaction, catalog: &Catalog) -> Vec<Slice> {
    let plan = &catalog.jobs().join(job).expect("the join is running").plan;
    file_sizes::slices(&segments(job, catalog), plan.groups.as_ref(), compaction)
}

fn segments(job: JobId, catalog: &Catalog) -> Vec<Segment> {
    let join = catalog.jobs().join(job).expect("the join is running");
    join.ledger.segments().map(|it| it.segment).collect()
}
