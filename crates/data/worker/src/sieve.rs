//! Builds a join's sieve when a scan first needs it, and gives other workers the keys for theirs.
//!
//! The keys of a split are read from its file by whichever holder is asked. So they need no runs, and
//! the scheduler knows nothing of them. A worker that can reach no holder asks others to ask for it.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use lazyjoin_model::{JobId, Location, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::DataRequest;
use lazyjoin_protocol::session::{JobDescriptor, Sample, SieveDescriptor};
use lazyjoin_rows::{KeyTest, SieveBuilder, sieve_keys};
use rand::seq::SliceRandom;
use tokio::sync::OnceCell;

use crate::compute::{Steps, read_for_planner};
use crate::held;
use crate::node::Node;
use crate::pool::{Lane, lock};
use crate::quota::Reservation;
use crate::transfer::TransferError;
use crate::waits::InputWatch;

const SPLITS_AT_ONCE: usize = 8;
/// The second source of a split is asked this much later than the first, so that a paused one costs
/// little. If that is slow too, the cause may be this worker's own link.
const FIRST_HEDGE: Duration = Duration::from_millis(300);
const LATER_HEDGES: Duration = Duration::from_secs(5);
const RELAYS_MAX: usize = 8;

/// The sieves of the open jobs.
#[derive(Default)]
pub struct Sieves(Mutex<HashMap<JobId, Weak<JobSieve>>>);

pub struct JobSieve {
    job: Arc<JobDescriptor>,
    /// The keys that this worker has read, for each split, as far as its memory allows.
    read: Vec<tokio::sync::Mutex<Option<(Bytes, Reservation)>>>,
    /// They are asked last.
    failed: Mutex<HashSet<KeysOrigin>>,
    built: OnceCell<(KeyTest, Reservation)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum KeysOrigin {
    Here,
    Holder(WorkerId),
    Relay(WorkerId),
}

impl Sieves {
    pub fn open(&self, job: &Arc<JobDescriptor>) -> Option<Arc<JobSieve>> {
        let read = job.sieve.as_ref()?.splits.iter().map(|_| Default::default()).collect();
        let (failed, built) = Default::default();
        let sieve = Arc::new(JobSieve { job: job.clone(), read, failed, built });
        let mut open = lock(&self.0);
        open.retain(|_, sieve| sieve.strong_count() > 0);
        open.insert(job.job, Arc::downgrade(&sieve));
        Some(sieve)
    }
}

/// Answers [`DataRequest::SieveKeys`].
pub async fn serve(
    node: Arc<Node>,
    job: JobId,
    split: u32,
    is_holder: bool,
) -> Result<Bytes, Fault> {
    let sieve = lock(&node.sieves.0).get(&job).and_then(Weak::upgrade);
    let sieve = sieve.filter(|it| (split as usize) < it.read.len()).ok_or(Fault::Missing)?;
    match is_holder {
        true => sieve.read(&node, split).await,
        false => sieve.fetch(&node, split, sieve.sources(split, None)).await,
    }
}

impl JobSieve {
    /// One scan builds it, and the others wait for that without a thread.
    pub async fn test(
        &self,
        node: &Arc<Node>,
        me: Option<WorkerId>,
        steps: &Steps,
    ) -> Result<KeyTest, Fault> {
        Ok(self.built.get_or_try_init(|| self.build(node, me, steps)).await?.0.clone())
    }

    async fn build(
        &self,
        node: &Arc<Node>,
        me: Option<WorkerId>,
        steps: &Steps,
    ) -> Result<(KeyTest, Reservation), Fault> {
        let memory = node.runs.open_joins.charge(self.descriptor().plan.bytes());
        let (mut splits, mut relays) =
            (Vec::from_iter(0..self.read.len() as u32), node.peers.ids());
        splits.shuffle(&mut rand::rng());
        relays.shuffle(&mut rand::rng());
        let fetch = |split| {
            let mut sources = self.sources(split, me);
            let is_other =
                |&&it: &&WorkerId| Some(it) != me && !sources.contains(&KeysOrigin::Holder(it));
            let others = Vec::from_iter(relays.iter().filter(is_other).take(RELAYS_MAX));
            sources.extend(others.into_iter().copied().map(KeysOrigin::Relay));
            let ask_heirs = move |fault| {
                let (scan, holders) = &self.descriptor().splits[split as usize];
                let heirs = held::possible_heirs(node, &scan.location, holders);
                self.fetch(node, split, heirs.into_iter().map(KeysOrigin::Holder).collect())
                    .map_err(|_| fault)
            };
            async move { (split, self.fetch(node, split, sources).or_else(ask_heirs).await) }
        };
        let mut fetched = futures::stream::iter(splits).map(fetch).buffer_unordered(SPLITS_AT_ONCE);
        let mut builder = SieveBuilder::new(self.descriptor().plan);
        while let Some((split, keys)) = fetched.next().await {
            let keys = keys?;
            let added = node.compute.run_in(Lane::Urgent(0), move |_| builder.add(split, &keys));
            builder = added
                .await
                .ok_or_else(|| Fault::Transfer("keys were damaged on their way".into()))?;
            steps.fetch_add(1, Ordering::Relaxed);
        }
        Ok((builder.finish(), memory))
    }

