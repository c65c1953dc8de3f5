//! Guards that the planner still lets a division overtake. Those that hold are in `queries.sql`.

use lazyjoin_testbed::known_issue;

use crate::harness::Shell;

const GUARD: &str = "j IN (SELECT j FROM a WHERE abs(j) > 0)";

#[test]
fn a_guard_with_a_subquery_holds_wherever_the_division_is() {
    let shell = Shell::empty();
    shell.write_query_table("a", "SELECT i AS id, i % 5 AS j FROM range(30) AS r(i)");
    for query in [
        format!("FROM (FROM a WHERE {GUARD}) WHERE 12 // j > 3"),
        format!("FROM (SELECT j, id * 2 AS twice FROM a) WHERE {GUARD} AND 12 // j > 3"),
        format!("FROM a, (SELECT id AS k FROM a) WHERE {GUARD} AND 12 // j = k"),
    ] {
        known_issue("B61", "by zero", || shell.check_queries(&[(&query, "")], &["a"]));
    }
}
