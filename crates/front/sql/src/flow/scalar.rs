//! Columns, and expressions of them.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use arrow_schema::DataType;

use crate::resolve::Resolved;
use crate::template::{Template, identifier};

/// It has one name in all stages of a query, which no other column has.
pub type Column = Rc<ColumnInfo>;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ColumnInfo {
    pub number: usize,
    pub name: String,
    /// Its name in the user's table, if it comes from one.
    pub stored_name: String,
    pub data_type: DataType,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Scalar {
    Column(Column),
    Call(Arc<Template>, Vec<Scalar>),
}

impl ColumnInfo {
    pub fn is_nested(&self) -> bool {
        matches!(self.data_type, DataType::Struct(_))
    }
}

impl Scalar {
    pub fn call(template: Template, operands: impl IntoIterator<Item = Scalar>) -> Scalar {
        Scalar::Call(template.into(), operands.into_iter().collect())
    }

    pub fn truth(value: bool) -> Scalar {
        Scalar::call(Template::test(&value.to_string()), [])
    }

    pub fn data_type(&self) -> &DataType {
        match self {
            Scalar::Column(column) => &column.data_type,
            Scalar::Call(template, _) => &template.data_type,
        }
    }

    pub fn as_column(&self) -> Option<&Column> {
        if let Scalar::Column(column) = self { Some(column) } else { None }
    }

    pub fn columns(&self) -> BTreeSet<Column> {
        match self {
            Scalar::Column(column) => [column.clone()].into(),
            Scalar::Call(_, operands) => operands.iter().flat_map(Scalar::columns).collect(),
        }
    }

    pub fn can_fail(&self, resolved: &Resolved) -> bool {
        matches!(self, Scalar::Call(it, operands)
            if resolved.fallible.contains(&it.text) || operands.iter().any(|it| it.can_fail(resolved)))
    }

    pub fn replacing(&self, replace: &impl Fn(&Column) -> Option<Scalar>) -> Scalar {
        match self {
            Scalar::Column(column) => replace(column).unwrap_or_else(|| self.clone()),
            Scalar::Call(template, operands) => Scalar::Call(
                template.clone(),
                operands.iter().map(|it| it.replacing(replace)).collect(),
            ),
        }
    }

    pub fn with_columns(&self, others: &BTreeMap<Column, Column>) -> Scalar {
        self.replacing(&|it| others.get(it).map(Scalar::from))
    }

    /// Its text over a row of a stage.
    pub fn text(&self) -> String {
        self.print(|column| &column.name)
    }

    /// Its text over the columns of the user's table.
    pub fn stored_text(&self) -> String {
        self.print(|column| &column.stored_name)
    }

    fn print(&self, name: fn(&ColumnInfo) -> &String) -> String {
        match self {
            Scalar::Column(column) => identifier(name(column)),
            Scalar::Call(template, operands) => {
                let operands = operands.iter().map(|it| (it.print(name), it.as_column().is_some()));
                template.apply(&Vec::from_iter(operands))
            }
        }
    }
}

impl From<&Column> for Scalar {
    fn from(column: &Column) -> Scalar {
        Scalar::Column(column.clone())
    }
}

/// The text of a conjunction, without repeats.
pub fn all_of(conjuncts: impl IntoIterator<Item = String>) -> Option<String> {
    let mut seen = BTreeSet::from(["true".to_owned()]);
    let mut all = Vec::from_iter(conjuncts.into_iter().filter(|it| seen.insert(it.clone())));
    if all.len() > 1 { Some(format!("({})", all.join(") AND ("))) } else { all.pop() }
}
