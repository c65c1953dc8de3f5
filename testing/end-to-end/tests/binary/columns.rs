//! Keys with two names, `--suffixes` and `--select`.

use lazyjoin_testbed::{Cluster, ClusterSpec};

use crate::harness::{Shell, entries, spec};
use crate::match_counts;
use crate::samples::{self, numbers};

#[test]
fn a_name_that_both_tables_have_needs_suffixes_unless_it_is_left_out() {
    let shell = Shell::empty();
    shell.sql(
        "COPY (SELECT i AS id, i + 1 AS note, [i] AS tags FROM range(9) t(i)) TO 'a.parquet';
         COPY (SELECT -i AS id, i AS ref, 'b' AS note FROM range(5, 12) t(i)) TO 'b.parquet'",
    );
    let join = "join a.parquet b.parquet --on id=ref --how full --into out --replace";
    shell.fails(join, 2, &["`id`, `note` twice", "--suffixes"]);
    shell.fails(&format!("{join} --select note"), 2, &["`note` twice"]);
    shell.fails(&format!("{join} --suffixes _a,"), 2, &["`id` twice"]);
    shell.fails(&format!("{join} --suffixes _x,_x"), 2, &["two different suffixes"]);
    shell.fails(&format!("{join} --select tags,tags"), 2, &["`tags` twice"]);
    shell.fails(&format!("{join} --suffixes _a,_b --select note"), 2, &["no column", "note_a"]);

    let key = "coalesce(a.id, ref) AS id";
    for (flags, select) in [
        ("--suffixes ,_b", format!("{key}, a.note, tags, b.id AS id_b, b.note AS note_b")),
        ("--suffixes _a,_b --select note_b,tags,id", format!("b.note AS note_b, tags, {key}")),
        ("--select tags", "tags".into()),
    ] {
        shell.ok(&format!("{join} {flags}"));
        let tables = "'a.parquet' a FULL JOIN 'b.parquet' b ON a.id = ref";
        shell.check_sql("out", &format!("SELECT {select} FROM {tables}"));
    }
}

/// The tables are too small for local hot partitions to pay, so the hot key is shuffled.
#[test]
fn every_kind_of_join_is_exact_when_a_hot_key_is_split_across_workers() {
    let env = vec![("LAZYJOIN_LOG".into(), "lazyjoin_leader::join=trace".into())];
    let cluster = Cluster::start(ClusterSpec { memory_bytes: 16 << 20, env, ..spec(3) }).unwrap();
    let shell = Shell::empty().on(&cluster);
    shell.sql(
        "COPY (SELECT if(i % 3 > 0, 7, nullif(i % 5000, 9)) AS parcel, md5(i::TEXT) AS note, i AS n,
                   i % 8 AS file FROM range(240000) t(i)) TO 'scans' (FORMAT parquet, PARTITION_BY file);
         COPY (SELECT nullif(i % 9000, 10)::INTEGER AS id, i AS n, i % 2 AS file FROM range(3, 20000) t(i))
             TO 'parcels' (FORMAT parquet, PARTITION_BY file)",
    );
    shell.load_samples();
    let hot_tasks = || {
        let logs = Vec::from_iter(cluster.coordinators().map(|node| cluster.log(node)));
        let is_on_later_splits = |line: &&str| line.contains("Task(") && !line.contains(" l0..");
        logs.iter().flat_map(|log| log.lines()).filter(is_on_later_splits).count()
    };
    for how in ["inner", "left", "right", "full", "semi", "anti"] {
        let (select, sql) = match how {
            "semi" | "anti" => ("note,parcel", "note, parcel"),
            _ => ("note,parcel,n_p", "note, coalesce(parcel, id) AS parcel, p.n AS n_p"),
        };
        let tasks_before = hot_tasks();
        let summary = shell.json(&format!(
            "join scans parcels --on parcel=id --how {how} --into {how} --suffixes ,_p \
             --select {select} --left-where `n % 10 <> 4` --right-where `n <> 9007`"
        ));
        assert!(hot_tasks() > tasks_before, "the {how} join did not cut its hot partition");
        shell.ok(&format!("export {how} {how}"));
        let left = "(FROM 'scans/*/*.parquet' WHERE n % 10 <> 4) s";
        let right = "(FROM 'parcels/*/*.parquet' WHERE n <> 9007) p";
        shell
            .check_sql(how, &format!("SELECT {sql} FROM {left} {how} JOIN {right} ON parcel = id"));

        // Only a join that keeps unmatched right rows shows each of them every left key.
        let (left, right) =
            (format!("SELECT parcel AS key FROM {left}"), format!("SELECT id AS key FROM {right}"));
        let (found, counts) = (&summary["matches"], match_counts::expected(&shell, &left, &right));
        assert_eq!(found["left"], counts["left"], "{how}");
        let may_be_absent = !matches!(how, "right" | "full") && found["right"].is_null();
        assert!(may_be_absent || found["right"] == counts["right"], "{how}: {found} {counts}");
    }
}

