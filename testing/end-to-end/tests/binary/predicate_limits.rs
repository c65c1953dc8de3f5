//! No predicate can occupy a node, and a dry run that nobody waits for ends on the workers too.

use std::sync::Arc;

use arrow_array::StringArray;
use lazyjoin_testbed::Cluster;

use crate::harness::{JOIN, Shell, assert_within_memory, cluster, cluster_with_tables, wait_until};
use crate::samples::{self, numbers};

fn nested(times: usize, form: &str, innermost: &str) -> String {
    (0..times).fold(innermost.to_owned(), |inner, _| form.replace('?', &inner))
}

#[test]
fn a_predicate_that_would_cost_too_much_is_refused_and_a_heavy_one_stays_within_memory() {
    let (cluster, shell) = cluster_with_tables(2);
    let long = format!("length(depot || '{}')", "x".repeat(100_000));
    for (predicate, words) in [
        (format!("{} > 0", nested(12, "nullif(?, 1)", &long)), "too long"),
        (format!("{} > 0", nested(14, "nullif(?, 1)", "id")), "too long"),
        (format!("{} > 0", nested(40, "substring(?, 1, 2, 3)", "depot")), "--left-where"),
        (format!("depot ILIKE '{}'", "%_".repeat(5000)), "pattern"),
    ] {
        shell.fails(&format!("{JOIN} --dry-run --left-where `{predicate}`"), 2, &[words]);
    }
    shell.ok(&format!("{JOIN} --left-where `{long} > 100000`"));
    shell.check_table("out", "inner");

    let wide = Arc::new(StringArray::from(vec!["x".repeat(1 << 20)]));
    samples::write(&shell.path("wide.parquet"), [("id", numbers(0..1)), ("v", wide)]);
    shell.ok("load wide wide.parquet");
    let growing = format!("length({}) > 0", nested(9, "(? || ?)", "v"));
    let line = format!("join wide parcels --on id --into more --left-where `{growing}`");
    shell.fails(&line, 2, &["too much text"]);
    assert_within_memory(&cluster);
}

/// The size estimate of this table would keep a thread busy for an hour or more.
fn slow_dry_run(shell: &Shell) -> String {
    shell.sql(
        "COPY (SELECT i AS id, repeat('a', 50000) AS v FROM range(30000) t(i)) TO 'slow.parquet'",
    );
    shell.ok("load slow slow.parquet");
    let test = format!("v LIKE '%{}b%'", "a_".repeat(20));
    let predicate = vec![test; 200].join(" OR ");
    format!("join slow slow --on id --how semi --into out --dry-run --left-where `{predicate}`")
}

/// Whether a thread of the pool that evaluates predicates exists. An idle one ends by itself.
fn is_computing(cluster: &Cluster) -> bool {
    let threads = cluster.workers().flat_map(|worker| {
        std::fs::read_dir(format!("/proc/{}/task", cluster.process_id(worker).unwrap())).unwrap()
    });
    let name = |task: std::fs::DirEntry| std::fs::read_to_string(task.path().join("comm")).ok();
    threads.flatten().filter_map(name).any(|name| name.contains("compute"))
}

#[test]
fn workers_stop_a_dry_run_that_was_answered_or_whose_client_has_gone() {
    let (cluster, shell) = cluster(2);
    let line = slow_dry_run(&shell);
    shell.ok(&line);
    wait_until(|| !is_computing(&cluster));

    let mut abandoned = shell.spawn(&line);
    abandoned.until(|_| is_computing(&cluster));
    drop(abandoned);
    wait_until(|| !is_computing(&cluster));
    assert_within_memory(&cluster);
}
