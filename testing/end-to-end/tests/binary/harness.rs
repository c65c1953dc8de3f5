//! The harness of the tests of the binary. [`Shell`] runs commands in a temporary folder and checks
//! their output and results. Clusters come from the testbed's [`Cluster`].

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::time::Instant;

use lazyjoin_model::{JobId, SegmentId};
use lazyjoin_testbed::{Checker, Cluster, ClusterSpec, Outcome, Query};
pub use lazyjoin_testbed::{HANG_TIME, wait_until};
use serde_json::Value;
use tempfile::TempDir;

use crate::samples;

pub const BINARY: &str = env!("CARGO_BIN_EXE_lazyjoin");
pub const JOIN: &str = "join scans parcels --on id --into out";

pub static CHECKER: LazyLock<Checker> = LazyLock::new(|| Checker::install().unwrap());

/// An operator's shell: a working folder, and perhaps a cluster.
pub struct Shell {
    pub env: Vec<(String, String)>,
    folder: TempDir,
}

impl Shell {
    pub fn empty() -> Shell {
        Shell { env: Vec::new(), folder: tempfile::tempdir().unwrap() }
    }

    /// A shell whose folder has the sample tables `scans` and `parcels`.
    pub fn new() -> Shell {
        let shell = Shell::empty();
        samples::write_tables(&shell.path(""));
        shell
    }

    /// Points the shell's commands at this cluster.
    pub fn on(mut self, cluster: &Cluster) -> Shell {
        self.env = cluster.client_env();
        self
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// What is in the working folder, hidden things too.
    pub fn names(&self) -> Vec<String> {
        let name = |path: PathBuf| path.file_name().unwrap().to_string_lossy().into_owned();
        entries(self.folder.path()).into_iter().map(name).collect()
    }

    /// `line` is split at spaces, apart from those between backticks.
    pub fn command(&self, line: &str) -> Command {
        let mut command =
            Command::new(std::env::var_os("LAZYJOIN_BINARY").unwrap_or(BINARY.into()));
        let words = line.split('`').enumerate().flat_map(|(at, part)| match at % 2 {
            0 => part.split(' ').filter(|word| !word.is_empty()).collect(),
            _ => vec![part],
        });
        command.args(words).current_dir(self.folder.path()).stdin(Stdio::null());
        command.env_remove("LAZYJOIN_COORDINATORS").env_remove("LAZYJOIN_KEYS");
        command.envs(self.env.iter().cloned());
        command
    }

    pub fn spawn(&self, line: &str) -> Running {
        Shell::spawn_as(self.command(line), line)
    }

    /// Spawns a `command` that runs `line` in some way of its own.
    pub fn spawn_as(mut command: Command, line: &str) -> Running {
        let logs = tempfile::tempdir().unwrap();
        let log = |name| File::create(logs.path().join(name)).unwrap();
        let child = command.stdout(log("out")).stderr(log("err")).spawn().unwrap();
        Running { line: line.into(), child, ended: None, logs, began: Instant::now() }
    }

    /// Runs a command, and expects exit code 0.
    #[track_caller]
    pub fn ok(&self, line: &str) -> Outcome {
        self.spawn(line).exits(0)
    }

    /// Runs a command with `--json`, expects exit code 0, and returns the last line of its output.
    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        self.ok(&format!("{line} --json")).json().expect("the last line is JSON")
    }

    /// Runs a command and expects this exit code. It must report exactly one error, both on stderr
    /// and as JSON, and that error must contain all of `words`.
    #[track_caller]
    pub fn fails(&self, line: &str, code: i32, words: &[&str]) -> Value {
        let outcome = self.spawn(&format!("{line} --json")).exits(code);
        let json = outcome.json().expect("the last line is JSON");
        let error = json["error"].as_str().expect("the JSON has an error");
        for word in words {
            assert!(error.contains(word), "`{line}` did not name `{word}`: {error}");
        }
        assert!(outcome.stderr.contains(error), "{outcome:#?}");
        assert_eq!(outcome.stderr.matches("error: ").count(), 1 + error.matches("error: ").count());
        assert!(!outcome.stderr.contains("panicked"), "{outcome:#?}");
        json
    }

    pub fn load_samples(&self) {
        self.ok("load scans scans");
        self.ok("load parcels parcels");
    }

    /// Attaches the sample tables, which the test has put into the workers' input folders, once or more.
    pub fn attach_samples(&self) {
        self.ok("attach scans scans --min-copies 1");
        self.ok("attach parcels parcels --min-copies 1");
    }

