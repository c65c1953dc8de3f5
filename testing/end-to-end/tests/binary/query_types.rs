//! Keys and columns keep their types on the way from a statement to its stages.

use crate::harness::Shell;
use crate::s3::Lake;

/// A folder with the tables that the Python code makes by calling `write(name, table)`.
fn written(code: &str) -> Shell {
    let (s3, shell) = (Lake::alone().s3, Shell::empty());
    let start = "import json, os, pyarrow as pa, pyarrow.parquet as pq
def write(name, table):
    os.mkdir(name)
    pq.write_table(table, name + '/0.parquet')";
    s3.run_python(&shell.path(""), &format!("{start}\n{code}")).unwrap();
    shell
}

/// Compares the sorted values of the result's column `id`.
#[track_caller]
fn check_ids(shell: &Shell, command: &str, expected: &str) {
    shell.ok(&format!("{command} --into out --replace"));
    let ids = shell.sql("SELECT id FROM 'out/*.parquet' WHERE id NOTNULL ORDER BY id");
    assert_eq!(ids.concat().join(" "), expected, "{command}");
}

#[test]
fn char_keys_of_two_lengths_are_compared_at_the_greater() {
    let shell = written(
        "for name, length, codes in [('a', 5, ['OSL', 'BG', 'X']), ('b', 3, ['OSL', 'BG ', 'Y'])]:
    marker = {'__CHAR_VARCHAR_TYPE_STRING': f'char({length})'}
    fields = [dict(name='id', type='long', nullable=True, metadata={}), dict(name='code', type='string', nullable=True, metadata=marker)]
    footer = {'org.apache.spark.version': '4.1.0', 'org.apache.spark.sql.parquet.row.metadata': json.dumps(dict(type='struct', fields=fields))}
    write(name, pa.table({'id': [1, 2, 3], 'code': codes}, metadata=footer))",
    );
    for (rest, expected) in [
        ("JOIN b USING (code)", "1 2"),
        ("JOIN b USING (id) WHERE a.code = b.code", "1 2"),
        ("FULL JOIN a x USING (id) JOIN b ON b.code = x.code", "1 2"),
        ("ASOF JOIN b USING (code, id)", "1 2"),
        ("ASOF JOIN b ON a.id = b.id AND a.code <= b.code", "1 2 3"),
        ("ASOF JOIN b ON a.id = b.id AND a.code > b.code", ""),
        ("WHERE NOT EXISTS (FROM b WHERE b.code = a.code)", "3"),
        ("WHERE id = (SELECT max(id) FROM b WHERE b.code = a.code)", "1 2"),
    ] {
        check_ids(&shell, &format!("sql `SELECT a.id FROM a {rest}`"), expected);
    }
    let united = "(FROM a UNION ALL SELECT id + 3, code FROM b UNION ALL SELECT 7, NULL) u";
    for (rest, expected) in [
        ("WHERE code = 'BG'", "2 5"),
        ("WHERE code IN ('X', 'Y      ')", "3 6"),
        ("WHERE 'BG' < code", "1 3 4 6"),
        ("WHERE CASE code WHEN 'BG' THEN length(code) = 3 END", "5"),
        ("WHERE code LIKE 'BG '", "5"),
        ("GROUP BY id, code HAVING code IS DISTINCT FROM 'OSL'", "2 3 5 6 7"),
        ("GROUP BY id HAVING max(code) = 'BG'", "2 5"),
        ("GROUP BY id HAVING arg_min(code, id) IN (SELECT code FROM b)", "1 2 4 5 6"),
        ("GROUP BY id HAVING arg_min(code || '', code) = 'BG '", "5"),
        ("GROUP BY id HAVING count(code) = 0", "7"),
        ("JOIN b USING (code)", "1 2 4 5 6"),
        ("JOIN a ON a.code = u.code WHERE a.code = 'BG'", "2 5"),
        ("JOIN (SELECT code || '' AS code FROM b) USING (code)", "4 5 6"),
        ("WHERE code IN (SELECT code FROM b)", "1 2 4 5 6"),
    ] {
        check_ids(&shell, &format!("sql `SELECT u.id FROM {united} {rest}`"), expected);
    }
    // A filter on one key must reach the other only if it means the same there.
    for (from, expected) in [
        ("a JOIN (SELECT code || '' AS code FROM a) x USING (code)", "2"),
        (
            "a JOIN (SELECT (SELECT code FROM a y WHERE y.id = b.id) AS code FROM b) x USING (code)",
            "2",
        ),
        ("a JOIN (SELECT max(code) AS code FROM a GROUP BY id) x USING (code)", "2"),
        ("a JOIN (SELECT code FROM a UNION ALL SELECT NULL LIMIT 9) x USING (code)", "2"),
        (
            &format!("(FROM a WHERE (SELECT count(*) FROM {united} WHERE u.code = a.code) = 2) a"),
            "2",
        ),
    ] {
        check_ids(&shell, &format!("sql `SELECT a.id FROM {from} WHERE a.code = 'BG'`"), expected);
    }
}

