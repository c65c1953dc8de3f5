//! A refresh succeeds only if its table has sound copies on live workers, whether or not it has changed.
#![cfg(target_os = "linux")]

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::harness::{JOIN, Shell, parquet_files, segment_at, spec, wait_until};
use crate::monitoring::metric;
use crate::scrubbing::flip_silently;

/// Every worker has all of the input, and none scrubs its store.
struct Site {
    cluster: Cluster,
    shell: Shell,
}

impl Site {
    /// It has one worker for each letter, in the rack of that name.
    fn new(racks: &str) -> Site {
        Site::adapted(racks, |_, _| ())
    }

    fn adapted(racks: &str, adapt: impl FnOnce(&mut ClusterSpec, &Shell)) -> Site {
        let (shell, racks) = (Shell::new(), Vec::from_iter(racks.chars().map(String::from)));
        let spec = spec(racks.len()).with_env("LAZYJOIN_SCRUB_INTERVAL", "1000h");
        let mut spec = ClusterSpec { racks, shared_input: Some(shell.path("")), ..spec };
        adapt(&mut spec, &shell);
        let cluster = Cluster::start(spec).unwrap();
        let shell = shell.on(&cluster);
        shell.attach_samples();
        Site { cluster, shell }
    }

    fn refreshed(racks: &str) -> Site {
        let site = Site::new(racks);
        site.shell.ok(&refresh(""));
        // A slow holder can leave a third copy, which is soon trimmed.
        wait_until(|| site.holders().len() == 2);
        site
    }

    /// Those that the catalog names for the table's first file.
    fn holders(&self) -> Vec<Node> {
        let holders = self.shell.json("segments out")["segments"][0]["holders"].take();
        let holds = |&node: &Node| {
            let address = self.cluster.address(node).to_string();
            holders.as_array().unwrap().iter().any(|it| it["address"] == address)
        };
        self.cluster.workers().filter(holds).collect()
    }

    fn wait_for_workers(&self, state: &str, count: usize) {
        wait_until(|| {
            let workers = self.shell.json("status")["workers"].take();
            workers.as_array().unwrap().iter().filter(|it| it["state"] == state).count() == count
        });
    }

    /// A worker's first pass comes early, and would find any damage.
    fn wait_for_first_scrubs(&self) {
        let passes = |it| metric(&self.cluster, it, "lazyjoin_worker_scrub_passes_total");
        wait_until(|| self.cluster.workers().all(|it| passes(it) == Some(1.0)));
    }

    fn stored_on(&self, worker: Node) -> Vec<PathBuf> {
        let store = self.cluster.data_dir(worker).join("store");
        if store.exists() { parquet_files(&store) } else { Vec::new() }
    }

    /// The worker's files of the table's present version.
    fn copies_on(&self, worker: Node) -> Vec<PathBuf> {
        let version = self.shell.json("describe out")["version"].take();
        let mut copies = self.stored_on(worker);
        copies.retain(|path| version == segment_at(path).job.to_string());
        copies
    }

    fn rot(&self, worker: Node) {
        self.copies_on(worker).iter().for_each(|path| flip_silently(path));
    }

    /// Each file of the table must have the same bytes on two running workers, and no other bytes on any.
    #[track_caller]
    fn assert_two_copies(&self) {
        let running = self.cluster.workers().filter(|&it| self.cluster.is_running(it));
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for path in running.flat_map(|worker| self.copies_on(worker)) {
            copies.entry(segment_at(&path)).or_default().extend(fs::read(path).ok());
        }
        assert!(!copies.is_empty());
        for (segment, copies) in copies {
            assert!(copies.len() >= 2, "{segment} has one copy");
            assert!(copies.iter().all(|it| *it == copies[0]), "{segment} has a damaged copy");
        }
    }
}

fn refresh(flags: &str) -> String {
    format!("{JOIN} --refresh {flags}")
}

#[test]
fn an_unchanged_refresh_first_copies_the_files_of_a_dead_holder() {
    let site = Site::refreshed("abc");
    site.cluster.kill(site.holders()[0]);
    assert_eq!(site.shell.json(&refresh(""))["refresh"], "unchanged");
    site.assert_two_copies();
}

#[test]
fn an_unchanged_refresh_fails_while_the_second_rack_is_away() {
    let site = Site::refreshed("aab");
    site.cluster.kill(Node::Worker(2));
    site.shell.fails(&refresh("--stall-timeout 5s"), 1, &["no two confirmed copies"]);
    site.shell.check_table("out", "inner");
}

#[test]
fn an_unchanged_refresh_commits_its_table_again_if_that_is_dropped_while_it_waits() {
    let site = Site::refreshed("aab");
    site.cluster.kill(Node::Worker(2));
    let running = site.shell.spawn_job(&refresh("--stall-timeout 1h"), "night");
    site.shell.ok("drop out");
    site.cluster.start_node(Node::Worker(2)).unwrap();
    running.exits(0);
    site.assert_two_copies();
    site.shell.check_table("out", "inner");
}

#[test]
fn a_refresh_joins_again_what_has_just_lost_both_holders() {
    let site = Site::refreshed("abcd");
    site.holders().into_iter().for_each(|holder| site.cluster.kill(holder));
    assert_ne!(site.shell.json(&refresh(""))["refresh"], "unchanged");
    site.assert_two_copies();
    site.shell.check_table("out", "inner");
}

#[test]
fn a_refresh_joins_again_what_is_lost_though_most_of_the_roster_stays_dead() {
    let site = Site::refreshed("abcde");
    let mut dead = site.holders();
    dead.extend(site.cluster.workers().find(|it| !dead.contains(it)));
    dead.into_iter().for_each(|worker| site.cluster.kill(worker));
    site.wait_for_workers("down", 3);
    assert_ne!(site.shell.json(&refresh("--stall-timeout 60s"))["refresh"], "unchanged");
    site.assert_two_copies();
    site.shell.check_table("out", "inner");
}

