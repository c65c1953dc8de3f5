//! `testbed queries`: times the nightly statements beside the plain join, on lazyjoin or on Spark.

use std::fs;
use std::path::{self, Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lazyjoin_scenarios::Setup;
use lazyjoin_testbed::data::{Keys, Nightly, Table};
use lazyjoin_testbed::network::Network;
use lazyjoin_testbed::{Checker, Cluster, ClusterSpec, Spark, SparkSettings, SparkSpec, Usage};

use crate::options::{Size, SizeOptions};
use crate::query_tables;
use crate::test_data::cached;

const NIGHTLY: &str = include_str!("../../../../end-to-end/tests/binary/nightly.sql");
/// The plain join has every column that only one of its tables has.
const PLAIN_COLUMNS: &str = "parcel_id,scan_id,scanned_at,ingested_at,scan_date,depot_id,event_type,device_id,\
     payload,route_id,status,service_level,weight_kg,promised_at,updated_at,address";
const TIMEOUT: Duration = Duration::from_secs(900);

#[derive(clap::Args)]
pub struct QueryOptions {
    /// Of `plain`, `q1` to `q9` and `q7-unhashed` [default: all].
    only: Vec<String>,
    #[arg(long, required_unless_present = "peer")]
    binary: Option<PathBuf>,
    /// Run Spark with these options.
    #[arg(long)]
    peer: Option<SparkSettings>,
    #[arg(long, default_value = "spark/target/lazyjoin-spark.jar")]
    plugin_jar: PathBuf,
    #[arg(long, default_value = "zipf")]
    keys: Keys,
    /// How many times lazyjoin runs all statements in turn. The last results are checked.
    #[arg(long, default_value_t = 3)]
    runs: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    size: SizeOptions,
    /// Where generated data and DuckDB's answers are kept.
    #[arg(long)]
    data: PathBuf,
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    work: PathBuf,
}

struct Bench<'a> {
    options: &'a QueryOptions,
    size: Size,
    checker: Checker,
    dir: PathBuf,
    tables: Vec<Table>,
    /// Each with its name.
    statements: Vec<(String, String)>,
}

pub fn run(options: &QueryOptions) -> Result<()> {
    let (size, checker) =
        (options.size.of(Setup::default())?, Checker::install()?.working_in(&options.work));
    let (bytes, files) =
        (size.input_per_worker.0 * size.workers as u64, size.files_per_worker * size.workers);
    let QueryOptions { keys, seed, .. } = *options;
    let dir = path::absolute(&options.data)?
        .join(format!("queries-{keys:?}-{bytes}B-{files}files-seed{seed}"));
    fs::create_dir_all(&dir)?;
    let tables: Vec<Table> = cached(&dir, "tables", || {
        let source = dir.join("nightly");
        let tables = query_tables::extend(
            &Nightly { bytes, files, keys, seed }.generate(&source)?,
            &dir,
            &checker,
        )?;
        Ok(fs::remove_dir_all(source).map(|()| tables)?)
    })?;
    println!(
        "{} scans of {} MB, and {} parcels",
        tables[0].rows(),
        tables[0].bytes() / 1_000_000,
        tables[1].rows()
    );

    let mut statements = vec![(
        "plain".to_owned(),
        format!("SELECT {PLAIN_COLUMNS} FROM scans JOIN parcels USING (parcel_id)"),
    )];
    statements.extend(
        NIGHTLY
            .trim()
            .split_terminator(';')
            .zip(1..)
            .map(|(sql, at)| (format!("q{at}"), sql.trim().into())),
    );
    statements
        .push(("q7-unhashed".into(), statements[7].1.replace("sha256(p.address)", "p.address")));
    statements.retain(|it| options.only.is_empty() || options.only.contains(&it.0));
    let bench = Bench { options, size, checker, dir, tables, statements };
    options.binary.iter().try_for_each(|it| bench.run_lazyjoin(it))?;
    options.peer.into_iter().try_for_each(|it| bench.run_spark(it))
}

