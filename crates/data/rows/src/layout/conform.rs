//! Converts a result's rows to the columns of the table that they are written into, and checks that
//! table's `NOT NULL` constraints. A leaf that needs no conversion is passed on without a copy.

use parquet::basic::Repetition;

use super::domain::Domain;
use crate::JoinError;
use crate::bits::put_varint;
use crate::column::{Column, SLOT_BYTES, Values, place};
use crate::input::{Conversion, FileError, read_number, unshred};
use crate::output::Selection;
use crate::schema::{
    Cast, EntryFormat, Field, LayoutError, Leaf, LeafMapping, Physical, Shredding, ValueSource,
    Widening, map_result,
};
use crate::steps::Rows;

/// Has a plan for each leaf of the table.
pub struct Conformer(Vec<LeafPlan>);

struct LeafPlan {
    /// The name of its top-level column.
    column: String,
    target: Leaf,
    /// Absent if the result lacks that column.
    source: Option<Source>,
    /// Absent if all of the source's values are in it.
    domain: Option<Domain>,
}

/// The leaf of the result that fills a leaf of the table.
struct Source {
    index: usize,
    leaf: Leaf,
    conversion: Option<Conversion>,
    /// Its unit, if it is a timestamp.
    timestamp_nanos: Option<i64>,
    /// For each definition level of the source's entries, the level in the target's. It is `None`
    /// for a null where the target allows none.
    definitions: Vec<Option<u8>>,
    /// Whether the source has the values. If not, it is another member of the same struct, and only
    /// tells where that struct is present.
    has_values: bool,
    /// Entries that repeat at a deeper level than this belong to that other member alone.
    repetition_max: u8,
    is_unchanged: bool,
    /// Present for the value of a variant that the result shreds. `leaf` is then its metadata, which has the same levels.
    shredded: Option<Shredded>,
}

struct Shredded {
    shredding: Shredding,
    /// The variant's leaves, which begin at the source's index, and the place of its metadata among them.
    leaves: Vec<Leaf>,
    metadata: usize,
}

/// Some rows in the table's leaves.
pub struct Conformed<'c> {
    leaves: Vec<ConformedLeaf<'c>>,
    /// The row numbers of a converted column, which are all of them in order.
    all_rows: Vec<u32>,
}

enum ConformedLeaf<'c> {
    Unchanged(Option<Selection<'c>>),
    Converted(Column),
}

enum Violation {
    Null,
    /// With the value, for people to read.
    Unfit(String),
    /// With what the rows have, for people to read.
    OutOfDomain(String),
    Malformed,
    Variant(FileError),
}

impl Conformer {
    pub fn new(table: &[Field], result: &[Field]) -> Result<Conformer, LayoutError> {
        let sources = Vec::from_iter(result.iter().flat_map(Field::leaves));
        let units = Vec::from_iter(result.iter().flat_map(Field::timestamp_units));
        let own_domains = Vec::from_iter(result.iter().flat_map(Domain::of));
        let (mut mappings, mut plans) = (map_result(table, result)?.into_iter(), Vec::new());
        for column in table {
            let leaves = column.leaves().into_iter().zip(column.varchar_lengths());
            for (((target, length), domain), mapping) in
                leaves.zip(Domain::of(column)).zip(&mut mappings)
            {
                let source = mapping.map(|it| Source {
                    timestamp_nanos: units[it.leaf],
                    ..Source::new(&sources, it, &target, length)
                });
                let is_narrower =
                    |it: &Source| domain != Domain::default() && domain != own_domains[it.index];
                let domain = source.as_ref().is_some_and(is_narrower).then_some(domain);
                plans.push(LeafPlan { column: column.name().to_owned(), target, source, domain });
            }
        }
        Ok(Conformer(plans))
    }

    /// The leaf of the result whose values fill a leaf of the table.
    pub fn source_of(&self, leaf: usize) -> Option<usize> {
        self.0[leaf].source.as_ref().filter(|it| it.has_values).map(|it| it.index)
    }

