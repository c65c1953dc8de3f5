//! The dictionary page of a column chunk, which can be far larger than memory.
//!
//! A dictionary is held in memory if it fits, and is otherwise spilled to disk, where values can be
//! read in any order. A dictionary of blobs is streamed instead, because its indexes mostly ascend.
//! The stream starts again whenever an index goes backwards, and if that wastes too much work, the
//! dictionary is spilled after all.

use super::codec::{Decompressor, StoredPage};
use super::page_spill::{Reservation, Spilled};
use super::source::PageSource;
use super::values::read_plain;
use super::{Result, check_row, corrupt};
use crate::column::dictionary;
use crate::column::short::{self, PADDING};
use crate::column::{Values, greatest, length_of, place};
use crate::schema::Physical;

/// A dictionary of this size, whose strings are all this short, may be copied into a batch as a whole.
const SHARED_BYTES_MAX: usize = 48 << 10;
const SHORT_BYTES_MAX: usize = 32;
/// An entry then has two codes, two places, a hash, and up to eight slots of a hash table.
const SHARED_ENTRY_BYTES: usize = 2 * 2 + 3 * 8 + 8 * 8;
/// A dictionary whose values are this long on average holds blobs.
const BLOB_BYTES_MIN: usize = 32 << 10;
/// A valid dictionary of booleans has two values. The limit matters because it is always held in
/// memory, at 64 times its stored size.
const BOOLEANS_MAX: usize = 128;

/// A streamed dictionary is spilled once it has decompressed this many bytes for each byte that it
/// has returned.
const WASTE_MAX: usize = 20;

/// A read from scratch takes about as long as so many more bytes in it do.
const READ_BACK_BYTES_PER_LOOK_UP: usize = 1 << 10;
const READ_BACK_BYTES_MAX: usize = 256 << 10;

/// The memory that even a spilled dictionary takes, so a smaller one is always held.
const SPILLED_BYTES: usize = 1 << 10;

/// The memory for the buffers of a dictionary that is still being spilled, apart from its stream.
const UNSEALED_BYTES: usize = 1 << 20;

pub struct Dictionary {
    physical: Physical,
    stored: StoredPage,
    /// The number of values.
    len: usize,
    location: Location,
}

/// Where the dictionary's values are.
enum Location {
    /// If `values` begin with a dictionary of their own, then batches can begin with it too.
    InMemory { values: Values, _reservation: Reservation },
    /// `rest` is at the value with index `next`. The two counters measure the waste of restarts.
    Streamed { rest: PageSource, next: usize, read_bytes: usize, given_bytes: usize },
    /// `page` holds the values end to end. For strings, `bounds` holds the offset of each and of
    /// the end, in 4 bytes each. Both are filled from `rest` as far as is needed.
    Spilled { rest: PageSource, page: Box<Spilled>, bounds: Box<Spilled> },
}

impl Dictionary {
    /// Opens a dictionary of `len` values. `share_bytes` is the column's own memory, and anything
    /// more must come from the shared reserve. A page of `streamed_bytes_min` or more that does not
    /// fit is streamed, whatever its values are.
    pub fn open(
        stored: StoredPage,
        len: usize,
        physical: Physical,
        share_bytes: usize,
        streamed_bytes_min: usize,
        decompressor: &mut Decompressor,
    ) -> Result<Self> {
        if len > stored.uncompressed_bytes.saturating_mul(8).max(1) {
            return Err(corrupt("a dictionary is too short for its values"));
        }
        if physical == Physical::Boolean && len > BOOLEANS_MAX {
            return Err(corrupt("a dictionary has too many booleans"));
        }
        let held_bytes = match physical {
            Physical::Bytes => stored.uncompressed_bytes + 4 * len,
            Physical::Fixed(_) => stored.uncompressed_bytes + 8 * len,
            Physical::Boolean => 0,
            _ => 8 * len,
        };
        let beyond_share = |bytes: usize| bytes.saturating_sub(share_bytes.max(SPILLED_BYTES));
        let location = match stored.page_spill.try_reserve(beyond_share(held_bytes)) {
            Some(mut reservation) => {
                let mut values = decode(&stored, len, physical, decompressor)?;
                if let Some(bytes) = shared_bytes(&values)
                    && stored.page_spill.try_spare(&mut reservation, beyond_share(bytes))
                {
                    values = shared(&values);
                }
                Location::InMemory { values, _reservation: reservation }
            }
            None if stored.uncompressed_bytes >= streamed_bytes_min.min(len * BLOB_BYTES_MIN) => {
                Location::Streamed {
                    rest: PageSource::default(),
                    next: len,
                    read_bytes: 0,
                    given_bytes: stored.uncompressed_bytes,
                }
            }
            None => spill_page(&stored, physical),
        };
        Ok(Self { physical, stored, len, location })
    }

