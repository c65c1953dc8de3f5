//! Judges a history against the promises numbered in `testing/chaos/README.md`. It reads nothing else, and does no I/O.

pub(crate) mod answers;
mod jobs;
mod linear;
mod members;
mod progress;
mod report;
mod survival;
mod tables;

use std::fmt;

pub use report::{Totals, timeline};

use crate::history::{Call, End, Entry, Fault, Goal, PublishingJob, Request, Wait};

/// How much a worker's peak memory may exceed its `--memory`.
const MEMORY_ALLOWANCE_BYTES: u64 = 64 << 20;

/// The promises, with their numbers in `testing/chaos/README.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    ExactResult = 1,
    WholeExport = 2,
    HonestExitCode = 3,
    FinalOutcome = 4,
    LinearTables = 5,
    TwoCopies = 6,
    Readable = 7,
    Completes = 8,
    FailsExplicitly = 9,
    NoHang = 10,
    Answers = 11,
    Rejoins = 12,
    Rebuilds = 13,
    Collects = 14,
    NoCrash = 15,
    BoundedMemory = 16,
    NoIntruders = 17,
    JsonLast = 18,
    Manifests = 28,
    BoundedScratch = 29,
    MembershipChanges = 54,
    Scrubs = 62,
    Recovers = 63,
}

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    pub at_ms: u64,
    pub what: String,
}

/// A history's entries, grouped by kind.
struct Record<'a> {
    calls: Vec<&'a Call>,
    faults: Vec<&'a Fault>,
    waits: Vec<&'a Wait>,
    /// The rack of each worker. It is empty if they name none.
    racks: &'a [usize],
}

/// Returns every violation in the history, in order of time.
pub fn check(history: &[Entry]) -> Vec<Violation> {
    let record = Record::of(history);
    let mut found = Vec::new();
    for entry in history {
        match entry {
            Entry::Scratch { node, at_ms, peak_bytes, flag_bytes } if peak_bytes > flag_bytes => {
                let what = format!("{node} kept {peak_bytes} bytes with --scratch {flag_bytes}");
                found.push(Promise::BoundedScratch.broken(*at_ms, what));
            }
            Entry::Crash { node, at_ms, log } => {
                found.push(Promise::NoCrash.broken(*at_ms, format!("{node} crashed: {log}")));
            }
            Entry::Memory { node, at_ms, peak_bytes, flag_bytes }
                if *peak_bytes > flag_bytes + MEMORY_ALLOWANCE_BYTES =>
            {
                let what = format!(
                    "{node} used {} MiB with --memory {}MiB",
                    peak_bytes >> 20,
                    flag_bytes >> 20
                );
                found.push(Promise::BoundedMemory.broken(*at_ms, what));
            }
            _ => {}
        }
    }
    found.extend(record.waits.iter().filter_map(|wait| unmet(wait)));
    found.extend(record.calls.iter().filter_map(|call| misbehaved(call)));
    found.extend(jobs::check(&record));
    found.extend(tables::check(&record));
    found.extend(progress::check(&record));
    found.extend(members::check(&record));
    found.sort_by_key(|violation| violation.at_ms);
    found
}

/// The promise that is broken if the operator's wait timed out.
fn unmet(wait: &Wait) -> Option<Violation> {
    let promise = match wait.goal {
        Goal::Up => Promise::Rejoins,
        Goal::Repaired => Promise::Rebuilds,
        Goal::JobsEnded => Promise::NoHang,
        Goal::Manifested => Promise::Manifests,
        Goal::Collected => Promise::Collects,
        Goal::Witnessed => Promise::Completes,
        Goal::Recovered => Promise::Recovers,
        Goal::Scrubbed => Promise::Scrubs,
    };
    let what =
        format!("{} s after all was healed, {}", wait.span.ms() / 1000, wait.unmet.as_ref()?);
    Some(promise.broken(wait.span.end_ms, what))
}

/// What can be judged from one call alone.
fn misbehaved(call: &Call) -> Option<Violation> {
    match (&call.request, call.end) {
        (Request::Intrude { .. }, End::Exit(0)) => {
            Some(Promise::NoIntruders.broken_by(call, "got in"))
        }
        (Request::Intrude { .. }, _) | (_, End::Killed | End::Hung) => None,
        (_, End::Crashed | End::Exit(4..)) => Some(Promise::NoCrash.broken_by(call, "crashed")),
        _ if !call.answer.is_object() => {
            Some(Promise::JsonLast.broken_by(call, "did not end with JSON"))
        }
        _ => None,
    }
}

impl<'a> Record<'a> {
    fn of(history: &'a [Entry]) -> Self {
        let mut record =
            Self { calls: Vec::new(), faults: Vec::new(), waits: Vec::new(), racks: &[] };
        for entry in history {
            match entry {
                Entry::Call(call) => record.calls.push(call),
                Entry::Fault(fault) => record.faults.push(fault),
                Entry::Wait(wait) => record.waits.push(wait),
                Entry::Racks { of_workers, .. } => record.racks = of_workers,
                _ => {}
            }
        }
        record
    }

    fn makes(&self) -> impl Iterator<Item = (&'a Call, &'a PublishingJob)> {
        self.calls.iter().filter_map(|&call| Some((call, call.make()?)))
    }

    /// The calls that may make, replace or drop `table`.
    fn writes(&self, table: &str) -> impl Iterator<Item = &'a Call> {
        self.calls.iter().copied().filter(move |call| match &call.request {
            Request::PublishingJob(PublishingJob { table: name, .. })
            | Request::Drop { table: name } => name == table,
            _ => false,
        })
    }
}

impl Promise {
    fn broken(self, at_ms: u64, what: String) -> Violation {
        Violation { promise: self, at_ms, what }
    }

    fn broken_by(self, call: &Call, how: &str) -> Violation {
        self.broken(call.span.end_ms, format!("{how}: {}", report::describe(call)))
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { promise, at_ms, what } = self;
        write!(
            formatter,
            "promise {} ({promise:?}) at {}: {what}",
            *promise as u8,
            report::clock(*at_ms)
        )
    }
}
