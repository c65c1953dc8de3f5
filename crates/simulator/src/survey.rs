//! Runs many seeds at once, and sums up what happened in them.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use crate::{Counts, Promise, Violation};

const SHOWN_PER_PROMISE_MAX: usize = 8;

#[derive(Debug, Default)]
pub struct Survey {
    pub seeds: u64,
    pub simulated: Duration,
    pub counts: Counts,
    /// By seed.
    pub violations: BTreeMap<u64, Violation>,
}

pub fn survey(seeds: Range<u64>, threads: usize) -> Survey {
    let (seeds, survey) = (Mutex::new(seeds), Mutex::new(Survey::default()));
    let next_seed = || seeds.lock().expect("runs catch their panics").next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let report = crate::run(seed, false);
                    let mut survey = survey.lock().expect("runs catch their panics");
                    survey.seeds += 1;
                    survey.simulated += report.simulated;
                    survey.violations.extend(report.violation.map(|violation| (seed, violation)));
                    for (what, count) in report.counts {
                        *survey.counts.entry(what).or_default() += count;
                    }
                }
            });
        }
    });
    survey.into_inner().expect("runs catch their panics")
}

/// What `work` makes of each item, in their order.
pub fn in_parallel<T: Sync, R: Send>(
    items: &[T],
    threads: usize,
    work: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let (items, results) = (Mutex::new(items.iter().enumerate()), Mutex::new(BTreeMap::new()));
    let next = || items.lock().expect("work is done outside the lock").next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some((at, item)) = next() {
                    let result = work(item);
                    results.lock().expect("work is done outside the lock").insert(at, result);
                }
            });
        }
    });
    results.into_inner().expect("work is done outside the lock").into_values().collect()
}

impl fmt::Display for Survey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(f, "{count:>9}  {what}")?;
        }
        let mut by_promise: BTreeMap<Promise, Vec<_>> = BTreeMap::new();
        for (seed, Violation { promise, detail }) in &self.violations {
            by_promise.entry(*promise).or_default().push((seed, detail));
        }
        for (promise, broken) in by_promise {
            writeln!(f, "{} seeds broke {promise:?}:", broken.len())?;
            for (seed, detail) in broken.into_iter().take(SHOWN_PER_PROMISE_MAX) {
                writeln!(f, "  seed {seed}: {detail}")?;
            }
        }
        let (failed, hours) = (self.violations.len(), self.simulated.as_secs_f64() / 3600.0);
        write!(f, "{} seeds, {hours:.1} simulated hours, {failed} failed", self.seeds)
    }
}
