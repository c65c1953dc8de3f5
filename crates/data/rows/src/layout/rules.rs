//! Applies a table's [`Rules`] to rows that have its columns: fills those that the result lacks, and checks its constraints.

use lazyjoin_model::{Identity, Named, Rules};

use super::conform::Conformed;
use crate::column::{Column, Values};
use crate::input::Conversion;
use crate::schema::{Field, LayoutError, Leaf, Physical};
use crate::steps::{RowCondition, RowExpression, RowScope, append_array};
use crate::{AnalysisError, ExecContext, JoinError};

pub struct ResolvedRules {
    fills: Vec<Fill>,
    checks: Vec<(String, RowCondition)>,
    /// The task's block of [`Identity`] numbers, and how many of them are used.
    block: u32,
    rows: u64,
}

struct Fill {
    column: Field,
    position: usize,
    leaf: Leaf,
    limit: Option<Conversion>,
    source: Source,
}

enum Source {
    Constant(Column),
    Identity(Identity),
    Computed(Box<RowExpression>),
}

impl ResolvedRules {
    pub fn new(rules: &Rules, table: &[Field], block: u32) -> Result<ResolvedRules, LayoutError> {
        let (row, mut fills) = (RowScope::new(table), Vec::new());
        let unusable = |error: AnalysisError| LayoutError::Rule(error.to_string());
        let mut fill = |name: &str, source: &dyn Fn(&Leaf) -> Result<Source, LayoutError>| {
            let (column, leaves) = row.column(name).map_err(unusable)?;
            let leaf = column.leaves().pop().filter(|it| !it.is_nested());
            let leaf = leaf.ok_or_else(|| LayoutError::Rule(format!("`{name}` is nested")))?;
            let source = source(&leaf)?;
            let limit = Conversion::limit(&leaf, column.varchar_lengths()[0]);
            fills.push(Fill {
                column: column.clone(),
                position: leaves.start,
                leaf,
                limit,
                source,
            });
            Ok::<_, LayoutError>(())
        };
        for (name, plain) in &rules.constants {
            fill(name, &|leaf| {
                Ok(Source::Constant(Column {
                    values: leaf.physical.value(plain),
                    nulls: vec![false],
                }))
            })?;
        }
        for identity @ Identity { column, .. } in &rules.identities {
            fill(column, &|leaf| match leaf.physical {
                Physical::Int64 => Ok(Source::Identity(identity.clone())),
                _ => Err(LayoutError::Rule(format!(
                    "the identity column `{column}` is not a BIGINT"
                ))),
            })?;
        }
        for Named { name, expression } in &rules.computed {
            fill(name, &|_| Ok(Source::Computed(row.value(expression).map_err(unusable)?.into())))?;
        }
        let check = |it: &Named| Ok((it.name.clone(), row.condition(&it.expression)?));
        let checks = rules.checks.iter().map(check).collect::<Result<_, _>>().map_err(unusable)?;
        Ok(ResolvedRules { fills, checks, block, rows: 0 })
    }

    /// The table's columns as they are before the rules apply, when those that they fill are still null.
    pub fn unfilled(&self, table: &[Field]) -> Vec<Field> {
        let is_filled = |name| self.fills.iter().any(|it| it.column.name() == name);
        table
            .iter()
            .map(|it| if is_filled(it.name()) { it.with(it.name(), true) } else { it.clone() })
            .collect()
    }

    pub fn filled_columns(&self) -> usize {
        self.fills.len()
    }

    pub fn apply(
        &mut self,
        rows: &mut Conformed<'_>,
        context: ExecContext<'_>,
    ) -> Result<(), JoinError> {
        let numbers = self.rows..self.rows + rows.count() as u64;
        self.rows = numbers.end;
        for Fill { column, position, leaf, limit, source } in &self.fills {
            let (mut values, name) = (Column::new(leaf.kind()), column.name());
            match source {
                Source::Constant(value) => numbers.clone().for_each(|_| values.push_from(value, 0)),
                Source::Identity(identity) => {
                    let all =
                        numbers.clone().map(|it| Some(identity.value(self.block, it)? as u64));
                    values.values.words = all.collect::<Option<_>>().ok_or_else(|| {
                        JoinError::Unfit(format!(
                            "the identity column `{name}` has run out of numbers"
                        ))
                    })?;
                    values.nulls = vec![false; rows.count()];
                }
                Source::Computed(expression) => {
                    let append = |it| append_array(&it, leaf, &mut values);
                    expression.evaluate(&expression.operands(&rows.rows()), context, append)?;
                }
            }
            if let Some(limit) = limit {
                let texts = std::mem::replace(&mut values.values, Values::new(leaf.kind()));
                limit.apply(&texts, &mut values.values).map_err(|_| {
                    let text = texts.bytes(texts.words[values.values.words.len()]);
                    JoinError::Unfit(format!(
                        "the table's expression for `{name}` gives `{}`, which is too long for that column",
                        lazyjoin_predicate::excerpt(&String::from_utf8_lossy(text))
                    ))
                })?;
            }
            if !column.is_nullable() && values.has_nulls() {
                return Err(JoinError::Unfit(format!(
                    "the table's expression for `{name}` gives a null where the table says NOT NULL"
                )));
            }
            rows.set(*position, values);
        }
        for (name, condition) in &self.checks {
            let rows = rows.rows();
            if let Some(at) = (!&condition.holds(&rows, context)?).set_indices().next() {
                let values = condition.describe(&rows.slice(at..at + 1));
                return Err(JoinError::Unfit(format!("a row with {values} breaks {name}")));
            }
        }
        Ok(())
    }
}
