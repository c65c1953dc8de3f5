//! Puts the values of a shredded variant together again from the leaves that `schema::variant`
//! describes, and yields them as the `value` leaf of a plain variant. Its `metadata` stays as it is,
//! because that must already name every field, shredded or not.

use std::rc::Rc;

use super::codec::Decompressor;
use super::leaf::{LeafPlan, LeafReader};
use super::variant_encoding::{self as encoding, FieldIds};
use super::{FileError, Result, check_row, corrupt, read_number};
use crate::bits::put_varint;
use crate::column::{Batch, Column, Kind, SLOT_BYTES, Values, place};
use crate::output::Selection;
use crate::schema::{EntryFormat, Leaf, Primitive, Shape, Shredding, Typed};

/// How a plain variant's `value` is read from a file that shreds it.
pub struct ShreddedPlan {
    pub shredding: Shredding,
    /// One for each leaf of the file's variant. Down to the variant, their levels are the table's.
    pub parts: Vec<Rc<LeafPlan>>,
    /// The index of `metadata` among them.
    pub metadata: usize,
}

/// Reads one leaf of a table's column from one row group.
#[expect(clippy::large_enum_variant, reason = "nearly all are the large one")]
pub enum ColumnReader {
    Stored(LeafReader),
    Shredded(Unshredder),
}

pub struct Unshredder {
    plan: Rc<LeafPlan>,
    readers: Vec<LeafReader>,
    /// The rows that have been read of each part, and not used yet.
    batch: Batch,
}

/// The entries of one leaf in one row.
struct Part<'a> {
    leaf: &'a Leaf,
    /// Definition and repetition levels, and then the index of the next of them and of the values.
    levels: Vec<(u8, u8)>,
    values: Values,
    next: usize,
    next_value: usize,
}

/// One row, from which the variants in it are taken in turn.
struct Row<'a> {
    parts: Vec<Part<'a>>,
    /// The levels of a variant that is not null.
    defined: u8,
    repeated: u8,
    ids: FieldIds,
}

impl ColumnReader {
    pub fn new(
        plan: &Rc<LeafPlan>,
        mut open: impl FnMut(&Rc<LeafPlan>) -> Result<LeafReader>,
    ) -> Result<ColumnReader> {
        let Some(shredded) = &plan.shredded else { return open(plan).map(ColumnReader::Stored) };
        let readers = shredded.parts.iter().map(open).collect::<Result<Vec<_>>>()?;
        let batch = Batch::new(&vec![Kind::Bytes; readers.len()]);
        Ok(ColumnReader::Shredded(Unshredder { plan: plan.clone(), readers, batch }))
    }

    /// See [`LeafReader::fill`].
    pub fn fill(
        &mut self,
        out: &mut Column,
        rows: usize,
        bytes_max: usize,
        decompressor: &mut Decompressor,
    ) -> Result<()> {
        match self {
            ColumnReader::Stored(leaf) => leaf.fill(out, rows, bytes_max, decompressor),
            ColumnReader::Shredded(it) => it.fill(out, rows, bytes_max, decompressor),
        }
    }

    /// See [`LeafReader::skip`].
    pub fn skip(&mut self, rows: usize, decompressor: &mut Decompressor) -> Result<usize> {
        match self {
            ColumnReader::Stored(leaf) => leaf.skip(rows, decompressor),
            ColumnReader::Shredded(_) => Ok(0),
        }
    }

    /// See [`LeafReader::finish`].
    pub fn finish(self, decompressor: &mut Decompressor) -> Result<()> {
        let mut finish = |leaf: LeafReader| leaf.finish(decompressor);
        match self {
            ColumnReader::Stored(leaf) => finish(leaf),
            ColumnReader::Shredded(it) => it.readers.into_iter().try_for_each(finish),
        }
    }

    pub fn is_exhausted(&self) -> bool {
        let (readers, pending) = self.contents();
        readers.iter().all(LeafReader::is_exhausted) && pending.iter().all(|it| it.len() == 0)
    }

    pub fn memory_bytes(&self) -> usize {
        let (readers, pending) = self.contents();
        let pending = pending.iter().map(|it| it.values.memory_bytes() + it.nulls.capacity());
        readers.iter().map(LeafReader::memory_bytes).chain(pending).sum()
    }

    pub fn transient_bytes(&self) -> usize {
        self.contents().0.iter().map(LeafReader::transient_bytes).max().unwrap_or(0)
    }