    /// Appends the values at `indexes` to `out`, and stops early once its strings reach
    /// `bytes_max`. Returns how many it appended.
    pub fn look_up(
        &mut self,
        indexes: &[u32],
        bytes_max: usize,
        out: &mut Values,
    ) -> Result<usize> {
        if !indexes.is_empty() && greatest(indexes) as usize >= self.len {
            return Err(corrupt("an index lies outside its dictionary"));
        }
        // For numbers, and for a small dictionary of short strings, it is cheaper to copy the
        // dictionary once and gather words than to copy each row's value.
        if let Location::InMemory { values, .. } = &self.location {
            if let Some(shared) = values.dictionary()
                && out.data.is_empty()
                && shared.data().len() <= (SHORT_BYTES_MAX * indexes.len()).min(bytes_max / 2)
            {
                out.begin_with(shared);
            }
            let is_shared =
                values.dictionary().is_some() && values.dictionary() == out.dictionary();
            if is_shared || values.data.is_empty() {
                let words = values.words.as_slice();
                out.words.extend(indexes.iter().map(|&index| words[index as usize]));
                return Ok(indexes.len());
            }
            // In loops of their own, the cache misses of many rows overlap.
            let start = out.len();
            out.words.extend(indexes.iter().map(|&index| values.words[index as usize]));
            let bytes: usize = out.words[start..].iter().map(|&it| length_of(it)).sum();
            if out.data.len() + bytes < bytes_max {
                short::append_all(&values.data, &mut out.words[start..], &mut out.data);
                return Ok(indexes.len());
            }
            out.words.truncate(start);
        }
        let read_back = self.read_back(indexes.len())?;
        for (done, &index) in indexes.iter().enumerate() {
            match (&self.location, &read_back) {
                (Location::InMemory { values, .. }, _) | (_, Some(values)) => {
                    out.push_from(values, values.words[index as usize])
                }
                _ => self.fetch(index as usize, out)?,
            }
            if out.data.len() >= bytes_max {
                return Ok(done + 1);
            }
        }
        Ok(indexes.len())
    }

    pub fn memory_bytes(&self) -> usize {
        match &self.location {
            Location::InMemory { values, .. } => {
                values.memory_bytes() + values.dictionary().map_or(0, |it| it.memory_bytes())
            }
            Location::Streamed { rest, .. } => rest.memory_bytes(),
            Location::Spilled { rest, page, bounds } => {
                rest.memory_bytes() + page.memory_bytes() + bounds.memory_bytes()
            }
        }
    }

    /// All the values of a spilled dictionary, if one read of those costs less than a read for each of
    /// so many `look_ups`.
    fn read_back(&self, look_ups: usize) -> Result<Option<Values>> {
        let Location::Spilled { rest, page, bounds } = &self.location else { return Ok(None) };
        let bytes_max = (look_ups * READ_BACK_BYTES_PER_LOOK_UP).min(READ_BACK_BYTES_MAX);
        if rest.remaining() > 0 || page.len() + bounds.len() > bytes_max {
            return Ok(None);
        }
        let whole = |spilled: &Spilled| {
            let mut bytes = vec![0; spilled.len()];
            spilled.read(&mut bytes, 0).map(|()| bytes)
        };
        let mut values = Values::new(self.physical.kind());
        if self.physical == Physical::Bytes {
            let string = |&[start, end]: &[[u8; 4]; 2]| {
                let [start, end] = [start, end].map(|it| u32::from_le_bytes(it) as usize);
                place(start, end - start)
            };
            values.words = whole(bounds)?.as_chunks().0.array_windows().map(string).collect();
            values.data = whole(page)?;
        } else {
            read_plain(self.physical, &mut whole(page)?.into(), self.len, usize::MAX, &mut values)?;
        }
        Ok(Some(values).filter(|it| it.len() >= self.len))
    }

