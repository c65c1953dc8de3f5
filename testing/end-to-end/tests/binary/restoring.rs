//! A cluster that goes back to a backup, with no node to say so, deletes nothing that was committed.

use lazyjoin_testbed::s3::{Gate, ServerMode};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use serde_json::json;

use crate::harness::{
    Running, Shell, cluster, contents, copy_folder, parquet_files, spec, wait_until,
};
use crate::s3::{JOIN, Lake};
use crate::table_logs::{held_at, python};
use crate::writing::lake_with_catalog;

/// Stops every node, copies its `--data` into the shell's folder, and starts it again.
fn back_up(cluster: &Cluster, shell: &Shell) {
    cluster.nodes().for_each(|node| cluster.kill(node));
    for node in cluster.nodes() {
        copy_folder(&cluster.data_dir(node), &shell.path(&format!("backup/{node}")));
    }
    start(cluster);
}

/// Leaves the nodes stopped.
fn restore(cluster: &Cluster, shell: &Shell) {
    cluster.nodes().for_each(|node| cluster.kill(node));
    for node in cluster.nodes() {
        cluster.wipe(node).unwrap();
        copy_folder(&shell.path(&format!("backup/{node}")), &cluster.data_dir(node));
    }
}

fn start(cluster: &Cluster) {
    cluster.nodes().for_each(|node| cluster.start_node(node).unwrap());
    cluster.wait_until_up().unwrap();
}

/// Starts the job `late`, and stops its client before all files are uploaded.
fn stopped_load(cluster: &Cluster, shell: &Shell) -> Running {
    let worker = Node::Worker(0);
    cluster.pause(worker);
    let mut load = shell.spawn("load scans scans --job-id late --stall-timeout 10m");
    load.until(|_| !shell.json("status")["jobs"].as_array().unwrap().is_empty());
    load.signal(libc::SIGSTOP);
    // Unlike `status`, this answers only once the job is in the log.
    assert_eq!(shell.json("job late")["state"], "running");
    cluster.resume(worker);
    load
}

/// Leaves the nodes stopped. The job `late` has committed, but their logs say that it is running.
fn with_a_forgotten_commit() -> (Cluster, Shell) {
    let (cluster, shell) = cluster(2);
    let load = stopped_load(&cluster, &shell);
    back_up(&cluster, &shell);
    load.signal(libc::SIGCONT);
    load.exits(0);

    // The workers keep their files, and lose only their record of how far the log had come.
    cluster.nodes().for_each(|node| cluster.kill(node));
    for node in cluster.workers() {
        let backup = shell.path(&format!("backup/{node}/store"));
        copy_folder(&cluster.data_dir(node).join("store"), &backup);
    }
    restore(&cluster, &shell);
    (cluster, shell)
}

#[test]
fn the_files_of_a_forgotten_commit_stay_while_its_manifests_cannot_be_read() {
    let (cluster, shell) = with_a_forgotten_commit();
    let files =
        Vec::from_iter(cluster.workers().flat_map(|it| parquet_files(&cluster.data_dir(it))));
    for manifest in files.iter().map(|file| file.with_file_name("manifest.json")) {
        // A link to itself can be opened by nobody.
        std::fs::remove_file(&manifest).ok();
        std::os::unix::fs::symlink(&manifest, &manifest).unwrap();
    }
    start(&cluster);
    shell.ok("cancel late");
    let is_whole = || files.iter().all(|file| file.exists());
    let has_kept = |node| cluster.log(node).contains("so its files are kept");
    wait_until(|| !is_whole() || cluster.coordinators().any(has_kept));
    assert!(is_whole(), "files are gone");
}

#[test]
fn the_files_of_a_forgotten_commit_outlast_the_failure_of_its_job() {
    let (cluster, shell) = with_a_forgotten_commit();
    start(&cluster);
    shell.ok("cancel late");
    wait_until(|| shell.json("status")["unknown_tables"] == 1);
    assert_eq!(shell.json("recover --delete-leftovers")["discarded"], json!([]));
    assert_eq!(shell.json("job late")["state"], "committed");
    shell.ok("export scans exported");
    assert!(contents(&shell.path("exported")) == contents(&shell.path("scans")));
}

