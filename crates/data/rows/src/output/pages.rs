//! Buffers the compressed pages of one column chunk until its row group ends.
//!
//! ```text
//! page   PageHeader (Thrift)   zstd( [repetition levels] [definition levels] values )
//! ```

use parquet::basic::{Encoding, PageType};
use parquet::errors::Result;

use super::packing::{PackablePage, Recipe};
use super::page_index::PageSummary;
use crate::column::reserve;
use crate::thrift::Struct;
use crate::thrift::wire::{I32, STRUCT};

const HEADER_BYTES_MAX: usize = 40;
/// A longer frame is kept apart from its header, so that it is never in memory twice.
const COPIED_BYTES_MAX: usize = 64 << 10;

/// A page without its header.
pub struct Compressed {
    pub frame: Vec<u8>,
    pub uncompressed_bytes: usize,
    pub recipe: Option<Recipe>,
}

/// The finished pages of one column chunk, each with its header, and their totals for the footer.
#[derive(Default)]
pub struct Pages {
    /// These two are written end to end. A page is one buffer or two.
    pub dictionary: Vec<Vec<u8>>,
    pub data: Vec<Vec<u8>>,
    /// Their frames are counted from the start of `data`.
    pub packable: Vec<PackablePage>,
    /// The size of each data page, and what else the index needs.
    pub summaries: Vec<(usize, PageSummary)>,
    pub summary_bytes: usize,
    pub encodings: Vec<Encoding>,
    pub entries: usize,
    pub uncompressed_bytes: usize,
    pub compressed_bytes: usize,
}

impl Pages {
    pub fn set_dictionary(&mut self, page: Compressed, values: usize) -> Result<()> {
        self.add(PageType::DICTIONARY_PAGE, page, values as u64, Encoding::PLAIN).map(drop)
    }

    pub fn push(
        &mut self,
        mut page: Compressed,
        summary: PageSummary,
        encoding: Encoding,
    ) -> Result<()> {
        let (recipe, frame_bytes) = (page.recipe.take(), page.frame.len() as u64);
        let bytes = self.add(PageType::DATA_PAGE, page, summary.statistics.values, encoding)?;
        let dictionary_bytes: usize = self.dictionary.iter().map(Vec::len).sum();
        let end = (self.compressed_bytes - dictionary_bytes) as u64;
        self.packable
            .extend(recipe.map(|recipe| PackablePage { frame: end - frame_bytes..end, recipe }));
        self.entries += summary.statistics.values as usize;
        self.summary_bytes += summary.memory_bytes();
        reserve(&mut self.summaries, 1);
        self.summaries.push((bytes, summary));
        Ok(())
    }

    /// Returns the page's size with its header, whose field ids are those of `parquet.thrift`.
    fn add(
        &mut self,
        kind: PageType,
        Compressed { mut frame, uncompressed_bytes, .. }: Compressed,
        entries: u64,
        encoding: Encoding,
    ) -> Result<usize> {
        let (is_data, is_copied) = (kind == PageType::DATA_PAGE, frame.len() <= COPIED_BYTES_MAX);
        let mut head = Vec::with_capacity(HEADER_BYTES_MAX + usize::from(is_copied) * frame.len());
        let mut header = Struct::new(&mut head);
        header.number(1, I32, kind as u64);
        header.number(2, I32, i32::try_from(uncompressed_bytes)? as u64);
        header.number(3, I32, i32::try_from(frame.len())? as u64);
        header.field(if is_data { 5 } else { 7 }, STRUCT);
        let mut details = Struct::new(header.out);
        details.number(1, I32, i32::try_from(entries)? as u64);
        details.number(2, I32, encoding as u64);
        if is_data {
            details.number(3, I32, Encoding::RLE as u64);
            details.number(4, I32, Encoding::RLE as u64);
        }
        details.end();
        header.end();

        if !self.encodings.contains(&encoding) {
            self.encodings.push(encoding);
        }
        let bytes = head.len() + frame.len();
        self.uncompressed_bytes += head.len() + uncompressed_bytes;
        self.compressed_bytes += bytes;
        let buffers = if is_data { &mut self.data } else { &mut self.dictionary };
        if is_copied {
            head.extend_from_slice(&frame);
            buffers.push(head);
        } else {
            frame.shrink_to_fit();
            buffers.extend([head, frame]);
        }
        Ok(bytes)
    }
}