    /// What the converted values of one row take at most, or `None` if that depends on the row.
    pub fn row_bytes(&self) -> Option<usize> {
        let converted =
            self.0.iter().filter(|it| it.source.as_ref().is_some_and(|it| !it.is_unchanged));
        let bytes = |plan: &LeafPlan| match plan.target.physical {
            _ if plan.target.is_nested() => None,
            Physical::Bytes => None,
            Physical::Fixed(bytes) => Some(SLOT_BYTES + bytes),
            _ => Some(SLOT_BYTES),
        };
        converted.map(bytes).sum()
    }

    /// `selections` has `rows` rows of each leaf of the result, or `None` if all of them are null.
    pub fn apply<'c>(
        &self,
        selections: &[Option<Selection<'c>>],
        rows: usize,
    ) -> Result<Conformed<'c>, JoinError> {
        Conformed::new(&self.0, selections, rows)
    }

    /// As [`Conformer::apply`], for a table of that one leaf.
    pub fn apply_to<'c>(
        &self,
        leaf: usize,
        selections: &[Option<Selection<'c>>],
        rows: usize,
    ) -> Result<Conformed<'c>, JoinError> {
        Conformed::new(&self.0[leaf..=leaf], selections, rows)
    }
}

impl<'c> Conformed<'c> {
    fn new(
        plans: &[LeafPlan],
        selections: &[Option<Selection<'c>>],
        rows: usize,
    ) -> Result<Conformed<'c>, JoinError> {
        let all_rows = Vec::from_iter(0..rows as u32);
        let conform = |plan: &LeafPlan| {
            let checked = plan.apply(selections, rows).and_then(|leaf| {
                if let Some((domain, values)) = plan.domain.as_ref().zip(leaf.selection(&all_rows))
                {
                    domain.check(&plan.target, values).map_err(Violation::OutOfDomain)?;
                }
                Ok(leaf)
            });
            checked.map_err(|violation| {
                let why = match violation {
                    Violation::Null => "a null where the table says NOT NULL".into(),
                    Violation::Unfit(value) => {
                        format!("a value beyond the range or precision of the table's type: {value}; cast or cut it with --select")
                    }
                    Violation::OutOfDomain(what) => what,
                    Violation::Malformed => "a malformed value".into(),
                    Violation::Variant(error) => format!("an unusable variant: {error}"),
                };
                JoinError::Unfit(format!("column `{}` of the result has {why}", plan.column))
            })
        };
        let leaves = plans.iter().map(conform).collect::<Result<_, _>>()?;
        Ok(Conformed { leaves, all_rows })
    }

    pub fn count(&self) -> usize {
        self.all_rows.len()
    }

    pub fn rows(&self) -> Rows<'_> {
        Rows {
            count: self.count(),
            leaves: (0..self.leaves.len()).map(|it| self.leaf(it)).collect(),
        }
    }

    pub fn set(&mut self, index: usize, column: Column) {
        self.leaves[index] = ConformedLeaf::Converted(column);
    }

    pub fn leaf(&self, index: usize) -> Option<Selection<'_>> {
        self.leaves[index].selection(&self.all_rows)
    }
}

impl ConformedLeaf<'_> {
    fn selection<'a>(&'a self, all_rows: &'a [u32]) -> Option<Selection<'a>> {
        match self {
            ConformedLeaf::Unchanged(selection) => *selection,
            ConformedLeaf::Converted(column) => {
                Some(Selection { column, has_nulls: true, rows: all_rows })
            }
        }
    }
}

