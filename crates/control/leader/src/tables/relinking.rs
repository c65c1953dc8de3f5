//! Repairs a file once, however many versions of its table name it.
//!
//! Versions share files by hard links, under names of their own. So one name is fetched, that of the table's
//! present version first, and the worker that then has the file links the others. A link counts as any copy
//! that a worker is found to have: once the worker has confirmed it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use lazyjoin_model::{Checksum, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Link, Question};
use lazyjoin_scheduler::Copies;

use super::placement::Shortage;
use crate::cluster::outbox::{Outbox, Topic};
use crate::cluster::views::Observer;

const BATCH_LINKS_MAX: usize = 4096;
/// A worker has failed at a link that is not credited by then.
const LINKING_MAX: Duration = Duration::from_secs(30);

/// A table's name, and the size and checksum of a file.
type Contents<'a> = (&'a str, u64, Checksum);

#[derive(Default)]
pub(super) struct Relinking {
    /// Who was asked for each name that is still short of copies, and when.
    asked: BTreeMap<SegmentId, (WorkerId, Duration)>,
    /// Until when the workers that have failed at a link get whole copies instead.
    failing: BTreeMap<WorkerId, Duration>,
    due: BTreeMap<WorkerId, Vec<Link>>,
}

impl Relinking {
    /// Leaves only those of the `shortages` that are to be fetched now.
    pub fn sift(
        &mut self,
        shortages: &mut BTreeMap<SegmentId, Shortage>,
        copies: &Copies,
        cluster: Observer,
    ) {
        let (tables, fleet) = (cluster.log.catalog().tables(), cluster.fleet);
        self.asked.retain(|name, &mut (worker, at)| {
            let is_due = shortages.get(name).is_some_and(|it| !it.file.holders.contains(&worker));
            if is_due && fleet.now() > at + LINKING_MAX {
                self.failing.insert(worker, fleet.now() + LINKING_MAX);
            }
            is_due && fleet.is_live(worker) && !self.failing.contains_key(&worker)
        });
        self.failing.retain(|_, until| fleet.now() < *until);
        let contents = |name: SegmentId, it: &Shortage| {
            let table = &tables.version(name.job).expect("it has the file").name;
            (table.as_str(), it.file.stats.bytes, it.file.stats.checksum)
        };
        let stored = stored(shortages.iter().map(|(&name, it)| contents(name, it)), cluster);
        let mut names = Vec::from_iter(shortages.keys().copied());
        names.sort_by_cached_key(|&it| (!copies.is_wanted(it), tables.name_of(it.job).is_none()));
        let mut fetched = HashSet::new();
        for name in names {
            let (shortage, file) = (&shortages[&name], contents(name, &shortages[&name]));
            let twins = stored.get(&file).filter(|_| !copies.is_wanted(name));
            if self.is_linked(name, shortage, twins, cluster)
                || !fetched.insert((file, shortage.redundancy, sorted(&shortage.sources)))
            {
                shortages.remove(&name);
            }
        }
    }

    /// Whether a link is on its way, or is due. `twins` has a name under which each worker stores the same bytes.
    fn is_linked(
        &mut self,
        to: SegmentId,
        shortage: &Shortage,
        twins: Option<&BTreeMap<WorkerId, SegmentId>>,
        cluster: Observer,
    ) -> bool {
        let (roster, fleet) = (cluster.catalog().roster(), cluster.fleet);
        if self.asked.contains_key(&to) {
            return true;
        }
        let staying = || shortage.sources.iter().copied().filter(|&it| roster.stays(it));
        let helps = |&(&worker, _): &(&WorkerId, &SegmentId)| {
            !shortage.file.holders.contains(&worker)
                && !self.failing.contains_key(&worker)
                && roster.stays(worker)
                && fleet.takes_work(worker)
                && (staying().next().is_none()
                    || roster.spreads(shortage.redundancy, staying().chain([worker])))
        };
        let Some((&worker, &from)) = twins.into_iter().flatten().find(helps) else { return false };
        let due = self.due.entry(worker).or_default();
        let is_linking = cluster.outbox.is_asking(worker, |it| matches!(it, Topic::Relinked(_)));
        if !is_linking && due.len() < BATCH_LINKS_MAX {
            due.push(Link { from, to, stats: shortage.file.stats });
            self.asked.insert(to, (worker, fleet.now()));
        }
        true
    }

    pub fn ask(&mut self, outbox: &mut Outbox) {
        for (worker, links) in std::mem::take(&mut self.due) {
            if !links.is_empty() {
                let topic = Topic::Relinked(links.iter().map(|it| it.to).collect());
                outbox.ask(worker, Question::Adopt(links), topic);
            }
        }
    }

    /// The worker has failed at a whole batch. Where it has failed at some links, those are tried again.
    pub fn note_refusal(&mut self, worker: WorkerId, now: Duration) {
        self.failing.insert(worker, now + LINKING_MAX);
    }

    /// The name is tried again, from a twin that the worker has not reported lost.
    pub fn note_missing(&mut self, name: SegmentId) {
        self.asked.remove(&name);
    }

    /// The worker's questions have ended with its session.
    pub fn forget(&mut self, worker: WorkerId) {
        self.asked.retain(|_, it| it.0 != worker);
        self.failing.remove(&worker);
    }
}

/// The workers that store each of these files, under any name.
fn stored<'a>(
    wanted: impl Iterator<Item = Contents<'a>>,
    cluster: Observer<'a>,
) -> HashMap<Contents<'a>, BTreeMap<WorkerId, SegmentId>> {
    let mut stored = HashMap::<_, BTreeMap<_, _>>::from_iter(wanted.map(|it| (it, [].into())));
    let tables = BTreeSet::from_iter(stored.keys().map(|it| it.0));
    let versions = cluster.log.catalog().tables().versions();
    for version in versions.filter(|it| tables.contains(it.name.as_str())) {
        for it in version.managed_files() {
            let contents = (version.name.as_str(), it.file.stats.bytes, it.file.stats.checksum);
            if let Some(names) = stored.get_mut(&contents) {
                names.extend(it.stores.iter().map(|&worker| (worker, it.segment)));
            }
        }
    }
    stored
}

fn sorted(workers: &[WorkerId]) -> BTreeSet<WorkerId> {
    workers.iter().copied().collect()
}
