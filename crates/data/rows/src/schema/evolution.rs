//! Gives one schema to plain files that have gained columns or widened types over time. Columns and
//! the members of structs are matched by name, as with Spark's `mergeSchema`.

use std::collections::{BTreeSet, HashMap};

use arrow_schema::DataType::{Date32, Date64, Duration, Int64, Time32, Time64, Timestamp};
use arrow_schema::{Field as Hint, TimeUnit};
use lazyjoin_model::Schema;
use parquet::basic::Repetition;
use parquet::schema::types::TypePtr;
use serde::{Deserialize, Serialize};

use super::{
    Field, Number, SchemaError, ValueSource, decode, derive_hints, encode, hint, node, widening,
};

/// How much a column of a table differs between the table's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Evolution {
    #[default]
    None,
    /// Some files lack it, or have only nulls of no type in it.
    Added,
    /// Some files have a narrower type, lack members of its structs, or shred its variants in their own way.
    Widened,
}

/// The schema of a table that has files of both schemas.
pub fn unify(ours: &Schema, theirs: &Schema) -> Result<Schema, SchemaError> {
    if ours == theirs {
        return Ok(ours.clone());
    }
    let (ours, theirs) = (decode(ours)?, decode(theirs)?);
    let [own_names, other_names] = [&ours, &theirs]
        .map(|fields| fields.iter().map(|it| (it.name(), it)).collect::<HashMap<_, _>>());
    let [own_spellings, other_spellings] =
        [&ours, &theirs].map(|fields| Spellings::of(fields.iter().map(Field::name)));
    let unify = |field: &Field| {
        let Some(other) = other_names.get(field.name()) else {
            return added(field, &other_spellings);
        };
        if field.is_untyped() != other.is_untyped() {
            return added(if field.is_untyped() { other } else { field }, &Spellings::default());
        }
        field.unify(other).or_else(|| widened(field, other)).ok_or_else(|| {
            let (ours, mut theirs) = (field.type_text(), other.type_text());
            if ours == theirs {
                theirs += " with other categories or type metadata";
            }
            SchemaError::Differs { column: field.name().to_owned(), ours, theirs }
        })
    };
    let new = theirs.iter().filter(|field| !own_names.contains_key(field.name()));
    let fields = ours.iter().map(unify).chain(new.map(|field| added(field, &own_spellings)));
    let mut fields = fields.collect::<Result<Vec<_>, _>>()?;
    let ranges = ours.iter().chain(&theirs).flat_map(|it| it.metadata.range_indexes.clone());
    let ranges = BTreeSet::from_iter(ranges);
    // It would be null in the files that have its values only as a range.
    if let Some(field) = fields.iter().find(|it| ranges.contains(it.name())) {
        return Err(SchemaError::RangeIndex { column: field.name().to_owned() });
    }
    fields.iter_mut().for_each(Field::forget_statements_of_files);
    if let Some(first) = fields.first_mut() {
        first.metadata.range_indexes = ranges;
        let stated = ours.iter().chain(&theirs).flat_map(|it| it.metadata.folder_types.clone());
        first.metadata.folder_types = stated.collect();
    }
    let schema = encode(&fields).map_err(|_| SchemaError::Malformed)?;
    // Each is within the limits on a schema, but their union may not be.
    decode(&schema).map(|_| schema)
}

/// The name of a column that some of the table's files lack, or have with a narrower type.
pub fn evolved_column(schema: &Schema) -> Result<Option<String>, SchemaError> {
    let evolved = decode(schema)?.into_iter().find(|it| it.evolution() != Evolution::None);
    Ok(evolved.map(|field| field.name().to_owned()))
}

impl Field {
    pub fn evolution(&self) -> Evolution {
        self.metadata.evolution
    }

    /// The column as a result has it, whose files all store it alike and under its own name.
    pub fn rewritten(mut self) -> Field {
        (self.metadata.evolution, self.metadata.stored_as) = Default::default();
        self.forget_statements_of_files();
        self.metadata.partition_place = None;
        self.with_numbered_folders(false)
    }

    fn forget_statements_of_files(&mut self) {
        (self.metadata.range_indexes, self.metadata.folder_types) = Default::default();
    }

    /// Whether its Parquet node says all that its values mean, so that a type derived from that
    /// node loses nothing but the units of durations. A period, for one, is stored as a bare integer.
    pub(super) fn is_ordinary(&self) -> bool {
        let derived = derive_hints(std::slice::from_ref(&self.node));
        let mut hints = hint::leaves(&self.hint).into_iter().chain([&self.hint]);
        derived.is_ok_and(|it| hint::unify(&self.in_stored_units(&it[0]), &it[0]).is_some())
            && hints.all(|it| hint::descriptive_metadata(it) == *it.metadata())
            && (self.metadata.type_text().is_none()
                || self.metadata.geo.is_none()
                    && self.metadata.spark.as_ref().is_some_and(|it| it.is_implied_by(&self.node)))
    }

    /// Its hint, with each date and time in the unit that its node states, as `derived` has it. A hint
    /// names the unit that the writer had in memory, such as seconds, which Parquet cannot store.
    fn in_stored_units(&self, derived: &Hint) -> Hint {
        let mut stored = hint::leaves(derived).into_iter().zip(self.leaves());
        hint::map_leaves(&self.hint, &mut |own| {
            // An INT96 states no unit, and readers need that of its hint to hold distant years.
            let stored = stored.next().filter(|(_, leaf)| leaf.number != Some(Number::Int96));
            let Some(stored) = stored.map(|(it, _)| it.data_type()) else { return own.clone() };
            own.clone().with_data_type(match (hint::value_type(own.data_type()), stored) {
                (Timestamp(_, zone), Timestamp(unit, _)) => Timestamp(*unit, zone.clone()),
                (Date64, Date32)
                | (Duration(_), Int64)
                | (Time32(_) | Time64(_), Time32(_) | Time64(_)) => stored.clone(),
                _ => own.data_type().clone(),
            })
        })
    }
}