#[test]
fn the_files_of_a_job_that_fails_after_a_restart_are_deleted_and_unknown_ones_only_on_request() {
    let (cluster, shell) = cluster(2);
    let (first, second) = (Node::Worker(0), Node::Worker(1));
    let stored = || parquet_files(&cluster.data_dir(second));
    cluster.pause(first);
    let mut load = shell.spawn("load scans scans --job-id late --stall-timeout 10m");
    load.until(|_| !stored().is_empty());
    drop(load);
    cluster.nodes().for_each(|node| cluster.kill(node));
    let (unknown, file) = ("00000000000000aa", stored().remove(0));
    let orphan = cluster.data_dir(second).join("store").join(unknown);
    copy_folder(file.parent().unwrap(), &orphan);
    let orphan = orphan.join(file.file_name().unwrap());
    start(&cluster);

    shell.ok("cancel late");
    wait_until(|| !file.exists());
    let leftovers = shell.json("recover --dry-run")["leftovers"].clone();
    assert!(leftovers.as_array().unwrap().iter().any(|it| it["version"] == unknown));
    assert!(orphan.exists());

    shell.ok("load parcels parcels");
    shell.ok("recover --delete-leftovers");
    wait_until(|| !orphan.exists());
    shell.ok("export parcels exported");
}

#[test]
fn the_files_of_a_forgotten_job_go_without_an_operator() {
    let (cluster, shell) = cluster(3);
    shell.ok("load scans scans");
    let stored = |worker| parquet_files(&cluster.data_dir(worker));
    let worker = cluster.workers().find(|&it| !stored(it).is_empty()).unwrap();
    cluster.kill(worker);
    let dropped = stored(worker).remove(0);
    let orphans = cluster.data_dir(worker).join("store/00000000000000aa");
    copy_folder(dropped.parent().unwrap(), &orphans);
    shell.ok("drop scans");
    cluster.start_node(worker).unwrap();
    // This shows that the leader has acted on the worker's listing.
    wait_until(|| !dropped.exists());
    shell.ok("load parcels parcels");
    lazyjoin_testbed::known_issue("K46", "they stay", || assert!(!orphans.exists(), "they stay"));
}

#[test]
fn a_table_in_s3_keeps_a_commit_that_the_cluster_has_forgotten() {
    let (lake, cluster) = Lake::on_cluster();
    let Lake { shell, s3 } = &lake;
    let join = lake.join_up_to(Gate::Inspections, "--job-id night --stall-timeout 10m");
    back_up(&cluster, shell);
    lake.release(ServerMode::Normal);
    join.exits(0);
    wait_until(|| !s3.keys("out").unwrap().iter().any(|key| key.contains("_staging")));

    restore(&cluster, shell);
    s3.set_mode(ServerMode::Down).unwrap();
    start(&cluster);
    shell.fails("cancel night", 1, &["too late"]);
    s3.set_mode(ServerMode::Normal).unwrap();
    shell.ok(&format!("{JOIN} --job-id night"));
    assert_eq!(lake.history("out"), ["night"]);
    lake.check_delta("out", 0, "inner");
}

#[test]
fn a_cancel_just_after_a_restart_is_not_too_late() {
    let (lake, cluster) = Lake::on_cluster();
    let join = lake.join_up_to(Gate::Inspections, "--job-id night --stall-timeout 10m");
    cluster.nodes().for_each(|node| cluster.kill(node));
    let cancel = lake.shell.spawn("cancel night --json");
    start(&cluster);
    // It gives up if the restart takes long.
    assert_ne!(cancel.wait().json().unwrap()["error_kind"], "too_late");
    wait_until(|| lake.shell.spawn("cancel night").wait().code == Some(0));
    join.exits(1);
}

