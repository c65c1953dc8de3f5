//! One join on one fresh cluster, which is run through a scenario, measured from outside, and checked against DuckDB.

use std::fs::{self, File};
use std::ops::Sub;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use lazyjoin_scenarios::{Fault, Plan, Scenario, Workers};
use lazyjoin_testbed::network::{Host, Links, Network};
use lazyjoin_testbed::shim::{DiskCalls, MeteredDisk};
use lazyjoin_testbed::store_proxy::{StoreCounts, StoreLimits};
use lazyjoin_testbed::{
    Checker, Cluster, ClusterSpec, Node, RoleUsage, SeaweedFs, Spark, SparkSettings, SparkSpec,
    Usage, Workdir,
};
use serde::Serialize;

use crate::injector::FaultInjector;
use crate::options::{Options, Size};
use crate::proxy::HostedProxy;
use crate::rivals::RunningRivals;
use crate::stored::stored_files;
use crate::test_data::TestData;
use crate::timeline::Timeline;

/// The name of the table that each join makes.
const RESULT: &str = "result";

/// Everything that determines one join. [`TimedJoin::run`] starts the cluster, and destroys it before returning.
pub struct TimedJoin<'a> {
    pub options: &'a Options,
    pub scenario: &'a Scenario,
    pub size: Size,
    pub test_data: &'a TestData,
    pub rivals_data: Option<&'a TestData>,
    pub checker: &'a Checker,
    /// The library that meters the workers' disks.
    pub shim: &'a Path,
    pub engine: &'a Engine,
    pub placement: &'a str,
    pub seed: u64,
    /// The time of the calm run, which the scenario's events are timed by. It is zero for the calm run itself.
    pub calm_seconds: f64,
    /// The name of this join's folder under `--keep-logs`.
    pub label: &'a str,
}

pub enum Engine {
    Lazyjoin {
        /// The path that the user gave.
        original: PathBuf,
        /// This copy is what runs, so that a rebuild cannot change the engine in the middle of a comparison.
        copy: PathBuf,
    },
    Spark(SparkSettings),
}

/// What was seen from outside the engine, between the start of the client and its exit.
pub struct Observed {
    pub plan: Plan,
    pub timeline: Timeline,
    pub measured: Measured,
}

/// The measurements that go into a run's record as they are.
#[derive(Clone, Debug, Serialize)]
pub struct Measured {
    pub seconds: f64,
    /// When the last Parquet file was written to a worker's store, by the file's own time. `None` if the result lies elsewhere.
    pub last_copy_seconds: Option<f64>,
    /// Peak memory is over each process's whole life, while CPU time and bytes are for the join alone.
    pub workers: Usage,
    pub coordinators: Usage,
    /// The bytes that crossed the busiest coordinator's link, in both directions together.
    pub coordinator_link_bytes: u64,
    /// Summed over the workers. Spark's calls are not counted, and are zero.
    pub disk_calls: DiskCalls,
    /// Reads and writes that reached the real device, from any process on this machine.
    pub disk_operations: Option<u64>,
    /// This machine's load over the last minute. If it is far above the number of cores, the time means little.
    pub load_average: Option<f64>,
    /// The size of the result's Parquet files, or `None` if the result was not checked.
    pub result_bytes: Option<u64>,
    /// The requests that a realistic store has had, those of the attach or the warm-up included.
    pub store: Option<StoreCounts>,
    /// The summary that `lazyjoin join --json` printed, or the name of Spark's options.
    pub engine: String,
}