    /// Starts one more worker with these flags, and waits until it has joined the cluster.
    pub fn start_worker(&self, flags: &str) -> Running {
        let mut worker = self.spawn(&format!("worker {flags}"));
        worker.until(|it| it.stderr().contains("following a leader"));
        worker
    }

    /// Starts a command, and waits until it has printed its first progress line.
    #[track_caller]
    pub fn spawn_until_progress(&self, line: &str) -> Running {
        let mut running = self.spawn(line);
        running.until(|it| it.stderr().contains('%'));
        running
    }

    /// Starts a command as the job `job`, and waits until the cluster knows of that job.
    #[track_caller]
    pub fn spawn_job(&self, line: &str, job: &str) -> Running {
        let mut running = self.spawn(&format!("{line} --job-id {job}"));
        running.until(|_| self.command(&format!("job {job}")).output().unwrap().status.success());
        running
    }

    /// Compiles a C library, and returns the environment that loads it into a node. The library
    /// finds this shell's folder in `variable`.
    pub fn preload(&self, source: &str, variable: &str) -> Vec<(String, String)> {
        let (path, library) = (self.path("preload.c"), self.path("preload.so"));
        fs::write(&path, source).unwrap();
        let mut cc = Command::new("cc");
        cc.args(["-shared", "-fPIC", "-o"]).args([&library, &path]).args(["-ldl", "-lrt"]);
        assert!(cc.status().unwrap().success());
        let env = [("LD_PRELOAD", library), (variable, self.path(""))];
        env.map(|(name, path)| (name.into(), path.display().to_string())).into()
    }

    /// Runs [`JOIN`] on the cluster, and checks its result.
    #[track_caller]
    pub fn join_and_check(&self) {
        self.ok(JOIN);
        self.check_table("out", "inner");
    }

    pub fn tables(&self) -> Vec<String> {
        let tables = self.json("tables");
        let name = |table: &Value| table["name"].as_str().unwrap().to_owned();
        let mut names: Vec<_> = tables["tables"].as_array().unwrap().iter().map(name).collect();
        names.sort();
        names
    }

    /// Checks a folder against the join of `scans` and `parcels`, and returns its row count.
    #[track_caller]
    pub fn check_folder(&self, folder: &str, how: &str) -> u64 {
        let query = Query::new(&self.path("scans"), &self.path("parcels"), &["id"], how);
        let expected = CHECKER.expect(&query).unwrap();
        CHECKER.check(&self.path(folder), &expected).unwrap();
        expected.rows
    }

    /// Has DuckDB run `sql` in the working folder, and returns the last statement's rows.
    #[track_caller]
    pub fn sql(&self, sql: &str) -> Vec<Vec<String>> {
        CHECKER.run(self.folder.path(), sql).unwrap()
    }

    /// Checks that a folder has the columns of `query` in their order and types, and its rows.
    #[track_caller]
    pub fn check_sql(&self, folder: &str, query: &str) {
        let digest = |query: &str| {
            let columns = "list(column_name || ' ' || column_type)";
            format!(
                "SELECT (SELECT {columns} FROM (DESCRIBE {query})), count(*), \
                 sum(hash(one::TEXT)) FROM ({query}) AS one"
            )
        };
        let (found, expected) = (digest(&format!("FROM '{folder}/*.parquet'")), digest(query));
        let digests = self.sql(&format!("{found} UNION ALL {expected}"));
        assert_eq!(digests[0], digests[1], "`{folder}` is not {query}");
        assert_ne!(digests[0][1], "0", "{query} has no rows, and so shows little");
    }

    /// Exports a table, and checks it as [`Shell::check_folder`] does.
    #[track_caller]
    pub fn check_table(&self, table: &str, how: &str) -> u64 {
        self.ok(&format!("export {table} exported"));
        let rows = self.check_folder("exported", how);
        fs::remove_dir_all(self.path("exported")).unwrap();
        rows
    }
}

/// A command under way. Dropping it kills it.
pub struct Running {
    line: String,
    child: Child,
    /// Set once the child has been reaped. Its id may then belong to any process.
    ended: Option<ExitStatus>,
    logs: TempDir,
    began: Instant,
}

impl Running {
    pub fn stdout(&self) -> String {
        fs::read_to_string(self.logs.path().join("out")).unwrap()
    }

    pub fn stderr(&self) -> String {
        fs::read_to_string(self.logs.path().join("err")).unwrap()
    }

    /// Waits for a condition, and fails if the command ends first.
    #[track_caller]
    pub fn until(&mut self, mut holds: impl FnMut(&Running) -> bool) {
        wait_until(|| {
            self.ended = self.child.try_wait().unwrap();
            let held = holds(self);
            if let Some(status) = self.ended.filter(|_| !held) {
                panic!("`{}` ended early ({status}): {}", self.line, self.stderr());
            }
            held
        });
    }