/// Makes the table as a cluster would that has the job from a backup, with every file of the job.
const COMMIT_AS_A_COPY: &str = "files = [it[4:] for it in keys('out/') if it.endswith('.parquet')]
job = files[0].split('/')[0].removeprefix('lazyjoin-')
schema = {'type': 'struct', 'fields': [{'name': 'id', 'type': 'long', 'nullable': True, 'metadata': {}}]}
actions = [
    {'protocol': {'minReaderVersion': 1, 'minWriterVersion': 2}},
    {'metaData': {'id': job, 'format': {'provider': 'parquet', 'options': {}},
        'schemaString': json.dumps(schema), 'partitionColumns': [], 'configuration': {}}},
    {'txn': {'appId': f'lazyjoin:night/{job}/0/0/{len(files):x}/1/1', 'version': 0}},
] + [{'add': {'path': it, 'partitionValues': {}, 'size': 1, 'modificationTime': 0, 'dataChange': True}} for it in files]
s3.put_object(Bucket='lake', Key=f'out/_delta_log/{0:020}.json', Body='\\n'.join(map(json.dumps, actions)))";

/// The same for an Iceberg table with no catalog, where the snapshot's id follows from the job's.
const SNAPSHOT_AS_A_COPY: &str = "file = next(it for it in keys('out/') if it.endswith('.parquet'))
id = int(file.split('lazyjoin-')[1][:16], 16) >> 1
schema = {'type': 'struct', 'schema-id': 0, 'fields': [{'id': 1, 'name': 'id', 'type': 'long', 'required': False}]}
snapshot = {'snapshot-id': id, 'sequence-number': 1, 'timestamp-ms': 1, 'manifest-list': 's3://lake/out/metadata/list.avro',
    'summary': {'operation': 'append', 'lazyjoin.job': 'night'}}
table = {'format-version': 2, 'table-uuid': f'{1:08}-0000-4000-8000-{1:012}', 'location': 's3://lake/out',
    'last-sequence-number': 1, 'last-updated-ms': 1, 'last-column-id': 1, 'schemas': [schema], 'current-schema-id': 0,
    'partition-specs': [{'spec-id': 0, 'fields': []}], 'default-spec-id': 0, 'last-partition-id': 999,
    'sort-orders': [{'order-id': 0, 'fields': []}], 'default-sort-order-id': 0,
    'snapshots': [snapshot], 'current-snapshot-id': id}
s3.put_object(Bucket='lake', Key='out/metadata/v1.metadata.json', Body=json.dumps(table))
s3.put_object(Bucket='lake', Key='out/metadata/version-hint.text', Body='1')";

#[test]
fn a_job_that_fails_keeps_the_files_that_a_restored_copy_of_its_cluster_has_committed() {
    check_that_a_failure_keeps_the_files_of_a_copy("delta", COMMIT_AS_A_COPY);
}

#[test]
fn a_job_that_fails_keeps_the_files_of_a_restored_copys_iceberg_snapshot() {
    check_that_a_failure_keeps_the_files_of_a_copy("iceberg", SNAPSHOT_AS_A_COPY);
}

fn check_that_a_failure_keeps_the_files_of_a_copy(format: &str, commit: &str) {
    let (lake, _cluster) = Lake::on_cluster();
    let flags = format!("--format {format} --job-id night --stall-timeout 10m");
    let join = lake.join_up_to(Gate::Inspections, &flags);
    let committed = data_keys(&lake);
    python(&lake, commit);
    // A store that answered would show the commit, and the job would not fail.
    lake.s3.set_mode(ServerMode::Down).unwrap();
    lake.shell.fails("cancel night", 3, &["has stopped", "its table has not said"]);
    join.exits(3);
    lake.release(ServerMode::Normal);
    // The lists under `_staging` are the last to be deleted.
    wait_until(|| !lake.s3.keys("out").unwrap().iter().any(|key| key.contains("_staging")));
    let left = data_keys(&lake);
    assert!(committed.iter().all(|key| left.contains(key)), "only {left:?} of {committed:?}");
}