impl TimedJoin<'_> {
    /// Fails unless the join commits, no node dies by itself, and the result is right.
    pub fn run(&self) -> Result<Observed> {
        match self.engine {
            Engine::Lazyjoin { copy, .. } => self.run_lazyjoin(copy),
            Engine::Spark(settings) => self.run_spark(*settings),
        }
    }

    fn run_lazyjoin(&self, binary: &Path) -> Result<Observed> {
        let (setup, data) = (self.scenario.setup, &self.test_data.data);
        let cluster = Cluster::prepare(self.spec(binary))?;
        let disks = cluster.workers().map(|node| MeteredDisk::install(&cluster.data_dir(node)));
        let disks = disks.collect::<Result<Vec<_>, _>>()?;
        let cluster = cluster.launch()?;
        let network = cluster.network().expect("scenarios run on shaped links");
        let mut proxy = self.start_proxy(network, cluster.client_host())?;
        let s3 = setup.in_s3.then(|| self.attach_from_s3(&cluster, network)).transpose()?;
        let holders = match s3 {
            Some(_) => Vec::new(),
            None => {
                let first = self.test_data.night_before.as_ref().unwrap_or(data);
                cluster.attach_across(first, &self.failure_domains(), setup.copies, self.seed)?
            }
        };

        let mut args = vec!["--how", &self.options.how, "--placement", self.placement];
        args.extend(setup.copies_across_machines.then_some("--copies-across=machines"));
        args.extend(setup.partitioned_by_day.then_some("--partition-by=day"));
        args.extend(setup.refreshed.then_some("--refresh"));
        args.extend(self.options.join_arg.iter().map(String::as_str));
        let into = if setup.in_s3 { SeaweedFs::url(RESULT) } else { RESULT.into() };
        let join = || {
            let outcome = cluster.spawn_join(data, &into, &args)?.wait()?;
            Ok(outcome.succeeded()?.last_line().into())
        };
        if setup.refreshed {
            ensure!(
                setup.month && !setup.in_s3,
                "`refreshed` needs the month on the workers' disks"
            );
            join()?;
            cluster.attach_changes(data, self.seed)?;
        }

        let plan = self.plan(&holders);
        let coordinators = cluster.coordinators().map(|node| cluster.host(node)).collect();
        let injector =
            FaultInjector::new(self, network, coordinators, Some(&cluster), &disks, &plan)?;
        let usage = || RoleUsage {
            workers: usage(&cluster, cluster.workers()),
            coordinators: usage(&cluster, cluster.coordinators()),
        };
        let rivals = setup.rivals.zip(self.rivals_data).map(|(rivals, data)| {
            RunningRivals::start(rivals, data, &self.options.how, &cluster, s3.as_ref())
        });
        let rivals = rivals.transpose()?;
        let observed = self.observe(&injector, cluster.dir(), usage, join);
        cluster.ensure_none_ended()?;
        let mut observed = observed?;
        if let Some((rivals, s3)) = rivals.zip(s3.as_ref()) {
            rivals.finish(self.checker, &cluster, s3)?;
        }
        observed.measured.store = proxy.as_mut().map(HostedProxy::counts).transpose()?;
        if self.test_data.expected.is_some() {
            injector.lift_faults()?;
            let download = cluster.dir().join(RESULT);
            let result = match &s3 {
                Some(s3) => s3.download(RESULT, &download).map(|()| download)?,
                None => cluster.export(RESULT)?,
            };
            cluster.workers().chain(cluster.coordinators()).for_each(|node| cluster.kill(node));
            observed.measured.result_bytes = self.check(&result)?;
        }
        Ok(observed)
    }

    /// Runs Spark in place of lazyjoin, with the same data, links, victims and checker.
    fn run_spark(&self, settings: SparkSettings) -> Result<Observed> {
        let Scenario { events, setup, .. } = self.scenario;
        let only_slows_links = events.iter().all(|event| matches!(event.fault, Fault::Slow { .. }));
        let is_plain = setup.racks.is_none()
            && setup.disk_speed(self.size.rate.bytes_per_second()).is_none()
            && !setup.refreshed;
        ensure!(only_slows_links && is_plain, "Spark runs only scenarios that just slow links");
        let (workers, data) = (self.size.workers, &self.test_data.data);
        let s3_host = workers + Spark::OTHER_HOSTS;
        let (network, dir) =
            (Network::new(s3_host + 1, self.links())?, Workdir::new_in(&self.options.work)?);
        let mut proxy = self.start_proxy(&network, s3_host)?;
        let s3 = setup.in_s3.then(|| self.start_s3(&network, s3_host, dir.path())).transpose()?;
        let url = |table: &str| SeaweedFs::url(table).replace("s3:", "s3a:");
        let location = |table: &lazyjoin_testbed::data::Table| match s3 {
            Some(_) => url(&table.name),
            None => table.dir.display().to_string(),
        };
        let mut spark = Spark::start(SparkSpec {
            settings,
            workers,
            first_host: 0,
            network: &network,
            rate: self.size.rate,
            tables: data.tables().map(|table| (table.name.clone(), location(table))).into(),
            statements: vec![format!(
                "SELECT * FROM {} {} JOIN {} USING ({})",
                data.left.name, self.options.how, data.right.name, data.key
            )],
            into_s3: setup.in_s3.then(|| url(RESULT)),
            env: self.s3_env(s3_host),
            heap_bytes: Spark::heap_bytes(self.size.input_per_worker.0),
            plugin_jar: &self.options.plugin_jar,
            plugin_memory_bytes: self.size.memory.0,
            work_dir: &self.options.work,
            log_dir: self.log_dir(),
        })?;
        let plan = self.plan(&[]);
        let coordinators = spark.coordinator_hosts().to_vec();
        let injector = FaultInjector::new(self, &network, coordinators, None, &[], &plan)?;

        let join = || Ok(spark.run_next(self.timeout()).map(|()| settings.name())?);
        let mut observed = self.observe(&injector, spark.dir(), || spark.usage(), join)?;
        spark.stop();
        observed.measured.store = proxy.as_mut().map(HostedProxy::counts).transpose()?;
        if let Some(s3) = &s3 {
            s3.download(RESULT, &spark.result_dir())?;
        }
        observed.measured.result_bytes = self.check(&spark.result_dir())?;
        Ok(observed)
    }

    /// Starts an S3 server on the client's host, whose link is not limited, and attaches both tables from it.
    fn attach_from_s3<'a>(&self, cluster: &Cluster, network: &'a Network) -> Result<SeaweedFs<'a>> {
        let s3 = self.start_s3(network, cluster.client_host(), cluster.dir())?;
        for table in self.test_data.data.tables() {
            cluster.run(&["attach", &table.name, &SeaweedFs::url(&table.name)])?.succeeded()?;
        }
        Ok(s3)
    }

    /// Starts an S3 server that has both tables.
    fn start_s3<'a>(&self, network: &'a Network, host: Host, dir: &Path) -> Result<SeaweedFs<'a>> {
        let s3 = SeaweedFs::start(network, host, &dir.join("s3"))?;
        self.test_data.data.tables().iter().try_for_each(|it| s3.upload(&it.dir, &it.name))?;
        Ok(s3)
    }

    fn start_proxy(&self, network: &Network, host: Host) -> Result<Option<HostedProxy>> {
        let limits = StoreLimits::for_workers(self.size.workers, self.seed);
        let start = || HostedProxy::start(network, host, limits);
        self.scenario.setup.realistic_store.then(start).transpose()
    }

    fn s3_env(&self, host: Host) -> Vec<(String, String)> {
        SeaweedFs::env(match self.scenario.setup.realistic_store {
            true => HostedProxy::address(host),
            false => SeaweedFs::address(host),
        })
    }

    /// Each worker's rack, or its own number if the network is flat.
    fn failure_domains(&self) -> Vec<usize> {
        let (racks, workers) = (self.scenario.setup.racks, self.size.workers);
        (0..workers).map(|worker| racks.map_or(worker, |it| it.rack_of(worker, workers))).collect()
    }

    /// `holders` lists the workers that hold each input file.
    fn plan(&self, holders: &[Vec<usize>]) -> Plan {
        let workers = Workers { count: self.size.workers, holders, exempt: None };
        Plan::draw(self.scenario, workers, self.calm_seconds, self.seed)
    }

    fn spec(&self, binary: &Path) -> ClusterSpec {
        let replaces =
            self.scenario.events.iter().any(|it| matches!(it.fault, Fault::Replace { .. }));
        let mut spec = ClusterSpec {
            spare_workers: if replaces { self.size.workers } else { 0 },
            stable_workers: self.scenario.setup.stable_workers.unwrap_or(usize::MAX),
            env: vec![("LD_PRELOAD".into(), self.shim.display().to_string())],
            memory_bytes: self.size.memory.0,
            threads: self.size.threads,
            worker_args: self.options.worker_arg.clone(),
            links: Some(self.links()),
            work_dir: self.options.work.clone(),
            log_dir: self.log_dir(),
            timeout: self.timeout(),
            ..ClusterSpec::new(binary, self.size.workers)
        };
        if self.scenario.setup.racks.is_some() {
            spec.racks = self.failure_domains().iter().map(|rack| format!("rack-{rack}")).collect();
        }
        if self.scenario.setup.in_s3 {
            // The client's host is numbered after those of all the nodes.
            spec.env.extend(self.s3_env(spec.workers + spec.spare_workers + spec.coordinators));
        }
        spec
    }

    fn links(&self) -> Links {
        let mut links = self.size.links();
        if self.options.unshaped {
            links.offload_bytes = Links::OFFLOAD_BYTES_MAX;
        }
        links
    }

    fn log_dir(&self) -> Option<PathBuf> {
        self.options.keep_logs.as_ref().map(|dir| dir.join(self.label))
    }

    /// When to give up on the join. The default allows for a control that runs at a tenth of the speed on a busy machine.
    fn timeout(&self) -> Duration {
        let bytes = self.test_data.data.bytes() + self.test_data.reference.bytes;
        let limit_seconds =
            bytes as f64 / (self.size.rate.bytes_per_second() * self.size.workers as f64);
        Duration::from_secs_f64(
            self.options.timeout_seconds.unwrap_or((40.0 * limit_seconds).max(600.0)),
        )
    }

    /// Returns the Parquet bytes of a result that is right, or `None` if results are not to be checked.
    fn check(&self, result: &Path) -> Result<Option<u64>> {
        let Some(expected) = &self.test_data.expected else { return Ok(None) };
        self.checker.check(result, expected)?;
        parquet_bytes(result).map(Some)
    }

    /// Times `join` while the faults are injected. `join` returns the engine's summary, and `disk` is a folder on the nodes' disk.
    fn observe(
        &self,
        injector: &FaultInjector,
        disk: &Path,
        usage: impl Fn() -> RoleUsage,
        join: impl FnOnce() -> Result<String>,
    ) -> Result<Observed> {
        let FaultInjector { network, plan, .. } = *injector;
        // Otherwise the engine's first syncs would wait for the input to be written back.
        rustix::fs::syncfs(File::open(disk)?)?;
        let used_before = usage();
        let (links, operations) = (network.counters()?, disk_operations(disk));
        let disk_calls = injector.disk_calls()?;

        injector.advance_to(0.0)?;
        let first = injector.sample(0.0)?;
        let (began, began_at) = (Instant::now(), SystemTime::now());
        let (engine, elapsed, samples) = thread::scope(|scope| {
            let ((stop_injecting, injecting), (stop_sampling, sampling)) =
                (mpsc::channel(), mpsc::channel());
            let injection = scope.spawn(move || injector.inject_faults(began, &injecting));
            let sampler = scope.spawn(move || injector.sample_links(first, began, &sampling));
            let (engine, elapsed) = (join()?, began.elapsed());
            drop((stop_injecting, stop_sampling));
            injection.join().expect("injecting does not panic")?;
            anyhow::Ok((engine, elapsed, sampler.join().expect("sampling does not panic")?))
        })?;

        let links_after = network.counters()?;
        let used = usage();
        let link_bytes = |&host: &usize| {
            let (before, after) = (links[host], links_after[host]);
            after.inbound + after.outbound - before.inbound - before.outbound
        };
        let stored = injector.cluster.map(stored_files).unwrap_or_default();
        let copies = stored.iter().filter(|(path, _)| is_parquet(path));
        let written =
            copies.filter_map(|(_, it)| it.modified().ok()?.duration_since(began_at).ok());
        let measured = Measured {
            seconds: elapsed.as_secs_f64(),
            // A repair may add a copy after the commit.
            last_copy_seconds: written.filter(|&it| it <= elapsed).max().map(|it| it.as_secs_f64()),
            workers: used.workers.since(used_before.workers),
            coordinators: used.coordinators.since(used_before.coordinators),
            coordinator_link_bytes: injector.coordinators.iter().map(link_bytes).max().unwrap_or(0),
            disk_calls: injector.disk_calls()?.combine(disk_calls, u64::sub),
            disk_operations: disk_operations(disk)
                .zip(operations)
                .map(|(after, before)| after - before),
            load_average: load_average(),
            result_bytes: None,
            store: None,
            engine,
        };
        Ok(Observed {
            plan: plan.clone(),
            timeline: Timeline::new(samples, self.size.rate),
            measured,
        })
    }
}

fn usage(cluster: &Cluster, nodes: impl Iterator<Item = Node>) -> Usage {
    nodes.map(|node| cluster.usage(node)).fold(Usage::default(), Usage::and)
}

fn load_average() -> Option<f64> {
    fs::read_to_string("/proc/loadavg").ok()?.split(' ').next()?.parse().ok()
}

/// The reads and writes that the block device under `dir` has completed, or `None` if there is no such device.
fn disk_operations(dir: &Path) -> Option<u64> {
    let device = fs::metadata(dir).ok()?.dev();
    let path =
        format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
    let figures: Vec<u64> =
        fs::read_to_string(path).ok()?.split_whitespace().flat_map(str::parse).collect();
    let (reads, writes) = (figures.first()?, figures.get(4)?);
    Some(reads + writes)
}

pub fn parquet_bytes(path: &Path) -> Result<u64> {
    if path.is_dir() {
        return fs::read_dir(path)?.map(|entry| parquet_bytes(&entry?.path())).sum();
    }
    Ok(if is_parquet(path) { path.metadata()?.len() } else { 0 })
}

fn is_parquet(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "parquet")
}
