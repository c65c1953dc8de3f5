//! The leader's part in `lazyjoin recover`, which is to log what that command has found.
//!
//! While the catalog needs recovery, the leader only holds sessions and answers the steps of that
//! command. It serves no other client, repairs nothing and deletes nothing.

use std::collections::BTreeSet;

use lazyjoin_catalog::{
    Catalog, Job, Past, RecoveryCommand, Replicas, TableCommand, Version, is_recoverable,
};
use lazyjoin_manifest::Manifest;
use lazyjoin_model::{
    Fact, Failure, InputHistory, JobId, Outcome, Table, Timestamp, WorkerId, fallback_name,
    is_fallback_name,
};
use lazyjoin_protocol::client::{Refusal, Reply, Response};
use lazyjoin_protocol::recovery::{RecoveryStatus, RecoveryStep, Restoration};
use lazyjoin_protocol::session::Order;
use lazyjoin_protocol::sizes::MANIFEST_BYTES_MAX;

use crate::cluster::announcements::revocations;
use crate::cluster::log::Log;
use crate::cluster::outbox::Outbox;
use crate::cluster::views::{Decider, Observer};
use crate::jobs::attach::set_history;
use crate::tables::keepers::Keepers;
use crate::tables::maintenance::Maintenance;
use crate::workers::sessions::Sessions;

/// This leaves half of the records of their kind to the choices of recoveries, which ask about any other old table.
const INHERITED_MAX: usize = 10_000;

/// A worker has witnessed a later state than the quorum's `epoch` was founded on, so the
/// coordinators' disks were old. Returns whether that is news.
pub fn note_stale_founding(epoch: u64, log: &mut Log) -> bool {
    let is_news = log.catalog().recovery().disproved().all(|it| it != epoch);
    if is_news {
        tracing::error!("the coordinators began on old disks; run `lazyjoin recover`");
        // The present epoch may have had a recovery already, and each needs a number of its own.
        let recovery = log.catalog().epoch().max(log.catalog().recovery().epoch() + 1);
        log.must_apply(RecoveryCommand::RequireRecovery { epoch: recovery });
        log.must_apply(RecoveryCommand::Recall(vec![Fact::Disproved(epoch)]));
    }
    is_news
}

/// The drops of earlier releases have left no lasting record, so the workers record which of their tables are left.
pub fn note_inherited(log: &mut Log) {
    let catalog = log.catalog();
    let old = catalog.tables().all_named().filter(|(name, version)| {
        is_recoverable(name) && version.lineage.is_none() && catalog.vouches_for(version)
    });
    let facts = Vec::from_iter(old.take(INHERITED_MAX).map(|it| Fact::Inherited(it.1.table.job)));
    if !facts.is_empty() {
        log.must_apply(RecoveryCommand::Recall(facts));
    }
}

/// A lease on a replaced version ends with a drop of its table. A backup cannot tell whether there was one, and a
/// later recovery may have just learnt of it.
fn end_doubtful_leases(is_from_backup: bool, log: &mut Log) {
    let tables = log.catalog().tables();
    let is_doubtful = |version: &&Version| match tables.named(&version.name) {
        Some(present) => is_from_backup && present.table.job != version.table.job,
        None => true,
    };
    let leased = tables.leases().keys().filter_map(|&it| tables.version(it));
    for version in Vec::from_iter(leased.filter(is_doubtful).map(|it| it.table.job)) {
        log.must_apply(TableCommand::EndLease(version));
    }
}

pub fn take_step(
    step: RecoveryStep,
    sessions: &mut Sessions,
    maintenance: &mut Maintenance,
    keepers: &Keepers,
    cluster: &mut Decider,
) -> Reply {
    match step {
        RecoveryStep::Status | RecoveryStep::FormQuorum => {
            return status(keepers, cluster.observer());
        }
        RecoveryStep::Files(version) => {
            let table = cluster.catalog().tables().table(version);
            let files = table.into_iter().flat_map(Table::needed_files);
            let stored = files.filter_map(|it| Some((it.location.segment()?, it.stats)));
            return Ok(Response::StoredFiles(stored.collect()));
        }
        RecoveryStep::Recall(facts) => {
            cluster.log.must_apply(RecoveryCommand::Recall(facts));
            cluster.outbox.broadcast(revocations(cluster.log.catalog()));
        }
        RecoveryStep::SetAside { versions, known } => set_aside(versions, &known, cluster.log)?,
        RecoveryStep::Prepare { workers, dropped } => {
            for (address, site) in workers {
                sessions.enrol_absent(address, site, cluster.log);
            }
            cluster.log.must_apply(RecoveryCommand::Withdraw(dropped));
        }
        RecoveryStep::Restore(it) => restore(it, maintenance, cluster)?,
        RecoveryStep::Discard(job) => {
            tracing::info!(%job, "the operator has discarded files that belong to no table");
            cluster.log.must_apply(TableCommand::Discard(job));
        }
        RecoveryStep::Finish { is_complete } => {
            tracing::info!(is_complete, "the catalog has been recovered");
            end_doubtful_leases(cluster.catalog().needs_recovery(), cluster.log);
            cluster.log.must_apply(RecoveryCommand::Recovered { is_complete });
            maintenance.search_stores(cluster.outbox);
            sessions.note_recovery(cluster.catalog());
        }
    }
    Ok(Response::RecoveryStepTaken)
}

