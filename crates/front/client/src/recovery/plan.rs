//! Decides which tables a recovery restores, and builds its report. It does no I/O.
//!
//! A table version is restored if it has a manifest, which only a committed job has, and no node
//! has a record that it was dropped or replaced. [`naming`](super::naming) says which of those get their
//! names. The others are renamed and not discarded, because only a record of a drop may take a table away.
//!
//! Earlier releases could store both a manifest and a record for an entry that the log then lost. So their
//! records count only where the disks agree, and never against a version that the catalog has followed
//! since its commit.
//!
//! While the operator has yet to give up a changed or unseen disk, or to settle a name, the plan has no steps.
//!
//! A job that committed again after its log had gone back has two manifests. Either names a whole result,
//! so only their files decide between them, and a later recovery that sees more workers can decide anew.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_manifest::{Manifest, default_site};
use lazyjoin_model::{
    Address, ClusterId, CommitOrder, Fact, Failure, JobId, Location, RecoveryState, TableFile,
    WorkerId, fallback_name, is_fallback_name,
};
use lazyjoin_protocol::packed::PackedText;
use lazyjoin_protocol::recovery::{RecoveryStatus, RecoveryStep, Restoration};

use super::endings::Verdict;
use super::inventory::{Inventory, StoredFile};
use super::naming::{Choices, Claimant, Naming, Title};
use super::steps::Changes;

#[derive(Debug)]
pub struct RecoveryReport {
    pub cluster: ClusterId,
    pub workers_seen: usize,
    /// The workers that could not be looked at, and why.
    pub absent: BTreeMap<Address, String>,
    /// The workers that run on a blank disk, or on one of this other cluster, and were not accepted.
    pub changed_disks: BTreeMap<Address, Option<ClusterId>>,
    /// The absent workers that may know of later versions and drops, and whose disks were not given up.
    pub unseen_disks: BTreeSet<Address>,
    /// The names on which the disks disagree, each with its claimants, latest first.
    pub disputes: BTreeMap<String, Vec<Claimant>>,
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
    /// The versions none of whose manifests can be read or restored, with the reasons.
    pub unreadable: BTreeMap<JobId, Vec<String>>,
    /// Jobs whose files belong to no table, each with the bytes of all its copies.
    pub orphans: BTreeMap<JobId, u64>,
}

#[derive(Debug)]
pub struct RecoveredTable {
    pub name: String,
    /// The table's original name, if it does not get that name.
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
    /// Whether nothing is recovered until the operator has chosen.
    pub fn needs_choice(&self) -> bool {
        !(self.changed_disks.is_empty() && self.unseen_disks.is_empty() && self.disputes.is_empty())
    }

    /// Whether every worker that there may be was looked at, and no choice is open.
    pub fn is_conclusive(&self) -> bool {
        self.absent.is_empty() && self.knows_roster && !self.needs_choice()
    }

    /// Notes that the leader has not taken this version.
    pub(super) fn note_refusal(&mut self, version: JobId, reason: String) {
        for table in self.tables.extract_if(.., |it| it.version == version) {
            self.unreadable.insert(version, vec![format!("`{}`: {reason}", table.name)]);
        }
    }

    /// Takes the names from the catalog, since a job may have taken one after the plan was made.
    pub(super) fn note_names(&mut self, status: &RecoveryStatus) {
        for table in &mut self.tables {
            if status.renamed.contains(&table.version)
                && !is_fallback_name(&table.name, table.version)
            {
                let name = fallback_name(&table.name, table.version);
                table.renamed_from = Some(std::mem::replace(&mut table.name, name));
            }
        }
    }

    /// The orphans of which no worker can have a manifest that went unread.
    pub fn discardable(&self) -> impl Iterator<Item = JobId> {
        let jobs = self.orphans.keys().copied();
        jobs.filter(|job| self.is_conclusive() && !self.unreadable.contains_key(job))
    }
}

