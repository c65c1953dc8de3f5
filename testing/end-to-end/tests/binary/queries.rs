//! `lazyjoin sql`: its dialect, its plans, its refusals and its jobs. DuckDB judges every result.

use std::fs;

use lazyjoin_testbed::{Cluster, ClusterSpec};
use serde_json::Value;

use crate::harness::{Shell, cluster, in_parallel, parquet_files, spec};
use crate::s3::Lake;

const NIGHTLY_TABLES: [&str; 5] = ["scans", "parcels", "parcel_hist", "depots", "routes"];
const DIALECT_TABLES: [&str; 5] = ["a", "b", "c", "e", "odd"];

#[test]
fn the_nightly_statements_agree_with_duckdb_on_a_cluster() {
    let (cluster, _) = cluster(3);
    let shell = nightly_tables().on(&cluster);
    NIGHTLY_TABLES.iter().for_each(|it| drop(shell.ok(&format!("load {it} {it}"))));
    let statements = Vec::from_iter(include_str!("nightly.sql").split_terminator(";\n"));
    let cases = ["", "--lookup-size 0"].map(|flags| with_flags(&statements, flags));
    shell.check_queries(&cases.concat(), &NIGHTLY_TABLES);
    let stages = statements.iter().map(|it| steps(&shell, it, "").len());
    assert_eq!(Vec::from_iter(stages)[..5], [1; 5]);
}

#[test]
fn a_lookup_of_many_chunks_reaches_the_workers_that_hold_none_of_it() {
    let (cluster, shell) = (cluster(4).0, Shell::empty());
    shell.write_query_table("a", "SELECT i AS k FROM range(90000) AS r(i)");
    let wide = "SELECT i AS k, i % 7 AS j, sha256(i::TEXT) AS t FROM range(50000) AS r(i)";
    shell.write_query_table("b", wide);
    assert!(fs::metadata(&parquet_files(&shell.path("b"))[0]).unwrap().len() > 1 << 20);
    let shell = shell.on(&cluster);
    ["a", "b"].iter().for_each(|it| drop(shell.ok(&format!("load {it} {it}"))));
    let query = "SELECT x.k, t FROM a x FULL JOIN a y ON x.k = y.k \
                 LEFT JOIN b ON x.k + y.k = b.k AND b.k % 100 = 0";
    assert!(steps(&shell, query, "--lookup-size 64MiB")[0].contains("lookup left"));
    shell.check_queries(&[(query, "--lookup-size 64MiB")], &["a", "b"]);
}

/// The planner knows the size of `b`, but not that of the text computed from it, nor of a join's result.
#[test]
fn a_lookup_that_proves_too_large_becomes_a_large_join() {
    let Lake { s3, shell } = Lake::alone();
    let spec = ClusterSpec { env: s3.env(), memory_bytes: 32 << 20, ..spec(2) };
    let cluster = Cluster::start(spec).unwrap();
    let shell = shell.on(&cluster);
    shell.write_query_tables(0);
    ["b", "c"].iter().for_each(|it| drop(shell.ok(&format!("load {it} {it}"))));
    let last = "SELECT x.id, strpos(long, y.t) AS found FROM c x FULL JOIN c y USING (id) \
                LEFT JOIN (SELECT id, rpad(t, 30000, id::TEXT) AS long FROM b) b ON b.id = x.k + y.j";
    let earlier = &format!("SELECT found, count(*) AS n FROM ({last}) GROUP BY ALL");
    for (query, out) in [(last, "last"), (earlier, "earlier")] {
        assert!(steps(&shell, query, "")[0].contains("lookup left"));
        let planned = steps(&shell, query, "").len();
        for (at, flags) in ["", "--refresh", "--refresh"].into_iter().enumerate() {
            let table = format!("{out}{}", flags.len());
            for into in [&table, &format!("s3://lake/{table}")] {
                let job = format!("{out}-{at}-{}", into.len());
                let command = format!("sql `{query}` --into {into} {flags} --job-id {job}");
                let summary = shell.json(&command);
                assert!(summary["stages"].as_array().unwrap().len() >= planned, "{summary}");
                assert!(!shell.json(&command)["warnings"].to_string().contains("does not reflect"));
                if (out, flags) == ("last", "--refresh") {
                    let plan =
                        shell.json(&format!("sql `{query}` --into {into} {flags} --dry-run"));
                    assert!(plan.to_string().contains("lookup that proved too large"), "{plan}");
                }
            }
            let (copy, seen) = (format!("{out}-copy{at}"), format!("{out}-kept{at}"));
            shell.ok(&format!("sql `FROM 's3://lake/{table}'` --into {copy}"));
            shell.ok(&format!("export {copy} {copy}"));
            shell.ok(&format!("export {table} {seen}"));
            let wrong = shell.differences_from_duckdb(&[(copy, query), (seen, query)], &["b", "c"]);
            assert_eq!(wrong, [""; 0]);
        }
    }
    cluster.ensure_none_ended().unwrap();
}

