//! What only a request shows. The binary's tests check the rows.

use std::sync::Arc;

use lazyjoin_model::{JoinRequest, JoinSpec, JoinType, KeyCounts, QueryStage, Schema, Sides, Step};
use lazyjoin_sql::{Setting, SqlError, Table, TableName};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

#[test]
fn a_plain_join_is_what_the_join_command_submits() {
    for how in JoinType::ALL {
        let request = compile(&format!("FROM a {how} JOIN b USING (k)"), &setting()).unwrap();
        assert_eq!(request.spec, JoinSpec::new(lazyjoin_rows::split_keys("k").unwrap(), how));
        assert_eq!(request.tables, Sides { left: "a".to_owned(), right: "b".to_owned() });
        assert!(request.query.earlier.is_empty() && request.query.lookups.is_empty());
    }
}

#[test]
fn columns_that_double_at_each_level_give_a_plan_of_linear_size() {
    let levels = (0..60).map(|at| format!(", w{} AS (SELECT k, a + a AS a FROM w{at})", at + 1));
    let with = format!("WITH w0 AS (FROM a){}", String::from_iter(levels));
    let request = compile(&format!("{with} FROM w60 JOIN b USING (k) WHERE a > 0"), &setting());
    assert!(format!("{:?}", request.unwrap()).len() < 50_000);
}

#[test]
fn nested_subqueries_that_are_read_twice_give_a_plan_of_linear_size() {
    for test in ["k NOT IN", "a > 0 OR k IN", "EXISTS"] {
        let nest = |inner, _| format!("SELECT k FROM a WHERE {test} ({inner})");
        let request = compile(&(0..10).fold("SELECT k FROM b".into(), nest), &setting()).unwrap();
        assert!(request.query.earlier.len() < 60, "{test}: {}", request.query.earlier.len());
    }
}

#[test]
fn no_damaged_statement_panics() {
    let setting = setting();
    let statement = "WITH w AS ( SELECT DISTINCT ON ( k ) * FROM a ORDER BY a DESC ) \
        SELECT k , count ( DISTINCT b ) AS n , ( SELECT max ( a ) FROM a WHERE a . k = w . k ) \
        FROM w LEFT JOIN b USING ( k ) WHERE k NOT IN ( SELECT b FROM b ) GROUP BY k HAVING n > 1 \
        QUALIFY row_number ( ) OVER ( ORDER BY n ) < 3 UNION ALL SELECT 1 , 2 , 3 ORDER BY 1 LIMIT 5";
    compile(statement, &setting).unwrap();
    let words = Vec::from_iter(statement.split(' '));
    for start in 0..words.len() {
        for end in start + 1..=words.len() {
            compile(&[&words[..start], &words[end..]].concat().join(" "), &setting).ok();
        }
    }
}

#[test]
fn a_write_within_another_statement_is_refused_even_if_nothing_reads_it() {
    let writes = [
        "DELETE FROM a",
        "UPDATE a SET k = 1 RETURNING k",
        "INSERT INTO a FROM b",
        "MERGE INTO a USING b ON true WHEN MATCHED THEN DELETE",
    ];
    let places = [
        "WITH w AS (@) FROM b",
        "WITH w AS (@) INSERT INTO a FROM b",
        "WITH w AS (@) DELETE FROM b",
        "INSERT INTO a WITH w AS (@) FROM b",
        "WITH v AS (WITH w AS (@) FROM w) FROM b",
        "FROM b WHERE EXISTS (WITH w AS (@) SELECT 1)",
    ];
    for statement in places.iter().flat_map(|place| writes.map(|it| place.replace('@', it))) {
        assert!(compile(&statement, &setting()).is_err(), "{statement}");
    }
    // As in DuckDB, a query that nothing reads need not be valid.
    compile("WITH w AS (FROM nowhere) FROM b", &setting()).unwrap();
    assert!(compile("WITH w AS (FROM a), W AS (FROM b) FROM w", &setting()).is_err());
}

