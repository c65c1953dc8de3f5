//! A Delta table stays the same table when another writer gives it a new id.

use crate::s3::Lake;
use crate::table_logs::{copy_ids, python, with_ids};

/// Adds the id 5, and a column.
const MERGE: &str = "
first = delta().metadata().id
merge = delta().merge(pa.table({'id': [5], 'z': [1]}), 's.id = t.id', 's', 't', merge_schema=True)
merge.when_not_matched_insert_all().execute()
assert delta().metadata().id != first
";

#[test]
fn a_join_into_its_attached_input_does_not_erase_a_commit_that_changed_the_id() {
    let (lake, _cluster) = Lake::on_cluster();
    let lake = with_ids(lake);
    let line = "join t s3://lake/ids --on id --into s3://lake/out --replace";
    python(&lake, "append(1)");
    lake.shell.ok("attach t s3://lake/out");
    python(&lake, MERGE);
    lake.shell.fails(line, 1, &["changed rows that this job would remove"]);
    python(&lake, "append(6, schema_mode='merge'); clean()");
    lake.shell.fails(line, 1, &["no longer shows which rows"]);
    python(&lake, "holds(1, 5, 6)");
    lake.shell.ok("attach t s3://lake/out --replace");
    lake.shell.ok(line);
    python(&lake, "holds(1)");
}

#[test]
fn a_repeat_finds_its_version_after_the_id_has_changed() {
    let (lake, _cluster) = Lake::on_cluster();
    let lake = with_ids(lake);
    let refresh = copy_ids("s3://lake/out", "--refresh");
    let unchanged = format!("{refresh} --job-id unchanged");
    let rewrite =
        "join s3://lake/out s3://lake/ids --on id --into s3://lake/out --replace --job-id own";
    lake.shell.ok(&refresh);
    assert_eq!(lake.shell.json(&unchanged)["refresh"], "unchanged");
    lake.shell.ok(rewrite);
    python(&lake, MERGE);
    assert_eq!(lake.shell.json(&unchanged)["delta_version"], 0);
    // With no cluster, only the table's receipt knows the job.
    let mut alone = crate::harness::Shell::new();
    alone.env = lake.s3.env();
    assert_eq!(alone.json(rewrite)["delta_version"], 1);
}
