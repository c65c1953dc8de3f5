//! The summary's counts of matched and unmatched rows. `columns` checks them when a hot key is split
//! across workers.

use serde_json::{Value, json};

use crate::busy::Busy;
use crate::harness::Shell;

/// DuckDB's counts, in the form of the summary's `matches`. `left` and `right` each yield a column
/// `key`.
pub fn expected(shell: &Shell, left: &str, right: &str) -> Value {
    let side = |ours: &str, theirs: &str| {
        let count =
            |how| format!("(SELECT count(*) FROM ({ours}) a {how} JOIN ({theirs}) b USING (key))");
        let row = shell.sql(&format!("SELECT {}, {}", count("SEMI"), count("ANTI"))).remove(0);
        let number = |at: usize| row[at].parse::<u64>().unwrap();
        json!({ "matched": number(0), "unmatched": number(1) })
    };
    json!({ "left": side(left, right), "right": side(right, left) })
}

#[test]
fn every_kind_of_join_counts_the_rows_that_pass_their_predicates() {
    let shell = Shell::empty();
    shell.sql(
        "COPY (SELECT nullif(i % 500, 9) AS key, i AS n FROM range(3000) t(i)) TO 'a.parquet';
         COPY (SELECT nullif(i // 2, 310) AS key, i AS m FROM range(600, 1400) t(i)) TO 'b.parquet'",
    );
    let counts =
        expected(&shell, "FROM 'a.parquet' WHERE n % 7 > 0", "FROM 'b.parquet' WHERE m < 1300");
    let join = "join a.parquet b.parquet --on key --left-where `n % 7 > 0` --right-where `m < 1300` \
                --into out --replace";
    for how in ["inner", "left", "right", "full", "semi", "anti"] {
        assert_eq!(shell.json(&format!("{join} --how {how}"))["matches"], counts, "{how}");
    }
    let text = shell.ok(join).stdout;
    assert!(text.contains("right:   398 rows matched, 302 unmatched"), "{text}");
}

#[test]
fn the_counts_survive_the_loss_of_the_leader_and_of_a_worker() {
    let busy = Busy::of(4);
    let join = busy.begin_join("out");
    busy.cluster.kill(busy.cluster.leader().unwrap());
    busy.cluster.kill(lazyjoin_testbed::Node::Worker(1));
    busy.finish(join, "out");
    let keys = |table: &str| {
        let folder = busy.cluster.dir().join("data").join(table);
        format!("SELECT parcel_id AS key FROM '{}/**/*.parquet'", folder.display())
    };
    let counts = expected(&busy.shell, &keys("scans"), &keys("parcels"));
    let found = busy.shell.json("job out")["matches"].take();
    assert_eq!(found["left"], counts["left"]);
    assert!(found["right"].is_null() || found["right"] == counts["right"], "{found} {counts}");
}
