//! Runs Apache Spark for comparison: a standalone master, a driver, and one executor behind each worker's link.
//!
//! The input and the result are in S3, or else on a disk that all hosts share, so that only the shuffle crosses the links.
//! The driver is `spark/driver.py`, which is coordinated through the empty files `warm`, `go` and `done`.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{self, Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::error::Doing;
use crate::network::{Direction, Host, Network, Rate};
use crate::process::{Process, run_tool};
use crate::trials::DELTA_JARS;
use crate::workdir::create_dir;
use crate::{Error, Result, RoleUsage, Usage, Workdir, install_spark, python};

const DRIVER: &str = include_str!("../spark/driver.py");
/// The newest Spark that Comet supports.
const VERSION: &str = "4.1.4";
const COMET_JARS: [&str; 1] = ["org.apache.datafusion:comet-spark-spark4.1_2.13:1.2.0"];
pub(crate) const S3_JARS: [&str; 4] = [
    "org.apache.hadoop:hadoop-aws:3.4.2",
    "org.apache.spark:spark-hadoop-cloud_2.13:4.1.4",
    "software.amazon.awssdk:bundle:2.29.52",
    "software.amazon.s3.analyticsaccelerator:analyticsaccelerator-s3:1.2.1",
];
const EXECUTOR_CORES: usize = 3;
const START_TIMEOUT: Duration = Duration::from_secs(600);

/// The sets of options in `spark/driver.py`.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum SparkSettings {
    SparkDefault,
    SparkTuned,
    SparkEvicting,
    CometTuned,
    CometEvicting,
    /// Spark's defaults, with lazyjoin's plugin.
    Plugin,
    /// The same, into a Delta table, whose files need no renaming. That is what lazyjoin alone writes.
    PluginDelta,
    /// Tuned Spark, with a plugin that leaves the join to it.
    PluginUnused,
    /// No statement, but a read of the one table from its cluster. Only the warm-up writes its rows.
    #[value(skip)]
    DirectRead,
}

pub struct SparkSpec<'a> {
    pub settings: SparkSettings,
    pub workers: usize,
    pub first_host: Host,
    /// From `first_host` on, it has a host for each worker, and [`Spark::OTHER_HOSTS`] more.
    pub network: &'a Network,
    pub rate: Rate,
    /// The name and folder of each table, as a path or an `s3a://` URL. The big one is first.
    pub tables: Vec<(String, String)>,
    /// The first must be a plain join, by whose plan the settings are checked.
    pub statements: Vec<String>,
    /// Where the result goes, or `None` for [`Spark::result_dir`].
    pub into_s3: Option<String>,
    /// Variables for the driver alone, which say where S3 is.
    pub env: Vec<(String, String)>,
    pub heap_bytes: u64,
    /// The plugin's jar, which has the binary inside, and the memory for each of its workers.
    pub plugin_jar: &'a Path,
    pub plugin_memory_bytes: u64,
    pub work_dir: &'a Path,
    pub log_dir: Option<PathBuf>,
}

/// A cluster whose JVMs are warmed up, and that is ready for its statements. Dropping it kills its processes and deletes its disks.
pub struct Spark<'a> {
    /// In the order of their hosts: the workers, the master, and the driver. Declared first, so that they are killed before the rest is dropped.
    nodes: Vec<Process>,
    network: &'a Network,
    /// Variables for the processes that have yet to start.
    env: Vec<(String, String)>,
    workers: usize,
    first_host: Host,
    log_dir: PathBuf,
    dir: Workdir,
}

impl SparkSettings {
    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self)
            .map_or("direct-read".into(), |it| it.get_name().into())
    }
}

