//! The life of one cluster: rounds of clients under a storm, each followed by an operator's inspection.
//!
//! A round starts with every node up and every table whole. One result stays for some rounds, to meet later faults.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use lazyjoin_testbed::Node;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::clients::{Clients, Outlook, Script};
use super::scale::Scale;
use super::stage::{Stage, Twist};
use super::storm::{self, Act, Kind, Strike, Target};
use crate::check::answers::{self, JobState};
use crate::history::{Damage, Entry, Fault, Goal, Request, Wait};
use crate::rig::at_once;

/// The default `--patience`, since the documents give no other bound on a recovery.
pub const WAIT_MAX: Duration = Duration::from_secs(120);
/// A worker's own small files, such as its identity, fit in this. No table's rows do.
const IDLE_DISK_BYTES_MAX: u64 = 16 << 10;

/// The cluster did not recover, so further rounds would only repeat that. The history says how.
#[derive(Debug, thiserror::Error)]
#[error("the cluster did not recover")]
pub struct Stuck;

impl Stage<'_> {
    pub fn open(&self, seed: u64) -> Result<()> {
        if self.is_varied {
            self.found_under_a_fault(seed)?;
        } else {
            self.cluster.run(&["init"])?.succeeded()?;
        }
        self.wait_for_status(Goal::Up)?;
        self.stock_up(true)
    }

    pub fn round(&self, first: Kind, kept: &mut Option<String>, random: &mut StdRng) -> Result<()> {
        let roster = self.roster().clone();
        let mut storm = storm::plan(first, &roster, &mut StdRng::from_rng(random));
        storm.extend((self.scale == Scale::Crowd).then(|| storm::crawl(&roster, random)));
        let plan: Vec<_> =
            storm.iter().map(|strike| (strike.act, &strike.victims, strike.hold)).collect();
        self.record(Entry::Note { at_ms: self.now_ms(), text: format!("STORM {plan:?}") });
        let outlook = match first.1 {
            Target::TwoWorkers if first.0 != Act::Drain => Outlook::Wrecking,
            target if target.is_fatal() => Outlook::Fatal,
            _ => Outlook::Survivable,
        };
        let only_hot = first.1 == Target::HotReceiver;
        let clients = Clients { stage: self, outlook, only_hot, submitted: Vec::new().into() };
        let scripts =
            (0..self.scale.clients()).map(|_| clients.script(random)).collect::<Result<_>>()?;
        self.weather(&storm, &clients, scripts, random.random())?;

        let submitted = clients.submitted.lock().expect("no panic").clone();
        let did = |damage| storm.iter().any(|strike| strike.damage_to_workers() == damage);
        let spoiled = outlook == Outlook::Wrecking || did(Damage::Silent);
        self.wait_for_jobs(submitted.iter().map(|make| make.job.clone()).collect())?;
        self.read_logs()?;
        self.wait_for_status(if spoiled { Goal::Up } else { Goal::Repaired })?;

        let mut tables: BTreeSet<String> = submitted.into_iter().map(|make| make.table).collect();
        if self.is_varied && storm.iter().all(|it| it.damage_to_workers() == Damage::None) {
            self.wait_for_manifests(&tables)?;
        }
        tables.extend(kept.clone());
        let read_all = || at_once(&tables, |table| clients.export(table, Twist::CountCopies));
        if spoiled {
            read_all()?
        } else {
            self.with_one_machine_down(random, read_all)?
        }

        let present = answers::tables(&self.call(Request::Tables)?).unwrap_or_default();
        tables.retain(|table| present.contains_key(table));
        let keep_longer = random.random_bool(0.7);
        *kept = kept.take().filter(|_| keep_longer).or(tables.last().cloned()).filter(|_| !spoiled);
        tables.retain(|table| Some(table) != kept.as_ref());
        self.drop_all(tables)?;
        self.flips().clear();
        if spoiled || did(Damage::Machine) {
            self.wait_for_status(Goal::Up)?;
            self.stock_up(spoiled)?;
        }
        self.wait_for_status(Goal::Repaired)
    }

    /// Asks once more about every job and table, drops all, and waits for the disks to empty.
    pub fn close(&self) -> Result<()> {
        let job = |entry| {
            if let Entry::Call(call) = entry { Some(call.make()?.job.clone()) } else { None }
        };
        self.wait_for_jobs(self.history().into_iter().filter_map(job).collect())?;
        let tables = answers::tables(&self.call(Request::Tables)?).unwrap_or_default();
        self.drop_all(tables.into_keys())?;
        self.wait(Goal::Collected, || {
            Ok(self.nodes().into_iter().filter(storm::is_worker).find_map(|worker| {
                let mut files = self.disk(worker).files();
                files.sort_by_key(|(_, about)| std::cmp::Reverse(about.len()));
                let bytes: u64 = files.iter().map(|(_, about)| about.len()).sum();
                let largest: Vec<_> = files.iter().take(3).map(|(path, _)| path).collect();
                (bytes > IDLE_DISK_BYTES_MAX).then(|| {
                    format!(
                        "{worker} has {bytes} bytes in {} files, such as {largest:?}",
                        files.len()
                    )
                })
            }))
        })
    }

    /// Records what the operating system and the logs say of each node, over all its lives.
    pub fn examine_nodes(&self) {
        let (cluster, at_ms) = (&self.cluster, self.now_ms());
        self.examine_summaries();
        for node in cluster.workers().chain(cluster.coordinators()) {
            self.notice_crash(node);
            let log = cluster.log(node);
            let panic: Vec<_> =
                log.lines().skip_while(|line| !line.contains("panicked at")).take(3).collect();
            if !panic.is_empty() {
                self.record(Entry::Crash { node: node.to_string(), at_ms, log: panic.join("\n") });
            }
            if storm::is_worker(&node) {
                let (peak_bytes, flag_bytes) =
                    (cluster.usage(node).peak_memory_bytes, cluster.spec().memory_bytes);
                self.record(Entry::Memory {
                    node: node.to_string(),
                    at_ms,
                    peak_bytes,
                    flag_bytes,
                });
            }
        }
    }

    /// Runs the scripts, a watching operator and the storm together. Everything is healed when it returns.
    fn weather(
        &self,
        storm: &[Strike],
        clients: &Clients,
        scripts: Vec<Script>,
        seed: u64,
    ) -> Result<()> {
        for strike in storm.iter().filter(|strike| strike.act == Act::OldDisk) {
            strike.victims.iter().try_for_each(|&node| self.back_up(node))?;
        }
        let done = AtomicBool::new(false);
        let ready = AtomicBool::new(storm.iter().all(|strike| strike.delay.is_some()));
        let wait_for = |flag: &AtomicBool| {
            while !flag.load(Ordering::SeqCst) {
                thread::sleep(Duration::from_millis(10));
            }
        };
        let strike = |strike: &Strike| {
            let hold = || {
                ready.store(true, Ordering::SeqCst);
                strike.hold.map_or_else(|| wait_for(&done), thread::sleep);
            };
            if strike.target.is_hunted() {
                return self.hunt(strike, &done, hold);
            }
            thread::sleep(strike.delay.unwrap_or_default());
            let outcome = self.inflict(strike, hold);
            ready.store(true, Ordering::SeqCst);
            outcome
        };
        let watch = || {
            let mut random = StdRng::seed_from_u64(seed);
            while !done.load(Ordering::SeqCst) {
                clients.look(&mut random)?;
                thread::sleep(Duration::from_millis(200));
            }
            Ok(())
        };
        let stream = || {
            let mut random = StdRng::seed_from_u64(seed);
            while self.is_varied && self.scale == Scale::Small && !done.load(Ordering::SeqCst) {
                clients.stream(&mut random)?;
            }
            Ok(())
        };
        let act = || {
            wait_for(&ready);
            let outcome = at_once(scripts, |script| script());
            done.store(true, Ordering::SeqCst);
            outcome
        };
        let parts: [Script; 5] = [
            Box::new(|| at_once(storm, strike)),
            Box::new(|| self.observe(&done)),
            Box::new(watch),
            Box::new(stream),
            Box::new(act),
        ];
        at_once(parts, |part| part())
    }

    fn with_one_machine_down(
        &self,
        random: &mut StdRng,
        read: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let worker = *self.roster().workers.choose(random).expect("some");
        let start_ms = self.now_ms();
        self.kill(Node::Worker(worker));
        read()?;
        self.cluster.start_node(Node::Worker(worker))?;
        self.record(Entry::Fault(Fault {
            span: self.since(start_ms),
            kind: "OneMachineDown".into(),
            detail: format!("[Worker({worker})]"),
            workers: vec![worker],
            coordinators: Vec::new(),
            damage: Damage::None,
            flipped: Vec::new(),
            fatal: None,
        }));
        Ok(())
    }

    /// Attaches the inputs anew, and loads the others too if asked.
    fn stock_up(&self, load: bool) -> Result<()> {
        at_once(self.pairs().filter(|pair| pair.attached || load), |pair| {
            pair.data.tables().into_iter().zip(&pair.names).try_for_each(|(table, name)| {
                let call =
                    self.call(Request::Make(self.upload(name, &table.dir, pair.attached)?))?;
                if call.succeeded() { Ok(()) } else { Err(Stuck.into()) }
            })
        })
    }

    fn drop_all(&self, tables: impl IntoIterator<Item = String>) -> Result<()> {
        at_once(tables, |table| self.call(Request::Drop { table }).map(drop))
    }

    fn wait_for_jobs(&self, mut jobs: BTreeSet<String>) -> Result<()> {
        self.wait(Goal::JobsEnded, || {
            while let Some(job) = jobs.first().cloned() {
                let call = self.call(Request::Job { job: job.clone() })?;
                if matches!(answers::job_state(&call), None | Some(JobState::Running)) {
                    return Ok(Some(format!("job {job}: {}", call.answer)));
                }
                jobs.remove(&job);
            }
            Ok(None)
        })
    }

    fn wait_for_manifests(&self, tables: &BTreeSet<String>) -> Result<()> {
        let present = answers::tables(&self.call(Request::Tables)?).unwrap_or_default();
        let is_stored = |version: &str| {
            let path = format!("store/{version}/manifest.json");
            self.cluster.workers().any(|node| self.cluster.data_dir(node).join(&path).exists())
        };
        self.wait(Goal::Manifested, || {
            let mut new = present.iter().filter(|(name, _)| tables.contains(*name));
            let lacking = new.find(|(_, listed)| !is_stored(&listed.version));
            Ok(lacking.map(|(name, _)| format!("no worker has the manifest of {name}")))
        })
    }

    /// The goal must hold for a second, since a leader may still believe in a node's previous life.
    fn wait_for_status(&self, goal: Goal) -> Result<()> {
        let mut good_since = None;
        self.wait(goal, || {
            let call = self.call(Request::Status)?;
            let address = |node| self.cluster.address(node).to_string();
            let running: BTreeSet<_> =
                self.nodes().into_iter().filter(storm::is_worker).map(address).collect();
            let leader =
                (0..3).find(|&index| call.answer["leader"] == address(Node::Coordinator(index)));
            let met = answers::workers_up(&call) == running
                && (goal == Goal::Up || answers::none_short(&call));
            let Some(leader) = leader.filter(|_| met) else {
                good_since = None;
                return Ok(Some(format!("with {running:?} running, status says {}", call.answer)));
            };
            self.roster().leader = leader;
            let steady =
                good_since.get_or_insert_with(Instant::now).elapsed() >= Duration::from_secs(1);
            Ok((!steady).then(|| "the status keeps changing".into()))
        })
    }

    /// Polls until `unmet` has no complaint. A node that crashes is recorded and started again, as by systemd.
    fn wait(&self, goal: Goal, mut unmet: impl FnMut() -> Result<Option<String>>) -> Result<()> {
        let (start_ms, began) = (self.now_ms(), Instant::now());
        loop {
            for node in self.nodes() {
                self.notice_crash(node);
                self.cluster.start_node(node)?;
            }
            let unmet = unmet()?;
            if unmet.is_none() || began.elapsed() > WAIT_MAX {
                let outcome = if unmet.is_none() { Ok(()) } else { Err(Stuck.into()) };
                self.record(Entry::Wait(Wait { span: self.since(start_ms), goal, unmet }));
                return outcome;
            }
            thread::sleep(Duration::from_millis(340));
        }
    }
}
