//! Inflicts one planned fault, heals it, and records both.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use lazyjoin_testbed::Node;
use lazyjoin_testbed::network::{Cut, Direction};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::disk::Health;
use super::stage::{Stage, Twist};
use super::storm::{Act, Strike, is_worker, name};
use crate::history::{Entry, Fault, Request};

/// Unlike its path, this survives a rebuild during the run.
const THIS_PROGRAM: &str = "/proc/self/exe";
const CRAWLING_PART: f64 = 0.04;
const CLOCK_JUMPS_S: [i64; 6] = [-400 * 86_400, -3600, -45, 45, 86_400, 400 * 86_400];

impl Stage<'_> {
    /// Calls `hold` once the fault is in force, and heals it when that returns.
    pub fn inflict(&self, strike: &Strike, hold: impl FnOnce()) -> Result<()> {
        let (start_ms, mut fatal) = (self.now_ms(), None);
        let mut flipped = Vec::new();
        let detail = self.act(strike, &mut flipped, || {
            let in_force_ms = self.now_ms();
            hold();
            fatal = strike.target.is_fatal().then(|| self.since(in_force_ms));
        })?;
        let (mut workers, mut coordinators) = (Vec::new(), Vec::new());
        for &victim in strike.victims.iter().filter(|_| strike.act.harms()) {
            match victim {
                Node::Worker(index) => workers.push(index),
                Node::Coordinator(index) => coordinators.push(index),
            }
        }
        let lasting = if strike.hold.is_none() { " lasting" } else { "" };
        self.record(Entry::Fault(Fault {
            span: self.since(start_ms),
            kind: name((strike.act, strike.target)),
            detail: format!("{:?}{lasting} {detail}", strike.victims),
            workers,
            coordinators,
            damage: strike.damage_to_workers(),
            flipped,
            fatal,
        }));
        Ok(())
    }

    /// Takes the copy that `OldDisk` brings back.
    pub fn back_up(&self, node: Node) -> Result<()> {
        self.cluster.pause(node);
        // The signal stops each thread soon but not at once, and a file may vanish under the copy.
        thread::sleep(Duration::from_millis(50));
        let outcome = self.disk(node).back_up().or_else(|_| self.disk(node).back_up());
        self.cluster.resume(node);
        outcome
    }

    /// Returns what there is to say about it.
    fn act(
        &self,
        strike: &Strike,
        flipped: &mut Vec<PathBuf>,
        hold: impl FnOnce(),
    ) -> Result<String> {
        let (cluster, victims, victim) = (&self.cluster, &strike.victims, strike.victims[0]);
        let (random, disk) = (&mut StdRng::seed_from_u64(strike.seed), self.disk(victim));
        let time = strike.hold.unwrap_or_default();
        match strike.act {
            Act::Kill
            | Act::Restart
            | Act::PowerLoss
            | Act::EmptyDisk
            | Act::OldDisk
            | Act::Lose => {
                let files_undone = self.stop(strike)?;
                hold();
                match victim {
                    Node::Worker(lost) if strike.act == Act::Lose => self.replace_worker(lost)?,
                    _ => victims.iter().try_for_each(|&node| cluster.start_node(node))?,
                }
                return Ok(files_undone
                    .map(|files| format!("{files} files undone"))
                    .unwrap_or_default());
            }
            Act::Pause => {
                victims.iter().for_each(|&node| cluster.pause(node));
                hold();
                victims.iter().for_each(|&node| cluster.resume(node));
            }
            Act::Drain => {
                self.drain(victims);
                hold();
                victims.iter().try_for_each(|&node| cluster.start_node(node))?;
            }
            Act::Retire | Act::RetireDead => {
                if strike.act == Act::RetireDead {
                    self.kill(victim);
                }
                let detail = self.retire(victim)?;
                hold();
                self.replace_worker(cluster.host(victim))?;
                return Ok(detail);
            }
            Act::Reseat | Act::ReseatDead | Act::ReseatPaused => {
                match strike.act {
                    Act::ReseatDead => self.kill(victim),
                    Act::ReseatPaused => cluster.pause(victim),
                    _ => {}
                }
                let mut old = self.replace_coordinator(victim, random)?;
                hold();
                old.wake()?;
                self.predecessors.lock().expect("no panic").push(old);
            }
            Act::Arrive => self.start_spare()?,
            Act::Disk(health) => {
                disk.set_health(health)?;
                hold();
                disk.set_health(Health::Sound)?;
                return Ok(format!("{} accesses hit", disk.take_hits()?));
            }
            Act::FlipBits => {
                let (began, mut flips) = (Instant::now(), Vec::new());
                while began.elapsed() < time {
                    // An export that searches the disks must not fall between a flip and its record.
                    let mut known = self.flips();
                    if let Some(flip) = disk.flip(random) {
                        flips.push(format!("{}@{}", flip.path.display(), flip.offset));
                        flipped.push(flip.path.clone());
                        known.entry(victim).or_default().push(flip);
                    }
                    drop(known);
                    thread::sleep(Duration::from_millis(100));
                }
                // A coordinator may read its files only when it starts.
                if !is_worker(&victim) || random.random() {
                    self.kill(victim);
                    cluster.start_node(victim)?;
                    flips.push("then restarted".into());
                }
                return Ok(flips.join(" "));
            }
            Act::ClockJump => {
                let offset_s = *CLOCK_JUMPS_S.choose(random).expect("some");
                disk.set_clock(offset_s)?;
                hold();
                disk.set_clock(0)?;
                return Ok(format!("by {offset_s} s"));
            }
            Act::SlowLink | Act::Crawl => {
                let way =
                    *[Direction::In, Direction::Out, Direction::Both].choose(random).expect("some");
                let (way, part) = match (strike.act, way) {
                    (Act::SlowLink, _) => (way, 0.1),
                    (_, Direction::In) => (Direction::Both, CRAWLING_PART),
                    _ => (way, CRAWLING_PART),
                };
                let hosts = Vec::from_iter(victims.iter().map(|&node| cluster.host(node)));
                self.network().shape(&hosts, way, Some(self.scale.link_rate().times(part)))?;
                hold();
                self.network().shape(&hosts, way, Some(self.scale.link_rate()))?;
                return Ok(format!("{way:?}"));
            }
            Act::CutFull
            | Act::CutOneWay
            | Act::CutPair
            | Act::CutPort
            | Act::CutMinority
            | Act::CutFromWorkers
            | Act::CutFromClients => {
                let cuts = self.cuts(strike, random);
                self.network().cut(&cuts)?;
                hold();
                self.network().heal(&cuts)?;
                return Ok(format!("{cuts:?}"));
            }
            Act::Pester(mischief) => {
                let mut stranger =
                    self.network().command(cluster.host(self.stranger()), THIS_PROGRAM);
                stranger
                    .args(["stranger", mischief.to_possible_value().expect("named").get_name()]);
                stranger
                    .args([time.as_millis() as u64, strike.seed].map(|number| number.to_string()));
                stranger.args(victims.iter().map(|&node| cluster.address(node).to_string()));
                let output = stranger.stderr(Stdio::inherit()).output()?;
                ensure!(output.status.success(), "the stranger failed");
                return Ok(String::from_utf8_lossy(&output.stdout).trim().into());
            }
            Act::WrongKeys => self.intrude(time)?,
        }
        Ok(String::new())
    }

    /// Returns how many files a power loss changed.
    fn stop(&self, strike: &Strike) -> Result<Option<usize>> {
        // Pausing is quicker than killing, so this brings the victims' ends closer together.
        strike.victims.iter().for_each(|&node| self.cluster.pause(node));
        let mut files_undone = None;
        for &node in &strike.victims {
            self.kill(node);
            let disk = self.disk(node);
            if strike.act == Act::PowerLoss {
                *files_undone.get_or_insert(0) += disk.lose_power()?;
            }
            if matches!(strike.act, Act::EmptyDisk | Act::OldDisk | Act::Lose) {
                self.cluster.wipe(node)?;
                disk.forget_unsynced()?;
            }
            if strike.act == Act::OldDisk {
                disk.restore()?;
            }
        }
        Ok(files_undone)
    }

    fn start_spare(&self) -> Result<()> {
        let mut roster = self.roster();
        let spare = roster.spares.pop_front().expect("a spare was planned for");
        roster.workers.push(spare);
        Ok(self.cluster.start_node(Node::Worker(spare))?)
    }

    /// Does what an operator would: gives the lost machine's input to one that has none.
    fn replace_worker(&self, lost: usize) -> Result<()> {
        if self.roster().workers.len() == self.scale.workers() {
            self.start_spare()?;
        }
        let mut roster = self.roster();
        let seat = roster.workers.iter().position(|&worker| worker == lost).expect("on the roster");
        roster.workers.swap_remove(seat);
        roster.spares.push_back(lost);
        if seat < self.scale.input_holders() {
            for table in fs::read_dir(self.cluster.input_dir(lost))? {
                let table = table?;
                fs::rename(
                    table.path(),
                    self.cluster.input_dir(roster.workers[seat]).join(table.file_name()),
                )?;
            }
        }
        Ok(())
    }

    fn cuts(&self, strike: &Strike, random: &mut StdRng) -> Vec<Cut> {
        let hosts =
            |nodes: &[Node]| nodes.iter().map(|&node| self.cluster.host(node)).collect::<Vec<_>>();
        let mut others = self.nodes();
        others.retain(|node| !strike.victims.contains(node));
        let (victims, victim) = (hosts(&strike.victims), self.cluster.host(strike.victims[0]));
        let other = *hosts(&others).choose(random).expect("some");
        match strike.act {
            Act::CutFull => vec![Cut::Isolate(victim)],
            Act::CutOneWay => {
                let one_way = Cut::OneWay { from: victim, to: other };
                vec![
                    *[Cut::Deafen(victim), Cut::Mute(victim), one_way]
                        .choose(random)
                        .expect("some"),
                ]
            }
            Act::CutPair => {
                let count = random.random_range(1..=3);
                Cut::between(
                    &victims,
                    &hosts(&others).choose_multiple(random, count).copied().collect::<Vec<_>>(),
                )
            }
            Act::CutPort => vec![Cut::Port(victim, self.cluster.address(strike.victims[0]).port())],
            Act::CutMinority => Cut::between(&victims, &hosts(&others)),
            Act::CutFromWorkers => {
                Cut::between(&victims, &hosts(&self.cluster.workers().collect::<Vec<_>>()))
            }
            Act::CutFromClients => vec![Cut::Pair(victim, self.cluster.client_host())],
            act => unreachable!("{act:?} is not a cut"),
        }
    }

    /// Asks and destroys with the wrong credentials and with none, while a worker with the wrong ones tries to enlist.
    fn intrude(&self, time: Duration) -> Result<()> {
        let cluster = &self.cluster;
        let coordinators: Vec<_> =
            cluster.coordinators().map(|node| cluster.address(node).to_string()).collect();
        let mut worker = self.network().command(cluster.host(self.stranger()), "timeout");
        worker.args(["--signal=KILL", &time.as_secs_f64().to_string()]).arg(&cluster.spec().binary);
        worker.args([
            "worker",
            "--listen",
            &cluster.address(self.stranger()).to_string(),
            "--keys",
            &self.other_keys(),
        ]);
        worker
            .args(["--coordinators", &coordinators.join(","), "--data"])
            .arg(cluster.data_dir(self.stranger()));
        let mut worker = worker.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let (keys, table) = (self.other_keys(), &self.pairs().next().expect("some").names[0]);
        let attempts = [
            vec!["tables", "--keys", &keys],
            vec!["drop", table, "--keys", &keys],
            vec!["drop", table, "--insecure"],
        ];
        let outcome = attempts.into_iter().try_for_each(|args| {
            let args = args.into_iter().map(String::from).collect();
            self.call_with(Request::Intrude { args }, Twist::KillAfter(time / 3)).map(drop)
        });
        worker.wait()?;
        outcome
    }
}
