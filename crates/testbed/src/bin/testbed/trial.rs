//! One join on one fresh cluster: runs it through the night, measures it from outside, and checks the result.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use lazyjoin_testbed::network::Links;
use lazyjoin_testbed::{Checker, Cluster, ClusterSpec, Node, SparkSettings, Usage};

use crate::night::Night;
use crate::options::{Options, Size};
use crate::plan::Plan;
use crate::stage::Stage;
use crate::stock::Stock;
use crate::timeline::Timeline;

pub struct Trial<'a> {
    pub options: &'a Options,
    pub night: &'a Night,
    pub size: Size,
    pub stock: &'a Stock,
    pub checker: &'a Checker,
    pub engine: &'a Engine,
    pub placement: &'a str,
    pub seed: u64,
    pub calm_seconds: f64,
    /// Names the folder of its logs.
    pub label: &'a str,
}

pub enum Engine {
    Lazyjoin {
        original: PathBuf,
        /// What is run, so that a rebuild cannot change the engine midway.
        copy: PathBuf,
    },
    Spark(SparkSettings),
}

/// What was seen from outside, between the submit and the client's exit.
pub struct Observed {
    pub seconds: f64,
    pub plan: Plan,
    pub timeline: Timeline,
    /// Peaks are of whole lives, and totals of the join alone.
    pub workers: Usage,
    pub coordinators: Usage,
    /// Both ways, on the busiest coordinator's link.
    pub coordinator_link_bytes: u64,
    /// Reads and writes on the whole device, by anyone.
    pub disk_operations: Option<u64>,
    /// The whole machine's, over the last minute. Times taken far above the number of cores mean little.
    pub load_average: Option<f64>,
    pub result_bytes: Option<u64>,
    /// The last line that `join --json` printed.
    pub engine: String,
}

