//! Refreshes of Delta and Iceberg tables whose commit meets another writer's, or loses its leader.

use lazyjoin_testbed::s3::{Gate, ServerMode};

use crate::harness::{Running, wait_until};
use crate::s3::{JOIN, Lake};
use crate::samples::{self, numbers, texts};

const FLAGS: &str = "--how left --refresh";

impl Lake {
    /// Gives some scans a parcel, so that their unmatched rows must be struck.
    fn add_parcel(&self, id: i64) {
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
    fn check_refreshed(&self) {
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
