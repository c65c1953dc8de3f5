//! Founds a quorum while a coordinator fails, and gives seats to new coordinators while joins run.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use lazyjoin_testbed::{Node, Predecessor};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::clients::{PATIENCE_S, Script};
use super::round::{Stuck, WAIT_MAX};
use super::stage::{Stage, Twist};
use super::storm::{Act, Strike, Target};
use crate::history::{Entry, Goal, Request, Wait};
use crate::rig::at_once;

/// About as long as a founding takes.
const FOUNDING_MS: u64 = 40;
/// About as long as a replacement takes.
const REPLACEMENT_MS: u64 = 1500;

impl Stage<'_> {
    /// Runs `init`, and strikes a coordinator just as one of them begins to found the quorum.
    pub fn found_under_a_fault(&self, seed: u64) -> Result<()> {
        let random = &mut StdRng::seed_from_u64(seed);
        let acts = [Act::Kill, Act::Pause, Act::PowerLoss, Act::EmptyDisk, Act::CutFull];
        let strike = Strike {
            act: *acts.choose(random).expect("some"),
            target: Target::Founding,
            victims: vec![Node::Coordinator(*[0, 0, 1, 2].choose(random).expect("some"))],
            delay: Some(Duration::from_millis(random.random_range(0..FOUNDING_MS))),
            hold: Some(Duration::from_millis(random.random_range(0..3000))),
            seed,
        };
        let strike = || {
            let began = Instant::now();
            while !self.lookout().is_founding && began.elapsed() < WAIT_MAX {
                self.read_logs()?;
                thread::sleep(Duration::from_millis(1));
            }
            thread::sleep(strike.delay.unwrap_or_default());
            self.inflict(&strike, || thread::sleep(strike.hold.unwrap_or_default()))
        };
        let parts: [Script; 2] =
            [Box::new(|| self.call(Request::Init).map(drop)), Box::new(strike)];
        at_once(parts, |part| part())
    }

    /// Asks until it is done, as the documents say to. Half of the first tries are interrupted.
    pub fn replace_coordinator(&self, node: Node, random: &mut StdRng) -> Result<Predecessor> {
        let (start_ms, began) = (self.now_ms(), Instant::now());
        self.notice_crash(node);
        let old = self.cluster.appoint_successor(node)?;
        self.disk(node).install()?;
        self.cluster.start_node(node)?;
        let request = Request::Reseat {
            old: old.address.to_string(),
            new: self.cluster.address(node).to_string(),
            patience_s: PATIENCE_S,
        };
        if random.random() {
            let time = Duration::from_millis(random.random_range(0..REPLACEMENT_MS));
            self.call_with(request.clone(), Twist::KillAfter(time))?;
        }
        while !self.call(request.clone())?.succeeded() {
            if began.elapsed() > WAIT_MAX {
                let (span, unmet) = (self.since(start_ms), Some(format!("{node} has no seat")));
                self.record(Entry::Wait(Wait { span, goal: Goal::Up, unmet }));
                return Err(Stuck.into());
            }
            thread::sleep(Duration::from_millis(500));
        }
        self.cluster.announce_successor(node);
        Ok(old)
    }
}
