//! A commit to a Delta or Iceberg table is ours, a rival's, or unknown, whatever has become of the
//! table's history. And a table is the same table under any of its names.

use lazyjoin_testbed::s3::{Gate, ServerMode};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node, known_issue};

use crate::harness::{Running, Shell, spec, wait_until};
use crate::s3::{JOIN, Lake};
use crate::writing::lake_with_catalog;

const CATALOG_TABLE: &str = "iceberg:lake.db.out";
const PRELUDE: &str = r#"
import boto3, json, time, pyarrow as pa, pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.rest import RestCatalog
uri, key = options["endpoint_url"], options["aws_access_key_id"]
s3 = boto3.client("s3", "us-east-1", endpoint_url=uri, aws_access_key_id=key, aws_secret_access_key="-")
def keys(prefix):
    return [it["Key"] for it in s3.list_objects_v2(Bucket="lake", Prefix=prefix).get("Contents", [])]
def delete(names):
    for name in names:
        s3.delete_object(Bucket="lake", Key=name)
def delta():
    return DeltaTable("s3://lake/out", storage_options=options)
def append(id, **more):
    write_deltalake("s3://lake/out", pa.table({"id": [id]}), mode="append", storage_options=options, **more)
def clean():
    delta().create_checkpoint()
    delete([it for it in keys("out/_delta_log/") if it.endswith(".json")][:-1])
def iceberg():
    store = {"s3.endpoint": uri, "s3.access-key-id": key, "s3.secret-access-key": "-", "s3.region": "us-east-1"}
    return RestCatalog("lake", uri=f"{uri}/catalog", token=f"={key}/", **store).load_table("db.out")
def expect(rows, ids):
    assert sorted(rows["id"].to_pylist()) == ids, rows
def holds(*ids):
    expect(delta().to_pyarrow_dataset().to_table(), list(ids))
"#;

#[track_caller]
pub fn python(lake: &Lake, code: &str) {
    lake.s3.run_python(&lake.shell.path(""), &format!("{PRELUDE}{code}")).unwrap();
}

/// Puts a table with the ids 1 and 2 at `s3://lake/ids`, and in the folder `ids`.
pub fn with_ids(lake: Lake) -> Lake {
    std::fs::create_dir(lake.shell.path("ids")).unwrap();
    python(&lake, "pq.write_table(pa.table({'id': [1, 2]}), 'ids/0.parquet')");
    lake.s3.put(&lake.shell.path("ids"), "ids").unwrap();
    lake
}

pub fn copy_ids(into: &str, flags: &str) -> String {
    format!("join s3://lake/ids s3://lake/ids --on id --into {into} {flags}")
}

pub fn held_at(lake: &Lake, gate: Gate, line: &str) -> Running {
    lake.s3.set_gate(Some(gate)).unwrap();
    let mut join = lake.shell.spawn(line);
    join.until(|_| lake.s3.counts().unwrap().is_holding);
    join
}

pub fn data_files(lake: &Lake) -> usize {
    let keys = lake.s3.keys("out").unwrap().into_iter();
    keys.filter(|key| key.contains("/lazyjoin-") && key.ends_with(".parquet")).count()
}

/// Sets a mode in which a gateway answers, lets the join go on, and waits for two such answers.
fn meet_gateway(lake: &Lake, join: &mut Running, mode: ServerMode) {
    let before = lake.s3.counts().unwrap().refused;
    lake.release(mode);
    join.until(|_| lake.s3.counts().unwrap().refused >= before + 2);
}

#[test]
fn an_answer_that_is_no_log_entry_is_not_taken_for_a_rivals() {
    let lake = with_ids(Lake::alone());
    let mut join = held_at(&lake, Gate::Answer, &copy_ids("s3://lake/out", ""));
    meet_gateway(&lake, &mut join, ServerMode::Garbling);
    lake.release(ServerMode::Normal);
    assert!(!join.exits(0).stderr.contains("an earlier run"));
    python(&lake, "holds(1, 2)");
}

#[test]
fn an_answer_that_is_no_log_entry_is_not_read_as_an_empty_commit() {
    let lake = with_ids(Lake::alone());
    python(&lake, "append(1); delta().create_checkpoint(); append(2)");
    lake.s3.set_mode(ServerMode::Garbling).unwrap();
    let line = "join s3://lake/out ids --on id --into read";
    lake.shell.spawn(&format!("{line} --stall-timeout 5s")).exits(1);
    lake.release(ServerMode::Normal);
    lake.shell.ok(line);
    lake.shell.check_sql("read", "FROM 'ids/0.parquet'");
}

#[test]
fn a_write_that_lands_where_a_version_was_cleaned_away_is_no_commit() {
    let lake = with_ids(Lake::alone());
    python(&lake, "append(10)");
    for (flag, code, ids) in
        [("--replace", 1, "10, 11, 12"), ("--append", 0, "1, 2, 10, 11, 11, 12, 12")]
    {
        let join = held_at(&lake, Gate::Commit, &copy_ids("s3://lake/out", flag));
        python(&lake, "append(11); append(12); clean()");
        lake.release(ServerMode::Normal);
        join.exits(code);
        python(&lake, &format!("holds({ids})"));
    }
}

