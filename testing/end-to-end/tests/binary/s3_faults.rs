//! Whatever S3 does, a join ends in a clear answer, and readers see all of its result or none.

use lazyjoin_testbed::s3::{Gate, ServerMode};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::harness::{Running, spec, wait_until};
use crate::s3::{JOIN, Lake};

impl Lake {
    /// Starts a join, and returns once it is held at `gate`.
    pub fn join_up_to(&self, gate: Gate, more: &str) -> Running {
        self.s3.set_gate(Some(gate)).unwrap();
        let mut join = self.shell.spawn(&format!("{JOIN} {more}"));
        join.until(|_| self.s3.counts().unwrap().is_holding);
        join
    }

    pub fn release(&self, mode: ServerMode) {
        self.s3.set_mode(mode).unwrap();
        self.s3.set_gate(None).unwrap();
    }

    fn segments(&self) -> usize {
        self.s3.keys("out").unwrap().iter().filter(|key| key.contains("lazyjoin-")).count()
    }
}

#[test]
fn bad_credentials_are_named_and_never_repeated() {
    let Lake { s3, shell } = Lake::alone();
    let secrets = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
    let mut env = s3.env();
    env.extend(secrets.map(|name| (name.into(), "hush-hush".into())));
    env.push(("LAZYJOIN_LOG".into(), "debug".into()));
    let cluster = Cluster::start(ClusterSpec { env, ..spec(3) }).unwrap();
    let shell = shell.on(&cluster);
    shell.load_samples();
    for line in
        [JOIN, "attach t s3://lake/scans", "join scans parcels --on id --into s3://lake/out"]
    {
        let answer = shell.fails(line, 2, &["s3://lake/", "InvalidAccessKeyId"]);
        assert!(!answer.to_string().contains("hush"));
    }
    for node in cluster.workers().chain(cluster.coordinators()) {
        assert!(!cluster.log(node).contains("hush"), "{node} logged a secret");
    }
    assert_eq!(s3.keys("out").unwrap(), [""; 0]);
}

#[test]
fn a_missing_bucket_folder_or_credential_is_named() {
    let Lake { s3, mut shell } = Lake::alone();
    shell.fails("join s3://none/t parcels --on id --into out", 2, &["s3://none/t", "NoSuchBucket"]);
    shell.fails(
        "join scans parcels --on id --into s3://none/t",
        2,
        &["s3://none/t", "NoSuchBucket"],
    );
    shell.fails(
        "join s3://lake/none parcels --on id --into out",
        2,
        &["s3://lake/none", "no Parquet"],
    );
    crate::samples::truncate(&shell.path("parcels/1.parquet"));
    s3.put(&shell.path("parcels"), "parcels").unwrap();
    shell.fails(JOIN, 2, &["s3://lake/parcels/1.parquet", "truncated"]);

    let keys = shell.env.iter_mut().filter(|(name, _)| name.contains("KEY"));
    keys.for_each(|(_, value)| value.clear());
    shell.env.push(("AWS_METADATA_ENDPOINT".into(), "http://127.0.0.1:1".into()));
    shell.fails(JOIN, 2, &["no credentials", "AWS_ACCESS_KEY_ID"]);
    assert_eq!(shell.names(), ["parcels", "scans"]);
}

#[test]
fn throttled_requests_are_retried_until_the_stall_timeout() {
    let (lake, _cluster) = Lake::on_cluster();
    lake.s3.set_mode(ServerMode::Throttling).unwrap();
    while lake.s3.counts().unwrap().refused == 0 {
        lake.shell.ok(&format!("{JOIN} --replace"));
    }
    lake.check_delta("out", 0, "inner");

    let versions = lake.history("out");
    let join = lake.join_up_to(Gate::Upload, "--replace --stall-timeout 10s");
    lake.release(ServerMode::Overloaded);
    let stderr = join.exits(1).stderr;
    assert!(stderr.contains("--stall-timeout") && stderr.contains("store"), "{stderr}");
    assert_eq!(lake.history("out"), versions);
}

#[test]
fn a_store_that_refuses_every_ranged_read_is_not_called_silent() {
    let (lake, _cluster) = Lake::on_cluster();
    lake.s3.set_gate(Some(Gate::Read)).unwrap();
    let mut attach = lake.shell.spawn("attach t s3://lake/scans --stall-timeout 20s");
    attach.until(|_| lake.s3.counts().unwrap().is_holding);
    lake.release(ServerMode::Overloaded);
    let stderr = attach.exits(1).stderr;
    lazyjoin_testbed::known_issue("K48", "no answer from the store", || {
        assert!(stderr.contains("SlowDown"), "{stderr}")
    });
}

#[test]
fn a_server_that_dies_fails_the_join_and_is_named() {
    let (lake, _cluster) = Lake::on_cluster();
    lake.shell.ok("attach scans s3://lake/scans");
    lake.shell.ok("load parcels parcels");
    lake.s3.set_gate(Some(Gate::Read)).unwrap();
    let mut join = lake.shell.spawn("join scans parcels --on id --into out --stall-timeout 10s");
    join.until(|_| lake.s3.counts().unwrap().is_holding);
    lake.s3.kill();
    let attach = lake.shell.spawn("attach other s3://lake/parcels --stall-timeout 3s");
    for stderr in [join.exits(1).stderr, attach.exits(1).stderr] {
        assert!(stderr.contains("--stall-timeout") && stderr.contains("store"), "{stderr}");
    }
    assert_eq!(lake.shell.tables(), ["parcels", "scans"]);
}

