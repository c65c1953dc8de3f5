//! Chooses the files whose managed copies outlast their place in a table.
//!
//! That a user has deleted or written a file is only inferred, and a restored disk can look just the same. So the
//! choice rests on none of that evidence: every file that leaves is kept, unless the user has spoken for its worker.

use std::time::Duration;

use lazyjoin_catalog::{Leaving, Version};
use lazyjoin_model::{Address, KeptFiles, Left, Table, WorkerId, fallback_name};

use crate::cluster::views::Observer;

const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// What to tell of the files of `earlier` that `table` lacks, and those of them to keep. `table` is sorted, and
/// its holders are the workers that have listed each file.
pub(super) fn leaving(
    earlier: &Version,
    table: &Table,
    accepted_deletions: &[Address],
    cluster: Observer,
) -> (Option<Left>, Option<Leaving>) {
    let (catalog, job) = (cluster.catalog(), earlier.table.job);
    let Some(replicas) = &earlier.replicas else { return (None, None) };
    let is_accepted = |&it: &WorkerId| accepted_deletions.contains(&cluster.address(it));
    let (mut left, mut files, mut bytes) = (0, Vec::new(), 0);
    for (file, position) in earlier.table.files.iter().zip(0..) {
        let successor = table.files.binary_search_by(|it| it.location.cmp(&file.location));
        let successor = successor.ok().map(|at| &table.files[at]);
        if successor.is_some_and(|it| it.stats.checksum == file.stats.checksum) {
            continue;
        }
        left += 1;
        let replica = replicas.of(file);
        let is_given_up = match successor {
            Some(heir) => replica.owners.iter().chain(&heir.holders).any(is_accepted),
            None => !replica.owners.is_empty() && replica.owners.iter().all(is_accepted),
        };
        // Until the stores are searched, only its owners tell whether a recovered file has needed a managed copy.
        let may_have_copy = || {
            !has_searched_stores(earlier, cluster)
                && !catalog.roster().spreads(replicas.rule, replica.owners.iter().copied())
        };
        if (!replica.stores.is_empty() || may_have_copy()) && !is_given_up {
            files.push(position);
            bytes += file.stats.bytes;
        }
    }
    let kept_until = cluster.timestamp() + KEPT_FOR;
    let kept = (!files.is_empty()).then(|| KeptFiles {
        table: fallback_name(&earlier.name, job),
        files: files.len() as u64,
        bytes,
        until: kept_until,
        awaits_readers: catalog.jobs().is_reading(job)
            || catalog.tables().leases().contains_key(&job),
    });
    let leaving = kept.is_some().then_some(Leaving { files, kept_until });
    ((left > 0).then_some(Left { files: left, kept }), leaving)
}

/// After a recovery, the catalog knows of a managed copy only once its worker has listed and read it.
pub(super) fn has_searched_stores(version: &Version, cluster: Observer) -> bool {
    version.replicas.as_ref().is_none_or(|it| !it.is_restored)
        || cluster
            .catalog()
            .roster()
            .stable()
            .all(|it| cluster.outbox.searched_stores.contains(&it))
}

/// The command that frees the most room of what is kept, for an attach that lacks some.
pub(super) fn way_to_make_room(cluster: Observer) -> Option<String> {
    let kept = cluster.catalog().tables().all_named().filter(|it| it.1.kept_until().is_some());
    let (name, version) = kept.max_by_key(|it| it.1.table.bytes())?;
    Some(format!(
        "; if room is short, `lazyjoin drop {name}` erases {} bytes of files that have left a table, and \
         `lazyjoin tables` lists any others",
        version.table.bytes()
    ))
}
