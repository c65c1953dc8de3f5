//! What only a request shows. The binary's tests check the rows.

use std::sync::Arc;

use lazyjoin_model::{JoinSpec, JoinType, Schema, Sides};
use lazyjoin_sql::{Setting, Table, TableName, compile};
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

/// The tables `a(k, a)` and the larger `b(k, b)`.
fn setting() -> Setting {
    let table = |(name, bytes): (&str, u64)| {
        let columns = format!("message schema {{ optional int64 k; optional int64 {name}; }}");
        let columns = Arc::new(parse_message_type(&columns).unwrap());
        let file = SerializedFileWriter::new(Vec::new(), columns, Default::default()).unwrap();
        let schema = Schema(file.into_inner().unwrap());
        (TableName::Identifier(name.into()), Table { name: name.into(), schema, bytes })
    };
    let tables = [("a", 10), ("b", 1000)].map(table).into();
    Setting {
        numbered_rows_max: None,
        tables,
        lookup_bytes_max: 100,
        now: "2027-01-01T06:00:00.000000Z".into(),
        checks: Default::default(),
    }
}