#[test]
fn a_name_with_spaces_is_that_column_and_no_other() {
    let shell = Shell::empty();
    let write = |file, id, spaced| {
        let [k, other, third] = [0, 1, 2].map(|_| numbers(0..3));
        let columns = [("id", id), ("id ", spaced), ("k", k), (" k", other), ("id=k", third)];
        samples::write(&shell.path(file), columns)
    };
    write("l.parquet", numbers(1..4), numbers(3..6));
    write("r.parquet", numbers(1..4), numbers(5..8));
    samples::write(&shell.path("plain.parquet"), [("id", numbers(1..4))]);
    let join = |on| format!("join l.parquet r.parquet --on `{on}` --how semi --into out --replace");
    for (on, rows) in [
        ("id ", 1),
        ("id", 3),
        (" id", 3),
        ("\"id \"", 1),
        ("k, id", 3),
        ("k,id ", 0),
        ("\"id \"=id", 1),
        ("id=id ", 0),
        ("\"id\"=\"k\"", 2),
    ] {
        assert_eq!(shell.json(&join(on))["rows"], rows, "--on '{on}'");
    }
    for on in ["id, k", "id = id", "k, id ", "id=k"] {
        shell.fails(&join(on), 2, &["could mean"]);
    }
    shell.fails("join l.parquet plain.parquet --on `id ` --how semi --into other", 2, &["`id `"]);

    shell.ok(&format!("{} --select `id `", join("id")));
    assert_eq!(shell.sql("SELECT min(#1) FROM 'out/*.parquet'"), [["3"]]);
    shell.ok(&format!("{} --partition-by `id `", join("id")));
    assert!(entries(&shell.path("out")).last().unwrap().to_string_lossy().ends_with("=5"));
}

#[test]
fn plain_files_are_not_partitioned_into_folders_that_readers_skip_or_take_for_another_column() {
    let shell = Shell::empty();
    shell.sql(
        r#"COPY (SELECT 1 AS id, 2 AS ".p", 3 AS hub, 4 AS id_bucket) TO 'a.parquet';
           COPY (SELECT 1 AS id, 5 AS "HUB") TO 'b.parquet'"#,
    );
    let join = "join a.parquet b.parquet --on id --into out --partition-by";
    shell.fails(&format!("{join} .p"), 2, &["`.p`", "hidden"]);
    shell.fails(&format!("{join} bucket(4,.p)"), 2, &["`.p_bucket`", "hidden"]);
    shell.fails(&format!("{join} hub"), 2, &["`hub` for column `HUB`"]);
    shell.fails(&format!("{join} bucket(4,id)"), 2, &["for column `id_bucket`"]);
    assert!(!shell.path("out").exists());
    shell.ok(&format!("{join} hub --how semi"));
}
