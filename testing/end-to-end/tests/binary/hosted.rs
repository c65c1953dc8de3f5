//! `lazyjoin hosted`, with each test in the place of Spark or Ray.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Cursor, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use arrow_ipc::reader::StreamReader;
use lazyjoin_testbed::NaiveJoin;
use lazyjoin_testbed::data::{Keys, Nightly};
use serde_json::{Value, json};

use crate::harness::{BINARY, JOIN, Shell, entries, parquet_files, wait_until};
use crate::s3::{self, Lake};

const SECRET: &str = "0123456789abcdef0123456789abcdef";
const WORKER: &str = "worker --memory 32MiB --threads 1 --drain-time 1h";

/// One node's supervisor. Dropping it closes its stdin, as the death of a host would.
struct Hosted {
    supervisor: Child,
    ready: Value,
    work_dir: PathBuf,
}

impl Hosted {
    /// Starts a node in a new `--work-dir`, and waits for its line of JSON.
    fn start(shell: &Shell, line: &str) -> Hosted {
        let work_dir = shell.path(&format!("work-{}", rand::random::<u64>()));
        let log = work_dir.with_extension("log");
        fs::create_dir(&work_dir).unwrap();
        let mut command = shell.command(&format!("hosted {line} --host 127.0.0.1 --work-dir"));
        command.arg(&work_dir).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut supervisor = command.stderr(File::create(&log).unwrap()).spawn().unwrap();
        writeln!(supervisor.stdin.as_ref().unwrap(), "{SECRET}").unwrap();
        let first = BufReader::new(supervisor.stdout.take().unwrap()).lines().next();
        let first = first.unwrap_or_else(|| panic!("{}", fs::read_to_string(&log).unwrap()));
        Hosted { supervisor, ready: serde_json::from_str(&first.unwrap()).unwrap(), work_dir }
    }

    /// Starts a coordinator, and points the shell at it.
    fn coordinator(shell: &mut Shell, flags: &str) -> Hosted {
        let node = Hosted::start(shell, &format!("coordinator {flags}"));
        shell.env.push(("LAZYJOIN_COORDINATORS".into(), node.address().into()));
        shell.env.push(("LAZYJOIN_KEYS".into(), node.ready["keys"].as_str().unwrap().into()));
        node
    }

    fn address(&self) -> &str {
        self.ready["address"].as_str().unwrap()
    }

    /// The node as it was first started.
    fn node_id(&self) -> i32 {
        self.ready["pid"].as_i64().unwrap() as i32
    }

    fn supervisor_id(&self) -> i32 {
        self.supervisor.id() as i32
    }

    /// Waits until no process names the work folder on its command line, and checks that it is empty.
    #[track_caller]
    fn leaves_nothing(&mut self) {
        wait_until(|| self.supervisor.try_wait().unwrap().is_some());
        wait_until(|| !is_named_by_a_process(&self.work_dir));
        assert_eq!(entries(&self.work_dir), [] as [PathBuf; 0]);
    }
}

impl Drop for Hosted {
    fn drop(&mut self) {
        // This closes stdin before it waits.
        self.supervisor.wait().ok();
    }
}

fn is_named_by_a_process(folder: &Path) -> bool {
    let command_line = |process: PathBuf| fs::read_to_string(process.join("cmdline")).ok();
    let mut command_lines = entries(Path::new("/proc")).into_iter().filter_map(command_line);
    command_lines.any(|line| line.contains(folder.to_str().unwrap()))
}

/// A negative `id` names a process group.
fn signal(id: i32, signal: libc::c_int) {
    // SAFETY: `kill` takes plain integers.
    assert_eq!(unsafe { libc::kill(id, signal) }, 0);
}

/// No other test uses this port. It is not tried first, since a child that another test is starting
/// would hold the socket until its exec.
fn unused_address() -> SocketAddr {
    let [b, c, d] = [(); 3].map(|()| rand::random_range(1..255));
    SocketAddr::from(([127, b, c, d], 7390))
}

fn worker_states(shell: &Shell) -> Vec<String> {
    let status = shell.json("status");
    let state = |worker: &Value| worker["state"].as_str().unwrap().to_owned();
    status["workers"].as_array().unwrap().iter().map(state).collect()
}

