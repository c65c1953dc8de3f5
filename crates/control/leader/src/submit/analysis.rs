//! The part of planning whose cost the request chooses: it parses and binds the join's keys and
//! predicates, and tries the predicates on each file's partition values.
//!
//! The leader only says what is to be analyzed. Its driver runs that on another thread, so that the
//! leader goes on answering meanwhile.

use std::sync::{Arc, Weak};

use lazyjoin_model::{Failure, JobId, JoinSpec, PartitionValues, Schema, Sides, Table};
use lazyjoin_rows::{ResolvedJoin, guarded};

use crate::interface::Ticket;

/// A join to be checked against its tables. It borrows nothing from the leader.
pub struct Analysis {
    ticket: Ticket,
    versions: Sides<JobId>,
    spec: JoinSpec,
    schemas: Sides<Schema>,
    /// Those of each file, or none if the side has no predicate.
    partition_values: Sides<Vec<PartitionValues>>,
    /// It lives as long as the request waits.
    waiter: Weak<()>,
}

/// The outcome of an [`Analysis`].
#[derive(Clone, Debug)]
pub struct Analyzed {
    pub(super) ticket: Ticket,
    pub(super) versions: Sides<JobId>,
    pub(super) outcome: Result<Resolution, Failure>,
}

/// What the planner needs to know of a valid join.
#[derive(Clone, Debug)]
pub(crate) struct Resolution {
    pub result: Schema,
    pub columns_read: Sides<Vec<String>>,
    /// For each of the table's first files, whether no row of it can pass the predicate.
    pub ruled_out: Sides<Vec<bool>>,
}

impl Analysis {
    pub(super) fn new(
        ticket: Ticket,
        spec: &JoinSpec,
        tables: Sides<&Table>,
        waiter: &Arc<()>,
    ) -> Analysis {
        let partition_values = Sides::from_fn(|side| {
            let files = spec.predicates[side].iter().flat_map(|_| &tables[side].files);
            files.map(|file| file.partition_values.clone()).collect()
        });
        Analysis {
            ticket,
            versions: tables.map(|table| table.job),
            spec: spec.clone(),
            schemas: tables.map(|table| table.schema.clone()),
            partition_values,
            waiter: Arc::downgrade(waiter),
        }
    }

    /// It stops pruning files once the request has been answered or abandoned.
    pub fn run(self) -> Analyzed {
        // The next leader would be sent the same request, so a library's panic must not be fatal.
        let outcome = guarded(|| self.resolve()).unwrap_or_else(|| {
            Err(Failure::BadJoin("its keys or filters cannot be analyzed; simplify them".into()))
        });
        Analyzed { ticket: self.ticket, versions: self.versions, outcome }
    }

    fn resolve(&self) -> Result<Resolution, Failure> {
        let resolved = ResolvedJoin::new(&self.schemas, &self.spec);
        let resolved = resolved.map_err(|error| Failure::BadJoin(error.to_string()))?;
        let ruled_out = Sides::from_fn(|side| {
            let files = self.partition_values[side].iter();
            let awaited = files.take_while(|_| self.waiter.strong_count() > 0);
            awaited.map(resolved.rules_out(side)).collect()
        });
        let columns_read = Sides::from_fn(|side| resolved.columns_read(side));
        Ok(Resolution { result: resolved.result_schema(), columns_read, ruled_out })
    }
}