#[test]
fn no_implicit_cast_rounds_nanoseconds() {
    let shell = written(
        "ids = [400, 600]
write('trades', pa.table({'id': ids, 't': pa.array(ids, pa.timestamp('ns')), 'hour': pa.array([0, 1], pa.time64('us'))}))
ids = [0, 400, 900]
write('quotes', pa.table({'id': ids, 't': pa.array(ids, pa.timestamp('ns', 'UTC')), 'hour': pa.array(ids, pa.time64('ns'))}))",
    );
    let set = |operator| {
        format!(
            "SELECT epoch_ns(t) AS id FROM (SELECT t FROM trades {operator} SELECT t FROM quotes)"
        )
    };
    for (query, expected) in [
        ("SELECT q.id FROM trades ASOF JOIN quotes q USING (t)", "400 400"),
        ("SELECT q.id FROM trades ASOF JOIN quotes q USING (hour)", "0 900"),
        ("SELECT count(*) AS id FROM (SELECT hour FROM trades UNION SELECT hour FROM quotes)", "4"),
        (&set("UNION ALL"), "0 400 400 600 900"),
        (&set("EXCEPT"), "600"),
        (&set("INTERSECT"), "400"),
    ] {
        check_ids(&shell, &format!("sql `{query}`"), expected);
    }
}

/// A full join ships the left key with one more level than its table has.
#[test]
fn a_member_of_a_struct_key_is_read_with_the_levels_of_its_own_table() {
    let shell = written(
        "for name, nullable, values in [('l', False, [1, None, 3]), ('r', True, [3, 4])]:
    inner = pa.struct([('n', pa.int64()), ('list', pa.list_(pa.int64()))])
    keys = pa.array([{'s': {'n': n, 'list': n and [n]}} for n in values], pa.struct([pa.field('s', inner, nullable)]))
    write(name, pa.table({'k': keys, 'id' if name == 'l' else 'other': range(len(values))}))",
    );
    for (flags, expected) in [
        ("--on k --left-where `k.s.list IS NULL`", "1"),
        ("--on k --left-where `k.s.list IS NOT NULL`", "0 2"),
        ("--on k --left-where `k.s.n < 2`", "0"),
        ("--on `k,(k.s.n + 1)`", "0 1 2"),
    ] {
        check_ids(&shell, &format!("join l r --how full {flags}"), expected);
    }
    shell.fails(
        "sql `SELECT (SELECT k FROM r WHERE other = id) FROM l` --into new",
        2,
        &["yields a struct"],
    );
    shell.ok("sql `SELECT (SELECT any_value(k) FROM r WHERE other = id) AS k FROM l` --into new");
}