    /// All workers ask the holders in the same order, so that only one of them reads the keys.
    fn sources(&self, split: u32, me: Option<WorkerId>) -> Vec<KeysOrigin> {
        let (scan, holders) = &self.descriptor().splits[split as usize];
        let source = |&it| if Some(it) == me { KeysOrigin::Here } else { KeysOrigin::Holder(it) };
        let mut sources = Vec::from_iter(holders.iter().map(source));
        sources.rotate_left(split as usize % holders.len().max(1));
        // Anyone can read an object, and a stored file may have been copied here since the join began.
        if !matches!(scan.location, Location::Input(_)) && !sources.contains(&KeysOrigin::Here) {
            sources.push(KeysOrigin::Here);
        }
        sources
    }

    /// Any failure is a [`Fault::Transfer`], since the leader would take another to be about the file
    /// that is scanned.
    async fn fetch(
        &self,
        node: &Arc<Node>,
        split: u32,
        mut sources: Vec<KeysOrigin>,
    ) -> Result<Bytes, Fault> {
        sources.sort_by_cached_key(|source| lock(&self.failed).contains(source));
        let (mut untried, mut asked) = (sources.into_iter(), FuturesUnordered::new());
        let (mut reason, mut hedge) = ("no worker has them".to_owned(), FIRST_HEDGE);
        loop {
            asked.extend(untried.next().map(async |it| (it, self.ask(node, split, it).await)));
            match tokio::time::timeout(hedge, asked.next()).await {
                Err(_) => hedge = LATER_HEDGES,
                Ok(Some((_, Ok(keys)))) => return Ok(keys),
                Ok(Some((source, Err(error)))) => {
                    lock(&self.failed).insert(source);
                    reason = error.into_reason();
                }
                Ok(None) => {
                    let file = &self.descriptor().splits[split as usize].0.location;
                    return Err(Fault::Transfer(format!("the keys of `{file}`: {reason}")));
                }
            }
        }
    }

    async fn ask(
        &self,
        node: &Arc<Node>,
        split: u32,
        source: KeysOrigin,
    ) -> Result<Bytes, TransferError> {
        let (KeysOrigin::Holder(peer) | KeysOrigin::Relay(peer)) = source else {
            return self.read(node, split).await.map_err(TransferError::Local);
        };
        let (job, is_holder) = (self.job.job, source == KeysOrigin::Holder(peer));
        let (peer, request) =
            (node.peers.get(peer), DataRequest::SieveKeys { job, split, is_holder });
        node.connections.bytes(&peer, &request).await
    }

    async fn read(&self, node: &Arc<Node>, split: u32) -> Result<Bytes, Fault> {
        let mut kept = self.read[split as usize].lock().await;
        if let Some((keys, _)) = &*kept {
            return Ok(keys.clone());
        }
        let (spec, schemas) = (self.job.spec.clone(), self.job.schemas.clone());
        let (plan, scan) =
            (self.descriptor().plan, self.descriptor().splits[split as usize].0.clone());
        let wanted =
            Sample { spec, schemas, seed: 0, scan, keys_max: 0, narrow: None, census: None };
        let watch = InputWatch::default();
        let keys =
            read_for_planner(node, wanted, false, &watch, move |resolved, split, context| {
                sieve_keys(resolved, plan, split, context)
            });
        let keys = Bytes::from(keys.await?);
        let memory = node.runs.open_joins.charge(keys.len() as u64);
        if node.runs.open_joins.used_bytes() <= node.budget.runs.memory_bytes / 2 {
            *kept = Some((keys.clone(), memory));
        }
        Ok(keys)
    }

    fn descriptor(&self) -> &SieveDescriptor {
        self.job.sieve.as_ref().expect("it was opened for a job that has one")
    }
}
