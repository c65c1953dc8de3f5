//! Turns a catalog of 0.1 into one of format 4, and fills in what 0.1 did not keep.

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::types as old;
use crate::format_4::*;

/// A manifest of 0.1 is ordered by its file's time, within epoch 0. That is far above any sequence,
/// so a recovery would prefer it to a later commit of the same epoch.
const COMMIT_EPOCH: u64 = 1;

pub fn catalog(mut catalog: old::Catalog, cluster: ClusterId) -> Catalog {
    let running = std::mem::take(&mut catalog.running);
    catalog.tombstone_unused();
    let (sequence, dropped) = (catalog.sequence, dropped(&catalog));
    let mut doubtful = Vec::new();
    for job in &running {
        match job.request.destination() {
            Some(_) => catalog.add_tombstone(job.id),
            // This disk may be old, and the job may have committed after it.
            None => doubtful.push(job.id),
        }
    }
    let old::Catalog {
        roster,
        membership,
        names,
        mut versions,
        tombstones,
        ended,
        mut ended_order,
        histories,
        ..
    } = catalog;

    ended_order.extend(running.iter().map(|job| job.request.name.clone()));
    let ended = ended.into_values().map(|(job, outcome)| Ended {
        job: ended_job(job, Past::Known, &versions),
        outcome: outcome.into(),
    });
    let interrupted = running.into_iter().map(|job| Ended {
        outcome: interruption(&job),
        job: ended_job(job, Past::CarriedOver, &versions),
    });
    let ended =
        BTreeMap::from_iter(ended.chain(interrupted).map(|it| (it.job.request.name.clone(), it)));
    let request_bytes = |it: &Ended| {
        postcard::experimental::serialized_size(&it.job.request).expect("it is plain data")
    };
    let jobs = Jobs {
        running: Vec::new(),
        ended_bytes: ended.values().map(request_bytes).sum(),
        ended,
        ended_order: ended_order.into(),
        with_tables: Vec::new(),
        forgotten: Forgotten { chosen: BTreeMap::new(), generated_until: None },
    };

    let version = |(name, job): (&String, &JobId)| {
        let old::Version { table, redundancy } = versions.remove(job)?;
        let order = CommitOrder { epoch: COMMIT_EPOCH, sequence };
        Some((*job, Version { name: name.clone(), order, table: table.into(), redundancy }))
    };
    let versions = BTreeMap::from_iter(names.iter().filter_map(version));
    // 0.1 wrote no manifest of an attached table, and no request into any.
    let recoverable = names.iter().filter(|(name, _)| !name.starts_with("s3://"));
    let without_manifest = Vec::from_iter(recoverable.map(|(_, &job)| job));
    // It did not log which of its commits the workers had witnessed.
    let unwitnessed = (!without_manifest.is_empty()).then_some(sequence);
    Catalog {
        sequence,
        epoch: 0,
        roster,
        inputs: inputs(&versions),
        membership: membership.map(|it| Membership {
            version: it.version,
            cluster: Some(cluster),
            members: it.members,
        }),
        tables: Tables {
            names,
            versions,
            without_manifest,
            tombstones: tombstones.into(),
            doubtful,
        },
        jobs,
        // Today's clean-up cannot tell which of a 0.1 job's files are published, so they all stay.
        orphans: Vec::new(),
        history_store: HistoryStore {
            entries: histories.into_iter().map(stored_history).collect(),
        },
        unwitnessed_commit: unwitnessed,
        unwitnessed_decision: unwitnessed,
        // No set of workers is sure to have witnessed each commit of 0.1, so none can vouch for this
        // log. The quorum then waits for every coordinator, and any worker can object, even later.
        witnesses: WitnessSets { current: BTreeSet::new(), next: None },
        recovery: Recovery {
            state: RecoveryState::NotNeeded,
            epoch: COMMIT_EPOCH,
            dropped,
            drops_recorded: 0,
            revoked_at: 0,
        },
        keys: Keys::new(),
        suspects: Vec::new(),
        drops: Drops { latest: Vec::new(), forgotten_until: sequence, confirmed_until: 0 },
        moves: Moves { is_covered: BTreeMap::new() },
    }
}

/// The tombstones of tables. Workers will record these as drops, so that no recovery undoes one.
fn dropped(catalog: &old::Catalog) -> Vec<Dropped> {
    let jobs = BTreeMap::from_iter(catalog.ended.values().map(|it| (it.0.id, it)));
    let drop = |&version: &JobId| {
        let name = match jobs.get(&version) {
            Some((_, old::Outcome::Failed(_))) => return None,
            Some((job, _)) if job.request.into.starts_with("s3://") => return None,
            job => job.map(|(job, _)| name_hash(&job.request.name)),
        };
        Some(Dropped { sequence: catalog.sequence, version, name })
    };
    catalog.tombstones.iter().filter_map(drop).collect()
}

