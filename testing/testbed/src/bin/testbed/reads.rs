//! `testbed reads`: times as many readers as workers, each behind a link of its own.
//!
//! The workers come first among the hosts. The readers, and then Spark's master and driver, have those of spare workers.

use std::io::{BufRead, BufReader, Write};
use std::path::{self, Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lazyjoin_scenarios::Setup;
use lazyjoin_testbed::data::{Keys, Nightly};
use lazyjoin_testbed::network::{Direction, Host, Network};
use lazyjoin_testbed::{
    Checker, Cluster, ClusterSpec, Query, SeaweedFs, Spark, SparkSettings, SparkSpec, Workdir,
    install_readers,
};
use serde_json::{Value, json};

use crate::options::{Size, SizeOptions};

const READER: &str = include_str!("../../../trials/served/timed.py");
const S3_PORT: u16 = 7443;
const TIMEOUT: Duration = Duration::from_secs(900);
/// The scans are of one day, so its hours stand for days.
const DAILY: &str = "SELECT *, hour(scanned_at) AS day FROM result";

#[derive(clap::Args)]
pub struct ReadOptions {
    #[arg(long)]
    binary: PathBuf,
    /// With the same binary inside.
    #[arg(long, default_value = "spark/target/lazyjoin-spark.jar")]
    plugin_jar: PathBuf,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    size: SizeOptions,
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    work: PathBuf,
}

/// What some readers got together, and how long the slowest took.
#[derive(Default)]
struct Reading {
    seconds: f64,
    digest: (u64, u64),
}

struct Readers(Vec<Child>);

pub fn run(options: &ReadOptions) -> Result<()> {
    let size = options.size.of(Setup::default())?;
    let Size { workers, rate, .. } = size;
    let (dir, checker) =
        (Workdir::new_in(&options.work)?, Checker::install()?.working_in(&options.work));
    let (bytes, files) =
        (size.input_per_worker.0 * workers as u64, size.files_per_worker * workers);
    let data =
        Nightly { bytes, files, keys: Keys::Zipf, seed: options.seed }.generate(dir.path())?;

    let cluster = Cluster::start(spec(options, size)?)?;
    let network = cluster.network().expect("it has links");
    network.lift()?;
    let _store = SeaweedFs::start(network, cluster.client_host(), &cluster.dir().join("s3"))?;
    let ask = |words: &[&str]| {
        cluster.run(&[words, &["--json"]].concat())?.succeeded()?.json().context("no JSON")
    };
    cluster.attach(&data, 2, options.seed)?;
    for place in [str::to_owned, SeaweedFs::url] {
        cluster.spawn_join(&data, &place("result"), &[])?.wait()?.succeeded()?;
        ask(&["sql", DAILY, "--partition-by=day", "--into", &place("daily")])?;
    }
    let result_bytes = ask(&["describe", "result"])?["bytes"].as_f64().context("no bytes")?;
    let limit = result_bytes / (workers as f64 * rate.bytes_per_second());
    println!("{workers} workers and readers; {:.0} MB take {limit:.2} s", result_bytes / 1e6);

    let mut spark = Spark::start(SparkSpec {
        settings: SparkSettings::DirectRead,
        workers,
        first_host: workers,
        network,
        rate,
        tables: vec![("result".into(), String::new())],
        statements: Vec::new(),
        into_s3: None,
        env: cluster.client_env(),
        heap_bytes: Spark::heap_bytes(0),
        plugin_jar: &options.plugin_jar,
        plugin_memory_bytes: size.memory.0,
        work_dir: &options.work,
        log_dir: None,
    })?;
    checker.check(&spark.result_dir(), &checker.expect(&Query::of(&data, "inner"))?)?;
    network.shape(&Vec::from_iter(0..workers), Direction::Both, Some(rate))?;
    let direct = |_| {
        let began = Instant::now();
        spark.run_next(TIMEOUT)?;
        Ok((began.elapsed().as_secs_f64(), limit))
    };
    report("whole, by Spark's direct read, over the limit (bar 1.2)", options.runs, direct)?;
    network.shape(&[0], Direction::Both, Some(rate.times(0.1)))?;
    report("the same with one worker's link at a tenth", options.runs, direct)?;
    network.shape(&[0], Direction::Both, Some(rate))?;
    spark.stop();

    let keys = ask(&["keys", "s3", "readers"])?;
    let served = |worker: Host| {
        json!({
            "AWS_ACCESS_KEY_ID": keys["access_key_id"],
            "AWS_SECRET_ACCESS_KEY": keys["secret_access_key"],
            "AWS_ENDPOINT_URL": format!("https://{}:{S3_PORT}", Network::address(worker)),
            "AWS_REGION": keys["region"],
        })
    };
    let stored = Value::from_iter(SeaweedFs::env(SeaweedFs::address(cluster.client_host())));
    let authority = Path::new(keys["ca_file"].as_str().context("no ca_file")?);
    let mut readers = Readers::start(network, workers..2 * workers, authority)?;
    let checked = json!({ "url": spark.result_dir(), "filter": "true", "env": stored });
    let whole = readers.read(|at| (at == 0).then(|| checked.clone()))?;
    report("whole, through S3, over the limit (bar 2.4)", options.runs, |_| {
        let share = |at| json!({ "url": "s3://lazyjoin/result", "filter": "true", "env": served(at), "share": [at, workers] });
        let reading = readers.read(|at| Some(share(at)))?;
        ensure!(reading.digest == whole.digest, "the readers got other rows");
        Ok((reading.seconds, limit))
    })?;

    for (what, table, column) in [("one key", "result", &*data.key), ("one day", "daily", "day")] {
        let values = format!(
            "SELECT {column} FROM {table} GROUP BY 1 ORDER BY md5({column}::TEXT) LIMIT 999"
        );
        let values = ask(&["sql", &values])?["values"].as_array().context("no values")?.clone();
        report(&format!("{what}, over the same in an S3 server (bar 1.5)"), options.runs, |run| {
            let request = |at: usize, url: &str, env: &Value| {
                let value = values[(run * workers + at) % values.len()][0].as_str()?;
                Some(json!({ "url": url, "filter": format!("{column} = '{value}'"), "env": env }))
            };
            let url = format!("s3://lazyjoin/{table}");
            let ours = readers.read(|at| request(at, &url, &served(at)))?;
            let theirs = readers.read(|at| request(at, &SeaweedFs::url(table), &stored))?;
            ensure!(ours.digest == theirs.digest && ours.digest.0 > 0, "the two gave other rows");
            Ok((ours.seconds, theirs.seconds))
        })?;
    }
    Ok(())
}

fn spec(options: &ReadOptions, size: Size) -> Result<ClusterSpec> {
    let spec = ClusterSpec {
        spare_workers: size.workers + Spark::OTHER_HOSTS,
        memory_bytes: size.memory.0,
        threads: size.threads,
        worker_args: vec![format!("--s3-listen=0.0.0.0:{S3_PORT}")],
        links: Some(size.links()),
        work_dir: options.work.clone(),
        timeout: TIMEOUT,
        ..ClusterSpec::new(&path::absolute(&options.binary)?, size.workers)
    };
    let client_host = spec.workers + spec.spare_workers + spec.coordinators;
    Ok(ClusterSpec { env: SeaweedFs::env(SeaweedFs::address(client_host)), ..spec })
}

/// `measure` gives a run's seconds, and those that it is held against.
fn report(what: &str, runs: usize, measure: impl FnMut(usize) -> Result<(f64, f64)>) -> Result<()> {
    let times = (0..runs).map(measure).collect::<Result<Vec<_>>>()?;
    let shown = times.iter().map(|(own, other)| format!("{:.2} ({own:.2} s)", own / other));
    println!("{what}: {}", Vec::from_iter(shown).join(", "));
    Ok(())
}

impl Readers {
    fn start(
        network: &Network,
        hosts: impl Iterator<Item = Host>,
        authority: &Path,
    ) -> Result<Self> {
        let python = install_readers()?;
        let start = |host| {
            let mut command = network.command(host, &python);
            command.args(["-c", READER]).env("SSL_CERT_FILE", authority);
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()
        };
        Ok(Readers(hosts.map(start).collect::<Result<_, _>>()?))
    }

    /// All readers that have a request read at once.
    fn read(&mut self, request: impl Fn(usize) -> Option<Value>) -> Result<Reading> {
        let mut asked = Vec::new();
        for (at, reader) in self.0.iter_mut().enumerate() {
            if let Some(request) = request(at) {
                writeln!(reader.stdin.as_ref().expect("it is piped"), "{request}")?;
                asked.push(reader);
            }
        }
        asked.into_iter().try_fold(Reading::default(), |all, reader| {
            let mut answers = BufReader::new(reader.stdout.as_mut().expect("it is piped")).lines();
            let (seconds, rows, sum): (f64, u64, u64) =
                serde_json::from_str(&answers.next().context("a reader has failed")??)?;
            let digest = (all.digest.0 + rows, all.digest.1 + sum);
            Ok(Reading { seconds: all.seconds.max(seconds), digest })
        })
    }
}

/// Each ends once its input is closed.
impl Drop for Readers {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|it| drop(it.wait()));
    }
}
