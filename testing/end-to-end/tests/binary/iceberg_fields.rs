//! A field that a file of an Iceberg table lacks has its partition's value, or else its default.

use crate::s3::Lake;
use crate::statistics::STATED_FILES;
use crate::table_formats::write_iceberg;

#[track_caller]
fn read(lake: &Lake, table: &str, flags: &str, columns: &str) -> Vec<String> {
    let join =
        format!("join {table}.metadata.json ids.parquet --on id --into out --replace {flags}");
    lake.shell.ok(join.trim_end());
    lake.shell.sql(&format!("SELECT ({columns})::TEXT FROM 'out/*.parquet' ORDER BY id")).concat()
}

#[test]
fn a_missing_member_of_a_struct_has_the_value_of_its_partition() {
    let lake = Lake::alone();
    let code = r#"
area = pa.struct([("zone", pa.string())])
table = catalog.create_table("n.t", pa.schema([("id", pa.int64()), ("place", pa.struct([("depot", pa.string()), ("area", area)]))]))
table.update_spec().add_field("place.area.zone", "identity", "zone").commit()
of = lambda name, kind: field(name.split(".")[-1], kind, table.schema().find_field(name).field_id)
id, place = of("id", pa.int64()), of("place", pa.struct([of("place.depot", pa.string())]))
pq.write_table(pa.table([[1], [{"depot": "d7"}]], pa.schema([id, place])), "member.parquet")
pq.write_table(pa.table([[2]], pa.schema([id])), "struct.parquet")
add(table, "member.parquet", ["north"])
add(table, "struct.parquet", ["south"])
publish(table, "t")

zone = of("place", pa.struct([of("place.area", pa.struct([of("place.area.zone", pa.string())]))]))
pq.write_table(pa.table([[{"area": {"zone": "south"}}]], pa.schema([zone])), "deletes.parquet")
ids = [table.schema().find_field("place.area.zone").field_id]
add(table, "deletes.parquet", ["south"], DataFileContent.EQUALITY_DELETES, equality_ids=ids)
publish(table, "deleted")
"#;
    write_iceberg(&lake, &format!("{STATED_FILES}{code}"));
    let places =
        ["{'depot': d7, 'area': {'zone': north}}", "{'depot': NULL, 'area': {'zone': south}}"];
    assert_eq!(read(&lake, "t", "", "place"), places);
    for (zone, id) in [("north", "1"), ("south", "2")] {
        let flags = format!("--select id --left-where `place.area.zone = '{zone}'`");
        assert_eq!(read(&lake, "t", &flags, "id"), [id]);
    }
    assert_eq!(read(&lake, "deleted", "", "id"), ["1"]);
}

#[test]
fn a_missing_column_has_the_value_of_its_partition_although_no_folder_could_spell_it() {
    let lake = Lake::alone();
    let code = r#"
columns = [("id", pa.int64()), ("at", pa.time64("us")), ("raw", pa.binary()), ("a/b", pa.int32())]
table = catalog.create_table("n.t", pa.schema(columns))
with table.update_spec() as spec:
    for name, _ in columns[1:]:
        spec.add_identity(name)
pq.write_table(pa.table([[1]], pa.schema([field("id", pa.int64(), 1)])), "rows.parquet")
add(table, "rows.parquet", [3_600_000_000, b"\xff", -7])
publish(table, "t")
"#;
    write_iceberg(&lake, &format!("{STATED_FILES}{code}"));
    let columns = r#"concat_ws(' ', "at", hex(raw), "a/b")"#;
    assert_eq!(read(&lake, "t", "", columns), ["01:00:00 FF -7"]);
}

#[test]
fn missing_structs_lists_and_members_have_their_defaults() {
    let lake = Lake::alone();
    let code = r#"
table = catalog.create_table("n.t", pa.schema([("id", pa.int64()), ("old", pa.struct([("a", pa.int64())]))]))
table.append(pa.table({"id": [1, 2], "old": [{"a": 5}, None]}))
publish(table, "t")
ids = iter(range(10, 99))
def new(name, kind, default=None):
    return {"id": next(ids), "name": name, "type": kind, "required": False, "initial-default": default}
def point(name, default):
    return new(name, {"type": "struct", "fields": [new("x", "int", 3), new("y", "string")]}, default)
def change(metadata):
    columns = metadata["schemas"][0]["fields"]
    columns[1]["type"]["fields"] += [new("b", "string", "new"), point("made", {}), point("none", None)]
    tags = {"type": "list", "element-id": 99, "element": "int", "element-required": False}
    columns += [point("made", {}), point("none", None), new("tags", tags, [])]
    metadata |= {"format-version": 3, "next-row-id": 0, "last-column-id": 99}
edit("t", change)
"#;
    write_iceberg(&lake, &format!("{STATED_FILES}{code}"));
    let made = "{'x': 3, 'y': NULL}";
    let old = format!("{{'a': 5, 'b': new, 'made': {made}, 'none': NULL}}");
    let rows = [format!("({old}, {made}, NULL, [])"), format!("(NULL, {made}, NULL, [])")];
    assert_eq!(read(&lake, "t", "", "old, made, \"none\", tags"), rows);
    assert_eq!(read(&lake, "t", "--left-where `made.x = 3 AND old.made.x = 3`", "id"), ["1"]);
}

#[test]
fn a_table_with_a_variant_is_read() {
    let lake = Lake::alone();
    let code = r#"
table = catalog.create_table("n.t", pa.schema([("id", pa.int64())]))
table.append(pa.table({"id": [1]}))
publish(table, "t")
def change(metadata):
    metadata["schemas"][0]["fields"].append({"id": 2, "name": "v", "type": "variant", "required": False})
    metadata |= {"format-version": 3, "next-row-id": 0, "last-column-id": 2}
edit("t", change)
"#;
    write_iceberg(&lake, &format!("{STATED_FILES}{code}"));
    assert_eq!(read(&lake, "t", "--select id", "id"), ["1"]);
    assert_eq!(read(&lake, "t", "", "v IS NULL"), ["true"]);
}
