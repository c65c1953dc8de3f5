//! Writes flows as stages. It goes from the result backwards, so that each step keeps only the columns that
//! a later one reads. Every stage is resolved as the cluster will resolve it, so errors come before any work.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lazyjoin_model as model;
use lazyjoin_model::{
    AggregateMode, JoinRequest, JoinSpec, JoinType, KeyPair, Named, Policy, QueryStage, Schema,
    Side, Sides, Step,
};
use lazyjoin_predicate::without_marks;
use lazyjoin_rows::ResolvedJoin;

use super::scalar::all_of;
use super::{Column, Firsts, Flow, Key, Operation, Scalar, Sets, SortKey, Start, Value, Window};
use crate::template::{identifier, is_word, stored_type, without_element};
use crate::{Result, SqlError, quote};

/// Columns, under the names that a stage's result gives them.
pub(super) type Wanted = [(String, Column)];

#[derive(Default)]
struct Emitter {
    earlier: Vec<QueryStage>,
    results: usize,
    shared: BTreeMap<*const Flow, SharedStage>,
    /// Whether a shared stage has been written twice, because a later reader needed further columns.
    has_repeats: bool,
}

#[derive(Default)]
struct SharedStage {
    /// What all its readers so far need.
    columns: BTreeSet<Column>,
    /// The name and the schema of its result, once it has been written.
    result: Option<(String, Schema)>,
}

/// What the scans of one table do.
struct Scan {
    table: String,
    schema: Schema,
    predicate: Option<String>,
    columns: Vec<Named>,
    /// The text of each key, and whether that is a name.
    keys: Vec<(String, bool)>,
}

pub(super) fn request(flow: &Flow, result: &Wanted) -> Result<JoinRequest> {
    let mut emitter = Emitter::default();
    let mut last = emitter.stage(flow, result)?;
    if emitter.has_repeats {
        // Now it is known what all readers need.
        emitter = Emitter { shared: emitter.shared, ..Emitter::default() };
        emitter.shared.values_mut().for_each(|it| it.result = None);
        last = emitter.stage(flow, result)?;
        assert!(!emitter.has_repeats, "a shared relation is computed once");
    }
    let (QueryStage { tables, lookups, spec, .. }, schema) = last;
    let spec = super::plain::as_plain_join(flow, result, &spec, &schema).unwrap_or(spec);
    let mut request = JoinRequest::new(tables, spec, Policy::Lazy);
    (request.query.lookups, request.query.earlier) = (lookups, emitter.earlier);
    Ok(request)
}

impl Emitter {
    /// Returns the stage, with no name yet, and the schema of its result.
    fn stage(&mut self, flow: &Flow, wanted: &Wanted) -> Result<(QueryStage, Schema)> {
        let exchange = if let Start::Exchange(it) = &flow.start { Some(it) } else { None };
        let scanned =
            flow.after.iter().take_while(|it| exchange.is_none() && it.fits_a_scan()).count();
        let (scanned, operations) = flow.after.split_at(scanned);
        let (mut lookups, mut spec) = (Vec::new(), JoinSpec::new(Vec::new(), JoinType::Left));
        let (after, mut needed) = self.steps(operations, wanted, &mut lookups)?;
        let (left, right) = match exchange {
            None => (self.scan(&flow.start, scanned, &needed, Vec::new())?, None),
            Some(exchange) => {
                let on = &exchange.on;
                needed.extend(on.columns());
                (spec.how, spec.steps.keeps_keys_whole) = (on.how, exchange.keeps_keys_whole);
                spec.steps.condition = all_of(on.conditions.iter().map(Scalar::text));
                spec.steps.nearest = on.nearest.as_ref().map(|it| model::Nearest {
                    columns: it.columns.map(|it| it.name.clone()),
                    is_below: it.is_below,
                    may_equal: it.may_equal,
                });
                let mut scan = |side| {
                    let input = exchange.input(side);
                    spec.steps.firsts[side] =
                        input.firsts.as_ref().map(|it| firsts(it, &mut needed));
                    self.side(&input.scan, &needed, &on.keys, side)
                };
                (scan(Side::Left)?, exchange.right.as_ref().map(|_| scan(Side::Right)).transpose()?)
            }
        };
        let scans = Sides { left: &left, right: right.as_ref().unwrap_or(&left) };
        let keys = exchange.map_or(&[][..], |it| &it.on.keys);
        spec.on = key_pairs(keys, scans.map(|it| it.keys.clone()));
        spec.predicates.left = left.predicate.clone();
        spec.predicates.right = right.as_ref().and_then(|it| it.predicate.clone());
        let yielded = right.as_ref().map(|it| it.columns.clone()).unwrap_or_default();
        spec.steps.columns = Some(Sides { left: left.columns.clone(), right: yielded });
        (spec.steps.has_one_table, spec.steps.after) = (right.is_none(), after);

        let resolved = ResolvedJoin::new(&scans.map(|it| it.schema.clone()), &spec);
        let schema =
            resolved.map_err(|error| SqlError::Invalid(error.to_string()))?.result_schema();
        check_types(wanted, &schema)?;
        Ok((
            QueryStage {
                name: String::new(),
                tables: scans.map(|it| it.table.clone()),
                lookups,
                spec,
            },
            schema,
        ))
    }

