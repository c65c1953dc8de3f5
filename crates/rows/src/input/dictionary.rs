//! The dictionary of a column chunk, which can be far larger than memory.
//!
//! One that does not fit is shelved. One of blobs is first read in step with its indexes, which
//! mostly ascend, and from its start again when they do not.

use super::codec::{Decompressor, Stored};
use super::shelf::{Lease, Shelved};
use super::source::Source;
use super::values::read_plain;
use super::{Result, corrupt};
use crate::column::short::PADDING;
use crate::column::{Values, length_of, place};
use crate::schema::Physical;

const SHORT_BYTES_MAX: usize = 32;
const BLOB_BYTES_MIN: usize = 32 << 10;

/// A dictionary of blobs is shelved after all once it has cost this many bytes for each that it gave.
const WASTE_MAX: usize = 20;

/// What a dictionary takes at least while it is shelved.
const SHELVED_BYTES: usize = 1 << 10;

/// What it takes besides its stream until it is all shelved.
const UNSEALED_BYTES: usize = 1 << 20;

pub struct Dictionary {
    physical: Physical,
    stored: Stored,
    len: usize,
    keeping: Keeping,
}

enum Keeping {
    /// If all values are short, rows can share one copy of them all.
    Held { values: Values, are_short: bool, _lease: Lease },
    /// `rest` begins with the value numbered `next`.
    InStep { rest: Source, next: usize, read_bytes: usize, given_bytes: usize },
    /// The page, and for strings where each begins and the last one ends. Both grow on demand.
    Shelved { rest: Source, page: Box<Shelved>, bounds: Box<Shelved> },
}

impl Dictionary {
    pub fn open(
        stored: Stored,
        len: usize,
        physical: Physical,
        share_bytes: usize,
        decompressor: &mut Decompressor,
    ) -> Result<Dictionary> {
        if len > stored.raw_bytes.saturating_mul(8).max(1) {
            return Err(corrupt("a dictionary is too short for its values"));
        }
        let held_bytes = match physical {
            Physical::Bytes => stored.raw_bytes + 4 * len,
            Physical::Fixed(_) => stored.raw_bytes + 8 * len,
            Physical::Boolean => 0,
            _ => 8 * len,
        };
        let lease = stored.shelf.borrow(held_bytes.saturating_sub(share_bytes.max(SHELVED_BYTES)));
        let keeping = match lease {
            Some(lease) => hold(&stored, len, physical, lease, decompressor)?,
            None if stored.raw_bytes >= len * BLOB_BYTES_MIN => Keeping::InStep {
                rest: Source::default(),
                next: len,
                read_bytes: 0,
                given_bytes: stored.raw_bytes,
            },
            None => shelve(&stored, physical),
        };
        Ok(Dictionary { physical, stored, len, keeping })
    }

    /// Appends the values of `indexes` until `out` has `bytes_max`, and says how many.
    pub fn look_up(
        &mut self,
        indexes: &[u32],
        bytes_max: usize,
        out: &mut Values,
    ) -> Result<usize> {
        if !indexes.is_empty()
            && indexes.iter().fold(0, |most, &it| it.max(most)) as usize >= self.len
        {
            return Err(corrupt("an index lies outside its dictionary"));
        }
        if let Keeping::Held { values, are_short, .. } = &self.keeping
            && (values.data.is_empty() || (*are_short && values.data.len() <= 16 * indexes.len()))
        {
            let shift = if values.data.is_empty() { 0 } else { place(out.data.len(), 0) };
            out.data.extend_from_slice(&values.data);
            let words = values.words.as_slice();
            out.words.extend(indexes.iter().map(|&index| words[index as usize] + shift));
            return Ok(indexes.len());
        }
        for (done, &index) in indexes.iter().enumerate() {
            match &self.keeping {
                Keeping::Held { values, .. } => out.push_from(values, values.words[index as usize]),
                _ => self.fetch(index as usize, out)?,
            }
            if out.data.len() >= bytes_max {
                return Ok(done + 1);
            }
        }
        Ok(indexes.len())
    }

    pub fn memory_bytes(&self) -> usize {
        match &self.keeping {
            Keeping::Held { values, .. } => values.memory_bytes(),
            Keeping::InStep { rest, .. } => rest.memory_bytes(),
            Keeping::Shelved { rest, page, bounds } => {
                rest.memory_bytes() + page.memory_bytes() + bounds.memory_bytes()
            }
        }
    }