    fn contents(&self) -> (&[LeafReader], &[Column]) {
        match self {
            ColumnReader::Stored(leaf) => (std::slice::from_ref(leaf), &[]),
            ColumnReader::Shredded(it) => (&it.readers, &it.batch.columns),
        }
    }
}

impl Unshredder {
    fn fill(
        &mut self,
        out: &mut Column,
        rows: usize,
        bytes_max: usize,
        decompressor: &mut Decompressor,
    ) -> Result<()> {
        let LeafPlan { name, shipped, shredded, .. } = &*self.plan;
        let plan = shredded.as_ref().expect("it was opened as shredded");
        let part_bytes = (bytes_max / self.readers.len()).max(1);
        let mut row = Row::new(plan.parts.iter().map(|it| &it.shipped), shipped);
        while out.len() < rows && out.values.data.len() < bytes_max {
            let (wanted, mut row_bytes) =
                ((rows - out.len()).min(part_bytes.div_ceil(SLOT_BYTES)), 0);
            for (reader, part) in self.readers.iter_mut().zip(&mut self.batch.columns) {
                reader.fill(part, wanted, part_bytes, decompressor)?;
                row_bytes += part.values.words.first().map_or(0, |&it| part.values.bytes(it).len());
                check_row(row_bytes)?;
            }
            let ready = self.batch.rows().min(wanted);
            if ready == 0 {
                break;
            }
            let mut used = 0;
            while used < ready && out.values.data.len() < bytes_max {
                row.load(self.batch.columns.iter().map(|it| (it, used)))?;
                used += 1;
                row.append(&plan.shredding, plan.metadata, shipped, out).map_err(|error| {
                    match error {
                        FileError::Corrupt(why) => corrupt(format!("a variant in `{name}` {why}")),
                        error => error,
                    }
                })?;
            }
            self.batch.advance(used, 2 * part_bytes);
        }
        Ok(())
    }
}