    /// Appends one value of a dictionary that is not in memory.
    #[cold]
    fn fetch(&mut self, index: usize, out: &mut Values) -> Result<()> {
        let physical = self.physical;
        match &mut self.location {
            Location::InMemory { .. } => unreachable!("a held value needs no fetching"),
            Location::Streamed { rest, next, read_bytes, given_bytes } => {
                if index < *next {
                    if *read_bytes / WASTE_MAX > *given_bytes {
                        self.location = spill_page(&self.stored, physical);
                        return self.fetch(index, out);
                    }
                    *rest = PageSource::default();
                    *rest = PageSource::open(self.stored.clone(), 0, &mut Decompressor::default())?;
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
            Location::Spilled { rest, page, bounds } => {
                let width = physical.plain_bytes().map(|width| width.max(1));
                let spilled = |page: &Spilled, bounds: &Spilled| match width {
                    Some(width) => page.len() / width,
                    None => bounds.len() / 4 - 1,
                };
                // The stream may stay open only if the reserve covers its memory. Otherwise the
                // whole dictionary is spilled now.
                while rest.remaining() > 0
                    && (spilled(page, bounds) <= index || !rest.has_reservation())
                {
                    let length = width.map_or_else(|| rest.length(), Ok)?;
                    rest.pass(length, |bytes| page.append(bytes))?;
                    if width.is_none() {
                        bounds.append(&(page.len() as u32).to_le_bytes());
                    }
                    if rest.remaining() == 0 {
                        *rest = PageSource::default();
                        page.seal();
                        bounds.seal();
                    }
                }
                if spilled(page, bounds) <= index {
                    return Err(corrupt("a dictionary is too short for its values"));
                }
                read_spilled(physical, page, bounds, index, out)
            }
        }
    }
}

/// Decodes the whole dictionary into memory.
fn decode(
    stored: &StoredPage,
    len: usize,
    physical: Physical,
    decompressor: &mut Decompressor,
) -> Result<Values> {
    /// A larger page is streamed, so that it is not in memory twice.
    const WHOLE_BYTES_MAX: usize = 2 << 20;
    let mut values = Values::new(physical.kind());
    let mut source = match stored.uncompressed_bytes {
        ..=WHOLE_BYTES_MAX => PageSource::from(decompressor.whole(stored)?),
        _ => PageSource::streaming(stored.clone(), Reservation::default()),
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
    Ok(values)
}

/// The memory of [`shared`], if the values suit it.
fn shared_bytes(values: &Values) -> Option<usize> {
    let is_suited = (1..=SHARED_BYTES_MAX).contains(&values.data.len())
        && values.len() < dictionary::Dictionary::ENTRIES_MAX
        && values.words.iter().all(|&word| length_of(word) <= SHORT_BYTES_MAX);
    is_suited.then(|| 2 * values.data.len() + SHARED_ENTRY_BYTES * values.len())
}

/// The same values, with a dictionary that batches can begin with.
fn shared(values: &Values) -> Values {
    let (dictionary, places) = dictionary::Dictionary::of(&values.data, &values.words);
    let mut shared = Values::new(values.kind);
    shared.begin_with(&dictionary);
    shared.words = places;
    shared
}

/// Starts to spill the dictionary. Nothing is written until a value is looked up.
fn spill_page(stored: &StoredPage, physical: Physical) -> Location {
    let (page, mut bounds) =
        (Box::new(stored.page_spill.begin()), Box::new(stored.page_spill.begin()));
    if physical == Physical::Bytes {
        bounds.append(&[0; 4]);
    }
    let reservation =
        stored.page_spill.try_reserve(stored.stream_bytes() + UNSEALED_BYTES).unwrap_or_default();
    Location::Spilled { rest: PageSource::streaming(stored.clone(), reservation), page, bounds }
}

fn read_spilled(
    physical: Physical,
    page: &Spilled,
    bounds: &Spilled,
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
        return read_plain(physical, &mut PageSource::from(plain), 1, usize::MAX, out).map(drop);
    }
    check_row(length)?;
    let at = out.data.len();
    out.words.push(place(at, length));
    crate::column::reserve(&mut out.data, length);
    out.data.resize(at + length, 0);
    page.read(&mut out.data[at..], start)
}