fn status(keepers: &Keepers, cluster: Observer) -> Reply {
    let catalog = cluster.catalog();
    if !catalog.needs_recovery() && (cluster.is_awaiting_workers() || Keepers::is_listing(cluster))
    {
        return Err(Refusal::NotReady("the workers have yet to list their manifests".into()));
    }
    let (roster, outbox) = (catalog.roster(), cluster.outbox);
    let recorders = roster.recorders();
    let is_of_use = |id| recorders.contains(&id) && outbox.is_in_session(id);
    let workers = roster.iter().filter(|(id, it)| !it.site.is_ephemeral() || is_of_use(*id));
    let workers = workers.map(|(id, it)| (it.address.clone(), outbox.is_in_session(id)));
    let tables = catalog.tables().all_named();
    let standing = catalog.tables().all_named().map(|it| it.1).filter(|it| catalog.vouches_for(it));
    Ok(Response::RecoveryStatus(RecoveryStatus {
        cluster: cluster.settings.cluster,
        has_leader: true,
        state: catalog.recovery().state(),
        disproved: catalog.recovery().disproved().collect(),
        workers: workers.collect(),
        tables: tables.map(|(name, version)| (name.into(), version.table.job)).collect(),
        settled: catalog.known_versions().collect(),
        standing: standing.map(|version| version.table.job).collect(),
        renamed: catalog.recovery().renamed().collect(),
        unknown_tables: keepers.unknown_tables(cluster),
        may_mend: catalog.tables().all_named().any(|(_, version)| catalog.may_be_mended(version)),
    }))
}

/// Two commands that answer one question differently would each take the name from the other's version.
fn set_aside(
    versions: BTreeSet<JobId>,
    known: &BTreeSet<JobId>,
    log: &mut Log,
) -> Result<(), Failure> {
    let since = &BTreeSet::from_iter(log.catalog().recovery().renamed()) - known;
    // A copy of this step finds its own rulings.
    if !since.is_empty() && since != &versions - known {
        let reason = "another `lazyjoin recover` has made other choices meanwhile; run this again without any";
        return Err(Failure::CannotRecover(reason.into()));
    }
    if !versions.is_empty() {
        log.must_apply(RecoveryCommand::Recall(versions.into_iter().map(Fact::Renamed).collect()));
    }
    Ok(())
}

/// A catalog that needs recovery may have failed a job whose confirmed commit it had forgotten.
fn failed_jobs(catalog: &Catalog) -> impl Iterator<Item = JobId> {
    let ended = catalog.jobs().all_ended().filter(|_| !catalog.needs_recovery());
    ended.filter(|it| matches!(it.outcome, Outcome::Failed { .. })).map(|it| it.job.id)
}