/// A name such as `night.2` is the second try at the task `night`.
fn name_hash(name: &str) -> NameHash {
    let numbered = name.rsplit_once('.').filter(|it| !it.1.starts_with(['0', '+']));
    let (task, number) =
        numbered.and_then(|it| Some((it.0, it.1.parse().ok()?))).unwrap_or((name, 0));
    (xxh3_128(task.as_bytes()).to_le_bytes(), number)
}

/// How a job that was running ends. A join cannot go on, since its segments and checksums rest on how
/// 0.1 read and hashed rows.
fn interruption(job: &old::Job) -> Outcome {
    let intent = job.join.as_ref().and_then(|join| join.intent.as_ref());
    match intent.zip(job.request.destination()) {
        Some(((intent, _), table)) => Outcome::Unknown(format!(
            "release 0.1 was writing version {} of `{table}` when the cluster was upgraded; the job has \
             committed if that version has its id as userMetadata, which a repeat does not look for",
            intent.version
        )),
        None => Outcome::Failed(Failure::Stuck {
            stall_timeout_seconds: job.request.stall_timeout.as_secs(),
            obstacles: vec![
                "the cluster was upgraded from release 0.1, whose jobs cannot go on; run it again \
                 with another --job-id"
                    .into(),
            ],
        }),
    }
}

fn ended_job(job: old::Job, past: Past, versions: &BTreeMap<JobId, old::Version>) -> Job {
    let old::Job { id, request, redundancy, .. } = job;
    // A load numbered its files in the order in which they were given.
    let mut digest = Xxh3::new();
    for file in versions.get(&id).iter().flat_map(|version| &version.table.files) {
        let FileStats { bytes, checksum, .. } = file.stats;
        digest.update(format!("{bytes} {checksum} {}\n", file.partition_values).as_bytes());
    }
    let request = request.translated(digest.digest());
    Job { id, request, redundancy, join: None, input_digests: None, handovers: 0, past }
}

/// The holders of attached files have had an `--input`, so an attach must notice if theirs is gone.
fn inputs(versions: &BTreeMap<JobId, Version>) -> Inputs {
    let files = versions.values().flat_map(|version| &version.table.files);
    let attached = files.filter(|file| matches!(file.location, Location::Input(_)));
    let occupied = || InputHistory {
        was_given: true,
        was_mount_point: false,
        was_occupied: true,
        occupied_path: None,
    };
    let histories = attached.flat_map(|file| &file.holders).map(|&it| (it, occupied())).collect();
    Inputs { histories, refused: BTreeMap::new() }
}

fn stored_history((job, name, it): (JobId, String, old::JobHistory)) -> StoredHistory {
    let last_seen = it.columns.iter().map(|column| column.at_millis).max().unwrap_or(0);
    let history = JobHistory {
        started_at: it.started_at,
        ended_at: it.ended_at.or(Some(it.started_at + last_seen)),
        is_late: it.is_late,
        column_millis: it.column_millis,
        columns: it.columns,
        workers: it.workers,
        incidents: it.incidents,
        traffic: it.traffic.into(),
        typical_bytes_per_second: it.typical_bytes_per_second,
        slow_links: it.slow_links,
        lost_workers: it.lost_workers,
    };
    StoredHistory { job, name, history }
}

impl From<old::Table> for Table {
    fn from(old::Table { job, schema, files }: old::Table) -> Table {
        let file = |old::TableFile { location, stats, partition_values, holders }| TableFile {
            location,
            stats,
            partition_values,
            deletes: Vec::new(),
            holders,
        };
        let files = files.into_iter().map(file).collect();
        Table { job, schema, files, delete_files: Vec::new(), origin: None }
    }
}

impl From<old::Outcome> for Outcome {
    fn from(outcome: old::Outcome) -> Outcome {
        let it = match outcome {
            old::Outcome::Committed(summary) => summary,
            old::Outcome::Failed(failure) => return Outcome::Failed(failure.into()),
        };
        let share = |it: old::WorkerShare| WorkerShare {
            address: it.address,
            inbound_bytes_per_second: it.inbound_bytes_per_second,
            outbound_bytes_per_second: it.outbound_bytes_per_second,
            scanned_bytes: it.scanned_bytes,
            traffic: it.traffic.into(),
        };
        Outcome::Committed(Summary {
            rows: it.rows,
            bytes: it.bytes,
            files: it.files,
            redundancy: it.redundancy,
            files_by_copies: BTreeMap::new(),
            table_version: it.table_version,
            file_list: None,
            matches: Sides { left: None, right: None },
            phases: it.phases,
            traffic: it.traffic.into(),
            moves: it.moves,
            workers: it.workers.into_iter().map(share).collect(),
            resources: ResourceUse { bottleneck: None, workers: Vec::new(), uplinks: Vec::new() },
            warnings: it.warnings,
        })
    }
}

impl From<old::Traffic> for Traffic {
    fn from(
        old::Traffic { shuffled_bytes, resent_bytes, spilled_bytes, copied_bytes }: old::Traffic,
    ) -> Traffic {
        Traffic { shuffled_bytes, resent_bytes, spilled_bytes, copied_bytes, recomputed_bytes: 0 }
    }
}