#[test]
fn a_restored_copy_of_a_cluster_does_not_commit_a_job_that_the_original_has_reported_failed() {
    let (lake, cluster) = Lake::on_cluster();
    let shell = &lake.shell;
    let join = lake.join_up_to(Gate::Inspections, "--append --job-id night --stall-timeout 10m");
    back_up(&cluster, shell);
    wait_until(|| shell.command("cancel night").output().unwrap().status.success());
    join.exits(1);
    lake.release(ServerMode::Normal);

    restore(&cluster, shell);
    start(&cluster);
    // Jobs that began later overtake it, so it is being held.
    for rerun in ["second", "third"] {
        shell.ok(&format!("{JOIN} --append --job-id {rerun}"));
    }
    assert_eq!(lake.history("out"), ["second", "third"]);
    assert_eq!(shell.json("job night")["phase"], "waiting");
}

/// The copy has committed for a client of its own.
#[test]
fn a_job_that_a_restored_copy_of_its_cluster_has_committed_is_not_reported_failed() {
    cancel_after_a_copy_has_committed(ServerMode::Normal, [1, 0]);
}

#[test]
fn a_job_whose_store_is_down_is_not_reported_failed_after_a_restored_copy_has_committed_it() {
    cancel_after_a_copy_has_committed(ServerMode::Down, [3, 3]);
}

#[test]
fn a_failure_is_unknown_while_no_worker_can_look_in_its_table() {
    let (lake, cluster) = Lake::on_cluster();
    let state = || lake.shell.json("job night")["state"].take();
    let join = lake.join_up_to(Gate::Inspections, "--job-id night --stall-timeout 10m");
    lake.shell.ok("cancel night");
    join.exits(1);
    lake.release(ServerMode::Down);
    assert_eq!(state(), "unknown");
    lake.s3.set_mode(ServerMode::Normal).unwrap();
    wait_until(|| state() == "cancelled");
    cluster.workers().for_each(|node| cluster.kill(node));
    assert_eq!(state(), "unknown");
}

/// `codes` are the exit codes of the cancel and of the join.
fn cancel_after_a_copy_has_committed(store: ServerMode, codes: [i32; 2]) {
    let (lake, _cluster) = Lake::on_cluster();
    let flags = "--job-id night --stall-timeout 10m";
    let join = lake.join_up_to(Gate::Inspections, flags);
    python(&lake, COMMIT_AS_A_COPY);
    lake.s3.set_mode(store).unwrap();
    assert_eq!([lake.shell.spawn("cancel night"), join].map(|it| it.wait().code.unwrap()), codes);
    lake.release(ServerMode::Normal);
    for line in [&format!("{JOIN} {flags}"), "job night"] {
        let report = lake.shell.json(line);
        assert_eq!((&report["state"], &report["delta_version"]), (&json!("committed"), &json!(0)));
    }
}

#[test]
fn a_commit_is_tried_again_by_a_writer_that_may_not_overwrite() {
    let (lake, _cluster) = catalog_on_cluster();
    let line = "join s3://lake/scans s3://lake/parcels --on id --into iceberg:lake.db.out";
    lake.s3.set_mode(ServerMode::Withholding).unwrap();
    let mut join = lake.shell.spawn(line);
    join.until(|_| lake.s3.counts().is_ok_and(|it| it.refused > 0));
    lake.release(ServerMode::WriteOnce);
    join.exits(0);
}

fn data_keys(lake: &Lake) -> Vec<String> {
    let keys = lake.s3.keys("out").unwrap().into_iter();
    keys.filter(|key| key.ends_with(".parquet") && !key.contains("_delta_log")).collect()
}

/// Restarts every node during a join, and returns the key of a file that the join will not publish.
fn restart_with_a_stray_file(lake: &Lake, cluster: &Cluster, meanwhile: impl FnOnce()) -> String {
    cluster.nodes().for_each(|node| cluster.kill(node));
    // It imitates the upload of a task that lost a race.
    let stray = data_keys(lake)[0].replace(".parquet", "-lost.parquet");
    lake.s3.put(&parquet_files(&lake.shell.path("scans"))[0], &stray).unwrap();
    meanwhile();
    lake.release(ServerMode::Normal);
    start(cluster);
    stray
}

