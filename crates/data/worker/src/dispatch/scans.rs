//! The scans of one job in its current pass. A split is served from when its scan ends until the
//! leader says to forget it, the pass changes, or its runs turn out to be damaged.

use std::collections::BTreeMap;

use lazyjoin_model::{JobId, Span, SplitId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{JobEvent, Scan, Scanned};
use tokio::task::Id;

use super::context::Context;
use super::job::JobInfo;
use super::spawner::{Done, JobDone, Spawned};
use super::split_limit;
use crate::compute::{KeptKeys, ScanOutcome, ScanWork, Steps};
use crate::runs::{Served, SplitRuns};
use crate::waits::InputWatch;

pub struct Scans {
    /// The partitions whose rows are kept.
    pub pass: Span,
    /// Those that wait for the popular keys, in order, and whether each is a suspect.
    held: Vec<(Scan, bool)>,
    running: BTreeMap<SplitId, RunningScan>,
    finished: Served,
}

struct RunningScan {
    spawned: Spawned,
    steps: Steps,
    watch: InputWatch,
}

impl Scans {
    pub fn new(job: JobId, pass: Span, context: &Context) -> Scans {
        Scans {
            pass,
            held: Vec::new(),
            running: BTreeMap::new(),
            finished: Served::new(context.node.runs.clone(), job),
        }
    }

    /// A repeated order starts nothing. If the scan has finished, its report is sent again.
    pub fn start(&mut self, scan: Scan, is_suspect: bool, info: &JobInfo, context: &mut Context) {
        let (job, split, pass) = (info.descriptor.job, scan.split, self.pass);
        match (&info.resolved, self.finished.report(split)) {
            _ if self.running.contains_key(&split) => {}
            (Err(fault), _) => {
                context.report(job, JobEvent::ScanFailed { split, pass, fault: fault.clone() })
            }
            (_, Some(report)) => context.report(job, JobEvent::Scanned(report)),
            _ if !info.descriptor.popular_parts.is_empty() => self.held.push((scan, is_suspect)),
            (Ok(resolved), None) => {
                let (steps, watch) = (Steps::default(), InputWatch::default());
                let work = ScanWork {
                    keys: keys_of(&scan, info, context),
                    scan,
                    resolved: resolved.clone(),
                    descriptor: info.descriptor.clone(),
                    is_suspect,
                    is_urgent: info.descriptor.overtakes || context.pulling.awaits_last_scans(job),
                    pass,
                    counters: info.counters.clone(),
                    delete_cache: info.delete_cache.clone(),
                    steps: steps.clone(),
                    watch: watch.clone(),
                };
                let label = move |outcome| Done::Job(job, JobDone::Scan(split, outcome));
                let spawned = context.spawner.spawn(work.queue(&context.node), label);
                self.running.insert(split, RunningScan { spawned, steps, watch });
            }
        }
    }

    pub fn start_held(&mut self, info: &JobInfo, context: &mut Context) {
        for (scan, is_suspect) in std::mem::take(&mut self.held) {
            self.start(scan, is_suspect, info, context);
        }
    }

    pub fn finish(
        &mut self,
        spawned: Id,
        split: SplitId,
        outcome: ScanOutcome,
        info: &JobInfo,
        context: &mut Context,
    ) {
        if self.running.get(&split).is_none_or(|running| running.spawned.id() != spawned) {
            return;
        }
        self.running.remove(&split);
        let (job, pass) = (info.descriptor.job, self.pass);
        let scanned = self.finished.count() + 1;
        let fits = split_limit::check(&context.node.budget, info.descriptor.extent, scanned);
        match fits.and(outcome).and_then(|done| Ok((done, info.resolved.clone()?))) {
            Ok(((report, runs), resolved)) => {
                let (scan, keys_only) = (context.next_serial(), report.keys_only);
                let runs = SplitRuns { scan, resolved, pass, keys_only, runs: runs.into() };
                self.finished.add(&report, runs);
                context.report(job, JobEvent::Scanned(report));
            }
            Err(fault) => {
                tracing::warn!(%job, %split, %fault, "a scan failed");
                context.report(job, JobEvent::ScanFailed { split, pass, fault });
            }
        }
    }

    pub fn forget(&mut self, split: SplitId) {
        self.held.retain(|(scan, _)| scan.split != split);
        self.running.remove(&split);
        self.finished.remove(split);
    }

    /// Forgets the finished scans beyond so many.
    pub fn truncate(&mut self, count_max: u64) {
        self.finished.truncate(count_max);
    }

    /// The next leader is told only of finished scans, and hands out the others afresh.
    pub fn cancel_running(&mut self) {
        self.held.clear();
        self.running.clear();
    }

    /// Stops serving the split, unless it has been scanned again since. Returns what to tell the leader.
    pub fn drop_damaged(&mut self, split: SplitId, scan: u64, fault: Fault) -> Option<JobEvent> {
        self.finished.scan(split).filter(|&served| served == scan)?;
        tracing::warn!(%split, %fault, "dropping damaged runs");
        self.finished.remove(split);
        Some(JobEvent::ScanFailed { split, pass: self.pass, fault })
    }

    pub fn running(&self) -> impl Iterator<Item = (SplitId, &Steps)> {
        self.running.iter().map(|(&split, running)| (split, &running.steps))
    }

    /// The scans whose input has not answered since the last call.
    pub fn take_silent(&self) -> impl Iterator<Item = SplitId> {
        self.running.iter().filter(|(_, it)| it.watch.take_silence()).map(|(&split, _)| split)
    }

    pub fn finished(&self) -> impl Iterator<Item = Scanned> {
        self.finished.reports()
    }
}

fn keys_of(scan: &Scan, info: &JobInfo, context: &Context) -> Option<KeptKeys> {
    match &info.descriptor.sieve {
        Some(sieve) if sieve.plan.side == scan.split.side => {
            info.sieve.clone().map(|it| KeptKeys::Sieve(it, context.me))
        }
        _ => info.sets.clone().filter(|sets| sets.apply_to(scan)).map(KeptKeys::Sets),
    }
}