#[test]
fn the_dialect_is_duckdbs() {
    let (cluster, _) = cluster(2);
    let (mut shell, statements) = (dialect_tables(), include_str!("queries.sql").lines());
    let statements = statements.filter(|it| !it.is_empty() && !it.starts_with("--"));
    let (local, others): (Vec<_>, Vec<_>) = statements.partition(|it| it.contains(".parquet"));
    shell.check_queries(&with_flags(&local, ""), &DIALECT_TABLES);
    shell = shell.on(&cluster);
    DIALECT_TABLES.iter().for_each(|it| drop(shell.ok(&format!("load {it} {it}"))));
    shell.check_queries(&with_flags(&others, ""), &DIALECT_TABLES);
}

/// Without the early end, the first fails on its last row, and the second tests twenty billion pairs.
#[test]
fn a_limit_ends_the_scans_and_joins_that_feed_it() {
    let shell = Shell::empty();
    shell.write_query_table(
        "a",
        "SELECT i, if(i < 199999, (i % 9)::TEXT, 'x') AS t FROM range(200000) AS r(i)",
    );
    let pairs = "SELECT x.i FROM a x JOIN a y ON x.i % 2 = y.i % 2 AND x.i + y.i <> 3";
    for (at, rows) in ["FROM a WHERE t::INT >= 0", pairs].into_iter().enumerate() {
        assert_eq!(shell.json(&format!("sql `{rows} LIMIT 5` --into out{at}"))["rows"], 5);
    }
}

#[test]
fn distinct_counts_share_a_shuffle() {
    let shell = Shell::empty();
    shell.write_query_table("a", "SELECT i, i % 100 AS j, i % 7 AS k FROM range(1000) AS r(i)");
    let query = "SELECT count(DISTINCT i), count(DISTINCT j), count(DISTINCT k), count(*) FROM a";
    assert_eq!(
        shell.json(&format!("sql `{query}`"))["values"],
        serde_json::json!([["1000", "100", "7", "1000"]])
    );
    assert_eq!(steps(&shell, query, "").len(), 3);
}

#[test]
fn a_file_is_read_as_any_editor_saves_it() {
    let shell = dialect_tables();
    let text = "\u{feff}-- Zürich.\r\nFROM odd -- of 40\r\nWHERE mixed < 3;\r\n";
    let saved = [
        text.into(),
        text.replace('\n', "").into_bytes(),
        text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
    ];
    for (at, bytes) in saved.iter().enumerate() {
        fs::write(shell.path("saved.sql"), bytes).unwrap();
        assert_eq!(shell.json(&format!("sql --file saved.sql --into out-{at}"))["rows"], 3);
    }
    fs::write(shell.path("words.json"), "\u{feff}[\"sql\", \"FROM odd\"]").unwrap();
    assert_eq!(shell.json("@words.json --into all")["rows"], 40);
    fs::write(shell.path("saved.sql"), b"SELECT 'Z\xfcrich' FROM odd").unwrap();
    shell.fails("sql --file saved.sql --into latin", 2, &["saved.sql", "save it as UTF-8"]);
}