/// Publishes a table again. The worker ids in its manifest are those of an older roster, so holders
/// are matched by address.
fn restore(
    Restoration { manifest, has_rivals, displaces, .. }: Restoration,
    maintenance: &mut Maintenance,
    cluster: &mut Decider,
) -> Result<(), Failure> {
    let log = &mut *cluster.log;
    let past = if has_rivals { Past::CarriedOver } else { Past::Known };
    let text = manifest.unpack(MANIFEST_BYTES_MAX);
    let text = text.ok_or_else(|| Failure::CannotRecover("the manifest is too long".into()))?;
    let manifest = Manifest::decode(&text, Timestamp::default());
    drop(text);
    let Manifest {
        name,
        order,
        mut table,
        workers,
        redundancy,
        request,
        input_digests,
        record,
        replicated_folder,
        landmarks,
        lineage,
        write_marks,
        kept_until,
        revision,
        ..
    } = manifest.map_err(|it| Failure::CannotRecover(it.to_string()))?;
    let name = name.ok_or_else(|| Failure::CannotRecover("a table has no name".into()))?;
    let catalog = log.catalog();
    let lacks_files = catalog.tables().version(table.job).is_some_and(Version::lacks_files);
    if has_rivals && lacks_files && catalog.jobs().is_reading(table.job) {
        let reason =
            format!("a join is waiting for files of `{name}`; cancel it, and run this again");
        return Err(Failure::CannotRecover(reason));
    }
    // The command chose the name some time ago, and a cluster that works may have committed to it since.
    let holder = catalog.tables().named(&name).map(|it| it.table.job);
    let is_ruled_out = catalog.recovery().renamed().any(|it| it == table.job);
    let is_taken = (holder.is_some_and(|it| it != table.job && Some(it) != displaces)
        || is_ruled_out && !is_fallback_name(&name, table.job))
        && catalog.known_versions().all(|it| it != table.job);
    if is_taken {
        log.must_apply(RecoveryCommand::Recall(vec![Fact::Renamed(table.job)]));
    }
    let name = if is_taken { fallback_name(&name, table.job) } else { name };
    let roster = log.catalog().roster();
    let ids = Vec::from_iter(workers.iter().map(|it| roster.find(&it.as_ref()?.0)));
    let present_id = |holder: &WorkerId| *ids.get(holder.0 as usize)?;
    for file in table.all_files_mut() {
        // A replicated file may have lived on only with an owner that has retired. So the others own it again
        // only once they are found to have it.
        if replicated_folder.is_some() && file.holders.iter().any(|it| present_id(it).is_none()) {
            file.holders.clear();
        }
        file.holders = file.holders.iter().filter_map(present_id).collect();
    }
    table.sort();
    let is_stored = table.all_files().any(|file| file.location.segment().is_some());
    let redundancy = redundancy.map_or_else(|| roster.redundancy(None), Ok)?;
    if !is_stored {
        remember_inputs(&table, log);
    }
    tracing::info!(name, job = %table.job, "restoring a table from its manifest");
    // A failed job whose result does not get its name has published nothing, and stays failed.
    let has_name = !is_fallback_name(&name, table.job);
    let request =
        request.filter(|_| has_name || failed_jobs(log.catalog()).all(|it| it != table.job));
    let job = request.map(|it| Job::new(table.job, it, redundancy, input_digests));
    let job = job.map(|it| Box::new(Job { past, ..it }));
    // Its managed copies count once their workers have listed them.
    let mut replicas =
        replicated_folder.map(|it| Replicas::new(it, redundancy, &table)).transpose()?;
    if let Some(replicas) = &mut replicas {
        let present = |(owner, own)| Some((present_id(&owner)?, own));
        replicas.landmarks = landmarks.into_iter().filter_map(present).collect();
        (replicas.is_restored, replicas.kept_until, replicas.revision) =
            (true, kept_until, revision);
        for (at, owner, mark) in write_marks {
            if let (Some(file), Some(owner)) = (table.files.get(at as usize), present_id(&owner)) {
                replicas.of_mut(file).write_marks.push((owner, mark));
            }
        }
        maintenance.search_stores(cluster.outbox);
    }
    let redundancy = is_stored.then_some(redundancy);
    let version = Box::new(Version {
        name,
        order,
        table,
        redundancy,
        record,
        recipe: None,
        replicas,
        lineage,
    });
    let (id, own) = (version.table.job, job.clone());
    let restored = log.apply(RecoveryCommand::Restore { version, job });
    restored.map_err(|denial| Failure::CannotRecover(denial.to_string()))?;
    let catalog = log.catalog();
    // A backup may know another run of the job's name, which has ended without a commit.
    let is_misreported = |job: &Job| {
        catalog.tables().name_of(id) == Some(&job.request.into)
            && catalog.jobs().awaits_recognition(&job.request.name)
    };
    let misreported = own.filter(|it| is_misreported(it));
    let displaced =
        displaces.filter(|&it| holder == Some(it) && catalog.tables().name_of(id).is_some());
    misreported.into_iter().for_each(|job| log.must_apply(RecoveryCommand::Recognize(job)));
    if let Some(displaced) = displaced.filter(|_| !is_taken) {
        log.must_apply(RecoveryCommand::Recall(vec![Fact::Renamed(displaced)]));
    }
    Ok(())
}

/// Takes a worker's word on what its `--input` has been, if the catalog may have lost that. Otherwise
/// the catalog knows better, since only it hears of `--accept-input`. The worker is told what it has forgotten.
pub fn recall_input(
    worker: WorkerId,
    history: InputHistory,
    sessions: &Sessions,
    log: &mut Log,
    outbox: &mut Outbox,
) {
    let merged = log.catalog().inputs().history(worker).merged(history.clone());
    if merged != history {
        outbox.order(worker, Order::InputHistory(merged.clone()));
    }
    let catalog = log.catalog();
    let is_unknown = catalog.recovery().epoch() > 0 && !catalog.inputs().has_history(worker);
    if catalog.needs_recovery() || is_unknown || sessions.is_first_since_recovery(worker, catalog) {
        set_history(worker, merged, log);
    }
}

/// Records that the holders of an attached table have had files under `--input`, so that a later
/// attach can still tell a disk that is not mounted from a worker that never had any.
fn remember_inputs(table: &Table, log: &mut Log) {
    for &holder in BTreeSet::from_iter(table.files.iter().flat_map(|file| &file.holders)) {
        let history = log.catalog().inputs().history(holder).including_files();
        set_history(holder, history, log);
    }
}