    #[track_caller]
    pub fn assert_alive(&mut self) {
        self.ended = self.child.try_wait().unwrap();
        assert_eq!(self.ended, None, "`{}` ended early: {}", self.line, self.stderr());
    }

    #[track_caller]
    pub fn signal(&self, signal: libc::c_int) {
        assert_eq!(self.ended, None, "`{}` ended before its signal: {}", self.line, self.stderr());
        // SAFETY: `kill` takes plain integers, and the child has not been reaped.
        assert_eq!(unsafe { libc::kill(self.child.id() as libc::pid_t, signal) }, 0);
    }

    #[track_caller]
    pub fn wait(mut self) -> Outcome {
        wait_until(|| self.child.try_wait().unwrap().is_some());
        Outcome {
            command: self.line.clone(),
            code: self.child.wait().unwrap().code(),
            stdout: self.stdout(),
            stderr: self.stderr(),
            elapsed: self.began.elapsed(),
        }
    }

    /// Waits for the command to end, and expects this exit code.
    #[track_caller]
    pub fn exits(self, code: i32) -> Outcome {
        let outcome = self.wait();
        assert_eq!(outcome.code, Some(code), "{outcome:#?}");
        outcome
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

pub fn spec(workers: usize) -> ClusterSpec {
    ClusterSpec { timeout: HANG_TIME, ..ClusterSpec::new(BINARY, workers) }
}

/// A fresh cluster, and a shell with the sample folders that is pointed at it.
pub fn cluster(workers: usize) -> (Cluster, Shell) {
    cluster_from(spec(workers))
}

/// Like [`cluster`], with the sample tables already loaded.
pub fn cluster_with_tables(workers: usize) -> (Cluster, Shell) {
    let (cluster, shell) = cluster(workers);
    shell.load_samples();
    (cluster, shell)
}

/// Like [`cluster`], for a test that needs more than the default settings.
pub fn cluster_from(spec: ClusterSpec) -> (Cluster, Shell) {
    let cluster = Cluster::start(spec).unwrap();
    let shell = Shell::new().on(&cluster);
    (cluster, shell)
}

/// Copies a folder recursively. `to` is created if it is missing.
pub fn copy_folder(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    let copied = Command::new("cp").arg("-r").arg(from.join(".")).arg(to).status();
    assert!(copied.unwrap().success());
}

pub fn entries(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|e| e.unwrap().path()).collect();
    paths.sort();
    paths
}

/// The Parquet files at any depth under a folder. A running node may delete folders in it meanwhile.
pub fn parquet_files(folder: &Path) -> Vec<PathBuf> {
    fn search(path: PathBuf) -> Vec<PathBuf> {
        if !path.is_dir() {
            return Vec::from_iter((path.extension() == Some("parquet".as_ref())).then_some(path));
        }
        match fs::read_dir(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            inside => inside.unwrap().flat_map(|it| search(it.unwrap().path())).collect(),
        }
    }
    let mut files = Vec::from_iter(entries(folder).into_iter().flat_map(search));
    files.sort();
    files
}

/// The bytes of each Parquet file under a folder, in an order that their names do not affect.
pub fn contents(folder: &Path) -> Vec<Vec<u8>> {
    let mut all: Vec<_> =
        parquet_files(folder).iter().map(|path| fs::read(path).unwrap()).collect();
    all.sort();
    all
}

/// Asserts that no worker has ever used more than its `--memory` and the documented allowance.
#[track_caller]
pub fn assert_within_memory(cluster: &Cluster) {
    for worker in cluster.workers() {
        let peak = cluster.usage(worker).peak_memory_bytes;
        assert!(peak < cluster.spec().memory_bytes + (64 << 20), "{worker} took {peak} bytes");
    }
}

/// The segment that a file in a worker's store holds, going by its path.
pub fn segment_at(path: &Path) -> SegmentId {
    let hex = |text: &str| u64::from_str_radix(text.split('-').next().unwrap(), 16).unwrap();
    let name = |path: &Path| hex(path.file_name().unwrap().to_str().unwrap());
    SegmentId { job: JobId(name(path.parent().unwrap())), serial: name(path) }
}

/// Runs `work` on every item, on four threads.
pub fn in_parallel<T: Sync>(items: &[T], work: impl Fn(&T) + Sync) {
    std::thread::scope(|scope| {
        for share in items.chunks(items.len().div_ceil(4)) {
            scope.spawn(|| share.iter().for_each(&work));
        }
    });
}