/// A column that the files with the columns `others` lack.
fn added(field: &Field, others: &Spellings) -> Result<Field, SchemaError> {
    if let Some(other) = others.in_any_case(field.name()) {
        let (ours, theirs) = (field.name().to_owned(), other.to_owned());
        return Err(SchemaError::CaseDiffers { ours, theirs });
    }
    let mut field = field.clone().null_padded();
    field.metadata.evolution = field.evolution().max(Evolution::Added);
    Ok(field)
}

fn widened(ours: &Field, theirs: &Field) -> Option<Field> {
    let (ours, theirs) = (&ours.unshredded(), &theirs.unshredded());
    let node = merge(&ours.node, &theirs.node)?;
    (ours.is_ordinary() && theirs.is_ordinary()).then_some(())?;
    let mut hint = derive_hints(std::slice::from_ref(&node)).ok()?.pop()?;
    if let [Timestamp(unit, _), Timestamp(_, zone @ Some(_)), Timestamp(_, other)] =
        [hint.data_type(), ours.value_type(), theirs.value_type()]
        && zone == other
    {
        hint.set_data_type(Timestamp(*unit, zone.clone()));
    }
    let mut field = Field { node, hint, metadata: Default::default(), ..ours.clone() }
        .described_like(ours, theirs);
    let mut units = finest_duration_units(&field, [ours, theirs])?.into_iter();
    field.hint = hint::map_leaves(&field.hint, &mut |leaf| match units.next().flatten() {
        Some(unit) => leaf.clone().with_data_type(Duration(unit)),
        None => leaf.clone(),
    });
    field.metadata.evolution = Evolution::Widened;
    Some(field)
}

/// The unit for each leaf of `merged` that is a duration. Returns `None` if some leaf is a duration in
/// one of the `parts`, and a plain number in the other.
fn finest_duration_units(merged: &Field, parts: [&Field; 2]) -> Option<Vec<Option<TimeUnit>>> {
    let mut stated = vec![Vec::new(); merged.leaves().len()];
    for part in parts {
        let units = part.duration_units();
        let mapped = merged.map_to(std::slice::from_ref(part)).ok()?;
        for (stated, mapping) in stated.iter_mut().zip(mapped.into_iter().flat_map(|it| it.1)) {
            if let ValueSource::Stored(_) = mapping.source {
                stated.push(*units.get(mapping.leaf)?);
            }
        }
    }
    let finest = |units: Vec<Option<TimeUnit>>| {
        let finest = units.iter().max().copied().flatten();
        units.iter().all(|it| it.is_some() == finest.is_some()).then_some(finest)
    };
    stated.into_iter().map(finest).collect()
}

/// The node that holds the values of both, with the members of both in each struct.
fn merge(ours: &TypePtr, theirs: &TypePtr) -> Option<TypePtr> {
    let repetition = node::common_repetition(ours, theirs)?;
    if node::is_untyped(ours) || node::is_untyped(theirs) {
        let typed = if node::is_untyped(ours) { theirs } else { ours };
        return Some(node::relabel(typed, ours.name(), repetition));
    }
    if ours.is_primitive() {
        let wider = node::unify(ours, theirs).or_else(|| widening::wider(ours, theirs))?;
        return Some(node::relabel(&wider, ours.name(), repetition));
    }
    node::are_alike_groups(ours, theirs).then_some(())?;
    let (own, other) = (ours.get_fields(), theirs.get_fields());
    let children = match node::is_struct(ours) {
        true => merge_members(own, other)?,
        false => own.iter().zip(other).map(|(a, b)| merge(a, b)).collect::<Option<_>>()?,
    };
    node::group(ours, ours.name(), repetition, node::logical_type(ours), children).ok()
}

fn merge_members(ours: &[TypePtr], theirs: &[TypePtr]) -> Option<Vec<TypePtr>> {
    let [own, other] = [ours, theirs].map(|members| {
        let by_name: HashMap<_, _> = members.iter().rev().map(|it| (it.name(), it)).collect();
        (by_name, Spellings::of(members.iter().map(|it| it.name())))
    });
    // A name that two members have cannot say which of them another file means.
    (own.0.len() == ours.len() && other.0.len() == theirs.len()).then_some(())?;
    let member = |member: &TypePtr, (by_name, spellings): &(HashMap<&str, &TypePtr>, Spellings)| {
        match by_name.get(member.name()) {
            Some(other) => merge(member, other),
            None if spellings.in_any_case(member.name()).is_some() => None,
            None => Some(node::relabel(member, member.name(), Repetition::OPTIONAL)),
        }
    };
    let new = theirs.iter().filter(|it| !own.0.contains_key(it.name()));
    ours.iter().map(|it| member(it, &other)).chain(new.map(|it| member(it, &own))).collect()
}

/// Names, by their lower case. Spark would take two that differ only in case for one column, and
/// Arrow's readers for two.
#[derive(Default)]
struct Spellings<'a>(HashMap<String, &'a str>);

impl<'a> Spellings<'a> {
    fn of(names: impl DoubleEndedIterator<Item = &'a str>) -> Spellings<'a> {
        Spellings(names.rev().map(|name| (name.to_ascii_lowercase(), name)).collect())
    }

    /// The first name that is this one but for its case.
    fn in_any_case(&self, name: &str) -> Option<&'a str> {
        self.0.get(&name.to_ascii_lowercase()).copied()
    }
}
