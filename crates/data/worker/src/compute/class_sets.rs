//! The sets of classes by which a refresh's scans choose rows. A worker loads a set when a scan first
//! needs it, and keeps one copy for as long as any open stage names it.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};

use lazyjoin_model::{Classes, Location, Side, StageKind, StagePlan, TableFile};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Scan, StageDescriptor};
use lazyjoin_rows::{ClassSet, ExecContext, KeyTest, Origin, Remote};
use rand::seq::SliceRandom;
use tokio::sync::OnceCell;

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

#[derive(Default)]
pub struct ClassSets(Mutex<Vec<Weak<SharedSet>>>);

/// The two sets of one stage.
#[derive(Clone)]
pub struct StageSets {
    classes: Classes,
    is_strike: bool,
    small: Side,
    dirty: Arc<SharedSet>,
    wanted: Arc<SharedSet>,
}

struct SharedSet {
    files: Vec<TableFile>,
    classes: Classes,
    loaded: OnceCell<(Arc<ClassSet>, Reservation)>,
}

impl ClassSets {
    pub fn of(&self, StageDescriptor { plan, dirty, wanted }: &StageDescriptor) -> StageSets {
        let (dirty, wanted) = (self.shared(dirty, plan.classes), self.shared(wanted, plan.classes));
        let is_strike = plan.kind == StageKind::Strike;
        StageSets { classes: plan.classes, is_strike, small: plan.big.other(), dirty, wanted }
    }

    fn shared(&self, files: &[TableFile], classes: Classes) -> Arc<SharedSet> {
        let mut open = lock(&self.0);
        open.retain(|set| set.strong_count() > 0);
        open.iter().filter_map(Weak::upgrade).find(|set| set.files == files).unwrap_or_else(|| {
            let set = Arc::new(SharedSet { files: files.into(), classes, loaded: OnceCell::new() });
            open.push(Arc::downgrade(&set));
            set
        })
    }
}

impl StageSets {
    pub fn apply_to(&self, scan: &Scan) -> bool {
        self.is_strike || scan.only_dirty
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
        let wanted = match side == self.small && !self.is_strike {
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
            let classes = self.classes;
            terms.run(move |cancelled| load(&node, &files, classes, cancelled, &steps))
        });
        Ok(loading.await?.0.clone())
    }
}

fn load(
    node: &Arc<Node>,
    files: &[TableFile],
    classes: Classes,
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
        (Location::Object(object), bytes) => (file, Ok(read_object(node, object, bytes, 0..bytes))),
        _ => (file, Ok(held::read_whole(node, file))),
    });
    let mut under_way = VecDeque::from_iter(readings.by_ref().take(ahead as usize));
    loop {
        under_way.extend(readings.next());
        let Some((file, reading)) = under_way.pop_front() else { break };
        let of_the_set = |fault| match fault {
            // The leader would take these to be about the file that is scanned.
            Fault::Changed | Fault::Missing | Fault::Unreadable(_) => {
                Fault::Unreadable(format!("the changed keys in `{}`: {fault}", file.location))
            }
            fault => fault,
        };
        let remote: Rc<dyn Remote> = match reading {
            Ok(reading) => Rc::new(wait(reading).map_err(of_the_set)?),
            Err(large) => Download::of(node, large, file.stats.bytes, cancelled, steps),
        };
        let added =
            set.add_file((Origin::Remote(&remote), file.stats.rows), &page_spiller, context);
        added.map_err(|error| of_the_set(file_fault(error)))?;
    }
    Ok((Arc::new(set), memory))
}
