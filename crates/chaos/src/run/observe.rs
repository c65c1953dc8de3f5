//! What the run notices during a storm besides its clients' answers, and the strikes that are aimed by it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::stage::Stage;
use super::stock::{FEW_MATCHES, LARGE_BYTES};
use super::storm::{Strike, Target, is_worker};
use crate::check::answers;
use crate::history::{Damage, Entry, Make, Mechanism, Source};

/// Well under the life of a claim.
const POLL: Duration = Duration::from_millis(5);
const POLLS_PER_SCRATCH_SAMPLE: usize = 10;
const HUNTED_MAX: usize = 3;

impl Stage<'_> {
    /// Follows the logs and measures scratch until `done`.
    pub fn observe(&self, done: &AtomicBool) -> Result<()> {
        let (flag_bytes, mut peaks) = (self.scale.scratch_bytes(), BTreeMap::new());
        for poll in (0..).take_while(|_| !done.load(Ordering::SeqCst)) {
            self.read_logs()?;
            if flag_bytes.is_some() && poll % POLLS_PER_SCRATCH_SAMPLE == 0 {
                for worker in self.nodes().into_iter().filter(is_worker) {
                    let peak = peaks.entry(worker).or_default();
                    *peak = self.disk(worker).scratch_bytes().max(*peak);
                }
            }
            thread::sleep(POLL);
        }
        for (node, peak_bytes) in peaks {
            let (node, flag_bytes) = (node.to_string(), flag_bytes.expect("only then measured"));
            self.record(Entry::Scratch { node, at_ms: self.now_ms(), peak_bytes, flag_bytes });
        }
        Ok(())
    }

    pub fn read_logs(&self) -> Result<()> {
        let reached = self.lookout().catch_up(self.now_ms())?;
        reached.into_iter().for_each(|entry| self.record(entry));
        Ok(())
    }

    /// Strikes nodes as they are seen in the part that is hunted, one after another. It destroys only one's disk.
    pub fn hunt(&self, strike: &Strike, done: &AtomicBool, hold: impl Fn()) -> Result<()> {
        let mut left = if strike.act.damage() == Damage::None { HUNTED_MAX } else { 1 };
        let mut since_ms = self.now_ms();
        while left > 0 && !done.load(Ordering::SeqCst) {
            let seen = self.lookout().sightings.get(&strike.target).copied();
            let mut victims = strike.victims.clone();
            victims.retain(|&node| seen.is_some_and(|seen| seen.0 == node && seen.1 > since_ms));
            if !victims.is_empty() {
                // Half of the loans are struck later, when they may have arrived.
                if strike.target != Target::HotReceiver && strike.seed.is_multiple_of(2) {
                    thread::sleep(strike.delay.unwrap_or_default());
                }
                self.inflict(&Strike { victims, ..strike.clone() }, &hold)?;
                (left, since_ms) = (left - 1, self.now_ms());
            }
            thread::sleep(POLL);
        }
        Ok(())
    }

    /// Records the mechanisms that show in a join's summary and not in the logs.
    pub fn examine_summaries(&self) {
        let mut seen = BTreeSet::new();
        for entry in self.history() {
            let Entry::Call(call) = entry else { continue };
            let Some(Make { job, source: Source::Join { left, how, .. }, .. }) = call.make() else {
                continue;
            };
            if !call.succeeded() || !seen.insert(job.clone()) {
                continue;
            }
            // Unfiltered, these tables shuffle over half of their bytes, unless only the scans' keys are needed.
            let filtered = !self.narrows
                && left.starts_with(FEW_MATCHES)
                && (left.ends_with("scans") || !matches!(how.as_str(), "semi" | "anti"))
                && answers::traffic_bytes(&call).is_some_and(|(scanned, shuffled)| {
                    scanned > LARGE_BYTES / 10 * 9 && (1..LARGE_BYTES / 4).contains(&shuffled)
                });
            let windows = answers::warns_of_scratch(&call).then_some(Mechanism::Windows);
            for what in filtered.then_some(Mechanism::Filter).into_iter().chain(windows) {
                self.record(Entry::Reached { span: call.span, what });
            }
        }
    }
}
