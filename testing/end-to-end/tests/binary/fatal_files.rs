//! A file that kills a worker fails its job, and kills no second worker. Kills that are not the
//! file's fault fail nothing. `poison.c` makes the file fatal, and the crashes are real.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs;
use std::time::Instant;

use arrow_array::RecordBatch;
use lazyjoin_testbed::s3::{Gate, S3};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node, Outcome};
use parquet::file::properties::WriterProperties;

use crate::harness::{JOIN, Shell, spec, wait_until};
use crate::hostile_tables::{CHECKPOINT, delta};
use crate::samples::{self, numbers, texts};

const FILE: &str = "scans/poison.parquet";
const FROM_S3: &str = "join s3://lake/scans/ s3://lake/parcels/ --on id --into out";

struct Poisoned {
    cluster: Cluster,
    shell: Shell,
    s3: S3,
}

impl Poisoned {
    /// The tables are in S3, and under the `--input` of the first `holders` of four workers.
    fn start(holders: usize) -> Poisoned {
        Poisoned::start_from(spec(4), holders)
    }

    fn start_from(spec: ClusterSpec, holders: usize) -> Poisoned {
        let (shell, s3) = (Shell::new(), S3::start().unwrap());
        let env = [shell.preload(include_str!("poison.c"), "POISON"), s3.env()].concat();
        let cluster = Cluster::start(ClusterSpec { env, ..spec }).unwrap();

        let columns = [("id", numbers(0..900)), ("depot", texts(0..900))];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let writer = WriterProperties::builder().set_created_by(format!("{:12345}", "POISON"));
        let folders = (0..holders).map(|worker| cluster.input_dir(worker));
        for folder in folders.chain([shell.path("")]) {
            samples::write_tables(&folder);
            samples::write_batch(&folder.join(FILE), &batch, writer.clone().build());
        }
        for table in ["scans", "parcels"] {
            s3.put(&shell.path(table), table).unwrap();
        }
        Poisoned { shell: shell.on(&cluster), cluster, s3 }
    }

    fn attach(&self, root: &str) {
        for table in ["scans", "parcels"] {
            self.shell.ok(&format!("attach {table} {root}{table}/ --replace"));
        }
    }

    /// Creates one of the flag files that tell `poison.c` how to kill its process.
    fn set(&self, flag: &str) {
        fs::write(self.shell.path(flag), "").unwrap();
    }

    /// Restarts the workers that have died, and says how many there were.
    fn restart_dead_workers(&self) -> usize {
        let dead = self.cluster.workers().filter(|&node| !self.cluster.is_running(node));
        dead.map(|node| self.cluster.restart(node).unwrap()).count()
    }

    /// Runs a command while a supervisor restarts workers. Says how often it had to.
    fn supervise(&self, line: &str) -> (Outcome, usize) {
        let mut client = self.cluster.spawn(&Vec::from_iter(line.split(' '))).unwrap();
        let mut deaths = 0;
        wait_until(|| {
            deaths += self.restart_dead_workers();
            assert!(deaths < 20, "`{line}` goes on killing workers");
            client.has_ended()
        });
        (client.wait().unwrap(), deaths + self.restart_dead_workers())
    }

    #[track_caller]
    fn fails(&self, line: &str) {
        self.shell.fails(&format!("{line} --stall-timeout 30s"), 2, &[FILE, "kills the process"]);
    }
}

#[test]
fn a_file_kills_one_worker_and_no_more_even_under_a_new_leader() {
    let poisoned = Poisoned::start(4);
    poisoned.attach("");
    poisoned.set("overflow");
    poisoned.fails(JOIN);
    assert_eq!(poisoned.restart_dead_workers(), 1);

    let Poisoned { cluster, shell, .. } = &poisoned;
    cluster.kill(cluster.leader().unwrap());
    cluster.wait_until_up().unwrap();
    poisoned.fails(JOIN);
    shell.ok(&format!("{JOIN} --dry-run --left-where `id > 5`"));
    assert_eq!(poisoned.restart_dead_workers(), 0);

    fs::remove_file(shell.path("overflow")).unwrap();
    shell.join_and_check();
}