#[test]
fn a_merged_key_and_a_scalar_subquery_keep_their_zone_and_unit() {
    let shell = written(
        "for name, ids in [('a', [1, 2]), ('b', [2, 3])]:
    types = {'id': pa.int64(), 'seen': pa.timestamp('ms', 'Asia/Tokyo'), 'wait': pa.duration('s')}
    write(name, pa.table({column: pa.array(ids, it) for column, it in types.items()}))",
    );
    let columns =
        |query| shell.json(&format!("sql `{query}` --into new --dry-run"))["columns"].clone();
    for query in [
        "FROM a FULL JOIN b USING (id, seen, wait)",
        "FROM a FULL JOIN b USING (id, seen, wait) FULL JOIN a c USING (id, seen, wait)",
        "SELECT id, (SELECT seen FROM b WHERE b.id = a.id) AS seen, (SELECT wait FROM b WHERE id = 3) AS wait FROM a",
        "WITH t AS (FROM a FULL JOIN (SELECT DISTINCT * FROM b) USING (id, seen, wait)) SELECT x.* FROM t x JOIN t y USING (id)",
        "WITH t AS (SELECT id, (SELECT seen FROM b WHERE b.id = a.id) AS seen, wait FROM a) FROM t UNION FROM t",
    ] {
        assert_eq!(columns(query), columns("FROM a"), "{query}");
    }
    let values = "SELECT epoch_ms(seen) * wait AS id FROM (SELECT DISTINCT seen, wait FROM a FULL JOIN b USING (seen, wait))";
    check_ids(&shell, &format!("sql `{values}`"), "1 4 9");
}

#[test]
fn an_int96_is_compared_in_microseconds_as_a_key_and_as_a_group() {
    let shell = written(
        "os.mkdir('a')
times = pa.array([1001, 1002], pa.timestamp('ns'))
rows = pa.table({'t': times, 's': pa.StructArray.from_arrays([times], ['t'])})
pq.write_table(rows, 'a/0.parquet', use_deprecated_int96_timestamps=True)",
    );
    let count = |from| format!("sql `SELECT count(*) AS id FROM {from}`");
    check_ids(&shell, &count("a JOIN a b ON (a.t = b.t) IS TRUE"), "4");
    for (from, rows) in [
        ("a JOIN a b ON a.t = b.t", "4"),
        ("a FULL JOIN a b USING (t) JOIN a c USING (t)", "8"),
        ("a WHERE t IN (SELECT min(t) FROM a)", "2"),
        ("a WHERE (SELECT count(*) FROM a b WHERE a.t = b.t) = 2", "2"),
        ("(SELECT DISTINCT t FROM a)", "1"),
        ("(SELECT t FROM a UNION SELECT t FROM a)", "1"),
        ("(SELECT t FROM a EXCEPT SELECT max(t) FROM a)", "0"),
        ("(SELECT count(DISTINCT t) AS n FROM a) WHERE n = 1", "1"),
        ("(SELECT DISTINCT ON (t) t FROM a)", "1"),
    ] {
        check_ids(&shell, &count(from), rows);
    }
    let columns =
        |query| shell.json(&format!("sql `{query}` --into new --dry-run"))["columns"].clone();
    assert_eq!(columns("SELECT DISTINCT t FROM a JOIN a b USING (t)"), columns("SELECT t FROM a"));
}

#[test]
fn an_int96_is_compared_in_microseconds_inside_a_struct_or_a_list() {
    let shell = written(
        "time, times = pa.timestamp('ns'), [1001, 1002, 2000, -1, -999, None]
rows = pa.table({
    'id': range(7),
    's': pa.array([{'t': it, 'n': 'x'} for it in times] + [None], pa.struct([('n', pa.string()), ('t', time)])),
    'list': pa.array([[it, None] * 1500 for it in times] + [[]], pa.list_(time)),
    'other': [[it % 2] for it in range(7)]})
os.mkdir('a')
pq.write_table(rows, 'a/0.parquet', use_deprecated_int96_timestamps=True)",
    );
    let queries = [
        "SELECT DISTINCT s FROM a",
        "SELECT min(id), count(*) FROM a GROUP BY list",
        "SELECT count(DISTINCT s), count(DISTINCT list), count(DISTINCT other) FROM a",
        "SELECT a.id, b.id AS partner FROM a JOIN a b USING (s)",
        "SELECT a.id, b.id AS partner, s.t FROM a FULL JOIN a b USING (s, list) JOIN a c USING (s)",
        "SELECT id FROM a WHERE list IN (SELECT list FROM a WHERE id = 0)",
        "SELECT id, (SELECT count(*) FROM a b WHERE a.s = b.s) AS n FROM a",
        "SELECT s FROM a EXCEPT SELECT s FROM a WHERE id = 3",
        "SELECT id, row_number() OVER (PARTITION BY s ORDER BY id) AS n FROM a",
    ];
    shell.check_queries(&queries.map(|it| (it, "")), &["a"]);
}

