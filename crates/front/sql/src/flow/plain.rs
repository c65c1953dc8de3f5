//! Recognizes a statement that `lazyjoin join` could have run, and writes it as that would. It then has no
//! steps, and ships each key once.

use lazyjoin_model::{JoinSpec, JoinType, Schema, Side, Sides, Steps};
use lazyjoin_rows::ResolvedJoin;

use super::emit::Wanted;
use super::{Column, Flow, Key, Operation, Scalar, Start};
use crate::template::{Kind, is_word};

/// `general` is the same join with steps, and `schema` that of its result.
pub(super) fn as_plain_join(
    flow: &Flow,
    result: &Wanted,
    general: &JoinSpec,
    schema: &Schema,
) -> Option<JoinSpec> {
    let Start::Exchange(exchange) = &flow.start else { return None };
    let (how, Steps { columns, after, .. }) = (general.how, *general.steps.clone());
    let only_computes = flow.after.iter().all(|it| matches!(it, Operation::Compute(..)));
    // Equal floats may differ in the sign of zero, so neither side's can stand for the other's.
    let may_differ = |key: &Key| key.sides.left.data_type().is_floating() || key.is_nested();
    if !only_computes
        || exchange.on.keys.iter().any(may_differ)
        || *general.steps != (Steps { columns, after, ..Steps::default() })
    {
        return None;
    }
    let table = |side| match &exchange.input(side).scan.start {
        Start::Table(table, columns) => Ok((&table.schema, columns)),
        _ => Err(()),
    };
    let tables = Sides::try_from_fn(table).ok()?;

    // The columns of `JOIN ... USING`, and what each has the values of.
    let keys = exchange
        .on
        .keys
        .iter()
        .filter_map(|it| Sides::try_from_fn(|side| it.sides[side].as_column().ok_or(())).ok());
    let keys = Vec::from_iter(
        keys.filter(|it| Side::BOTH.iter().all(|&side| tables[side].1.contains(it[side]))),
    );
    let payload = Sides::from_fn(|side| {
        let is_shown = |it: &&Column| {
            (side == Side::Left || how.emits_pairs()) && keys.iter().all(|key| key[side] != *it)
        };
        Vec::from_iter(tables[side].1.iter().filter(is_shown))
    });
    let is_merged = |key: &Sides<&Column>, column: &Column| {
        let is_either = |operation: &Operation| {
            matches!(operation, Operation::Compute(own, Scalar::Call(it, operands))
                if own == column && it.kind == Kind::MergedKey && *operands == [key.left.into(), key.right.into()])
        };
        Side::BOTH.iter().any(|&side| key[side] == column && !how.keeps_unmatched(side.other()))
            || (how == JoinType::Full && flow.after.iter().any(is_either))
    };
    let mut spec = JoinSpec { steps: Box::default(), ..general.clone() };
    for (name, column) in result {
        let source = match keys.iter().find(|key| is_merged(key, column)) {
            Some(key) => key.left.stored_name.clone(),
            None => {
                let side = Side::BOTH.into_iter().find(|&side| payload[side].contains(&column))?;
                let mut others = keys.iter().map(|it| &it.left).chain(&payload[side.other()]);
                if others.any(|it| it.stored_name == column.stored_name) {
                    spec.suffixes = Sides::from_fn(|side| format!("_{side}"));
                    format!("{}_{side}", column.stored_name)
                } else {
                    column.stored_name.clone()
                }
            }
        };
        // `--select` has rules of its own for odd names.
        if !is_word(name) || !is_word(&source) {
            return None;
        }
        spec.select.push(if *name == source { source } else { format!("{source} AS {name}") });
    }
    let all = keys.iter().map(|it| &it.left).chain(&payload.left).chain(&payload.right);
    if all.map(|it| &it.stored_name).eq(&spec.select) {
        spec.select.clear();
    }
    // A merged key has the type that is common to both sides, which may not be the one that is wanted.
    let plain = ResolvedJoin::new(&tables.map(|it| it.0.clone()), &spec).ok()?.result_schema();
    (lazyjoin_rows::columns(&plain) == lazyjoin_rows::columns(schema)).then_some(spec)
}
