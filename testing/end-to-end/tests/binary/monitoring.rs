//! Health checks, metrics and logs, and the `--http` port under unauthenticated traffic.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use serde_json::Value;

use crate::harness::{HANG_TIME, JOIN, Shell, cluster_from, spec, wait_until};

/// The status and the body. The status is 0 if there is no answer.
fn exchange(cluster: &Cluster, node: Node, request: &[u8]) -> (u16, String) {
    let Ok(mut stream) = cluster.connect_http(node) else { return (0, String::new()) };
    stream.set_read_timeout(Some(HANG_TIME)).unwrap();
    let mut answer = String::new();
    stream.write_all(request).and_then(|()| stream.read_to_string(&mut answer)).ok();
    let status = answer.split(' ').nth(1).map_or(0, |status| status.parse().unwrap());
    (status, answer.split_once("\r\n\r\n").unwrap_or_default().1.into())
}

fn get(cluster: &Cluster, node: Node, path: &str) -> (u16, String) {
    get_with(cluster, node, path, "Host: lazyjoin")
}

fn get_with(cluster: &Cluster, node: Node, path: &str, header: &str) -> (u16, String) {
    exchange(cluster, node, format!("GET {path} HTTP/1.1\r\n{header}\r\n\r\n").as_bytes())
}

/// The metrics, as a Prometheus that sends the token gets them.
fn scrape(cluster: &Cluster, node: Node) -> String {
    get_as(cluster, node, "/metrics", &page_token(cluster)).1
}

fn get_as(cluster: &Cluster, node: Node, path: &str, token: &str) -> (u16, String) {
    get_with(cluster, node, path, &format!("Authorization: Bearer {token}"))
}

pub fn page_token(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.keys_dir().join("page.token")).unwrap().trim().into()
}

