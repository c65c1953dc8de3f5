//! Checks the age of the readings that a commit rests on, at the moment when a leader decides it.
//!
//! When a disk was read is known from the disk. How long a holder takes for a pass over its files is
//! timed on its connection, from each question to its answer.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{FileStats, JobId, KIB, Outcome, SegmentId, TableFile, WorkerId};
use lazyjoin_protocol::session::{Link, Question};

use super::Promise;
use super::copies::survives;
use crate::env::Environment;
use crate::host::host_at;

/// As the guarantees state it.
const PASSES_MAX: f64 = 1.25;
const SLACK: Duration = Duration::from_secs(2);
/// A question's time is divided among its files by their bytes, and this much for opening each.
const OPENING_BYTES: u64 = 64 * KIB;

/// What one leader has asked the holders.
#[derive(Default)]
pub struct Readings {
    open: BTreeMap<(WorkerId, u64), Open>,
    /// How long the last reading under each name took. A link begins with its source's. Rivals go on to read
    /// that source at paces of their own, which say nothing of the pass of the job that has linked it.
    took: BTreeMap<(WorkerId, SegmentId), Duration>,
    /// The longest wait for an answer about each job's files.
    slowest: BTreeMap<JobId, Duration>,
}

struct Open {
    asked_at: Duration,
    question: Question,
    /// The links that its holder has made meanwhile.
    links: Vec<Link>,
}

impl Readings {
    pub fn asked(&mut self, holder: WorkerId, number: u64, question: &Question, now: Duration) {
        if let Question::Verify(_) | Question::Confirm(_) | Question::Adopt(_) = question {
            let open = Open { asked_at: now, question: question.clone(), links: Vec::new() };
            self.open.insert((holder, number), open);
        }
    }

    pub fn answered(&mut self, holder: WorkerId, number: u64, now: Duration) {
        let Some(Open { asked_at, question, mut links }) = self.open.remove(&(holder, number))
        else {
            return;
        };
        let took = now - asked_at;
        if let Question::Verify(files) | Question::Confirm(files) = &question {
            for (id, _) in files {
                let slowest = self.slowest.entry(id.job).or_default();
                *slowest = took.max(*slowest);
            }
        }
        match question {
            Question::Verify(files) => {
                let weight = |stats: &FileStats| (stats.bytes + OPENING_BYTES) as f64;
                let total = files.iter().map(|it| weight(&it.1)).sum::<f64>();
                for (id, stats) in &files {
                    self.took.insert((holder, *id), took.mul_f64(weight(stats) / total));
                }
                links.retain(|link| files.iter().any(|it| it.0 == link.from));
                self.follow(holder, &links);
            }
            Question::Adopt(links) => {
                self.follow(holder, &links);
                let others = self.open.range_mut((holder, 0)..=(holder, u64::MAX));
                others.for_each(|(_, open)| open.links.extend_from_slice(&links));
            }
            _ => {}
        }
    }

    fn follow(&mut self, holder: WorkerId, links: &[Link]) {
        for link in links {
            let took = self.took.get(&(holder, link.from)).copied();
            self.took.extend(took.map(|took| ((holder, link.to), took)));
        }
    }

    /// Call this when a load, a join, a stage or a refresh has just ended in the leader's catalog.
    pub fn check(&self, job: JobId, name: &str, catalog: &Catalog, env: &mut Environment) {
        let (made_by, rule) = match catalog.jobs().named(name) {
            Some((ended, Some(Outcome::Committed(summary)))) if ended.id == job => {
                (summary.unchanged_version().unwrap_or(job), Some(ended.redundancy))
            }
            _ => (job, catalog.tables().version(job).and_then(|it| it.redundancy)),
        };
        let (Some(table), Some(rule)) = (catalog.tables().table(made_by), rule) else { return };
        let files = Vec::from_iter(table.all_files().filter(|it| it.location.segment().is_some()));
        let mut passes = BTreeMap::<WorkerId, Duration>::new();
        for file in &files {
            for &holder in &file.holders {
                let took = file.location.segment().and_then(|id| self.took.get(&(holder, id)));
                *passes.entry(holder).or_default() += took.copied().unwrap_or_default();
            }
        }
        // Whether the commit has been put off twice, and so may allow for this, does not show from outside.
        let slack = SLACK + self.slowest.get(&made_by).copied().unwrap_or_default();
        let is_fresh = |file: &TableFile, holder: WorkerId| {
            let copy =
                file.location.segment().map(|id| (id, host_at(&catalog.roster()[holder].address)));
            let read_at = copy.and_then(|copy| env.history.read_at.get(&copy));
            read_at.is_some_and(|&at| env.now - at <= passes[&holder].mul_f64(PASSES_MAX) + slack)
        };
        let stale = files.iter().find(|file| {
            let fresh = file.holders.iter().filter(|&&holder| is_fresh(file, holder));
            !survives(rule, fresh.map(|&it| &catalog.roster()[it].site))
        });
        if let Some(file) = stale {
            env.violate(Promise::Durable, format!("{} was read too long ago", file.location));
        }
        env.count("path: the ages of a commit's readings were checked".into());
    }
}
