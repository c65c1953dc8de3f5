//! The sets of classes by which a refresh's scans choose rows. A worker loads a set when a scan first
//! needs it, and keeps one copy for as long as any open stage names it.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};

use lazyjoin_model::{Classes, KIB, Location, Side, StageKind, StagePlan, TableFile};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Scan, StageDescriptor};
use lazyjoin_rows::{ClassSet, ExecContext, KeyTest, Origin, Remote};
use rand::seq::SliceRandom;
use tokio::sync::OnceCell;

use super::class_lists::{Guidance, RangedFiles};
use super::{Steps, file_fault, page_spiller};
use crate::held;
use crate::node::Node;
use crate::objects::{Download, read_object};
use crate::pool::lock;
use crate::quota::Reservation;
use crate::waits::{Yielding, wait};

/// A set has some small files from each worker. One at a time, their round trips would take far longer
/// than their bytes.
const FILES_AT_ONCE: u64 = 8;
/// Up to this size, a file costs less than a second request for a part of it would.
const WHOLE_BYTES_MAX: u64 = 8 * KIB;
const FOOTER_BYTES_PER_GROUP: u64 = KIB / 2;

#[derive(Default)]
pub struct ClassSets(Mutex<Vec<Weak<SharedSet>>>);

/// The two sets of one stage.
#[derive(Clone)]
pub struct StageSets {
    classes: Classes,
    pub kind: StageKind,
    small: Side,
    /// Present if scans load only what they need of the sets.
    ranged: Option<Arc<RangedFiles>>,
    dirty: Arc<SharedSet>,
    wanted: Arc<SharedSet>,
}

struct SharedSet {
    files: Vec<TableFile>,
    classes: Classes,
    /// See [`StageHints::dirty_sum`](lazyjoin_model::StageHints::dirty_sum).
    sum: Option<u64>,
    loaded: OnceCell<(Arc<ClassSet>, Reservation)>,
}

impl ClassSets {
    pub fn of(
        &self,
        stage @ StageDescriptor { plan, dirty, wanted }: &StageDescriptor,
    ) -> StageSets {
        let dirty = self.shared(dirty, plan.classes, plan.hints.dirty_sum);
        let wanted = self.shared(wanted, plan.classes, None);
        let (small, ranged) = (plan.big.other(), RangedFiles::of(stage).map(Arc::new));
        StageSets { classes: plan.classes, kind: plan.kind, small, ranged, dirty, wanted }
    }

    fn shared(&self, files: &[TableFile], classes: Classes, sum: Option<u64>) -> Arc<SharedSet> {
        let mut open = lock(&self.0);
        open.retain(|set| set.strong_count() > 0);
        open.iter().filter_map(Weak::upgrade).find(|set| set.files == files).unwrap_or_else(|| {
            let set =
                Arc::new(SharedSet { files: files.into(), classes, sum, loaded: OnceCell::new() });
            open.push(Arc::downgrade(&set));
            set
        })
    }
}

impl StageSets {
    pub fn apply_to(&self, scan: &Scan) -> bool {
        self.kind.is_search() || scan.only_dirty || scan.number.is_some()
    }

    /// `None` if the scan needs whole sets instead.
    pub async fn guidance(&self, scan: &Scan, node: &Arc<Node>) -> Result<Option<Guidance>, Fault> {
        Ok(match (self.kind, &self.ranged, scan.number) {
            (StageKind::Map(_) | StageKind::Compare, _, Some(number)) => {
                Some(Guidance::Map(number))
            }
            (_, Some(files), Some(number)) => Some(Guidance::List(files.list(number, node).await?)),
            (_, files, _) => files.clone().map(Guidance::Ranges),
        })
    }

    /// One scan loads a set, on a compute thread. The others wait for it without one.
    pub async fn test(
        &self,
        side: Side,
        node: &Arc<Node>,
        terms: Yielding,
        steps: &Steps,
    ) -> Result<KeyTest, Fault> {
        let dirty = self.dirty.get(node, terms.clone(), steps).await?;
        let wanted = match side == self.small && self.kind != StageKind::Strike {
            true => Some(self.wanted.get(node, terms, steps).await?),
            false => None,
        };
        Ok(KeyTest { classes: self.classes, set: dirty, other_set: wanted, sieve: None })
    }
}