impl LeafPlan {
    fn apply<'c>(
        &self,
        selections: &[Option<Selection<'c>>],
        rows: usize,
    ) -> Result<ConformedLeaf<'c>, Violation> {
        let selection = self.source.as_ref().and_then(|source| selections[source.index]);
        let has_null = |it: Selection| {
            it.has_nulls && it.rows.iter().any(|&row| it.column.nulls[row as usize])
        };
        if self.target.path[0] == Repetition::REQUIRED && selection.map_or(rows > 0, has_null) {
            return Err(Violation::Null);
        }
        match self.source.as_ref().zip(selection) {
            Some((source, _))
                if let Some(Shredded { shredding, leaves, metadata }) = &source.shredded =>
            {
                let parts = selections[source.index..][..leaves.len()].iter().copied();
                let parts = parts.collect::<Option<Vec<_>>>().ok_or(Violation::Malformed)?;
                let column =
                    &unshred(shredding, leaves, *metadata, &parts).map_err(Violation::Variant)?;
                let all =
                    Selection { column, has_nulls: true, rows: &Vec::from_iter(0..rows as u32) };
                source.convert_nested(all, &self.target).map(ConformedLeaf::Converted)
            }
            Some((source, selection)) if !source.is_unchanged => match self.target.is_nested() {
                true => source.convert_nested(selection, &self.target),
                false => source.convert_flat(selection, &self.target),
            }
            .map(ConformedLeaf::Converted),
            _ => Ok(ConformedLeaf::Unchanged(selection)),
        }
    }
}

/// Gives one leaf of a nested key, which is in memory, the entries that a scan would ship for it.
pub struct NestedKey(Source);

impl NestedKey {
    pub fn new(own: Leaf, shipped: &Leaf, conversion: Option<Conversion>) -> NestedKey {
        let mapping = LeafMapping { leaf: 0, source: ValueSource::Stored(Widening::None) };
        NestedKey(Source { conversion, ..Source::new(&[own], mapping, shipped, None) })
    }

    /// It is `None` if a value does not fit.
    pub fn apply(&self, selection: Selection, shipped: &Leaf) -> Option<Column> {
        self.0.convert_nested(selection, shipped).ok()
    }
}

impl Source {
    fn new(
        result: &[Leaf],
        mapping: LeafMapping,
        target: &Leaf,
        varchar_length: Option<usize>,
    ) -> Source {
        let (mut leaf, mut shredded) = (result[mapping.leaf].clone(), None);
        let (conversion, shared_depth, has_values) = match mapping.source {
            ValueSource::Stored(widening) => {
                let conversion = Conversion::limit(target, varchar_length).or_else(|| {
                    Conversion::between(&leaf, target, target, None, widening, Cast::NONE)
                });
                (conversion, leaf.path.len(), true)
            }
            ValueSource::Absent { shared_depth, .. } => (None, shared_depth, false),
            ValueSource::Shredded { shredding, leaves, metadata } => {
                let leaves = result[mapping.leaf..][..leaves].to_vec();
                leaf = leaves[metadata].clone();
                shredded = Some(Shredded { shredding, leaves, metadata });
                (None, leaf.path.len(), true)
            }
        };
        // In an entry, only the bytes of a string are preceded by their length.
        let gains_length = target.is_nested()
            && (leaf.physical == Physical::Bytes) != (target.physical == Physical::Bytes);
        // In entries, the top-level column always counts as optional.
        let (mut definitions, mut level) = (vec![Some(0)], 1);
        for (&ours, &theirs) in leaf.path.iter().zip(&target.path).take(shared_depth).skip(1) {
            let may_end_here = theirs != Repetition::REQUIRED;
            if ours != Repetition::REQUIRED {
                definitions.push(may_end_here.then_some(level));
            }
            level += u8::from(may_end_here);
        }
        let levels = leaf.definition_max() + leaf.definition_shift() + 1;
        definitions.resize(levels.into(), Some(level));

        let is_same_level = |(&ours, theirs): (&Option<u8>, u8)| ours == Some(theirs);
        Source {
            index: mapping.leaf,
            repetition_max: leaf.ancestor(shared_depth).repetition_max(),
            is_unchanged: has_values
                && conversion.is_none()
                && shredded.is_none()
                && !gains_length
                && definitions.iter().zip(0..).all(is_same_level),
            leaf,
            conversion,
            timestamp_nanos: None,
            definitions,
            has_values,
            shredded,
        }
    }