#[test]
fn a_refresh_does_not_count_a_holder_that_has_fallen_silent_since_it_made_its_links() {
    let site = Site::new("aab");
    let (silent, other_rack) = (Node::Worker(0), Node::Worker(2));
    site.cluster.kill(other_rack);
    site.shell.ok(&refresh("--copies-across machines"));
    let before = site.stored_on(silent);

    // The new rule takes a new version, which cannot commit until the other rack is back.
    let mut running = site.shell.spawn(&refresh("--copies-across racks --stall-timeout 1h"));
    running.until(|_| site.stored_on(silent).iter().any(|path| !before.contains(path)));
    site.wait_for_workers("up", 2);
    site.cluster.pause(silent);
    site.wait_for_workers("up", 1);
    site.cluster.start_node(other_rack).unwrap();
    running.exits(0);
    assert_eq!(site.holders(), [Node::Worker(1), other_rack]);
}

#[test]
fn no_refresh_keeps_a_copy_that_has_rotted() {
    let site = Site::refreshed("ab");
    // The first is incremental because its rule is new.
    for kind in ["incremental", "unchanged"] {
        site.rot(Node::Worker(0));
        assert_eq!(site.shell.json(&refresh("--copies-across machines"))["refresh"], kind);
        site.assert_two_copies();
    }
    site.shell.check_table("out", "inner");
}

#[test]
fn a_refresh_trusts_only_readings_that_are_recent_and_of_the_present_process() {
    let site = Site::adapted("ab", |spec, _| spec.http = true);
    site.shell.ok(&refresh(""));
    let holder = Node::Worker(0);
    let read = || Vec::from_iter(site.copies_on(holder).iter().map(|it| fs::read(it).unwrap()));
    let night = |age: &str, rule: &str| {
        site.shell.ok(&refresh(&format!("--trust-reads-within {age} --copies-across {rule}")))
    };
    site.wait_for_first_scrubs();
    site.rot(holder);
    let rotten = BTreeSet::from_iter(read());
    // The new rule takes a new version, to whose links the readings must pass.
    night("1h", "machines");
    night("1h", "machines");
    assert_eq!(BTreeSet::from_iter(read()), rotten);
    night("1ms", "machines");
    site.assert_two_copies();

    site.rot(holder);
    site.cluster.restart(holder).unwrap();
    night("1h", "machines");
    site.assert_two_copies();
    site.shell.check_table("out", "inner");
}

#[test]
fn a_refresh_joins_again_what_has_rotted_on_both_holders() {
    let site = Site::refreshed("ab");
    for flags in ["", "--copies-across machines"] {
        site.cluster.workers().for_each(|worker| site.rot(worker));
        assert_eq!(site.shell.json(&refresh(flags))["refresh"], "full");
    }
    site.shell.check_table("out", "inner");
}

#[test]
fn a_refresh_joins_again_what_it_would_keep_if_neither_holder_can_read_it() {
    let site = Site::adapted("ab", |spec, shell| {
        spec.env.extend(shell.preload(include_str!("bad_sector.c"), "BAD_SECTOR"));
        spec.http = true;
    });
    let workers = || site.cluster.workers();
    site.wait_for_first_scrubs();
    site.shell.ok(&refresh(""));
    for copy in workers().flat_map(|it| site.copies_on(it)) {
        fs::set_permissions(copy, fs::Permissions::from_mode(0o1600)).unwrap();
    }
    // The new rule takes a new version, for which each file is read only under its new name.
    let night = site.shell.json(&refresh("--copies-across machines --stall-timeout 90s"));
    assert_eq!(night["refresh"], "full");
    site.shell.check_table("out", "inner");
}

#[test]
fn a_refresh_that_mends_one_file_and_compacts_others_keeps_all_rows() {
    let site = Site::new("ab");
    let (shell, refresh) = (&site.shell, "join a b --on k --into out --refresh");
    shell.sql(
        "COPY (SELECT i // 10000 AS day, i // 10 AS k, (hash(i) >> 2)::BIGINT AS v FROM range(120000) t(i))
         TO 'a' (FORMAT parquet, PARTITION_BY day);
         COPY (SELECT i AS k, i AS w FROM range(12000) t(i)) TO 'old.parquet';
         COPY (SELECT i AS k, i + (i % 4 = 0)::INT AS w FROM range(12000) t(i)) TO 'new.parquet'",
    );
    for command in ["attach a a", "load b old.parquet", refresh, "load b new.parquet --replace"] {
        shell.ok(command);
    }
    let mut copies = Vec::from_iter(site.cluster.workers().flat_map(|it| site.copies_on(it)));
    let has_rows = |path: &&PathBuf| {
        !shell
            .sql(&format!("FROM parquet_schema('{}') WHERE name = 'v'", path.display()))
            .is_empty()
    };
    let lost = segment_at(copies.iter().find(has_rows).unwrap());
    copies.retain(|it| segment_at(it) == lost);
    copies.iter().for_each(|it| fs::remove_file(it).unwrap());
    shell.spawn("export out unread --stall-timeout 1s").wait();
    wait_until(|| {
        let segments = shell.json("segments out")["segments"].take();
        segments.as_array().unwrap().iter().any(|it| it["holders"][0].is_null())
    });
    let night = shell.json(refresh);
    assert_eq!(
        (&night["refresh"], &night["rows"]),
        (&"incremental".into(), &120000.into()),
        "{night}"
    );
    shell.ok("export out read");
    shell
        .check_sql("read", "SELECT k, v, day, w FROM 'a/*/*.parquet' JOIN 'new.parquet' USING (k)");
}
