//! Follows the coordinators' logs, to learn which mechanisms a join reached and whom to strike.
//!
//! No other module knows the logs' wording. Nothing read here is used to judge the engine.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;

use anyhow::Result;
use lazyjoin_testbed::{Cluster, Node};

use super::storm::Target;
use crate::history::{Entry, Mechanism, Span};

/// Makes the leader log every claim, every accepted segment and every choked link.
pub const LOG_FILTER: &str = "info,lazyjoin_leader::join=trace,lazyjoin_placement::links=debug";
/// Rows with a null key are claimed split by split too, but come to far less.
const HOT_CLAIM_BYTES_MIN: u64 = 100_000;

#[derive(Default)]
pub struct Lookout {
    /// Each with the part of a line that has been written so far.
    logs: Vec<(Node, BufReader<File>, String)>,
    /// By address.
    nodes: HashMap<String, Node>,
    /// By the cluster's own number.
    workers: HashMap<u64, Node>,
    joins: HashMap<u64, Join>,
    /// The latest node in each part that is hunted, and when it was seen.
    pub sightings: HashMap<Target, (Node, u64)>,
    pub is_founding: bool,
}

#[derive(Default)]
struct Join {
    start_ms: u64,
    home: Range<u64>,
    is_broadcast: bool,
    reached: Vec<Mechanism>,
}

impl Lookout {
    pub fn follow(cluster: &Cluster) -> Result<Self> {
        let open = |node| {
            let file = File::open(cluster.log_dir().join(format!("{node}.log")))?;
            Ok((node, BufReader::new(file), String::new()))
        };
        Ok(Self {
            logs: cluster.coordinators().map(open).collect::<Result<_>>()?,
            nodes: cluster
                .workers()
                .map(|node| (cluster.address(node).to_string(), node))
                .collect(),
            ..Self::default()
        })
    }

    /// Returns what the joins that have ended since the last call reached.
    /// Times are the caller's, since a node's clock may have jumped.
    pub fn catch_up(&mut self, now_ms: u64) -> Result<Vec<Entry>> {
        let mut lines = Vec::new();
        for (writer, log, line) in &mut self.logs {
            while log.read_line(line)? > 0 && line.ends_with('\n') {
                lines.push((*writer, std::mem::take(line)));
            }
        }
        Ok(lines
            .iter()
            .filter_map(|(writer, line)| self.read(*writer, line, now_ms))
            .flatten()
            .collect())
    }

    fn read(&mut self, writer: Node, line: &str, now_ms: u64) -> Option<Vec<Entry>> {
        let named_job = || u64::from_str_radix(word_after(line, " job=")?, 16).ok();
        if line.contains("a worker has started") {
            let node = *self.nodes.get(word_after(line, "address=")?)?;
            self.workers.insert(number_after(line, "worker=w")?, node);
        } else if line.contains("founding an era") {
            self.is_founding = true;
        } else if line.contains("a link is choked") {
            self.joins.values_mut().for_each(|join| join.reached.push(Mechanism::Choke));
        } else if line.contains("a file is lent") {
            let job =
                u64::from_str_radix(word_after(line, "copy=")?.split_once('/')?.0, 16).ok()?;
            self.joins.get_mut(&job)?.reached.push(Mechanism::Loan);
            self.sightings.insert(Target::LendingLeader, (writer, now_ms));
            for (target, label) in [(Target::Lender, "WorkerId("), (Target::Borrower, "borrower=w")]
            {
                let worker = *self.workers.get(&number_after(line, label)?)?;
                self.sightings.insert(target, (worker, now_ms));
            }
        } else if line.contains("a join starts") {
            let join = self.joins.entry(named_job()?);
            let join = join.or_insert(Join { start_ms: now_ms, ..Join::default() });
            join.home = range_after(line, "home=")?;
            join.is_broadcast = number_after(line, "popular=")? == 0;
            join.reached
                .extend((number_after(line, "segments=")? > 0).then_some(Mechanism::Resumed));
        } else if line.contains("a job has ended") {
            let Join { start_ms, mut reached, .. } = self.joins.remove(&named_job()?)?;
            reached.sort();
            reached.dedup();
            let span = Span { start_ms, end_ms: now_ms };
            return Some(reached.into_iter().map(|what| Entry::Reached { span, what }).collect());
        } else {
            let join = self.joins.get_mut(&number_after(line, "job: JobId(")?)?;
            let cover = &line[line.find("cover:")?..];
            let partitions = range_after(cover, " p")?;
            let at_home = join.home.contains(&partitions.start);
            let is_cut = partitions.end == partitions.start + 1
                && range_after(cover, " l")?.start + range_after(cover, " r")?.start > 0;
            if line.contains("Accept(") && at_home {
                let what = if join.is_broadcast { Mechanism::Broadcast } else { Mechanism::Homes };
                join.reached.push(what);
            } else if line.contains("Claim(")
                && is_cut
                && !at_home
                && number_after(cover, "bytes: ")? >= HOT_CLAIM_BYTES_MIN
            {
                join.reached.push(Mechanism::HotKeyCut);
                let receiver = self.workers.get(&number_after(line, "WorkerId(")?)?;
                self.sightings.insert(Target::HotReceiver, (*receiver, now_ms));
            }
        }
        None
    }
}

fn word_after<'a>(line: &'a str, label: &str) -> Option<&'a str> {
    line.split_once(label)?.1.split([' ', ',', ')', '\n']).next()
}

fn number_after(line: &str, label: &str) -> Option<u64> {
    word_after(line, label)?.parse().ok()
}

fn range_after(line: &str, label: &str) -> Option<Range<u64>> {
    let (start, end) = word_after(line, label)?.split_once("..")?;
    Some(start.parse().ok()?..end.parse().ok()?)
}