#[test]
fn what_is_not_supported_or_not_valid_is_refused_by_name() {
    let shell = dialect_tables();
    let deep = format!("SELECT {}k{} FROM a", "(".repeat(5000), ")".repeat(5000));
    let long = format!("SELECT k{} FROM a", " + 1".repeat(15_000));
    let backtracking = format!("SELECT {}k{} FROM a", "POSITION(".repeat(35), ")".repeat(35));
    let aliases = (0..50).map(|at| format!(", (x{at} OR x{at}) IN (SELECT true) AS x{}", at + 1));
    let aliases = format!("SELECT k > 0 AS x0{} FROM a", String::from_iter(aliases));
    let doubling = (0..40).map(|at| format!(", w{} AS (FROM w{at} UNION ALL FROM w{at})", at + 1));
    let doubling = format!("WITH w0 AS (FROM a){} FROM w40", String::from_iter(doubling));
    let texts = ["repeat('x', 100000)"; 5].join(", ");
    let lookup = |at| format!(" SEMI JOIN c AS c{at} ON a.t < greatest(c{at}.t, {texts})");
    let lookups = format!("FROM a{}", String::from_iter((0..50).map(lookup)));
    let cases = [
        (&*lookups, "too large together"),
        ("TRUNCATE TABLE a", "`TRUNCATE TABLE`"),
        ("FROM a; FROM b", "more than one statement"),
        ("SELECT FROM WHERE", "SQL"),
        ("SELECT k ISNULL FROM a", "write IS NULL"),
        ("SELECT 'one'\n'text' FROM a", "'text'"),
        ("SELECT E'\\u0041' FROM (SELECT t AS e FROM a)", "use chr"),
        ("FROM a -- the first\rWHERE k = 1", "lone CR"),
        ("SELECT (j > 3) < (k > 1) IN (SELECT k > 9 FROM b) FROM a", "not supported"),
        ("SELECT j BETWEEN k AND 2 = ANY (SELECT false) FROM a", "not supported"),
        ("FROM nowhere", "--table nowhere=LOCATION"),
        ("SELECT x.nothing FROM a AS x", "`x.nothing`; use one of x.id"),
        ("SELECT k FROM a, b", "`a.k` or `b.k`"),
        ("SELECT t, count(*) FROM a GROUP BY j", "`t` must be in GROUP BY"),
        ("SELECT t FROM a WHERE sum(j) > 1", "WHERE cannot contain an aggregate"),
        ("SELECT 1 + frobnicate(k) FROM a", "frobnicate"),
        ("SELECT random() FROM a", "not deterministic"),
        ("SELECT d * t FROM a", "`d * t`"),
        ("SELECT lag(k, j) OVER (ORDER BY id) FROM a", "`j` in place of a number in `lag`"),
        ("SELECT ntile(0) OVER (ORDER BY id) FROM a", "at least 1"),
        ("SELECT sum(k) OVER (ORDER BY id ROWS j PRECEDING) FROM a", "ROWS BETWEEN j PRECEDING"),
        ("SELECT sum(k) OVER (ORDER BY id RANGE -1 PRECEDING) FROM a", "the frame"),
        ("SELECT sum(k) OVER (ORDER BY j, id RANGE 1 PRECEDING) FROM a", "one key in ORDER BY"),
        ("SELECT sum(k) OVER (ORDER BY id ROWS 1 FOLLOWING) FROM a", "ends before it starts"),
        ("SELECT sum(k) OVER (ORDER BY id ROWS 1 PRECEDING EXCLUDE TIES) FROM a", "EXCLUDE"),
        ("SELECT count(DISTINCT k) OVER (ORDER BY id ROWS 1 PRECEDING) FROM a", "DISTINCT in"),
        ("SELECT sum(lag(k) OVER ()) OVER () FROM a", "cannot contain a window function"),
        ("SELECT lag(range) OVER () FROM range(9)", "takes its order"),
        ("SELECT sum(k) OVER w FROM a WINDOW w AS (w)", "there is no window `w`"),
        ("SELECT string_agg(t, t) FROM a", "string_agg"),
        ("SELECT list(t) OVER () FROM a", "list(t) OVER"),
        ("SELECT list(t) FROM (VALUES (1), (2)) AS v(t)", "takes its order"),
        ("SELECT median(d) FROM a", "of other than numbers"),
        ("SELECT quantile_cont(f, 1.5) FROM a", "from 0 to 1"),
        ("SELECT approx_count_distinct(k) FROM a", "approx_count_distinct"),
        ("SELECT unnest(place) FROM odd", "no column of lists"),
        ("SELECT unnest(tags), rank() OVER () FROM odd", "beside a window function"),
        ("SELECT tags.x FROM odd", "not a struct"),
        ("FROM c, range(1, 5, 0)", "division by zero"),
        ("FROM c, range(DATE '2027-01-31', DATE '2028-01-01', INTERVAL 1 MONTH)", "the 28th"),
        ("SELECT d AT TIME ZONE 'Mars/Olympus' FROM a", "is no time zone"),
        ("SELECT d AT TIME ZONE t FROM a", "is no time zone"),
        ("SELECT t ->> '$.x[*]' FROM a", "$.x[*]"),
        ("SELECT t ->> 'x' FROM a", "not JSON"),
        ("SELECT j, grouping(k) FROM a GROUP BY ROLLUP (j)", "must be in GROUP BY"),
        ("SELECT 5 AS c FROM a GROUP BY ROLLUP (c)", "a constant in grouping sets"),
        ("SELECT 1 FROM a GROUP BY CUBE (k, j, t, f, d, n, id), CUBE (k, j, t, f, d, n)", "4096"),
        ("FROM a WHERE j IN (SELECT j FROM b WHERE b.k = a.k GROUP BY CUBE (j))", "grouping sets"),
        ("WITH RECURSIVE r AS (FROM a) FROM r", "RECURSIVE"),
        ("FROM a EXCEPT ALL FROM b", "EXCEPT ALL"),
        ("FROM a TABLESAMPLE (10)", "TABLESAMPLE"),
        ("FROM a POSITIONAL JOIN b", "needs ON or USING"),
        ("FROM a ASOF JOIN b ON a.k = b.k", "ASOF JOIN b"),
        ("FROM a ASOF JOIN b ON a.id > b.id AND b.j > 3", "otherwise only by `=`"),
        ("FROM (FROM b UNION ALL (FROM a ORDER BY id)) LIMIT 3", "`LIMIT` that takes its order"),
        ("SELECT first(t) FROM (FROM b UNION ALL (FROM a ORDER BY id))", "takes its order"),
        ("SELECT unnest(tags) FROM (FROM odd ORDER BY 1) LIMIT 3", "takes its order"),
        ("SELECT (SELECT max(j) FROM b WHERE b.k < a.k) FROM a", "other than `=`"),
        ("SELECT (SELECT id FROM c) FROM a", "more than one row"),
        ("FROM a WHERE t::INTEGER > 0", "a filter fails on a row"),
        (&aliases, "too deeply nested"),
        (&deep, "too deeply nested"),
        (&long, "too deeply nested"),
        (&backtracking, "too deeply nested"),
        (&doubling, "too deeply nested"),
    ];
    in_parallel(&cases, |(query, word)| {
        drop(shell.fails(&format!("sql `{query}` --into out"), 2, &[word]))
    });
    shell.fails("sql `FROM x` --table x=a --into a --replace", 2, &["would delete"]);
    assert_eq!(shell.names(), DIALECT_TABLES);
}

