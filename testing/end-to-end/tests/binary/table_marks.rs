//! Files that bear a table format's marks are not read as plain Parquet unless the user vouches for them,
//! wherever they lie and whichever command reads them. Ordinary files need no flag.

use lazyjoin_testbed::Cluster;

use crate::harness::copy_folder;
use crate::s3::Lake;
use crate::table_formats::write_iceberg;

/// Makes folders under `in`. The ids of a folder show which of its files were read.
const FOLDERS: &str = r#"
import json, uuid
pq.write_table(pa.table({"id": range(10)}), "ids.parquet")
def write(folder, name, id=1, footer=None, field_id=None):
    os.makedirs(f"in/{folder}", exist_ok=True)
    field = pa.field("id", pa.int64(), metadata=field_id and {"PARQUET:field_id": field_id})
    pq.write_table(pa.table([[id]], pa.schema([field], footer)), f"in/{folder}/{name}")
def task(folder, write_id, id):
    name = f"part-00000-tid-{write_id}-{uuid.uuid4()}-1-1-c000.snappy.parquet"
    write(folder, name, id)
    open(f"in/{folder}/_started_{write_id}", "w").close()
    return name
def commit(folder, write_id, added, removed=()):
    json.dump({"added": added, "removed": list(removed)}, open(f"in/{folder}/_committed_{write_id}", "w"))
"#;

fn prepare(code: &str) -> (Lake, Cluster) {
    let (lake, cluster) = Lake::on_cluster();
    write_iceberg(&lake, &format!("{FOLDERS}{code}"));
    lake.s3.put(&lake.shell.path("in"), "in").unwrap();
    for worker in 0..2 {
        copy_folder(&lake.shell.path("in"), &cluster.input_dir(worker).join("in"));
    }
    lake.shell.ok("load ids ids.parquet");
    (lake, cluster)
}

/// Reads `in/{path}` in every way. Each must give `rows`, and without the flag say `refusal` if there is one.
#[track_caller]
fn check(lake: &mut Lake, path: &str, refusal: Option<&str>, rows: u64) {
    let on_cluster = lake.shell.env.clone();
    for (is_alone, line) in [
        (false, format!("load t in/{path}")),
        (false, format!("attach t in/{path}")),
        (false, format!("attach t s3://lake/in/{path}")),
        (false, format!("join s3://lake/in/{path} ids --on id --into t")),
        (true, format!("join in/{path} ids.parquet --on id --into out")),
        (
            true,
            format!(
                "join file://{} ids.parquet --on id --into out",
                lake.shell.path(&format!("in/{path}")).display()
            ),
        ),
        (true, format!("join s3://lake/in/{path} ids.parquet --on id --into out")),
    ] {
        lake.shell.env = if is_alone { lake.s3.env() } else { on_cluster.clone() };
        let line = format!("{line} --replace");
        match refusal {
            Some(words) => drop(lake.shell.fails(&line, 2, &[words, "--plain-parquet"])),
            None => assert_eq!(lake.shell.json(&line)["rows"], rows, "{line}"),
        }
        assert_eq!(lake.shell.json(&format!("{line} --plain-parquet"))["rows"], rows, "{line}");
    }
    lake.shell.env = on_cluster;
}

#[test]
fn data_that_a_table_keeps_outside_its_folder_is_refused() {
    let (mut lake, _cluster) = prepare(
        r#"
rows = pa.table({"id": [1, 2, 3]})
table = catalog.create_table("n.t", rows.schema, properties={"write.data.path": f"{here}/in/apart"})
table.append(rows)
table.delete("id = 2")
"#,
    );
    check(&mut lake, "apart", Some("an Iceberg table"), 5);
    let line = "join s3://lake/in/apart ids --on id --into u --dry-run";
    lake.shell.fails(line, 2, &["--plain-parquet"]);
    lake.shell.ok(&format!("{line} --plain-parquet"));
}

