//! Decides which tables a recovery restores, and builds its report. It does no I/O.
//!
//! A table version is restored if it has a manifest, which only a committed job has, and no node
//! has a record that it was dropped or replaced. If several such versions have the same name, the
//! latest keeps the name and the others are renamed. They are not discarded, because only a record
//! of a drop may take a table away.
//!
//! Earlier releases could store both for an entry that the log then lost. So the catalog
//! overrules them about the versions that it has followed since their commits.
//!
//! A job that committed again after its log had gone back has two manifests. Either names a whole result,
//! so only their files decide between them, and a later recovery that sees more workers can decide anew.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_manifest::{Manifest, default_site};
use lazyjoin_model::{
    Address, ClusterId, JobId, Location, RecoveryState, TableFile, WorkerId, fallback_name,
};
use lazyjoin_protocol::recovery::{RecoveryStatus, RecoveryStep};

use super::inventory::{Inventory, StoredFile};

const FACTS_PER_STEP: usize = 4096;
/// The workers that witness a step write a record of each.
const DROPS_PER_STEP: usize = 512;

#[derive(Debug)]
pub struct RecoveryReport {
    pub cluster: ClusterId,
    pub workers_seen: usize,
    /// The workers that could not be looked at, and why.
    pub absent: BTreeMap<Address, String>,
    /// False if no manifest was found, so that there may be workers that nobody knows of.
    pub knows_roster: bool,
    /// Sorted by name.
    pub tables: Vec<RecoveredTable>,
    /// The tables that stay as the coordinators have them, since no manifest of theirs was found.
    pub unchecked: Vec<String>,
    /// Those of them with a file of which no sound copy was found.
    pub lost: Vec<String>,
    /// The versions that were left out because they had been dropped or replaced, with their names.
    pub dropped: BTreeMap<JobId, String>,
    /// The versions none of whose manifests can be read, with the reasons.
    pub unreadable: BTreeMap<JobId, Vec<String>>,
    /// Jobs whose files belong to no table, each with the bytes of all its copies.
    pub orphans: BTreeMap<JobId, u64>,
}

#[derive(Debug)]
pub struct RecoveredTable {
    pub name: String,
    /// The table's original name, if a later version has taken that name.
    pub renamed_from: Option<String>,
    pub version: JobId,
    /// The `--job-id` to which a retry attaches, if that is known.
    pub job: Option<String>,
    pub stored_in: StoredIn,
    pub rows: u64,
    pub bytes: u64,
    pub files: u64,
    /// Stored files that have only one good copy.
    pub files_short: u64,
    /// Files that have no good copy on the workers that answered.
    pub files_missing: u64,
}

/// Where a table's files lie: in the workers' stores, under their `--input`, or in object storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum StoredIn {
    Store,
    Input,
    #[strum(serialize = "object_storage")]
    ObjectStorage,
}

impl RecoveryReport {
    /// Whether every worker that there may be was looked at.
    pub fn is_conclusive(&self) -> bool {
        self.absent.is_empty() && self.knows_roster
    }

    /// The orphans of which no worker can have a manifest that went unread.
    pub fn discardable(&self) -> impl Iterator<Item = JobId> {
        let jobs = self.orphans.keys().copied();
        jobs.filter(|job| self.is_conclusive() && !self.unreadable.contains_key(job))
    }
}

