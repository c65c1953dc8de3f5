//! Staged numbers, each kept in as few bytes as tell it from the others.
//!
//! Only the low bytes of a number are stored. While all lie within 2^16 or 2^32 of each other, the
//! least one supplies the rest. So nothing needs rewriting when a smaller number arrives.

use std::ops::Range;

use super::fields::FieldWriter;
use super::frame::Lane;
use super::survey::Bounds;
use crate::bits::{mask, width};
use crate::column::reserve;
use crate::simd::append_bytes;

#[derive(Default)]
pub struct Numbers {
    pub bytes: Vec<u8>,
    /// Of those that count. Any others come back as arbitrary numbers.
    pub bounds: Option<Bounds>,
}

/// Evaluates `$body` with the constant `$size` set to the bytes for each number.
macro_rules! by_size {
    ($numbers:expr, $size:ident => $body:expr) => {
        by_size!($numbers, $size => $body, 2 4 8)
    };
    ($numbers:expr, $size:ident => $body:expr, $($bytes:literal)+) => {
        match size_for($numbers.bounds) {
            $($bytes => {
                const $size: usize = $bytes;
                $body
            })+
            _ => unreachable!("there is no such size"),
        }
    };
}

impl Numbers {
    /// `bounds` are of those of `numbers` that count.
    pub fn append(&mut self, numbers: &[u64], bounds: Option<Bounds>) {
        let both = self.bounds.into_iter().chain(bounds).reduce(Bounds::and);
        let is_wider = size_for(both) != size_for(self.bounds);
        let earlier = if is_wider { self.every(1) } else { Vec::new() };
        if is_wider {
            self.bytes.clear();
        }
        self.bounds = both;
        for numbers in [&earlier, numbers] {
            by_size!(self, N => narrow::<N>(numbers, &mut self.bytes));
        }
    }

    /// The first number, and each one that is `step` further on.
    pub fn every(&self, step: usize) -> Vec<u64> {
        by_size!(self, N => {
            let stored = self.bytes.as_chunks::<N>().0.iter().copied();
            stored.step_by(step).map(self.widener()).collect()
        })
    }

    pub fn write(&self, rows: Range<usize>, lane: Lane, out: &mut impl FieldWriter) {
        by_size!(self, N => out.numbers(lane, &self.bytes.as_chunks::<N>().0[rows], self.widener()))
    }

    fn widener<const N: usize>(&self) -> impl Fn([u8; N]) -> u64 + Copy + use<N> {
        let low = self.bounds.map_or(0, |it| it.low as u64);
        #[inline(always)]
        move |stored| {
            let mut bytes = [0; 8];
            bytes[..N].copy_from_slice(&stored);
            low.wrapping_add(u64::from_le_bytes(bytes).wrapping_sub(low) & mask(8 * N as u32))
        }
    }
}

fn size_for(bounds: Option<Bounds>) -> u32 {
    let bits = bounds.map_or(0, |it| width(it.high.abs_diff(it.low)));
    bits.next_power_of_two().max(16) / 8
}

fn narrow<const N: usize>(numbers: &[u64], out: &mut Vec<u8>) {
    reserve(out, N * numbers.len());
    append_bytes::<_, N>(out, numbers, |it| *it.to_le_bytes().first_chunk().expect("it has eight"));
}
