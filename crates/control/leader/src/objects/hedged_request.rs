//! Has some worker make one request to object storage. If that worker fails or is slow, another is
//! asked as well, and the first response counts. So every such request must be safe to repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{Direction, Failure, Url, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{StorageRequest, StorageResponse};
use lazyjoin_protocol::session::{Answer, Question};
use lazyjoin_scheduler::some_of;
use rand::seq::IndexedRandom;

use crate::cluster::outbox::Topic;
use crate::cluster::views::{Asker, Observer};

/// Another worker is asked after this long, and after twice as long each further time.
const SLOW_AFTER: Duration = Duration::from_secs(5);
const RETRY_GAP: Duration = Duration::from_millis(500);
/// One worker's credentials may be wrong. When object storage has refused this many workers, the
/// request fails.
const REFUSALS_MAX: usize = 3;

#[derive(Default)]
pub(super) struct HedgedRequest {
    /// The workers that owe an answer.
    asked: Vec<WorkerId>,
    /// When the next worker is to be asked.
    next_at: Duration,
    refused_by: BTreeSet<WorkerId>,
    /// A worker that has failed may next hang, which would cost seconds, so the others go first.
    failures: BTreeMap<WorkerId, u64>,
    last_error: Option<String>,
}

impl HedgedRequest {
    /// Asks another worker if that is due. Call it at every tick until there is a response.
    pub fn send(
        &mut self,
        topic: Topic,
        cluster: &mut Asker,
        make_request: impl FnOnce(&Catalog) -> StorageRequest,
    ) {
        let (fleet, outbox) = (cluster.fleet, &cluster.outbox);
        let (now, owed) = (fleet.now(), self.asked.len());
        let is_asked = |worker| outbox.is_asking(worker, |open| *open == topic);
        self.asked.retain(|&worker| fleet.is_live(worker) && is_asked(worker));
        if now < self.next_at && self.asked.len() == owed {
            return;
        }
        let mut able: Vec<_> = fleet.live().filter(|&worker| !is_asked(worker)).collect();
        // A commit moves megabytes of statistics, and the whole cluster waits for it.
        let drawbacks = |worker: &WorkerId| {
            let is_slow = |direction| fleet.is_slow(*worker, direction);
            (
                self.refused_by.contains(worker),
                self.failures.get(worker).copied(),
                fleet.is_disk_stalled(*worker),
                is_slow(Direction::Inbound) || is_slow(Direction::Outbound),
            )
        };
        let fewest = able.iter().map(drawbacks).min();
        able.retain(|worker| Some(drawbacks(worker)) == fewest);
        if let Some(&worker) = able.choose(cluster.random) {
            self.next_at = now + SLOW_AFTER * (1 << self.asked.len().min(10));
            self.asked.push(worker);
            let question = Question::StorageRequest(make_request(cluster.catalog()));
            cluster.outbox.ask(worker, question, topic);
        }
    }

    /// `Ok(None)` means that it will be tried again. An error means that trying again is unlikely
    /// to help, and names the object at fault, or else `url`.
    pub fn receive(
        &mut self,
        worker: WorkerId,
        answer: Answer,
        url: &Url,
        cluster: Observer,
    ) -> Result<Option<StorageResponse>, Failure> {
        self.asked.retain(|&other| other != worker);
        self.next_at = cluster.fleet.now() + RETRY_GAP;
        let (file, fault) = match answer {
            Answer::Storage(response) => return Ok(Some(response)),
            Answer::Failed { file, fault } => (file, fault),
            _ => return Ok(None),
        };
        *self.failures.entry(worker).or_default() += 1;
        let address = cluster.address(worker);
        tracing::warn!(%worker, %url, %fault, "a storage request failed");
        self.last_error = Some(format!("{address} cannot use `{url}`: {fault}"));
        let url = file.and_then(|file| Url::parse(&file).ok()).unwrap_or_else(|| url.clone());
        match fault {
            Fault::FailsJob(failure) => Err(*failure),
            Fault::Changed => Err(Failure::ObjectChanged(url.to_string())),
            Fault::Marked(mark) => Err(Failure::Marked { file: url.to_string(), mark }),
            Fault::NotParquet => Err(Failure::NotParquet(url.to_string())),
            Fault::Unreadable(reason) => Err(Failure::BadObject { url, reason }),
            Fault::StorageRefused(reason) => {
                let reason = format!("{reason} (on {address})");
                let is_final = self.note_refusal(worker, cluster);
                if is_final { Err(Failure::BadObject { url, reason }) } else { Ok(None) }
            }
            _ => Ok(None),
        }
    }

    /// Notes that the response which `worker` has just given is of no use, perhaps because of that worker's
    /// credentials or mounts. Returns whether no other is worth asking.
    pub fn reject_response(&mut self, worker: WorkerId, cluster: Observer) -> bool {
        if !self.refused_by.contains(&worker) {
            self.next_at = cluster.fleet.now();
        }
        self.note_refusal(worker, cluster)
    }

    /// Returns whether the refusal is final.
    fn note_refusal(&mut self, worker: WorkerId, cluster: Observer) -> bool {
        self.refused_by.insert(worker);
        self.refused_by.len() >= REFUSALS_MAX.min(cluster.fleet.live().count())
    }

    pub fn awaits(&self, worker: WorkerId) -> bool {
        self.asked.contains(&worker)
    }

    /// What went wrong for the last worker that failed.
    pub fn last_error(&self) -> Option<&str> {
        self.last_error.as_deref()
    }

    /// Explains why there is no response yet.
    pub fn obstacle(&self, url: &Url, cluster: Observer) -> String {
        // Most requests are not sent until the step that leads to them has been witnessed.
        let known = cluster.log.obstacle(cluster.fleet).or_else(|| self.last_error.clone());
        known.unwrap_or_else(|| match self.asked.first() {
            Some(&worker) => {
                format!("{} has no answer from the store about `{url}`", cluster.address(worker))
            }
            None => {
                let workers =
                    cluster.catalog().roster().iter().map(|(_, it)| it.address.to_string());
                let workers = some_of(workers).unwrap_or_else(|| "a worker".into());
                format!("no worker is up to ask the store about `{url}`; start {workers}")
            }
        })
    }
}