#[test]
fn a_commit_is_found_after_its_entry_was_cleaned_away_and_old_transactions_have_expired() {
    let lake = with_ids(Lake::alone());
    python(
        &lake,
        "append(10, configuration={'delta.setTransactionRetentionDuration': 'interval 0 seconds'})",
    );
    let line = copy_ids("s3://lake/out", "--append --job-id night --json");
    let join = held_at(&lake, Gate::Answer, &line);
    python(&lake, "append(11); clean()");
    lake.release(ServerMode::Normal);
    for outcome in [join.exits(0), lake.shell.ok(&line)] {
        let summary = outcome.json().unwrap();
        assert_eq!(summary["matches"]["left"]["matched"], 2);
        assert_eq!((&summary["delta_version"], &summary["rows"]), (&1.into(), &2.into()));
    }
    python(&lake, "holds(1, 2, 10, 11)");
}

#[test]
fn a_job_whose_log_is_deleted_under_it_ends_as_unknown_and_keeps_its_files() {
    // A second worker, or a second leader, would ask while the first waits, and might see the commit in time.
    let Lake { s3, shell } = Lake::alone();
    let cluster =
        Cluster::start(ClusterSpec { coordinators: 1, env: s3.env(), ..spec(1) }).unwrap();
    let lake = Lake { s3, shell: shell.on(&cluster) };
    lake.shell.ok(JOIN);
    // The files that this job has merged are deleted a little later, and must not be counted below.
    wait_until(|| !lake.s3.keys("out").unwrap().iter().any(|key| key.contains("_staging")));
    let flags = "--append --job-id j --stall-timeout 15s";
    let (join, files) = (lake.join_up_to(Gate::Answer, flags), data_files(&lake));
    python(&lake, "delete(keys('out/_delta_log/'))");
    lake.release(ServerMode::Normal);
    join.exits(3);
    wait_until(|| lake.shell.json("job j")["state"] == "unknown");
    lake.shell.fails(&format!("{JOIN} {flags}"), 3, &["has lost version 0"]);
    assert_eq!(data_files(&lake), files);
}

#[test]
fn a_job_past_its_intent_can_be_ended_by_force_and_its_write_may_still_land() {
    let (lake, _cluster) = Lake::on_cluster();
    let join = lake.join_up_to(Gate::Commit, "--job-id j");
    lake.shell.fails("cancel j", 1, &["too late", "--force"]);
    assert_eq!(lake.shell.fails("cancel j --force", 3, &["by force"])["state"], "unknown");
    join.exits(3);
    assert_eq!(lake.shell.json("status")["jobs"], serde_json::json!([]));
    lake.release(ServerMode::Normal);
    wait_until(|| lake.history("out") == ["j"]);
    lake.shell.ok(&format!("{JOIN} --how anti --replace"));
    lake.check_delta("out", 0, "inner");
    assert_eq!(lake.shell.json("job j")["state"], "unknown");
}

#[test]
fn a_repeat_reports_the_commit_of_a_job_that_had_ended_as_unknown() {
    for (into, format) in [("s3://lake/out", "delta"), (CATALOG_TABLE, "iceberg")] {
        let Lake { s3, shell } = with_ids(lake_with_catalog());
        let env = shell.env.clone();
        let cluster = Cluster::start(ClusterSpec { env, ..spec(2) }).unwrap();
        let lake = Lake { s3, shell: shell.on(&cluster) };
        let line = copy_ids(into, &format!("--append --format {format} --job-id j"));
        let join = held_at(&lake, Gate::Commit, &line);
        lake.shell.fails("cancel j --force", 3, &["by force"]);
        join.exits(3);
        assert_eq!(lake.shell.fails(&line, 3, &["by force"])["state"], "unknown");

        lake.release(ServerMode::Normal);
        let read = match format {
            "delta" => "holds(1, 2)",
            _ => "expect(iceberg().scan().to_arrow(), [1, 2])",
        };
        wait_until(|| {
            lake.s3.run_python(&lake.shell.path(""), &format!("{PRELUDE}{read}")).is_ok()
        });
        for line in [&line, &line, "job j"] {
            let report = lake.shell.json(line);
            assert_eq!((&report["state"], &report["rows"]), (&"committed".into(), &2.into()));
            assert_eq!(report["matches"]["left"]["matched"], 2, "{report}");
        }
        python(&lake, read);
    }
}

#[test]
fn a_repeat_with_no_cluster_reports_the_counts_of_matches() {
    let lake = with_ids(Lake::alone());
    for into in ["s3://lake/out", "s3://lake/iceberg --format iceberg", "plain"] {
        let line = copy_ids(into, "--how left --right-where id=1 --job-id j");
        let first = lake.shell.json(&line)["matches"].clone();
        assert_eq!(first["left"], serde_json::json!({"matched": 1, "unmatched": 1}));
        assert_eq!(lake.shell.json(&line)["matches"], first, "{into}");
    }
}

/// Whether the Iceberg table in `out` has its metadata file of this number.
fn has_metadata(lake: &Lake, version: usize) -> bool {
    let name = format!("metadata/v{version}.metadata.json");
    lake.s3.keys("out").unwrap().iter().any(|key| key.ends_with(&name))
}

