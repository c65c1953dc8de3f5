//! Has one errand run by whichever worker can. A failed or slow one is given to the next worker.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_model::{Failure, Url, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Errand, Finding};
use lazyjoin_protocol::session::{Answer, Question};
use rand::seq::IndexedRandom;

use crate::Cluster;
use crate::outbox::Topic;

/// Another worker is asked after this long, and after twice as long each further time.
const SLOW_AFTER: Duration = Duration::from_secs(5);
const RETRY_GAP: Duration = Duration::from_millis(500);
/// One worker's credentials may be wrong, but so many are the cluster's.
const REFUSALS_MAX: usize = 3;

#[derive(Default)]
pub(super) struct Courier {
    /// The workers that owe an answer.
    asked: Vec<WorkerId>,
    next_at: Duration,
    refused_by: BTreeSet<WorkerId>,
    trouble: Option<String>,
}

impl Courier {
    /// Asks a worker if that is due. Call it at every tick until there is a finding.
    pub fn send(
        &mut self,
        topic: Topic,
        cluster: &mut Cluster,
        errand: impl FnOnce(&Cluster) -> Errand,
    ) {
        let (fleet, outbox) = (&cluster.fleet, &cluster.outbox);
        let (now, owed) = (fleet.now(), self.asked.len());
        let is_asked = |worker| outbox.is_asking(worker, |open| *open == topic);
        self.asked.retain(|&worker| fleet.is_live(worker) && is_asked(worker));
        if now < self.next_at && self.asked.len() == owed {
            return;
        }
        let mut able: Vec<_> = fleet.live().filter(|&worker| !is_asked(worker)).collect();
        if able.iter().any(|worker| !self.refused_by.contains(worker)) {
            able.retain(|worker| !self.refused_by.contains(worker));
        }
        if let Some(&worker) = able.choose(&mut cluster.random) {
            self.next_at = now + SLOW_AFTER * (1 << self.asked.len().min(10));
            self.asked.push(worker);
            cluster.outbox.ask(worker, Question::Errand(errand(cluster)), topic);
        }
    }

    /// `Ok(None)` means that it will be tried again. An error means that trying again is unlikely
    /// to help, and names the object at fault, or else `url`.
    pub fn receive(
        &mut self,
        worker: WorkerId,
        answer: Answer,
        url: &Url,
        cluster: &Cluster,
    ) -> Result<Option<Finding>, Failure> {
        self.asked.retain(|&other| other != worker);
        self.next_at = cluster.fleet.now() + RETRY_GAP;
        let (file, fault) = match answer {
            Answer::Found(finding) => return Ok(Some(finding)),
            Answer::Failed { file, fault } => (file, fault),
            _ => return Ok(None),
        };
        let address = cluster.address(worker);
        tracing::warn!(%worker, %url, %fault, "an errand in S3 failed");
        self.trouble = Some(format!("{address} cannot use `{url}`: {fault}"));
        let url = file.and_then(|file| Url::parse(&file).ok()).unwrap_or_else(|| url.clone());
        match fault {
            Fault::Changed => Err(Failure::ObjectChanged(url.to_string())),
            Fault::Unreadable(reason) => Err(Failure::BadObject { url, reason }),
            Fault::S3Refused(reason) => {
                self.refused_by.insert(worker);
                match self.refused_by.len() >= REFUSALS_MAX.min(cluster.fleet.live().count()) {
                    true => {
                        Err(Failure::BadObject { url, reason: format!("{reason} (on {address})") })
                    }
                    false => Ok(None),
                }
            }
            _ => Ok(None),
        }
    }

    /// Whether a worker is at it, and none has failed.
    pub fn is_untroubled(&self) -> bool {
        !self.asked.is_empty() && self.trouble.is_none()
    }

    /// Why there is no finding yet.
    pub fn obstacle(&self, url: &Url, cluster: &Cluster) -> String {
        self.trouble.clone().unwrap_or_else(|| match self.asked.first() {
            Some(&worker) => {
                format!("{} has no answer from S3 about `{url}`", cluster.address(worker))
            }
            None => "no worker is up".into(),
        })
    }
}
