//! Refreshes into tables that store a key otherwise than it was joined.

use std::fs;
use std::process::Command;

use crate::s3::Lake;

const REFRESH: &str = "join scans parcels --on k --how right --into s3://lake/out --refresh";

impl Lake {
    /// Five days of scans, each of which has the only partners of two parcels. `key` is made of their number `n`.
    fn with_days(key: &str) -> Lake {
        let lake = Lake::alone();
        for table in ["scans", "parcels"].map(|it| lake.shell.path(it)) {
            fs::remove_dir_all(&table).and_then(|()| fs::create_dir(&table)).unwrap();
        }
        for day in 0..5 {
            let rows = format!("(SELECT 2 * {day} + i % 2 AS n, i FROM range(200) t(i))");
            lake.shell.sql(&format!(
                "COPY (SELECT {key} AS k, i AS v FROM {rows}) TO 'scans/{day}.parquet'"
            ));
        }
        lake.shell.sql(&format!(
            "COPY (SELECT {key} AS k, n AS w FROM range(10) t(n)) TO 'parcels/0.parquet'"
        ));
        lake
    }

    /// `deltalake` must find the first day's two parcels alone, beside the other days' pairs.
    #[track_caller]
    fn check_first_day_expired(&self) {
        let code = "import pyarrow as pa\nfrom deltalake import DeltaTable, QueryBuilder\n\
             table = DeltaTable('s3://lake/out', storage_options=options)\n\
             rows = pa.table(QueryBuilder().register('t', table).execute('SELECT * FROM t').read_all())\n\
             alone = sorted(it['w'] for it in rows.to_pylist() if it['v'] is None)\n\
             assert (rows.num_rows, alone) == (802, [0, 1]), (rows.num_rows, alone)";
        // This reader holds Python's global lock while it waits, which would stop a server in its process.
        let apart = format!(
            "import subprocess, sys\n\
             code = f'import os; options = {{options}}\\n' + \"\"\"{code}\nos._exit(0)\"\"\"\n\
             done = subprocess.run([sys.executable, '-c', code], capture_output=True)\n\
             assert done.returncode == 0, done.stderr"
        );
        self.s3.run_python(&self.shell.path(""), &apart).unwrap();
    }
}

/// `column` is the arguments of the key's `Field` in the table, after its name.
fn expire_a_day(key: &str, column: &str, partitions: &str) {
    let lake = Lake::with_days(key);
    let create = format!(
        "from deltalake import DeltaTable, Field, Schema\n\
         schema = Schema([Field('k', {column}), Field('v', 'long'), Field('w', 'long')])\n\
         DeltaTable.create('s3://lake/out', schema, partition_by={partitions}, storage_options=options, \
         configuration={{'delta.enableDeletionVectors': 'true'}})"
    );
    lake.s3.run_python(&lake.shell.path(""), &create).unwrap();
    lake.shell.ok(&format!("{REFRESH} --replace"));
    fs::remove_file(lake.shell.path("scans/0.parquet")).unwrap();
    assert_eq!(lake.shell.json(REFRESH)["refresh"], "incremental");
    lake.check_first_day_expired();
}

#[test]
fn a_row_that_loses_its_partners_stays_though_its_key_is_padded() {
    expire_a_day("'p' || n", "'string', metadata={'__CHAR_VARCHAR_TYPE_STRING': 'char(8)'}", "[]");
}

#[test]
fn a_row_that_loses_its_partners_stays_though_its_key_is_a_partition_column() {
    expire_a_day("' p/' || n", "'string'", "['k']");
}

#[test]
fn a_row_that_loses_its_partners_stays_though_its_key_is_widened() {
    expire_a_day("n::INT - 1", "'long'", "[]");
    expire_a_day("n::INT + 1", "'double'", "[]");
    expire_a_day("n::INT + 1", "'decimal(12,2)'", "[]");
    expire_a_day("DATE '2027-01-01' + n::INT", "'timestamp_ntz'", "[]");
}

/// `fixtures/refreshed/make.py` says how the table came to lack rows.
fn left_wrong(fixture: &str) -> Lake {
    let lake = Lake::alone();
    let Lake { s3, shell } = &lake;
    ["scans", "parcels"].iter().for_each(|it| fs::remove_dir_all(shell.path(it)).unwrap());
    let archive =
        format!("{}/tests/fixtures/refreshed/{fixture}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["-xf", &archive, "-C"]).arg(shell.path("")).status();
    assert!(tar.unwrap().success());
    s3.put(&shell.path("out"), "out").unwrap();
    lake
}

const READ: &str = "join s3://lake/out parcels --on w --how semi --into read";

#[test]
fn the_next_refresh_mends_a_table_that_an_earlier_release_left_wrong() {
    let lake = left_wrong("48ea14f5");
    let shell = &lake.shell;
    assert_eq!(shell.json(READ)["rows"], 800);

    let reason = shell.json(REFRESH)["refresh_reason"].to_string();
    assert!(reason.contains("another release"), "{reason}");
    lake.check_first_day_expired();
    assert_eq!(shell.json(REFRESH)["refresh"], "unchanged");
}

#[test]
fn an_empty_partition_key_is_refused_as_in_a_full_join_and_either_remedy_mends_its_table() {
    for changes_input in [true, false] {
        let lake = left_wrong("48ea14f5-partitioned");
        let Lake { s3, shell } = &lake;
        for line in [REFRESH, REFRESH, &REFRESH.replace("--refresh", "--replace")] {
            shell.fails(line, 2, &["partition column `k` has empty strings", "nullif"]);
        }
        assert_eq!(shell.json(READ)["rows"], 801);
        assert!(!s3.keys("out").unwrap().iter().any(|it| it.ends_with("03.json")));

        let mut line = REFRESH.to_owned();
        if changes_input {
            fs::rename(shell.path("parcels/0.parquet"), shell.path("old.parquet")).unwrap();
            shell.sql(
                "COPY (SELECT nullif(k, '') AS k, w FROM 'old.parquet') TO 'parcels/0.parquet'",
            );
        } else {
            line += " --select `nullif(k, '') AS k, v, w`";
        }
        assert_eq!(shell.json(&line)["refresh"], "full");
        lake.check_first_day_expired();
        assert_eq!(shell.json(&line)["refresh"], "unchanged");
    }
}

#[test]
fn a_row_that_loses_its_partners_stays_though_its_empty_key_is_stored_as_null() {
    let lake = Lake::with_days("repeat('p', n)");
    let line = format!("{REFRESH} --partition-by k --select `nullif(k, '') AS k, v, w`");
    lake.shell.ok(&line);
    fs::remove_file(lake.shell.path("scans/0.parquet")).unwrap();
    assert_eq!(lake.shell.json(&line)["refresh"], "incremental");
    lake.check_first_day_expired();
}
