//! Decides which columns a result has, in what order and under what names.

use std::collections::{BTreeSet, HashSet};

use lazyjoin_model::{JoinSpec, Named, Side, Sides, Step};
use lazyjoin_predicate::Names;

use super::keys::Key;
use super::select::{self, Item};
use crate::AnalysisError;
use crate::schema::Field;

/// One column of the result.
#[derive(Clone)]
pub struct Output<'a> {
    pub name: String,
    pub role: Role<'a>,
}

/// Where a result column's values come from.
#[derive(Clone, Copy)]
pub enum Role<'a> {
    /// The join key with this index in `JoinSpec::on`, and its column in the result.
    Key(usize, &'a Field),
    /// A column of one table that is not a key.
    Payload(Side, &'a Field),
}

/// The result's columns: those of `--select`, or else the keys, the left payload and the right
/// payload. If `--select` computes anything, they are the columns that it reads, and a step comes with them.
///
/// A key keeps its left name. Another column takes its side's suffix if the other side, or a key,
/// has the same name, whether or not that one is selected.
pub fn outputs<'a>(
    tables: &Sides<&'a [Field]>,
    keys: &'a [Key],
    spec: &'a JoinSpec,
) -> Result<(Vec<Output<'a>>, Option<Step>), AnalysisError> {
    let payload = Sides::from_fn(|side| {
        let is_key = |field: &Field| keys.iter().any(|key| key.is_column(side, field));
        let is_shown = side == Side::Left || spec.how.emits_pairs();
        Vec::from_iter(tables[side].iter().filter(|field| is_shown && !is_key(field)))
    });
    let keys = keys.iter().enumerate().filter_map(|(at, key)| Some((at, key.result.as_ref()?)));
    let key = |(at, field): (usize, &'a Field)| Output {
        name: field.name().into(),
        role: Role::Key(at, field),
    };
    let mut all: Vec<_> = keys.clone().map(key).collect();
    let keys = keys.map(|(_, field)| field.name());
    for side in Side::BOTH {
        let others = keys.clone().chain(payload[side.other()].iter().map(|field| field.name()));
        let others: HashSet<_> = others.collect();
        for &field in &payload[side] {
            let clashes = others.contains(field.name());
            let name = [field.name(), if clashes { &spec.suffixes[side] } else { "" }].concat();
            all.push(Output { name, role: Role::Payload(side, field) });
        }
    }

    let names = Names::from_iter(all.iter().map(|it| it.name.as_str()));
    let items = select::items(&names, &spec.select)?;
    let read = BTreeSet::from_iter(items.iter().flat_map(|it| it.columns.iter().copied()));
    let wanted: HashSet<_> = read.iter().map(|&at| &all[at].name).collect();
    let is_wanted = |name: &String| items.is_empty() || wanted.contains(name);
    let (names, mut seen) = (all.iter().map(|output| &output.name), HashSet::new());
    let columns = Vec::from_iter(names.filter(|&it| !seen.insert(it) && is_wanted(it)).cloned());
    if !columns.is_empty() {
        return Err(AnalysisError::Clash { columns });
    }
    if items.is_empty() {
        return Ok((all, None));
    }
    let (mut sources, mut names) = (HashSet::new(), HashSet::new());
    for Item { name, columns, expression } in &items {
        let twice = |column: &str| Err(AnalysisError::SelectedTwice { column: column.to_owned() });
        if expression.is_none() && !sources.insert(columns[0]) {
            return twice(&all[columns[0]].name);
        } else if !names.insert(name) {
            return twice(name);
        }
    }
    if items.iter().all(|it| it.expression.is_none()) {
        let output = |it: Item| Output { role: all[it.columns[0]].role, name: it.name };
        return Ok((items.into_iter().map(output).collect(), None));
    }
    let named = |Item { name, columns, expression }| {
        let quoted = || format!("\"{}\"", all[columns[0]].name.replace('"', "\"\""));
        Named { expression: expression.unwrap_or_else(quoted), name }
    };
    let project = Step::Project(items.into_iter().map(named).collect());
    Ok((read.into_iter().map(|at| all[at].clone()).collect(), Some(project)))
}

/// The name that the result has for a column of one side, unless that is a key or is left out.
pub fn renamed(outputs: &[Output<'_>], side: Side, name: &str) -> Option<String> {
    let is_it = |output: &&Output| matches!(output.role, Role::Payload(own, field) if own == side && field.name() == name);
    outputs.iter().find(is_it).map(|output| output.name.clone())
}
