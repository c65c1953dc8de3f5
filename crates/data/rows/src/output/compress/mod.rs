//! Turns a page into one zstd frame, by one of several [`Method`]s. Readers cannot tell them apart.

mod doubles;
mod matcher;
mod repeats;
mod sequences;
#[cfg(test)]
mod tests;
mod words;

use zstd::zstd_safe::zstd_sys::ZSTD_EndDirective;
use zstd::zstd_safe::{CCtx, CParameter, InBuffer, MAGICNUMBER, OutBuffer, compress_bound};

use matcher::Matcher;
pub use repeats::Repeats;
use sequences::{EntropyCoder, PADDING_BYTES, Sequences, WINDOW_BYTES};
use words::{Seek, Text};

const ZSTD_LEVEL: i32 = 1;

/// A window of 256 KiB, which bounds the memory of the zstd context.
const WINDOW_LOG: u32 = 18;

/// The longest page of `PLAIN` doubles, all of which is then zstd's window.
pub const LONG_PAGE_BYTES_MAX: usize = 1 << 20;

/// The matches of text can take over twice its memory, so a longer page is left to the search.
const MATCHED_TEXT_BYTES_MAX: usize = 2 << 20;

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
    /// What each string shares with the one before it.
    Prefixes,
    /// The matches that are usual in the page's [`Shape`].
    Shaped,
    /// zstd's own search for matches.
    Search,
}

/// What the values at the end of a page are.
pub enum Shape<'a> {
    /// `PLAIN` doubles. These and the next are written out only for a method that needs their bytes.
    Doubles(&'a [u64]),
    Repeats(Repeats),
    /// Strings, with their [`Text::starts`].
    Text(Vec<u8>),
}

/// The uncompressed bytes of a page, divided into *sections* of unlike content, such as levels,
/// string lengths and text. Each section is compressed as its own zstd block, and so gets its own
/// Huffman table.
#[derive(Default)]
pub struct PageBody<'a> {
    pub bytes: Vec<u8>,
    /// The offsets at which a section ends and the next begins.
    section_ends: Vec<usize>,
    /// Where those values begin, if they have a shape.
    pub shape: Option<(usize, Shape<'a>)>,
}

impl PageBody<'_> {
    pub fn len(&self) -> usize {
        match &self.shape {
            Some((start, Shape::Doubles(words))) => start + 8 * words.len(),
            Some((start, Shape::Repeats(repeats))) => start + repeats.bytes(),
            _ => self.bytes.len(),
        }
    }

    /// Adds the values that `bytes` lacks so far.
    fn spell_out(&mut self) {
        match self.shape.as_ref().filter(|&&(start, _)| start == self.bytes.len()) {
            Some((_, Shape::Doubles(words))) => {
                crate::simd::append_bytes(&mut self.bytes, words, u64::to_le_bytes)
            }
            Some((_, Shape::Repeats(repeats))) => repeats.spell_out(&mut self.bytes),
            _ => {}
        }
    }

    pub fn section_ends(&self) -> &[usize] {
        &self.section_ends
    }

    /// Ends the current section here, unless it is too short.
    pub fn end_section(&mut self) {
        self.end_section_at(self.bytes.len());
    }

    pub fn end_section_at(&mut self, at: usize) {
        if at - self.section_ends.last().unwrap_or(&0) >= SECTION_BYTES_MIN {
            self.section_ends.push(at);
        }
    }

    /// Those of the bytes before `end`. There is at least one, and the last may be empty.
    fn sections(&self, end: usize) -> impl Iterator<Item = &[u8]> {
        let (mut start, ends) = (0, self.section_ends.iter().copied().chain([end]));
        ends.map(move |end| &self.bytes[std::mem::replace(&mut start, end)..end])
    }
}

/// The zstd contexts and the buffers that all columns of a segment share.
pub struct Compressor {
    searcher: CCtx<'static>,
    coder: EntropyCoder,
    matcher: Matcher,
    /// How many times larger than by [`Method::Search`] a quicker method may leave a page.
    pub growth_max: f64,
}