#[test]
fn nothing_is_left_however_a_node_is_stopped() {
    let mut shell = Shell::new();
    let mut coordinator = Hosted::coordinator(&mut shell, "");
    let mut workers = [(); 4].map(|()| Hosted::start(&shell, WORKER));
    shell.load_samples();
    shell.join_and_check();
    assert!(is_named_by_a_process(&workers[0].work_dir));
    assert!(workers.iter().any(|worker| !parquet_files(&worker.work_dir).is_empty()));

    workers[0].supervisor.stdin = None;
    signal(workers[1].supervisor_id(), libc::SIGKILL);
    signal(-workers[2].supervisor_id(), libc::SIGKILL);
    signal(workers[3].node_id(), libc::SIGKILL);
    signal(workers[3].supervisor_id(), libc::SIGKILL);
    signal(coordinator.supervisor_id(), libc::SIGTERM);
    workers.iter_mut().chain([&mut coordinator]).for_each(Hosted::leaves_nothing);
    for stopped in [&mut workers[0], &mut coordinator] {
        assert!(stopped.supervisor.wait().unwrap().success());
    }
}

#[test]
fn a_query_of_several_stages_outlasts_its_coordinator_and_all_its_workers() {
    let mut shell = Shell::empty();
    let data = Nightly { bytes: 6_000_000, files: 24, keys: Keys::Zipf, seed: 1 };
    data.generate(&shell.path("data")).unwrap();
    let mut lake = Lake::alone();
    lake.s3.put(&shell.path("data/scans"), "big").unwrap();
    shell.env = std::mem::take(&mut lake.shell.env);
    let coordinator = Hosted::coordinator(&mut shell, "");
    let first = [(); 3].map(|()| Hosted::start(&shell, &format!("{WORKER} --bandwidth 1Mbit")));
    let query = "SELECT n, count(*) AS parcels, min(p) AS p FROM (SELECT parcel_id, count(*) AS n, \
                 max(note) AS p FROM (SELECT DISTINCT * FROM scans) GROUP BY 1) GROUP BY 1";
    let line = format!("sql `{query}` --table scans=s3://lake/big/ --into out");
    let mut job = shell.spawn_job(&line, "out");
    job.until(|_| shell.json("job out")["fraction"].as_f64() > Some(0.02));

    first.iter().for_each(|worker| signal(worker.node_id(), libc::SIGSTOP));
    assert_eq!(shell.json("job out")["state"], "running");
    signal(coordinator.node_id(), libc::SIGKILL);
    let _second = [(); 2].map(|()| Hosted::start(&shell, WORKER));
    first.iter().for_each(|worker| signal(worker.supervisor_id(), libc::SIGKILL));
    job.exits(0);
    shell.ok("export out out");
    shell.check_sql("out", &query.replace("scans", "'data/scans/**/*.parquet'"));
    assert_eq!(shell.tables(), ["out"]);
}

#[test]
fn a_join_outlasts_workers_that_come_and_go_and_nodes_that_crash() {
    let mut shell = Shell::empty();
    let data = Nightly { bytes: 6_000_000, files: 24, keys: Keys::Zipf, seed: 1 };
    let data = data.generate(&shell.path("data")).unwrap();
    let mut lake = Lake::alone();
    for table in ["scans", "parcels"] {
        lake.s3.put(&shell.path("data").join(table), &format!("big/{table}")).unwrap();
    }
    shell.env = std::mem::take(&mut lake.shell.env);
    let coordinator = Hosted::coordinator(&mut shell, "");
    let slow = format!("{WORKER} --bandwidth 1Mbit");
    let first = [(); 3].map(|()| Hosted::start(&shell, &slow));
    let line = "join s3://lake/big/scans/ s3://lake/big/parcels/ --on parcel_id --into out";
    let mut join = shell.spawn_job(line, "out");
    join.until(|_| shell.json("job out")["fraction"].as_f64() > Some(0.1));

    // With every worker frozen, the join cannot end before all of them have been replaced.
    first.iter().for_each(|worker| signal(worker.node_id(), libc::SIGSTOP));
    assert_eq!(shell.json("job out")["state"], "running");
    signal(coordinator.node_id(), libc::SIGKILL);
    let second = [(); 2].map(|()| Hosted::start(&shell, WORKER));
    signal(second[0].node_id(), libc::SIGKILL);
    drop(first);
    join.exits(0);
    shell.ok("export out exported");
    NaiveJoin::of(&data).unwrap().check(&shell.path("exported")).unwrap();
    wait_until(|| worker_states(&shell) == ["up", "up"]);
}

#[test]
fn a_lone_worker_keeps_one_copy_and_a_lost_one_is_not_waited_for() {
    let mut shell = Shell::new();
    let _coordinator = Hosted::coordinator(&mut shell, "");
    let _worker = Hosted::start(&shell, WORKER);
    drop(Hosted::start(&shell, &format!("{WORKER} --machine other")));
    wait_until(|| worker_states(&shell).iter().filter(|state| *state == "up").count() == 1);
    shell.load_samples();
    assert_eq!(shell.json(JOIN)["redundancy"], "one_copy");
    shell.check_table("out", "inner");
}

