//! `testbed month`: refreshes one table night after night on one cluster, and compares the nights' cost with a full join's.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use lazyjoin_scenarios::Setup;
use lazyjoin_testbed::data::{Dataset, Month, ParcelFiles};
use lazyjoin_testbed::network::{Direction, Network, Rate};
use lazyjoin_testbed::{Checker, Cluster, ClusterSpec, Query, SeaweedFs, Workdir};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::month_report::{Cost, Night, Report};
use crate::options::{Size, SizeOptions};

const RESULT: &str = "result";
/// A slow link has this share of the others' rate.
const SLOW_RATE: f64 = 0.1;

#[derive(clap::Args)]
pub struct MonthOptions {
    #[arg(default_value = "disks")]
    variant: Variant,
    /// The ordinary nights that follow the first join. After 30 comes one on which the most popular parcel changes.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=30))]
    nights: u32,
    /// Check only every so many nights against DuckDB, and the last.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    check_every: u32,
    /// Make no full join, no check and no fresh result. The figures are then only for tuning.
    #[arg(long)]
    only_nights: bool,
    #[arg(long, default_value = "inner", value_parser = ["inner", "left", "right", "full", "semi", "anti"])]
    how: String,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// [default: the `lazyjoin` beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// The engine that makes the full join with which the nights are compared [default: the same].
    #[arg(long)]
    full_binary: Option<PathBuf>,
    /// The rate of the links on the nights after the first.
    #[arg(long)]
    nightly_rate: Option<Rate>,
    /// On those nights, this share of the links has a tenth of the rate, both ways. Each night draws them anew.
    #[arg(long, default_value_t = 0.0)]
    slow_share: f64,
    /// Leave the cluster idle for so many seconds before each night, so that it forgets the links' last rates.
    #[arg(long, default_value_t = 0)]
    pause_seconds: u64,
    /// One more argument for `lazyjoin join`. Repeat as needed.
    #[arg(long, allow_hyphen_values = true)]
    join_arg: Vec<String>,
    /// Where the data and the nodes' disks go.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    work: PathBuf,
    /// Keep every node's and client's output here.
    #[arg(long)]
    keep_logs: Option<PathBuf>,
    #[command(flatten)]
    size: SizeOptions,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Variant {
    /// All tables are on the workers' disks.
    Disks,
    /// The same, with the parcels dumped anew each night.
    Dumped,
    /// All three are Delta tables in S3.
    Delta,
}

/// A cluster, and the store beside it if the tables are in one.
struct Site<'a> {
    options: &'a MonthOptions,
    cluster: &'a Cluster,
    network: &'a Network,
    s3: Option<SeaweedFs<'a>>,
}

/// Fails if a join does, or if a result is wrong.
pub fn run(options: &MonthOptions) -> Result<()> {
    let (size, dir) = (options.size.of(Setup::default())?, Workdir::new_in(&options.work)?);
    let checker = Checker::install_with_delta()?.working_in(&options.work);
    let mut folder = options.month(size).in_folder(&dir.path().join("data"))?;
    let own = std::env::current_exe()?.with_file_name("lazyjoin");
    let binary = options.binary.as_ref().unwrap_or(&own);
    let mut report = if options.only_nights {
        Report::new(Cost([f64::NAN; 3]))
    } else {
        let cluster =
            options.start(options.full_binary.as_ref().unwrap_or(binary), size, "full")?;
        let (site, data) = (Site::new(options, &cluster)?, folder.go_to(0)?);
        site.offer(&data, 0)?;
        Report::new(site.join(&data, RESULT, &[], size.rate, &[])?.0)
    };

    let cluster = options.start(binary, size, "nights")?;
    let (site, mut random) = (Site::new(options, &cluster)?, StdRng::seed_from_u64(options.seed));
    let last =
        if options.nights + 1 == Month::HOT_NIGHT { Month::HOT_NIGHT } else { options.nights };
    for night in 0..=last {
        let data = folder.go_to(night)?;
        site.offer(&data, night)?;
        thread::sleep(Duration::from_secs(options.pause_seconds * u64::from(night > 0)));
        let (rate, share) = match night {
            0 => (size.rate, 0.0),
            _ => (options.nightly_rate.unwrap_or(size.rate), options.slow_share.min(1.0)),
        };
        let slow = (share * size.workers as f64).ceil() as usize;
        let slow = rand::seq::index::sample(&mut random, size.workers, slow).into_vec();
        let (cost, refresh) = site.join(&data, RESULT, &["--refresh"], rate, &slow)?;
        let is_checked =
            !options.only_nights && (night % options.check_every == 0 || night == last);
        if is_checked {
            site.check(&data, &checker).with_context(|| format!("after night {night}"))?;
        }
        let stored_bytes = site.stored_bytes(&[RESULT])?;
        report.add(Night { number: night, cost, refresh, stored_bytes, is_checked });
        if night == options.nights && !options.only_nights {
            site.join(&data, "fresh", &["--refresh"], size.rate.times(100.0), &[])?;
            report
                .compare_size(stored_bytes, site.stored_bytes(&[RESULT, "fresh"])? - stored_bytes);
            if site.s3.is_none() {
                cluster.run(&["drop", "fresh"])?.succeeded()?;
            }
        }
    }
    print!("\n{report}");
    Ok(())
}