impl Compressor {
    pub fn new(growth_max: f64) -> Compressor {
        let mut searcher = CCtx::create();
        searcher.set_parameter(CParameter::CompressionLevel(ZSTD_LEVEL)).expect("a valid level");
        Compressor { searcher, coder: EntropyCoder::new(), matcher: Matcher::default(), growth_max }
    }

    pub fn compress(&mut self, body: &mut PageBody, method: Method) -> Vec<u8> {
        self.without_search(body, method).unwrap_or_else(|| self.search(body, &[]))
    }

    /// Compresses a page by the quickest method that is good enough for it, and says which that is.
    pub fn compress_by_trial(&mut self, body: &mut PageBody) -> (Method, Vec<u8>) {
        let mut searched = self.search(body, &[]);
        searched.shrink_to_fit();
        let bytes_max = (searched.len() as f64 * self.growth_max) as usize;
        let stored = (body.bytes.len() <= bytes_max).then_some(Method::Stored);
        let quicker = stored
            .into_iter()
            .chain([Method::Huffman, Method::Prefixes, Method::Shaped])
            .find_map(|it| {
                Some((it, self.without_search(body, it).filter(|frame| frame.len() <= bytes_max)?))
            });
        quicker.unwrap_or((Method::Search, searched))
    }

    fn without_search(&mut self, body: &mut PageBody, method: Method) -> Option<Vec<u8>> {
        match (method, &body.shape) {
            (Method::Prefixes, Some((_, Shape::Text(_)))) => {
                return self.by_shape(body, Seek::Prefixes);
            }
            (Method::Shaped, _) => return self.by_shape(body, Seek::Words),
            (Method::Prefixes | Method::Search, _) => return None,
            (Method::Stored | Method::Huffman, _) => body.spell_out(),
        }
        if method == Method::Stored {
            return stored(&body.bytes);
        }
        let mut page = Sequences::default();
        page.literals.reserve_exact(body.len() + PADDING_BYTES);
        body.sections(body.len()).for_each(|section| page.push_literals(section));
        self.coder.frame(page, body.len())
    }

    fn by_shape(&mut self, body: &PageBody, seek: Seek) -> Option<Vec<u8>> {
        let ((start, shape), bytes) = (body.shape.as_ref()?, body.len());
        let is_text = matches!(shape, Shape::Text(_));
        let bytes_max = if is_text { MATCHED_TEXT_BYTES_MAX } else { WINDOW_BYTES };
        (start + 1..=bytes_max).contains(&bytes).then_some(())?;
        let (mut page, matcher) = (Sequences::default(), &mut self.matcher);
        body.sections(*start).for_each(|section| page.push_literals(section));
        match shape {
            Shape::Doubles(words) => matcher.push_doubles(words, &mut page),
            Shape::Repeats(repeats) => matcher.push_repeats(repeats, &mut page),
            Shape::Text(starts) => {
                matcher.push_words(Text { bytes: &body.bytes[*start..], starts }, seek, &mut page)
            }
        }
        self.coder.frame(page, bytes)
    }

    /// Compresses a page that is `body` and then `tail` by [`Method::Search`].
    pub fn search(&mut self, body: &mut PageBody, tail: &[u8]) -> Vec<u8> {
        body.spell_out();
        let (bytes, context) = (body.bytes.len() + tail.len(), &mut self.searcher);
        let mut frame = Vec::with_capacity(compress_bound(bytes) + 8 * body.section_ends.len());
        let has_doubles = matches!(body.shape, Some((_, Shape::Doubles(_))));
        for parameter in if has_doubles { DOUBLES_PARAMETERS } else { USUAL_PARAMETERS } {
            context.set_parameter(parameter).expect("the parameter is valid");
        }
        context.set_pledged_src_size(Some(bytes as u64)).expect("no frame is open");
        let mut out = OutBuffer::around(&mut frame);
        let tail = Some(tail).filter(|it| !it.is_empty());
        let mut parts = body.sections(body.bytes.len()).chain(tail).peekable();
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