#[track_caller]
fn assert_hint(lake: &Lake, version: usize) {
    let hint = "s3.get_object(Bucket='lake', Key='out/metadata/version-hint.text')['Body'].read()";
    python(lake, &format!("hint = int({hint})\nassert hint == {version}, f'the hint is {{hint}}'"));
}

#[test]
fn a_repeat_that_finds_an_unknown_jobs_commit_in_a_folder_shows_it_to_readers_of_the_hint() {
    let Lake { s3, shell } = with_ids(Lake::alone());
    let cluster = Cluster::start(ClusterSpec { env: s3.env(), ..spec(1) }).unwrap();
    let lake = Lake { s3, shell: shell.on(&cluster) };
    let line = copy_ids("s3://lake/out", "--append --format iceberg");
    // The first makes the table. The second has a generated name, and so no receipt.
    for (version, flags) in [(1, "--job-id j"), (2, "")] {
        let join = held_at(&lake, Gate::Answer, &format!("{line} {flags}"));
        let status = lake.shell.json("status");
        let name = status["jobs"][0]["job"].as_str().unwrap();
        lake.shell.fails(&format!("cancel {name} --force"), 3, &["by force"]);
        join.exits(3);
        cluster.kill(Node::Worker(0));
        lake.release(ServerMode::Normal);
        assert!(has_metadata(&lake, version));

        cluster.restart(Node::Worker(0)).unwrap();
        assert_eq!(lake.shell.json(&format!("{line} --job-id {name}"))["rows"], 2);
        assert_hint(&lake, version);
        assert!(!has_metadata(&lake, version + 1));
    }
}

#[test]
fn a_retry_that_finds_an_earlier_commit_in_a_folder_shows_it_to_readers_of_the_hint() {
    let lake = with_ids(Lake::alone());
    for version in [1, 2] {
        let flags = format!("--append --format iceberg --job-id j{version}");
        let line = copy_ids("s3://lake/out", &flags);
        // This kills it.
        drop(held_at(&lake, Gate::Answer, &line));
        lake.release(ServerMode::Normal);
        assert_eq!(lake.shell.json(&line)["rows"], 2);
        assert_hint(&lake, version);
        assert!(!has_metadata(&lake, version + 1));
    }
}

#[test]
fn a_dry_run_of_a_repeat_leaves_the_hint_as_it_is() {
    let lake = with_ids(Lake::alone());
    let line = copy_ids("s3://lake/out", "--append --format iceberg --job-id j");
    drop(held_at(&lake, Gate::Answer, &line));
    lake.release(ServerMode::Normal);
    lake.shell.ok(&format!("{line} --dry-run"));
    assert_eq!(lake.s3.counts().unwrap().hint_writes, 0);
}

#[test]
fn a_write_of_the_hint_that_arrives_late_hides_no_later_commit() {
    let lake = with_ids(Lake::alone());
    let line = |id| copy_ids("s3://lake/out", &format!("--append --format iceberg --job-id {id}"));
    let hint_writes = || lake.s3.counts().unwrap().hint_writes;
    // The first late write would make the hint, and the second would replace it.
    for (late, later, version) in [("a", "b", 2), ("c", "d", 4)] {
        drop(held_at(&lake, Gate::Hint, &line(late)));
        lake.shell.ok(&line(later));
        assert_hint(&lake, version);
        let before = hint_writes();
        lake.release(ServerMode::Normal);
        wait_until(|| hint_writes() > before);
        assert_hint(&lake, version);
    }
}

#[test]
fn a_late_write_of_the_hint_hides_no_commit_in_a_store_that_cannot_replace_on_a_condition() {
    let lake = with_ids(Lake::alone());
    let flags = "--append --format iceberg --sole-writer";
    let line = |id| copy_ids("s3://lake/out", &format!("{flags} --job-id {id}"));
    let hint_writes = || lake.s3.counts().unwrap().hint_writes;
    lake.s3.set_mode(ServerMode::CreateOnly).unwrap();
    lake.shell.ok(&line("first"));
    drop(held_at(&lake, Gate::Hint, &line("late")));
    lake.shell.ok(&line("later"));
    assert_hint(&lake, 3);
    let before = hint_writes();
    lake.release(ServerMode::CreateOnly);
    wait_until(|| hint_writes() > before);
    assert_hint(&lake, 3);

    // Against `--sole-writer`, another program makes the later commit, and the hint goes back.
    drop(held_at(&lake, Gate::Hint, &line("last")));
    python(
        &lake,
        "latest = s3.get_object(Bucket='lake', Key='out/metadata/v4.metadata.json')['Body'].read()\n\
         s3.put_object(Bucket='lake', Key='out/metadata/v5.metadata.json', Body=latest)\n\
         s3.put_object(Bucket='lake', Key='out/metadata/version-hint.text', Body=b'5')",
    );
    let before = hint_writes();
    lake.release(ServerMode::CreateOnly);
    wait_until(|| hint_writes() > before);
    known_issue("K49", "the hint is 4", || assert_hint(&lake, 5));

    // The engine looks past the hint, and a repeat mends it.
    let read = lake.shell.json("join s3://lake/out s3://lake/ids --on id --how semi --into read");
    assert_eq!(read["rows"], 8);
    lake.shell.ok(&line("later"));
    assert_hint(&lake, 5);
}

