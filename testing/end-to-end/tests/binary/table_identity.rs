//! A table stays the same table when it gets a new id, log or location, and a join into it erases no unread row.

use lazyjoin_testbed::s3::{Gate, ServerMode};
use lazyjoin_testbed::{Cluster, ClusterSpec};

use crate::harness::spec;
use crate::s3::Lake;
use crate::table_logs::{copy_ids, held_at, python, with_ids};
use crate::writing::lake_with_catalog;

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

/// Writes a new log for the files that are there, as `CONVERT TO DELTA` does.
const CONVERT: &str = "
from deltalake import convert_to_deltalake
delete(keys('out/_delta_log/'))
convert_to_deltalake('s3://lake/out', storage_options=options)
";

#[test]
fn a_join_into_its_attached_input_erases_nothing_once_the_log_has_reused_its_version() {
    let (lake, _cluster) = Lake::on_cluster();
    let line = "join t t --on id --into s3://lake/out --replace";
    python(&lake, "append(1); append(2)");
    lake.shell.ok("attach t s3://lake/out");
    python(&lake, &format!("{CONVERT}append(3); assert delta().version() == 1"));
    lake.shell.fails(line, 1, &["attach it again"]);
    python(&lake, "holds(1, 2, 3)");

    // A log that is restored from a backup keeps the table's id too.
    lake.shell.ok("attach t s3://lake/out --replace");
    python(&lake, "delete([f'out/_delta_log/{1:020}.json']); append(4)");
    lake.shell.fails(line, 1, &["attach it again"]);
    python(&lake, "holds(1, 2, 4)");
}

#[test]
fn a_new_log_keeps_out_no_append_and_no_join_that_has_read_all_its_files() {
    let (lake, _cluster) = Lake::on_cluster();
    python(&lake, "append(1); append(2); append(3)");
    lake.shell.ok("attach t s3://lake/out");
    python(&lake, CONVERT);
    lake.shell.ok("join t t --on id --left-where id>1 --into s3://lake/out --replace");
    python(&lake, "assert delta().version() == 1; holds(2, 3)");
    lake.shell.ok("join t t --on id --into s3://lake/out --append");
    python(&lake, "holds(1, 2, 2, 3, 3)");
}

fn replace_an_iceberg_input_after(change: &str, into: &str) {
    replace_an_iceberg_input("iceberg:lake.db.out", change, into);
}

/// Attaches an Iceberg table with the ids 1 and 2 by this `name`, makes this `change`, and then appends the id 3.
fn replace_an_iceberg_input(name: &str, change: &str, into: &str) {
    let append = format!("catalog.load_table('db.{into}').append(pa.table({{'id': [3]}}))");
    let (lake, _cluster) = with_attached_iceberg_input(name, &format!("{change}\n{append}"));
    let line = format!("join t t --on id --into iceberg:lake.db.{into} --replace");
    lake.shell.fails(&line, 1, &["changed rows that this job would remove"]);
    lake.shell.ok(&format!("attach t iceberg:lake.db.{into} --replace"));
    assert_eq!(lake.shell.json(&line)["rows"], 3);
}

/// The catalog is also known as `alias`, under another address.
fn with_attached_iceberg_input(name: &str, change: &str) -> (Lake, Cluster) {
    let Lake { s3, mut shell } = with_ids(lake_with_catalog());
    let of_catalog = shell.env.iter().filter(|it| it.0.contains("__LAKE__"));
    let alias = of_catalog.map(|(name, it)| {
        (name.replace("__LAKE__", "__ALIAS__"), it.replace("127.0.0.1", "localhost"))
    });
    let alias = Vec::from_iter(alias);
    shell.env.extend(alias);
    let cluster = Cluster::start(ClusterSpec { env: shell.env.clone(), ..spec(2) }).unwrap();
    let lake = Lake { s3, shell: shell.on(&cluster) };
    lake.shell.ok(&copy_ids("iceberg:lake.db.out", ""));
    lake.shell.ok(&format!("attach t {name}"));
    let prelude = "from pyiceberg.table.update import SetLocationUpdate
table = iceberg(); catalog = table.catalog
def rename(*names):
    source, destination = ({'namespace': ['db'], 'name': it} for it in names)
    catalog._session.post(f'{uri}/catalog/v1/tables/rename', json={'source': source, 'destination': destination})";
    python(&lake, &format!("{prelude}\n{change}"));
    (lake, cluster)
}

const MOVE: &str =
    "catalog.commit_table(table, (), (SetLocationUpdate(location='s3://lake/moved'),))";

#[test]
fn a_join_into_its_attached_iceberg_input_erases_nothing_after_a_move() {
    replace_an_iceberg_input_after(MOVE, "out");
}