    #[cold]
    fn fetch(&mut self, index: usize, out: &mut Values) -> Result<()> {
        let physical = self.physical;
        match &mut self.keeping {
            Keeping::Held { .. } => unreachable!("a held value needs no fetching"),
            Keeping::InStep { rest, next, read_bytes, given_bytes } => {
                if index < *next {
                    if *read_bytes / WASTE_MAX > *given_bytes {
                        self.keeping = shelve(&self.stored, physical);
                        return self.fetch(index, out);
                    }
                    *rest = Source::default();
                    *rest = Source::open(self.stored.clone(), 0, &mut Decompressor::default())?;
                    *next = 0;
                }
                let (before, start) = (rest.remaining(), out.data.len());
                for _ in *next..index {
                    let length = physical.plain_bytes().map_or_else(|| rest.length(), Ok)?;
                    rest.pass(length, |_| ())?;
                }
                read_plain(physical, rest, 1, usize::MAX, out)?;
                *next = index + 1;
                *read_bytes += before - rest.remaining();
                *given_bytes += out.data.len() - start;
                Ok(())
            }
            Keeping::Shelved { rest, page, bounds } => {
                let width = physical.plain_bytes().map(|width| width.max(1));
                let shelved = |page: &Shelved, bounds: &Shelved| match width {
                    Some(width) => page.len() / width,
                    None => bounds.len() / 4 - 1,
                };
                // A stream is kept open only if the reserve can pay for it.
                while rest.remaining() > 0
                    && (shelved(page, bounds) <= index || !rest.is_paid_for())
                {
                    let length = width.map_or_else(|| rest.length(), Ok)?;
                    rest.pass(length, |bytes| page.append(bytes))?;
                    if width.is_none() {
                        bounds.append(&(page.len() as u32).to_le_bytes());
                    }
                    if rest.remaining() == 0 {
                        *rest = Source::default();
                        page.seal();
                        bounds.seal();
                    }
                }
                if shelved(page, bounds) <= index {
                    return Err(corrupt("a dictionary is too short for its values"));
                }
                read_shelved(physical, page, bounds, index, out)
            }
        }
    }
}

fn hold(
    stored: &Stored,
    len: usize,
    physical: Physical,
    _lease: Lease,
    decompressor: &mut Decompressor,
) -> Result<Keeping> {
    const PASSING_BYTES: usize = 2 << 20;
    let mut values = Values::new(physical.kind());
    let mut source = match stored.raw_bytes {
        ..=PASSING_BYTES => Source::from(decompressor.whole(stored)?),
        _ => Source::streaming(stored.clone(), Lease::default()),
    };
    values.words.reserve_exact(len.min(source.remaining()));
    if let Physical::Bytes | Physical::Fixed(_) = physical {
        let prefix_bytes = if physical == Physical::Bytes { 4 * len } else { 0 };
        values
            .data
            .reserve_exact(source.remaining().saturating_sub(prefix_bytes) + 2 * PADDING.len());
    }
    read_plain(physical, &mut source, len, usize::MAX, &mut values)?;
    if !values.data.is_empty() {
        values.data.extend_from_slice(&PADDING);
    }
    let are_short = values.words.iter().all(|&word| length_of(word) <= SHORT_BYTES_MAX);
    Ok(Keeping::Held { values, are_short, _lease })
}

fn shelve(stored: &Stored, physical: Physical) -> Keeping {
    let (page, mut bounds) = (Box::new(stored.shelf.begin()), Box::new(stored.shelf.begin()));
    if physical == Physical::Bytes {
        bounds.append(&[0; 4]);
    }
    let lease = stored.shelf.borrow(stored.stream_bytes() + UNSEALED_BYTES).unwrap_or_default();
    Keeping::Shelved { rest: Source::streaming(stored.clone(), lease), page, bounds }
}

fn read_shelved(
    physical: Physical,
    page: &Shelved,
    bounds: &Shelved,
    index: usize,
    out: &mut Values,
) -> Result<()> {
    let (start, length) = match physical.plain_bytes() {
        Some(width) => (index * width, width),
        None => {
            let mut pair = [0; 8];
            bounds.read(&mut pair, 4 * index)?;
            let pair = u64::from_le_bytes(pair);
            (pair as u32 as usize, (pair >> 32) as usize - pair as u32 as usize)
        }
    };
    if !matches!(physical, Physical::Bytes | Physical::Fixed(_)) {
        let mut plain = vec![0; length];
        page.read(&mut plain, start)?;
        return read_plain(physical, &mut Source::from(plain), 1, usize::MAX, out).map(drop);
    }
    crate::overdraft::load(length);
    let at = out.data.len();
    out.words.push(place(at, length));
    crate::column::reserve(&mut out.data, length);
    out.data.resize(at + length, 0);
    page.read(&mut out.data[at..], start)
}