#[test]
fn a_join_that_would_multiply_rows_waits_for_its_other_keys() {
    let stages = sampled_plan("FROM x, y, z WHERE x.few = y.few AND x.x = z.z AND z.k = y.y");
    assert_eq!(stages[0].tables, Sides { left: "x".to_owned(), right: "z".to_owned() });
    assert_eq!(stages[1].spec.on.len(), 2);
}

#[test]
fn a_table_is_filtered_by_its_neighbour_before_it_multiplies_rows() {
    let stages = sampled_plan("FROM x, y, z WHERE x.few = y.few AND y.y = z.z AND z.k = 5");
    assert_eq!(stages[0].tables, Sides { left: "y".to_owned(), right: "z".to_owned() });
}

#[test]
fn a_selective_join_goes_first_unless_a_refresh_could_follow_the_statement() {
    let first = |items| {
        let rows = "FROM x, y, z WHERE x.k = y.y AND x.x = z.z AND z.k = 5";
        sampled_plan(&format!("SELECT {items} {rows}")).remove(0).tables.right
    };
    assert_eq!([first("sum(y.k)"), first("y.k")], ["z", "y"]);
}

#[test]
fn only_groups_are_repeated_for_subtotals() {
    let steps =
        &sampled_plan("SELECT k, few, sum(x) FROM x GROUP BY CUBE (k, few)")[0].spec.steps.after;
    assert!(
        matches!(steps[..], [Step::Aggregate(_), Step::Sets(_), Step::Aggregate(_), ..]),
        "{steps:?}"
    );
}

#[test]
fn a_join_of_two_tables_or_of_small_ones_needs_no_probe() {
    for statement in ["FROM x JOIN y USING (few)", "FROM a JOIN b USING (k) JOIN b AS c USING (k)"]
    {
        assert_eq!(lazyjoin_sql::compile(statement, &setting()).unwrap().probes, []);
    }
}

#[test]
fn a_left_join_with_a_small_table_becomes_a_lookup_after_the_next_join_unless_that_reads_it() {
    let stages = |how, on| {
        sampled_plan(&format!("SELECT x, a FROM x LEFT JOIN a ON x.few = a.k {how} JOIN y ON {on}"))
    };
    for how in [JoinType::Inner, JoinType::Left, JoinType::Semi, JoinType::Anti] {
        let [stage] = &stages(how, "x.k = y.k")[..] else { panic!("{how} has several stages") };
        assert_eq!((&stage.tables.right[..], &stage.lookups[..]), ("y", &["a".to_owned()][..]));
    }
    assert!(stages(JoinType::Left, "a.a = y.k").len() > 1);
    assert!(stages(JoinType::Left, "x.k = y.k AND a.a < y.y").len() > 1);
    assert!(stages(JoinType::Full, "x.k = y.k").len() > 1);
}

#[test]
fn an_or_gives_keys_to_every_kind_of_join() {
    let null_safe = "x.k = y.k OR (y.k IS NULL AND x.k IS NULL)";
    for how in JoinType::ALL {
        let plan = |on: &str| sampled_plan(&format!("SELECT x FROM x {how} JOIN y ON {on}"));
        assert_eq!(plan(null_safe), plan("x.k IS NOT DISTINCT FROM y.k"));
        let stages = plan(&format!("x.x = y.y OR ({null_safe}) AND x.few < y.few"));
        let joins = stages.iter().filter(|it| !it.spec.steps.has_one_table);
        let keys = Vec::from_iter(joins.map(|it| format!("{:?}", it.spec.on)));
        assert!(keys.len() > 1 && keys.iter().all(|it| !it.contains("true")), "{how}: {keys:?}");
    }
}

#[test]
fn an_or_keeps_keys_that_can_fail_until_one_does() {
    for how in JoinType::ALL {
        let statement = format!("SELECT x FROM x {how} JOIN y ON x.k = y.k OR abs(x.x) = y.y");
        let has_no_key = |it: &QueryStage| format!("{:?}", it.spec.on).contains("true");
        assert!(!sampled_plan(&statement).iter().any(has_no_key), "{how}");
        assert!(compile(&statement, &setting()).unwrap().other_plan.iter().any(has_no_key));
    }
}

