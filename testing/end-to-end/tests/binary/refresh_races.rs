//! Refreshes of Delta and Iceberg tables whose commit meets another writer's, or that lose their leader or files.

use std::fs;
use std::time::{Duration, SystemTime};

use lazyjoin_testbed::s3::{Gate, ServerMode};

use crate::harness::{self, Running, Shell, parquet_files, wait_until};
use crate::s3::{JOIN, Lake};
use crate::samples::{self, numbers, texts};

const FLAGS: &str = "--how left --refresh";

impl Lake {
    /// Gives some scans a parcel, so that their unmatched rows must be struck.
    pub fn add_parcel(&self, id: i64) {
        let columns = [("id", numbers(id..id + 1)), ("city", texts(0..1))];
        let name = format!("new-{id}.parquet");
        samples::write(&self.shell.path(&format!("parcels/{name}")), columns.clone());
        samples::write(&self.shell.path(&format!("{id}/{name}")), columns);
        self.s3.put(&self.shell.path(&id.to_string()), "parcels").unwrap();
    }

    /// Makes the table, and starts an incremental refresh of it that is held at the gate.
    fn refresh_up_to(&self, gate: Gate, format: &str) -> Running {
        self.add_parcel(1);
        self.shell.ok(&format!("{JOIN} {FLAGS} --format {format}"));
        self.add_parcel(2);
        self.join_up_to(gate, &format!("{FLAGS} --format {format} --json"))
    }

    /// Reads the table with its deletes, by a join that drops no row.
    pub fn check_refreshed(&self) {
        let copy = "join s3://lake/out s3://lake/parcels --on id --how anti --right-where id<0";
        let summary = self.shell.json(&format!("{copy} --into s3://lake/copy --replace"));
        self.check_delta("copy", summary["delta_version"].as_u64().unwrap() as usize, "left");
    }

    fn with_deltalake(&self, code: &str) {
        let open =
            "from deltalake import *\nt = DeltaTable('s3://lake/out', storage_options=options)";
        self.s3.run_python(&self.shell.path(""), &format!("{open}\n{code}")).unwrap();
    }

    fn count_keys(&self, part: &str) -> usize {
        self.s3.keys("out").unwrap().iter().filter(|key| key.contains(part)).count()
    }
}

/// A compaction changes no row, so `--replace` would go on. But its file has the rows that were to be struck.
#[test]
fn a_refresh_fails_if_the_table_is_compacted_under_it_and_leaves_nothing() {
    let lake = Lake::alone();
    lake.add_parcel(0);
    lake.shell.ok(&format!("{JOIN} {FLAGS}"));
    let refresh = lake.refresh_up_to(Gate::Commit, "delta");
    lake.with_deltalake("assert t.optimize.compact()['numFilesRemoved']");
    lake.release(ServerMode::Normal);
    let stderr = refresh.exits(1).stderr;
    assert!(stderr.contains("nothing was published"), "{stderr}");
    assert_eq!(["/record-", ".bin", "_staging"].map(|it| lake.count_keys(it)), [1, 1, 0]);
    assert_eq!(lake.shell.json(&format!("{JOIN} {FLAGS}"))["refresh"], "full");
    lake.check_refreshed();
}

#[test]
fn a_refresh_goes_on_after_a_commit_that_changed_no_file() {
    let lake = Lake::alone();
    let refresh = lake.refresh_up_to(Gate::Commit, "delta");
    lake.with_deltalake("t.alter.set_table_description('joined')");
    lake.release(ServerMode::Normal);
    let summary = refresh.exits(0).json().unwrap();
    assert_eq!(
        (&summary["refresh"], &summary["delta_version"]),
        (&"incremental".into(), &2.into())
    );
    lake.check_refreshed();
}

