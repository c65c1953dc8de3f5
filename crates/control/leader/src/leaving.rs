//! Chooses the files whose managed copies outlast their place in a table.
//!
//! That a user has deleted or written a file is only inferred, and a restored disk can look just the same. So the
//! choice rests on none of that evidence: every file that leaves is kept, unless the user has accepted its loss.

use std::time::Duration;

use lazyjoin_catalog::{Catalog, Incarnations, JobCommand, Leaving, Replicas, Version};
use lazyjoin_model::{JobId, KeptFiles, Left, Summary, Table, TableFile, fallback_name};

use crate::cluster::views::Observer;

const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// The version that this attach replaces, if that has managed copies.
pub(crate) fn replaced_by(job: JobId, catalog: &Catalog) -> Option<&Version> {
    let job = catalog.jobs().running(job)?;
    catalog.tables().named(&job.request.into).filter(|it| it.replicas.is_some())
}

/// The commit of an attach that makes no managed copies, be it of a folder or of a URL.
pub(crate) fn unreplicated(
    table: Table,
    mut summary: Summary,
    confirmations: Incarnations,
    cluster: Observer,
) -> JobCommand {
    let leaving = leaving(&table, |_, _| false, &mut summary, cluster);
    let summary = summary.into();
    match leaving {
        Some(leaving) => JobCommand::Unreplicate { table, confirmations, summary, leaving },
        None => JobCommand::Publish { table, summary, confirmations: Some(confirmations) },
    }
}

/// The files to keep, of those that `table` lacks of the version that it replaces. It tells of them in `summary`.
/// The files of `table` that lie under `--input` are sorted.
pub(crate) fn leaving(
    table: &Table,
    is_erased: impl Fn(&TableFile, &Replicas) -> bool,
    summary: &mut Summary,
    cluster: Observer,
) -> Option<Leaving> {
    let catalog = cluster.catalog();
    let earlier = replaced_by(table.job, catalog)?;
    let (job, replicas) = (earlier.table.job, earlier.replicas.as_ref()?);
    let (mut left, mut erased, mut files, mut bytes) = (0, 0, Vec::new(), 0);
    for (file, position) in earlier.table.files.iter().zip(0..) {
        let successor = table.files.binary_search_by(|it| it.location.cmp(&file.location));
        if successor.is_ok_and(|at| table.files[at].stats.checksum == file.stats.checksum) {
            continue;
        }
        left += 1;
        let replica = replicas.of(file);
        // Until the stores are searched, only its owners tell whether a recovered file has needed a managed copy.
        let may_have_copy = || {
            !has_searched_stores(earlier, cluster)
                && !catalog.roster().spreads(replicas.rule, replica.owners.iter().copied())
        };
        if replica.stores.is_empty() && !may_have_copy() {
            continue;
        }
        if is_erased(file, replicas) {
            erased += 1;
        } else {
            files.push(position);
            bytes += file.stats.bytes;
        }
    }
    let awaits_readers =
        catalog.jobs().is_reading(job) || catalog.tables().leases().contains_key(&job);
    summary.warnings.extend((erased > 0 && awaits_readers).then(|| {
        format!(
            "a lease or a join holds the replaced version of `{}`, so {erased} of the files whose deletion \
             you have accepted are erased only once that ends",
            earlier.name
        )
    }));
    let kept_until = cluster.timestamp() + KEPT_FOR;
    let kept = (!files.is_empty()).then(|| KeptFiles {
        table: fallback_name(&earlier.name, job),
        files: files.len() as u64,
        bytes,
        until: kept_until,
        awaits_readers,
    });
    let leaving = kept.is_some().then_some(Leaving { files, kept_until });
    summary.left = (left > 0).then(|| Left { files: left, kept }.into());
    leaving
}

/// After a recovery, the catalog knows of a managed copy only once its worker has listed and read it.
pub(crate) fn has_searched_stores(version: &Version, cluster: Observer) -> bool {
    version.replicas.as_ref().is_none_or(|it| !it.is_restored)
        || cluster
            .catalog()
            .roster()
            .stable()
            .all(|it| cluster.outbox.searched_stores.contains(&it))
}

/// The command that frees the most room of what is kept, for an attach that lacks some.
pub(crate) fn way_to_make_room(cluster: Observer) -> Option<String> {
    let kept = cluster.catalog().tables().all_named().filter(|it| it.1.kept_until().is_some());
    let (name, version) = kept.max_by_key(|it| it.1.table.bytes())?;
    Some(format!(
        "; if room is short, `lazyjoin drop {name}` erases {} bytes of files that have left a table, and \
         `lazyjoin tables` lists any others",
        version.table.bytes()
    ))
}