#[test]
fn a_conditional_write_of_the_hint_that_keeps_failing_is_not_made_without_its_condition() {
    let lake = with_ids(Lake::alone());
    // Without `--sole-writer`, the probe of the store would meet the failures first.
    let flags = "--append --format iceberg --sole-writer --stall-timeout 10m";
    let line = copy_ids("s3://lake/out", flags);
    lake.shell.ok(&line);
    lake.s3.set_mode(ServerMode::Contended).unwrap();
    let mut join = lake.shell.spawn(&line);
    // The client gives a request up after seven tries.
    join.until(|_| lake.s3.counts().is_ok_and(|it| it.refused > 7 || it.hint_writes > 1));
    assert_hint(&lake, 1);
    lake.release(ServerMode::Normal);
    join.exits(0);
    assert_hint(&lake, 2);
}

const METADATA: &str = "def metadata(version):
    return json.load(s3.get_object(Bucket='lake', Key=f'out/metadata/v{version}.metadata.json')['Body'])
table = metadata(1)
";

/// Makes an Iceberg table in a folder, has Python `change` its metadata, and returns a line that appends.
fn with_changed_metadata(lake: &Lake, change: &str) -> String {
    let line = copy_ids("s3://lake/out", "--append --format iceberg");
    lake.shell.ok(&line);
    let save =
        "s3.put_object(Bucket='lake', Key='out/metadata/v1.metadata.json', Body=json.dumps(table))";
    python(lake, &format!("{METADATA}{change}\n{save}"));
    line
}

#[test]
fn a_commit_in_a_folder_keeps_what_iceberg_defines_in_version_3_and_the_order_of_snapshots() {
    let lake = with_ids(Lake::alone());
    let change = "[first] = table['snapshots']
first |= {'first-row-id': 0, 'added-rows': 2}
table['snapshots'] += [first | {'snapshot-id': 99 - it, 'sequence-number': it} for it in range(2, 20)]
id = first['snapshot-id']
file = {'snapshot-id': id, 'statistics-path': 's3://lake/s', 'file-size-in-bytes': 9}
blob = {'type': 't', 'snapshot-id': id, 'sequence-number': 1, 'fields': [1], 'properties': {'ndv': '2'}}
table |= {'format-version': 3, 'next-row-id': 2, 'last-column-id': 2, 'last-sequence-number': 19,
    'properties': {'owner': 'depot'}, 'partition-statistics': [file],
    'statistics': [file | {'file-footer-size-in-bytes': 4, 'blob-metadata': [blob]}],
    'encryption-keys': [{'key-id': 'k', 'encrypted-key-metadata': 'AAEC', 'encrypted-by-id': 'm'}]}
table['refs']['old'] = {'snapshot-id': id, 'type': 'tag', 'max-ref-age-ms': 7}
table['schemas'][0]['fields'].append(
    {'id': 2, 'name': 'day', 'required': False, 'type': 'date', 'doc': 'd', 'initial-default': '1969-01-02'})";
    lake.shell.ok(&with_changed_metadata(&lake, change));
    let check = "next = metadata(2)
for key in ['properties', 'statistics', 'partition-statistics', 'encryption-keys', 'schemas']:
    assert next[key] == table[key], next[key]
assert next['refs']['old'] == table['refs']['old']
assert next['snapshots'][:-1] == table['snapshots'], next['snapshots']
assert (next['snapshots'][-1]['first-row-id'], next['next-row-id']) >= (2, 4)";
    python(&lake, &format!("{METADATA}{check}"));
}

#[test]
fn a_table_of_version_1_that_states_no_last_partition_id_gets_the_right_one() {
    let lake = with_ids(Lake::alone());
    let change = "field = {'source-id': 1, 'field-id': 1000, 'name': 'id', 'transform': 'identity'}
table |= {'format-version': 1, 'schema': table['schemas'][0], 'partition-spec': []}
table['partition-specs'].append({'spec-id': 1, 'fields': [field]})
del table['last-partition-id']";
    lake.shell.ok(&with_changed_metadata(&lake, change));
    python(&lake, &format!("{METADATA}assert metadata(2)['last-partition-id'] == 1000"));
}

#[test]
fn a_default_that_cannot_be_written_again_refuses_the_join_and_ends_no_process() {
    for (kind, default) in [
        ("'timestamptz'", "early"),
        ("'timestamptz_ns'", "early"),
        ("'time'", "'23:59:60'"),
        ("{'type': 'list', 'element-id': 3, 'element': tz, 'element-required': False}", "[early]"),
        (
            "{'type': 'map', 'key-id': 3, 'key': 'int', 'value-id': 4, 'value': tz, 'value-required': False}",
            "{'keys': [1], 'values': [early]}",
        ),
        (
            "{'type': 'struct', 'fields': [{'id': 3, 'name': 'at', 'required': False, 'type': tz}]}",
            "{'3': early}",
        ),
    ] {
        let lake = with_ids(Lake::alone());
        let change = format!(
            "tz, early = 'timestamptz', '1969-12-31T23:59:59.999000+00:00'
table |= {{'format-version': 3, 'next-row-id': 2, 'last-column-id': 4}}
table['schemas'][0]['fields'].append(
    {{'id': 2, 'name': 'seen', 'required': False, 'type': {kind}, 'initial-default': {default}}})"
        );
        lake.shell.fails(&with_changed_metadata(&lake, &change), 2, &["`seen`", "before 1970"]);
    }
}

