//! The page and the report, in a real browser.

use std::fs;
use std::time::Duration;

use lazyjoin_testbed::data::{Keys, Nightly};
use lazyjoin_testbed::network::{Direction, Links, Rate};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node, Relay};

use crate::browser::Browser;
use crate::busy::Busy;
use crate::harness::{JOIN, Shell, cluster_from, spec, wait_until};
use crate::monitoring::page_token;
use crate::synthetic_overview;

/// A name may hold anything but spaces and slashes.
const MARKUP: &str = "<img/src=x>";

#[test]
fn the_page_follows_a_join_through_slow_links_a_lost_worker_and_a_lost_leader() {
    let links = Some(Links::new(Rate::mbit(2.0), 1500));
    let cluster = Cluster::start(ClusterSpec { links, http: true, threads: 1, ..spec(6) }).unwrap();
    let data = Nightly { bytes: 120_000_000, files: 48, keys: Keys::Hot, seed: 1 };
    let data = data.generate(cluster.dir()).unwrap();
    cluster.attach(&data, 2, 1).unwrap();
    let network = cluster.network().unwrap();
    network.shape(&[2], Direction::In, Some(Rate::mbit(0.2))).unwrap();
    let [slow, lost] = [2, 4].map(|worker| cluster.address(Node::Worker(worker)).to_string());
    let leader = cluster.leader().unwrap();
    let follower = cluster.coordinators().find(|&node| node != leader).unwrap();
    let token = page_token(&cluster);

    let relay = Relay::bind().unwrap();
    let address = format!("http://{}/", relay.address());
    relay.during(&cluster, follower, || {
        let mut browser = Browser::start();
        browser.open(&format!("{address}#token=wrong"));
        browser.sees("#refused", &["refused"]);
        browser.type_into("input", &token);
        browser.click("button");
        browser.sees("#verdict", &["no join"]);

        // At this rate the join would take minutes. The limit is lifted once the page has been
        // checked.
        let flags = ["--job-id", "tonight", "--deadline", "20s"];
        let join = cluster.spawn_join(&data, "enriched", &flags).unwrap();
        browser.sees("#why li", &[&slow, "slow inbound"]);
        browser.sees("#verdict h1", &["ate"]);
        browser.sees("#outlook", &["Expected at", "after its deadline"]);
        browser.sees("#incidents li", &["keys"]);
        cluster.kill(Node::Worker(4));
        browser.sees("#why li", &[&lost, "lost"]);
        browser.sees("#workers tbody tr:first-child", &[&lost, "lost"]);
        cluster.kill(leader);
        browser.sees("#incidents li", &["A new leader took over"]);
        browser.sees("#why li", &[&lost, "lost"]);
        browser.sees("#why li", &[&slow, "slow inbound"]);
        assert_eq!(browser.texts("#workers tbody tr").len(), 6);
        browser.inspect("live");
        cluster.wait_until("a warning", || Ok(join.stderr().find("deadline"))).unwrap();

        network.lift().unwrap();
        join.wait().unwrap().succeeded().unwrap();
        browser.sees("#verdict h1", &["Committed"]);
        assert!(browser.requests.iter().all(|url| url.starts_with(&address) || url == "data:,"));

        // The history is replicated by the quorum, so it survives a restart of every coordinator.
        cluster.coordinators().for_each(|node| cluster.restart(node).unwrap());
        let report = cluster.dir().join("report.html").display().to_string();
        cluster.run(&["job", "tonight", "--report", &report]).unwrap().succeeded().unwrap();
        cluster.coordinators().for_each(|node| cluster.kill(node));
        browser.sees("#trouble", &["Not updated since"]);

        browser.open(&format!("file://{report}"));
        browser.sees("#cluster", &["saved"]);
        browser.sees("#verdict h1", &["Committed"]);
        browser.evaluate("document.querySelector('#incidents button')?.click()");
        browser.sees("#incidents li", &["Slow inbound"]);
        browser.sees("#incidents li", &["Worker lost", &lost]);
        browser.inspect("report");
    });
}

#[test]
fn the_page_says_why_a_join_has_stalled_or_failed() {
    let (cluster, shell) = cluster_from(ClusterSpec { http: true, ..spec(2) });
    shell.load_samples();
    let token = page_token(&cluster);
    let mut browser = Browser::start();
    let address = cluster.http_address(Node::Coordinator(0));
    browser.open(&format!("http://{address}/#token={token}"));

    cluster.kill(Node::Worker(1));
    let lost = cluster.address(Node::Worker(1)).to_string();
    let patient = shell.spawn(&format!("{JOIN} --job-id patient --stall-timeout 1h --deadline 1h"));
    browser.sees("#verdict h1", &["Stalled"]);
    browser.sees("#why li", &["not heard from", &lost]);
    browser.inspect("stalled");
    shell.ok("cancel patient");
    patient.exits(1);
    browser.sees("#verdict h1", &["Cancelled"]);

    shell.fails(&format!("{JOIN} --stall-timeout 1s"), 1, &[&lost]);
    browser.sees("#verdict", &["Failed", "Nothing was published", &lost]);
    browser.inspect("failed");
}