#[test]
fn a_plan_reads_and_shuffles_no_more_than_it_must() {
    let shell = dialect_tables();
    let has = |query: &str, flags: &str, wanted: &[&[&str]]| {
        let stages = steps(&shell, query, flags);
        let fits = |(stage, words): (&String, &&[&str])| words.iter().all(|it| stage.contains(it));
        assert!(stages.len() == wanted.len() && stages.iter().zip(wanted).all(fits), "{stages:#?}");
    };
    let (chain, large) =
        ("SELECT a.t FROM b JOIN a USING (k) LEFT JOIN c USING (k)", "--lookup-size 0");
    has(chain, "", &[&["lookup left, in `c`"]]);
    has(chain, large, &[&["scan `b`", "scan `c`"], &["scan `a` for t AS t_1\n", "scan `#1`"]]);
    let outer = "SELECT b.t FROM a LEFT JOIN b USING (k) LEFT JOIN c USING (k) WHERE k > 9";
    has(
        outer,
        large,
        &[&["`b` where k > 9", "`c` where k > 9", "join full"], &["`a` where k > 9"]],
    );
    let latest = "FROM b JOIN (SELECT DISTINCT ON (k) k, t FROM a ORDER BY d DESC) USING (k)";
    has(latest, large, &[&["keep the first 1", "join inner"]]);
    has("SELECT k, sum(a.f) FROM a JOIN b USING (k) GROUP BY k", large, &[&["aggregate sum"]]);
    let dwell = "SELECT lag(a.d) OVER w, sum(a.f) OVER (PARTITION BY k, b.j) FROM a JOIN b USING (k) \
                 WINDOW w AS (PARTITION BY k ORDER BY a.id)";
    has(dwell, large, &[&["join inner", "of each k by id", "of each k, j"]]);
    let totals = "SELECT b.j, count(DISTINCT k), count(*) FROM a JOIN b USING (k) GROUP BY ALL";
    has(totals, large, &[&["join inner", "aggregate partial"], &["aggregate final"]]);
    let ranges = "SELECT count(*) FROM b LEFT JOIN a ON b.f BETWEEN a.f AND a.f + 1";
    has(ranges, large, &[&["join left", "aggregate partial"], &["aggregate final"]]);
    has(ranges, "", &[&["join left", "aggregate partial"], &["aggregate final"]]);
    let absent = steps(&shell, "FROM a WHERE j NOT IN (SELECT j FROM b WHERE b.k = a.k)", large);
    assert!(!absent.concat().contains("IS NOT FALSE"), "it tests each pair of a key: {absent:#?}");

    let plain = "sql `SELECT k, x.id, y.t FROM x LEFT JOIN y USING (k)` --table x=a --table y=b";
    let join = "join a b --on k --how left --suffixes _a,_b --select `k,id_a AS id,t_b AS t`";
    let [plain, join] = [plain, join].map(|it| shell.json(&format!("{it} --into out --dry-run")));
    assert_eq!(plain["stages"][0]["steps"].as_array().unwrap().len(), 3, "two scans and a join");
    assert_eq!(plain["columns"], join["columns"]);
}

