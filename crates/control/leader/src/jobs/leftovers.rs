//! Finds the copies of an edit's files that were made under earlier leaders, so that none is made again.
//!
//! A worker answers a recut that it has done before with the files that it wrote then. A listing proves nothing
//! of a copy: each is read back and confirmed before the commit, as any other is.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use lazyjoin_model::{JobId, TableFile, WorkerId};
use lazyjoin_protocol::session::{Answer, Question, StoredCopy};

use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::Asker;

/// The copies on a worker that is slower to list them are made again.
const LISTING_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Leftovers {
    search: Search,
    holders: HashMap<StoredCopy, Vec<WorkerId>>,
}

#[derive(Default)]
enum Search {
    #[default]
    Over,
    Due,
    /// These workers have yet to answer what they were asked at that time.
    Open(BTreeSet<WorkerId>, Duration),
}

impl Leftovers {
    pub fn of_earlier_leaders() -> Leftovers {
        Leftovers { search: Search::Due, holders: HashMap::new() }
    }

    pub fn are_known(&self) -> bool {
        matches!(self.search, Search::Over)
    }

    pub fn review(&mut self, job: JobId, cluster: &mut Asker) {
        let (topic, now) = (Topic::Job(job, Subject::Files), cluster.fleet.now());
        match self.search {
            Search::Due => {
                for worker in cluster.fleet.live() {
                    cluster.outbox.ask(worker, Question::Inventory(Some(job)), topic.clone());
                }
                self.search = Search::Open(cluster.fleet.live().collect(), now);
            }
            Search::Open(ref owing, at) if owing.is_empty() || now > at + LISTING_MAX => {
                cluster.outbox.cancel_questions(|it| *it == topic);
                self.search = Search::Over;
            }
            Search::Open(..) | Search::Over => {}
        }
    }

    pub fn listed(&mut self, worker: WorkerId, answer: Answer) {
        if let Search::Open(owing, _) = &mut self.search {
            owing.remove(&worker);
        }
        if let Answer::Inventory(copies) = answer {
            copies.into_iter().for_each(|it| self.holders.entry(it).or_default().push(worker));
        }
    }

    /// Adds the workers that have listed the file to its holders, once.
    pub fn credit(&mut self, file: &mut TableFile) {
        let copy = file.location.segment().map(|it| StoredCopy::new(it, &file.stats));
        let mut found = copy.and_then(|it| self.holders.remove(&it)).unwrap_or_default();
        found.retain(|it| !file.holders.contains(it));
        file.holders.extend(found);
    }
}
