//! Random statements that read a `WITH` twice, as queries and as the sources of writes.
//!
//! The planner numbers columns as it meets them. So each statement runs beside tables of several widths, which must
//! not change its rows.

use rand::prelude::*;

use crate::harness::{Shell, in_parallel};
use crate::random_joins::seeds;
use crate::random_statements::NAMES;

/// Each has the integers `x`, `y` and `z`.
const WITHS: [&str; 8] = [
    "SELECT id AS x, j AS y, v AS z FROM @, unnest(l) AS u(v) WHERE k > 3",
    "SELECT k AS x, v AS y, rank() OVER (PARTITION BY j ORDER BY id) AS z FROM @, unnest(l) AS u(v)",
    "SELECT p.j AS x, q.id AS y, v AS z FROM @ p CROSS JOIN unnest(l) AS u(v) JOIN c q ON q.id = v",
    "SELECT j AS x, max(v) AS y, count(*) AS z FROM (SELECT j, unnest(l) AS v FROM @) GROUP BY j",
    "SELECT p.id AS x, q.j AS y, p.k AS z FROM (SELECT DISTINCT * FROM @) p FULL JOIN c q USING (s)",
    "SELECT k AS x, id AS y, j AS z FROM @ QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) = 1",
    "SELECT j AS x, min(k) AS y, count(*) AS z FROM @ WHERE j > 2 GROUP BY ROLLUP (j)",
    "SELECT DISTINCT j AS x, k % 5 AS y, id % 3 AS z FROM @",
];
/// What stands in a `FROM`, and a test of its rows.
const SOURCES: [(&str, &str); 6] = [
    ("w, (SELECT max(y) AS top FROM w) m", "y < top - 3"),
    ("w ANTI JOIN (SELECT DISTINCT j AS x FROM c) h USING (x)", "z <= (SELECT avg(z) FROM w)"),
    ("(SELECT min(z) AS low FROM w) m, w", "z > low"),
    ("w JOIN (SELECT z AS kind, count(*) AS n FROM w GROUP BY z) g ON z = kind", "(n + y) % 2 = 0"),
    ("w SEMI JOIN w o ON w.y IS NOT DISTINCT FROM o.x", "true"),
    ("w", "y IN (SELECT z FROM w) OR z > y"),
];

/// The keys, and so many further columns.
fn keys(width: usize) -> String {
    let columns = String::from_iter((0..width).map(|at| format!(", {at} AS pad{at}")));
    format!("SELECT id AS key, 0::BIGINT AS mark{columns} FROM b")
}

#[test]
fn random_statements_with_a_shared_relation_agree_with_duckdb_wherever_their_columns_start() {
    let shell = Shell::empty();
    shell.write_random_tables();
    let (mut queries, mut writes) = (Vec::new(), Vec::new());
    for seed in seeds(4000, 12) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let with = WITHS[seed as usize % WITHS.len()].replace('@', ["b", "c"].choose(rng).unwrap());
        let with = format!("/* LAZYJOIN_SEED={seed} */ WITH w AS ({with})");
        let (from, test) = SOURCES.choose(rng).unwrap();
        for width in [0, 6, rng.random_range(60..97)] {
            let (keys, test) = (keys(width), format!("key = x AND ({test})"));
            queries.push(format!("{with} SELECT key, y, z FROM ({keys}), {from} WHERE {test}"));
            let is_met = format!("key IN (SELECT key FROM ({keys}), {from} WHERE {test})");
            let distinct =
                format!("(SELECT DISTINCT key AS met FROM ({keys}), {from} WHERE {test})");
            let kept = format!("{with} SELECT key, mark FROM ({keys}) WHERE NOT {is_met}");
            let marked = format!("{with} SELECT key, ({is_met})::BIGINT AS mark FROM ({keys})");
            let delete = format!("{with} DELETE FROM target USING {from} WHERE {test}");
            writes.push((keys.clone(), delete, kept));
            if width == 6 {
                let update =
                    format!("{with} UPDATE target SET mark = 1 FROM {distinct} WHERE key = met");
                writes.push((keys, update, marked));
            }
        }
    }
    shell.check_queries(&Vec::from_iter(queries.iter().map(|it| (&**it, ""))), &NAMES);

    let writes = Vec::from_iter(writes.into_iter().enumerate());
    in_parallel(&writes, |(at, (keys, write, _))| {
        shell.ok(&format!("sql `{keys}` --into target{at} --format delta"));
        shell.ok(&format!("sql `{write}` --table target=target{at}"));
        shell.ok(&format!("sql `SELECT key, mark FROM target{at}` --into found{at}"));
    });
    let results = Vec::from_iter(writes.iter().map(|(at, it)| (format!("found{at}"), &*it.2)));
    assert_eq!(shell.differences_from_duckdb(&results, &NAMES), [""; 0]);
}