    /// Returns the steps, and the columns that they need from before the first.
    fn steps(
        &mut self,
        operations: &[Operation],
        wanted: &Wanted,
        lookups: &mut Vec<String>,
    ) -> Result<(Vec<Step>, BTreeSet<Column>)> {
        let mut needed = BTreeSet::from_iter(wanted.iter().map(|it| it.1.clone()));
        // The projection that is being gathered, in which neighbouring computations share one step.
        let mut project =
            Some(Vec::from_iter(wanted.iter().map(|(name, it)| (name.clone(), it.into()))));
        let mut steps = Vec::new();
        for operation in operations.iter().rev() {
            let step = match operation {
                Operation::Compute(column, _) if !needed.contains(column) => continue,
                Operation::Compute(column, scalar) => {
                    let reads = |(_, it): &(_, Scalar)| {
                        it.as_column().is_none() && it.columns().contains(column)
                    };
                    steps.extend(project.take_if(|it| it.iter().any(reads)).map(projection));
                    let all = || needed.iter().map(|it| (it.name.clone(), it.into())).collect();
                    for (_, value) in project.get_or_insert_with(all) {
                        *value = value.replacing(&|it| (it == column).then(|| scalar.clone()));
                    }
                    needed.remove(column);
                    needed.extend(scalar.columns());
                    continue;
                }
                Operation::Filter(test) => {
                    needed.extend(test.columns());
                    Step::Filter(test.text())
                }
                Operation::Firsts(it) => Step::Firsts(firsts(it, &mut needed)),
                Operation::Window(it) if !it.calls.iter().any(|it| needed.contains(&it.column)) => {
                    continue;
                }
                Operation::Window(it) => window(it, &mut needed),
                Operation::Unnest(element, source) => {
                    needed.remove(element);
                    needed.insert(source.clone());
                    Step::Unnest(Named {
                        name: element.name.clone(),
                        expression: source.name.clone(),
                    })
                }
                Operation::Sets(it) => sets(it, &mut needed),
                Operation::Aggregate(mode, groups, values) => {
                    aggregate(*mode, groups, values, &mut needed)
                }
                Operation::Lookup(table, on) => {
                    needed.extend(on.columns());
                    let scan = self.side(table, &needed, &on.keys, Side::Right)?;
                    needed.retain(|it| !table.columns.contains(it));
                    needed.extend(on.keys.iter().flat_map(|it| it.sides.left.columns()));
                    let left = on.keys.iter().map(|it| &it.sides.left);
                    let left = left.map(|it| (it.text(), it.as_column().is_some())).collect();
                    lookups.push(scan.table.clone());
                    Step::Lookup(model::Lookup {
                        table: lookups.len() as u32 - 1,
                        on: key_pairs(&on.keys, Sides { left, right: scan.keys }),
                        schema: scan.schema,
                        predicate: scan.predicate,
                        columns: scan.columns,
                        condition: all_of(on.conditions.iter().map(Scalar::text)),
                        how: on.how,
                    })
                }
            };
            steps.extend(project.take().map(projection).into_iter().chain([step]));
        }
        steps.extend(project.map(projection));
        steps.reverse();
        Ok((steps, needed))
    }

