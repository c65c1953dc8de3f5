//! Takes lists apart, and makes them, in the form of entries that `schema::leaf` describes.
//!
//! An entry of a list's leaf has the definition level 1 if the list is empty. Otherwise its levels are those of the
//! element's entry, raised by two definitions and one repetition. A flat element counts as one entry.

use parquet::basic::{LogicalType, Repetition};
use parquet::schema::types::Type;

use super::entries::{Entries, Packer};
use super::{EntryFormat, Field, Leaf, node};
use crate::bits::put_varint;
use crate::column::{Column, Values};

/// One leaf of a list, and the same leaf of its elements.
#[derive(Debug)]
pub struct ListLeaf {
    element: Leaf,
    formats: [EntryFormat; 2],
    /// The definition level of a null element, whether or not one can be.
    null_definition: u64,
    /// How many repetition levels the element has.
    repetitions: u64,
}

/// Reads one leaf of the elements of a list.
pub struct Elements<'a> {
    leaf: &'a ListLeaf,
    entries: Entries<'a>,
    /// The definition and repetition levels of the next entry, and its value if it has one.
    levels: Option<(u64, u64)>,
    value: Values,
}

/// Writes one leaf of a list.
pub struct ListWriter<'a> {
    leaf: &'a ListLeaf,
    packer: Packer,
    pub row: Vec<u8>,
}

impl Field {
    /// Returns `None` unless it is a list, in which Spark's metadata gives nothing a meaning of its own.
    pub fn element(&self) -> Option<Field> {
        let is_list = node::logical_type(&self.node) == Some(LogicalType::List) && self.is_nested();
        let children = is_list
            .then(|| self.node.get_fields())
            .filter(|_| !self.is_compared_as_spark_declares())?;
        let [repeated] = children else { return None };
        let is_standard = repeated.is_group() && node::repetition(repeated) == Repetition::REPEATED;
        let [element] = is_standard.then(|| repeated.get_fields())? else { return None };
        Some(
            Field::of(node::relabel(element, "element", Repetition::OPTIONAL))
                .remembering(self.units()),
        )
    }

    /// A list of its values.
    pub fn listed(&self, name: &str) -> Field {
        let element = node::relabel(&self.node, "element", Repetition::OPTIONAL);
        let list = node::repeated_group("list", vec![element]).and_then(|repeated| {
            let list = Type::group_type_builder(name).with_repetition(Repetition::OPTIONAL);
            list.with_logical_type(Some(LogicalType::List)).with_fields(vec![repeated]).build()
        });
        Field::of(list.expect("a list can hold any node").into()).remembering(self.units())
    }
}

impl ListLeaf {
    /// Returns `None` if the field has no [`Field::element`].
    pub fn all_of(list: &Field) -> Option<Vec<ListLeaf>> {
        let leaves = list.leaves().into_iter().zip(list.element()?.leaves());
        let leaves = leaves.map(|(list, element)| ListLeaf {
            formats: [&list, &element].map(EntryFormat::of),
            null_definition: 1 + u64::from(list.path[2] != Repetition::REQUIRED),
            repetitions: u64::from(element.repetition_max()) + 1,
            element,
        });
        Some(leaves.collect())
    }

    pub fn read<'a>(&'a self, list: &'a [u8]) -> Elements<'a> {
        let (entries, value) =
            (self.formats[0].read(list), Values::new(self.element.physical.kind()));
        let mut elements = Elements { leaf: self, entries, levels: None, value };
        elements.advance();
        elements.levels.take_if(|it| it.0 < 2);
        elements
    }

    pub fn writer(&self) -> ListWriter<'_> {
        ListWriter { leaf: self, packer: self.formats[0].packer(), row: Vec::new() }
    }

    /// Appends an entry, with the value if there is one.
    fn put(
        &self,
        levels: u64,
        value: Option<(&Values, u64)>,
        (packer, row): (&mut Packer, &mut Vec<u8>),
    ) {
        put_varint(levels, row);
        value.into_iter().for_each(|(values, word)| self.element.physical.put(values, word, row));
        packer.note_entry(row);
    }
}

impl Elements<'_> {
    pub fn is_done(&self) -> bool {
        self.levels.is_none()
    }

    /// Appends the next element, or a null if the list's leaves disagree and this one has no more.
    pub fn push_to(&mut self, out: &mut Column) {
        let leaf = self.leaf;
        if self.levels.is_none_or(|it| it.0 <= leaf.null_definition) {
            out.push_null();
            return self.advance();
        }
        out.nulls.push(false);
        if !leaf.element.is_nested() {
            out.values.push_from(&self.value, self.value.words[0]);
            return self.advance();
        }
        let (mut packer, mut row) = (leaf.formats[1].packer(), Vec::new());
        while let Some((definition, repetition)) =
            self.levels.filter(|it| row.is_empty() || it.1 > 1)
        {
            let definition = definition.saturating_sub(leaf.null_definition).max(1);
            let levels = definition * leaf.repetitions + repetition.saturating_sub(1);
            leaf.put(levels, only(&self.value), (&mut packer, &mut row));
            self.advance();
        }
        out.values.push_bytes(&row);
    }

    fn advance(&mut self) {
        self.value.clear(usize::MAX);
        let levels = (!self.entries.is_done()).then(|| self.entries.next(&mut self.value));
        let repetitions = self.leaf.repetitions + 1;
        self.levels = levels.flatten().map(|it| (it / repetitions, it % repetitions));
    }
}

impl ListWriter<'_> {
    /// Appends the row of the column as an element.
    pub fn push(&mut self, column: &Column, row: usize) {
        let (leaf, word) = (self.leaf, column.values.words[row]);
        let mut put = |definition: u64, repetition: u64, value: Option<(&Values, u64)>| {
            let repetition = if self.row.is_empty() { 0 } else { repetition + 1 };
            let levels = (definition + leaf.null_definition) * (leaf.repetitions + 1) + repetition;
            leaf.put(levels, value, (&mut self.packer, &mut self.row));
        };
        if column.nulls[row] {
            return put(0, 0, None);
        } else if !leaf.element.is_nested() {
            return put(1, 0, Some((&column.values, word)));
        }
        let mut entries = leaf.formats[1].read(column.values.bytes(word));
        let mut value = Values::new(leaf.element.physical.kind());
        while !entries.is_done()
            && let Some(levels) = entries.next(&mut value)
        {
            put(levels / leaf.repetitions, levels % leaf.repetitions, only(&value));
            value.clear(usize::MAX);
        }
    }
}

fn only(values: &Values) -> Option<(&Values, u64)> {
    values.words.first().map(|&word| (values, word))
}