#[test]
fn a_job_that_outlasts_a_restart_of_the_quorum_leaves_no_unpublished_file_in_s3() {
    for format in ["delta", "iceberg"] {
        let (lake, cluster) = Lake::on_cluster();
        let Lake { shell, s3 } = &lake;
        let flags = format!("--format {format} --job-id night --stall-timeout 10m");
        let join = lake.join_up_to(Gate::Inspections, &flags);
        let stray = restart_with_a_stray_file(&lake, &cluster, || {});
        join.exits(0);
        // The lists under `_staging` are the last to be deleted.
        wait_until(|| !s3.keys("out").unwrap().iter().any(|key| key.contains("_staging")));
        assert!(!data_keys(&lake).contains(&stray));
        let summary = shell.json(&format!("{JOIN} {flags}"));
        assert_eq!(summary["files"], data_keys(&lake).len());
        let read =
            shell.json("join s3://lake/out s3://lake/parcels --on id --how semi --into read");
        assert_eq!(read["rows"], summary["rows"]);
    }
}

#[test]
fn a_job_that_fails_after_a_restart_of_the_quorum_leaves_no_file_unless_a_commit_has_claimed_it() {
    [false, true].into_iter().for_each(fail_after_a_restart);
}

fn fail_after_a_restart(is_claimed: bool) {
    let (lake, cluster) = Lake::on_cluster();
    let join = lake.join_up_to(Gate::Inspections, "--stall-timeout 10m");
    let rival = "from deltalake import write_deltalake; import pyarrow as pa
write_deltalake('s3://lake/out', pa.table({'id': [1]}), storage_options=options)";
    let listed = data_keys(&lake);
    let folder = listed[0].rsplit_once('/').unwrap().0;
    let meanwhile = || {
        lake.s3.run_python(&lake.shell.path(""), rival).unwrap();
        // A write that the restored log has forgotten is on its way.
        let claim = format!("s3.put_object(Bucket='lake', Key='{folder}/_staging/flags/claim-0')");
        python(&lake, if is_claimed { &claim } else { "" });
    };
    restart_with_a_stray_file(&lake, &cluster, meanwhile);
    join.exits(1);
    let has = |part: &str| lake.s3.keys("out").unwrap().iter().any(|key| key.contains(part));
    if is_claimed {
        // The indexes go after any data files.
        wait_until(|| !has("_staging/index-"));
        assert!(listed.iter().all(|key| has(key)) && has("_staging/lists/"));
    } else {
        wait_until(|| !has("/lazyjoin-"));
    }
}

/// Restarts every node during a join, and then cancels the join or lets it commit. Returns the key of a
/// file that the join never listed, once the clean-up has run.
fn end_with_a_stray_file(
    lake: &Lake,
    cluster: &Cluster,
    flags: &str,
    is_cancelled: bool,
) -> String {
    let Lake { shell, s3 } = lake;
    let flags = format!("{flags} --job-id night --stall-timeout 10m");
    let mut join = lake.join_up_to(Gate::Inspections, &flags);
    join.until(|_| !data_keys(lake).is_empty());
    cluster.nodes().for_each(|node| cluster.kill(node));
    let folder = data_keys(lake)[0].rsplit_once('/').unwrap().0.to_owned();
    let (stray, staged) = (format!("{folder}/lost.parquet"), format!("{folder}/_staging/pack"));
    for key in [&stray, &staged] {
        s3.put(&parquet_files(&shell.path("scans"))[0], key).unwrap();
    }
    start(cluster);
    if is_cancelled {
        // A cancel is refused until the table has been asked whether the job committed.
        wait_until(|| shell.command("cancel night").output().unwrap().status.success());
    }
    lake.release(ServerMode::Normal);
    join.exits(is_cancelled.into());
    // Every clean-up deletes this object, together with any data files.
    wait_until(|| !s3.keys("out").unwrap().contains(&staged));
    stray
}

fn is_known_to_stay(lake: &Lake, stray: &String) {
    let stays = data_keys(lake).contains(stray);
    lazyjoin_testbed::known_issue("F8", "it stays", || assert!(!stays, "it stays"));
}