#[test]
fn a_job_id_stands_for_its_statement_whatever_the_plan() {
    let (lake, _cluster) = Lake::on_cluster();
    let shell = &lake.shell;
    shell.ok("load Parcels parcels");
    let query = "SELECT id, count(*) AS scans, now() AS made FROM scans JOIN parcels USING (id) GROUP BY id";
    let command = format!("sql `{query}` --table scans=s3://lake/scans/ --into out --job-id J");
    let first = shell.json(&command);
    assert_eq!(shell.tables(), ["Parcels", "out"]);
    shell.ok("drop Parcels");
    assert_eq!(shell.json(&format!("{command} --lookup-size 0")), first);
    shell.fails(&command.replace("count(*)", "count(id)"), 2, &["other arguments"]);
    shell.fails(&command.replace("lake/scans", "lake/parcels"), 2, &["other arguments"]);

    let shell = Shell::new();
    fs::write(shell.path("query.sql"), query).unwrap();
    for format in ["parquet", "delta"] {
        let command = format!("sql --file query.sql --into {format} --format {format} --job-id J");
        assert_eq!(shell.json(&command)["rows"], first["rows"]);
        assert!(shell.json(&command)["warnings"].to_string().contains("earlier run"));
        shell.fails(&format!("{command} --table scans=parcels"), 2, &["`J`"]);
    }
}