#[test]
fn files_with_a_tables_marks_are_refused_and_their_exports_are_plain() {
    let (mut lake, _cluster) = prepare(
        r#"
from deltalake import write_deltalake
write_deltalake("in/deltalake", pa.table({"id": [1]}))
shutil.rmtree("in/deltalake/_delta_log")
write("java", "0.parquet", footer={"iceberg.schema": "{}"})
column = {"name": "id", "type": "long", "nullable": True, "metadata": {"delta.columnMapping.id": 1}}
schema = json.dumps({"type": "struct", "fields": [column]})
write("mapped", "0.parquet", footer={"org.apache.spark.sql.parquet.row.metadata": schema})
write("hudi", "0.parquet", footer={"hoodie_min_record_key": "1"})
write("vector", "0.parquet")
open(f"in/vector/deletion_vector_{uuid.uuid4()}.bin", "w").write("bitmap")
"#,
    );
    for (folder, format) in [
        ("deltalake", "a Delta table"),
        ("java", "an Iceberg table"),
        ("mapped", "a Delta table"),
        ("hudi", "a Hudi table"),
        ("vector", "a Delta table"),
    ] {
        check(&mut lake, folder, Some(format), 1);
        lake.shell.ok(&format!("load t in/{folder} --plain-parquet --replace"));
        lake.shell.ok(&format!("export t {folder}"));
        assert_eq!(lake.shell.json(&format!("load t {folder} --replace"))["rows"], 1);
    }
}

#[test]
fn a_databricks_folder_has_the_rows_of_its_commits_or_is_refused() {
    let (mut lake, _cluster) = prepare(
        r#"
task("died/day=a", 111, 1)
commit("died/day=a", 222, [task("died/day=a", 222, 1)])

old, kept = task("sound", 1, 100), task("sound", 2, 1)
task("sound", 3, 200)
commit("sound", 1, [old])
commit("sound", 2, [kept], [old])
commit("sound", 3, [task("sound", 3, 2)])
task("sound", 4, 3)
os.remove("in/sound/_started_4")
"#,
    );
    check(&mut lake, "died", Some("_started_111"), 2);
    check(&mut lake, "sound", None, 3);
    for line in ["attach t in/", "attach t s3://lake/in/"] {
        lake.shell.fails(&format!("{line}died/*/*.parquet --replace"), 2, &["_started_111"]);
        lake.shell.ok(&format!("{line}sound/*.parquet --replace"));
        let joined = lake.shell.json("join t ids --on id --how left --into u --replace");
        assert_eq!(joined["rows"], 3);
        assert_eq!(lake.shell.json("join t ids --on id --into u --replace")["rows"], 3);
    }
    let repeated = "attach u in/died --plain-parquet --replace --job-id again";
    assert_eq!([(); 2].map(|()| lake.shell.json(repeated)["rows"].clone()), [2, 2]);
}

#[test]
fn a_dead_write_of_databricks_counts_no_longer_once_a_vacuum_has_deleted_its_files() {
    let (mut lake, _cluster) = prepare(
        r#"
for folder in ["vacuumed", "remains"]:
    dead = task(folder, 111, 1)
    commit(folder, 222, [task(folder, 222, 1)])
    commit(folder, "vacuum333", [], ["_committed_vacuum333", "_started_111"])
    if folder == "vacuumed":
        os.remove(f"in/{folder}/{dead}")
"#,
    );
    check(&mut lake, "vacuumed", None, 1);
    check(&mut lake, "remains", Some("_started_111"), 2);
}

#[test]
fn ordinary_files_with_field_ids_or_uuids_and_the_results_of_tables_need_no_flag() {
    let (mut lake, _cluster) = prepare(
        r#"
write("plain", "copied.parquet", field_id="1")
write("plain", f"{uuid.uuid4()}.parquet")
write("plain", f"part-00000-{uuid.uuid4()}-c000.parquet", field_id="1")
write("plain", f"{uuid.uuid4()}.parquet", footer={"writer.model.name": "protobuf"}, field_id="1")
table = catalog.create_table("n.t", pa.schema([("id", pa.int64())]))
table.append(pa.table({"id": [1]}))
publish(table, "t")
"#,
    );
    check(&mut lake, "plain", None, 4);
    lake.shell.env.clear();
    lake.shell.ok("join t.metadata.json t.metadata.json --on id --into result");
    assert_eq!(lake.shell.json("join result result --on id --into again")["rows"], 1);
}
