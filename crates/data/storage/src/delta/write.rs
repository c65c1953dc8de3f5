//! The adapter that writes Delta tables.
//!
//! An append conflicts only with a change of the table's columns or partitioning. An overwrite also
//! conflicts with any commit since the job began that changed rows which it would remove, because
//! nobody who asked for the overwrite has seen those. A rewrite conflicts with any change of rows, and needs the files
//! that it removes. A refresh that keeps files conflicts with every change of files or vectors, since even a compaction would bring struck rows back. Whatever does not conflict is committed on top
//! of the other writers' versions.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{TryFutureExt, TryStreamExt};
use lazyjoin_model::{
    Commit, DELTA_LOG_FOLDER, Failure, ForgottenState, Intent, JOB_FOLDER_PREFIX, JobId, Origin,
    Output, TableIdentity, Url, WriteMode,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{
    ForgottenWrite, Publication, StandIn, StorageResponse, TableWrite,
};
use object_store::PutPayload;
use serde::{Deserialize, Serialize};

use super::authors::{Author, author};
use super::commit::{self, OldJob, OldJobs};
use super::definition::Target;
use super::features::check_removable;
use super::founding::{announce, check_site, check_vacant, delete_announcements};
use super::identity::{Seen, identity};
use super::listing::Newest;
use super::log::{self, Log};
use super::opened::{Opened, open};
use super::replaced::Replaced;
use super::rivals::{
    RECENT_VERSIONS, Survey, can_be_overwritten, final_version, outlast_drafts, records,
};
use super::statistics::obstacle_to_partition;
use super::{blocking, checkpoint, columns, symlinks, version_url};
use crate::output::removed_by;
use crate::output::{
    CHANGED_SINCE_READ, Details, Edit, Found, Named, Notes, Present, Receipt, Standing,
    check_binding, check_refreshable, intent_for, is_bound, refuse_rival, relies_on_all_rows,
};
use crate::{Bucket, Result};

/// So many jobs of release 0.1 are recorded by one commit, the oldest first. The next records more.
const OLD_JOBS_MAX: usize = 1000;

/// What a job knew of its table when it began. It is kept in the job's `Output`.
#[derive(Serialize, Deserialize)]
struct Base {
    /// Its [incarnation](Log::incarnation), or `None` if there was no table.
    table: Option<TableIdentity>,
    /// The first version that the job has not seen.
    first: u64,
    is_input: bool,
}

impl Base {
    async fn of(opened: &Opened<'_>) -> Result<Base> {
        let Opened { write, version: Some(latest), .. } = *opened else {
            return Ok(Base { table: None, first: 0, is_input: false });
        };
        let read = match opened.seen().await? {
            Seen::Nothing => None,
            Seen::Version(version) => Some(version),
            Seen::Unknown { version } => {
                let reason = format!(
                    "its log no longer shows which rows have changed since an input was read from it as \
                     version {version}, or an earlier release attached that input; attach it again"
                );
                return Err(conflict(write, latest, &reason));
            }
        };
        if write.mode == WriteMode::Rewrite && read.is_none() {
            return Err(conflict(write, latest, "it is not the table that the statement has read"));
        }
        let table =
            opened.read(|write, log| Ok(log.map(|it| it.incarnation(&write.table)))).await?;
        Ok(Base { table, first: read.unwrap_or(latest) + 1, is_input: read.is_some() })
    }
}

/// A job's `Output` has its [`Base`], and then the jobs of release 0.1 that its commit is to record.
fn decode(write: &TableWrite, output: &Output) -> Result<(Base, OldJobs)> {
    let (base, jobs): (Base, Vec<_>) =
        postcard::from_bytes(&output.base).map_err(log::unreadable)?;
    let is_whole = !write.is_name_generated && jobs.len() < OLD_JOBS_MAX;
    let surveyed = base.table.filter(|_| is_whole).map(|table| (table, base.first));
    Ok((base, OldJobs { jobs, surveyed }))
}

pub(crate) async fn prepare(
    bucket: &Bucket,
    write: &Arc<TableWrite>,
) -> Result<Found<(Output, Option<Standing>)>> {
    let table = &write.table;
    let latest = match write.is_dry_run {
        true => bucket.latest_version(table).await?,
        false => final_version(bucket, table).await?,
    };
    let opened = Opened::at(bucket, write, latest);
    if let Some(commit) = earlier_run(&opened).await? {
        return Ok(Found::CommittedEarlier(commit));
    }
    if is_bound(write) {
        opened
            .read(|write, log| check_binding(write, log.map(|it| present(write, it)).transpose()?))
            .await?;
    }
    let (old_jobs, losses) = match latest {
        Some(latest) => look_back(&opened, latest).await?,
        None => check_vacant(bucket, table).await.map(|()| Default::default())?,
    };
    let target = opened.read(|write, log| {
        let target = Target::of(
            write,
            log.map(Log::definition).transpose()?.as_ref(),
            intent_for(0).time_millis,
        )?;
        let standing = log.filter(|_| write.refreshes.is_some()).map(|log| {
            Result::Ok(Standing {
                origin: Origin::bare(identity(&write.table), log.snapshot.version()),
                last_refresh: log.last_refresh()?,
                takes_deletes: target.definition.takes_vectors(),
            })
        });
        let heavy = log.filter(|it| it.is_heavy_with(0)).map(|it| it.outlines.clone());
        Ok((target, standing.transpose()?, heavy))
    });
    let (Target { layout, warning, .. }, standing, heavy) = target.await?;
    let base = Base::of(&opened).await?;
    if let Some(job) = standing.as_ref().and_then(|it| it.last_refresh) {
        secure_last_refresh(&opened, job).await?;
    }
    opened.close().await?;
    let unchecked = bucket.check_outside_tables(table, table).await?;
    if let Some(version) = latest.filter(|_| heavy.is_some() && !write.is_dry_run) {
        // The job's later requests then replay nothing, on whichever worker they are made.
        checkpoint::write(bucket, table, version, heavy).await;
    }
    let base = postcard::to_stdvec(&(base, old_jobs)).expect("it is plain data");
    let warnings = losses.into_iter().chain(warning).chain(unchecked).collect();
    Ok(Found::Ready((Output::new(table.clone(), layout, base, warnings), standing)))
}

/// It blocks.
fn present(write: &TableWrite, log: &Log) -> Result<Present> {
    let mode = log.snapshot.table_configuration().column_mapping_mode();
    let columns = columns::declare(&log.snapshot.schema(), mode)?;
    Ok(Present { table: identity(&write.table), version: log.snapshot.version(), columns })
}

/// It builds the whole commit once, because a job cannot fail while it is bound to publish.
pub(crate) async fn intend(
    bucket: &Bucket,
    publication @ Publication { write, output, .. }: &Publication,
    edit: &Arc<Edit>,
    Notes { warnings, replaced_refresh }: &mut Notes,
) -> Result<Found<Intent>> {
    let latest = final_version(bucket, &write.table).await?;
    let opened = Opened::at(bucket, write, latest);
    if let Some(commit) = earlier_run(&opened).await? {
        return Ok(Found::CommittedEarlier(commit));
    }
    let (Base { table, first, is_input }, old_jobs) = decode(write, output)?;
    let is_blind_append = write.mode == WriteMode::Append && !is_input;
    if latest.is_some() && write.mode == WriteMode::Create {
        return Err(conflict(write, 0, "neither --append nor --replace was given"));
    } else if next(latest) < first {
        return Err(Failure::ObjectLost(version_url(&write.table, first - 1)).into());
    } else if !is_blind_append
        && first < next(latest)
        && author(bucket, &write.table, first).await? == Author::Nobody
    {
        return Err(conflict(write, first, "its log no longer shows which rows that changed"));
    } else if latest.is_none() {
        check_site(bucket, &write.table).await?;
    }
    if let Some(latest) = latest.filter(|_| can_be_overwritten(&write.table)) {
        // The last version that the job has seen may have been overwritten since.
        let first = first.saturating_sub(1);
        let (survey, losses) = survey(&opened, [first, first], latest).await?;
        refuse_if_unsafe(bucket, write, &survey, &losses).await?;
        warnings.extend(losses.into_iter().filter(|it| !output.warnings.contains(it)));
    }
    let intent = intent_for(next(latest));
    let (own_output, own_edit, own_intent) = (output.clone(), edit.clone(), intent.clone());
    let details = Details::of(publication);
    let checked = opened.read(move |write, log| {
        let target = check_same_table(
            write,
            log,
            &own_output,
            table.filter(|_| !is_blind_append || write.binding.is_some()),
        )?;
        if !own_edit.kept.is_empty() && !target.definition.takes_vectors() {
            return Err(conflict(write, first, "it turned deletion vectors off"));
        }
        if !own_edit.kept.is_empty() || !removed_by(write)?.is_empty() {
            check_removable(&target.definition.metadata, "a statement may only insert")?;
        }
        commit::build(write, &own_intent, log, &own_edit, &old_jobs, details, |_| Ok(()))?;
        let replaced = Replaced::by(write.mode, &target.definition, &target.layout, &own_edit)?;
        if let Some(log) =
            log.filter(|it| is_input && relies_on_all_rows(write, &it.identities(&write.table)))
            && let Some(&version) = log.versions_changing(first, &Replaced::Everything)?.first()
        {
            return Err(conflict(write, version, CHANGED_SINCE_READ));
        }
        let changing = log.map(|log| log.versions_changing(first, &replaced)).transpose()?;
        let token = log.map(Log::id).unwrap_or_default().into();
        let refresh = commit::replaced_refresh(write, log)?;
        let maker =
            log.filter(|_| write.refreshes.is_some()).map_or(Ok(None), Log::last_refresh)?;
        let (keys, has_symlinks) =
            (target.definition.partition_keys()?, log.map_or(Ok(false), Log::has_symlinks)?);
        Ok((changing.unwrap_or_default(), keys, token, refresh, maker, has_symlinks))
    });
    let (changing, partition_keys, token, refresh, maker, has_symlinks) = checked.await?;
    opened.close().await?;
    *replaced_refresh = refresh;
    for version in changing {
        // Two jobs that each replace the whole table take turns, and the later one wins, unless
        // its result is made from the rows that the other has replaced.
        // An entry of this very job was written late, in the place of one that had been cleaned away.
        let other = author(bucket, &write.table, version).await?;
        let may_win =
            write.mode.replaces_all() && !is_input && edit.kept.is_empty() && !other.is(write);
        if !(may_win && matches!(other, Author::Lazyjoin { replaces_all: true, .. })) {
            return Err(conflict(write, version, "it changed rows that this job would remove"));
        }
    }
    if let Some(latest) = latest {
        check_refreshable(write, maker).map_err(|why| conflict(write, latest, why))?;
    }
    let mut files = edit.added.stream();
    while let Some(file) = files.try_next().await? {
        for ((_, field), value) in partition_keys.iter().zip(&file.partition) {
            if let Some(what) = value.as_ref().and_then(obstacle_to_partition) {
                let name = field["name"].as_str().unwrap_or_default();
                return Err(
                    Failure::BadJoin(format!("partition column `{name}` has {what}")).into()
                );
            }
        }
    }
    if has_symlinks {
        warnings.extend(symlinks::warn_if_unwritable(bucket, &write.table).await?);
    }
    Ok(Found::Ready(Intent { token, ..intent }))
}

/// Fails if `log`, which has the version before the intended one, is of a table that was made again since
/// the intent. The intent's token is the table's id, and is empty if there was no table.
fn check_intended_table(intent: &Intent, log: Option<&Log>) -> Result<()> {
    match intent.token.is_empty() || log.is_some_and(|it| it.id().as_bytes() == intent.token) {
        true => Ok(()),
        false => Err(Fault::Unreadable(format!(
            "the table was made again during the commit; check whether this job has written version {} \
             of the new one",
            intent.version
        ))),
    }
}

/// Fails unless the table is still the one for which the job has worked. `then` is its incarnation at the start, if that matters.
fn check_same_table(
    write: &TableWrite,
    log: Option<&Log>,
    output: &Output,
    then: Option<TableIdentity>,
) -> Result<Target> {
    let version = log.map_or(0, |it| it.snapshot.version());
    let target = Target::of(
        write,
        log.map(Log::definition).transpose()?.as_ref(),
        output.layout.rules.time_millis,
    );
    let Some(target) = target.ok().filter(|it| it.layout == output.layout) else {
        let reason = "the table no longer has the definition for which the files were written";
        return Err(conflict(write, version, reason));
    };
    match then.is_some() && then != log.map(|it| it.incarnation(&write.table)) {
        true => Err(conflict(write, version, "it is another table of the same name")),
        false => Ok(target),
    }
}

/// Writes the intended version unless the table has got that far, and reads whose it is.
pub(crate) async fn publish(
    bucket: &Bucket,
    publication @ Publication { write, output, .. }: &Publication,
    intent: &Intent,
    edit: impl Future<Output = Result<Edit>>,
) -> Result<StorageResponse> {
    let (table, version) = (&write.table, intent.version);
    let (free, mut is_due) = (next(bucket.latest_version(table).await?), false);
    if free < version {
        return Err(log::unreadable(format!("it has lost version {}", version - 1)));
    } else if free == version {
        let check_table = look_at_foundation(bucket, write, intent).map_ok(drop);
        let (edit, intent, output) = (edit.await?, intent.clone(), output.clone());
        let (details, mut text) = (Details::of(publication), bucket.spool());
        let build = move |write: &_, log: Option<&Log>| {
            // The table may have been made again since the intent, and have as many versions.
            check_intended_table(&intent, log)?;
            let (base, old_jobs) = decode(write, &output)?;
            check_same_table(write, log, &output, base.table)?;
            commit::build(write, &intent, log, &edit, &old_jobs, details, |line| text.push(line))?;
            let commit = PutPayload::from_iter(text.into_body()?);
            Ok((log.is_some_and(|it| it.is_next_due(commit.content_length() as u64)), commit))
        };
        let opened = Opened::at(bucket, write, version.checked_sub(1));
        let (would_be_due, commit) = opened.read(build).await?;
        opened.close().await?;
        if version == 0 && !announce(bucket, table).await? {
            // The next intent says what is in the way.
            return Ok(StorageResponse::LostRace { is_reversible: true });
        }
        // Readers should not see a version that is about to be replaced.
        outlast_drafts(bucket, table, version).await?;
        is_due = bucket.create_version(&version_url(table, version), commit, check_table).await?
            && would_be_due;
    }
    let committed = committed_version(bucket, write, intent).await?;
    if version == 0 {
        // They do no harm now, and a writer need not be allowed to delete.
        delete_announcements(bucket, table).await.ok();
    }
    let Some((committed, has_symlinks)) = committed else {
        return Ok(StorageResponse::LostRace { is_reversible: false });
    };
    secure(bucket, table, &write.job_name, committed).await?;
    if has_symlinks {
        symlinks::update(bucket, table).await?;
    }
    if is_due {
        checkpoint::write(bucket, table, version, None).await;
    }
    Ok(StorageResponse::Published(committed))
}

/// Fails unless the version before the intended one is of the intended table. Returns whether it has [`symlinks`].
async fn look_at_foundation(
    bucket: &Bucket,
    write: &Arc<TableWrite>,
    intent: &Intent,
) -> Result<bool> {
    let (earlier, intent) =
        (Opened::at(bucket, write, intent.version.checked_sub(1)), intent.clone());
    let look = move |_: &_, log: Option<&_>| {
        check_intended_table(&intent, log)?;
        log.map_or(Ok(false), Log::has_symlinks)
    };
    earlier.read(look).await
}

/// The version that this job has written and whether the table has [`symlinks`], or `None` if a rival has
/// the `intended` version.
///
/// The entry of that version settles it only while no checkpoint covers it. After that it may have
/// been cleaned away, and a late write may even have filled the gap, unseen by any reader. So the
/// listing must come after the read of the entry.
async fn committed_version(
    bucket: &Bucket,
    write: &Arc<TableWrite>,
    intent: &Intent,
) -> Result<Option<(u64, bool)>> {
    let intended = intent.version;
    outlast_drafts(bucket, &write.table, intended).await?;
    let author = author(bucket, &write.table, intended).await?;
    let Newest { version: latest, checkpoint } = bucket.newest_in_log(&write.table).await?;
    if latest < Some(intended) {
        return Err(Fault::StorageUnavailable("the write to the log is not visible yet".into()));
    }
    let is_proof =
        checkpoint < Some(intended) && ![Author::Nobody, Author::Unclear].contains(&author);
    if is_proof && author.is(write) {
        // The store's condition is only on the entry's name, which a table that was made again has too.
        return Ok(Some((intended, look_at_foundation(bucket, write, intent).await?)));
    }
    // Coordinators that were restored from old disks may not know of this job's later intents.
    if is_proof && latest == Some(intended) {
        return Ok(None);
    }
    Opened::at(bucket, write, latest)
        .read(|write, log| {
            let log = log.expect("it has a version");
            let receipt = log.receipt(&write.job_name)?.filter(|it| it.job == write.job);
            receipt.map(|it| Ok((it.commit.version, log.has_symlinks()?))).transpose()
        })
        .await
}

/// The files that the job's commit has added, and any others of the job that the log names: a table that
/// was made again from its files has no receipt. `None` if the log no longer shows all of the commit, or
/// if there is no log, since it may have been removed from files that are still in use.
pub(crate) async fn named_files(bucket: &Bucket, write: &ForgottenWrite) -> Result<Option<Named>> {
    let Some(latest) = bucket.latest_version(&write.table).await? else { return Ok(None) };
    let (log, write) = (open(bucket, &write.table, latest).await?, write.clone());
    let (folder, name) = (format!("{JOB_FOLDER_PREFIX}{}/", write.job), write.job_name);
    let (receipt, log) = blocking(move || Ok((log.receipt(&name)?, log))).await?;
    let mut named = Named::default();
    named.is_final = receipt.is_some();
    let own = match receipt.filter(|it| it.job == write.job) {
        Some(Receipt { commit, .. }) => {
            Some((commit, open(bucket, &write.table, commit.version).await?))
        }
        None => None,
    };
    blocking(move || {
        if let Some((commit, log)) = own {
            log.visit_adds(true, |add| {
                if add.file.path.contains(&folder) {
                    named.add(&add.file.path);
                }
                Ok(())
            })?;
            if named.len() != commit.files {
                return Ok(None);
            }
        }
        log.visit_paths(|path| {
            if path.contains(&folder) {
                named.add(path);
            }
        })?;
        Ok(Some(named))
    })
    .await
}

pub(crate) async fn find_commit(bucket: &Bucket, write: &ForgottenWrite) -> Result<Option<Commit>> {
    let Some(latest) = final_version(bucket, &write.table).await? else { return Ok(None) };
    let (log, own) = (open(bucket, &write.table, latest).await?, write.clone());
    if let Some(StandIn::Unchanged { table, author, rows }) = write.stand_in {
        let Some(version) = write.reported_version.filter(|&it| it <= latest) else {
            return Ok(None);
        };
        let is_author =
            move |it: &Receipt| author.map_or(it.commit.rows == rows, |job| it.job == job);
        let has_rows = blocking(move || {
            let known =
                log.identities_in(&own.table, table.map(|table| Origin::bare(table, version)))?;
            Ok(table.is_none_or(|it| known.contains(&it)) && log.commit_where(is_author)?.is_some())
        });
        return Ok(has_rows.await?.then_some(Commit { version, ..Commit::default() }));
    }
    let found = blocking(move || {
        let receipt = log.receipt_of_any_try(&own.job_name, own.task())?;
        let commit = receipt.map_or(Ok(None), |it| it.commit_of(&own))?;
        Ok((
            commit,
            commit.is_none() && log.old_jobs()?.contains(&own.job_name),
            log.has_symlinks()?,
        ))
    });
    let (commit, is_recorded_from_0_1, has_symlinks) = found.await?;
    if let Some(commit) = commit {
        secure(bucket, &write.table, &write.job_name, commit.version).await?;
        if has_symlinks {
            symlinks::update(bucket, &write.table).await?;
        }
        return Ok(Some(commit));
    }
    // Release 0.1 left no receipt. A job with a reported version has its totals in the catalog.
    let Some(version) = write.reported_version else { return Ok(None) };
    let is_there =
        version <= latest && (is_recorded_from_0_1 || is_by_0_1(bucket, write, version).await?);
    Ok(is_there.then_some(Commit { version, ..Commit::default() }))
}

/// Whether release 0.1 wrote `version` for this job. It fails if the entry was cleaned away, unless a record
/// shows that a later release had written it.
async fn is_by_0_1(bucket: &Bucket, write: &ForgottenWrite, version: u64) -> Result<bool> {
    match author(bucket, &write.table, version).await? {
        Author::Lazyjoin { job, name_in_0_1, .. } => {
            Ok(name_in_0_1.is_some() && job == write.job.to_string())
        }
        Author::Other { .. } | Author::Unnamed => Ok(false),
        Author::Nobody | Author::Unclear => match records(bucket, &write.table).versions().await? {
            recorded if recorded.contains(&version) => Ok(false),
            _ => Err(Fault::Unreadable(format!(
                "its log no longer shows who wrote version {version}"
            ))),
        },
    }
}

/// Makes a commit that was seen in the log durable, and records it. Whoever reports one calls this first.
async fn secure(bucket: &Bucket, table: &Url, job_name: &str, version: u64) -> Result<()> {
    bucket.sync_folder(&table.join(DELTA_LOG_FOLDER)).await?;
    records(bucket, table).add(version, job_name, None).await
}

/// The same for a commit of an earlier run, which may also have stopped short of the symlink manifests.
async fn secure_found(opened: &Opened<'_>, job_name: &str, version: u64) -> Result<()> {
    let (bucket, table) = (opened.bucket, &opened.write.table);
    if opened.read(|_, log| log.map_or(Ok(false), Log::has_symlinks)).await? {
        symlinks::update(bucket, table).await?;
    }
    secure(bucket, table, job_name, version).await
}

/// A refresh that changes nothing reports the commit of the last one, whose writer may have stopped short.
async fn secure_last_refresh(opened: &Opened<'_>, job: JobId) -> Result<()> {
    let write = opened.write;
    let commit =
        opened.read(move |_, log| log.expect("it was refreshed").commit_where(|it| it.job == job));
    match commit.await?.filter(|_| !write.is_dry_run) {
        Some((job_name, version)) => secure_found(opened, &job_name, version).await,
        None => Ok(()),
    }
}

/// The commit of a job with the same name. It fails if that job had other arguments or inputs.
async fn earlier_run(opened: &Opened<'_>) -> Result<Option<Commit>> {
    let write = opened.write;
    let commit = opened.read(|write, log| {
        let Some(log) = log else { return Ok(None) };
        let receipt = log.receipt_of_any_try(&write.job_name, write.task.as_deref())?;
        receipt.map(|it| it.repeated_by(write, &log.identities(&write.table))).transpose()
    });
    let commit = commit.await?;
    if let Some(commit) = commit.filter(|_| !write.is_dry_run) {
        secure_found(opened, &write.job_name, commit.version).await?;
    }
    Ok(commit)
}

/// Checks the history of a table that exists. Returns the jobs of release 0.1 for this job's commit to
/// record, and the warnings of lost commits.
async fn look_back(opened: &Opened<'_>, latest: u64) -> Result<(Vec<OldJob>, Vec<String>)> {
    let Opened { bucket, write, .. } = *opened;
    let recent = (latest + 1).saturating_sub(RECENT_VERSIONS);
    let mut first = if can_be_overwritten(&write.table) { recent } else { latest + 1 };
    if !write.is_name_generated {
        let surveyed = opened.read(|_, log| log.expect("it has a version").surveyed_versions());
        first = first.min(surveyed.await?);
    }
    let (mut survey, losses) = survey(opened, [first, recent], latest).await?;
    let old_jobs = std::mem::take(&mut survey.old_jobs);
    let old_jobs = match write.is_name_generated {
        true => Vec::new(),
        false => unrecorded_jobs_of_0_1(opened, old_jobs).await?,
    };
    if write.mode == WriteMode::Create {
        return Err(Failure::TableExists(write.table.to_string()).into());
    }
    refuse_if_unsafe(bucket, write, &survey, &losses).await?;
    Ok((old_jobs, losses))
}

/// Returns a [`Survey`] of these `versions`, and a warning for each reported commit that the table has lost.
async fn survey(
    opened: &Opened<'_>,
    versions: [u64; 2],
    latest: u64,
) -> Result<(Survey, Vec<String>)> {
    let Opened { bucket, write, .. } = *opened;
    let records = records(bucket, &write.table);
    let mut recorded = records.versions().await?;
    // Another job may have committed since the log was listed.
    recorded.retain(|&it| it <= latest);
    let mut survey = Survey::of(bucket, &write.table, versions, &recorded).await?;
    let (in_doubt, mut lost) = (std::mem::take(&mut survey.in_doubt), Vec::new());
    if !in_doubt.is_empty() {
        let find = |_: &_, log: Option<&Log>| log.expect("it has a version").unreceipted(in_doubt);
        lost = opened.read(find).await?;
    }
    Ok((survey, records.review(write, &recorded, &lost).await?))
}

async fn refuse_if_unsafe(
    bucket: &Bucket,
    write: &TableWrite,
    survey: &Survey,
    losses: &[String],
) -> Result<()> {
    let remedy = "give the bucket a policy that demands If-None-Match on `_delta_log/*.json`";
    let danger = survey.danger(bucket, write).await?;
    danger.map_or(Ok(()), |danger| Err(refuse_rival(write, &danger, remedy, losses)))
}

/// Release 0.1 wrote a job's name only in the first line of its entry, which a clean-up removes. So the
/// names that are still there are returned, for this job's commit to record where they last.
///
/// It fails if this job has such a name. 0.1 did not write a job's arguments, so a repeat cannot be told
/// from another job, and both are refused.
async fn unrecorded_jobs_of_0_1(opened: &Opened<'_>, mut jobs: Vec<OldJob>) -> Result<Vec<OldJob>> {
    let recorded = opened.read(|_, log| log.expect("it has a version").old_jobs());
    let (recorded, job) = (recorded.await?, opened.write.job_name.clone());
    if recorded.contains(&job) || jobs.iter().any(|it| it.name == job) {
        return Err(Failure::JobForgotten { job, state: ForgottenState::Committed }.into());
    }
    jobs.retain(|it| !recorded.contains(&it.name));
    jobs.sort_unstable_by_key(|it| it.version);
    let mut seen = HashSet::new();
    jobs.retain(|it| seen.len() < OLD_JOBS_MAX && seen.insert(it.name.clone()));
    Ok(jobs)
}

fn next(latest: Option<u64>) -> u64 {
    latest.map_or(0, |version| version + 1)
}

fn conflict(write: &TableWrite, version: u64, reason: &str) -> Fault {
    Failure::CommitConflict { table: write.table.clone(), version, reason: reason.into() }.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_base_in_the_log_keeps_its_shape() {
        let digests = [lazyjoin_shapes::digest::<Base>(), lazyjoin_shapes::digest::<OldJob>()];
        assert_eq!(
            digests,
            [3078559068, 1043730815],
            "unless only a name has changed, a job that was running at an upgrade would misread these"
        );
    }
}
