//! The faults that an operator causes on purpose. Each must also end as it promises to.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use lazyjoin_testbed::Node;

use super::round::{Stuck, WAIT_MAX};
use super::stage::Stage;
use crate::history::{Entry, Goal, Wait};

impl Stage<'_> {
    pub fn drain(&self, nodes: &[Node]) {
        nodes.iter().for_each(|&node| self.notice_crash(node));
        nodes.iter().for_each(|&node| self.cluster.terminate(node));
        nodes.iter().for_each(|&node| self.expect_clean_exit(node));
    }

    /// Asks until it is done, since it is rightly refused while another holder is down.
    pub fn retire(&self, worker: Node) -> Result<String> {
        let (start_ms, began) = (self.now_ms(), Instant::now());
        let (address, is_alive) = (self.cluster.address(worker), self.cluster.is_running(worker));
        let mut refusals = 0;
        loop {
            let outcome = self.cluster.run(&["retire", &address.to_string(), "--patience=20s"])?;
            if outcome.code == Some(0) {
                break;
            } else if began.elapsed() > WAIT_MAX {
                let unmet = Some(format!("{worker} has not retired: {}", outcome.stderr));
                self.record(Entry::Wait(Wait {
                    span: self.since(start_ms),
                    goal: Goal::Repaired,
                    unmet,
                }));
                return Err(Stuck.into());
            }
            refusals += 1;
            thread::sleep(Duration::from_millis(500));
        }
        let took = format!("in {} ms, after {refusals} refusals", self.since(start_ms).ms());
        if is_alive {
            self.expect_clean_exit(worker);
        }
        self.cluster.wipe(worker)?;
        self.disk(worker).forget_unsynced()?;
        Ok(took)
    }

    fn expect_clean_exit(&self, node: Node) {
        let code = self.cluster.wait_for_exit(node);
        if code != Some(0) {
            let log = format!("it was to stop by itself, and its exit code is {code:?}");
            self.record(Entry::Crash { node: node.to_string(), at_ms: self.now_ms(), log });
        }
    }
}
