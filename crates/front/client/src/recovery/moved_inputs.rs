//! Finds the attached files that have moved since their manifests were written, which no listing of a store shows.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use lazyjoin_manifest::{Manifest, default_site};
use lazyjoin_model::{Address, FileStats, Location, TableFile, WorkerId};
use lazyjoin_protocol::recovery::RecoveryStatus;
use lazyjoin_wire::Security;

use super::inspector::Inspector;
use super::inventory::Inventory;

/// Has every worker look for the files that would otherwise count as missing, and makes holders of those that have them.
pub(super) async fn find(status: &RecoveryStatus, inventory: &mut Inventory, security: &Security) {
    let present = BTreeSet::from_iter(inventory.present().cloned());
    let (mut missing, mut files) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    // Of a job's rival manifests, only the latest is amended.
    let live = inventory.live_manifests(status).into_iter();
    for manifest in live.map(|it| &inventory.manifests[&it.table.job]) {
        for (at, file) in manifest.table.files.iter().enumerate() {
            if let Location::Input(path) = &file.location
                && !has_holder(file, manifest, &present, inventory)
            {
                let key = (path.clone(), file.stats.checksum);
                missing.entry(key.clone()).or_default().push((manifest.table.job, at));
                files.insert(key, (path.clone(), file.stats));
            }
        }
    }
    let files: Vec<(String, FileStats)> = files.into_values().collect();
    let looks = present.iter().map(|worker| Inspector::new(security, worker).has_inputs(&files));
    for (worker, verdicts) in present.iter().zip(join_all(looks).await) {
        let found = missing.values().zip(verdicts).filter(|it| it.1).flat_map(|it| it.0);
        for &(job, at) in found {
            let manifest = inventory.manifests.get_mut(&job).expect("it is live");
            let holder = id_of(worker, manifest);
            manifest.table.files[at].holders.push(holder);
        }
    }
}

fn has_holder(
    file: &TableFile,
    manifest: &Manifest,
    present: &BTreeSet<Address>,
    inventory: &Inventory,
) -> bool {
    let mut holders =
        file.holders.iter().filter_map(|it| manifest.workers.get(it.0 as usize)?.as_ref());
    holders.any(|(address, _)| present.contains(address))
        || manifest
            .stored_name(file)
            .is_some_and(|it| !inventory.holders_of(it, &file.stats).is_empty())
}

fn id_of(worker: &Address, manifest: &mut Manifest) -> WorkerId {
    let workers = &mut manifest.workers;
    let known = workers.iter().position(|it| it.as_ref().is_some_and(|it| it.0 == *worker));
    let at = known.unwrap_or_else(|| {
        workers.push(Some((worker.clone(), default_site(worker))));
        workers.len() - 1
    });
    WorkerId(at as u32)
}
