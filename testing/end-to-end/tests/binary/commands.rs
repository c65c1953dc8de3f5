//! Each command, used as intended.

use std::fs;
use std::process::Stdio;

use lazyjoin_testbed::{ClusterSpec, Node};
use serde_json::{Value, json};

use crate::harness::{
    JOIN, Shell, cluster, cluster_from, cluster_with_tables, contents, spec, wait_until,
};
use crate::samples::{self, numbers, texts};

#[test]
fn every_kind_of_join_is_right_under_every_policy() {
    let (_cluster, shell) = cluster_with_tables(4);
    for how in ["inner", "left", "right", "full", "semi", "anti"] {
        for policy in ["lazy", "weighted", "even"] {
            let summary = shell.json(&format!("{JOIN} --how {how} --placement {policy} --replace"));
            let rows = shell.check_table("out", how);
            assert!(rows > 0);
            assert_eq!(summary["rows"], rows, "{how} join, {policy} placement");
        }
    }
}

#[test]
fn the_summary_accounts_for_the_work() {
    let (_cluster, shell) = cluster_with_tables(3);
    let outcome = shell.ok(&format!("{JOIN} --json"));
    let summary = outcome.json().unwrap();
    let job = summary["job"].as_str().unwrap();
    assert_eq!(outcome.stderr.lines().next().unwrap(), format!("job {job}"));
    assert_eq!(summary["state"], "committed");
    assert_eq!(summary["redundancy"], "two_machines");
    assert!(summary["copied_bytes"].as_u64() >= summary["bytes"].as_u64(), "{summary:#}");
    assert!(summary["shuffled_bytes"].as_u64() > Some(0), "{summary:#}");
    let share = |worker: &Value| worker["share"].as_f64().unwrap();
    let shares: f64 = summary["workers"].as_array().unwrap().iter().map(share).sum();
    assert!((shares - 1.0).abs() < 1e-9);

    assert_eq!(shell.json(&format!("job {job}")), summary);
    let text = shell.ok(&format!("job {job}")).stdout;
    assert!(text.starts_with(&format!("job {job}: committed\n")), "{text}");
    assert!(text.contains("different machines") && text.contains("sent again"), "{text}");
}

#[test]
fn status_shows_the_leader_and_follows_the_workers() {
    let (cluster, shell) = cluster(2);
    let status = shell.json("status");
    assert!(
        cluster.coordinators().any(|node| status["leader"] == cluster.address(node).to_string())
    );
    let address = cluster.address(Node::Worker(1)).to_string();
    let is_up = || {
        let workers = shell.json("status")["workers"].as_array().unwrap().clone();
        workers.iter().find(|worker| worker["address"] == address).unwrap()["state"] == "up"
    };
    assert!(is_up());
    assert!(shell.ok("status").stdout.contains(&address));

    cluster.terminate(Node::Worker(1));
    wait_until(|| !cluster.is_running(Node::Worker(1)) && !is_up());
    cluster.start_node(Node::Worker(1)).unwrap();
    wait_until(is_up);
    assert_eq!(shell.json("init")["cluster"], status["cluster"]);
}

#[test]
fn one_follower_is_enough_to_find_the_leader_and_flags_override_the_environment() {
    let (cluster, mut shell) = cluster(2);
    let leader = cluster.leader().unwrap();
    let follower = cluster.coordinators().find(|node| *node != leader).unwrap();
    shell.env = vec![
        ("LAZYJOIN_COORDINATORS".into(), "127.0.0.1:1".into()),
        ("LAZYJOIN_KEYS".into(), "nowhere".into()),
    ];
    let (address, keys) = (cluster.address(follower), cluster.keys_dir());
    shell.ok(&format!("--coordinators {address} status --keys {}", keys.display()));
}

#[test]
fn tables_are_loaded_replaced_and_dropped() {
    let (_cluster, shell) = cluster(3);
    fs::write(shell.path("scans/_SUCCESS"), "").unwrap();
    shell.ok("load t scans scans/0.parquet");
    let listed = &shell.json("tables")["tables"][0];
    assert_eq!([&listed["name"], &listed["rows"]], [&json!("t"), &json!(12_000)]);
    shell.ok("export t first");
    assert!(contents(&shell.path("first")) == contents(&shell.path("scans")));

    shell.ok("load t parcels/0.parquet parcels/1.parquet --replace");
    shell.ok("export t new/parent/second/");
    assert!(contents(&shell.path("new/parent/second")) == contents(&shell.path("parcels")));

    shell.ok("drop t");
    assert_eq!(shell.tables(), [""; 0]);
    shell.fails("export t third", 2, &["`t`"]);
    assert_eq!(shell.names(), ["first", "new", "parcels", "scans"]);
}

