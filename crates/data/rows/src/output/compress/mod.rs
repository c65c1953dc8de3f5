//! Turns a page into one zstd frame, by one of several [`Method`]s. Readers cannot tell them apart.

mod doubles;
mod repeats;
mod sequences;

use zstd::zstd_safe::zstd_sys::ZSTD_EndDirective;
use zstd::zstd_safe::{CCtx, CParameter, InBuffer, MAGICNUMBER, OutBuffer, compress_bound};

use sequences::{EntropyCoder, PADDING_BYTES, Sequences, WINDOW_BYTES};

const ZSTD_LEVEL: i32 = 1;

/// A window of 256 KiB, which bounds the memory of the zstd context.
const WINDOW_LOG: u32 = 18;

/// The longest page of `PLAIN` doubles, all of which is then zstd's window.
pub const LONG_PAGE_BYTES_MAX: usize = 1 << 20;

/// Matches between `PLAIN` doubles are too far apart and too short for the defaults of level 1.
const DOUBLES_PARAMETERS: [CParameter; 3] = [
    CParameter::WindowLog(LONG_PAGE_BYTES_MAX.ilog2()),
    CParameter::MinMatch(4),
    CParameter::HashLog(17),
];

/// Zero stands for the level's default.
const USUAL_PARAMETERS: [CParameter; 3] =
    [CParameter::WindowLog(WINDOW_LOG), CParameter::MinMatch(0), CParameter::HashLog(0)];

/// A shorter section cannot pay for a Huffman table of its own.
const SECTION_BYTES_MIN: usize = 200;

/// From the quickest to the slowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// No compression, which suits bit-packed numbers that are evenly spread.
    Stored,
    /// Huffman codes alone, which suit dictionary indexes of which some are common.
    Huffman,
    /// The matches that are usual in the page's [`Shape`].
    Shaped,
    /// zstd's own search for matches.
    Search,
}

/// What the values at the end of a page are.
pub enum Shape {
    Doubles,
    /// `PLAIN` numbers of `size` bytes, in runs of these lengths.
    Repeats {
        size: usize,
        lengths: Vec<u32>,
    },
}

/// The uncompressed bytes of a page, divided into *sections* of unlike content, such as levels,
/// string lengths and text. Each section is compressed as its own zstd block, and so gets its own
/// Huffman table.
#[derive(Default)]
pub struct PageBody {
    pub bytes: Vec<u8>,
    /// The offsets at which a section ends and the next begins.
    section_ends: Vec<usize>,
    /// Where those values begin, if they have a shape.
    pub shape: Option<(usize, Shape)>,
}

impl PageBody {
    /// Ends the current section here, unless it is too short.
    pub fn end_section(&mut self) {
        self.end_section_at(self.bytes.len());
    }

    pub fn end_section_at(&mut self, at: usize) {
        if at - self.section_ends.last().unwrap_or(&0) >= SECTION_BYTES_MIN {
            self.section_ends.push(at);
        }
    }

    /// There is at least one, and the last may be empty.
    fn sections(&self) -> impl Iterator<Item = &[u8]> {
        let (mut start, ends) = (0, self.section_ends.iter().copied().chain([self.bytes.len()]));
        ends.map(move |end| &self.bytes[std::mem::replace(&mut start, end)..end])
    }
}

/// The zstd contexts that all columns of a segment share.
pub struct Compressor {
    searcher: CCtx<'static>,
    coder: EntropyCoder,
    /// How many times larger than by [`Method::Search`] a quicker method may leave a page.
    pub growth_max: f64,
}

impl Compressor {
    pub fn new(growth_max: f64) -> Compressor {
        let mut searcher = CCtx::create();
        searcher.set_parameter(CParameter::CompressionLevel(ZSTD_LEVEL)).expect("a valid level");
        Compressor { searcher, coder: EntropyCoder::new(), growth_max }
    }

