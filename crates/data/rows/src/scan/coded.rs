//! Evaluates an expression of one column that has a dictionary, once for each value that some row has.

use arrow_array::ArrayRef;
use arrow_buffer::BooleanBuffer;

use crate::column::Column;
use crate::output::Selection;
use crate::schema::Operand;
use crate::steps::{Repeats, Rows};

pub struct Coded {
    /// The values to evaluate, and a set bit for each.
    pub operands: [ArrayRef; 1],
    pub all: BooleanBuffer,
    /// Which of them each row has.
    numbers: Vec<u32>,
}

impl Coded {
    /// Returns `None` if too few of the `wanted` rows repeat.
    pub fn of(operand: &Operand, column: &Column, wanted: &BooleanBuffer) -> Option<Coded> {
        column.values.dictionary()?;
        let rows = &Vec::from_iter(wanted.set_indices_u32());
        let leaves = vec![Some(Selection { column, has_nulls: true, rows })];
        let rows = Rows { count: rows.len(), leaves };
        let Repeats { firsts, numbers } = Repeats::find(&rows)?;
        let operands = [operand.gather(rows.taken(&firsts).rows().leaves[0]?)?];
        Some(Coded { operands, all: BooleanBuffer::new_set(firsts.len()), numbers })
    }

    /// Given a bit for each value, returns one for each row.
    pub fn spread_bits(&self, bits: &BooleanBuffer) -> BooleanBuffer {
        BooleanBuffer::collect_bool(self.numbers.len(), |at| bits.value(self.numbers[at] as usize))
    }

    /// Replaces the result for each value, at the end of `out`, by one for each row.
    pub fn spread(&self, out: &mut Column) {
        let start = out.len() - self.all.len();
        let (words, nulls) = (out.values.words.split_off(start), out.nulls.split_off(start));
        out.values.words.extend(self.numbers.iter().map(|&it| words[it as usize]));
        out.nulls.extend(self.numbers.iter().map(|&it| nulls[it as usize]));
    }
}