#[test]
fn a_table_outlives_every_worker_that_made_it_if_they_leave_on_sigterm() {
    for flags in ["", "--one-copy"] {
        let mut shell = Shell::new();
        let _coordinator = Hosted::coordinator(&mut shell, flags);
        let mut first = [(); 2].map(|()| Hosted::start(&shell, WORKER));
        shell.load_samples();
        shell.ok(JOIN);
        let _second = [(); 2].map(|()| Hosted::start(&shell, WORKER));
        first.iter().for_each(|worker| signal(worker.supervisor_id(), libc::SIGTERM));
        first.iter_mut().for_each(Hosted::leaves_nothing);
        shell.check_table("out", "inner");
    }
}

#[test]
fn a_worker_returns_after_it_was_retired_and_after_its_coordinator_was_replaced() {
    let mut shell = Shell::new();
    let address = unused_address();
    let (own, port) = (address.ip(), address.port());
    fs::write(shell.path("secret"), SECRET).unwrap();
    let line = format!("hosted coordinator --host {own} --port {port} --secret-file secret");
    let coordinator = shell.spawn(&line);
    shell.env.push(("LAZYJOIN_COORDINATORS".into(), format!("{own}:{port}")));
    let worker = Hosted::start(&shell, WORKER);
    shell.env.push(("LAZYJOIN_KEYS".into(), worker.ready["keys"].as_str().unwrap().into()));

    let _witness = Hosted::start(&shell, WORKER);
    signal(worker.node_id(), libc::SIGSTOP);
    wait_until(|| worker_states(&shell).len() == 1);
    signal(worker.node_id(), libc::SIGCONT);
    wait_until(|| worker_states(&shell) == ["up", "up"]);

    coordinator.signal(libc::SIGTERM);
    coordinator.exits(0);
    let mut coordinator = shell.spawn(&format!("{line} --min-workers 2"));
    coordinator.until(|it| it.stdout().contains("address"));
    shell.load_samples();
    shell.join_and_check();
}

#[test]
fn a_node_keeps_its_data_while_it_cannot_read_its_keys() {
    let mut shell = Shell::new();
    let coordinator = Hosted::coordinator(&mut shell, "");
    let worker = Hosted::start(&shell, WORKER);
    for node in [&worker, &coordinator] {
        let keys = Path::new(node.ready["keys"].as_str().unwrap());
        fs::rename(keys, keys.with_extension("away")).unwrap();
        signal(node.node_id(), libc::SIGKILL);
        // By the second failure, the supervisor has dealt with the first.
        let log = || fs::read_to_string(node.work_dir.with_extension("log")).unwrap();
        wait_until(|| log().matches("exit status: 2").count() >= 2);
        assert!(keys.with_file_name("data").exists());
    }
}

#[test]
fn a_coordinator_runs_a_command_and_ends_with_its_exit_code() {
    let mut lake = Lake::alone();
    let address = unused_address();
    let (own, port) = (address.ip(), address.port());
    let shell = &mut lake.shell;
    fs::write(shell.path("secret"), SECRET).unwrap();
    let node = format!("--host {own} --secret-file secret --work-dir .");
    let _worker = shell.spawn(&format!("hosted {WORKER} {node} --coordinators {own}:{port}"));
    let line = format!("hosted coordinator {node} --port {port} --min-workers 1 -- `{BINARY}`");
    assert_eq!(shell.json(&format!("{line} {}", s3::JOIN))["state"], "committed");
    shell.fails(&format!("{line} {}", s3::JOIN), 2, &["--replace"]);
    lake.check_delta("out", 0, "inner");
}

#[test]
fn a_node_with_another_secret_or_a_weak_one_is_refused() {
    let mut shell = Shell::empty();
    let _coordinator = Hosted::coordinator(&mut shell, "");
    let line = "hosted worker --host 127.0.0.1 --work-dir . --secret-file secret";
    for (secret, reason) in [(&SECRET.replace('0', "x")[..], "keys"), ("short", "32 random")] {
        fs::write(shell.path("secret"), secret).unwrap();
        let outcome = shell.spawn(line).exits(2);
        assert!(outcome.stderr.contains(reason) && outcome.stdout.is_empty(), "{outcome:#?}");
    }
    shell.fails(&format!("{line} --input ."), 2, &["--input"]);
    assert!(!shell.names().iter().any(|name| name.starts_with("lazyjoin-")));
}