/// Returns the steps for the leader to log, in order, and the report for the user.
pub(super) fn plan(
    status: &RecoveryStatus,
    inventory: &Inventory,
) -> (Vec<RecoveryStep>, RecoveryReport) {
    let is_catalog_stale = status.state == RecoveryState::Required;
    let catalogued = BTreeMap::from_iter(status.tables.iter().map(|(name, job)| (*job, name)));
    let mut latest_first = inventory.live_manifests(status);
    let original_name = |it: &Manifest| match catalogued.get(&it.table.job) {
        Some(&name) if !is_catalog_stale => name.clone(),
        _ => it.name.clone().expect("a manifest without a name counts as dropped"),
    };
    let recorded_drops = inventory.dropped(status);
    let stays = |job: &JobId| !recorded_drops.contains(job);
    let unchecked = status.tables.iter().filter(|(_, job)| !inventory.manifests.contains_key(job));
    let unchecked = Vec::from_iter(unchecked.filter(|(_, job)| stays(job)));

    // A table that is in the catalog but has no manifest is of unknown age. If the catalog is from
    // a backup, the table counts as older than any manifest of the same name. Otherwise it counts
    // as newer, and keeps its name.
    let mut taken =
        BTreeSet::from_iter(unchecked.iter().filter(|_| !is_catalog_stale).map(|it| it.0.clone()));
    let awaited = inventory.awaited(status);
    let (mut restores, mut tables) = (Vec::new(), Vec::new());
    let standing = BTreeSet::from_iter(&status.standing);
    latest_first.sort_by_key(|it| {
        let (job, (is_ours, order)) = (it.table.job, it.rank_in(status.cluster));
        let order = order.among_versions(it.request.as_ref());
        std::cmp::Reverse((standing.contains(&job), is_ours, order, job))
    });
    for manifest in latest_first {
        let (first, version) = (original_name(manifest), manifest.table.job);
        let is_catalogued = catalogued.contains_key(&version);
        let is_first = taken.insert(first.clone());
        let name = if is_first { first.clone() } else { fallback_name(&first, version) };
        let restored = Manifest { name: Some(name), ..with_present_holders(manifest, inventory) };
        let table = describe(&restored, (!is_first).then_some(first), inventory);
        if inventory.has_rivals(version) {
            // A manifest that is restored overwrites copies of the other, whose files may only be away.
            // But a backup must not go on crediting workers with files that they have deleted.
            let is_decided = table.files_missing == 0 || awaited.is_empty();
            if is_decided || (is_catalog_stale && is_catalogued) {
                restores.push(RecoveryStep::RestoreOneOfSeveral(restored.encode()));
            }
        } else if is_catalog_stale || !is_catalogued {
            restores.push(RecoveryStep::Restore(restored.encode()));
        }
        tables.push(table);
    }
    tables.sort_by(|a, b| a.name.cmp(&b.name));
    let displaced = |(name, job): &&(String, JobId)| match is_catalog_stale && taken.contains(name)
    {
        true => fallback_name(name, *job),
        false => name.clone(),
    };

    let manifested =
        inventory.manifests.iter().filter_map(|(job, it)| Some((*job, it.name.as_ref()?)));
    let mut dropped = BTreeMap::from_iter(manifested.chain(catalogued.clone()));
    dropped.retain(|job, _| !stays(job));
    let settled = BTreeSet::from_iter(&status.settled);
    let is_unaccounted = |job: &JobId| {
        !settled.contains(job)
            && !catalogued.contains_key(job)
            && !inventory.manifests.contains_key(job)
    };
    let mut unreadable = inventory.unreadable.clone();
    unreadable.retain(|job, _| is_unaccounted(job) && stays(job));
    let mut orphans = BTreeMap::new();
    for (StoredFile { segment, bytes, .. }, holders) in &inventory.holders {
        if is_unaccounted(&segment.job) || !stays(&segment.job) {
            *orphans.entry(segment.job).or_default() += bytes * holders.len() as u64;
        }
    }
    let absent = inventory.absent.iter().filter(|(worker, _)| awaited.contains(worker));
    let lost = unchecked.iter().filter(|(_, job)| inventory.lacks_catalogued_file(*job));
    let report = RecoveryReport {
        cluster: status.cluster,
        workers_seen: inventory.present().count(),
        absent: absent.map(|(worker, reason)| (worker.clone(), reason.clone())).collect(),
        knows_roster: inventory.knows_roster(status),
        tables,
        unchecked: unchecked.iter().map(displaced).collect(),
        lost: lost.map(displaced).collect(),
        dropped: dropped.iter().map(|(&job, &name)| (job, name.clone())).collect(),
        unreadable,
        orphans,
    };

    let present = inventory.present().map(|worker| (worker.clone(), default_site(worker)));
    let prepare = RecoveryStep::Prepare {
        workers: inventory.workers_on_disks(status).chain(present).collect(),
        dropped: dropped.keys().chain(&inventory.dropped_by_manifest).copied().collect(),
    };
    let finish = RecoveryStep::Finish { is_complete: report.is_conclusive() };
    let facts = Vec::from_iter(inventory.other_facts.iter().copied());
    let recalls = facts.chunks(FACTS_PER_STEP).map(|it| RecoveryStep::Recall(it.to_vec()));
    // The catalog hands these on to new disks. A worker that is away may still have their manifests.
    let was_lost = |job: &JobId| status.state != RecoveryState::NotNeeded && is_unaccounted(job);
    let lost_drops = Vec::from_iter(recorded_drops.iter().copied().filter(was_lost));
    let relearn =
        |it: &[JobId]| RecoveryStep::Prepare { workers: Vec::new(), dropped: it.to_vec() };
    let relearned = lost_drops.chunks(DROPS_PER_STEP).map(relearn);
    (recalls.chain(relearned).chain([prepare]).chain(restores).chain([finish]).collect(), report)
}

/// Replaces the holders of each stored file by the workers on which it was found, because copies
/// may have moved since the manifest was written. An attached file keeps its holders, and is
/// checked when a join reads it.
fn with_present_holders(manifest: &Manifest, inventory: &Inventory) -> Manifest {
    let mut manifest = manifest.clone();
    let mut ids = BTreeMap::new();
    for file in manifest.table.all_files_mut() {
        let Some(segment) = file.location.segment() else { continue };
        let id = |holder| {
            *ids.entry(holder).or_insert_with_key(|&holder: &&Address| {
                manifest.workers.push(Some((holder.clone(), default_site(holder))));
                WorkerId(manifest.workers.len() as u32 - 1)
            })
        };
        file.holders = inventory.holders_of(segment, &file.stats).iter().map(id).collect();
    }
    manifest
}

fn describe(
    manifest: &Manifest,
    renamed_from: Option<String>,
    inventory: &Inventory,
) -> RecoveredTable {
    let Manifest { name, table, workers, request, .. } = manifest;
    let present = BTreeSet::from_iter(inventory.present());
    let is_present = |holder: &&WorkerId| {
        let worker = workers.get(holder.0 as usize).and_then(Option::as_ref);
        worker.is_some_and(|(address, _)| present.contains(address))
    };
    let files_with = |copies: usize| {
        let has = |file: &&TableFile| file.holders.iter().filter(is_present).count() == copies;
        table.needed_files().filter(has).count() as u64
    };
    let (stored_in, files_short, files_missing) = match table.files.first().map(|it| &it.location) {
        Some(Location::Store(_)) | None => (StoredIn::Store, files_with(1), files_with(0)),
        Some(Location::Input(_)) => (StoredIn::Input, 0, files_with(0)),
        Some(Location::Object(_)) => (StoredIn::ObjectStorage, 0, 0),
    };
    RecoveredTable {
        name: name.clone().unwrap_or_default(),
        renamed_from,
        version: table.job,
        job: request.as_ref().map(|request| request.name.clone()),
        stored_in,
        rows: table.rows(),
        bytes: table.bytes(),
        files: table.files.len() as u64,
        files_short,
        files_missing,
    }
}