#[test]
fn a_cancel_before_the_intent_wins_and_its_objects_are_removed() {
    let (lake, cluster) = Lake::on_cluster();
    let join = lake.join_up_to(Gate::Inspections, "--job-id j");
    assert!(lake.segments() > 0);
    lake.shell.ok("cancel j");
    cluster.kill(cluster.leader().unwrap());
    lake.release(ServerMode::Normal);
    join.exits(1);
    wait_until(|| lake.s3.keys("out").unwrap().is_empty());
}

#[test]
fn a_job_that_fails_in_a_full_store_frees_the_room_of_its_staged_files() {
    let (lake, _cluster) = Lake::on_cluster();
    let join = lake.join_up_to(Gate::Inspections, "--job-id j");
    let has = |part| lake.s3.keys("out").unwrap().iter().any(|key| key.contains(part));
    assert!(has("_staging/index-"));
    lake.shell.ok("cancel j");
    lake.release(ServerMode::Full);
    join.exits(1);
    wait_until(|| !has("_staging/index-"));
    let stay = has(".parquet");
    lazyjoin_testbed::known_issue("F8", "they stay", || assert!(!stay, "they stay"));
}

#[test]
fn a_worker_that_loses_its_leader_during_a_cleanup_still_removes_its_notice() {
    let Lake { s3, shell } = Lake::alone();
    let cluster =
        Cluster::start(ClusterSpec { coordinators: 1, env: s3.env(), ..spec(2) }).unwrap();
    let lake = Lake { s3, shell: shell.on(&cluster) };
    let join = lake.join_up_to(Gate::Inspections, "--job-id j");
    lake.shell.ok("cancel j");
    lake.s3.set_gate(Some(Gate::Notice)).unwrap();
    join.exits(1);
    // The other worker is asked as well, and cleans up before the first one's notice is there.
    wait_until(|| !lake.s3.keys("out").unwrap().iter().any(|key| key.contains(".parquet")));
    assert!(lake.s3.counts().unwrap().is_holding);
    // Time for the leader to log that, or the next one would clean up again. The outcome is the same.
    std::thread::sleep(std::time::Duration::from_secs(2));
    cluster.restart(Node::Coordinator(0)).unwrap();
    cluster.wait_until_up().unwrap();
    lake.release(ServerMode::Normal);
    wait_until(|| lake.s3.counts().unwrap().open_notices == 0);
}

/// A flag would be refused by a full store, or be left by a process that exits before it has deleted it.
#[test]
fn with_no_cluster_a_cleanup_writes_nothing() {
    let lake = Lake::alone();
    let join = lake.join_up_to(Gate::Inspection, "");
    lake.s3.set_mode(ServerMode::Full).unwrap();
    join.signal(libc::SIGINT);
    assert_ne!(join.wait().code, Some(0));
    assert_eq!(lake.s3.counts().unwrap().refused, 0);
}

#[test]
fn after_the_intent_a_cancel_is_refused_and_the_next_leader_finishes() {
    let (lake, cluster) = Lake::on_cluster();
    for (version, gate) in [Gate::Commit, Gate::Answer].into_iter().enumerate() {
        let join = lake.join_up_to(gate, &format!("--job-id j{version} --replace"));
        lake.shell.fails(&format!("cancel j{version}"), 1, &["too late"]);
        let leader = cluster.leader().unwrap();
        cluster.restart(leader).unwrap();
        cluster.workers().for_each(|worker| cluster.restart(worker).unwrap());
        lake.release(ServerMode::Normal);
        join.exits(0);
        lake.check_delta("out", version, "inner");
    }
    assert_eq!(lake.history("out"), ["j0", "j1"]);
}

#[test]
fn a_write_that_goes_unanswered_is_unknown_and_never_failed() {
    let (lake, _cluster) = Lake::on_cluster();
    let join = lake.join_up_to(Gate::Answer, "--job-id j --stall-timeout 8s");
    lake.release(ServerMode::Down);
    assert!(join.exits(3).stderr.contains("unconfirmed"));
    assert_eq!(lake.shell.json("job j")["phase"], "publishing");
    lake.release(ServerMode::Normal);
    wait_until(|| lake.shell.json("job j")["state"] == "committed");
    lake.check_delta("out", 0, "inner");
}

#[test]
fn another_writer_that_takes_the_version_fails_the_join() {
    let (lake, _cluster) = Lake::on_cluster();
    let join = lake.join_up_to(Gate::Commit, "--replace");
    lake.s3.write_delta(&lake.shell.path("parcels"), "out").unwrap();
    lake.release(ServerMode::Normal);
    assert!(join.exits(1).stderr.contains("another writer made version 0"));
    assert_eq!(lake.history("out"), [""]);
    wait_until(|| lake.segments() == 0);
    assert_eq!(lake.s3.keys("out").unwrap().len(), 2, "the other writer's log and file stay");
}

#[test]
fn with_no_cluster_an_interrupted_join_cleans_up_or_reports_an_unknown_outcome() {
    let lake = Lake::alone();
    let join = lake.join_up_to(Gate::Inspection, "--job-id a");
    join.signal(libc::SIGINT);
    join.exits(1);
    assert_eq!(lake.s3.keys("out").unwrap(), [""; 0]);

    let join = lake.join_up_to(Gate::Commit, "--job-id b");
    join.signal(libc::SIGINT);
    assert!(join.exits(3).stderr.contains("the whole result or none"));
}
