//! Apache Spark as a peer: a standalone master, a driver, and one executor behind each worker's link.
//!
//! Input and result are on a disk that all hosts share, so only the shuffle crosses the links.
//! Dropping the cluster kills its processes and deletes its disks.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{self, Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::data::Dataset;
use crate::error::Doing;
use crate::network::{Direction, Host, Links, Network};
use crate::process::{Process, run_tool};
use crate::workdir::create_dir;
use crate::{Error, Result, Usage, Workdir, python};

const DRIVER: &str = include_str!("../spark/driver.py");
const REQUIREMENTS: &str = include_str!("../spark/requirements.txt");
const EXECUTOR_CORES: usize = 3;
const START_TIMEOUT: Duration = Duration::from_secs(600);

/// The sets of options in `spark/driver.py`.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum SparkSettings {
    #[value(name = "spark-default")]
    Default,
    #[value(name = "spark-tuned")]
    Tuned,
    #[value(name = "spark-evicting")]
    Evicting,
}

pub struct SparkSpec<'a> {
    pub settings: SparkSettings,
    pub workers: usize,
    pub links: Links,
    pub data: &'a Dataset,
    pub how: &'a str,
    pub work_dir: &'a Path,
    pub log_dir: Option<PathBuf>,
}

/// A warm cluster that is ready for one join.
pub struct Spark {
    /// By host: the workers, the master, the driver. Declared first, so that the processes end first.
    nodes: Vec<Process>,
    network: Network,
    workers: usize,
    log_dir: PathBuf,
    dir: Workdir,
}

impl SparkSettings {
    pub fn name(self) -> String {
        format!("spark-{self:?}").to_lowercase()
    }
}

impl Spark {
    /// Installs Spark if need be, starts it, warms it up, and only then shapes the workers' links.
    pub fn start(spec: SparkSpec) -> Result<Self> {
        let python = python::install("spark", REQUIREMENTS)?;
        let mut locate = Command::new(&python);
        locate.args(["-c", "import pyspark; print(pyspark.__path__[0], end='')"]);
        let home = PathBuf::from(run_tool(locate, |_| Ok(String::new()))?);

        let SparkSpec { workers, data, .. } = spec;
        let (master, driver) = (workers, workers + 1);
        let dir = Workdir::new_in(spec.work_dir)?;
        let log_dir = path::absolute(spec.log_dir.unwrap_or_else(|| dir.path().join("logs")))
            .doing("find the folder of logs")?;
        create_dir(&log_dir)?;
        let network = Network::new(driver + 1, spec.links)?;
        let mut spark = Self { nodes: Vec::new(), network, workers, log_dir, dir };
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
        for worker in 0..workers {
            let logs = spark.log_dir.join(format!("executor-{worker}"));
            let (cores, logs) = (EXECUTOR_CORES.to_string(), logs.to_string_lossy());
            let args = ["org.apache.spark.deploy.worker.Worker", "-c", &cores, "-d", &logs, &url];
            spark.nodes.push(spark.spawn(worker, &home, &launcher, &args)?);
        }
        spark.nodes.push(master_process);

        let request = json!({
            "master": url, "cores": workers * EXECUTOR_CORES, "settings": spec.settings.name(),
            "left": data.left.dir, "right": data.right.dir, "key": data.key, "how": spec.how,
            "into": spark.result_dir(),
        });
        spark.nodes.push(spark.spawn(
            driver,
            &home,
            &python,
            &["-c", DRIVER, &request.to_string()],
        )?);
        let warm = spark.dir().join("warm");
        spark.wait_until("Spark to warm up", START_TIMEOUT, || warm.exists())?;
        let hosts: Vec<Host> = (0..workers).collect();
        spark.network.shape(&hosts, Direction::Both, Some(spec.links.rate))?;
        Ok(spark)
    }

    /// Submits the join, and returns once its result is written.
    pub fn join(&self, timeout: Duration) -> Result<()> {
        File::create(self.dir().join("go")).doing("submit to Spark")?;
        let done = self.dir().join("done");
        self.wait_until("Spark's join", timeout, || done.exists())
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn result_dir(&self) -> PathBuf {
        self.dir().join("result")
    }

    /// The master's and the driver's.
    pub fn coordinator_hosts(&self) -> [Host; 2] {
        [self.workers, self.workers + 1]
    }

    /// That of the workers with their executors, and that of the master and the driver.
    pub fn usage(&self) -> [Usage; 2] {
        let (workers, coordinators) = self.nodes.split_at(self.workers);
        [workers, coordinators].map(|nodes| {
            nodes.iter().map(|node| Usage::of_tree(node.id())).fold(Usage::default(), Usage::and)
        })
    }

    /// Frees the memory, and keeps the result.
    pub fn stop(&mut self) {
        self.nodes.clear();
    }

    /// Spark's processes start others, so each gets a namespace of process ids that dies as a whole.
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
            .env("JAVA_TOOL_OPTIONS", java_options);
        command.stdin(Stdio::null()).stdout(log.try_clone().doing("create a log")?).stderr(log);
        Process::spawn(command)
    }

    /// Fails at once, with its log, if a node ends.
    fn wait_until(&self, what: &str, timeout: Duration, is_so: impl Fn() -> bool) -> Result<()> {
        let began = Instant::now();
        while !is_so() {
            if let Some(host) = self.nodes.iter().position(Process::is_zombie) {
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
        self.log_dir.join(match host.checked_sub(self.workers) {
            None => format!("worker-{host}.log"),
            Some(0) => "master.log".into(),
            Some(_) => "driver.log".into(),
        })
    }
}