impl Trial<'_> {
    /// Fails unless the join commits, no node dies by itself, and the result is right.
    pub fn run(&self) -> Result<Observed> {
        match self.engine {
            Engine::Lazyjoin { copy, .. } => self.run_lazyjoin(copy),
            Engine::Spark(settings) => self.run_spark(*settings),
        }
    }

    fn run_lazyjoin(&self, binary: &Path) -> Result<Observed> {
        let cluster = Cluster::start(self.spec(binary))?;
        let holders = cluster.attach(&self.stock.data, self.night.setup.copies, self.seed)?;
        let plan =
            Plan::draw(self.night, self.size.workers, &holders, self.calm_seconds, self.seed);
        let network = cluster.network().expect("nights run on shaped links");
        let coordinators = cluster.coordinators().map(|node| cluster.host(node)).collect();
        let stage = Stage::set(network, coordinators, Some(&cluster), &plan, self.options)?;
        // Otherwise the engine's first syncs would wait for the input to be written back.
        rustix::fs::syncfs(File::open(cluster.dir())?)?;

        let mut args = vec!["--how", &self.options.how, "--placement", self.placement];
        args.extend(self.options.join_arg.iter().map(String::as_str));
        let join = || {
            let outcome = cluster.spawn_join(&self.stock.data, "result", &args)?.wait()?;
            Ok(outcome.succeeded()?.last_line().into())
        };
        let usage =
            || [usage(&cluster, cluster.workers()), usage(&cluster, cluster.coordinators())];
        let observed = self.observe(&stage, cluster.dir(), usage, join);
        cluster.ensure_none_ended()?;
        let mut observed = observed?;
        if self.stock.expected.is_some() {
            stage.clear()?;
            let result = cluster.export("result")?;
            cluster.workers().chain(cluster.coordinators()).for_each(|node| cluster.kill(node));
            observed.result_bytes = self.check(&result)?;
        }
        Ok(observed)
    }

    fn spec(&self, binary: &Path) -> ClusterSpec {
        ClusterSpec {
            memory_bytes: self.size.memory.0,
            threads: self.size.threads,
            worker_args: self.options.worker_arg.clone(),
            links: Some(self.links()),
            work_dir: self.options.work.clone(),
            log_dir: self.log_dir(),
            timeout: self.timeout(),
            ..ClusterSpec::new(binary, self.size.workers)
        }
    }

    pub fn links(&self) -> Links {
        let mut links = self.size.links();
        if self.options.unshaped {
            links.offload_bytes = Links::OFFLOAD_BYTES_MAX;
        }
        links
    }

    pub fn log_dir(&self) -> Option<PathBuf> {
        self.options.keep_logs.as_ref().map(|dir| dir.join(self.label))
    }

    pub fn timeout(&self) -> Duration {
        let bytes = self.stock.data.bytes() + self.stock.reference.bytes;
        let limit_seconds =
            bytes as f64 / (self.size.rate.bytes_per_second() * self.size.workers as f64);
        Duration::from_secs_f64(
            self.options.timeout_seconds.unwrap_or((40.0 * limit_seconds).max(600.0)),
        )
    }

    /// Returns the Parquet bytes of a result that is right, or `None` if results are not to be checked.
    pub fn check(&self, result: &Path) -> Result<Option<u64>> {
        let Some(expected) = &self.stock.expected else { return Ok(None) };
        self.checker.check(result, expected)?;
        let mut bytes = 0;
        for entry in fs::read_dir(result)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "parquet") {
                bytes += path.metadata()?.len();
            }
        }
        Ok(Some(bytes))
    }

    /// Times `join`, which returns the engine's last words. `usage` gives the workers' and the coordinators'.
    pub fn observe(
        &self,
        stage: &Stage,
        disk: &Path,
        usage: impl Fn() -> [Usage; 2],
        join: impl FnOnce() -> Result<String>,
    ) -> Result<Observed> {
        let Stage { network, plan, .. } = *stage;
        let [workers, coordinators] = usage();
        let (links, operations) = (network.counters()?, disk_operations(disk));

        stage.advance_to(0.0)?;
        let first = stage.sample(0.0)?;
        let began = Instant::now();
        let (engine, elapsed, samples) = thread::scope(|scope| {
            let ((stop_dealing, dealing), (stop_watching, watching)) =
                (mpsc::channel(), mpsc::channel());
            let dealer = scope.spawn(move || stage.deal(began, &dealing));
            let watcher = scope.spawn(move || stage.watch(first, began, &watching));
            let (engine, elapsed) = (join()?, began.elapsed());
            drop((stop_dealing, stop_watching));
            dealer.join().expect("the dealer does not panic")?;
            anyhow::Ok((engine, elapsed, watcher.join().expect("the watcher does not panic")?))
        })?;

        let links_after = network.counters()?;
        let [workers_after, coordinators_after] = usage();
        let link_bytes = |&host: &usize| {
            let (before, after) = (links[host], links_after[host]);
            after.inbound + after.outbound - before.inbound - before.outbound
        };
        Ok(Observed {
            seconds: elapsed.as_secs_f64(),
            plan: plan.clone(),
            timeline: Timeline::new(samples, self.size.rate),
            workers: workers_after.since(workers),
            coordinators: coordinators_after.since(coordinators),
            coordinator_link_bytes: stage.coordinators.iter().map(link_bytes).max().unwrap_or(0),
            disk_operations: disk_operations(disk)
                .zip(operations)
                .map(|(after, before)| after - before),
            load_average: load_average(),
            result_bytes: None,
            engine,
        })
    }
}

fn usage(cluster: &Cluster, nodes: impl Iterator<Item = Node>) -> Usage {
    nodes.map(|node| cluster.usage(node)).fold(Usage::default(), Usage::and)
}

fn load_average() -> Option<f64> {
    fs::read_to_string("/proc/loadavg").ok()?.split(' ').next()?.parse().ok()
}

fn disk_operations(dir: &Path) -> Option<u64> {
    let device = fs::metadata(dir).ok()?.dev();
    let path =
        format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
    let figures: Vec<u64> =
        fs::read_to_string(path).ok()?.split_whitespace().flat_map(str::parse).collect();
    let (reads, writes) = (figures.first()?, figures.get(4)?);
    Some(reads + writes)
}
