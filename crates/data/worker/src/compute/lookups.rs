//! Loads the tables in which a join's tasks look rows up. A worker does so once for the join, while the
//! scans run. It reads each file itself: from its own disk, from object storage, or from the file's holders.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lazyjoin_model::{Failure, Location, MIB, TableFile, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{JobDescriptor, Scan};
use lazyjoin_rows::{ExecContext, FileError, LookupRows, ResolvedJoin, cancellable};
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use super::scan_file::ScanFile;
use super::{Steps, file_fault, for_question, page_spiller};
use crate::held::HeldFile;
use crate::node::Node;
use crate::objects::{DeleteCache, resolve_deletes};
use crate::pool::{Lane, lock};
use crate::quota::Reservation;
use crate::waits::InputWatch;

pub struct Lookups {
    job: Arc<JobDescriptor>,
    /// It holds the tables.
    resolved: ResolvedJoin,
    steps: Steps,
    loaded: OnceCell<Reservation>,
    /// The files whose copies here have failed their checksums. Later tries fetch them.
    damaged_here: Mutex<BTreeSet<Location>>,
}

impl Lookups {
    /// The first try at loading them goes on until the handle is dropped. If it fails, each task makes another.
    pub fn open(
        job: &Arc<JobDescriptor>,
        resolved: &ResolvedJoin,
        node: &Arc<Node>,
    ) -> Option<(Arc<Lookups>, AbortOnDropHandle<()>)> {
        resolved.lookups().next()?;
        let (steps, loaded, damaged_here) = Default::default();
        let own = Arc::new(Lookups {
            job: job.clone(),
            resolved: resolved.clone(),
            steps,
            loaded,
            damaged_here,
        });
        let (lookups, shared) = (own.clone(), node.clone());
        let loading = async move { drop(lookups.ready(&shared, &Steps::default()).await) };
        Some((own, AbortOnDropHandle::new(node.objects.runtime.spawn(loading))))
    }

    /// Waits without a thread, and shows the load's progress in `steps` meanwhile.
    pub async fn ready(self: &Arc<Self>, node: &Arc<Node>, steps: &Steps) -> Result<(), Fault> {
        let mut loading = std::pin::pin!(self.loaded.get_or_try_init(|| {
            let (lookups, shared) = (self.clone(), node.clone());
            for_question(node, Lane::Urgent(0), &InputWatch::default())
                .run(move |cancelled| lookups.load(&shared, cancelled))
        }));
        loop {
            let outcome = tokio::time::timeout(Duration::from_millis(250), &mut loading).await;
            let shown = if outcome.is_ok() { 0 } else { self.steps.load(Ordering::Relaxed) };
            steps.store(shown, Ordering::Relaxed);
            if let Ok(loaded) = outcome {
                return loaded.map(drop);
            }
        }
    }

    fn load(&self, node: &Arc<Node>, cancelled: &Arc<AtomicBool>) -> Result<Reservation, Fault> {
        let bytes_max = node.budget.capacity().lookup_bytes_max();
        let held_bytes = || self.resolved.lookups().map(|it| it.memory_bytes() as u64).sum();
        let guesses = self.job.lookups.iter().flatten().map(|(scan, _)| scan.stats.lookup_bytes());
        let mut memory =
            node.runs.open_joins.charge(guesses.fold(0, u64::saturating_add).min(bytes_max));
        for lookup in self.resolved.lookups().filter(|it| !it.is_loaded()) {
            let mut rows = LookupRows::new(lookup, bytes_max.saturating_sub(held_bytes()) as usize);
            let (mut is_ruled_out, deletes) = (lookup.rules_out(), DeleteCache::default());
            for file @ (scan, _) in &self.job.lookups[lookup.position as usize] {
                if is_ruled_out(&scan.partition_values) {
                    continue;
                }
                let added = self.add(&mut rows, file, &deletes, node, cancelled);
                if matches!(added, Err(Fault::Changed)) && scan.location.url().is_none() {
                    lock(&self.damaged_here).insert(scan.location.clone());
                }
                if !added.map_err(|fault| of_the_task(fault, &scan.location))? {
                    let (file, mib_max) = (scan.location.to_string(), bytes_max / MIB);
                    return Err(Failure::LookupTooLarge { file, mib_max }.into());
                }
            }
            rows.finish();
        }
        memory.resize(held_bytes());
        Ok(memory)
    }

    fn add(
        &self,
        rows: &mut LookupRows<'_>,
        (scan, holders): &(Scan, Vec<WorkerId>),
        cache: &DeleteCache,
        node: &Arc<Node>,
        cancelled: &Arc<AtomicBool>,
    ) -> Result<bool, Fault> {
        let steps = &self.steps;
        let file = match ScanFile::of(node, scan, cancelled, &Steps::default()) {
            Ok(here) if !lock(&self.damaged_here).contains(&scan.location) => here,
            _ => {
                let Scan { location, stats, partition_values, deletes, .. } = scan.clone();
                let holders = holders.clone();
                let file = TableFile { location, stats, partition_values, deletes, holders };
                ScanFile::Remote(Rc::new(HeldFile::open(node, file, steps)?))
            }
        };
        let page_spiller = page_spiller(node, Default::default());
        let split = file.split(scan, &page_spiller);
        let deletes = resolve_deletes(node, scan, split, cache, cancelled, steps)?;
        let context =
            ExecContext { memory_bytes: node.budget.scan_bytes() as usize, cancelled, steps };
        let split = lazyjoin_rows::Split { deletes: &deletes, ..split };
        cancellable(cancelled, || rows.add(split, context)).map_err(|error| match error {
            FileError::Changed => file.report_damaged(),
            error => file_fault(error),
        })
    }
}

/// What every copy of the file would show fails the job. Anything else fails only the task.
fn of_the_task(fault: Fault, file: &Location) -> Fault {
    match fault {
        Fault::Missing | Fault::Changed if file.url().is_some() => {
            Failure::ObjectChanged(file.to_string()).into()
        }
        Fault::Unreadable(_) | Fault::Predicate(_) | Fault::Unfit(_) | Fault::NotParquet => {
            Fault::Unreadable(format!("cannot look rows up in `{file}`: {fault}"))
        }
        Fault::Missing | Fault::Changed => Fault::Transfer(format!("{file}: {fault}")),
        fault => fault,
    }
}
