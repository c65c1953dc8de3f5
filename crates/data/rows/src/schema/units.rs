//! The units of a column's integers.
//!
//! A value that is computed from a duration is a `BIGINT` to every reader, as in DuckDB. Its schema remembers what
//! it counts, so that a table's duration of another unit converts or refuses it.

use arrow_schema::{DataType, TimeUnit};
use lazyjoin_model::Schema;
use lazyjoin_predicate::Unit;
use serde::{Deserialize, Serialize};

use super::{
    Field, LayoutError, LeafMapping, Operand, SchemaError, ValueSource, Widening, decode, encode,
    unit_nanos,
};

const DURATIONS: [TimeUnit; 4] =
    [TimeUnit::Second, TimeUnit::Millisecond, TimeUnit::Microsecond, TimeUnit::Nanosecond];

/// For each leaf, the name of its [`Unit`] and whether that is in doubt. It is empty if none has one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Remembered(Vec<Option<(String, bool)>>);

impl Remembered {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(units: impl IntoIterator<Item = Option<Unit>>) -> Remembered {
        let stored = |unit: Unit| (unit.name.to_string(), unit.is_in_doubt);
        let all = Vec::from_iter(units.into_iter().map(|it| it.map(stored)));
        Remembered(if all.iter().any(Option::is_some) { all } else { Vec::new() })
    }

    pub fn at(&self, leaf: usize) -> Option<Unit> {
        let (name, is_in_doubt) = self.0.get(leaf)?.as_ref()?;
        Some(Unit { is_in_doubt: *is_in_doubt, ..Unit::new(name) })
    }

    pub fn unify(&self, other: &Remembered) -> Remembered {
        let both = |at| self.at(at).into_iter().chain(other.at(at)).reduce(Unit::beside);
        Remembered::of((0..self.0.len().max(other.0.len())).map(both))
    }
}

/// The first schema of a union's branches, with the units that any of them remembers.
pub fn with_units_of_all(first: &Schema, branches: &[Schema]) -> Result<Schema, SchemaError> {
    let mut fields = decode(first)?;
    for branch in branches {
        for (field, other) in fields.iter_mut().zip(decode(branch)?) {
            field.metadata.units = field.metadata.units.unify(&other.metadata.units);
        }
    }
    encode(&fields).map_err(|_| SchemaError::Malformed)
}

/// What takes the integers of a result's leaf to the unit of a table's.
pub(super) fn conversion(column: &str, from: &Unit, to: &Unit) -> Result<Widening, LayoutError> {
    let nanos =
        |unit: &Unit| DURATIONS.into_iter().find(|it| *unit == counting(*it)).map(unit_nanos);
    match nanos(from).zip(nanos(to)) {
        Some((from, to)) => Ok(Widening::between_units(from, to)),
        None if from.name == to.name => Ok(Widening::None),
        None => Err(LayoutError::Unit {
            column: column.into(),
            result: from.name.to_string(),
            table: to.name.to_string(),
        }),
    }
}

impl Field {
    pub(crate) fn remembering(mut self, units: impl IntoIterator<Item = Option<Unit>>) -> Field {
        self.metadata.units = Remembered::of(units);
        self
    }

    /// A table's column once it has the values of `source`. Its old ones still count what they did, so new ones of
    /// another kind put its unit in doubt, and do not end it.
    pub(super) fn counting_also(self, source: &Field, mappings: &[Option<LeafMapping>]) -> Field {
        let (new, mut kept) = (source.units(), Vec::new());
        for (leaf, (from, of_type)) in mappings.iter().zip(self.units_of_type()).enumerate() {
            let old = self.metadata.units.at(leaf).filter(|_| of_type.is_none());
            kept.push(old.map(|old| match from {
                Some(LeafMapping { leaf, source: ValueSource::Stored(_) })
                    if new[*leaf].as_ref() != Some(&old) =>
                {
                    let both = new[*leaf].iter().cloned().fold(old, Unit::beside);
                    Unit { is_in_doubt: true, ..both }
                }
                _ => old,
            }));
        }
        self.remembering(kept)
    }

    /// For each leaf, the unit that its type has, or else the one that it remembers.
    pub(super) fn units(&self) -> Vec<Option<Unit>> {
        let either = |(at, own): (usize, Option<Unit>)| own.or(self.metadata.units.at(at));
        self.units_of_type().into_iter().enumerate().map(either).collect()
    }

    pub(super) fn units_of_type(&self) -> Vec<Option<Unit>> {
        match self.is_nested() {
            true => self.duration_units().into_iter().map(|it| it.map(counting)).collect(),
            false => vec![self.unit_of_type()],
        }
    }

    /// What the column counts, if an expression sees it as a bare integer though it is more.
    pub(super) fn unit_of_type(&self) -> Option<Unit> {
        let interval = self.metadata.spark.as_ref().and_then(|it| it.interval());
        let unit = match (self.value_type(), interval) {
            (DataType::Duration(unit), _) => counting(*unit),
            (DataType::Int32, Some(_)) => Unit::new("months"),
            (_, Some(_)) => counting(TimeUnit::Microsecond),
            _ => {
                let details = self.hint.extension_type_metadata().unwrap_or("");
                Unit::new(&format!("{}{details}", self.hint.extension_type_name()?))
            }
        };
        (Operand::of(self).data_type == DataType::Int64).then_some(unit)
    }
}

fn counting(unit: TimeUnit) -> Unit {
    Unit::new(&format!("{unit:?}s").to_lowercase())
}