#[test]
fn a_filter_keeps_a_table_format_from_listing_other_partitions() {
    let shell = dialect_tables();
    for (format, location) in [("delta", "delta"), ("iceberg", "iceberg/metadata/v1.metadata.json")]
    {
        shell.ok(&format!("sql `FROM b` --into {format} --format {format} --partition-by d"));
        let query =
            "SELECT a.id, b.t FROM a JOIN b USING (d, k) WHERE a.d IN ('2027-01-02', '2027-01-03')";
        let flags = format!("--table b={location}");
        let planned = shell.json(&format!("sql `{query}` {flags} --into out --dry-run"));
        assert_eq!(planned["inputs"]["right"]["files"], 2);
        let twice = "SELECT id FROM b WHERE d = '2027-01-02' AND j < (SELECT count(*) / 20 FROM b)";
        shell.check_queries(&with_flags(&[query, twice], &flags), &DIALECT_TABLES);
    }
}

#[test]
fn a_union_takes_one_type_however_its_branches_store_it() {
    let (s3, shell) = (Lake::alone().s3, Shell::empty());
    s3.run_python(&shell.path(""),
        "import os, pyarrow as pa, pyarrow.parquet as pq
for name, width in [('spark', 1), ('plain', -1)]:
    os.mkdir(name)
    rows = pa.table({'t': pa.array([5, width, None], pa.timestamp('ms')), 'b': pa.array([b'x'] * 3, pa.binary(width))})
    pq.write_table(rows, name + '/0.parquet', use_deprecated_int96_timestamps=name == 'spark')",
    ).unwrap();
    let queries = ["FROM spark UNION FROM plain", "FROM spark UNION ALL SELECT NULL, NULL"];
    shell.check_queries(&with_flags(&queries, ""), &["spark", "plain"]);
}

#[test]
fn a_hot_key_is_spread_when_its_rows_are_numbered_in_narrower_groups() {
    let shell = Shell::empty();
    let scans = "SELECT if(i % 2 = 0, 7, i % 999) AS k, i // 4 AS scan, i, md5(i::TEXT) AS t FROM range(400000) AS r(i)";
    shell.write_query_table("a", scans);
    shell.write_query_table("b", "SELECT i % 900 AS k, i AS j FROM range(1000) AS r(i)");
    let query =
        "SELECT t, j FROM (SELECT DISTINCT ON (k, scan) * FROM a ORDER BY i) JOIN b USING (k)";
    shell.check_queries(&[(query, "--lookup-size 0")], &["a", "b"]);
    let summary = shell.json(&format!("sql `{query}` --lookup-size 0 --into spread"));
    assert_eq!(summary["matches"]["right"], Value::Null, "some rows of b were shipped twice");
}

#[test]
fn a_statement_with_no_table_prints_its_rows_in_order() {
    let ((cluster, _), here) = (cluster(3), dialect_tables());
    let there = dialect_tables().on(&cluster);
    ["a", "e"].iter().for_each(|it| drop(there.ok(&format!("load {it} {it}"))));
    let queries = [
        "SELECT id, k AS row FROM a WHERE k > 0 ORDER BY j DESC NULLS FIRST, f, id",
        "SELECT id FROM a ORDER BY t DESC, id LIMIT 40 OFFSET 7",
        "SELECT DISTINCT ON (j) id FROM a ORDER BY j DESC, id",
        "SELECT j FROM a WHERE j > 0 GROUP BY j ORDER BY count(*), j",
        "SELECT k FROM a WHERE k > 9 UNION SELECT id FROM e ORDER BY 1 DESC",
        "SELECT count(*) FROM a",
        "SELECT id FROM e ORDER BY id",
        "((SELECT id FROM a ORDER BY id DESC))",
        "(SELECT id FROM a ORDER BY id DESC LIMIT 9) ORDER BY id",
    ];
    for shell in [&here, &there] {
        for query in queries {
            let expected = here
                .sql(&format!("WITH a AS (FROM 'a/*.parquet'), e AS (FROM 'e/*.parquet') {query}"));
            assert_eq!(
                shell.json(&format!("sql `{query}`"))["values"],
                serde_json::json!(expected),
                "{query}"
            );
        }
        shell.fails(
            "sql `SELECT x.id FROM a x, a y WHERE y.id < 400`",
            2,
            &["more than 1000000 rows"],
        );
        shell.fails("sql `FROM a` --replace", 2, &["need --into"]);
        shell.fails("join a e --on k", 2, &["--into"]);
    }
    assert_eq!(here.names(), DIALECT_TABLES);
    assert_eq!(there.tables(), ["a", "e"]);
}