#[test]
fn attached_copies_count_once_and_stay_when_dropped() {
    let (cluster, shell) = cluster(3);
    (0..2).for_each(|worker| samples::write_tables(&cluster.input_dir(worker)));
    assert_eq!(shell.json("attach scans scans")["rows"], 12_000);
    shell.ok("attach parcels ./parcels/");
    shell.join_and_check();

    shell.ok("export scans copy");
    shell.ok("drop scans");
    assert!(contents(&shell.path("copy")) == contents(&cluster.input_dir(0).join("scans")));
}

#[test]
fn the_same_job_id_attaches_and_never_repeats() {
    let (_cluster, shell) = cluster_with_tables(2);
    let line = format!("{JOIN} --job-id nightly --json");
    let [first, second] = [shell.spawn(&line), shell.spawn(&line)].map(|join| join.exits(0).json());
    let tables = shell.json("tables");
    assert_eq!(first, second);
    assert_eq!(shell.ok(&line).json(), first);
    assert_eq!(shell.json("tables"), tables);

    shell.fails(&format!("{JOIN} --job-id nightly --how left"), 2, &["nightly", "--job-id"]);
    assert_eq!(shell.fails("cancel nightly", 1, &["committed"])["state"], "committed");
    shell.check_table("out", "inner");
}

#[test]
fn keys_may_have_different_names() {
    let (_cluster, shell) = cluster(2);
    samples::write(&shell.path("a.parquet"), [("x", numbers(0..10)), ("y", texts(0..10))]);
    samples::write(&shell.path("b.parquet"), [("y", texts(5..20)), ("z", numbers(5..20))]);
    shell.ok("load a a.parquet");
    shell.ok("load b b.parquet");
    assert_eq!(shell.json("join a b --on x=z,y --into out")["rows"], 5);
}

#[test]
fn a_cluster_on_one_machine_says_so() {
    let worker_args = vec!["--machine".into(), "only".into()];
    let (_cluster, shell) = cluster_from(ClusterSpec { worker_args, ..spec(2) });
    shell.load_samples();
    assert!(shell.ok(JOIN).stdout.contains("only one machine"));
}

#[test]
fn a_closed_pipe_changes_nothing() {
    let (_cluster, shell) = cluster_with_tables(2);
    let closed_pipe = || Stdio::from(std::io::pipe().unwrap().1);
    for line in [JOIN, "status --json", "--help"] {
        let status = shell.command(line).stdout(closed_pipe()).stderr(closed_pipe()).status();
        assert_eq!(status.unwrap().code(), Some(0), "{line}");
    }
    shell.check_table("out", "inner");
}

#[test]
fn help_has_examples_and_completions_know_the_flags() {
    let shell = Shell::empty();
    assert!(shell.ok("--help").stdout.contains("lazyjoin join scans/ parcels/"));
    assert!(shell.ok("join --help").stdout.contains("Examples:"));
    assert!(shell.ok("completions bash").stdout.contains("--placement"));
}

#[test]
fn the_demo_checks_its_results_and_leaves_nothing() {
    let mut shell = Shell::empty();
    shell.env.push(("TMPDIR".into(), shell.path("").display().to_string()));
    let mut demo = shell.spawn("demo");
    // The demo is several joins on fresh clusters, and each may take as long as any other command.
    demo.until(|it| it.stdout().contains("Joining"));
    for joins in 1..=2 {
        demo.until(|it| it.stdout().matches("rows are right").count() >= joins);
    }
    let output = demo.exits(0).stdout;
    for placement in ["--placement even", "--placement lazy"] {
        let is_checked = |line: &str| line.contains(placement) && line.ends_with("rows are right");
        assert!(output.lines().any(is_checked), "{output}");
    }
    assert_eq!(shell.names(), [""; 0]);
}

#[test]
fn the_help_of_every_command_ends_with_an_example_of_it() {
    let shell = Shell::empty();
    let (overview, script) = (shell.ok("--help").stdout, shell.ok("completions bash").stdout);
    let listed = overview.split("Commands:\n").nth(1).unwrap().split("\n\n").next().unwrap();
    let names = listed.lines().filter_map(|line| line.strip_prefix("  ")?.split(' ').next());
    for name in names.filter(|name| !["", "help"].contains(name)) {
        let help = shell.ok(&format!("{name} --help")).stdout;
        let (_, examples) = help.split_once("\nExample").unwrap_or_default();
        assert!(examples.contains(&format!("lazyjoin {name}")), "{help}");
        assert!(!examples.contains("--insecure"), "flags follow the examples: {help}");
        assert!(script.contains(&format!("lazyjoin,{name})")), "`{name}` is not completed");
    }
}
