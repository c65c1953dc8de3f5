//! A denser form of a result's pages, in which its second copy crosses a slow link.
//!
//! Parquet has no encoding for doubles that are decimals, such as coordinates and prices, which all readers
//! support. So such a page is sent as its digits, and the receiver compresses it again in the same way. That
//! gives the same bytes, and the file's checksum would show if it did not.
//!
//! ```text
//! packed   method, count, levels (length, bytes), section ends (count, each), doubles (as in dense blocks)
//! ```

use std::ops::Range;

use super::compress::{Compressor, LONG_PAGE_BYTES_MAX, Method, PageBody, Shape};
use crate::bits::{Cursor, put_varint};
use crate::block::floats;
use crate::column::Kind;
use crate::column::scale::Decimals;

/// A shorter page would save less than a step on another thread costs.
const VALUES_MIN: usize = 4 << 10;
const VALUES_MAX: usize = LONG_PAGE_BYTES_MAX / 8;
const LEVEL_BYTES_MAX: usize = 64 << 10;
/// One for each kind of level.
const SECTIONS_MAX: usize = 2;
/// Doubles are encoded so many at a time, which stay in the cache.
const TILE: usize = 4 << 10;
const METHODS: [Method; 5] =
    [Method::Stored, Method::Huffman, Method::Prefixes, Method::Shaped, Method::Search];

/// A page of a file that was just written, which is likely to be smaller when packed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackablePage {
    /// Where its zstd frame lies in the file.
    pub frame: Range<u64>,
    pub(super) recipe: Recipe,
}

/// All that its frame follows from, besides its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Recipe {
    method: Method,
    values: usize,
    level_bytes: usize,
    section_ends: Vec<usize>,
}

impl Recipe {
    /// For a page that was compressed by `method`.
    pub fn of(body: &PageBody, method: Method) -> Option<Recipe> {
        let &Some((level_bytes, Shape::Doubles(words))) = &body.shape else { return None };
        let fits =
            (VALUES_MIN..=VALUES_MAX).contains(&words.len()) && level_bytes <= LEVEL_BYTES_MAX;
        (fits && Decimals::of(Kind::Double, words).is_some()).then(|| {
            let section_ends = body.section_ends().to_vec();
            Recipe { method, values: words.len(), level_bytes, section_ends }
        })
    }
}

impl PackablePage {
    /// No frame of such a page is longer.
    pub const FRAME_BYTES_MAX: usize = 2 * LONG_PAGE_BYTES_MAX;

    /// The packed form of its `frame`. Returns `None` if that is damaged, or would not shrink by a twentieth.
    pub fn pack(&self, frame: &[u8]) -> Option<Vec<u8>> {
        let Recipe { method, values, level_bytes, ref section_ends } = self.recipe;
        let page = zstd::bulk::decompress(frame, level_bytes + 8 * values).ok()?;
        let (levels, doubles) = page.split_at_checked(level_bytes)?;
        let mut out = Vec::with_capacity(frame.len());
        let method = METHODS.iter().position(|&it| it == method)?;
        [method, values, level_bytes].iter().for_each(|&it| put_varint(it as u64, &mut out));
        out.extend_from_slice(levels);
        put_varint(section_ends.len() as u64, &mut out);
        section_ends.iter().for_each(|&end| put_varint(end as u64, &mut out));
        for tile in doubles.as_chunks().0.chunks(TILE) {
            let words = Vec::from_iter(tile.iter().copied().map(u64::from_le_bytes));
            floats::write(Kind::Double, &words, &mut out);
        }
        (doubles.len() == 8 * values && out.len() < frame.len() / 20 * 19).then_some(out)
    }

    /// The frame that was packed. It does not trust the bytes: any that are wrong give `None` or another frame.
    pub fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
        let input = &mut Cursor(packed);
        let method = METHODS[input.count(METHODS.len() - 1)?];
        let values = input.count(VALUES_MAX).filter(|&it| it >= VALUES_MIN)?;
        let (level_bytes, mut body) = (input.count(LEVEL_BYTES_MAX)?, PageBody::default());
        body.bytes.extend_from_slice(input.take(level_bytes)?);
        for _ in 0..input.count(SECTIONS_MAX)? {
            let last = body.section_ends().last().copied().unwrap_or(0);
            body.end_section_at(input.count(level_bytes).filter(|&end| end > last)?);
        }
        let mut words = Vec::with_capacity(values);
        while words.len() < values {
            words.extend(floats::read(Kind::Double, input, TILE.min(values - words.len()))?);
        }
        body.shape = Some((level_bytes, Shape::Doubles(&words)));
        input.0.is_empty().then(|| Compressor::new(1.0).compress(&mut body, method))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::prelude::{Rng, SeedableRng, StdRng};

    use super::*;
    use crate::output::encode;

    /// A page of coordinates with a few NaNs, of which one entry in `null_gap` is null.
    fn packable(
        seed: u64,
        count: usize,
        null_gap: usize,
        method: Method,
    ) -> (PackablePage, Vec<u8>) {
        let mut rng = StdRng::seed_from_u64(seed);
        let words = Vec::from_iter((0..count).map(|_| match rng.random_range(0..22_000_000) {
            ..2000 => f64::NAN.to_bits(),
            it => (f64::from(36_000_000 + it) / 1e6).to_bits(),
        }));
        let levels = Vec::from_iter((1..=count).map(|it| u8::from(it % null_gap > 0)));
        let mut body = PageBody::default();
        encode::levels(&levels, count, 1, &mut body);
        body.shape = Some((body.bytes.len(), Shape::Doubles(&words)));
        // A writer's compressor has seen other pages.
        let mut compressor = Compressor::new(1.0);
        let mut other = PageBody::default();
        other.shape = Some((0, Shape::Doubles(&words[count / 2..])));
        compressor.compress_by_trial(&mut other);
        let frame = compressor.compress(&mut body, method);
        (PackablePage { frame: 0..0, recipe: Recipe::of(&body, method).unwrap() }, frame)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(40))]

        #[test]
        fn a_packed_page_is_smaller_and_gives_the_very_frame_back(
            seed: u64,
            count in prop_oneof![4 => VALUES_MIN..20_000, 1 => Just(VALUES_MAX)],
            null_gap in prop::sample::select(&[3, 1000, usize::MAX]),
            method in prop::sample::select(&METHODS),
        ) {
            let (page, frame) = packable(seed, count, null_gap, method);
            let packed = page.pack(&frame).unwrap();
            prop_assert!(4 * packed.len() < 3 * frame.len());
            prop_assert!(PackablePage::unpack(&packed).unwrap() == frame);
            prop_assert_eq!(page.pack(&frame[..frame.len() - 1]), None);
        }
    }

    proptest! {
        #[test]
        fn fuzz_blocks_that_are_packed_pages(edits: Vec<(prop::sample::Index, u8)>, reach in 1..4000usize) {
            let (page, frame) = packable(1, VALUES_MIN, 3, Method::Shaped);
            let mut packed = page.pack(&frame).unwrap();
            edits.iter().take(3).for_each(|(at, byte)| packed[at.index(reach)] = *byte);
            let bytes = PackablePage::unpack(&packed).map_or(0, |it| it.len());
            prop_assert!(bytes <= PackablePage::FRAME_BYTES_MAX);
        }
    }
}