#[test]
fn an_object_that_triggers_the_oom_killer_fails_its_scan_and_its_listing() {
    let poisoned = Poisoned::start(0);
    poisoned.attach("s3://lake/");
    poisoned.set("oom");
    for line in [JOIN, FROM_S3] {
        poisoned.fails(line);
        assert_eq!(poisoned.restart_dead_workers(), 1, "{line}");
        poisoned.cluster.wait_until_up().unwrap();
    }
}

#[test]
fn the_log_of_a_table_that_is_read_or_written_does_not_kill_one_worker_after_another() {
    let poisoned = Poisoned::start(0);
    let Poisoned { cluster, shell, s3 } = &poisoned;
    shell.load_samples();
    poisoned.set("overflow");
    let write = "join scans parcels --on id --append --into";
    for (table, command) in [("read", "attach t"), ("written", write)] {
        delta(&shell.path(table));
        fs::copy(shell.path(FILE), shell.path(table).join(CHECKPOINT)).unwrap();
        s3.put(&shell.path(table), table).unwrap();
        shell.fails(&format!("{command} s3://lake/{table}"), 2, &[table, "kills the process"]);
        // A request that is slow is also sent to a second worker, and much later to a third.
        assert!((1..4).contains(&poisoned.restart_dead_workers()));
        cluster.wait_until_up().unwrap();
    }
}

#[test]
fn an_attach_under_a_supervisor_kills_each_holder_at_most_once() {
    // A leader that is replaced before it has logged a death costs one more, and a lone one never is.
    let poisoned = Poisoned::start_from(ClusterSpec { coordinators: 1, ..spec(4) }, 2);
    poisoned.set("overflow");
    let (outcome, deaths) = poisoned.supervise("attach scans scans");
    assert_eq!(outcome.code, Some(2), "{outcome:#?}");
    assert!(outcome.stderr.contains(FILE) && outcome.stderr.contains("kills the process"));
    assert!((1..=2).contains(&deaths), "{deaths}");
}

#[test]
fn a_file_kills_no_second_worker_though_the_leader_is_lost_with_the_first() {
    let poisoned = Poisoned::start_from(ClusterSpec { coordinators: 1, ..spec(4) }, 0);
    let (Poisoned { cluster, shell, s3 }, leader) = (&poisoned, Node::Coordinator(0));
    let attach = "attach scans s3://lake/scans/ --job-id a --stall-timeout 10m";
    poisoned.set("overflow");
    s3.set_gate(Some(Gate::Read)).unwrap();
    shell.spawn(attach).until(|_| s3.counts().unwrap().is_holding);
    cluster.pause(leader);
    s3.set_gate(None).unwrap();
    // After a stall of the machine, the reader may have given up its leader and lived.
    let began = Instant::now();
    wait_until(|| poisoned.restart_dead_workers() > 0 || began.elapsed().as_secs() > 10);
    cluster.restart(leader).unwrap();

    let (outcome, deaths) = poisoned.supervise(attach);
    assert_eq!(outcome.code, Some(2), "{outcome:#?}");
    assert!(outcome.stderr.contains(FILE) && outcome.stderr.contains("kills the process"));
    assert_eq!(deaths, 0, "one more dies");
}

#[test]
fn unrelated_kills_of_the_readers_of_one_file_do_not_fail_the_job() {
    let poisoned = Poisoned::start(4);
    for root in ["", "s3://lake/"] {
        poisoned.attach(root);
        let flags = ["worker-0", "worker-1", "worker-2", "worker-3", "child-0", "child-1"];
        flags.iter().for_each(|flag| poisoned.set(flag));
        let (outcome, deaths) = poisoned.supervise(&format!("{JOIN} --replace"));
        assert_eq!((outcome.code, deaths), (Some(0), 4), "{outcome:#?}");
        assert!(flags.iter().all(|flag| !poisoned.shell.path(flag).exists()));
        poisoned.cluster.wait_until_up().unwrap();
        poisoned.shell.check_table("out", "inner");
    }
}