    fn side(
        &mut self,
        scan: &Flow,
        needed: &BTreeSet<Column>,
        keys: &[Key],
        side: Side,
    ) -> Result<Scan> {
        let keys = keys.iter().map(|it| it.sides[side].clone()).collect();
        self.scan(&scan.start, &scan.after, &(needed & &scan.columns), keys)
    }

    fn scan(
        &mut self,
        start: &Start,
        operations: &[Operation],
        needed: &BTreeSet<Column>,
        keys: Vec<Scalar>,
    ) -> Result<Scan> {
        let (mut computed, mut filters) = (BTreeMap::new(), Vec::new());
        let inline = |scalar: &Scalar, computed: &BTreeMap<Column, Scalar>| {
            scalar.replacing(&|it| computed.get(it).cloned())
        };
        for operation in operations {
            match operation {
                Operation::Compute(column, it) => {
                    _ = computed.insert(column.clone(), inline(it, &computed))
                }
                Operation::Filter(it) => filters.push(inline(it, &computed)),
                _ => unreachable!("it is a scan"),
            }
        }
        let keys = Vec::from_iter(keys.iter().map(|it| inline(it, &computed)));
        let values = Vec::from_iter(needed.iter().map(|it| inline(&it.into(), &computed)));
        let read = keys.iter().chain(&values).chain(&filters).flat_map(Scalar::columns).collect();
        let (table, schema) = self.source(start, read)?;
        let text = |scalar: &Scalar| match start {
            Start::Table(..) => scalar.stored_text(),
            Start::Shared(_, originals) => scalar.with_columns(originals).text(),
            _ => scalar.text(),
        };
        let key = |key: &Scalar| match text(key) {
            // A key must read a column.
            constant if key.columns().is_empty() => {
                let columns = lazyjoin_rows::columns(&schema).expect("it has been decoded before");
                let any = identifier(&columns[0].0);
                (format!("CASE WHEN {any} IS NULL THEN {constant} ELSE {constant} END"), false)
            }
            text => (text, key.as_column().is_some()),
        };
        let named = |(column, value): (&Column, _)| Named {
            name: column.name.clone(),
            expression: text(value),
        };
        let (keys, columns) =
            (keys.iter().map(key).collect(), needed.iter().zip(&values).map(named).collect());
        Ok(Scan { table, schema, predicate: all_of(filters.iter().map(text)), columns, keys })
    }

    /// The name and the schema of what a scan reads.
    fn source(&mut self, start: &Start, read: BTreeSet<Column>) -> Result<(String, Schema)> {
        match start {
            Start::Table(table, _) => Ok((table.name.clone(), table.schema.clone())),
            Start::Stages(flows) | Start::Parts(flows) => self.earlier_stages(flows, read),
            Start::Shared(flow, originals) => {
                let mut stage = self.shared.remove(&Rc::as_ptr(flow)).unwrap_or_default();
                for column in read {
                    if stage.columns.insert(originals[&column].clone()) {
                        self.has_repeats |= stage.result.take().is_some();
                    }
                }
                let write =
                    || self.earlier_stages(std::slice::from_ref(flow), stage.columns.clone());
                let result = stage.result.clone().map_or_else(write, Ok)?;
                stage.result = Some(result.clone());
                self.shared.insert(Rc::as_ptr(flow), stage);
                Ok(result)
            }
            Start::Exchange(_) => unreachable!("it is a scan"),
        }
    }