    pub fn compress(&mut self, body: &PageBody, method: Method) -> Vec<u8> {
        self.without_search(body, method).unwrap_or_else(|| self.search(body, &[]))
    }

    /// Compresses a page by the quickest method that is good enough for it, and says which that is.
    pub fn compress_by_trial(&mut self, body: &PageBody) -> (Method, Vec<u8>) {
        let mut searched = self.search(body, &[]);
        searched.shrink_to_fit();
        let bytes_max = (searched.len() as f64 * self.growth_max) as usize;
        let stored = (body.bytes.len() <= bytes_max).then_some(Method::Stored);
        let quicker = stored.into_iter().chain([Method::Huffman, Method::Shaped]).find_map(|it| {
            Some((it, self.without_search(body, it).filter(|frame| frame.len() <= bytes_max)?))
        });
        quicker.unwrap_or((Method::Search, searched))
    }

    fn without_search(&mut self, body: &PageBody, method: Method) -> Option<Vec<u8>> {
        let (bytes, mut page) = (&body.bytes[..], Sequences::default());
        match (method, &body.shape) {
            (Method::Stored, _) => return stored(bytes),
            (Method::Huffman, _) => {
                page.literals.reserve_exact(bytes.len() + PADDING_BYTES);
                body.sections().for_each(|section| page.push_literals(section));
            }
            (Method::Shaped, Some((start, shape)))
                if (start + 1..=WINDOW_BYTES).contains(&bytes.len()) =>
            {
                let (head, values) = bytes.split_at(*start);
                page.literals.reserve_exact(bytes.len() + PADDING_BYTES);
                page.push_literals(head);
                match shape {
                    Shape::Doubles => page.push_doubles(values.as_chunks().0),
                    Shape::Repeats { size, lengths } => page.push_repeats(values, *size, lengths),
                }
            }
            (Method::Shaped | Method::Search, _) => return None,
        }
        self.coder.frame(page, bytes.len())
    }

    /// Compresses a page that is `body` and then `tail` by [`Method::Search`].
    pub fn search(&mut self, body: &PageBody, tail: &[u8]) -> Vec<u8> {
        let (bytes, context) = (body.bytes.len() + tail.len(), &mut self.searcher);
        let mut frame = Vec::with_capacity(compress_bound(bytes) + 8 * body.section_ends.len());
        let has_doubles = matches!(body.shape, Some((_, Shape::Doubles)));
        for parameter in if has_doubles { DOUBLES_PARAMETERS } else { USUAL_PARAMETERS } {
            context.set_parameter(parameter).expect("the parameter is valid");
        }
        context.set_pledged_src_size(Some(bytes as u64)).expect("no frame is open");
        let mut out = OutBuffer::around(&mut frame);
        let mut parts = body.sections().chain(Some(tail).filter(|it| !it.is_empty())).peekable();
        while let Some(part) = parts.next() {
            let directive = match parts.peek() {
                Some(_) => ZSTD_EndDirective::ZSTD_e_flush,
                None => ZSTD_EndDirective::ZSTD_e_end,
            };
            let mut input = InBuffer::around(part);
            let unflushed = context.compress_stream2(&mut out, &mut input, directive);
            assert_eq!((unflushed, input.pos()), (Ok(0), part.len()), "zstd has room for any page");
        }
        frame
    }
}