impl SparkSpec<'_> {
    /// Installs the jars that these settings need beyond Spark's own, and returns them as a class path.
    fn class_path(&self) -> Result<String> {
        use SparkSettings::*;
        let mut entries = Vec::new();
        if self.into_s3.is_some() {
            entries.push(python::install_jars("spark-s3", &S3_JARS)?.join("*"));
        }
        if matches!(self.settings, PluginDelta) {
            entries.push(python::install_jars("delta", &DELTA_JARS)?.join("*"));
        }
        match self.settings {
            CometTuned | CometEvicting => {
                entries.push(python::install_jars("comet", &COMET_JARS)?.join("*"))
            }
            Plugin | PluginDelta | PluginUnused | DirectRead => entries.push(
                fs::canonicalize(self.plugin_jar)
                    .doing(format_args!("find the plugin at {}", self.plugin_jar.display()))?,
            ),
            SparkDefault | SparkTuned | SparkEvicting => {}
        }
        Ok(Vec::from_iter(entries.iter().map(|it| it.to_string_lossy())).join(":"))
    }
}

impl<'a> Spark<'a> {
    /// The hosts of the master and of the driver, which are numbered after the workers'.
    pub const OTHER_HOSTS: usize = 2;

    /// The heap for an executor with this share of the input.
    pub fn heap_bytes(input_bytes: u64) -> u64 {
        (16 * input_bytes).max(2 << 30)
    }

    /// Installs Spark if need be, starts it, warms it up, and only then shapes the workers' links.
    pub fn start(spec: SparkSpec<'a>) -> Result<Self> {
        let (python, class_path) = (install_spark(VERSION)?, spec.class_path()?);
        let mut locate = Command::new(&python);
        locate.args(["-c", "import pyspark; print(pyspark.__path__[0], end='')"]);
        let home = PathBuf::from(run_tool(locate, |_| Ok(String::new()))?);

        let SparkSpec { workers, first_host, network, .. } = spec;
        let (master, driver) = (first_host + workers, first_host + workers + 1);
        let dir = Workdir::new_in(spec.work_dir)?;
        let log_dir = path::absolute(spec.log_dir.unwrap_or_else(|| dir.path().join("logs")))
            .doing("find the folder of logs")?;
        create_dir(&log_dir)?;
        let mut spark =
            Self { nodes: Vec::new(), network, env: Vec::new(), workers, first_host, log_dir, dir };
        // There is no name server, and the JVM would wait for one.
        let names = (0..=driver).map(|host| format!("{0} {0}\n", Network::address(host)));
        let machine =
            fs::read_to_string("/proc/sys/kernel/hostname").doing("read the host name")?;
        let names = format!("{}127.0.0.1 localhost {machine}", names.collect::<String>());
        fs::write(spark.dir().join("hosts"), names).doing("name the hosts")?;

        let (launcher, url) =
            (home.join("bin/spark-class"), format!("spark://{}:7077", Network::address(master)));
        let master_args = ["org.apache.spark.deploy.master.Master"];
        let master_process = spark.spawn(master, &home, &launcher, &master_args)?;
        let master_log = spark.log_path(master);
        spark.wait_until("Spark's master", START_TIMEOUT, || {
            fs::read_to_string(&master_log).is_ok_and(|log| log.contains("ALIVE"))
        })?;
        for worker in first_host..master {
            let logs = spark.log_dir.join(format!("executor-{worker}"));
            let (cores, logs) = (EXECUTOR_CORES.to_string(), logs.to_string_lossy());
            let args = ["org.apache.spark.deploy.worker.Worker", "-c", &cores, "-d", &logs, &url];
            spark.nodes.push(spark.spawn(worker, &home, &launcher, &args)?);
        }
        spark.nodes.push(master_process);

        let options = json!({
            "cores.max": workers * EXECUTOR_CORES,
            "executor.memory": format!("{}m", spec.heap_bytes >> 20),
            "driver.extraClassPath": class_path,
            "executor.extraClassPath": class_path,
            "lazyjoin.worker.memory": format!("{}m", spec.plugin_memory_bytes >> 20),
        });
        let request = json!({
            "master": url, "settings": spec.settings.name(), "options": options,
            "tables": spec.tables, "statements": spec.statements,
            "into": spec.into_s3.unwrap_or_else(|| spark.result_dir().display().to_string()),
        });
        spark.env = spec.env;
        spark.nodes.push(spark.spawn(
            driver,
            &home,
            &python,
            &["-c", DRIVER, &request.to_string()],
        )?);
        let warm = spark.dir().join("warm");
        spark.wait_until("Spark to warm up", START_TIMEOUT, || warm.exists())?;
        let hosts: Vec<Host> = (first_host..master).collect();
        spark.network.shape(&hosts, Direction::Both, Some(spec.rate))?;
        Ok(spark)
    }

