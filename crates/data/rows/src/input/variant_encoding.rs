//! Writes values in the binary encoding of Parquet's variants.
//!
//! `parquet-variant` reads the stored bytes. Its builders are not used, because they decode what they
//! are given, and so refuse dates and times beyond `chrono`'s range, such as DuckDB's `infinity`.

use std::collections::HashMap;

use arrow_schema::ArrowError;
use parquet_variant::{VariantMetadataView, VariantView};

use super::{FileError, Result, corrupt};

pub const NULL: [u8; 1] = [0];
pub const UUID: u8 = 20;

/// The low two bits of a value's first byte.
const OBJECT: u8 = 2;
const ARRAY: u8 = 3;

/// A variant's `metadata`, with the id of each field name in it.
#[derive(Default)]
pub struct FieldIds {
    metadata: Vec<u8>,
    by_name: HashMap<Vec<u8>, usize>,
}

pub fn boolean(truth: bool) -> Vec<u8> {
    primitive(if truth { 1 } else { 2 }, &[], &[])
}

/// `prefix` is a decimal's scale, or a string's length.
pub fn primitive(id: u8, prefix: &[u8], bytes: &[u8]) -> Vec<u8> {
    [&[id << 2], prefix, bytes].concat()
}

/// `offsets` has the start of each of the `elements`, and then their end.
pub fn array(elements: &[u8], offsets: &[usize]) -> Vec<u8> {
    let (count, offset_bytes) = (offsets.len() - 1, width(elements.len()));
    let mut out = vec![ARRAY | (offset_bytes - 1) << 2 | u8::from(count > 255) << 4];
    put_count(count, &mut out);
    offsets.iter().for_each(|&offset| put(offset, offset_bytes, &mut out));
    out.extend(elements);
    out
}

impl FieldIds {
    pub fn load(&mut self, metadata: &[u8]) -> Result<()> {
        if self.metadata != metadata {
            let view = VariantMetadataView::try_new(metadata).map_err(malformed)?;
            self.by_name.clear();
            for id in 0..view.len() {
                self.by_name.insert(view.entry(id).map_err(malformed)?.to_vec(), id);
            }
            self.metadata = metadata.to_vec();
        }
        Ok(())
    }

    /// An object with the `shredded` fields, and with those of the object `rest`.
    pub fn object(&self, shredded: &[(&str, Vec<u8>)], rest: Option<&[u8]>) -> Result<Vec<u8>> {
        let mut fields = Vec::new();
        for (name, value) in shredded {
            let missing = || corrupt(format!("has a field `{name}` that its metadata lacks"));
            let id = *self.by_name.get(name.as_bytes()).ok_or_else(missing)?;
            fields.push((name.as_bytes(), id, &value[..]));
        }
        if let Some(rest) = rest {
            let object = VariantMetadataView::try_new(&self.metadata)
                .and_then(|metadata| VariantView::try_new(metadata, rest)?.as_object());
            let object =
                object.map_err(malformed)?.ok_or_else(|| corrupt("is an object only in part"))?;
            let mut bytes = 0;
            for at in 0..object.len() {
                let field = || {
                    Ok((
                        object.field_name(at)?,
                        object.field_id(at)? as usize,
                        object.field(at)?.bytes()?,
                    ))
                };
                let field = field().map_err(malformed)?;
                // Fields that shared their bytes could make the copy huge.
                bytes += field.2.len();
                (bytes <= rest.len())
                    .then_some(())
                    .ok_or_else(|| corrupt("has fields that overlap"))?;
                fields.push(field);
            }
        }
        fields.sort_unstable_by_key(|&(name, ..)| name);
        if fields.windows(2).any(|pair| pair[0].0 == pair[1].0) {
            return Err(corrupt("has one field twice"));
        }

        let id_bytes = width(fields.iter().map(|&(_, id, _)| id).max().unwrap_or(0));
        let offset_bytes = width(fields.iter().map(|(.., value)| value.len()).sum());
        let sizes = (offset_bytes - 1) << 2 | (id_bytes - 1) << 4;
        let (mut out, mut offset) = (vec![OBJECT | sizes | u8::from(fields.len() > 255) << 6], 0);
        put_count(fields.len(), &mut out);
        fields.iter().for_each(|&(_, id, _)| put(id, id_bytes, &mut out));
        for (.., value) in &fields {
            put(offset, offset_bytes, &mut out);
            offset += value.len();
        }
        put(offset, offset_bytes, &mut out);
        fields.iter().for_each(|(.., value)| out.extend(*value));
        Ok(out)
    }
}

/// How many bytes it takes to hold any number up to this one.
fn width(greatest: usize) -> u8 {
    (greatest.max(1).ilog2() / 8 + 1) as u8
}

fn put(number: usize, bytes: u8, out: &mut Vec<u8>) {
    out.extend(&number.to_le_bytes()[..bytes.into()]);
}

fn put_count(count: usize, out: &mut Vec<u8>) {
    put(count, if count > 255 { 4 } else { 1 }, out);
}

fn malformed(error: ArrowError) -> FileError {
    corrupt(format!("is malformed: {error}"))
}
