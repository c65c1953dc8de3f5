//! The policy: which pull comes next, and when to ask for another claim.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lazyjoin_model::{JobId, TINY_PULL_BYTES, WorkerId, are_pulls_tiny};

use super::Pulling;
use super::needs::{Batch, Needs};

/// Fewer leave a link idle, and many more drown a slow one.
pub const PULLS_IN_FLIGHT: usize = 8;
/// How many pulls that are much slower than the rest may run besides those.
pub const STRAGGLERS_MAX: usize = 6;
/// In a crowd, tiny pulls are held to these bounds instead, by how many have lately ended.
const TINY_PULLS_MIN: usize = 3;
const TINY_STRAGGLERS_MAX: usize = 48;
const WEIGHT_MIN: f32 = 0.1;
/// With few peers, each may serve up to this many at once. With many, each serves one.
const PULLS_PER_PEER_MAX: usize = 4;
/// How many pulls should be ready to start, to last until a new claim can arrive.
const PULLS_READY: usize = 4;

/// While its batch can still grow, a pull is worth delaying until it has this part of what a sender
/// will have for the claim in the end. Small pulls cost more CPU, and compress worse.
const SMALL_PULL_DIVISOR: u64 = 4;
/// The largest of so many is large enough, and to look at a thousand costs more than a tiny pull.
const BATCHES_COMPARED: usize = 32;
/// Small pulls start only while fewer than this many pulls are in flight, and only this often.
const PULLS_WHEN_IDLE: usize = 2;
pub const SMALL_PULL_GAP: Duration = Duration::from_millis(20);

/// A worker that cannot keep up with its joins should leave the claims to others.
const UNJOINED_CLAIMS_PER_JOIN: usize = 8;
pub const OPEN_CLAIMS: std::ops::Range<usize> = 4..256;

pub struct Choice {
    /// A position among the claims.
    pub claim: usize,
    pub from: WorkerId,
    pub is_small: bool,
    pub weight: f32,
}

/// How busy the worker is with pulls from others.
struct Load {
    /// The peers that are the first source of something, and those of them that deliver well.
    senders: usize,
    healthy: usize,
    pulls_max: usize,
    occupied: usize,
}

impl Load {
    fn slots(&self) -> usize {
        self.pulls_max.min(self.healthy.max(1) * PULLS_PER_PEER_MAX)
    }

    fn per_peer(&self, pulls: usize) -> usize {
        pulls.div_ceil(self.healthy.max(1))
    }
}

impl Pulling {
    pub(super) fn choose(&self, now: Instant) -> Option<Choice> {
        if !self.is_busy() {
            return None;
        }
        let load = self.load();
        let local_max = if load.senders == 0 { self.limits.local_pulls } else { 1 };
        let rested = self.small_pull_began.is_none_or(|began| now - began >= SMALL_PULL_GAP);
        let small_allowed = rested && load.occupied < PULLS_WHEN_IDLE;
        let per_peer = if load.occupied < load.slots() { load.per_peer(load.slots()) } else { 0 };
        if per_peer == 0 && self.pulls_from(self.me) >= local_max {
            return None;
        }
        // Each peer gets a first pull before any gets a second. With no slot, only a local one can start.
        (per_peer.min(1)..=per_peer).find_map(|pulls_max| {
            let is_free = |peer| {
                let pulls_max = if peer == self.me { local_max } else { pulls_max };
                pulls_max > 0 && self.is_healthy(peer) && self.pulls_from(peer) < pulls_max
            };
            self.best(&load, is_free).filter(|choice| small_allowed || !choice.is_small)
        })
    }

    /// From the oldest claim that has a pull worth making, or else the largest of the small pulls.
    fn best(&self, load: &Load, is_free: impl Fn(WorkerId) -> bool) -> Option<Choice> {
        let mut largest_small: Option<(u64, Choice)> = None;
        for (claim, needs) in self.claims.iter().enumerate() {
            let mut free = needs.batches().filter(|batch| is_free(batch.from));
            // Sizes are compared coarsely, or every receiver would go to the same sender.
            let size = |batch: &&Batch| Reverse(needs.expected_bytes(batch).checked_ilog2());
            let batch = if needs.is_growing() {
                free.take(BATCHES_COMPARED).min_by_key(size)
            } else {
                free.next()
            };
            let Some(batch) = batch else { continue };
            let (bytes, is_small) = (needs.expected_bytes(batch), is_small(needs, batch, load));
            let choice =
                Choice { claim, from: batch.from, is_small, weight: weight(needs, batch, load) };
            if !is_small {
                return Some(choice);
            } else if largest_small.as_ref().is_none_or(|&(largest, _)| bytes > largest) {
                largest_small = Some((bytes, choice));
            }
        }
        largest_small.map(|(_, choice)| choice)
    }

