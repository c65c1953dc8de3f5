//! Decides what becomes of each request, and counts. It does no I/O and reads no clock.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use hyper::{Method, Uri};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

/// Amazon does not say where it splits a bucket. Here a prefix is a key's first two folders: a table, and a job or a partition.
const PREFIX_FOLDERS: usize = 2;
/// The workers of the job that lazyjoin is sized for, which share one prefix's rates.
const FULL_SIZE_WORKERS: f64 = 400.0;

/// The default is what Amazon documents for S3, with faults more frequent than its own.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreLimits {
    /// The time from the end of a request to the first byte of its answer is drawn between these.
    pub latency_seconds: [f64; 2],
    pub connection_bytes_per_second: f64,
    /// For each prefix. One that has been idle takes a second's worth at once.
    pub writes_per_second: f64,
    pub reads_per_second: f64,
    /// The shares of requests that are never answered, and that get status 500. Neither kind reaches the server.
    pub hung_share: f64,
    pub failed_share: f64,
    /// The same seed gives the nth request the same latency and the same fault.
    pub seed: u64,
}

impl Default for StoreLimits {
    fn default() -> Self {
        Self {
            latency_seconds: [0.05, 0.1],
            connection_bytes_per_second: 75e6,
            writes_per_second: 3500.0,
            reads_per_second: 5500.0,
            hung_share: 0.001,
            failed_share: 0.002,
            seed: 0,
        }
    }
}

impl StoreLimits {
    /// The proxy only counts.
    pub const NONE: Self = Self {
        latency_seconds: [0.0; 2],
        connection_bytes_per_second: 1e18,
        writes_per_second: 1e18,
        reads_per_second: 1e18,
        hung_share: 0.0,
        failed_share: 0.0,
        seed: 0,
    };

    /// Gives each of so many workers the request rates that one has in the full-size job.
    pub fn for_workers(workers: usize, seed: u64) -> Self {
        let (full, share) = (Self::default(), workers as f64 / FULL_SIZE_WORKERS);
        Self {
            writes_per_second: full.writes_per_second * share,
            reads_per_second: full.reads_per_second * share,
            seed,
            ..full
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Get,
    Head,
    List,
    Put,
    /// The three steps of a multipart upload.
    Begin,
    Part,
    Complete,
    /// Of objects, or of an unfinished upload.
    Delete,
}

/// What the proxy has seen, by prefix and kind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoreCounts(pub BTreeMap<String, BTreeMap<Kind, Tally>>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// It includes those that were throttled, hung or failed.
    pub requests: u64,
    pub throttled: u64,
    pub hung: u64,
    pub failed: u64,
    /// The bodies of requests, whatever became of them, and those of the server's answers.
    pub bytes_in: u64,
    pub bytes_out: u64,
}

impl StoreCounts {
    /// Sums one figure over all prefixes, for the requests of some kinds.
    pub fn sum(&self, kinds: &[Kind], figure: impl Fn(&Tally) -> u64) -> u64 {
        let all = self.0.values().flatten();
        all.filter(|(kind, _)| kinds.contains(kind)).map(|(_, tally)| figure(tally)).sum()
    }