#[test]
fn a_job_with_a_layout_that_outlasts_a_restart_of_the_quorum_leaves_no_unlisted_file() {
    for is_cancelled in [false, true] {
        let (lake, cluster) = Lake::on_cluster();
        let fields = [("id", "long"), ("depot", "string"), ("city", "string")].map(
            |(name, kind)| json!({"name": name, "type": kind, "nullable": true, "metadata": {}}),
        );
        let layout = json!({"schema": {"type": "struct", "fields": fields}});
        std::fs::write(lake.shell.path("layout.json"), layout.to_string()).unwrap();
        let stray = end_with_a_stray_file(&lake, &cluster, "--layout layout.json", is_cancelled);
        is_known_to_stay(&lake, &stray);
    }
}

#[test]
fn a_job_that_fails_to_create_its_table_after_a_restart_of_the_quorum_leaves_no_unlisted_file() {
    for format in ["--format delta", "--format iceberg"] {
        let (lake, cluster) = Lake::on_cluster();
        let stray = end_with_a_stray_file(&lake, &cluster, format, true);
        is_known_to_stay(&lake, &stray);
    }
}

const EXPIRE_SNAPSHOTS: &str = "key = 'out/metadata/v1.metadata.json'
table = json.load(s3.get_object(Bucket='lake', Key=key)['Body'])
table |= {'snapshots': [], 'snapshot-log': [], 'refs': {}, 'current-snapshot-id': -1}
s3.put_object(Bucket='lake', Key=key, Body=json.dumps(table))";

#[test]
fn a_job_that_fails_after_a_restart_of_the_quorum_leaves_no_unlisted_file_in_an_iceberg_table() {
    for has_expired in [false, true] {
        let (lake, cluster) = Lake::on_cluster();
        // The table's one snapshot is empty, so every data file is the later job's.
        let empty = "join s3://lake/parcels s3://lake/parcels --on city --how anti";
        lake.shell.ok(&format!("{empty} --into s3://lake/out --format iceberg"));
        assert!(data_keys(&lake).is_empty());
        if has_expired {
            python(&lake, EXPIRE_SNAPSHOTS);
        }
        let flags = "--format iceberg --replace --overwrite-schema --sole-writer";
        let stray = end_with_a_stray_file(&lake, &cluster, flags, true);
        match has_expired {
            true => is_known_to_stay(&lake, &stray),
            false => wait_until(|| !data_keys(&lake).contains(&stray)),
        }
    }
}

fn catalog_on_cluster() -> (Lake, Cluster) {
    let Lake { s3, shell } = lake_with_catalog();
    let cluster = Cluster::start(ClusterSpec { env: shell.env.clone(), ..spec(3) }).unwrap();
    (Lake { s3, shell: shell.on(&cluster) }, cluster)
}

#[test]
fn a_job_that_outlasts_a_restart_of_the_quorum_leaves_no_unpublished_file_in_a_catalogs_table() {
    let (lake, cluster) = catalog_on_cluster();
    let line = "join s3://lake/scans s3://lake/parcels --on id --into iceberg:lake.db.out";
    let join = held_at(&lake, Gate::Inspections, &format!("{line} --stall-timeout 10m"));
    let stray = restart_with_a_stray_file(&lake, &cluster, || {});
    join.exits(0);
    // The lists under `_staging` are the last to be deleted.
    wait_until(|| !lake.s3.keys("out").unwrap().iter().any(|key| key.contains("_staging")));
    is_known_to_stay(&lake, &stray);
}