    pub(super) fn hungry_job(&self) -> Option<JobId> {
        let mut jobs = self.jobs.iter().filter(|(_, job)| job.may_say_hungry).map(|(&id, _)| id);
        jobs.find(|&job| self.has_room(job) && self.is_running_short(job))
    }

    fn has_room(&self, job: JobId) -> bool {
        let block_bytes: u64 = self.claims.iter().map(Needs::block_bytes).sum();
        let room = self.limits.block_bytes_max.saturating_sub(block_bytes);
        // So that a job whose claims are stuck cannot shut another out.
        let Some(newest) = self.claims.iter().rfind(|needs| needs.claim.id.job == job) else {
            return room > 0;
        };
        let unjoined = self.claims.iter().filter(|needs| needs.is_fetched()).count();
        let wanted: u64 = self.claims.iter().map(|needs| u64::from(needs.wanted_count)).sum();
        let open_max = if wanted < self.limits.wanted_splits_max {
            OPEN_CLAIMS.end
        } else {
            OPEN_CLAIMS.start
        };
        newest.claim.bytes <= room
            && unjoined < UNJOINED_CLAIMS_PER_JOIN * self.limits.joins
            && self.claims.len() < open_max
    }

    /// Whether too few good pulls are in flight or ready. A backlog at one peer does not count,
    /// since it cannot fill the link.
    fn is_running_short(&self, job: JobId) -> bool {
        let load = self.load();
        let is_alone = load.senders == 0;
        let enough =
            if is_alone { self.limits.local_pulls + 1 } else { load.slots() + PULLS_READY };
        let ready = self.claims.iter().flat_map(|needs| {
            needs.batches().filter(|batch| !is_small(needs, batch, &load)).map(|batch| batch.from)
        });
        let peers = self.flights.values().map(|flight| flight.batch.from).chain(ready);
        let mut counts = BTreeMap::<WorkerId, usize>::new();
        let mut supply = peers.filter(|&peer| (peer == self.me) == is_alone).filter(|&peer| {
            let count = counts.entry(peer).or_default();
            *count += 1;
            *count <= load.per_peer(enough) && self.is_healthy(peer)
        });
        // A claim may be fetched from a second source when no first one answers.
        let has_none = self.claims.iter().all(|needs| needs.claim.id.job != job);
        (is_alone || load.healthy > 0 || has_none) && supply.nth(enough - 1).is_none()
    }

    fn load(&self) -> Load {
        let remote = || self.flights.values().filter(|flight| flight.batch.from != self.me);
        let stragglers = remote().filter(|flight| flight.straggles).count();
        let of_job = |job: &super::Job| {
            // Beyond so many, the count changes nothing.
            let healthy =
                job.routes.senders().filter(|&peer| peer != self.me && self.is_healthy(peer));
            (
                healthy.take(PULLS_IN_FLIGHT + PULLS_READY).count(),
                job.routes.senders_besides(self.me),
            )
        };
        let (healthy, senders) = self.jobs.values().map(of_job).max().unwrap_or_default();
        // A tiny answer comes all at once, so TCP cannot keep a slow link's queue short, and only
        // the count of pulls can. A pull that is stuck at a slow sender costs this link nothing.
        let is_tiny = |needs: &Needs| are_pulls_tiny(needs.claim.bytes, senders);
        let (pulls_max, stragglers_max) = match self.lately_ended.len() {
            ended if !self.claims.is_empty() && self.claims.iter().all(is_tiny) => {
                ((TINY_PULLS_MIN + ended / 2).min(PULLS_IN_FLIGHT), ended.min(TINY_STRAGGLERS_MAX))
            }
            _ => (PULLS_IN_FLIGHT, STRAGGLERS_MAX),
        };
        let occupied = remote().count() - stragglers.min(stragglers_max);
        Load { senders, healthy, pulls_max, occupied }
    }

    fn is_healthy(&self, peer: WorkerId) -> bool {
        !self.reach.avoids(peer)
            && !self.flights.values().any(|flight| flight.straggles && flight.batch.from == peer)
    }

    fn pulls_from(&self, peer: WorkerId) -> usize {
        self.flights.values().filter(|flight| flight.batch.from == peer).count()
    }
}

/// The part of a full pull that this is. A sender with few rows must not look slow for that.
fn weight(needs: &Needs, batch: &Batch, load: &Load) -> f32 {
    let full = (needs.claim.bytes / (load.senders as u64 + 1)).clamp(1, TINY_PULL_BYTES);
    (needs.expected_bytes(batch) as f32 / full as f32).clamp(WEIGHT_MIN, 1.0)
}

fn is_small(needs: &Needs, batch: &Batch, load: &Load) -> bool {
    let share = needs.claim.bytes / (load.senders as u64 + 1);
    let enough = (share / SMALL_PULL_DIVISOR).max(TINY_PULL_BYTES.min(share * 2 / 3));
    needs.is_growing() && needs.expected_bytes(batch) < enough
}