    /// Writes a stage for each flow. Returns the name that they share, and their schema.
    fn earlier_stages(
        &mut self,
        flows: &[Flow],
        read: BTreeSet<Column>,
    ) -> Result<(String, Schema)> {
        let wanted = Vec::from_iter(read.into_iter().map(|it| (it.name.clone(), it)));
        let stages = flows.iter().map(|it| self.stage(it, &wanted));
        let (mut stages, schemas): (Vec<_>, Vec<_>) = stages.collect::<Result<_>>()?;
        let has_states = |it: &Flow| {
            matches!(it.after.last(), Some(Operation::Aggregate(AggregateMode::Partial, ..)))
        };
        let stored = |it| lazyjoin_rows::columns(it).expect("it has been resolved");
        if flows.iter().any(has_states)
            && schemas.iter().any(|it| stored(it) != stored(&schemas[0]))
        {
            return Err(SqlError::Unsupported(
                "an aggregate of a column that an OR's joins store differently".into(),
            ));
        }
        let schema = unify(&mut stages, &schemas, &wanted)?;
        let schema = lazyjoin_rows::with_units_of_all(&schema, &schemas[1..])
            .expect("they have been resolved");
        self.results += 1;
        let name = format!("#{}", self.results);
        self.earlier.extend(stages.into_iter().map(|it| QueryStage { name: name.clone(), ..it }));
        Ok((name, schema))
    }
}

/// Expressions travel as text, from which the stage derives their types anew. If the text has lost a type, the
/// values may be wrong as well.
fn check_types(wanted: &Wanted, schema: &Schema) -> Result<()> {
    let found = lazyjoin_rows::column_types(schema).expect("it has been resolved");
    for ((name, column), (_, found)) in wanted.iter().zip(found) {
        // The planner knows no type for a bare `NULL`, or for the state of an aggregate.
        let [planned, found] =
            [&column.data_type, &found].map(|it| without_element(&without_marks(&stored_type(it))));
        if !column.data_type.is_null() && planned != found {
            let why = format!("{}, which would change from {planned} to {found},", quote(name));
            return Err(SqlError::Unsupported(why));
        }
    }
    Ok(())
}

/// Gives the branches of a union one schema. Columns of one type may be stored differently, as timestamps are
/// with and without INT96. Such a column is computed, since each type is then stored in one way.
fn unify(branches: &mut [QueryStage], schemas: &[Schema], wanted: &Wanted) -> Result<Schema> {
    let stored = schemas.iter().map(|it| lazyjoin_rows::columns(it).expect("it has been resolved"));
    let stored = Vec::from_iter(stored);
    let types = lazyjoin_rows::column_types(&schemas[0]).expect("it has been resolved");
    let differs =
        |at: usize| !types[at].1.is_nested() && stored.iter().any(|it| it[at] != stored[0][at]);
    if !(0..types.len()).any(differs) {
        return Ok(schemas[0].clone());
    }
    let columns = Vec::from_iter(types.iter().enumerate().map(|(at, (name, _))| {
        let own = identifier(name);
        Named {
            name: name.clone(),
            expression: match differs(at) {
                false => own,
                true if wanted[at].1.data_type.is_null() => "NULL".into(),
                true => format!("coalesce({own})"),
            },
        }
    }));
    branches.iter_mut().for_each(|it| it.spec.steps.after.push(Step::Project(columns.clone())));
    lazyjoin_rows::project_schema(&schemas[0], &columns)
        .map_err(|error| SqlError::Invalid(error.to_string()))
}

/// The keys as `--on` would have them.
fn key_pairs(keys: &[Key], texts: Sides<Vec<(String, bool)>>) -> Vec<KeyPair> {
    let pair = |(at, key): (usize, &Key)| {
        let sides = texts.map(|all| match &all[at] {
            // A stored column may be a key only once.
            name @ (text, true) if all[..at].contains(name) => format!("coalesce({text})"),
            (name, true) => name.clone(),
            (expression, false) => format!("({expression})"),
        });
        let words =
            sides.map(|it| it.strip_prefix('"')?.strip_suffix('"').filter(|it| is_word(it)));
        match (words.left, words.right) {
            (Some(left), Some(right)) if !key.is_null_safe => {
                Sides { left: left.into(), right: right.into() }
            }
            _ => {
                let operator = if key.is_null_safe { "<=>" } else { "=" };
                Sides::from_fn(|_| format!("{} {operator} {}", sides.left, sides.right))
            }
        }
    };
    keys.iter().enumerate().map(pair).collect()
}