impl SharedSet {
    async fn get(
        &self,
        node: &Arc<Node>,
        terms: Yielding,
        steps: &Steps,
    ) -> Result<Arc<ClassSet>, Fault> {
        let loading = self.loaded.get_or_try_init(|| {
            let (node, mut files, steps) = (node.clone(), self.files.clone(), steps.clone());
            // Or every worker would ask the same holder at the same time.
            files.shuffle(&mut rand::rng());
            let (classes, sum) = (self.classes, self.sum);
            terms.run(move |cancelled| {
                let load = |sum| load(&node, &files, (classes, sum), cancelled, &steps);
                // Whole files have checksums, which tell a damaged copy from a sound one.
                sum.and_then(|_| load(sum).ok()).map_or_else(|| load(None), Ok)
            })
        });
        Ok(loading.await?.0.clone())
    }
}

/// With a `sum` to check them by, it fetches the classes without their digests.
fn load(
    node: &Arc<Node>,
    files: &[TableFile],
    (classes, sum): (Classes, Option<u64>),
    cancelled: &Arc<AtomicBool>,
    steps: &Steps,
) -> Result<(Arc<ClassSet>, Reservation), Fault> {
    steps.store(1, Ordering::Relaxed);
    let rows = files.iter().map(|file| file.stats.rows).sum();
    let memory = node.runs.open_joins.charge(StagePlan::set_bytes(rows));
    let (mut set, page_spiller) =
        (ClassSet::with_room(rows, classes), page_spiller(node, Default::default()));
    let context = ExecContext { memory_bytes: node.budget.scan_bytes() as usize, cancelled, steps };
    let files = files.iter().filter(|file| file.stats.rows > 0);
    let largest = files.clone().map(|file| file.stats.bytes).max().unwrap_or(0).max(1);
    let ahead = (node.budget.scan_bytes() / 2 / largest).min(FILES_AT_ONCE).saturating_sub(1);
    let mut readings = files.map(|file| match (&file.location, file.stats.bytes) {
        (Location::Object(object), _) if ahead == 0 => (file, Err(object)),
        (_, bytes) if sum.is_some() && bytes > WHOLE_BYTES_MAX => {
            (file, Ok(held::begin(node, read_classes(node.clone(), file.clone()))))
        }
        (Location::Object(object), bytes) => (file, Ok(read_object(node, object, bytes, 0..bytes))),
        _ => (file, Ok(held::read_whole(node, file))),
    });
    let mut under_way = VecDeque::from_iter(readings.by_ref().take(ahead as usize));
    let mut found_sum = 0u64;
    loop {
        under_way.extend(readings.next());
        let Some((file, reading)) = under_way.pop_front() else { break };
        let of_the_set = |fault| of_the_set(file, fault);
        let remote: Rc<dyn Remote> = match reading {
            Ok(reading) => Rc::new(wait(reading).map_err(of_the_set)?),
            Err(large) => Download::of(node, large, file.stats.bytes, cancelled, steps),
        };
        let added =
            set.add_file((Origin::Remote(&remote), file.stats.rows), &page_spiller, context);
        found_sum = found_sum.wrapping_add(added.map_err(|it| of_the_set(file_fault(it)))?);
    }
    tracing::debug!(classes = rows, is_partial = sum.is_some(), "set");
    sum.is_none_or(|it| it == found_sum).then(|| (Arc::new(set), memory)).ok_or(Fault::Changed)
}

/// The leader would take these faults to be about the file that is scanned.
pub fn of_the_set(file: &TableFile, fault: Fault) -> Fault {
    match fault {
        Fault::Changed | Fault::Missing | Fault::Unreadable(_) => {
            Fault::Unreadable(format!("the changed keys in `{}`: {fault}", file.location))
        }
        fault => fault,
    }
}

/// The file, with zeros in place of all but its classes and its footer. Nothing is checked.
async fn read_classes(node: Arc<Node>, file: TableFile) -> Result<Vec<u8>, Fault> {
    let bytes = file.stats.bytes;
    let read = async |range: Range<u64>, all: &mut [u8]| {
        let part = &mut all[range.start as usize..range.end as usize];
        let found = match &file.location {
            Location::Object(object) => read_object(&node, object, bytes, range).await?,
            _ => held::read(&node, &file, range, Some).await?,
        };
        (found.len() == part.len()).then(|| part.copy_from_slice(&found)).ok_or(Fault::Changed)
    };
    let mut all = vec![0; bytes as usize];
    let tail_bytes = FOOTER_BYTES_PER_GROUP * (2 + u64::from(file.stats.parts_max));
    read(bytes.saturating_sub(tail_bytes)..bytes, &mut all).await?;
    for range in ClassSet::ranges_in_file(&all, bytes).ok_or(Fault::Changed)? {
        read(range, &mut all).await?;
    }
    Ok(all)
}
