//! What a column's hint rules out, although its Parquet type could hold it. Arrow's readers would fail on such a value.

use std::collections::HashSet;

use arrow_schema::DataType;
use parquet::basic::Repetition;

use crate::column::Values;
use crate::input::int96_nanos;
use crate::output::Selection;
use crate::schema::{EntryFormat, Field, Leaf, Number, hint, unit_nanos};

/// That of one leaf.
#[derive(Debug, Default, PartialEq)]
pub struct Domain {
    /// Those of an ordered categorical, among which a new one would have no place.
    categories: Option<HashSet<Vec<u8>>>,
    /// The unit in which an INT96 is read, unless that is a nanosecond.
    unit_nanos: Option<i64>,
    /// For each list above the leaf, from the outermost, the length that it must have.
    lengths: Vec<Option<usize>>,
}

impl Domain {
    /// One for each leaf of the column.
    pub fn of(column: &Field) -> Vec<Domain> {
        let lengths = column.list_lengths();
        let leaves = column.leaves().into_iter().zip(column.leaf_hints()).zip(lengths);
        let domain = |(at, ((leaf, own), mut lengths)): (_, ((Leaf, &_), Vec<_>))| {
            let categories = column.categories(at).filter(|_| hint::is_ordered(own));
            let unit_nanos = match (leaf.number, own.data_type()) {
                (Some(Number::Int96), _) if column.is_from_spark() => 1000,
                (Some(Number::Int96), DataType::Timestamp(unit, _)) => unit_nanos(*unit),
                _ => 1,
            };
            if lengths.iter().all(Option::is_none) {
                lengths.clear();
            }
            Domain {
                categories: categories.map(|it| it.iter().map(|it| it.as_bytes().into()).collect()),
                unit_nanos: Some(unit_nanos).filter(|&it| it > 1),
                lengths,
            }
        };
        leaves.enumerate().map(domain).collect()
    }

    /// The error says what the rows have, for people to read.
    pub fn check(&self, leaf: &Leaf, selection: Selection) -> Result<(), String> {
        let mut lists = Lists::new(leaf, &self.lengths);
        each_entry(leaf, selection, |levels, value| {
            lists.add(levels)?;
            let Some((values, word)) = value else { return Ok(()) };
            if self.categories.as_ref().is_some_and(|it| !it.contains(values.bytes(word))) {
                let text = String::from_utf8_lossy(values.bytes(word));
                let text = lazyjoin_predicate::excerpt(&text);
                return Err(format!("`{text}`, which is none of the table's ordered categories"));
            }
            match self.unit_nanos {
                Some(unit) if int96_nanos(values.bytes(word)) % i128::from(unit) != 0 => {
                    Err("a time with more digits than the table's type".into())
                }
                _ => Ok(()),
            }
        })?;
        lists.add((0, 0))
    }
}

/// Visits the definition and repetition levels of each entry in the rows that are not null, and its value if it has one.
pub fn each_entry<E>(
    leaf: &Leaf,
    Selection { column, rows, .. }: Selection,
    mut visit: impl FnMut((u64, u64), Option<(&Values, u64)>) -> Result<(), E>,
) -> Result<(), E> {
    let (format, repetitions) = (EntryFormat::of(leaf), u64::from(leaf.repetition_max()) + 1);
    let mut value = Values::new(leaf.physical.kind());
    for row in rows.iter().map(|&row| row as usize).filter(|&row| !column.nulls[row]) {
        let word = column.values.words[row];
        if !leaf.is_nested() {
            visit((1, 0), Some((&column.values, word)))?;
            continue;
        }
        let mut entries = format.read(column.values.bytes(word));
        while let Some(levels) = entries.next(&mut value) {
            let levels = (levels / repetitions, levels % repetitions);
            visit(levels, value.words.first().map(|&word| (&value, word)))?;
            value.clear(usize::MAX);
        }
    }
    Ok(())
}

/// Measures the lists whose entries it is given.
struct Lists(Vec<List>);

struct List {
    wanted: Option<usize>,
    /// The definition level from which it is not null.
    present: u64,
    /// Its elements so far, while one is open.
    length: Option<usize>,
}

impl Lists {
    fn new(leaf: &Leaf, lengths: &[Option<usize>]) -> Lists {
        let depths = (1..leaf.path.len()).filter(|&it| leaf.path[it] == Repetition::REPEATED);
        let list = |(depth, &wanted)| {
            let present = leaf.ancestor(depth).definition_max() + leaf.definition_shift();
            List { wanted, present: present.into(), length: None }
        };
        Lists(depths.zip(lengths).map(list).collect())
    }

    fn add(&mut self, (definition, repetition): (u64, u64)) -> Result<(), String> {
        for (list, level) in self.0.iter_mut().zip(1..) {
            if repetition == level {
                list.length = list.length.map(|it| it + 1);
            } else if repetition < level {
                if let Some((length, wanted)) =
                    list.length.zip(list.wanted).filter(|it| it.0 != it.1)
                {
                    return Err(format!("a list of {length}, where the table's have {wanted}"));
                }
                list.length = definition.checked_sub(list.present).map(|it| usize::from(it > 0));
            }
        }
        Ok(())
    }
}
