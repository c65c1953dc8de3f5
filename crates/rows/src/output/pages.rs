//! Compresses pages, and keeps those of one column chunk until it is written.

use parquet::basic::Encoding;
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::errors::Result;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use zstd::zstd_safe::zstd_sys::ZSTD_EndDirective;
use zstd::zstd_safe::{CCtx, CParameter, InBuffer, OutBuffer, compress_bound};

const ZSTD_LEVEL: i32 = 1;

/// Bounds the context's own copy of its input.
const WINDOW_LOG: u32 = 18;

/// Shorter matches are mostly chance. They take time, and cost more than their bytes would.
const MATCH_BYTES_MIN: u32 = 7;

/// A shorter section cannot pay for a Huffman table of its own.
const SECTION_BYTES_MIN: usize = 200;

/// An uncompressed page.
#[derive(Default)]
pub struct Body {
    pub bytes: Vec<u8>,
    /// Where bytes of one sort give way to those of another.
    seams: Vec<usize>,
}

impl Body {
    pub fn seam(&mut self) {
        self.seam_at(self.bytes.len());
    }

    pub fn seam_at(&mut self, at: usize) {
        if at - self.seams.last().unwrap_or(&0) >= SECTION_BYTES_MIN {
            self.seams.push(at);
        }
    }
}

pub struct Compressor(CCtx<'static>);

impl Compressor {
    pub fn new() -> Compressor {
        let mut context = CCtx::create();
        for parameter in [
            CParameter::CompressionLevel(ZSTD_LEVEL),
            CParameter::WindowLog(WINDOW_LOG),
            CParameter::MinMatch(MATCH_BYTES_MIN),
        ] {
            context.set_parameter(parameter).expect("the parameter is valid");
        }
        Compressor(context)
    }

    /// One frame, with a new zstd block, and so new statistics, at each seam.
    pub fn compress(&mut self, body: &Body) -> Vec<u8> {
        let mut frame = Vec::with_capacity(compress_bound(body.bytes.len()) + 8 * body.seams.len());
        self.0.set_pledged_src_size(Some(body.bytes.len() as u64)).expect("no frame is open");
        let mut out = OutBuffer::around(&mut frame);
        let flushes = body.seams.iter().map(|&end| (end, ZSTD_EndDirective::ZSTD_e_flush));
        let mut start = 0;
        for (end, directive) in flushes.chain([(body.bytes.len(), ZSTD_EndDirective::ZSTD_e_end)]) {
            let mut input = InBuffer::around(&body.bytes[start..end]);
            let unflushed = self.0.compress_stream2(&mut out, &mut input, directive);
            assert_eq!(
                (unflushed, input.pos()),
                (Ok(0), end - start),
                "zstd has room for any page"
            );
            start = end;
        }
        frame
    }
}

/// The pages of one column chunk, each with its header.
#[derive(Default)]
pub struct Pages {
    pub dictionary: Option<Vec<u8>>,
    pub data: Vec<Vec<u8>>,
    pub encodings: Vec<Encoding>,
    pub entries: usize,
    pub raw_bytes: usize,
    pub stored_bytes: usize,
}

impl Pages {
    pub fn set_dictionary(
        &mut self,
        body: Body,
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
        body: Body,
        entries: usize,
        encoding: Encoding,
        zstd: &mut Compressor,
    ) -> Result<()> {
        let page = Page::DataPage {
            buf: zstd.compress(&body).into(),
            num_values: entries as u32,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let framed = self.frame(page, body)?;
        self.data.push(framed);
        self.entries += entries;
        Ok(())
    }

    fn frame(&mut self, page: Page, body: Body) -> Result<Vec<u8>> {
        const HEADER_BYTES_MAX: usize = 48;
        let raw_bytes = body.bytes.len();
        drop(body);
        if !self.encodings.contains(&page.encoding()) {
            self.encodings.push(page.encoding());
        }
        let mut framed =
            TrackedWrite::new(Vec::with_capacity(page.buffer().len() + HEADER_BYTES_MAX));
        let written = SerializedPageWriter::new(&mut framed)
            .write_page(CompressedPage::new(page, raw_bytes))?;
        self.raw_bytes += written.uncompressed_size;
        self.stored_bytes += written.compressed_size;
        framed.into_inner()
    }
}
