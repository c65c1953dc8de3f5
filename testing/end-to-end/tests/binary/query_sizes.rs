//! Joins whose sizes the files' footers do not tell.

use crate::harness::Shell;

#[test]
fn a_join_of_many_pairs_ends_though_one_side_gives_no_column() {
    let shell = Shell::empty();
    shell.write_query_table(
        "t",
        "SELECT i, i % 7 AS lane, 'Depot' || i % 2 AS depot FROM range(2400) AS r(i)",
    );
    let queries = [
        "SELECT count(*) AS n FROM t a FULL JOIN t b ON true",
        "SELECT count(*) AS n FROM t a LEFT JOIN t b ON a.lane < 5",
        "SELECT b.lane, count(*) AS n FROM t a, t b GROUP BY b.lane",
    ];
    shell.check_queries(&queries.map(|it| (it, "--lookup-size 0")), &["t"]);
    let join = "join t t --on lower(depot) --suffixes _a,_b --select i_a --into out";
    assert_eq!(shell.json(join)["rows"], 2400 * 1200);
}