#[test]
fn a_full_join_merges_nested_keys() {
    let shell = written(
        "for name, nullable, values in [('l', False, [0, 1, None, 3]), ('r', True, [3, 4, 0, None, 5])]:
    inner = pa.struct([('n', pa.int64()), ('list', pa.list_(pa.int64()))])
    keys = [None if n == 0 else {'s': {'n': n, 'list': n and [n] * 500 * n}} for n in values]
    keys = pa.array(keys, pa.struct([pa.field('s', inner, nullable)]))
    write(name, pa.table({'k': keys, name + '_id': range(len(values)), 'n': values, 'list': [[n] for n in values]}))
write('narrow', pa.table({'list': pa.array([[3]], pa.list_(pa.int8()))}))",
    );
    let queries = [
        "FROM l FULL JOIN r USING (k, n, list)",
        "SELECT k, l_id FROM l FULL JOIN r USING (k) WHERE k.s.n <> 3",
        "SELECT l_id, r_id FROM r FULL JOIN l USING (k) WHERE k IS NULL",
        "SELECT k, count(*) FROM l FULL JOIN r USING (k) FULL JOIN l x USING (k) GROUP BY k",
        "WITH t AS (SELECT DISTINCT k FROM l) FROM t FULL JOIN r USING (k) LEFT JOIN t x USING (k)",
    ];
    shell.check_queries(&queries.map(|it| (it, "")), &["l", "r"]);
    shell.fails("sql `FROM l FULL JOIN narrow USING (list)` --into new", 2, &["the same types"]);
}

#[test]
fn a_column_of_untyped_nulls_meets_any_type() {
    let shell = written(
        "write('a', pa.table({'id': [1, 2], 'x': pa.nulls(2)}))
write('b', pa.table({'id': [2, 3], 'x': pa.array(['p', None]).dictionary_encode()}))",
    );
    let queries = [
        "FROM a UNION ALL FROM b",
        "SELECT x FROM b EXCEPT SELECT x FROM a",
        "SELECT a.id, b.x FROM a LEFT JOIN b USING (x)",
        "SELECT a.id, x FROM a FULL JOIN b USING (x)",
        "SELECT a.id, b.x FROM a JOIN b ON a.x IS NOT DISTINCT FROM b.x",
        "SELECT id, coalesce(x, 'none') AS x FROM a WHERE x IS NULL",
        "SELECT count(*), count(x), count(DISTINCT x), max(x) IS NULL AS m FROM a GROUP BY x",
        "SELECT id, max(x) AS most, any_value(x) AS one FROM a GROUP BY id",
        "SELECT count(*) FROM (SELECT x FROM a UNION SELECT NULL)",
        "SELECT id, x NOT IN (SELECT x FROM a) AS lacks FROM b",
    ];
    shell.check_queries(&queries.map(|it| (it, "")), &["a", "b"]);
}

#[test]
fn a_column_of_untyped_nulls_has_a_sum() {
    let shell = written("write('a', pa.table({'id': [1, 2], 'x': pa.nulls(2)}))");
    let queries = [
        "SELECT sum(x), avg(x), stddev(x), bool_or(x), bit_or(x), covar_pop(id, x) FROM a",
        "SELECT id, sum(DISTINCT x) AS total, max(x) + id AS next FROM a GROUP BY id",
        "SELECT id, (SELECT sum(x) FROM a b WHERE b.id = a.id) AS total FROM a",
        "SELECT coalesce(max(x), 0), min(x) + 1 AS next FROM a HAVING max(x) > 1 OR count(*) = 2",
        "SELECT sum(most), bool_and(NULL) FROM (SELECT max(x) AS most FROM a GROUP BY id)",
    ];
    shell.check_queries(&queries.map(|it| (it, "")), &["a"]);
}