#[test]
fn local_prints_an_address_that_opens_the_page_and_names_are_never_markup() {
    let mut shell = Shell::new();
    let (local, _) = crate::local::start(&mut shell, "--data cluster");
    let stderr = local.stderr();
    let address = stderr.split_whitespace().find(|word| word.starts_with("http://")).unwrap();
    shell.load_samples();
    let name = "<!--<script><b>{data}&job=x";
    shell.ok(&format!("{JOIN} --job-id {name} --deadline 1h"));
    let late = shell.json(&format!("{JOIN} --replace --deadline 2020-01-01T00:00:00Z"));
    assert!(late["warnings"].to_string().contains("missed its deadline"), "{late}");

    let mut browser = Browser::start();
    browser.open(address);
    browser.sees("#verdict h1", &["Committed late"]);
    assert_eq!(browser.evaluate("location.hash"), "");
    browser.click("#joins tr:last-child a");
    browser.sees("#verdict", &[name, "before its deadline"]);
    browser.inspect("local");

    shell.ok(&format!("job {name} --report out.html"));
    browser.open(&format!("file://{}", shell.path("out.html").display()));
    browser.sees("#cluster", &["saved"]);
    browser.sees("#verdict", &[name]);

    shell.ok("load more scans --job-id upload");
    shell.fails("job upload --report upload.html", 2, &["not a join"]);
    shell.fails("job nothing --report nothing.html", 2, &["nothing"]);
    shell.fails(&format!("{JOIN} --deadline 25:00"), 2, &["06:00"]);
}

#[test]
fn the_page_shows_a_statement_and_its_earlier_stages() {
    let (_cluster, shell) = cluster_from(spec(2));
    shell.load_samples();
    let query = "SELECT n, count(*) AS depots FROM \
                 (SELECT depot, count(*) AS n FROM scans GROUP BY ALL) GROUP BY ALL";
    let summary = shell.json(&format!("sql `{query}` --into out --job-id counts"));
    let stage = &summary["stages"][0];
    assert!(stage["bottleneck"].is_string(), "{summary}");

    shell.ok("job counts --report out.html");
    let mut browser = Browser::start();
    browser.open(&format!("file://{}", shell.path("out.html").display()));
    browser.sees("#verdict small", &["a statement into out"]);
    browser.sees("#verdict pre", &[query]);
    browser.sees("#verdict tbody tr", &[stage["name"].as_str().unwrap()]);
    browser.inspect("statement");
}

#[test]
fn a_thousand_workers_stay_legible() {
    let mut overview = synthetic_overview::overview(Duration::from_secs(70 * 60));
    overview.details.as_mut().unwrap().warnings.push(format!("a file named </script>{MARKUP}"));
    let file = tempfile::Builder::new().suffix(".html").tempfile().unwrap();
    fs::write(&file, lazyjoin_web::report(&overview)).unwrap();

    let mut browser = Browser::start();
    browser.prefer("dark");
    browser.open(&format!("file://{}", file.path().display()));
    browser.sees("#verdict h1", &["On time"]);
    browser.sees("#why li", &["50 links are slow inbound, 20 of them in rack-31"]);
    browser.sees("#why li", &[MARKUP]);
    browser.sees("#maps h3", &["Inbound: 947 fine, 50 slow, 3 lost"]);
    assert_eq!(browser.texts(".map i").len(), 2000);
    assert_eq!(browser.texts("#workers tbody tr").len(), 12);
    browser.inspect("thousand");
    assert!(browser.requests.iter().all(|url| url.starts_with("file:") || url == "data:,"));

    browser.point_at(".map i.slow");
    browser.sees("#tip", &["inbound", "slow for"]);
    browser.click("#workers .more");
    assert_eq!(browser.texts("#workers tbody tr").len(), 1000);
    browser.type_into("#filter", &synthetic_overview::address(999).0);
    assert_eq!(browser.texts("#workers tbody tr").len(), 1);
    browser.sees("#workers tbody tr", &["Mbit/s", "0.1"]);

    browser.resize(390, 800);
    wait_until(|| browser.evaluate("document.body.scrollWidth <= innerWidth") == true);
    browser.inspect("phone");
}

#[test]
fn a_report_names_the_worker_that_was_lost_whoever_retires_before_or_after() {
    let throttle = Shell::empty();
    let env = throttle.preload(include_str!("throttle.c"), "THROTTLE");
    let busy = Busy::start(ClusterSpec { spare_workers: 2, env, ..spec(4) }, 3, &[]);
    let Busy { cluster, shell, .. } = &busy;
    let workers = || shell.json("status")["workers"].as_array().unwrap().len();
    // The first worker to retire has the first id, so it leaves a gap before all the other ids.
    let summary = shell.json("join scans parcels --on parcel_id --into first --how semi");
    let by_id = Vec::from_iter(summary["workers"].as_array().unwrap().iter().map(|it| {
        cluster.workers().find(|&node| it["address"] == cluster.address(node).to_string()).unwrap()
    }));
    let (early, lost) = (by_id[0], by_id[2]);
    shell.ok(&format!("retire {}", cluster.address(early)));

    // While the workers cannot compute, the join cannot end before its worker is lost.
    fs::write(throttle.path("gated"), "").unwrap();
    let join = cluster.spawn_join(&busy.data, "out", &["--job-id", "out"]).unwrap();
    let is_start = |line: &str| line.contains("a join starts") && line.contains(r#"name="out""#);
    wait_until(|| cluster.coordinators().any(|node| cluster.log(node).lines().any(is_start)));
    cluster.kill(lost);
    fs::remove_file(throttle.path("gated")).unwrap();
    busy.finish(join, "out");
    shell.ok(&format!("retire {}", cluster.address(lost)));
    [4, 5].into_iter().for_each(|spare| cluster.start_node(Node::Worker(spare)).unwrap());
    wait_until(|| workers() == 4);

    shell.ok("job out --report out.html");
    let mut browser = Browser::start();
    browser.open(&format!("file://{}", shell.path("out.html").display()));
    browser.sees("#why li", &["1 worker of 3", &cluster.address(lost).to_string()]);
}
