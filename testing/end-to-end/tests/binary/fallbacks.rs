//! A statement that starts over without its lookups keeps the promises of its first start.

use lazyjoin_testbed::s3::{Gate, ServerMode};
use lazyjoin_testbed::{Cluster, ClusterSpec, known_issue};

use crate::harness::spec;
use crate::s3::Lake;
use crate::table_logs::{held_at, python};

/// The cluster has the table `a`, and `t`, which is `s3://lake/out` with the ids below 1,000.
fn lake() -> (Lake, Cluster) {
    let Lake { s3, shell } = Lake::alone();
    let spec = ClusterSpec { env: s3.env(), memory_bytes: 64 << 20, ..spec(2) };
    let cluster = Cluster::start(spec).unwrap();
    let lake = Lake { s3, shell: shell.on(&cluster) };
    python(
        &lake,
        "pq.write_table(pa.table({'id': range(100_000)}), 'a.parquet')\n\
         write_deltalake('s3://lake/out', pa.table({'id': range(1000)}), storage_options=options)",
    );
    lake.shell.ok("load a a.parquet");
    lake.shell.ok("attach t s3://lake/out");
    (lake, cluster)
}

/// Its lookup in `t` takes 30 MB.
fn statement(flags: &str) -> String {
    format!(
        "sql `SELECT strpos(long, x.id::TEXT)::BIGINT AS id FROM a x FULL JOIN a y USING (id) \
         LEFT JOIN (SELECT id, rpad('x', 30000, id::TEXT) AS long FROM t) n ON n.id = x.id + y.id` {flags}"
    )
}

#[test]
fn a_fallback_knows_that_its_lookup_is_its_destination() {
    let (lake, _cluster) = lake();
    python(&lake, "append(1000)");
    lake.shell.fails(&statement("--into s3://lake/out --replace"), 1, &["changed rows"]);
    python(&lake, "holds(*range(1001))");
}

#[test]
fn a_fallback_counts_other_writers_from_the_first_start() {
    append_between_the_starts(&statement("--into s3://lake/other --replace"));
}

#[test]
fn a_refreshs_fallback_counts_other_writers_from_the_first_start() {
    append_between_the_starts(&statement("--into s3://lake/other --replace --refresh"));
}

fn append_between_the_starts(line: &str) {
    let (lake, _cluster) = lake();
    let append = "write_deltalake('s3://lake/other', pa.table({'id': [1]}), mode='append', storage_options=options)";
    python(&lake, append);
    // The lookup is read only once the job has looked at its destination.
    let job = held_at(&lake, Gate::Read, line);
    python(&lake, append);
    lake.release(ServerMode::Normal);
    assert!(job.exits(1).stderr.contains("changed rows"));
    assert!(!lake.shell.json(line)["stages"].as_array().unwrap().is_empty());
}

#[test]
fn a_statement_that_is_to_keep_its_cuts_does_not_fall_back_and_lose_them() {
    let (lake, _cluster) = lake();
    lake.shell.fails(&statement("--into r --keep-cuts"), 2, &["give more --memory"]);
    lake.shell.ok(&statement("--into r"));
}

#[test]
fn a_statement_keeps_its_cuts_though_its_lookup_is_too_large() {
    let (lake, _cluster) = lake();
    known_issue("B178", "give more --memory", || {
        lake.shell.ok(&statement("--into r --keep-cuts"));
    });
}