#[test]
fn files_that_are_vacuumed_after_the_intent_are_not_committed() {
    let lake = with_ids(lake_with_catalog());
    let join = held_at(&lake, Gate::Commit, &copy_ids(CATALOG_TABLE, "--stall-timeout 15s"));
    python(&lake, "delete(it for it in keys('out/data/') if it.endswith('.parquet'))");
    lake.release(ServerMode::Withholding);
    wait_until(|| lake.s3.counts().unwrap().refused > 0);
    lake.release(ServerMode::Normal);
    join.exits(3);
    assert_eq!(lake.history("out"), [""; 0]);
}

#[test]
fn a_replacement_does_not_bring_back_rows_whose_removal_was_not_marked_as_it_should_be() {
    // Up to release 0.9 at least, pyiceberg left a removed file the id of the snapshot that added it.
    let old_id = "entries = _DeleteFiles._deleted_entries
def with_old_id(self):
    for entry in (found := entries(self)):
        entry.snapshot_id = self._parent_snapshot_id
    return found
_DeleteFiles._deleted_entries = with_old_id";
    for writer in [old_id, "_DeleteFiles._manifests = lambda self: []"] {
        let lake = with_ids(lake_with_catalog());
        lake.shell.ok(&copy_ids(CATALOG_TABLE, ""));
        let line = format!("join {CATALOG_TABLE} s3://lake/ids --on id --into {CATALOG_TABLE}");
        let join = held_at(&lake, Gate::Read, &format!("{line} --replace"));
        let import = "from pyiceberg.table.update.snapshot import _DeleteFiles";
        python(&lake, &format!("{import}\n{writer}\niceberg().delete('id < 9')"));
        lake.release(ServerMode::Normal);
        assert!(join.exits(1).stderr.contains("changed rows that this job would remove"));
        python(&lake, "expect(iceberg().scan().to_arrow(), [])");
    }
}

const FIRST_VERSIONS: [(&str, &str); 2] = [
    ("delta", "out/_delta_log/00000000000000000000.json"),
    ("iceberg", "out/metadata/v1.metadata.json"),
];

/// Gives a table of one version another id.
fn make_again(lake: &Lake, first: &str) {
    let code = format!(
        r#"import re, uuid
text = s3.get_object(Bucket='lake', Key='{first}')['Body'].read().decode()
old = re.search('"(?:id|table-uuid)":"(.*?)"', text)[1]
s3.put_object(Bucket='lake', Key='{first}', Body=text.replace(old, str(uuid.uuid4())))"#
    );
    python(lake, &code);
}

#[test]
fn an_intent_is_not_applied_to_another_table_that_has_got_as_far() {
    for (format, first) in FIRST_VERSIONS {
        let lake = with_ids(Lake::alone());
        let line = copy_ids("s3://lake/out", &format!("--format {format} --replace"));
        lake.shell.ok(&line);
        let join = held_at(&lake, Gate::Commit, &format!("{line} --stall-timeout 15s"));
        make_again(&lake, first);
        lake.release(ServerMode::Withholding);
        wait_until(|| lake.s3.counts().unwrap().refused > 0);
        lake.release(ServerMode::Normal);
        join.exits(3);
        python(&lake, "assert not keys('out/metadata/v2') + keys(f'out/_delta_log/{1:020}')");
    }
}

#[test]
fn a_write_that_has_landed_in_another_table_is_not_reported_as_committed() {
    std::thread::scope(|scope| {
        for (format, first) in FIRST_VERSIONS {
            for mode in ["--replace", "--append"] {
                scope.spawn(move || {
                    let lake = with_ids(Lake::alone());
                    let line = copy_ids("s3://lake/out", &format!("--format {format} {mode}"));
                    lake.shell.ok(&line);
                    let join = held_at(&lake, Gate::Commit, &format!("{line} --stall-timeout 15s"));
                    make_again(&lake, first);
                    lake.release(ServerMode::Normal);
                    join.exits(3);
                    let keys = lake.s3.keys("out").unwrap();
                    let versions = keys.iter().filter(|it| it.ends_with(".json")).count();
                    known_issue("K4", "it has landed", || assert_eq!(versions, 1, "it has landed"));
                });
            }
        }
    });
}

#[test]
fn a_join_commits_to_a_catalogs_table_that_is_upgraded_to_version_3_after_its_intent() {
    let lake = with_ids(lake_with_catalog());
    let line = copy_ids(CATALOG_TABLE, "--append --stall-timeout 30s");
    lake.shell.ok(&line);
    let join = held_at(&lake, Gate::Commit, &line);
    python(&lake, "iceberg().catalog._session.post(f'{uri}/catalog/out/upgrade')");
    lake.release(ServerMode::Normal);
    join.exits(0);
}

#[test]
fn a_new_table_keeps_the_properties_that_its_catalog_gives_it() {
    let lake = with_ids(lake_with_catalog());
    for flags in ["", "--append"] {
        lake.shell.ok(&copy_ids("iceberg:lake.db.apart", flags));
    }
    let has_data = |folder| lake.s3.keys(folder).unwrap().iter().any(|it| it.ends_with(".parquet"));
    assert_eq!(["apart", "elsewhere"].map(has_data), [false, true]);
}