#[test]
fn each_join_of_an_or_reduces_its_own_pairs() {
    let pairs = "FROM x JOIN y ON x.few = y.few OR x.k = y.k WHERE x.x > y.y";
    for statement in [
        format!("SELECT y, max(x) {pairs} GROUP BY y"),
        format!("SELECT DISTINCT y {pairs}"),
        format!("SELECT x * y AS product {pairs} ORDER BY product LIMIT 3"),
    ] {
        let stages = sampled_plan(&statement);
        let joins = Vec::from_iter(stages.iter().filter(|it| !it.spec.steps.has_one_table));
        let reduces = |it: &Step| matches!(it, Step::Aggregate(_) | Step::Firsts(_));
        assert!(
            joins.len() == 2 && joins.iter().all(|it| it.spec.steps.after.iter().any(reduces)),
            "{statement}"
        );
    }
}

#[test]
fn only_a_many_to_many_join_is_thinned() {
    let is_thinned = |statement: &str| {
        let stages = sampled_plan(statement);
        let join = stages.iter().find(|it| !it.spec.steps.has_one_table).unwrap();
        let is_staged = join.tables.left.starts_with('#') || join.tables.right.starts_with('#');
        is_staged || join.spec.steps.firsts != Sides::default()
    };
    for statement in [
        "SELECT y, count(*), sum(x) FROM x JOIN y USING (@) GROUP BY y",
        "SELECT DISTINCT x FROM x LEFT JOIN y USING (@)",
        "FROM x JOIN y USING (@) LIMIT 10",
    ] {
        assert!(is_thinned(&statement.replace('@', "few")), "{statement}");
        assert!(!is_thinned(&statement.replace('@', "k")), "{statement}");
    }
}

fn compile(statement: &str, setting: &Setting) -> Result<JoinRequest, SqlError> {
    lazyjoin_sql::compile(statement, setting).map(|it| it.request)
}

/// Each table has a million rows, of which a filter leaves ten. `few` has 20 values, and other columns are unique.
fn sampled_plan(statement: &str) -> Vec<QueryStage> {
    let mut setting = setting();
    loop {
        let lazyjoin_sql::Compiled { request, probes } =
            lazyjoin_sql::compile(statement, &setting).unwrap();
        if probes.is_empty() {
            return [&request.query.earlier[..], &[request.last_stage()]].concat();
        }
        setting.key_counts.extend(probes.into_iter().map(|probe| {
            let rows = if probe.spec.predicates.left.is_some() { 10 } else { 1_000_000 };
            let are_few = probe.spec.on.iter().all(|it| it.left.contains("few"));
            (probe, Some(KeyCounts { rows, equal_chance: if are_few { 0.05 } else { 1e-6 } }))
        }));
    }
}

/// The tables `a(k, a)` and the larger `b(k, b)`, and three large ones like `x(k, x, few)`.
fn setting() -> Setting {
    let table = |(name, bytes): (&str, u64)| {
        let few = if bytes > 1000 { "optional int64 few;" } else { "" };
        let columns =
            format!("message schema {{ optional int64 k; optional int64 {name}; {few} }}");
        let columns = Arc::new(parse_message_type(&columns).unwrap());
        let file = SerializedFileWriter::new(Vec::new(), columns, Default::default()).unwrap();
        let schema = Schema(file.into_inner().unwrap());
        (TableName::Identifier(name.into()), Table { name: name.into(), schema, bytes })
    };
    let tables =
        [("a", 10), ("b", 1000), ("x", 3 << 27), ("y", 2 << 27), ("z", 1 << 27)].map(table).into();
    Setting {
        numbered_rows_max: None,
        tables,
        key_counts: Vec::new(),
        lookup_bytes_max: 100,
        now: "2027-01-01T06:00:00.000000Z".into(),
        checks: Default::default(),
    }
}