impl Bench<'_> {
    fn run_lazyjoin(&self, binary: &Path) -> Result<()> {
        let Size { workers, memory, threads, .. } = self.size;
        let cluster = Cluster::prepare(ClusterSpec {
            memory_bytes: memory.0,
            threads,
            links: Some(self.size.links()),
            work_dir: self.options.work.clone(),
            timeout: TIMEOUT,
            ..ClusterSpec::new(&path::absolute(binary)?, workers)
        })?;
        let cluster = cluster.launch()?;
        cluster.attach_tables(&Vec::from_iter(&self.tables), self.options.seed)?;
        let usage =
            || cluster.workers().map(|it| cluster.usage(it)).fold(Usage::default(), Usage::and);
        let run = |name: &str, words: &[&str], sql: Option<&(String, String)>| {
            let words = [words, &["--into", "result"]].concat();
            timed(name, usage, || Ok(cluster.run(&words)?.succeeded().map(drop)?))?;
            sql.into_iter().try_for_each(|it| self.check(it, &cluster.export("result")?))?;
            anyhow::Ok(cluster.run(&["drop", "result"])?.succeeded().map(drop)?)
        };
        for left in (0..self.options.runs).rev() {
            run(
                "join",
                &["join", "scans", "parcels", "--on", "parcel_id", "--select", PLAIN_COLUMNS],
                None,
            )?;
            for statement in &self.statements {
                run(&statement.0, &["sql", &statement.1], (left == 0).then_some(statement))?;
            }
        }
        Ok(cluster.ensure_none_ended()?)
    }

    fn run_spark(&self, settings: SparkSettings) -> Result<()> {
        let Size { workers, rate, input_per_worker, memory, .. } = self.size;
        let network = Network::new(workers + Spark::OTHER_HOSTS, self.size.links())?;
        // The tuned options turn broadcasts off, so an expert would ask for those of the small tables.
        let for_spark = |(_, sql): &(String, String)| {
            let hint =
                if sql.contains("depots d") { "SELECT /*+ BROADCAST(d, r) */" } else { "SELECT" };
            sql.replacen("SELECT", hint, 1)
                .replace("epoch(", "unix_timestamp(")
                .replace("sha256(p.address", "sha2(p.address, 256")
        };
        let spark = Spark::start(SparkSpec {
            settings,
            workers,
            first_host: 0,
            network: &network,
            rate,
            tables: self
                .tables
                .iter()
                .map(|it| (it.name.clone(), it.dir.display().to_string()))
                .collect(),
            statements: self.statements.iter().map(for_spark).collect(),
            into_s3: None,
            env: Vec::new(),
            heap_bytes: Spark::heap_bytes(input_per_worker.0),
            plugin_jar: &self.options.plugin_jar,
            plugin_memory_bytes: memory.0,
            work_dir: &self.options.work,
            log_dir: None,
        })?;
        for statement in &self.statements {
            let name = format!("{} {}", settings.name(), statement.0);
            timed(&name, || spark.usage().workers, || Ok(spark.run_next(TIMEOUT)?))?;
            self.check(statement, &spark.result_dir())?;
        }
        Ok(())
    }

    /// Fails unless the folder has DuckDB's rows, and then deletes it.
    fn check(&self, (name, sql): &(String, String), result: &Path) -> Result<()> {
        let views = self
            .tables
            .iter()
            .map(|it| format!("CREATE VIEW {0} AS FROM '{0}/*.parquet';", it.name));
        let views = String::from_iter(views);
        // The empty branch gives the rows the statement's own types, on which their hashes depend.
        let digest = |rows: &str| {
            let sum = format!(
                "{views} SELECT count(*), sum(hash(*COLUMNS(*))) FROM ((FROM ({sql}) LIMIT 0) UNION ALL FROM {rows})"
            );
            Ok(self.checker.run(&self.dir, &sum)?)
        };
        let expected = cached(&self.dir, name, || digest(&format!("({sql})")))?;
        let found = digest(&format!("'{}/*.parquet'", result.display()))?;
        ensure!(
            found == expected,
            "{name} is wrong: its digest is {found:?}, and not {expected:?}"
        );
        Ok(fs::remove_dir_all(result)?)
    }
}

fn timed(name: &str, usage: impl Fn() -> Usage, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let (before, began) = (usage(), Instant::now());
    work()?;
    println!(
        "{name}: {:.1} s, {:.0} CPU s",
        began.elapsed().as_secs_f64(),
        usage().since(before).cpu_seconds
    );
    Ok(())
}
