//! Makes one text or one list of all values of a window, for `string_agg` and `list`.

use std::ops::Range;

use super::admit;
use super::tape::Reader;
use crate::JoinError;
use crate::column::{Column, Kind, length_of};
use crate::schema::ListLeaf;

/// The most that an entry of a list adds to the bytes of a string, or takes for a number.
const ENTRY_BYTES_MAX: usize = 12;

#[derive(Debug)]
pub struct Collection {
    pub leaves: Range<usize>,
    /// A boolean leaf that is the same in all rows of a window.
    pub filter: Option<usize>,
    pub into: Container,
}

#[derive(Debug)]
pub enum Container {
    /// With this separator.
    Text(String),
    List(Vec<ListLeaf>),
}

impl Collection {
    /// Appends the value for these rows, which is null if there are none.
    pub fn push_to(
        &self,
        out: &mut [Column],
        rows: Range<u64>,
        reader: &mut Reader<'_>,
    ) -> Result<(), JoinError> {
        let Some(bytes) = self.bytes_max(rows.clone(), reader)? else {
            out.iter_mut().for_each(Column::push_null);
            return Ok(());
        };
        admit(bytes, "`string_agg` or `list` makes", "one group")?;
        let leaves = match &self.into {
            Container::Text(separator) => {
                let (mut text, mut before) = (Vec::with_capacity(bytes), "");
                for position in rows {
                    let chunk = reader.chunk(position)?;
                    let (columns, row) = (chunk.columns(), chunk.row(position));
                    let Column { values, nulls } = &columns[self.leaves.start];
                    if !nulls[row] {
                        text.extend_from_slice(
                            std::mem::replace(&mut before, separator).as_bytes(),
                        );
                        text.extend_from_slice(values.bytes(values.words[row]));
                    }
                }
                vec![text]
            }
            Container::List(leaves) => {
                let mut writers = Vec::from_iter(leaves.iter().map(ListLeaf::writer));
                for position in rows {
                    let chunk = reader.chunk(position)?;
                    let (columns, row) = (chunk.columns(), chunk.row(position));
                    let leaves = writers.iter_mut().zip(&columns[self.leaves.clone()]);
                    leaves.for_each(|(writer, column)| writer.push(column, row));
                }
                writers.into_iter().map(|it| it.row).collect()
            }
        };
        for (column, bytes) in out.iter_mut().zip(leaves) {
            column.values.push_bytes(&bytes);
            column.nulls.push(false);
        }
        Ok(())
    }

    /// Returns `None` if no row counts.
    pub fn bytes_max(
        &self,
        rows: Range<u64>,
        reader: &mut Reader<'_>,
    ) -> Result<Option<usize>, JoinError> {
        let mut total = None;
        for position in rows {
            let chunk = reader.chunk(position)?;
            let (columns, row) = (chunk.columns(), chunk.row(position));
            if self.filter.is_some_and(|leaf| columns[leaf].values.words[row] == 0) {
                break;
            }
            for Column { values, nulls } in &columns[self.leaves.clone()] {
                let extra = match &self.into {
                    Container::Text(_) if nulls[row] => continue,
                    Container::Text(separator) => separator.len(),
                    Container::List(_) => ENTRY_BYTES_MAX,
                };
                let own = if values.kind == Kind::Bytes { length_of(values.words[row]) } else { 0 };
                *total.get_or_insert(0) += own + extra;
            }
        }
        Ok(total)
    }
}