/// The same for rows that are in memory. `parts` has those of each of the variant's `leaves`.
pub fn unshred(
    shredding: &Shredding,
    leaves: &[Leaf],
    metadata: usize,
    parts: &[Selection<'_>],
) -> Result<Column> {
    let (mut row, mut out) = (Row::new(leaves.iter(), &leaves[metadata]), Column::new(Kind::Bytes));
    for at in 0..parts[metadata].rows.len() {
        row.load(parts.iter().map(|it| (it.column, it.rows[at] as usize)))?;
        row.append(shredding, metadata, &leaves[metadata], &mut out)?;
    }
    Ok(out)
}

impl<'a> Row<'a> {
    fn new(leaves: impl Iterator<Item = &'a Leaf>, shipped: &Leaf) -> Row<'a> {
        let part = |leaf: &'a Leaf| {
            let values = Values::new(leaf.physical.kind());
            Part { leaf, levels: Vec::new(), values, next: 0, next_value: 0 }
        };
        let parts = leaves.map(part).collect();
        Row {
            parts,
            defined: defined(shipped),
            repeated: shipped.repetition_max(),
            ids: FieldIds::default(),
        }
    }

    fn load<'c>(&mut self, rows: impl Iterator<Item = (&'c Column, usize)>) -> Result<()> {
        let mut row_bytes = 0;
        for (part, (Column { values, nulls }, row)) in self.parts.iter_mut().zip(rows) {
            part.levels.clear();
            part.values.clear(usize::MAX);
            (part.next, part.next_value) = (0, 0);
            let repetitions = u64::from(part.leaf.repetition_max()) + 1;
            let mut entries = EntryFormat::of(part.leaf).read(if nulls[row] {
                &[]
            } else {
                values.bytes(values.words[row])
            });
            while !entries.is_done() {
                let levels = entries.next(&mut part.values).expect("the reader wrote this entry");
                part.levels.push(((levels / repetitions) as u8, (levels % repetitions) as u8));
                // A long list is packed, and takes far more here.
                row_bytes += SLOT_BYTES;
                check_row(row_bytes)?;
            }
        }
        Ok(())
    }

    /// Appends the row's entries. They have the levels of its `metadata`, which is the sibling of `value`.
    fn append(
        &mut self,
        shredding: &Shredding,
        metadata: usize,
        shipped: &Leaf,
        out: &mut Column,
    ) -> Result<()> {
        let (data, repetitions) = (&mut out.values.data, u64::from(self.repeated) + 1);
        let (start, mut packer) = (data.len(), EntryFormat::of(shipped).packer());
        while let Some((definition, repetition)) = self.parts[metadata].peek() {
            put_varint(u64::from(definition) * repetitions + u64::from(repetition), data);
            if definition < self.defined {
                self.parts.iter_mut().try_for_each(|part| part.take().map(drop))?;
            } else {
                let metadata = &mut self.parts[metadata];
                let word = metadata.take()?.ok_or_else(uneven)?;
                self.ids.load(metadata.values.bytes(word))?;
                let value = self.value(shredding)?.unwrap_or(encoding::NULL.into());
                put_varint(value.len() as u64, data);
                data.extend(value);
            }
            packer.note_entry(data);
            check_row(data.len() - start)?;
        }
        self.parts.iter().all(|part| part.peek().is_none()).then_some(()).ok_or_else(uneven)?;
        match data.len() - start {
            0 => out.push_null(),
            length => {
                out.values.words.push(place(start, length));
                out.nulls.push(false);
            }
        }
        Ok(())
    }

    /// The next value in its binary encoding, or `None` if it is missing, as a field of an object may be.
    fn value(&mut self, shredding: &Shredding) -> Result<Option<Vec<u8>>> {
        let mut rest = None;
        if let Some(part) = shredding.value.map(|at| &mut self.parts[at]) {
            rest = part.take()?.map(|word| part.values.bytes(word).to_vec());
        }
        let Some(Typed { leaves, defined, shape }) = &shredding.typed else { return Ok(rest) };
        let (definition, _) = self.parts[leaves.start].peek().ok_or_else(uneven)?;
        let skip = |parts: &mut [Part]| {
            parts[leaves.clone()].iter_mut().try_for_each(|it| it.take().map(drop))
        };
        if definition < self.defined + defined {
            return skip(&mut self.parts).map(|()| rest);
        }
        Ok(Some(match shape {
            Shape::Object(fields) => {
                let mut present = Vec::new();
                for (name, field) in fields {
                    present.extend(self.value(field)?.map(|value| (name.as_str(), value)));
                }
                self.ids.object(&present, rest.as_deref())?
            }
            _ if rest.is_some() => return Err(corrupt("has both a value and a typed_value")),
            Shape::Primitive(primitive) => self.parts[leaves.start].primitive(*primitive)?,
            Shape::List { .. } if definition == self.defined + defined => {
                skip(&mut self.parts)?;
                encoding::array(&[], &[0])
            }
            Shape::List { repetition, element } => {
                let (mut elements, mut offsets) = (Vec::new(), vec![0]);
                loop {
                    elements.extend(self.value(element)?.unwrap_or(encoding::NULL.into()));
                    offsets.push(elements.len());
                    let next = self.parts[leaves.start].peek();
                    if next.is_none_or(|(_, level)| level < self.repeated + repetition) {
                        break encoding::array(&elements, &offsets);
                    }
                }
            }
        }))
    }
}

impl Part<'_> {
    fn peek(&self) -> Option<(u8, u8)> {
        self.levels.get(self.next).copied()
    }

    /// Passes one entry, and returns the word of its value if it has one.
    fn take(&mut self) -> Result<Option<u64>> {
        let (definition, _) = self.peek().ok_or_else(uneven)?;
        let word = (definition == defined(self.leaf)).then(|| self.values.words[self.next_value]);
        self.next += 1;
        self.next_value += usize::from(word.is_some());
        Ok(word)
    }

    fn primitive(&mut self, primitive: Primitive) -> Result<Vec<u8>> {
        let word = self.take()?.ok_or_else(uneven)?;
        Ok(match primitive {
            Primitive::Boolean => encoding::boolean(word != 0),
            Primitive::Number { id, bytes } => {
                encoding::primitive(id, &[], &word.to_le_bytes()[..bytes])
            }
            Primitive::Decimal { id, bytes, scale } => {
                let number =
                    self.leaf.number.and_then(|form| read_number(form, &self.values, word));
                let number = number.expect("a decimal is a number").to_le_bytes();
                encoding::primitive(id, &[scale], &number[..bytes])
            }
            Primitive::Bytes { id } => {
                let bytes = self.values.bytes(word);
                encoding::primitive(id, &(bytes.len() as u32).to_le_bytes(), bytes)
            }
            Primitive::Uuid => encoding::primitive(encoding::UUID, &[], self.values.bytes(word)),
        })
    }
}

/// The definition level of an entry that has a value.
fn defined(leaf: &Leaf) -> u8 {
    leaf.definition_max() + leaf.definition_shift()
}

fn uneven() -> FileError {
    corrupt("has parts whose levels disagree")
}
