//! `testbed month`: refreshes one table night after night on one cluster, and compares the nights' cost with a full join's.

mod report;
mod site;
mod statement;

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use lazyjoin_scenarios::Setup;
use lazyjoin_testbed::data::{History, Month, MonthFolder, ParcelFiles, Untidy};
use lazyjoin_testbed::network::Rate;
use lazyjoin_testbed::{Checker, Cluster, ClusterSpec, SeaweedFs, Workdir};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::report::{Cost, Night, Report};
use self::site::Site;
use self::statement::{Input, Statement};
use crate::options::{Size, SizeOptions};

const RESULT: &str = "result";
const FRESH: &str = "fresh";

#[derive(clap::Args)]
pub struct MonthOptions {
    #[arg(default_value = "disks")]
    variant: Variant,
    /// The ordinary nights that follow the first join. After 30 comes one on which the most popular parcel changes.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=30))]
    nights: u32,
    /// What is refreshed [default: `lookup` if a depot changes, and otherwise `join`].
    #[arg(long)]
    statement: Option<Statement>,
    /// Also rebuild the result with --replace each night, on a second cluster of the same engine, and compare the CPU time.
    #[arg(long)]
    beside_replace: bool,
    /// Give a worker room for only one in so many of a night's changed keys. At 64 TB that is 28. It needs an engine that has `coordinator --changed-keys-max`.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    changed_keys_over_room: Option<u64>,
    /// Check only every so many nights against DuckDB, and the last.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    check_every: u32,
    /// Make no full join, no check and no fresh result. The figures are then only for tuning.
    #[arg(long)]
    only_nights: bool,
    /// The kind of the join, if that is the statement.
    #[arg(long, default_value = "inner", conflicts_with = "statement", value_parser = ["inner", "left", "right", "full", "semi", "anti"])]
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
    /// One more argument for `lazyjoin join` or `lazyjoin sql`. Repeat as needed.
    #[arg(long, allow_hyphen_values = true)]
    join_arg: Vec<String>,
    /// Where the data and the nodes' disks go.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    work: PathBuf,
    /// Keep every node's and client's output here.
    #[arg(long)]
    keep_logs: Option<PathBuf>,
    #[command(flatten)]
    history: History,
    #[command(flatten)]
    size: SizeOptions,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Variant {
    /// All tables are on the workers' disks.
    Disks,
    /// The same, with the parcels dumped anew each night.
    Dumped,
    /// All are Delta tables in S3.
    Delta,
}

/// Fails if a join does, or if a result is wrong.
pub fn run(options: &MonthOptions) -> Result<()> {
    let (size, dir) = (options.size.of(Setup::default())?, Workdir::new_in(&options.work)?);
    let checker = match options.variant {
        Variant::Delta => Checker::install_with_delta()?,
        Variant::Disks | Variant::Dumped => Checker::install()?,
    };
    let checker = checker.working_in(&options.work);
    let mut folder = options.month(size).in_folder(&dir.path().join("data"), &options.history)?;
    let own = std::env::current_exe()?.with_file_name("lazyjoin");
    let binary = options.binary.as_ref().unwrap_or(&own);
    let mut report = Report::new(match options.only_nights {
        true => Cost([f64::NAN; 3]),
        false => {
            let binary = options.full_binary.as_ref().unwrap_or(binary);
            let cluster = start(options.spec(binary, size, "full"))?;
            full_join(
                &Site::new(options, &cluster)?,
                &options.input(&mut folder, 0)?,
                size,
                &checker,
            )?
        }
    });

    let room = options.changed_keys_over_room.map(|times| folder.changed_parcels() as u64 / times);
    let cluster = start(ClusterSpec {
        spare_workers: options
            .history
            .nights_with(Untidy::AddedWorker, options.nights.into())
            .count(),
        coordinator_args: Vec::from_iter(room.map(|keys| format!("--changed-keys-max={keys}"))),
        ..options.spec(binary, size, "nights")
    })?;
    let rebuilding = options.beside_replace.then(|| start(options.spec(binary, size, "replace")));
    let rebuilding = rebuilding.transpose()?;
    let mut month = MonthRun {
        options,
        size,
        checker,
        site: Site::new(options, &cluster)?,
        rebuilder: rebuilding.as_ref().map(|cluster| Site::new(options, cluster)).transpose()?,
        random: StdRng::seed_from_u64(options.seed),
    };
    for number in 0..=options.last_night() {
        let input = options.input(&mut folder, number)?;
        let night = month.night(number, &input).with_context(|| format!("on night {number}"))?;
        if number == options.nights && !options.only_nights {
            report.compare_size(night.stored_bytes, month.fresh_bytes(&input, night.stored_bytes)?);
        }
        report.add(night);
    }
    print!("\n{report}");
    Ok(())
}

/// The cost that the nights are compared with. It leaves out the attach.
fn full_join(site: &Site, input: &Input, size: Size, checker: &Checker) -> Result<Cost> {
    site.place(input, 0)?;
    site.attach(input)?;
    let (cost, _) = site.at_rates(size.rate, &[], || site.write(input, RESULT, &[]))?;
    site.check(RESULT, &input.expected(checker)?, checker).context("after the full join")?;
    Ok(cost)
}

/// What lasts from night to night.
struct MonthRun<'a> {
    options: &'a MonthOptions,
    size: Size,
    checker: Checker,
    site: Site<'a>,
    /// The second cluster of `--beside-replace`.
    rebuilder: Option<Site<'a>>,
    random: StdRng,
}