/// Of two joins that replace a table the later wins, but this one has only a part of the rows.
#[test]
fn a_refresh_fails_if_another_join_replaces_the_table_under_it() {
    for format in ["delta", "iceberg"] {
        let lake = Lake::alone();
        let refresh = lake.refresh_up_to(Gate::Inspections, format);
        refresh.signal(libc::SIGSTOP);
        lake.release(ServerMode::Normal);
        lake.shell.ok(&format!("{JOIN} --how left --replace --format {format}"));
        refresh.signal(libc::SIGCONT);
        let stderr = refresh.exits(1).stderr;
        assert!(stderr.contains("changed rows that this job would remove"), "{stderr}");
        lake.check_refreshed();
    }
}

#[test]
fn a_new_leader_ends_a_refresh_at_any_step() {
    for (gate, format) in
        [(Gate::Upload, "delta"), (Gate::Inspections, "iceberg"), (Gate::Answer, "delta")]
    {
        let (lake, cluster) = Lake::on_cluster();
        let refresh = lake.refresh_up_to(gate, format);
        cluster.kill(cluster.leader().unwrap());
        lake.release(ServerMode::Normal);
        assert_eq!(refresh.exits(0).json().unwrap()["refresh"], "incremental");
        wait_until(|| ["/record-", "_staging"].map(|it| lake.count_keys(it)) == [1, 0]);
        lake.check_refreshed();
    }
}

/// A job that is killed, or that ends in another epoch than it began in, leaves such files.
#[test]
fn a_refresh_deletes_the_hidden_files_that_were_abandoned_a_week_ago() {
    let (shell, refresh) = (Shell::new(), format!("{} --refresh --format delta", harness::JOIN));
    shell.ok(&refresh);
    let left = [6, 8].map(|days| {
        let path = shell.path(&format!("out/_lazyjoin/lazyjoin-{days:016x}/record-0"));
        fs::create_dir(path.parent().unwrap()).unwrap();
        let time = SystemTime::now() - Duration::from_secs(days * 86_400);
        fs::write(&path, "left").unwrap();
        fs::File::open(&path).unwrap().set_modified(time).unwrap();
        path
    });
    shell.ok(&format!("{refresh} --how left"));
    assert_eq!(left.map(|path| path.exists()), [true, false]);
    assert_eq!(shell.json(&format!("{refresh} --how left"))["refresh"], "unchanged");
}

#[test]
fn a_refresh_that_strikes_nothing_notices_that_a_data_file_is_gone() {
    for format in ["delta", "iceberg --sole-writer"] {
        let (shell, refresh) =
            (Shell::new(), format!("{} --refresh --format {format}", harness::JOIN));
        shell.ok(&refresh);
        fs::remove_file(&parquet_files(&shell.path("out"))[0]).unwrap();
        assert_eq!(shell.json(&refresh)["refresh"], "full");
        assert_eq!(shell.json(&refresh)["refresh"], "unchanged");
    }
}

/// Spark's checkpoints have the same effect, if the table has `delta.checkpoint.writeStatsAsJson` off.
#[test]
fn a_table_whose_log_has_lost_its_statistics_is_joined_in_full() {
    let shell = Shell::empty();
    let refresh = |moved: u32| {
        shell.sql(&format!(
            "COPY (SELECT id, id = {moved} AS moved FROM range(500) t(id)) TO 'small.parquet'"
        ));
        shell.json("join big.parquet small.parquet --on id --into out --format delta --refresh")
    };
    shell.sql(
        "COPY (SELECT i % 500 AS id, md5(i::TEXT) AS scan FROM range(5000) t(i)) TO 'big.parquet'",
    );
    refresh(1);
    let entry = shell.path(&format!("out/_delta_log/{:020}.json", 0));
    let text = fs::read_to_string(&entry).unwrap();
    fs::write(&entry, text.replace(r#""stats":"#, r#""other":"#)).unwrap();
    assert_eq!(refresh(2)["refresh"], "full");
    assert_eq!(refresh(3)["refresh"], "incremental");
}