/// Returns the steps for the leader to log, in order, and the report for the user.
pub fn plan(
    status: &RecoveryStatus,
    inventory: &Inventory,
    choices: &Choices,
) -> Result<(Vec<RecoveryStep>, RecoveryReport), Failure> {
    let is_catalog_stale = status.state == RecoveryState::Required;
    let catalogued = BTreeMap::from_iter(status.tables.iter().map(|(name, job)| (*job, name)));
    let (recorded_drops, doubted) = (inventory.dropped(status), inventory.doubted(status));
    let stays = |job: &JobId| !recorded_drops.contains(job);
    let unchecked = status.tables.iter().filter(|(_, job)| !inventory.manifests.contains_key(job));
    let unchecked = Vec::from_iter(unchecked.filter(|(_, job)| stays(job)));
    let mut manifests = inventory.live_manifests(status);
    manifests.sort_by_key(|it| std::cmp::Reverse(apparent_order(it)));

    // A name that a recovery has taken never comes back, so the manifest may know better than a backup.
    let last_name = |it: &Manifest| match catalogued.get(&it.table.job) {
        Some(&name) if !is_catalog_stale || is_fallback_name(name, it.table.job) => name.clone(),
        _ => it.name.clone().expect("a manifest without a name is only a record of a drop"),
    };
    let with_manifests = manifests.iter().map(|&it| (last_name(it), it.table.job, Some(it)));
    let without = unchecked.iter().map(|(name, job)| (name.clone(), *job, None));
    let versions = Vec::from_iter(with_manifests.chain(without));
    let Naming { winners, disputes } =
        Naming::decide(claims(&versions, &doubted, status, inventory), choices)?;
    let new_name = |name: &str, job| match winners.contains(&job) || is_fallback_name(name, job) {
        true => name.to_owned(),
        false => fallback_name(name, job),
    };

    let awaited = inventory.awaited(status);
    let holders = BTreeMap::from_iter(status.tables.iter().map(|(name, job)| (name, *job)));
    let (mut restores, mut tables) = (Vec::new(), Vec::new());
    for (last, version, manifest) in &versions {
        let (version, Some(manifest)) = (*version, manifest) else { continue };
        let (name, is_catalogued) = (new_name(last, version), catalogued.contains_key(&version));
        let renamed_from = (name != *last).then(|| last.clone());
        let restored = Manifest { name: Some(name), ..with_present_holders(manifest, inventory) };
        let table = describe(&restored, renamed_from, inventory);
        let has_rivals = inventory.has_rivals(version);
        let is_wanted = match has_rivals {
            // A manifest that is restored overwrites copies of the other, whose files may only be away.
            // But a backup must not go on crediting workers with files that they have deleted.
            true => {
                table.files_missing == 0
                    || awaited.is_empty()
                    || (is_catalog_stale && is_catalogued)
            }
            false => is_catalog_stale || !is_catalogued,
        };
        if is_wanted {
            let holder = holders.get(&table.name).filter(|_| !is_catalog_stale);
            let displaces = holder.copied().filter(|&it| it != version);
            let manifest = PackedText::new(restored.encode());
            restores.push(Restoration { version, manifest, has_rivals, displaces });
        }
        tables.push(table);
    }
    tables.sort_by(|a, b| a.name.cmp(&b.name));
    let displaced = |(name, job): &&(String, JobId)| new_name(name, *job);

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
    let sources = manifests.iter().flat_map(|it| inventory.other_names(it).into_values());
    sources.for_each(|job| _ = orphans.remove(&job));
    let absent = inventory.absent.iter().filter(|(worker, _)| awaited.contains(worker));
    let lost = unchecked.iter().filter(|(_, job)| inventory.lacks_catalogued_file(*job));
    let mut changed_disks = inventory.changed_disks(status);
    changed_disks.retain(|worker, _| !choices.lost_disks.contains(worker));
    let report = RecoveryReport {
        changed_disks,
        unseen_disks: &inventory.unseen_disks(status) - &choices.lost_disks,
        disputes,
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
    if report.needs_choice() {
        return Ok((Vec::new(), report));
    }

    let mut changes = Changes {
        withdrawn: dropped.into_keys().collect(),
        renamed: inventory.renamed(status),
        restores,
        ..Changes::default()
    };
    changes.withdrawn.extend(inventory.dropped_by_manifest.intersection(&recorded_drops));
    changes.renamed.retain(stays);
    for &(_, job, manifest) in &versions {
        changes.renamed.extend((!winners.contains(&job)).then_some(job));
        // The endings of this cluster say nothing of another's commit, whose manifest will be this one's.
        let is_foreign = manifest.and_then(|it| it.cluster).is_some_and(|it| it != status.cluster);
        changes.facts.extend((is_foreign || doubted.contains(&job)).then_some(Fact::Kept(job)));
    }
    let holds = |it: &Fact| match it {
        Fact::Renamed(_) => false,
        Fact::Kept(job) | Fact::Inherited(job) => stays(job),
        _ => true,
    };
    changes.facts.extend(inventory.other_facts.iter().copied().filter(holds));
    changes.facts.extend(inventory.disproved().map(Fact::Disproved));
    // The catalog hands these on to new disks. A worker that is away may still have their manifests.
    let was_lost = |job: &JobId| status.state != RecoveryState::NotNeeded && is_unaccounted(job);
    changes.lost_drops = recorded_drops.iter().copied().filter(was_lost).collect();
    Ok((changes.into_steps(status, inventory, report.is_conclusive()), report))
}

/// Orders the claimants of a name for the operator. It decides nothing.
///
/// A migration puts the tables of release 0.1, whose requests have no token, into epoch 1. That release's
/// own manifests are of epoch 0, and one that the migrated catalog did not know is of a later commit.
fn apparent_order(&Manifest { order, ref request, .. }: &Manifest) -> CommitOrder {
    let is_migrated = order.epoch == 1 && request.as_ref().is_none_or(|it| it.token.is_none());
    if is_migrated { CommitOrder { epoch: 0, ..order } } else { order }
}

/// The claimants of each name, among versions that are given with their last names and their manifests.
fn claims(
    versions: &[(String, JobId, Option<&Manifest>)],
    doubted: &BTreeSet<JobId>,
    status: &RecoveryStatus,
    inventory: &Inventory,
) -> BTreeMap<String, Vec<Claimant>> {
    let standing = BTreeSet::from_iter(&status.standing);
    let outlived = inventory.judged(status).filter(|it| it.1 == Verdict::Outlived).map(|it| it.0);
    let nameless = BTreeSet::from_iter(outlived.chain(inventory.renamed(status)));
    let mut claims = BTreeMap::<_, Vec<_>>::new();
    for &(ref name, version, manifest) in versions {
        if is_fallback_name(name, version) || nameless.contains(&version) {
            continue;
        }
        let title = match manifest.and_then(|it| it.cluster) {
            _ if standing.contains(&version) => Title::Standing,
            Some(cluster) if cluster != status.cluster => Title::OtherCluster,
            _ => Title::OnDisks,
        };
        claims.entry(name.clone()).or_default().push(Claimant {
            version,
            rows: manifest.map(|it| it.table.rows()),
            job: manifest.and_then(|it| Some(it.request.as_ref()?.name.clone())),
            may_be_dropped: doubted.contains(&version),
            title,
        });
    }
    claims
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
    let other_names = inventory.other_names(manifest);
    let files_with = |copies: usize| {
        let strays = |file: &TableFile| {
            usize::from(manifest.stored_name(file).is_some_and(|it| other_names.contains_key(&it)))
        };
        let managed = |file: &TableFile| {
            let name = manifest.replicated_folder.as_ref().and(manifest.stored_name(file));
            name.map_or(0, |name| inventory.holders_of(name, &file.stats).len())
        };
        let has = |file: &&TableFile| {
            file.holders.iter().filter(is_present).count() + managed(file) + strays(file) == copies
        };
        table.needed_files().filter(has).count() as u64
    };
    let (stored_in, files_short, files_missing) = match table.files.first().map(|it| &it.location) {
        Some(Location::Store(_)) | None => (StoredIn::Store, files_with(1), files_with(0)),
        Some(_) if manifest.replicated_folder.is_some() => {
            (StoredIn::Input, files_with(1), files_with(0))
        }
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