/// A frame of raw blocks, as RFC 8878 lays it out. An empty page would need an empty block.
fn stored(page: &[u8]) -> Option<Vec<u8>> {
    const BLOCK_BYTES: usize = 64 << 10;
    /// The frame is one segment, whose size follows in four bytes.
    const DESCRIPTOR: u8 = 0b1010_0000;
    let bytes = u32::try_from(page.len()).ok().filter(|&bytes| bytes > 0)?;
    let blocks = page.len().div_ceil(BLOCK_BYTES);
    let mut frame = [&MAGICNUMBER.to_le_bytes()[..], &[DESCRIPTOR], &bytes.to_le_bytes()].concat();
    frame.reserve_exact(page.len() + 3 * blocks);
    for (number, block) in (1..).zip(page.chunks(BLOCK_BYTES)) {
        let header = (block.len() as u32) << 3 | u32::from(number == blocks);
        frame.extend_from_slice(&header.to_le_bytes()[..3]);
        frame.extend_from_slice(block);
    }
    Some(frame)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::rngs::StdRng;
    use rand::{Rng as _, SeedableRng as _};

    use super::*;

    fn page(head: Vec<u8>, shape: Shape, values: impl IntoIterator<Item = u8>) -> PageBody {
        let mut body = PageBody { shape: Some((head.len(), shape)), bytes: head, ..<_>::default() };
        body.end_section();
        body.bytes.extend(values);
        body
    }

    fn doubles(head: Vec<u8>, words: impl Iterator<Item = u64>) -> PageBody {
        page(head, Shape::Doubles, words.flat_map(u64::to_le_bytes))
    }

    proptest! {
        #[test]
        fn fuzz_frames_of_pages(
            head in prop::collection::vec(0..3u8, 0..400),
            count in prop_oneof![10 => 0..40usize, 10 => 0..2000usize, 2 => 15_350..15_370usize,
                1 => 0..40_000usize],
            // Few bits vary in each byte, so that matches have every length.
            mask in prop::array::uniform8(prop::sample::select(&[0, 0, 1, 7, 0xffu8])),
            size in prop::sample::select(&[4, 8usize]),
            seed: u64,
        ) {
            let (mut rng, mask) = (StdRng::seed_from_u64(seed), u64::from_le_bytes(mask));
            let words = Vec::from_iter((0..count).map(|_| seed ^ rng.random::<u64>() & mask));
            let lengths = Vec::from_iter((0..count).map(|_| {
                let length_max = if rng.random_range(0..4 * count) == 0 { 40_000 } else { 4 };
                rng.random_range(1..length_max)
            }));
            let run = |(word, &length): (&u64, &u32)| word.to_le_bytes()[..size].repeat(length as usize);
            let runs = Vec::from_iter(words.iter().zip(&lengths).flat_map(run));
            let mut compressor = Compressor::new(1.0);
            for body in [
                doubles(head.clone(), words.into_iter()),
                page(head, Shape::Repeats { size, lengths }, runs),
            ] {
                for method in [Method::Stored, Method::Huffman, Method::Shaped] {
                    let frame = compressor.compress(&body, method);
                    prop_assert!(zstd::decode_all(&frame[..]).unwrap() == body.bytes, "{:?}", method);
                }
                // The search takes over from sequences that do not add up, which would hide their bug.
                let shrinks = |it: Vec<u8>| 2 * it.len() < body.bytes.len();
                if count > 100 && compressor.without_search(&body, Method::Huffman).is_some_and(shrinks) {
                    prop_assert!(compressor.without_search(&body, Method::Shaped).is_some());
                }
            }
        }
    }

    #[test]
    fn a_trial_finds_the_quickest_method_that_loses_little() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut chosen = |word: fn(u64, u64) -> u64| {
            let body = doubles(Vec::new(), (0..100_000).map(|at| word(at, rng.random())));
            let (method, frame) = Compressor::new(1.02).compress_by_trial(&body);
            assert!(zstd::decode_all(&frame[..]).unwrap() == body.bytes);
            method
        };
        assert_eq!(chosen(|_, random| random), Method::Stored);
        assert_eq!(chosen(|_, random| random & 0x0f0f_0f0f_0f0f_0f0f), Method::Huffman);
        let latitude = |_, it: u64| ((36_000_000 + it % 22_000_000) as f64 / 1e6).to_bits();
        assert_eq!(chosen(latitude), Method::Shaped);
        assert_eq!(chosen(|at, _| crate::column::hash::mix(at / 50)), Method::Search);
    }
}
