//! The part of planning whose cost the request chooses: it parses and binds the join's keys and
//! predicates, and tries the predicates on each file's partition values.
//!
//! The leader only says what is to be analyzed. Its driver runs that on another thread, so that the
//! leader goes on answering meanwhile.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use lazyjoin_model::{
    Failure, JobId, JoinRequest, JoinSpec, PartitionValues, QueryStage, Rewrite, Schema, Sides,
    Table,
};
use lazyjoin_rows::{ResolvedJoin, guarded};

use crate::interface::Ticket;

/// A join to be checked against its tables. It borrows nothing from the leader.
pub struct Analysis {
    ticket: Ticket,
    /// It is random, and gives the views their ids.
    seed: u64,
    pub(super) versions: Vec<JobId>,
    join: JoinRequest,
    schemas: BTreeMap<String, Schema>,
    /// Those of each file, or none if the side has no predicate.
    partition_values: Sides<Vec<PartitionValues>>,
    /// It lives as long as the request waits.
    waiter: Weak<()>,
}

/// The outcome of an [`Analysis`].
#[derive(Clone, Debug)]
pub struct Analyzed {
    pub(super) ticket: Ticket,
    pub(super) versions: Vec<JobId>,
    pub(super) outcome: Result<Resolution, Failure>,
}

/// What the planner needs to know of a valid join.
#[derive(Clone, Debug)]
pub(crate) struct Resolution {
    /// With the schemas of its lookups.
    pub spec: JoinSpec,
    pub result: Schema,
    /// For each name of an earlier stage, a table with its columns and no files.
    pub views: BTreeMap<String, Table>,
    /// The views and the result of a query's other plan.
    pub fallback: Option<(BTreeMap<String, Table>, Schema)>,
    pub columns_read: Sides<Vec<String>>,
    /// For each of the table's first files, whether no row of it can pass the predicate.
    pub ruled_out: Sides<Vec<bool>>,
    /// The sides whose hot keys the plan may divide among partitions.
    pub spreadable: Sides<bool>,
}

impl Analysis {
    pub(super) fn new(
        ticket: Ticket,
        seed: u64,
        join: &JoinRequest,
        inputs: &BTreeMap<&String, &Table>,
        waiter: &Arc<()>,
    ) -> Analysis {
        let partition_values = Sides::from_fn(|side| {
            let table = join.spec.predicates[side].as_ref().and(inputs.get(&join.tables[side]));
            let files = table.into_iter().flat_map(|table| &table.files);
            files.map(|file| file.partition_values.clone()).collect()
        });
        Analysis {
            ticket,
            seed,
            versions: inputs.values().map(|table| table.job).collect(),
            join: join.clone(),
            schemas: inputs.iter().map(|(&name, it)| (name.clone(), it.schema.clone())).collect(),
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
        let views = self.resolve_earlier(&self.join, self.seed)?;
        let (spec, resolved) = self.resolve_stage(&self.join.last_stage(), &views)?;
        let ruled_out = Sides::from_fn(|side| {
            let files = self.partition_values[side].iter();
            let awaited = files.take_while(|_| self.waiter.strong_count() > 0);
            awaited.map(resolved.rules_out(side)).collect()
        });
        let columns_read = Sides::from_fn(|side| resolved.columns_read(side));
        let spreadable = Sides::from_fn(|side| resolved.can_spread(side));
        Ok(Resolution {
            spec,
            result: resolved.result_schema(),
            views,
            fallback: self.join.fallback().map(|it| self.resolve_fallback(&it)).transpose()?,
            columns_read,
            ruled_out,
            spreadable,
        })
    }

    fn resolve_fallback(
        &self,
        join: &JoinRequest,
    ) -> Result<(BTreeMap<String, Table>, Schema), Failure> {
        let views = self.resolve_earlier(join, !self.seed)?;
        let result = self.resolve_stage(&join.last_stage(), &views)?.1.result_schema();
        Ok((views, result))
    }

    /// So a query is refused at once, whichever of its stages is at fault.
    fn resolve_earlier(
        &self,
        join: &JoinRequest,
        first_id: u64,
    ) -> Result<BTreeMap<String, Table>, Failure> {
        let (mut views, stages) = (BTreeMap::<String, Table>::new(), join.stages_before()?);
        if let Some(target) = &join.target {
            let schema = lazyjoin_rows::with_row_ids(&self.schemas[target]);
            let schema = schema.map_err(|error| Failure::BadJoin(error.to_string()))?;
            for (name, before) in [(Rewrite::TARGET, 1), (Rewrite::TOUCHED, 2)] {
                let id = JobId(first_id.wrapping_sub(before));
                views.insert(name.into(), Table::new(id, schema.clone(), Vec::new()));
            }
        }
        for (at, stage) in stages.iter().enumerate() {
            let is_later = |&name: &&String| stages[at..].iter().any(|it| it.name == *name);
            if let Some(name) = stage.reads().find(is_later) {
                return Err(Failure::BadRequest(format!("`{name}` is read before it is made")));
            }
            let mut schema = self.resolve_stage(stage, &views)?.1.result_schema();
            if let Some(others) = views.get(&stage.name) {
                schema = lazyjoin_rows::unify(&others.schema, &schema).map_err(|error| {
                    Failure::BadJoin(format!("the parts of a UNION ALL do not fit: {error}"))
                })?;
            }
            let id = JobId(first_id.wrapping_add(at as u64));
            views.insert(stage.name.clone(), Table::new(id, schema, Vec::new()));
        }
        Ok(views)
    }

    fn resolve_stage(
        &self,
        stage: &QueryStage,
        views: &BTreeMap<String, Table>,
    ) -> Result<(JoinSpec, ResolvedJoin), Failure> {
        let schema =
            |name: &String| views.get(name).map_or_else(|| &self.schemas[name], |it| &it.schema);
        let spec =
            stage.spec.with_lookup_schemas(&Vec::from_iter(stage.lookups.iter().map(schema)));
        let spec = spec.ok_or_else(|| Failure::BadRequest("a lookup has no table".into()))?;
        let resolved = ResolvedJoin::new(&stage.tables.map(|name| schema(name).clone()), &spec);
        Ok((spec, resolved.map_err(|error| Failure::BadJoin(error.to_string()))?))
    }
}
