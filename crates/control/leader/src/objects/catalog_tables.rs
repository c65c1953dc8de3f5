//! Tells workers the names of the Iceberg tables in catalogs that jobs are using. A scan or an upload knows only its
//! file, and a worker whose own credentials are turned away must know which catalog to ask for others.
//!
//! The names follow from the requests, so nothing is logged for them, and no secret passes through the leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{ICEBERG_PREFIX, JobId, JobRequest, Url, Work, WorkerId};
use lazyjoin_protocol::session::{Order, Question};

use crate::interface::Action;

/// A name is kept so long after its use. That covers the gap between a listing and its join, and the questions
/// that outlast their submission.
const KEPT_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct CatalogTables {
    last_used_at: BTreeMap<Url, Duration>,
    /// The table that each job in use has attached or written. To find an ended job takes a search of them all.
    of_ended: BTreeMap<JobId, Option<Url>>,
    /// What each session has been told last.
    told: BTreeMap<WorkerId, Arc<[Url]>>,
}

impl CatalogTables {
    /// Puts [`Order::CatalogTables`] before each order that opens a job or asks a question, if its worker's are out
    /// of date. `submitted` are the requests that are not jobs yet.
    pub fn announce<'a>(
        &mut self,
        actions: Vec<Action>,
        submitted: impl Iterator<Item = &'a JobRequest>,
        catalog: &Catalog,
        now: Duration,
    ) -> Vec<Action> {
        if !actions.iter().any(|it| recipient(it).is_some()) {
            return actions;
        }
        let asked = actions.iter().filter_map(|action| match action {
            Action::Order(_, Order::Ask(_, Question::StorageRequest(it))) => it.table_opened(),
            _ => None,
        });
        let in_use = self.in_use(submitted, catalog).into_iter().chain(asked.cloned());
        let in_use = in_use.filter(|it| it.as_str().starts_with(ICEBERG_PREFIX));
        self.last_used_at.retain(|_, at| now < *at + KEPT_FOR);
        self.last_used_at.extend(in_use.map(|it| (it, now)));

        let tables = Arc::<[Url]>::from_iter(self.last_used_at.keys().cloned());
        let mut announced = Vec::with_capacity(actions.len());
        for action in actions {
            if let Some(worker) = recipient(&action)
                && self.told.get(&worker).map_or(!tables.is_empty(), |it| *it != tables)
            {
                self.told.insert(worker, tables.clone());
                announced.push(Action::Order(worker, Order::CatalogTables(tables.clone())));
            }
            announced.push(action);
        }
        announced
    }

    pub fn end_session(&mut self, worker: WorkerId) {
        self.told.remove(&worker);
    }

    fn in_use<'a>(
        &mut self,
        submitted: impl Iterator<Item = &'a JobRequest>,
        catalog: &Catalog,
    ) -> Vec<Url> {
        let (mut tables, mut ended) = (Vec::new(), Vec::new());
        for request in submitted {
            tables.extend(table_of(request));
            if let Work::Join(join) = &request.work {
                let inputs =
                    join.inputs().map(|it| catalog.tables().input(it, &request.input_versions));
                ended.extend(
                    inputs.flatten().filter(|it| it.is_in_object_storage()).map(|it| it.job),
                );
            }
        }
        for job in catalog.jobs().all_running() {
            tables.extend(table_of(&job.request));
            let inputs = job.pins().filter_map(|it| catalog.tables().version(it));
            ended.extend(
                inputs.map(|it| &it.table).filter(|it| it.is_in_object_storage()).map(|it| it.job),
            );
        }
        ended.extend(catalog.orphans().iter().map(|it| it.job));

        let known = std::mem::take(&mut self.of_ended);
        let find = |job| table_of(&catalog.jobs().ended(job)?.job.request);
        let table = |job| (job, known.get(&job).cloned().unwrap_or_else(|| find(job)));
        self.of_ended = ended.into_iter().map(table).collect();
        tables.extend(self.of_ended.values().flatten().cloned());
        tables
    }
}

/// The table in a store that a request attaches or writes.
fn table_of(request: &JobRequest) -> Option<Url> {
    match &request.work {
        Work::Attach { folder, .. } => Url::parse(folder).ok(),
        _ => request.destination(),
    }
}

fn recipient(action: &Action) -> Option<WorkerId> {
    match action {
        Action::Order(worker, Order::Open(_) | Order::Ask(..)) => Some(*worker),
        _ => None,
    }
}
