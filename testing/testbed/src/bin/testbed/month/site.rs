//! One cluster of a month, with what its operator does there and what each step costs.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::time::Instant;

use anyhow::Result;
use lazyjoin_testbed::network::{Direction, Network, Rate};
use lazyjoin_testbed::{Checker, Cluster, Expected, Node, SeaweedFs};
use serde_json::Value;

use super::report::Cost;
use super::statement::Input;
use super::{MonthOptions, RESULT, Variant};
use crate::stored::stored_files;

/// A slow link has this share of the others' rate.
const SLOW_RATE: f64 = 0.1;

/// A cluster, and the store beside it if the tables are in one.
pub struct Site<'a> {
    options: &'a MonthOptions,
    cluster: &'a Cluster,
    network: &'a Network,
    s3: Option<SeaweedFs<'a>>,
    /// How many workers run. The cluster's spare ones follow them.
    workers: usize,
}

impl<'a> Site<'a> {
    pub fn new(options: &'a MonthOptions, cluster: &'a Cluster) -> Result<Self> {
        let network = cluster.network().expect("its links are shaped");
        let start = || SeaweedFs::start(network, cluster.client_host(), &cluster.dir().join("s3"));
        let s3 = (options.variant == Variant::Delta).then(start).transpose()?;
        Ok(Self { options, cluster, network, s3, workers: cluster.spec().workers })
    }

    /// The new worker has the old one's address and input files, and nothing that the engine stored.
    /// Returns once the lost copies have been made again, which a day leaves time for.
    pub fn replace_worker(&self, worker: usize) -> Result<()> {
        let (cluster, node) = (self.cluster, Node::Worker(worker));
        let address = cluster.address(node).to_string();
        cluster.wipe(node)?;
        // Until the leader has missed it, the old worker would pass for the new one, and its copies would count.
        self.wait_for_none("status", "workers", |it| {
            it["address"] == address && it["state"] == "up"
        })?;
        cluster.start_node(node)?;
        cluster.wait_until_up()?;
        self.wait_for_none("tables", "tables", |it| it["name"] == RESULT && it["files_short"] != 0)
    }

    /// Waits until no entry of this list in the command's JSON is unwanted.
    fn wait_for_none(
        &self,
        command: &str,
        list: &str,
        is_unwanted: impl Fn(&Value) -> bool,
    ) -> Result<()> {
        Ok(self.cluster.wait_until(&format!("the {list} to settle"), || {
            let reply = self.cluster.run(&[command, "--json"])?.json().unwrap_or_default();
            Ok(reply[list].as_array().filter(|it| !it.iter().any(&is_unwanted)).map(drop))
        })?)
    }

    /// The new worker gets its share of the files that arrive from now on.
    pub fn add_worker(&mut self) -> Result<()> {
        self.cluster.start_node(Node::Worker(self.workers))?;
        self.workers += 1;
        Ok(self.cluster.wait_until_up()?)
    }

    /// Does the upstream system's part of a night, which is in no figure.
    pub fn place(&self, input: &Input, night: u32) -> Result<()> {
        let (tables, seed) = (input.tables(), self.options.seed + u64::from(night));
        match &self.s3 {
            Some(s3) => tables.iter().try_for_each(|it| s3.commit(&it.dir, &it.name))?,
            None => self.cluster.place_changes(&tables, self.workers, seed)?,
        }
        Ok(())
    }

    /// The links have no limit once `work` has ended.
    pub fn at_rates<T>(
        &self,
        rate: Rate,
        slow: &[usize],
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let workers = Vec::from_iter(0..self.workers);
        self.network.shape(&workers, Direction::Both, Some(rate))?;
        self.network.shape(slow, Direction::Both, Some(rate.times(SLOW_RATE)))?;
        // Otherwise the engine's first syncs would wait for the input to be written back.
        rustix::fs::syncfs(File::open(self.cluster.dir())?)?;
        let outcome = work()?;
        self.network.shape(&workers, Direction::Both, None)?;
        Ok(outcome)
    }

    /// Attaches the tables one after another. Delta tables need no attach, since the statement reads their logs.
    pub fn attach(&self, input: &Input) -> Result<Cost> {
        let tables = if self.s3.is_none() { input.tables() } else { Vec::new() };
        Ok(self.measure(|| Ok(self.cluster.attach_again(&tables)?))?.0)
    }

    /// Runs the statement. Also returns what its summary says of the refresh.
    pub fn write(&self, input: &Input, into: &str, flags: &[&str]) -> Result<(Cost, String)> {
        let url = |table: &str| self.s3.as_ref().map(|_| SeaweedFs::url(table));
        let (start, into) = (input.arguments(url), url(into).unwrap_or(into.into()));
        let mut args = Vec::from_iter(start.iter().map(String::as_str));
        args.extend(["--into", &into, "--json"].iter().chain(flags));
        args.extend(self.options.join_arg.iter().map(String::as_str));

        let (cost, outcome) = self.measure(|| Ok(self.cluster.run(&args)?))?;
        let summary = outcome.succeeded()?.json().unwrap_or_default();
        let kind = match summary["refresh"].as_str().unwrap_or_default() {
            "full" => format!("full: {}", summary["refresh_reason"].as_str().unwrap_or_default()),
            other => other.into(),
        };
        Ok((cost, kind))
    }

    fn measure<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(Cost, T)> {
        let used = || {
            let link_bytes: u64 =
                self.network.counters()?[..self.workers].iter().map(|it| it.inbound).sum();
            let cpu: f64 = self.cluster.nodes().map(|it| self.cluster.usage(it).cpu_seconds).sum();
            anyhow::Ok((link_bytes as f64, cpu))
        };
        let (before, began) = (used()?, Instant::now());
        let (outcome, seconds, after) = (work(), began.elapsed().as_secs_f64(), used()?);
        self.cluster.ensure_none_ended()?;
        Ok((Cost([seconds, (after.0 - before.0) / 1e6, after.1 - before.1]), outcome?))
    }

    pub fn check(&self, table: &str, expected: &Expected, checker: &Checker) -> Result<()> {
        let result = match &self.s3 {
            Some(s3) => s3.mirror(table, self.cluster.dir())?,
            None => self.cluster.export(table)?,
        };
        checker.check(&result, expected)?;
        Ok(if self.s3.is_none() { fs::remove_dir_all(result) } else { Ok(()) }?)
    }

    /// A table in the store stays, since it takes no room on the workers.
    pub fn drop_table(&self, table: &str) -> Result<()> {
        if self.s3.is_none() {
            self.cluster.run(&["drop", table])?.succeeded()?;
        }
        Ok(())
    }

    /// What one copy of these tables takes, with vectors and hidden files. They must be all the results.
    pub fn stored_bytes(&self, tables: &[&str]) -> Result<u64> {
        if let Some(s3) = &self.s3 {
            return tables.iter().map(|it| Ok(s3.live_bytes(it)?)).sum();
        }
        // The workers may be deleting the last version, whose files are mostly links to the same.
        let sizes = stored_files(self.cluster).into_iter().map(|(_, it)| (it.ino(), it.len()));
        Ok(HashMap::<u64, u64>::from_iter(sizes).values().sum::<u64>() / 2)
    }
}