#[test]
fn chosen_segments_are_read_from_the_preferred_copy_or_else_the_other() {
    let mut shell = Shell::new();
    let _coordinator = Hosted::coordinator(&mut shell, "");
    let [near, far] = [(); 2].map(|()| Hosted::start(&shell, WORKER));
    shell.load_samples();
    let listing = shell.json("segments scans");
    let segments = listing["segments"].as_array().unwrap();
    assert_eq!((segments.len(), &segments[5]["rows"]), (6, &2000.into()));
    assert_eq!(segments[5]["holders"].as_array().unwrap().len(), 2);
    assert_eq!(shell.json("head scans -n 1 --segments 4-5")["head"][0][1], "text 8000");
    shell.fails("head scans --segments 5-6", 2, &["no segment 6"]);

    let line =
        format!("cat scans --segments 0,2-4,3 -c depot --events --prefer {}", near.address());
    let holders_asked = || {
        let output = shell.command(&line).output().unwrap();
        let batches = StreamReader::try_new(Cursor::new(output.stdout), None).unwrap();
        assert_eq!(batches.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 8000);
        serde_json::from_slice::<Value>(&output.stderr).unwrap()["done"]["holders_asked"].take()
    };
    // On a busy machine the preferred worker can seem silent for a moment, and is then passed over.
    wait_until(|| holders_asked() == json!([near.address()]));
    drop(near);
    assert!(holders_asked().as_array().unwrap().contains(&far.address().into()));
}

#[test]
fn a_worker_hands_over_its_files_though_sigterm_reaches_its_node_too() {
    let mut shell = Shell::new();
    let _coordinator = Hosted::coordinator(&mut shell, "--one-copy");
    let mut first = Hosted::start(&shell, WORKER);
    shell.load_samples();
    shell.ok(JOIN);
    let _second = [(); 2].map(|()| Hosted::start(&shell, WORKER));
    signal(first.node_id(), libc::SIGTERM);
    signal(first.supervisor_id(), libc::SIGTERM);
    first.leaves_nothing();
    shell.check_table("out", "inner");
}

#[test]
fn a_command_that_the_end_of_stdin_cuts_short_is_no_success() {
    let shell = Shell::empty();
    fs::write(shell.path("secret"), SECRET).unwrap();
    let mut command =
        shell.command("hosted coordinator --host 127.0.0.1 --work-dir . -- sleep 600");
    let output = command.stdin(File::open(shell.path("secret")).unwrap()).output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
}

#[test]
fn a_command_that_never_began_may_have_committed_in_an_earlier_run() {
    let shell = Shell::empty();
    fs::write(shell.path("secret"), SECRET).unwrap();
    let line = "hosted coordinator --host 127.0.0.1 --work-dir . --secret-file secret \
                --min-workers 1 --start-timeout 1s";
    shell.spawn(line).exits(1);
    shell.spawn(&format!("{line} -- `{BINARY}` {} --append --job-id night", s3::JOIN)).exits(3);
}

#[test]
fn a_worker_outlasts_a_coordinator_that_is_replaced_before_the_worker_was_seen_up() {
    let shell = Shell::empty();
    let address = unused_address();
    fs::write(shell.path("secret"), SECRET).unwrap();
    let node = format!("--host {} --secret-file secret --work-dir .", address.ip());
    let mut worker = shell.spawn(&format!("hosted {WORKER} {node} --coordinators {address}"));
    worker.until(|_| entries(&shell.path(".")).iter().any(|it| it.join("data").exists()));
    // Only the supervisor stops, so its node enrols unseen.
    worker.signal(libc::SIGSTOP);
    let line = format!("hosted coordinator {node} --port {} --min-workers 1", address.port());
    let mut first = shell.spawn(&line);
    first.until(|it| it.stdout().contains("address"));
    first.signal(libc::SIGTERM);
    first.exits(0);

    worker.signal(libc::SIGCONT);
    let _second = shell.spawn(&line);
    worker.until(|it| it.stdout().contains("address"));
}

/// Stands in for both `helm` and `kubectl`, where `join a b` has succeeded and is still installed.
const ENDED_JOB: &str = r#"
helm() {
    [ "$1" != get ] || echo '{"mode": "job", "job": {"args": ["join", "a", "b"]}}'
    [ "$1" != uninstall ] || touch uninstalled
}
command() { echo '{"items": [], "status": {"conditions": [{"type": "Complete"}]}}'; }
. "$0"
"#;

#[test]
fn the_script_of_the_chart_attaches_only_to_a_job_with_its_own_command() {
    let shell = Shell::empty();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/helm/run-job");
    for (right, code) in [("other", 2), ("b", 0)] {
        let mut bash = std::process::Command::new("bash");
        bash.args(["-c", ENDED_JOB, script, "night", "--", "join", "a", right]);
        let output = bash.current_dir(shell.path(".")).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{output:?}");
        assert_eq!(shell.path("uninstalled").exists(), code == 0);
    }
}
