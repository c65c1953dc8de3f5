//! One join on one fresh cluster: runs it through the night, measures it from outside, and checks the result.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use lazyjoin_testbed::network::Links;
use lazyjoin_testbed::{Checker, Cluster, ClusterSpec, Node, Usage};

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
    pub binary: &'a Path,
    pub placement: &'a str,
    pub seed: u64,
    pub calm_seconds: f64,
    /// Names the folder of its logs.
    pub label: &'a str,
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
        let cluster = Cluster::start(self.spec())?;
        let holders = cluster.attach(&self.stock.data, self.night.setup.copies, self.seed)?;
        let plan =
            Plan::draw(self.night, self.size.workers, &holders, self.calm_seconds, self.seed);
        let stage = Stage::set(&cluster, &plan, self.options)?;
        // Otherwise the engine's first syncs would wait for the input to be written back.
        rustix::fs::syncfs(File::open(cluster.dir())?)?;

        let mut observed = self.observe(&stage)?;
        cluster.ensure_none_ended()?;
        if let Some(expected) = &self.stock.expected {
            stage.clear()?;
            let result = cluster.export("result")?;
            cluster.workers().chain(cluster.coordinators()).for_each(|node| cluster.kill(node));
            self.checker.check(&result, expected)?;
            let sizes = fs::read_dir(&result)?.map(|entry| Ok(entry?.metadata()?.len()));
            observed.result_bytes = Some(sizes.sum::<Result<u64>>()?);
        }
        Ok(observed)
    }

    fn spec(&self) -> ClusterSpec {
        let bytes = self.stock.data.bytes() + self.stock.reference.bytes;
        let limit_seconds =
            bytes as f64 / (self.size.rate.bytes_per_second() * self.size.workers as f64);
        let mut links = self.size.links();
        if self.options.unshaped {
            links.offload_bytes = Links::OFFLOAD_BYTES_MAX;
        }
        ClusterSpec {
            memory_bytes: self.size.memory.0,
            threads: self.size.threads,
            worker_args: self.options.worker_arg.clone(),
            links: Some(links),
            work_dir: self.options.work.clone(),
            log_dir: self.options.keep_logs.as_ref().map(|dir| dir.join(self.label)),
            timeout: Duration::from_secs_f64(
                self.options.timeout_seconds.unwrap_or((40.0 * limit_seconds).max(600.0)),
            ),
            ..ClusterSpec::new(self.binary, self.size.workers)
        }
    }

    fn observe(&self, stage: &Stage) -> Result<Observed> {
        let Stage { cluster, network, plan, .. } = *stage;
        let mut args = vec!["--how", &self.options.how, "--placement", self.placement];
        args.extend(self.options.join_arg.iter().map(String::as_str));
        let (workers, coordinators) =
            (usage(cluster, cluster.workers()), usage(cluster, cluster.coordinators()));
        let (links, operations) = (network.counters()?, disk_operations(cluster.dir()));

        stage.advance_to(0.0)?;
        let first = stage.sample(0.0)?;
        let began = Instant::now();
        let client = cluster.spawn_join(&self.stock.data, "result", &args)?;
        let (outcome, samples) = thread::scope(|scope| {
            let ((stop_dealing, dealing), (stop_watching, watching)) =
                (mpsc::channel(), mpsc::channel());
            let dealer = scope.spawn(move || stage.deal(began, &dealing));
            let watcher = scope.spawn(move || stage.watch(first, began, &watching));
            let outcome = client.wait();
            drop((stop_dealing, stop_watching));
            dealer.join().expect("the dealer does not panic")?;
            anyhow::Ok((outcome, watcher.join().expect("the watcher does not panic")?))
        })?;
        cluster.ensure_none_ended()?;
        let outcome = outcome?.succeeded()?;

        let links_after = network.counters()?;
        let link_bytes = |node| {
            let (before, after) = (links[cluster.host(node)], links_after[cluster.host(node)]);
            after.inbound + after.outbound - before.inbound - before.outbound
        };
        Ok(Observed {
            seconds: outcome.elapsed.as_secs_f64(),
            plan: plan.clone(),
            timeline: Timeline::new(samples, self.size.rate),
            workers: usage(cluster, cluster.workers()).since(workers),
            coordinators: usage(cluster, cluster.coordinators()).since(coordinators),
            coordinator_link_bytes: cluster.coordinators().map(link_bytes).max().unwrap_or(0),
            disk_operations: disk_operations(cluster.dir())
                .zip(operations)
                .map(|(after, before)| after - before),
            load_average: load_average(),
            result_bytes: None,
            engine: outcome.last_line().into(),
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
