//! Other libraries find the same rows in a result whether or not its statistics, page index and Bloom
//! filters let them skip any. `rows/tests/rows/indexes.rs` holds those against the values page by page.

use crate::s3::Lake;

const CHECKS: &str = r#"
import datetime as dt, glob, math, random
from decimal import Decimal
import duckdb, polars as pl, pyarrow as pa, pyarrow.compute as pc, pyarrow.parquet as pq
draw, ROWS = random.Random(7), 40_000
def columns():
    return {
        "i8": (pa.int8(), lambda it: it % 256 - 128),
        "i64": (pa.int64(), lambda it: (it - 500) * 2**53),
        "u16": (pa.uint16(), lambda it: it * 65),
        "u32": (pa.uint32(), lambda it: it * 2**22),
        "u64": (pa.uint64(), lambda it: it * 2**54),
        "f32": (pa.float32(), lambda it: -0.0 if it < 500 else it / 4),
        "f64": (pa.float64(), lambda it: it - 500.0),
        "d9": (pa.decimal128(9, 0), lambda it: Decimal(it - 500)),
        "d18": (pa.decimal128(18, 0), lambda it: Decimal(it - 500) * 10**12),
        "d25": (pa.decimal128(25, 2), lambda it: Decimal(it - 500) * 10**19 / 4),
        "day": (pa.date32(), lambda it: dt.date(1969, 1, 1) + dt.timedelta(it)),
        "at": (pa.timestamp("ms"), lambda it: dt.datetime(1969, 1, 1) + dt.timedelta(it)),
        "text": (pa.string(), lambda it: "aé"[it // 500] * 70 + str(it) if it % 2 else chr(it + 32)),
        "bytes": (pa.binary(), lambda it: (it * 65).to_bytes(2, "big") * (1 + it % 40)),
        "flag": (pa.bool_(), lambda it: it > 500),
    }
"#;

const WRITE: &str = r#"
numbers = sorted(draw.randrange(1000) for _ in range(ROWS))
rows = {"id": range(ROWS), "half": [it % 2 for it in range(ROWS)], "noise": [draw.randbytes(64) for _ in numbers]}
for name, (kind, value) in columns().items():
    rows[name] = pa.array([None if 100 < it < 400 or draw.random() < 0.01 else value(it) for it in numbers], kind)
rows["nan"] = [math.nan if it == 700 else float(it) for it in numbers]
rows = pa.table(rows)
pq.write_table(rows, "rows.parquet")
for key in KEYS:
    pq.write_table(pa.table({key: pc.unique(rows[key])}), f"{key}.parquet")
"#;

const READ: &str = r#"
import operator
for key in KEYS:
    files = glob.glob(f"by-{key}/**/*.parquet", recursive=True)
    chunks = [it.row_group(g).column(0) for it in map(pq.read_metadata, files) for g in range(it.num_row_groups)]
    assert all(it.is_stats_set and it.has_column_index and it.has_offset_index for it in chunks), key
    filters = duckdb.execute("SELECT count(bloom_filter_offset) FROM parquet_metadata(?)", [files]).fetchone()[0]
    assert (filters > 0) == (key != "bytes"), key
    whole = pq.read_table(files, partitioning=None)
    duckdb.execute("CREATE OR REPLACE TABLE whole AS FROM read_parquet(?)", [files])
    frame = pl.read_parquet(files)
    for name in [*columns(), "nan"] if key == "id" else [key]:
        values = [it for it in pc.unique(whole[name]).to_pylist() if it is not None]
        values = draw.choices(values, k=3) + [min(values), max(values)] + [math.nan] * (name == "nan") + [0.0] * (name == "f32")
        for value, (sign, compare) in [(a, b) for a in values for b in [("=", operator.eq), ("<", operator.lt), (">=", operator.ge)]]:
            what = f"{name} {sign} {value!r} in the result on {key}"
            sql = f'SELECT count(*), sum(id) FROM {{}} WHERE "{name}" {sign} $1::{duckdb.table("whole").select(duckdb.ColumnExpression(name)).types[0]}'
            assert duckdb.execute(sql.format(f"read_parquet({files})"), [value]).fetchall() == duckdb.execute(sql.format("whole"), [value]).fetchall(), what
            test = compare(pc.field(name), pa.scalar(value, whole[name].type))
            assert len(pq.read_table(files, partitioning=None, columns=["id"], filters=test)) == len(whole.filter(test)), what
            test = compare(pl.col(name), pl.lit(value, frame[name].dtype))
            assert len(pl.scan_parquet(files).filter(test).select("id").collect()) == len(frame.filter(test)), what
        assert duckdb.execute(f'SELECT count(*) FROM read_parquet({files}) WHERE "{name}" IS NULL').fetchone()[0] == whole[name].null_count
"#;

#[test]
fn duckdb_pyarrow_and_polars_lose_no_row_to_a_filter() {
    const KEYS: [&str; 10] = ["id", "i8", "i64", "u16", "u32", "u64", "d9", "d18", "text", "bytes"];
    let lake = Lake::alone();
    let python = |code| {
        let code = format!("{CHECKS}KEYS = {KEYS:?}{code}");
        lake.s3.run_python(&lake.shell.path(""), &code).unwrap()
    };
    python(WRITE);
    lake.shell.ok("join rows.parquet id.parquet --on id --into by-id --memory 16MiB");
    for key in &KEYS[1..] {
        let join = format!("join rows.parquet {key}.parquet --on {key} --how left --into by-{key}");
        lake.shell.ok(&format!("{join} --partition-by half"));
    }
    python(READ);
}