#[test]
fn a_job_that_was_restored_to_before_its_uploads_deletes_no_file_of_its_forgotten_commit() {
    for format in ["delta", "iceberg"] {
        let (lake, cluster) = Lake::on_cluster();
        let Lake { shell, s3 } = &lake;
        let flags = format!("--format {format} --job-id night --stall-timeout 10m");
        let join = lake.join_up_to(Gate::Upload, &flags);
        back_up(&cluster, shell);
        lake.release(ServerMode::Normal);
        join.exits(0);
        wait_until(|| !s3.keys("out").unwrap().iter().any(|key| key.contains("_staging")));
        let (published, summary) = (data_keys(&lake), shell.json(&format!("{JOIN} {flags}")));
        // Only an earlier version names them now.
        shell.ok(&format!("{JOIN} --format {format} --replace"));

        restore(&cluster, shell);
        let stray = published[0].replace(".parquet", "-lost.parquet");
        s3.put(&parquet_files(&shell.path("scans"))[0], &stray).unwrap();
        start(&cluster);
        wait_until(|| !data_keys(&lake).contains(&stray));
        let version = match format {
            "delta" => "v0",
            _ => summary["iceberg_snapshot_id"].as_str().unwrap(),
        };
        let read = format!("join s3://lake/out@{version} s3://lake/parcels --on id --how semi");
        assert_eq!(shell.json(&format!("{read} --into read"))["rows"], summary["rows"]);
    }
}

/// A join commits `into`, Python runs `change`, and the cluster goes back to before the commit.
fn check_that_files_outlast(into: &str, change: &str) {
    [true, false].into_iter().for_each(|has_client| restore_after(into, change, has_client));
}

fn restore_after(into: &str, change: &str, has_client: bool) {
    let (lake, cluster) = catalog_on_cluster();
    let Lake { shell, s3 } = &lake;
    let is_cleaned = || !s3.keys("out").unwrap().iter().any(|key| key.contains("_staging"));
    let line = format!("join s3://lake/scans s3://lake/parcels --on id --into {into}");
    // With no client, the restored job ends only at its stall timeout.
    let flags = format!("--stall-timeout {} --json", if has_client { "10m" } else { "60s" });
    let join = held_at(&lake, Gate::Inspections, &format!("{line} {flags}"));
    back_up(&cluster, shell);
    lake.release(ServerMode::Normal);
    let job = join.exits(0).json().unwrap()["job"].take();
    wait_until(is_cleaned);
    let published = data_keys(&lake);
    python(&lake, change);

    restore(&cluster, shell);
    // This object goes once the job has ended and the table has been asked.
    let staged = format!("{}/_staging/pack", published[0].rsplit_once('/').unwrap().0);
    s3.put(&parquet_files(&shell.path("scans"))[0], &staged).unwrap();
    start(&cluster);
    let _repeat =
        has_client.then(|| shell.spawn(&format!("{line} --job-id {}", job.as_str().unwrap())));
    wait_until(is_cleaned);
    assert_eq!(data_keys(&lake), published);
}

#[test]
fn the_files_of_a_forgotten_commit_outlast_the_removal_of_their_delta_log() {
    check_that_files_outlast("s3://lake/out", "delete(keys('out/_delta_log/'))");
}

#[test]
fn the_files_of_a_forgotten_commit_stay_in_a_delta_table_that_was_made_again_from_them() {
    let convert = "entry = f'out/_delta_log/{0:020}.json'
lines = s3.get_object(Bucket='lake', Key=entry)['Body'].read().splitlines()
lines = [it for it in lines if not json.loads(it).keys() & {'txn', 'commitInfo'}]
s3.put_object(Bucket='lake', Key=entry, Body=b'\\n'.join(lines))
# Only an earlier version names them now.
delta().delete()
delta().create_checkpoint()";
    check_that_files_outlast("s3://lake/out", convert);
}

#[test]
fn the_files_of_a_forgotten_commit_stay_in_a_renamed_iceberg_table_whose_name_is_taken_again() {
    let rename = "catalog = iceberg().catalog
names = {'source': {'name': 'out'}, 'destination': {'name': 'kept'}}
catalog._session.post(f'{uri}/catalog/v1/tables/rename', json=names).raise_for_status()
catalog.create_table_transaction('db.out', pa.schema({'id': pa.int64()})).commit_transaction()";
    check_that_files_outlast("iceberg:lake.db.out", rename);
}

#[test]
fn the_files_of_a_forgotten_commit_outlast_its_iceberg_snapshot() {
    check_that_files_outlast("s3://lake/out --format iceberg", EXPIRE_SNAPSHOTS);
}
