//! Writes a table's manifest, and chooses the workers that are to keep it.

use std::collections::BTreeSet;

use lazyjoin_catalog::{Catalog, Version};
use lazyjoin_manifest::{KEEPERS, Manifest};
use lazyjoin_model::{ClusterId, Direction, JobId, WorkerId};
use lazyjoin_protocol::packed::PackedText;
use lazyjoin_protocol::session::{ManifestPiece, Question};
use lazyjoin_scheduler::Fleet;

use super::outbox::{Outbox, Topic};

/// A worker holds one piece of a manifest at a time, so its memory does not depend on the table's files.
const PIECE_BYTES: usize = 2 << 20;
/// An attached table of more than about 150,000 files goes without a manifest, since it can be attached again,
/// unless it has managed copies.
const ATTACHED_MANIFEST_BYTES_MAX: usize = 32 << 20;
/// No file takes less of a manifest. A million of them take seconds to encode.
const FILE_BYTES_MIN: usize = 100;

/// Sends a version's manifest to enough workers besides the `keepers` that have it, and returns
/// all, or `None` if it is to have no manifest. The version's commit must be in the quorum's log.
pub(crate) fn ask_keepers(
    job: JobId,
    cluster: ClusterId,
    mut keepers: Vec<WorkerId>,
    failing: &BTreeSet<WorkerId>,
    catalog: &Catalog,
    fleet: &Fleet,
    outbox: &mut Outbox,
) -> Option<Vec<WorkerId>> {
    let version = catalog.tables().version(job)?;
    // A worker whose disk hangs would hold every one that it is sent in memory.
    let is_asked = |&worker: &WorkerId| outbox.is_asking(worker, |it| *it == Topic::Keep(job));
    let (roster, recorders) = (catalog.roster(), catalog.roster().recorders());
    let may_keep =
        |worker: &WorkerId| recorders.contains(worker) || !roster[*worker].site.is_ephemeral();
    let unasked =
        Vec::from_iter(fleet.live().filter(|worker| may_keep(worker) && !is_asked(worker)));
    if unasked.is_empty() {
        return Some(keepers);
    }
    let is_too_large = |bytes| version.rule().is_none() && bytes > ATTACHED_MANIFEST_BYTES_MAX;
    if is_too_large(version.table.files.len() * FILE_BYTES_MIN) {
        return None;
    }
    let manifest = manifest_of(&catalog.tables().as_recorded(version), cluster, catalog).encode();
    if is_too_large(manifest.len()) {
        return None;
    }
    let pieces = pieces_of(&manifest);
    let holders = version.table.holders();
    while keepers.len() < KEEPERS {
        let penalty = |worker: &WorkerId| {
            let site = &roster[*worker].site;
            let sites = || keepers.iter().map(|&keeper| &roster[keeper].site);
            (
                fleet.is_disk_stalled(*worker)
                    || failing.contains(worker)
                    || !roster.stays(*worker),
                // The commit waits for the keepers, and a manifest can be megabytes.
                fleet.is_slow(*worker, Direction::Inbound),
                sites().any(|other| other.machine == site.machine),
                sites().any(|other| other.rack == site.rack),
                !holders.contains(worker),
                // Each table has other keepers, so that no three workers have all manifests.
                (job.0 ^ u64::from(worker.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15),
            )
        };
        let candidates = unasked.iter().copied().filter(|worker| !keepers.contains(worker));
        let Some(keeper) = candidates.min_by_key(penalty) else { break };
        let questions = pieces.iter().cloned().map(|piece| Question::StoreManifest { job, piece });
        outbox.ask_in_turn(keeper, questions.collect(), Topic::Keep(job));
        keepers.push(keeper);
    }
    Some(keepers)
}

fn pieces_of(manifest: &str) -> Vec<ManifestPiece> {
    let texts = manifest.as_bytes().chunks(PIECE_BYTES).map(PackedText::new);
    let count = texts.len();
    let piece = |(index, text)| ManifestPiece { index, is_last: index + 1 == count, text };
    texts.enumerate().map(piece).collect()
}

fn manifest_of(version: &Version, cluster: ClusterId, catalog: &Catalog) -> Manifest {
    let job = version.table.job;
    let made_by = catalog.jobs().ended(job).map(|ended| &ended.job);
    let mut workers = Vec::new();
    for (id, member) in catalog.roster().iter() {
        workers.resize(id.0 as usize, None);
        workers.push(
            member.site.keeps_tables().then(|| (member.address.clone(), member.site.clone())),
        );
    }
    let mut table = version.table.clone();
    for file in table.all_files_mut() {
        if let Some(replicas) = &version.replicas {
            file.holders = replicas.of(file).owners.clone();
        }
        file.holders.retain(|&holder| catalog.roster()[holder].site.keeps_tables());
    }
    let replicas =
        version.replicas.iter().flat_map(|it| table.files.iter().map(|file| it.of(file)));
    let write_marks = replicas
        .zip(0..)
        .flat_map(|(it, at)| it.write_marks.iter().map(move |it| (at, it.0, it.1)));
    Manifest {
        write_marks: write_marks.collect(),
        kept_until: version.kept_until(),
        revision: version.replicas.as_ref().map_or(0, |it| it.revision),
        // A version may have been replaced by a command that is not logged yet, and may never be.
        name: Some(version.name.clone()),
        cluster: Some(cluster),
        order: version.order,
        table,
        workers,
        redundancy: version.rule(),
        request: made_by.map(|job| (*job.request).clone()),
        input_digests: made_by.and_then(|job| job.input_digests),
        record: version.record.clone(),
        replicated_folder: version.replicas.as_ref().map(|it| it.folder.clone()),
        landmarks: version.replicas.iter().flat_map(|it| it.landmarks.clone()).collect(),
        lineage: version.lineage.clone(),
    }
}