/// Every zone that both know, around each change of its clocks in some years, and in distant ones.
#[test]
fn every_time_zone_has_duckdbs_rules() {
    let shell = Shell::empty();
    let years = "[1850, 1944, 1975, 1996, 2011, 2024, 2026, 2027, 2900]";
    shell.write_query_table(
        "times",
        &format!(
            "WITH days AS (SELECT name, make_timestamp(year, 1, 1, 0, 0, 0) + to_days(day::INTEGER) AS day
               FROM pg_timezone_names(), unnest({years}) AS y(year), range(365) AS r(day)
               WHERE name NOT LIKE 'SystemV/%' AND name NOT IN ('Canada/East-Saskatchewan', 'US/Pacific-New')),
             changes AS (FROM days WHERE dayofyear(day) = 1
               OR timezone(name, day + INTERVAL 25 HOUR) - timezone(name, day - INTERVAL 1 HOUR) <> INTERVAL 26 HOUR)
             SELECT name, day + to_minutes(30 * half) AS t FROM changes, range(48) AS r(half)"
        ),
    );
    let query = "SELECT name, t, timezone(name, t) AS instant, t::TIMESTAMPTZ AT TIME ZONE name AS clock FROM times";
    shell.check_queries(&[(query, "")], &["times"]);
}

#[test]
fn lists_of_any_shape_and_length_are_made_and_taken_apart() {
    let shell = Shell::empty();
    let rows = "SELECT i, if(i % 7 > 0, [if(x % 5 > 0, {'n': nullif(x, 3), 'in': if(x % 4 > 0, range(x % 3), NULL), 'm': MAP {x::TEXT: 0.5}}, NULL) \
                FOR x IN range(i * i % 11 + 3000 * (i = 5)::INTEGER)], NULL) AS l, [range(i * 90), NULL, []] AS ll, [i % 2 = 0, NULL] AS b FROM range(30) AS r(i)";
    shell.write_query_table("t", rows);
    let queries = [
        "SELECT i, unnest(l) AS e FROM t",
        "SELECT i, e.n, truth FROM t CROSS JOIN unnest(l) AS u(e), unnest(b) AS truth WHERE i > 3 AND e.n < 9",
        "SELECT i, inner_list, x FROM t, unnest(ll) AS u(inner_list), unnest(inner_list) AS v(x) WHERE x % 500 = 0",
        "SELECT i % 3 AS g, list(l ORDER BY i) AS l, list(ll ORDER BY i DESC) AS ll FROM t GROUP BY g",
        "SELECT i, list(e ORDER BY e.n, e IS NULL) AS l FROM (SELECT i, unnest(l) AS e FROM t) GROUP BY i",
        // A list that is made equals one that is stored, in every byte of its packed entries.
        "SELECT i FROM (SELECT i, list(x ORDER BY x) AS made FROM t, unnest(ll) AS u(l1), unnest(l1) AS v(x) GROUP BY i) \
         WHERE EXISTS (FROM (SELECT unnest(ll) AS stored FROM t) WHERE stored = made)",
    ];
    shell.check_queries(&with_flags(&queries, ""), &["t"]);
}

