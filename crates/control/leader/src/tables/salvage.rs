//! Saves the last copies that a worker has only under the names of versions that have ended.
//!
//! Each commit gives the files that it keeps new names, so a disk that comes back from a backup has them in a folder that
//! is garbage. No such folder is deleted until its worker has listed its store, and has linked what a table lacks.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Catalog, ManagedFile, Version};
use lazyjoin_model::{JobId, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Answer, Link, StoredCopy};

/// Before a disk that has refused the links is tried again.
const RETRY_GAP: Duration = Duration::from_secs(10);

/// Of one worker.
#[derive(Default)]
pub(super) struct Salvage {
    /// The folders that it has links to make from. It is `None` until it has listed its store.
    sources: Option<BTreeSet<JobId>>,
    /// The folders with tombstones that wait for that.
    garbage: BTreeSet<JobId>,
    /// The names for which its file has proved unsound.
    unsound: BTreeSet<SegmentId>,
    /// When it is to list its store again.
    pub due_at: Option<Duration>,
}

impl Salvage {
    /// The worker may have come back with another disk.
    pub fn await_listing(&mut self) {
        self.sources = None;
        self.unsound.clear();
    }

    /// Takes the listing of the whole store, and returns the links to ask for. `has_shown` is whether another worker
    /// is known to have its copy.
    pub fn links(
        &mut self,
        stored: &[StoredCopy],
        catalog: &Catalog,
        has_shown: impl Fn(WorkerId, SegmentId) -> bool,
    ) -> Vec<Link> {
        let ended = LazyCell::new(|| BTreeSet::from_iter(catalog.recovery().dropped()));
        let has_ended = |job| catalog.tables().version(job).is_none() && ended.contains(&job);
        let strays = stored.iter().filter(|it| has_ended(it.segment.job));
        let strays = BTreeMap::from_iter(strays.map(|it| ((it.bytes, it.checksum), it.segment)));
        let names = BTreeSet::from_iter(stored.iter().map(|it| it.segment));
        let tables = catalog.tables().all_named().take_while(|_| !strays.is_empty());
        let link = |ManagedFile { segment: to, file, stores }| {
            let from = *strays.get(&(file.stats.bytes, file.stats.checksum))?;
            let is_needless = names.contains(&to)
                || self.unsound.contains(&to)
                || stores.iter().any(|&holder| has_shown(holder, to));
            (!is_needless).then_some(Link { from, to, stats: file.stats })
        };
        let links = Vec::from_iter(tables.flat_map(|it| it.1.managed_files()).filter_map(link));
        self.sources = Some(links.iter().map(|it| it.from.job).collect());
        links
    }

    /// The next listing shows the new names, or which are still due if the table has changed meanwhile.
    pub fn linked(&mut self, answer: Answer, now: Duration) {
        self.due_at = Some(match answer {
            Answer::MissingCopies(missing) => {
                self.unsound.extend(missing);
                now
            }
            _ => now + RETRY_GAP,
        });
    }

    /// Returns those of these folders with tombstones, and of the ones given earlier, that may be deleted now.
    pub fn release(
        &mut self,
        garbage: impl IntoIterator<Item = JobId>,
        catalog: &Catalog,
    ) -> Vec<JobId> {
        self.garbage.extend(garbage);
        let may_wait = self.sources.is_none()
            && catalog.tables().all_named().any(|it| may_have_kept_files(it.1));
        let is_free = |job: &JobId| match &self.sources {
            Some(sources) => !sources.contains(job),
            None => !may_wait,
        };
        self.garbage.extract_if(.., is_free).collect()
    }
}

fn may_have_kept_files(Version { table, lineage, record, replicas, .. }: &Version) -> bool {
    let is_first = lineage.as_ref().is_some_and(|it| it.origin == table.job);
    !is_first || record.is_some() || replicas.is_some()
}