impl MonthRun<'_> {
    fn night(&mut self, number: u32, input: &Input) -> Result<Night> {
        let MonthRun { options, size, checker, site, rebuilder, random } = self;
        let untidy = options.history.untidy_on(number.into());
        match untidy {
            Some(Untidy::ReplacedWorker) => {
                site.replace_worker(random.random_range(0..size.workers))?
            }
            Some(Untidy::AddedWorker) => site.add_worker()?,
            _ => {}
        }
        // A new link to a file changes its time of change, so both clusters get theirs before either attaches.
        let sites = || [&*site].into_iter().chain(rebuilder.as_ref());
        sites().try_for_each(|it| it.place(input, number))?;
        thread::sleep(Duration::from_secs(options.pause_seconds * u64::from(number > 0)));

        let (rate, share) = match number {
            0 => (size.rate, 0.0),
            _ => (options.nightly_rate.unwrap_or(size.rate), options.slow_share.min(1.0)),
        };
        let slow = (share * size.workers as f64).ceil() as usize;
        let slow = rand::seq::index::sample(random, size.workers, slow).into_vec();
        let attach_and_write = |site: &Site, flag| {
            site.at_rates(rate, &slow, || {
                Ok((site.attach(input)?, site.write(input, RESULT, &[flag])?))
            })
        };
        let (attach, (refresh, kind)) = attach_and_write(site, "--refresh")?;
        let replace = rebuilder.as_ref().map(|it| attach_and_write(it, "--replace")).transpose()?;

        let is_due = number.is_multiple_of(options.check_every) || number == options.last_night();
        let is_checked = is_due && !options.only_nights;
        if is_checked {
            let expected = input.expected(checker)?;
            sites().try_for_each(|it| it.check(RESULT, &expected, checker))?;
        }
        let (replace, stored_bytes) =
            (replace.map(|(_, (cost, _))| cost), site.stored_bytes(&[RESULT])?);
        Ok(Night { number, untidy, attach, refresh, replace, kind, stored_bytes, is_checked })
    }

    /// The size of a result that is refreshed for the first time. The month's result has `stored_bytes`.
    fn fresh_bytes(&self, input: &Input, stored_bytes: u64) -> Result<u64> {
        let (site, checker) = (&self.site, &self.checker);
        site.at_rates(self.size.rate.times(100.0), &[], || {
            site.write(input, FRESH, &["--refresh"])
        })?;
        site.check(FRESH, &input.expected(checker)?, checker).context("in the fresh result")?;
        let bytes = site.stored_bytes(&[RESULT, FRESH])? - stored_bytes;
        site.drop_table(FRESH).map(|()| bytes)
    }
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

    fn last_night(&self) -> u32 {
        if self.nights + 1 == Month::HOT_NIGHT { Month::HOT_NIGHT } else { self.nights }
    }

    /// Brings the folder to this night.
    fn input(&self, folder: &mut MonthFolder, night: u32) -> Result<Input<'_>> {
        let changes_depot = self.history.untidy.contains(&Untidy::Depot);
        let usual = if changes_depot { Statement::Lookup } else { Statement::Join };
        let statement = self.statement.unwrap_or(usual);
        let depots = (statement == Statement::Lookup).then(|| folder.depots(night)).transpose()?;
        Ok(Input { statement, how: &self.how, data: folder.go_to(night)?, depots })
    }

    fn spec(&self, binary: &Path, size: Size, label: &str) -> ClusterSpec {
        ClusterSpec {
            memory_bytes: size.memory.0,
            threads: size.threads,
            links: Some(size.links()),
            work_dir: self.work.clone(),
            log_dir: self.keep_logs.as_ref().map(|dir| dir.join(label)),
            ..ClusterSpec::new(binary, size.workers)
        }
    }
}

/// Starts a cluster whose processes look for S3 on the client's host, which is numbered after those of all the nodes.
fn start(spec: ClusterSpec) -> Result<Cluster> {
    let client_host = spec.workers + spec.spare_workers + spec.coordinators;
    Ok(Cluster::start(ClusterSpec {
        env: SeaweedFs::env(SeaweedFs::address(client_host)),
        ..spec
    })?)
}