    fn convert(
        &self,
        conversion: &Conversion,
        values: &Values,
        out: &mut Values,
    ) -> Result<(), Violation> {
        let converted = out.words.len();
        conversion.apply(values, out).map(drop).map_err(|_| {
            let word = values.words[out.words.len() - converted];
            let number = self.leaf.number.and_then(|it| read_number(it, values, word));
            let unit = self.timestamp_nanos;
            let nanos = number.zip(unit).filter(|_| conversion.drops_digits());
            let nanos =
                nanos.and_then(|(it, unit)| i64::try_from(it.as_i128()).ok()?.checked_mul(unit));
            Violation::Unfit(match (nanos, number) {
                (Some(nanos), _) => {
                    chrono::DateTime::from_timestamp_nanos(nanos).naive_utc().to_string()
                }
                (_, Some(number)) => number.to_string(),
                _ => format!(
                    "`{}`",
                    lazyjoin_predicate::excerpt(&String::from_utf8_lossy(values.bytes(word)))
                ),
            })
        })
    }

    fn convert_flat(&self, selection: Selection, target: &Leaf) -> Result<Column, Violation> {
        let (mut present, mut out) = (Values::new(self.leaf.kind()), Column::new(target.kind()));
        let Column { values, nulls } = selection.column;
        for row in selection.rows.iter().map(|&row| row as usize) {
            out.nulls.push(nulls[row]);
            if !nulls[row] {
                present.push_from(values, values.words[row]);
            }
        }
        let conversion = self.conversion.as_ref().expect("nothing else changes a flat leaf");
        self.convert(conversion, &present, &mut out.values)?;
        out.spread(0);
        Ok(out)
    }

    /// Rewrites the entries of each row, whose format `schema::leaf` describes.
    fn convert_nested(&self, selection: Selection, target: &Leaf) -> Result<Column, Violation> {
        let (Column { values, nulls }, mut out) = (selection.column, Column::new(target.kind()));
        let [repetitions, target_repetitions] =
            [&self.leaf, target].map(|leaf| u64::from(leaf.repetition_max()) + 1);
        let [format, target_format] = [&self.leaf, target].map(EntryFormat::of);
        let [mut value, mut converted] =
            [&self.leaf, target].map(|leaf| Values::new(leaf.physical.kind()));
        for row in selection.rows.iter().map(|&row| row as usize) {
            if nulls[row] {
                out.push_null();
                continue;
            }
            let (mut entries, data) =
                (format.read(values.bytes(values.words[row])), &mut out.values.data);
            let (start, mut packer) = (data.len(), target_format.packer());
            while !entries.is_done() {
                value.clear(usize::MAX);
                let levels = entries.next(&mut value).ok_or(Violation::Malformed)?;
                let (definition, repetition) = (levels / repetitions, levels % repetitions);
                let mapped =
                    self.definitions.get(definition as usize).ok_or(Violation::Malformed)?;
                if repetition > self.repetition_max.into() {
                    continue;
                }
                let definition = u64::from(mapped.ok_or(Violation::Null)?);
                put_varint(definition * target_repetitions + repetition, data);
                match (value.words.first(), &self.conversion) {
                    (Some(_), Some(conversion)) => {
                        converted.clear(usize::MAX);
                        self.convert(conversion, &value, &mut converted)?;
                        target.physical.put(&converted, converted.words[0], data);
                    }
                    (Some(&word), None) if self.has_values => {
                        target.physical.put(&value, word, data)
                    }
                    _ => {}
                }
                packer.note_entry(data);
            }
            out.values.words.push(place(start, data.len() - start));
            out.nulls.push(false);
        }
        Ok(out)
    }
}