#[test]
fn a_gateways_404_is_not_taken_for_a_missing_table() {
    let lake = with_ids(lake_with_catalog());
    let line = copy_ids(CATALOG_TABLE, "--append --job-id night");
    lake.shell.ok(&line);
    for line in [format!("join {CATALOG_TABLE} ids --on id --into read --replace"), line] {
        for mode in [ServerMode::Unrouted, ServerMode::UnroutedInJson] {
            lake.s3.set_mode(mode).unwrap();
            assert_eq!(lake.shell.json(&line)["rows"], 2);
        }
    }
    assert!(lake.s3.counts().unwrap().refused > 0);
}

#[test]
fn a_gateways_404_is_not_taken_for_a_missing_file_of_a_folder() {
    let lake = with_ids(Lake::alone());
    let line = copy_ids("s3://lake/out", "--format iceberg --append");
    lake.shell.ok(&line);
    lake.shell.ok(&line);
    python(&lake, "s3.put_object(Bucket='lake', Key='out/metadata/version-hint.text', Body='1')");
    lake.s3.set_mode(ServerMode::SecondUnrouted).unwrap();
    let mut join = lake.shell.spawn("join s3://lake/out ids --on id --into read");
    join.until(|_| lake.s3.counts().unwrap().refused > 4);
    lake.release(ServerMode::Normal);
    join.exits(0);
    lake.shell.check_sql("read", "FROM 'ids/0.parquet' UNION ALL FROM 'ids/0.parquet'");
}

#[test]
fn a_store_whose_own_404_has_no_body_takes_an_iceberg_folder() {
    let lake = with_ids(Lake::alone());
    lake.s3.set_mode(ServerMode::Terse).unwrap();
    for _ in 0..2 {
        lake.shell.ok(&copy_ids("s3://lake/out", "--format iceberg --append"));
    }
}

#[test]
fn a_commit_that_the_catalog_turns_down_fails_its_job_with_the_reason() {
    let lake = with_ids(lake_with_catalog());
    lake.shell.ok(&copy_ids(CATALOG_TABLE, "--append"));
    lake.s3.set_mode(ServerMode::AppendOnly).unwrap();
    lake.shell.fails(
        &copy_ids(CATALOG_TABLE, "--replace --stall-timeout 30s"),
        2,
        &["400 Bad Request"],
    );
    python(&lake, "assert len(iceberg().snapshots()) == 1");
}

#[test]
fn a_job_whose_commit_is_always_refused_keeps_no_other_out() {
    let Lake { s3, shell } = with_ids(lake_with_catalog());
    let cluster = Cluster::start(ClusterSpec { env: shell.env.clone(), ..spec(2) }).unwrap();
    let lake = Lake { s3, shell: shell.on(&cluster) };
    lake.shell.ok(&copy_ids(CATALOG_TABLE, "--append"));
    // A request that has no clear answer keeps the job from failing on the refusals that follow.
    lake.s3.set_mode(ServerMode::Withholding).unwrap();
    let mut refused = lake.shell.spawn(&copy_ids(CATALOG_TABLE, "--replace --stall-timeout 10m"));
    refused.until(|_| lake.s3.counts().unwrap().refused > 0);
    meet_gateway(&lake, &mut refused, ServerMode::AppendOnly);
    lake.shell.ok(&copy_ids(CATALOG_TABLE, "--append"));
    refused.exits(1);
    python(&lake, "expect(iceberg().scan().to_arrow(), [1, 1, 2, 2])");
}

#[test]
fn a_folder_gets_its_first_hint_before_its_second_commit() {
    let lake = with_ids(Lake::alone());
    let line = copy_ids("s3://lake/out", "--format iceberg --append");
    lake.shell.ok(&line);
    python(&lake, "delete(['out/metadata/version-hint.text'])");
    let join = held_at(&lake, Gate::Hint, &line);
    assert!(!has_metadata(&lake, 2), "a crash now would leave the folder looking like a catalog's");
    lake.release(ServerMode::Normal);
    join.exits(0);
}

#[test]
fn a_conflict_on_the_first_write_of_a_probe_does_not_condemn_the_store() {
    let lake = with_ids(Lake::alone());
    lake.s3.set_mode(ServerMode::Conflicting).unwrap();
    lake.shell.ok(&copy_ids("s3://lake/out", ""));
    assert!(lake.s3.counts().unwrap().refused > 0);
}

#[test]
fn a_join_whose_commit_a_catalog_may_still_accept_does_not_report_failure() {
    let lake = with_ids(lake_with_catalog());
    let line = copy_ids(CATALOG_TABLE, "--append");
    let rename =
        |from, to| format!("iceberg().update_schema().rename_column('{from}', '{to}').commit()");
    lake.shell.ok(&line);
    let mut join = held_at(&lake, Gate::Commit, &line);
    meet_gateway(&lake, &mut join, ServerMode::Withholding);
    python(&lake, &rename("id", "other"));
    assert!(join.exits(3).stderr.contains("if that change were undone"));
    python(&lake, &rename("other", "id"));
    lake.s3.deliver_withheld().unwrap();
    python(&lake, "expect(iceberg().scan().to_arrow(), [1, 1, 2, 2])");
}