#[test]
fn a_join_into_its_attached_iceberg_input_erases_nothing_after_a_move_and_a_rename() {
    replace_an_iceberg_input_after(&format!("{MOVE}; rename('out', 'renamed')"), "renamed");
}

#[test]
fn a_join_into_its_attached_iceberg_input_erases_nothing_after_a_move_an_expiry_and_a_rename() {
    let expire = "old = table.current_snapshot().snapshot_id; table = iceberg()
table.overwrite(table.scan().to_arrow())
table.maintenance.expire_snapshots().by_id(old).commit()
assert iceberg().snapshot_by_id(old) is None";
    replace_an_iceberg_input_after(&format!("{MOVE}; {expire}; rename('out', 'new')"), "new");
}

/// No path in its metadata shows where it has been.
const LEAVE_NO_TRACE: &str = "old = table.current_snapshot().snapshot_id
table = catalog.load_table('db.new')
table.transaction().set_properties({'write.metadata.previous-versions-max': '1'}).commit_transaction()
table.overwrite(table.scan().to_arrow())
table.maintenance.expire_snapshots().by_id(old).commit()
assert 's3://lake/out/' not in catalog.load_table('db.new').metadata.model_dump_json()";

#[test]
fn an_iceberg_input_that_was_moved_and_renamed_is_known_with_no_trace_of_its_first_location() {
    let change = format!("{MOVE}; rename('out', 'new'); {LEAVE_NO_TRACE}");
    replace_an_iceberg_input_after(&change, "new");
    let successor = "with catalog.create_table_transaction('db.out', table.schema()): pass";
    replace_an_iceberg_input_after(&format!("{change}\n{successor}"), "new");
}

#[test]
fn an_iceberg_input_may_replace_another_table_whether_or_not_its_name_is_left() {
    let other = "with catalog.create_table_transaction('db.other', table.schema()) as new:
    new.append(table.scan().to_arrow().slice(1))";
    let (lake, _cluster) = with_attached_iceberg_input("iceberg:alias.db.out", other);
    let line = "join t t --on id --into iceberg:lake.db.other --replace";
    assert_eq!(lake.shell.json(line)["rows"], 2);
    let names = "({'namespace': ['db'], 'name': it} for it in ['out', 'old'])";
    python(&lake, &format!("source, destination = {names}
iceberg().catalog._session.post(f'{{uri}}/catalog/v1/tables/rename', json={{'source': source, 'destination': destination}}).raise_for_status()"));
    assert_eq!(lake.shell.json(line)["rows"], 2);
}

const MAKE_AGAIN: &str = "rows = table.scan().to_arrow(); rename('out', 'old')
with catalog.create_table_transaction('db.out', rows.schema) as new:
    new.append(rows)";

#[test]
fn a_join_into_its_attached_iceberg_input_erases_nothing_after_it_was_made_again() {
    replace_an_iceberg_input_after(MAKE_AGAIN, "out");
}

#[test]
fn an_iceberg_input_that_was_made_again_is_known_under_another_name_of_its_catalog() {
    replace_an_iceberg_input("iceberg:alias.db.out", MAKE_AGAIN, "out");
}

/// The name is then known only from the manifest of the attach.
#[test]
fn the_name_of_an_iceberg_input_is_looked_up_after_a_recovery_too() {
    let change = format!("{MAKE_AGAIN}\niceberg().append(pa.table({{'id': [3]}}))");
    let (lake, cluster) = with_attached_iceberg_input("iceberg:alias.db.out", &change);
    crate::recovering::lose_coordinators(&cluster);
    lake.shell.ok("recover");
    let line = "join t t --on id --into iceberg:lake.db.out --replace";
    lake.shell.fails(line, 1, &["changed rows that this job would remove"]);
}

/// The gate holds the listing of the other input, so the table is made again before the job has looked at it.
#[test]
fn an_iceberg_input_that_is_made_again_after_its_listing_is_known_under_another_name() {
    let (lake, _cluster) = with_attached_iceberg_input("iceberg:alias.db.out", "");
    let line =
        "join iceberg:alias.db.out s3://lake/ids --on id --into iceberg:lake.db.out --replace";
    let join = held_at(&lake, Gate::Read, line);
    let make_again = "table = iceberg(); catalog = table.catalog
names = {'source': {'namespace': ['db'], 'name': 'out'}, 'destination': {'namespace': ['db'], 'name': 'old'}}
catalog._session.post(f'{uri}/catalog/v1/tables/rename', json=names).raise_for_status()
with catalog.create_table_transaction('db.out', table.schema()) as new:
    new.append(pa.table({'id': [3]}))";
    python(&lake, make_again);
    lake.release(ServerMode::Normal);
    let stderr = join.exits(1).stderr;
    assert!(stderr.contains("changed rows that this job would remove"), "{stderr}");
    python(&lake, "expect(iceberg().scan().to_arrow(), [3])");
}