impl MonthOptions {
    fn month(&self, size: Size) -> Month {
        let is_dumped = self.variant == Variant::Dumped;
        Month {
            bytes: ByteSize(size.input_per_worker.0 * size.workers as u64),
            files: size.files_per_worker * size.workers / 8 * 7,
            parcel_files: if is_dumped { ParcelFiles::Dumped } else { ParcelFiles::Rewritten },
            seed: self.seed,
        }
    }

    fn start(&self, binary: &Path, size: Size, label: &str) -> Result<Cluster> {
        let mut spec = ClusterSpec {
            memory_bytes: size.memory.0,
            threads: size.threads,
            links: Some(size.links()),
            work_dir: self.work.clone(),
            log_dir: self.keep_logs.as_ref().map(|dir| dir.join(label)),
            ..ClusterSpec::new(binary, size.workers)
        };
        // The client's host is numbered after those of all the nodes.
        spec.env = SeaweedFs::env(SeaweedFs::address(spec.workers + spec.coordinators));
        Ok(Cluster::start(spec)?)
    }
}

impl<'a> Site<'a> {
    fn new(options: &'a MonthOptions, cluster: &'a Cluster) -> Result<Self> {
        let network = cluster.network().expect("its links are shaped");
        let start = || SeaweedFs::start(network, cluster.client_host(), &cluster.dir().join("s3"));
        let s3 = (options.variant == Variant::Delta).then(start).transpose()?;
        Ok(Self { options, cluster, network, s3 })
    }

    /// Makes these the input tables. An attach is in no join's time, but the reading of a Delta log is.
    fn offer(&self, data: &Dataset, night: u32) -> Result<()> {
        match &self.s3 {
            Some(s3) => data.tables().iter().try_for_each(|it| s3.commit(&it.dir, &it.name))?,
            None => self.cluster.attach_changes(data, self.options.seed + u64::from(night))?,
        }
        Ok(())
    }

    /// Also returns what the summary says of the refresh. The links have no limit once it has ended.
    fn join(
        &self,
        data: &Dataset,
        into: &str,
        flags: &[&str],
        rate: Rate,
        slow: &[usize],
    ) -> Result<(Cost, String)> {
        let name = |table: &str| self.s3.as_ref().map_or(table.into(), |_| SeaweedFs::url(table));
        let [left, right, into] = [&data.left.name, &data.right.name, into].map(name);
        let mut args = vec!["join", &left, &right, "--on", &data.key, "--into", &into, "--json"];
        args.extend(["--how", &self.options.how].iter().chain(flags));
        args.extend(self.options.join_arg.iter().map(String::as_str));

        let workers = Vec::from_iter(0..self.cluster.spec().workers);
        self.network.shape(&workers, Direction::Both, Some(rate))?;
        self.network.shape(slow, Direction::Both, Some(rate.times(SLOW_RATE)))?;
        // Otherwise the engine's first syncs would wait for the input to be written back.
        rustix::fs::syncfs(File::open(self.cluster.dir())?)?;
        let used = || {
            let links = self.network.counters()?;
            let link_bytes: u64 = workers.iter().map(|&it| links[it].inbound).sum();
            let cpu: f64 = self.cluster.nodes().map(|it| self.cluster.usage(it).cpu_seconds).sum();
            anyhow::Ok((link_bytes as f64, cpu))
        };
        let (before, outcome, after) = (used()?, self.cluster.run(&args)?, used()?);
        self.cluster.ensure_none_ended()?;
        self.network.shape(&workers, Direction::Both, None)?;

        let outcome = outcome.succeeded()?;
        let summary = outcome.json().unwrap_or_default();
        let refresh = match summary["refresh"].as_str().unwrap_or_default() {
            "full" => format!("full: {}", summary["refresh_reason"].as_str().unwrap_or_default()),
            other => other.into(),
        };
        let seconds = outcome.elapsed.as_secs_f64();
        Ok((Cost([seconds, (after.0 - before.0) / 1e6, after.1 - before.1]), refresh))
    }

    fn check(&self, data: &Dataset, checker: &Checker) -> Result<()> {
        let mut query = Query::of(data, &self.options.how);
        query.has_partition_columns = true;
        thread::scope(|scope| {
            let expecting = scope.spawn(|| checker.expect(&query));
            let result = match &self.s3 {
                Some(s3) => s3.mirror(RESULT, self.cluster.dir())?,
                None => self.cluster.export(RESULT)?,
            };
            checker.check(&result, &expecting.join().expect("it does not panic")?)?;
            Ok(if self.s3.is_none() { fs::remove_dir_all(result) } else { Ok(()) }?)
        })
    }

    /// What one copy of these tables takes, with vectors and hidden files. They must be all the results.
    fn stored_bytes(&self, tables: &[&str]) -> Result<u64> {
        if let Some(s3) = &self.s3 {
            return tables.iter().map(|it| Ok(s3.live_bytes(it)?)).sum();
        }
        let stores = self.cluster.workers().map(|it| self.cluster.data_dir(it).join("store"));
        let (mut folders, mut sizes) = (Vec::from_iter(stores), HashMap::new());
        while let Some(folder) = folders.pop() {
            // The workers may be deleting the last version, whose files are mostly links to the same.
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                match entry.metadata() {
                    Ok(found) if found.is_dir() => folders.push(entry.path()),
                    found => sizes.extend(found.map(|it| (it.ino(), it.len()))),
                }
            }
        }
        Ok(sizes.values().sum::<u64>() / 2)
    }
}