#[test]
fn a_job_id_commits_once_to_an_iceberg_table_whose_history_is_gone() {
    let lake = with_ids(lake_with_catalog());
    let line = copy_ids(CATALOG_TABLE, "--append --job-id night");
    let first = lake.shell.json(&line);
    let forget = r#"
iceberg().append(pa.table({"id": [3]}))
iceberg().maintenance.expire_snapshots().by_id(iceberg().snapshots()[0].snapshot_id).commit()
delete(it for it in keys("out/metadata/") if it.endswith(".json") and it not in iceberg().metadata_location)
"#;
    python(&lake, forget);
    let repeat = lake.shell.json(&line);
    for field in ["iceberg_snapshot_id", "matches"] {
        assert_eq!(repeat[field], first[field]);
    }
    lake.shell.fails(&format!("{line} --how semi"), 2, &["another --job-id"]);
    python(&lake, "expect(iceberg().scan().to_arrow(), [1, 2, 3])");
}

#[test]
fn a_join_of_a_table_into_itself_finds_its_own_commit_when_it_is_run_again() {
    let shell = &with_ids(Lake::alone()).shell;
    for format in ["delta", "iceberg"] {
        shell.ok(&format!("join ids ids --on id --into {format} --format {format}"));
        let line = format!("join {format} ids --on id --into {format} --append --job-id again");
        shell.ok(&line);
        assert!(shell.ok(&line).stderr.contains("an earlier run"));
        assert_eq!(
            shell.json(&format!("join {format} ids --on id --into {format}-read"))["rows"],
            4
        );
    }
}

#[test]
fn a_replacement_keeps_the_commits_that_came_after_it_read_the_table_under_any_name() {
    let (lake, _cluster) = Lake::on_cluster();
    let lake = with_ids(lake);
    let replace = |input| {
        format!("join {input} s3://lake/ids --on id --how left --into s3://lake/out --replace")
    };
    python(&lake, "append(1)");
    let join = held_at(&lake, Gate::Read, &replace("s3a://lake/out"));
    python(&lake, "append(2)");
    lake.release(ServerMode::Normal);
    // A new leader lists the table again, and then the join has read the appended row.
    let outcome = join.wait();
    let is_refused = outcome.stderr.contains("changed rows that this job would remove");
    assert_eq!(outcome.code, Some(is_refused.into()), "{outcome:#?}");
    python(&lake, "holds(1, 2)");

    lake.shell.ok("attach earlier s3://lake/out");
    python(&lake, "append(3)");
    lake.shell.fails(&replace("earlier"), 1, &["changed rows that this job would remove"]);
    lake.shell.ok("attach earlier s3://lake/out --replace");
    lake.shell.ok(&replace("earlier"));
    python(&lake, "holds(1, 2, 3)");
}

#[test]
fn a_table_that_a_join_names_in_two_ways_is_read_at_one_version() {
    let (lake, _cluster) = Lake::on_cluster();
    python(&lake, "append(1)");
    let line = "join s3://lake/out s3a://lake/out/ --on id --how full --into both --json";
    let join = held_at(&lake, Gate::Read, line);
    python(&lake, "append(2)");
    lake.release(ServerMode::Normal);
    // A new leader lists the table again, so it may be either version. Every row finds itself.
    let summary = join.exits(0).json().unwrap();
    let all = serde_json::json!({"matched": summary["rows"], "unmatched": 0});
    assert_eq!(summary["matches"], serde_json::json!({"left": all, "right": all}));
    assert!(summary["rows"] == 1 || summary["rows"] == 2, "{summary}");

    let lake = with_ids(lake_with_catalog());
    lake.shell.ok(&copy_ids(CATALOG_TABLE, ""));
    let line =
        format!("join {CATALOG_TABLE} {CATALOG_TABLE}@main --on id --how full --into both --json");
    let join = held_at(&lake, Gate::Read, &line);
    python(&lake, "iceberg().append(pa.table({'id': [3]}))");
    lake.release(ServerMode::Normal);
    assert_eq!(join.exits(0).json().unwrap()["rows"], 2);
}

#[test]
fn no_result_is_written_inside_another_table() {
    let lake = with_ids(Lake::alone());
    let shell = &lake.shell;
    python(&lake, "append(1)");
    shell.ok(&copy_ids("delta", "--format delta"));
    shell.ok(&copy_ids("iceberg", "--format iceberg"));
    std::os::unix::fs::symlink(shell.path("iceberg/data"), shell.path("link")).unwrap();
    let linked = format!("file://{}", shell.path("link/new").display());
    let keys = lake.s3.keys("out").unwrap();
    for into in ["s3://lake/out/day=b", "delta/day=b/hub=c", "iceberg/data/new", &linked] {
        let formats = ["--format delta", "--format iceberg", ""];
        for format in formats {
            shell.fails(&copy_ids(into, format), 2, &["would delete the result"]);
        }
    }
    assert_eq!(lake.s3.keys("out").unwrap(), keys);
    assert!(!shell.path("delta/day=b").exists() && !shell.path("link/new").exists());
}

#[test]
fn release_0_1_does_not_take_an_append_for_a_whole_table() {
    let lake = with_ids(Lake::alone());
    lake.shell.ok(&copy_ids("s3://lake/out", "--append"));
    python(&lake, "assert next(iter(delta().history()))['engineInfo'].startswith('lazyjoin/')");
}