    pub(super) fn tally(&mut self, subject: &Subject) -> &mut Tally {
        self.0.entry(subject.prefix.clone()).or_default().entry(subject.kind).or_default()
    }
}

#[derive(Clone)]
pub(super) struct Subject {
    prefix: String,
    kind: Kind,
}

impl Subject {
    pub fn of(method: &Method, uri: &Uri) -> Self {
        let parameter = |name: &str| {
            let pairs = uri.query().unwrap_or_default().split('&');
            let mut pairs = pairs.map(|it| it.split_once('=').unwrap_or((it, "")));
            pairs.find(|(it, _)| *it == name).map(|(_, value)| value)
        };
        let key = uri.path().splitn(3, '/').nth(2).unwrap_or_default();
        let kind = match *method {
            Method::GET if key.is_empty() => Kind::List,
            Method::GET => Kind::Get,
            Method::HEAD => Kind::Head,
            Method::PUT if parameter("partNumber").is_some() => Kind::Part,
            Method::PUT => Kind::Put,
            Method::POST if parameter("uploads").is_some() => Kind::Begin,
            Method::POST if parameter("uploadId").is_some() => Kind::Complete,
            _ => Kind::Delete,
        };
        let key = parameter("prefix").map_or(key.into(), |it| it.replace("%2F", "/"));
        let folders = key.split_inclusive('/').filter(|it| it.ends_with('/'));
        Self { prefix: folders.take(PREFIX_FOLDERS).collect(), kind }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fate {
    Served,
    Throttled,
    Hung,
    Failed,
}

pub(super) struct Admission {
    pub limits: StoreLimits,
    pub counts: StoreCounts,
    random: StdRng,
    /// The requests that each prefix had left for its reads and for its writes, and when.
    allowances: HashMap<(String, bool), (f64, Instant)>,
}

impl Admission {
    pub fn new(limits: StoreLimits) -> Self {
        let random = StdRng::seed_from_u64(limits.seed);
        Self { limits, counts: StoreCounts::default(), random, allowances: HashMap::new() }
    }

    /// Returns the request's fate and its latency.
    pub fn admit(&mut self, subject: &Subject, now: Instant) -> (Fate, Duration) {
        let StoreLimits { latency_seconds: [least, most], hung_share, failed_share, .. } =
            self.limits;
        let latency = Duration::from_secs_f64(self.random.random_range(least..=most));
        let (draw, is_allowed) = (self.random.random::<f64>(), self.allows(subject, now));
        let tally = self.counts.tally(subject);
        tally.requests += 1;
        let (fate, count) = if !is_allowed {
            (Fate::Throttled, &mut tally.throttled)
        } else if draw < hung_share {
            (Fate::Hung, &mut tally.hung)
        } else if draw < hung_share + failed_share {
            (Fate::Failed, &mut tally.failed)
        } else {
            return (Fate::Served, latency);
        };
        *count += 1;
        (fate, latency)
    }

    fn allows(&mut self, subject: &Subject, now: Instant) -> bool {
        let is_read = matches!(subject.kind, Kind::Get | Kind::Head | Kind::List);
        let rate =
            if is_read { self.limits.reads_per_second } else { self.limits.writes_per_second };
        let burst = rate.max(1.0);
        let (left, at) =
            self.allowances.entry((subject.prefix.clone(), is_read)).or_insert((burst, now));
        *left = burst.min(*left + rate * (now - std::mem::replace(at, now)).as_secs_f64());
        let is_allowed = *left >= 1.0;
        *left -= f64::from(is_allowed);
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_prefix_has_its_own_rates_for_reads_and_for_writes() {
        let limits =
            StoreLimits { writes_per_second: 10.0, reads_per_second: 20.0, ..StoreLimits::NONE };
        let (mut admission, start) = (Admission::new(limits), Instant::now());
        let requests = [
            (Method::PUT, "/lake/t/a/x/0?partNumber=1&uploadId=u"),
            (Method::PUT, "/lake/t/b/0"),
            (Method::GET, "/lake?list-type=2&prefix=t%2Fa%2Fx%2F"),
        ];
        for tick in 0..=1005 {
            for (method, uri) in &requests {
                let now = start + Duration::from_millis(10 * tick);
                admission.admit(&Subject::of(method, &Uri::from_static(uri)), now);
            }
        }
        let served = [("t/a/", Kind::Part), ("t/b/", Kind::Put), ("t/a/", Kind::List)]
            .map(|(prefix, kind)| admission.counts.0[prefix][&kind])
            .map(|it| it.requests - it.throttled);
        assert!(matches!(served, [110, 110, 220 | 221]), "{served:?}");
    }

    #[test]
    fn a_seed_fixes_the_latencies_and_the_faults() {
        let subject = Subject::of(&Method::GET, &Uri::from_static("/lake/t/0"));
        let run = |seed| {
            let limits = StoreLimits { seed, reads_per_second: 1e9, ..StoreLimits::default() };
            let (mut admission, now) = (Admission::new(limits), Instant::now());
            let fates: Vec<_> = (0..100_000).map(|_| admission.admit(&subject, now)).collect();
            (fates, admission.counts.0["t/"][&Kind::Get])
        };
        let (fates, Tally { hung, failed, .. }) = run(1);
        assert!(fates == run(1).0 && fates != run(2).0);
        assert!(fates.iter().all(|(_, latency)| (50..=100).contains(&latency.as_millis())));
        assert!((70..130).contains(&hung) && (150..250).contains(&failed), "{hung} {failed}");
    }
}