#[test]
fn a_group_too_long_for_one_value_is_refused_with_the_memory_that_it_needs() {
    let shell = Shell::empty();
    shell.write_query_table("t", "SELECT i % 2 AS k, i FROM range(20000) AS r(i)");
    let query =
        "SELECT k, md5(string_agg(rpad(i::TEXT, 1000, '-') ORDER BY i)) AS t FROM t GROUP BY k";
    let refused = shell.spawn(&format!("sql `{query}` --into out --memory 16MiB")).wait();
    assert_eq!(refused.code, Some(2), "{}", refused.stderr);
    let (_, advice) = refused.stderr.split_once("which needs ").unwrap();
    shell.check_queries(&[(query, advice.split_inclusive("MiB").next().unwrap())], &["t"]);
}

/// The text of each stage of a dry run, without quotes around names.
fn steps(shell: &Shell, query: &str, flags: &str) -> Vec<String> {
    let text = |it: &Value| it.as_str().unwrap().replace('"', "");
    let line = |it: &Value| format!("{} {}\n", text(&it["step"]), text(&it["detail"]));
    let planned = shell.json(&format!("sql `{query}` --into out --dry-run {flags}"));
    let stages = planned["stages"].as_array().unwrap().iter();
    stages.map(|it| it["steps"].as_array().unwrap().iter().map(line).collect()).collect()
}

fn with_flags<'a>(statements: &[&'a str], flags: &'a str) -> Vec<(&'a str, &'a str)> {
    statements.iter().map(|&it| (it, flags)).collect()
}

fn dialect_tables() -> Shell {
    let shell = Shell::empty();
    shell.write_query_tables(0);
    let odd = "SELECT i AS \"My Key\", i::SMALLINT AS MiXed, {'city': 'c' || i % 3, 'zip': i % 6} AS place, \
               [i % 2] AS tags FROM range(40) AS r(i)";
    shell.write_query_table("odd", odd);
    shell
}

/// Some scans are repeated, some have no parcel or a dirty tracking number, and a tenth are of one parcel.
fn nightly_tables() -> Shell {
    let (shell, start) = (Shell::empty(), "TIMESTAMP '2026-11-28'");
    let scans = format!(
        "SELECT i % 19000 AS scan_id,
           CASE scan_id % 20 WHEN 0 THEN NULL WHEN 1 THEN 5 WHEN 2 THEN 5 ELSE scan_id * 7 % 2111 END AS parcel_id,
           if(i % 9 = 0, ' tn', 'TN') || parcel_id % 1500 AS tracking_no,
           {start} + to_seconds(scan_id * 40) AS scanned_at, scanned_at + to_seconds(i) AS ingested_at,
           scanned_at::DATE AS scan_date, (i % 23)::INTEGER AS depot_id, ['IN', 'OUT'][1 + i % 2] AS event_type,
           md5(i::TEXT) AS payload
         FROM range(20000) AS r(i)"
    );
    shell.sql(&format!("COPY ({scans}) TO 'scans' (FORMAT parquet, PARTITION_BY scan_date)"));
    let parcels = format!(
        "i AS parcel_id, 'TN' || i % 1500 AS tracking_no, nullif(i % 55, 3)::INTEGER AS route_id,
         ['OPEN', 'CANCELLED', 'DONE'][1 + i % 4] AS status, i % 3 AS service_level, i % 977 / 16 AS weight_kg,
         {start} + to_minutes(i * 7) AS promised_at, i || ' Main Street' AS address"
    );
    let history = format!(
        "'TN' || i % 1400 AS tracking_no, i AS parcel_id, {start} + to_days((i // 1400 * 3)::INTEGER) AS valid_from,
         CASE WHEN i < 2800 THEN valid_from + INTERVAL 3 DAY END AS valid_to, (i % 55)::INTEGER AS route_id"
    );
    for (name, columns, rows) in [
        ("parcels", &*parcels, 2000),
        ("parcel_hist", &history, 4200),
        (
            "depots",
            "i::INTEGER AS depot_id, 'depot ' || i AS depot_name, 'r' || i % 4 AS region",
            20,
        ),
        (
            "routes",
            "i::INTEGER AS route_id, 'route ' || i AS route_name, 'c' || i % 5 AS carrier",
            50,
        ),
    ] {
        shell.write_query_table(name, &format!("SELECT {columns} FROM range({rows}) AS r(i)"));
    }
    shell
}
