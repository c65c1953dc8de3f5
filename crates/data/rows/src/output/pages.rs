//! Compresses Parquet pages, and buffers those of one column chunk until its row group ends.
//!
//! ```text
//! page   PageHeader (Thrift)   zstd( [repetition levels] [definition levels] values )
//! ```

use parquet::basic::Encoding;
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::errors::Result;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use zstd::zstd_safe::zstd_sys::ZSTD_EndDirective;
use zstd::zstd_safe::{CCtx, CParameter, InBuffer, OutBuffer, compress_bound};

use super::page_index::PageSummary;
use crate::column::reserve;

const ZSTD_LEVEL: i32 = 1;

/// A window of 256 KiB, which bounds the memory of the zstd context.
const WINDOW_LOG: u32 = 18;

/// The longest page of `PLAIN` doubles, all of which is then zstd's window.
pub const LONG_PAGE_BYTES_MAX: usize = 1 << 20;

/// What zstd is told for `PLAIN` doubles. The low four or five bytes of a decimal fraction, such as a
/// price or a coordinate, depend only on its last digits. So they recur, but far apart, and in
/// matches that are too short for the defaults of level 1.
const DOUBLES_PARAMETERS: [CParameter; 3] = [
    CParameter::WindowLog(LONG_PAGE_BYTES_MAX.ilog2()),
    CParameter::MinMatch(4),
    CParameter::HashLog(17),
];

/// Zero stands for the level's default.
const USUAL_PARAMETERS: [CParameter; 3] =
    [CParameter::WindowLog(WINDOW_LOG), CParameter::MinMatch(0), CParameter::HashLog(0)];

const HEADER_BYTES_MAX: usize = 48;

/// A shorter section cannot pay for a Huffman table of its own.
const SECTION_BYTES_MIN: usize = 200;

/// The uncompressed bytes of a page, divided into *sections* of unlike content, such as levels,
/// string lengths and text. Each section is compressed as its own zstd block, and so gets its own
/// Huffman table.
#[derive(Default)]
pub struct PageBody {
    pub bytes: Vec<u8>,
    /// The offsets at which a section ends and the next begins.
    section_ends: Vec<usize>,
    pub has_plain_doubles: bool,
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
}