pub fn metric(cluster: &Cluster, node: Node, series: &str) -> Option<f64> {
    let text = scrape(cluster, node);
    text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

fn start(workers: usize) -> (Cluster, Shell) {
    start_from(spec(workers))
}

fn start_from(spec: ClusterSpec) -> (Cluster, Shell) {
    let env = vec![("LAZYJOIN_LOG_FORMAT".into(), "json".into())];
    let (cluster, shell) = cluster_from(ClusterSpec { http: true, env, ..spec });
    shell.load_samples();
    (cluster, shell)
}

#[test]
fn nodes_are_healthy_while_they_run_and_ready_only_with_a_leader() {
    let cluster = Cluster::prepare(ClusterSpec { http: true, ..spec(1) }).unwrap();
    let nodes = [Node::Coordinator(0), Node::Worker(0)];
    let all_answer = |path, status| nodes.iter().all(|&node| get(&cluster, node, path).0 == status);
    nodes.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    wait_until(|| all_answer("/healthz", 200));
    assert!(all_answer("/readyz", 503));

    cluster.coordinators().for_each(|node| cluster.start_node(node).unwrap());
    cluster.run(&["init"]).unwrap().succeeded().unwrap();
    wait_until(|| all_answer("/readyz", 200));

    cluster.coordinators().skip(1).for_each(|node| cluster.kill(node));
    wait_until(|| all_answer("/readyz", 503));
    assert!(all_answer("/healthz", 200) && all_answer("/metrics", 200));
}

#[test]
fn metrics_and_logs_describe_a_join_and_the_example_alerts_use_only_real_metrics() {
    let (cluster, shell) = start(3);
    let summary = shell.json(&format!("{JOIN} --job-id tonight --deadline 1h"));
    // A stall of the machine may cause an election at any time.
    let of_leader = |series| metric(&cluster, cluster.leader().unwrap(), series);
    wait_until(|| of_leader(r#"lazyjoin_join_progress_ratio{table="out"}"#) == Some(1.0));
    wait_until(|| of_leader(r#"lazyjoin_workers{state="up"}"#) == Some(3.0));
    let leaders = || cluster.coordinators().map(|node| metric(&cluster, node, "lazyjoin_leader"));
    wait_until(|| leaders().sum::<Option<f64>>() == Some(1.0));
    let shuffled = |node| metric(&cluster, node, "lazyjoin_worker_shuffled_bytes_total").unwrap();
    let shuffled: f64 = cluster.workers().map(shuffled).sum();
    assert!(shuffled > 0.0 && shuffled >= summary["shuffled_bytes"].as_f64().unwrap());

    let mut scrapes = <[String; 2]>::default();
    wait_until(|| {
        scrapes = [cluster.leader().unwrap(), Node::Worker(0)].map(|node| scrape(&cluster, node));
        scrapes[0].contains("lazyjoin_join_progress_ratio{")
    });
    let deploy = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/prometheus");
    let rules = fs::read_to_string(deploy.join("alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("lazyjoin_")) {
        let is_series = |line: &str| line.split([' ', '{']).next() == Some(name);
        assert!(scrapes.iter().flat_map(|it| it.lines()).any(is_series), "there is no {name}");
    }

    cluster.kill(Node::Worker(2));
    wait_until(|| of_leader(r#"lazyjoin_workers{state="up"}"#) == Some(2.0));
    let logged = |node, message: &str| {
        let log = cluster.log(node);
        let lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let lines: Vec<Value> = lines.map(|line| serde_json::from_str(line).unwrap()).collect();
        lines.into_iter().find(|line| line["message"] == message)
    };
    let began = cluster.coordinators().find_map(|node| logged(node, "a join starts")).unwrap();
    assert_eq!(began["name"], "tonight");
    let opened = logged(Node::Worker(0), "a join is opened").unwrap();
    assert!(opened["job"] == began["job"] && opened["worker"].is_string(), "{opened}");
}

#[test]
fn the_page_and_its_data_require_the_token() {
    let (cluster, shell) = start(2);
    shell.ok(&format!("{JOIN} --job-id secret-name"));
    let token = &*page_token(&cluster);
    for node in cluster.coordinators() {
        for wrong in ["", &token[1..], &format!("{token}0"), &"0".repeat(token.len())] {
            for header in ["Authorization: Bearer ", "Cookie: lazyjoin-80="] {
                for path in ["/", "/overview.json"] {
                    let (status, body) =
                        get_with(&cluster, node, path, &format!("{header}{wrong}"));
                    assert!(status == 401 && !body.contains("secret-name"), "{status} {body}");
                }
            }
        }
        let ask = |path| get_as(&cluster, node, path, token);
        wait_until(|| ask("/overview.json").1.contains("secret-name"));
        wait_until(|| ask("/overview.json?job=other").0 == 404);
        assert!(!cluster.log(node).contains(token));
    }

    fs::remove_file(cluster.keys_dir().join("page.token")).unwrap();
    cluster.restart(Node::Coordinator(0)).unwrap();
    wait_until(|| get(&cluster, Node::Coordinator(0), "/overview.json").0 == 403);
}

#[test]
fn the_metrics_name_a_table_only_to_the_token_which_changes_without_a_restart() {
    // It asks the leader throughout, and a lone coordinator is never replaced.
    let (cluster, shell) = start_from(ClusterSpec { coordinators: 1, ..spec(2) });
    shell.ok("join scans parcels --on id --into takeover");
    let leader = cluster.leader().unwrap();
    wait_until(|| scrape(&cluster, leader).contains("takeover"));
    let shown = |token: &str| get_as(&cluster, leader, "/metrics", token).1;
    for text in [get(&cluster, leader, "/metrics").1, shown("0123456789abcdef")] {
        assert!(!text.contains("takeover") && text.contains("lazyjoin_workers{"), "{text}");
        assert!(text.contains("lazyjoin_scrape_authorized 0"), "{text}");
    }

    let file = cluster.keys_dir().join("page.token");
    let (old, new) = (page_token(&cluster), "a1".repeat(12));
    let opens_page = |token: &str| get_as(&cluster, leader, "/", token).0 == 200;
    fs::write(&file, format!("{new}\n{old}\n")).unwrap();
    wait_until(|| opens_page(&new));
    assert!(opens_page(&old));
    fs::write(&file, &new).unwrap();
    wait_until(|| !opens_page(&old) && shown(&new).contains("takeover"));
    assert!(!shown(&old).contains("takeover"));
}

#[test]
fn junk_and_idle_connections_harm_neither_the_port_nor_the_node() {
    lazyjoin_wire::raise_descriptor_limit();
    let (cluster, shell) = start(2);
    let nodes = [cluster.leader().unwrap(), Node::Worker(0)];
    let descriptors = |node| {
        fs::read_dir(format!("/proc/{}/fd", cluster.process_id(node).unwrap())).unwrap().count()
    };
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let floods = nodes.map(|node| {
            let (cluster, is_over) = (&cluster, &is_over);
            scope.spawn(move || {
                let endless = [b"GET / HTTP/1.1\r\nX: ".as_slice(), &[b'x'; 100_000]].concat();
                let noise: Vec<u8> = (0..2000).map(|at| (at * 37) as u8).collect();
                let (mut idle, mut descriptors_max) = (Vec::<TcpStream>::new(), 0);
                while idle.len() < 1000 || (!is_over.load(Relaxed) && idle.len() < 4000) {
                    idle.extend((0..50).map(|_| cluster.connect_http(node).unwrap()));
                    idle.last().unwrap().write_all(b"GET /hea").unwrap();
                    for junk in [&endless, &noise[..], b"POST /healthz HTTP/1.1\r\n\r\n"] {
                        assert_ne!(exchange(cluster, node, junk).0, 200);
                    }
                    assert_eq!(get(cluster, node, "/healthz").0, 200);
                    descriptors_max = descriptors_max.max(descriptors(node));
                }
                descriptors_max
            })
        });
        shell.ok(JOIN);
        is_over.store(true, Relaxed);
        for flood in floods {
            assert!(flood.join().unwrap() < 300);
        }
    });
    shell.check_table("out", "inner");
    cluster.ensure_none_ended().unwrap();
}