fn projection(mut columns: Vec<(String, Scalar)>) -> Step {
    if columns.is_empty() {
        // A file has at least one column, even if only its rows are counted.
        columns.push(("row".into(), Scalar::truth(true)));
    }
    Step::Project(
        columns.into_iter().map(|(name, it)| Named { name, expression: it.text() }).collect(),
    )
}

fn firsts(firsts: &Firsts, needed: &mut BTreeSet<Column>) -> model::Firsts {
    let number = firsts.number.as_ref().filter(|&it| needed.remove(it)).map(|it| it.name.clone());
    needed.extend(firsts.within.iter().chain(firsts.order.iter().map(|it| &it.column)).cloned());
    let (within, order) = (names(&firsts.within), sort_keys(&firsts.order));
    model::Firsts { within, order, rows: firsts.rows, number }
}

fn window(Window { within, order, calls }: &Window, needed: &mut BTreeSet<Column>) -> Step {
    let kept = Vec::from_iter(calls.iter().filter(|it| needed.remove(&it.column)));
    needed.extend(within.iter().chain(order.iter().map(|it| &it.column)).cloned());
    let values = kept.into_iter().map(|call| {
        needed.extend(call.arguments.iter().chain(&call.filter).chain(&call.bounds).cloned());
        model::WindowCall {
            name: call.column.name.clone(),
            function: call.function.clone(),
            arguments: match &call.function {
                model::WindowFunction::Aggregate(function) => arguments(function, &call.arguments),
                _ => names(&call.arguments),
            },
            filter: call.filter.as_ref().map(|it| it.name.clone()),
            frame: call.frame,
            bounds: names(&call.bounds),
        }
    });
    Step::Window(model::Window {
        values: values.collect(),
        within: names(within),
        order: sort_keys(order),
    })
}

fn sets(Sets { copies, sets, column }: &Sets, needed: &mut BTreeSet<Column>) -> Step {
    needed.remove(column);
    let columns = copies.iter().map(|(copy, original)| {
        needed.remove(copy);
        needed.insert(original.clone());
        Named { name: copy.name.clone(), expression: original.name.clone() }
    });
    Step::Sets(model::GroupingSets {
        columns: columns.collect(),
        sets: sets.clone(),
        name: column.name.clone(),
    })
}

fn sort_keys(order: &[SortKey]) -> Vec<model::SortKey> {
    let key = |&SortKey { ref column, is_descending, nulls_first }| model::SortKey {
        column: column.name.clone(),
        is_descending,
        nulls_first,
    };
    order.iter().map(key).collect()
}

/// The others of `count(DISTINCT (a, b))` have only told the rows apart.
fn arguments(function: &str, columns: &[Column]) -> Vec<String> {
    names(if function == "count" { columns.get(..1).unwrap_or_default() } else { columns })
}

fn aggregate(
    mode: AggregateMode,
    groups: &[Column],
    values: &[Value],
    needed: &mut BTreeSet<Column>,
) -> Step {
    let is_needed =
        |it: &&Value| it.states.iter().chain([&it.column]).any(|it| needed.contains(it));
    let mut kept = Vec::from_iter(values.iter().filter(is_needed));
    if kept.is_empty() && groups.is_empty() {
        kept.push(&values[0]);
    }
    *needed = groups.iter().cloned().collect();
    let call = |value: &Value| {
        match value.from_state {
            true => needed.extend(value.states.iter().cloned()),
            false => needed.extend(value.arguments.iter().chain(&value.filter).cloned()),
        }
        model::AggregateCall {
            name: value.column.name.clone(),
            function: value.function.clone(),
            arguments: arguments(&value.function, &value.arguments),
            filter: value.filter.as_ref().map(|it| it.name.clone()),
            from_state: value.from_state,
            to_state: value.to_state,
        }
    };
    Step::Aggregate(model::Aggregate {
        mode,
        groups: names(groups),
        values: kept.into_iter().map(call).collect(),
    })
}

fn names(columns: &[Column]) -> Vec<String> {
    columns.iter().map(|it| it.name.clone()).collect()
}
