//! The task of `--validate`, which looks for a key that one side has twice.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use arrow_cast::display::array_value_to_string;
use lazyjoin_model::{Side, Sides};

use super::{Blocks, BuildKeys, JoinError, NO_MATCH};
use crate::column::{Batch, Column, Kind};
use crate::output::Selection;
use crate::schema::{Field, Operand};

#[derive(Debug)]
pub struct UniqueCheck {
    pub sides: Sides<bool>,
    /// For each key, a column that stores its values as they are shipped, if there is one.
    pub fields: Vec<Option<Field>>,
}

impl UniqueCheck {
    pub fn run(&self, blocks: &mut Blocks<'_>, memory_bytes: usize) -> Result<(), JoinError> {
        let mut start = 0;
        while let Some(partition) = blocks.partition_at(start) {
            for side in Side::BOTH.into_iter().filter(|&side| self.sides[side]) {
                let rows = partition.rows[side].clone();
                if let Some((batch, row)) = find_repeat(blocks, side, rows, memory_bytes)? {
                    let keys = batch.columns.iter().zip(&self.fields);
                    let key =
                        Vec::from_iter(keys.map(|(it, field)| text_of(it, row, field.as_ref())));
                    return Err(JoinError::RepeatedKey { side, key: key.join(", ") });
                }
            }
            blocks.checksum_unread(start..partition.keys.right.end)?;
            start = partition.keys.right.end;
        }
        Ok(())
    }
}

/// Takes in as many keys as fit, compares the rest with those, and goes on with the rest.
fn find_repeat(
    blocks: &mut Blocks<'_>,
    side: Side,
    mut rest: Range<usize>,
    memory_bytes: usize,
) -> Result<Option<(Batch, usize)>, JoinError> {
    while !rest.is_empty() {
        let mut keys = BuildKeys::new(blocks.resolved, side, RandomState::new().hash_one(()), 1024);
        for block in rest.by_ref() {
            let (batch, mut newest) = (blocks.decode(block)?, keys.groups() as u32 - 1);
            for (row, group) in keys.insert(&batch, 0..batch.rows()).into_iter().enumerate() {
                if group != NO_MATCH && group <= std::mem::replace(&mut newest, group) {
                    return Ok(Some((batch, row)));
                }
            }
            if keys.memory_bytes() > memory_bytes {
                break;
            }
        }
        for block in rest.clone() {
            let batch = blocks.decode(block)?;
            let found = keys.find(&batch, 0..batch.rows()).position(|group| group != NO_MATCH);
            if let Some(row) = found {
                return Ok(Some((batch, row)));
            }
        }
    }
    Ok(None)
}

fn text_of(column: &Column, row: usize, field: Option<&Field>) -> String {
    let selection = Selection { column, has_nulls: true, rows: &[row as u32] };
    let typed = || array_value_to_string(&Operand::of(field?).gather(selection)?, 0).ok();
    let word = column.values.words[row];
    match typed() {
        _ if column.nulls[row] => "NULL".into(),
        Some(text) => lazyjoin_predicate::excerpt(&text.escape_debug().to_string()),
        None if column.values.kind != Kind::Bytes => (word as i64).to_string(),
        None => column.values.bytes(word).iter().take(64).map(|it| format!("{it:02x}")).collect(),
    }
}