/// The zstd context that all columns of a segment share.
pub struct Compressor(CCtx<'static>);

impl Compressor {
    pub fn new() -> Compressor {
        let mut context = CCtx::create();
        context.set_parameter(CParameter::CompressionLevel(ZSTD_LEVEL)).expect("a valid level");
        Compressor(context)
    }

    /// Compresses a page into one zstd frame, and starts a new zstd block for each section.
    pub fn compress(&mut self, body: &PageBody) -> Vec<u8> {
        self.compress_with_tail(body, &[])
    }

    /// As [`Compressor::compress`], for a page that is `body` and then `tail`.
    fn compress_with_tail(&mut self, body: &PageBody, tail: &[u8]) -> Vec<u8> {
        let bytes = body.bytes.len() + tail.len();
        let mut frame = Vec::with_capacity(compress_bound(bytes) + 8 * body.section_ends.len());
        for parameter in if body.has_plain_doubles { DOUBLES_PARAMETERS } else { USUAL_PARAMETERS }
        {
            self.0.set_parameter(parameter).expect("the parameter is valid");
        }
        self.0.set_pledged_src_size(Some(bytes as u64)).expect("no frame is open");
        let mut out = OutBuffer::around(&mut frame);
        let mut write = |part: &[u8], directive| {
            let mut input = InBuffer::around(part);
            let unflushed = self.0.compress_stream2(&mut out, &mut input, directive);
            assert_eq!((unflushed, input.pos()), (Ok(0), part.len()), "zstd has room for any page");
        };
        let mut start = 0;
        for &end in &body.section_ends {
            write(
                &body.bytes[std::mem::replace(&mut start, end)..end],
                ZSTD_EndDirective::ZSTD_e_flush,
            );
        }
        if !tail.is_empty() {
            write(&body.bytes[start..], ZSTD_EndDirective::ZSTD_e_flush);
        }
        write(
            if tail.is_empty() { &body.bytes[start..] } else { tail },
            ZSTD_EndDirective::ZSTD_e_end,
        );
        frame
    }
}

/// Keeps as much of what is written as a page's header can take.
struct Head(Vec<u8>);

impl std::io::Write for Head {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.extend(bytes.iter().take(HEADER_BYTES_MAX - self.0.len()));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// The finished pages of one column chunk, each with its header, and their totals for the footer.
#[derive(Default)]
pub struct Pages {
    pub dictionary: Option<Vec<u8>>,
    pub data: Vec<Vec<u8>>,
    /// The size of each data page, and what else the index needs.
    pub summaries: Vec<(usize, PageSummary)>,
    pub summary_bytes: usize,
    pub encodings: Vec<Encoding>,
    pub entries: usize,
    pub uncompressed_bytes: usize,
    pub compressed_bytes: usize,
}

impl Pages {
    pub fn set_dictionary(
        &mut self,
        body: PageBody,
        values: usize,
        zstd: &mut Compressor,
    ) -> Result<()> {
        let (buf, num_values) = (zstd.compress(&body).into(), values as u32);
        let page =
            Page::DictionaryPage { buf, num_values, encoding: Encoding::PLAIN, is_sorted: false };
        self.dictionary = Some(self.frame(page, body)?);
        Ok(())
    }

    pub fn push(
        &mut self,
        body: PageBody,
        summary: PageSummary,
        encoding: Encoding,
        zstd: &mut Compressor,
    ) -> Result<()> {
        let page = Page::DataPage {
            buf: zstd.compress(&body).into(),
            num_values: summary.statistics.values as u32,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let framed = self.frame(page, body)?;
        self.record(framed.len(), summary);
        self.data.push(framed);
        Ok(())
    }

    /// Adds a `PLAIN` page of one long string, whose levels are in `body`. The string is compressed
    /// from where it lies, and the page is kept apart from its header, so that neither is copied.
    pub fn push_long_string(
        &mut self,
        mut body: PageBody,
        string: &[u8],
        summary: PageSummary,
        zstd: &mut Compressor,
    ) -> Result<()> {
        body.bytes.extend((string.len() as u32).to_le_bytes());
        let buf = bytes::Bytes::from(zstd.compress_with_tail(&body, string));
        let page = Page::DataPage {
            buf: buf.clone(),
            num_values: 1,
            encoding: Encoding::PLAIN,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let mut head = TrackedWrite::new(Head(Vec::new()));
        let written = SerializedPageWriter::new(&mut head)
            .write_page(CompressedPage::new(page, body.bytes.len() + string.len()))?;
        let mut header = head.into_inner()?.0;
        header.truncate(written.compressed_size - buf.len());
        self.uncompressed_bytes += written.uncompressed_size;
        self.compressed_bytes += written.compressed_size;
        self.encodings.push(Encoding::PLAIN);
        self.data.extend([header, buf.into()]);
        self.record(written.compressed_size, summary);
        Ok(())
    }

    fn record(&mut self, bytes: usize, summary: PageSummary) {
        self.entries += summary.statistics.values as usize;
        self.summary_bytes += summary.memory_bytes();
        reserve(&mut self.summaries, 1);
        self.summaries.push((bytes, summary));
    }

    /// Returns the page with its header in front, and adds it to the totals.
    fn frame(&mut self, page: Page, body: PageBody) -> Result<Vec<u8>> {
        let uncompressed_bytes = body.bytes.len();
        drop(body);
        if !self.encodings.contains(&page.encoding()) {
            self.encodings.push(page.encoding());
        }
        let mut framed =
            TrackedWrite::new(Vec::with_capacity(page.buffer().len() + HEADER_BYTES_MAX));
        let written = SerializedPageWriter::new(&mut framed)
            .write_page(CompressedPage::new(page, uncompressed_bytes))?;
        self.uncompressed_bytes += written.uncompressed_size;
        self.compressed_bytes += written.compressed_size;
        framed.into_inner()
    }
}