#[test]
fn a_file_that_is_overwritten_before_the_commit_is_not_published() {
    let (lake, _cluster) = Lake::on_cluster();
    let join = lake.join_up_to(Gate::Inspections, "");
    python(
        &lake,
        "for name in [it for it in keys('out/') if it.endswith('.parquet')]:
    sound = s3.get_object(Bucket='lake', Key=name)['Body'].read()
    s3.put_object(Bucket='lake', Key=name, Body=sound[:20] + b'DAMAGED!' + sound[28:])",
    );
    lake.release(ServerMode::Normal);
    let stderr = join.exits(1).stderr;
    assert!(stderr.contains("was damaged or overwritten before the commit"), "{stderr}");
    wait_until(|| lake.s3.keys("out").unwrap().is_empty());
}

#[test]
fn a_job_id_commits_once_to_a_plain_folder() {
    let lake = with_ids(Lake::alone());
    let shell = &lake.shell;
    python(&lake, "pq.write_table(pa.table({'id': [1, 2], 'name': ['a', 'b']}), 'named.parquet')");
    for (into, flags) in [("flat", ""), ("parted", "--partition-by name")] {
        let join = |more| format!("join ids named.parquet --on id --into {into} {flags} {more}");
        let first = shell.json(&join("--job-id first"));
        let again = shell.json(&join("--job-id first"));
        assert_eq!((&again["rows"], &again["bytes"]), (&first["rows"], &first["bytes"]));
        shell.fails(&join("--job-id first --replace --left-where id=1"), 2, &["other arguments"]);
        for later in ["--replace --left-where id=1", "--replace --left-where id=1 --job-id next"] {
            shell.ok(&join(later));
            shell.fails(&join("--job-id first --replace"), 2, &["committed earlier"]);
            assert_eq!(
                shell.json(&format!("join {into} ids --on id --into read --replace"))["rows"],
                1
            );
        }
    }
    std::fs::remove_file(shell.path("flat/part-00000.parquet")).unwrap();
    let line =
        "join ids named.parquet --on id --into flat --replace --left-where id=1 --job-id next";
    shell.fails(line, 2, &["committed earlier"]);
}

#[test]
fn a_join_that_replaces_a_plain_folder_keeps_the_id_of_one_that_was_publishing() {
    let shell = Shell::new();
    let join =
        |into, id| format!("join scans parcels --on id --into {into} --replace --job-id {id}");
    shell.ok(&join("out", "first"));
    shell.ok(&join("staged", "rival"));
    // The test plays the rival, which holds the lock from its reading of the record to its commit.
    let lock = std::fs::File::open(shell.path("out")).unwrap();
    lock.lock().unwrap();
    let mut waiting = shell.spawn(&join("out", "last"));
    waiting.until(|it| it.stderr().contains("to unlock `out`"));
    let record = |folder| shell.path(folder).join(".lazyjoin-jobs");
    std::fs::rename(record("staged"), record("out")).unwrap();
    drop(lock);
    waiting.exits(0);
    shell.fails(&join("out", "rival"), 2, &["committed earlier"]);
}

/// The table `out` has one version, which release 0.1 committed as the job `old`.
fn lake_of_0_1() -> Lake {
    let lake = with_ids(Lake::alone());
    python(
        &lake,
        "append(7)
entry = 'out/_delta_log/00000000000000000000.json'
lines = s3.get_object(Bucket='lake', Key=entry)['Body'].read().decode().splitlines()
info = {'operationParameters': {'mode': 'Overwrite'}, 'engineInfo': 'lazyjoin', 'txnId': '1', 'userMetadata': 'old'}
lines = [json.dumps({'commitInfo': info})] + [it for it in lines if 'commitInfo' not in it]
s3.put_object(Bucket='lake', Key=entry, Body='\\n'.join(lines))",
    );
    lake
}

#[test]
fn a_job_id_of_release_0_1_that_was_cleaned_away_unrecorded_does_not_commit_again() {
    let lake = lake_of_0_1();
    python(&lake, "append(8); clean()");
    let code = lake.shell.spawn(&copy_ids("s3://lake/out", "--replace --job-id old")).wait().code;
    lazyjoin_testbed::known_issue("K13", "it ran again", || {
        assert_eq!(code, Some(2), "it ran again")
    });
}

#[test]
fn a_job_id_that_release_0_1_committed_does_not_commit_again() {
    let lake = lake_of_0_1();
    let old = copy_ids("s3://lake/out", "--replace --job-id old");
    lake.shell.fails(&old, 2, &["`old` committed"]);
    lake.shell.ok(&copy_ids("s3://lake/out", "--append --job-id new"));
    python(&lake, "delta().create_checkpoint(); append(8)");
    lake.shell.fails(&old, 2, &["`old` committed"]);
    python(&lake, "holds(1, 2, 7, 8); clean()");
    lake.shell.fails(&old, 2, &["`old` committed"]);
    lake.shell.ok(&copy_ids("s3://lake/out", "--replace --job-id newer"));
    python(&lake, "append(9); clean(); holds(1, 2, 9)");
    lake.shell.fails(&old, 2, &["`old` committed"]);
}