    /// Submits the next statement, and returns once its result is written.
    pub fn run_next(&self, timeout: Duration) -> Result<()> {
        File::create(self.dir().join("go")).doing("submit to Spark")?;
        let done = self.dir().join("done");
        self.wait_until("Spark's join", timeout, || fs::remove_file(&done).is_ok())
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn result_dir(&self) -> PathBuf {
        self.dir().join("result")
    }

    /// The hosts of the master and of the driver.
    pub fn coordinator_hosts(&self) -> [Host; 2] {
        [0, 1].map(|it| self.first_host + self.workers + it)
    }

    /// The workers include their executors. The master and the driver count as the coordinators.
    pub fn usage(&self) -> RoleUsage {
        let (workers, coordinators) = self.nodes.split_at(self.workers);
        let sum = |nodes: &[Process]| {
            nodes.iter().map(|node| Usage::of_tree(node.id())).fold(Usage::default(), Usage::and)
        };
        RoleUsage { workers: sum(workers), coordinators: sum(coordinators) }
    }

    /// Kills Spark to free its memory for the checker. The result's files stay.
    pub fn stop(&mut self) {
        self.nodes.clear();
    }

    /// Spark's processes start others, so each runs in a PID namespace, all of whose processes die with it.
    fn spawn(
        &self,
        host: Host,
        home: &Path,
        program: impl AsRef<OsStr>,
        args: &[&str],
    ) -> Result<Process> {
        let address = Network::address(host).to_string();
        // Each JVM would otherwise size its collector and its pools for the whole machine.
        let java_options = format!(
            "-XX:ActiveProcessorCount={EXECUTOR_CORES} -XX:-UsePerfData \
             -Djdk.net.hosts.file={0}/hosts -Djava.io.tmpdir={0}",
            self.dir().display()
        );
        let log = File::create(self.log_path(host)).doing("create a log")?;
        let mut command = self.network.command(host, "unshare");
        command.args(["--pid", "--kill-child"]).arg(program).args(args).current_dir(self.dir());
        command
            .env("SPARK_HOME", home)
            .env("SPARK_LOCAL_IP", &address)
            .env("SPARK_LOCAL_HOSTNAME", &address)
            .env("SPARK_LOCAL_DIRS", self.dir().join(format!("scratch-{host}")))
            .env("JAVA_TOOL_OPTIONS", java_options)
            .envs(self.env.iter().cloned());
        command.stdin(Stdio::null()).stdout(log.try_clone().doing("create a log")?).stderr(log);
        Process::spawn(command)
    }

    /// Polls `condition`. If a node exits meanwhile, this fails at once with the last error in its log.
    fn wait_until(
        &self,
        what: &str,
        timeout: Duration,
        condition: impl Fn() -> bool,
    ) -> Result<()> {
        let began = Instant::now();
        while !condition() {
            if let Some(at) = self.nodes.iter().position(Process::is_zombie) {
                let host = self.first_host + at;
                let log = fs::read_to_string(self.log_path(host)).unwrap_or_default();
                let last_error = log.lines().rfind(|line| line.contains("Exception"));
                return Err(Error::Command {
                    command: format!("Spark on host {host}"),
                    output: last_error.or(log.lines().next_back()).unwrap_or_default().into(),
                });
            }
            if began.elapsed() > timeout {
                return Err(Error::TimedOut { what: what.into(), after: timeout });
            }
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    fn log_path(&self, host: Host) -> PathBuf {
        self.log_dir.join(match host.checked_sub(self.first_host + self.workers) {
            None => format!("worker-{host}.log"),
            Some(0) => "master.log".into(),
            Some(_) => "driver.log".into(),
        })
    }
}
