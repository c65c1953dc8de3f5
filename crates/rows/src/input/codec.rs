//! Decompresses a page, whole or as a stream, in each of Parquet's codecs.

use std::io::{self, BufRead, ErrorKind, Read};
use std::ops::Range;
use std::rc::Rc;

use parquet::basic::CompressionCodec as Codec;

use super::lz::{Format, LzStream};
use super::shelf::Shelf;
use super::stretch::{Stretch, unwrap_error};
use super::verified::VerifiedFile;
use super::{Result, corrupt};

const STREAM_PIECES: u64 = 4;

/// An open zstd stream, at the window of the default level.
const WIDE_STREAM_BYTES: usize = 2600 << 10;

/// Where a page's compressed bytes are.
#[derive(Clone)]
pub struct Stored {
    pub file: Rc<VerifiedFile>,
    pub range: Range<u64>,
    pub codec: Codec,
    pub raw_bytes: usize,
    pub shelf: Shelf,
}

/// Decompresses whole pages, for all columns of a file.
#[derive(Default)]
pub struct Decompressor {
    zstd: zstd::bulk::Decompressor<'static>,
}

impl Stored {
    pub fn crc(&self) -> Result<u32> {
        let (mut input, mut hasher) = (self.stretch(), crc32fast::Hasher::new());
        while let bytes @ [_, ..] = input.fill_buf().map_err(unwrap_error)? {
            hasher.update(bytes);
            let count = bytes.len();
            input.consume(count);
        }
        Ok(hasher.finalize())
    }

    fn stretch(&self) -> Stretch {
        Stretch::new(&self.file, self.range.clone(), STREAM_PIECES)
    }

    fn stream(&self) -> io::Result<Box<dyn Read>> {
        let input = self.stretch();
        Ok(match self.codec {
            Codec::UNCOMPRESSED => Box::new(input),
            Codec::SNAPPY => Box::new(LzStream::new(Format::Snappy, input)?),
            Codec::LZ4_RAW => Box::new(LzStream::new(Format::Lz4, input)?),
            Codec::GZIP => Box::new(flate2::bufread::MultiGzDecoder::new(input)),
            Codec::BROTLI => Box::new(brotli::Decompressor::new(input, 4096)),
            Codec::ZSTD => {
                let mut decoder = zstd::Decoder::with_buffer(input)?;
                decoder.window_log_max(31)?;
                Box::new(decoder)
            }
            Codec::LZ4 | Codec::LZO => return Err(ErrorKind::Unsupported.into()),
        })
    }

    /// Fills `out` from `offset`, where `stream` stands if there is one, and returns the stream.
    pub fn fetch(
        &self,
        stream: Option<Box<dyn Read>>,
        out: &mut [u8],
        offset: usize,
    ) -> io::Result<Box<dyn Read>> {
        let mut stream = match stream {
            Some(stream) => stream,
            None => {
                let mut stream = self.stream()?;
                io::copy(&mut stream.by_ref().take(offset as u64), &mut io::sink())?;
                stream
            }
        };
        stream.read_exact(out)?;
        // Reading on to the end makes the codec check its own checksum.
        if offset + out.len() == self.raw_bytes && stream.read(&mut [0])? > 0 {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(stream)
    }

    pub fn stream_bytes(&self) -> usize {
        match self.codec {
            Codec::ZSTD | Codec::BROTLI => WIDE_STREAM_BYTES.min(self.raw_bytes + (320 << 10)),
            _ => LzStream::MEMORY_BYTES + (48 << 10),
        }
    }
}

impl Decompressor {
    pub const MEMORY_BYTES: usize = 256 << 10;

    pub fn whole(&mut self, stored: &Stored) -> Result<Vec<u8>> {
        let size = stored.raw_bytes;
        let input = || stored.file.read(stored.range.clone());
        let bytes = match stored.codec {
            _ if size == 0 => Vec::new(),
            Codec::UNCOMPRESSED => input()?,
            Codec::ZSTD => {
                let mut bytes = Vec::with_capacity(size);
                self.zstd.decompress_to_buffer(&input()?, &mut bytes).map_err(unwrap_error)?;
                bytes
            }
            Codec::SNAPPY => {
                let mut bytes = vec![0; size];
                let done = snap::raw::Decoder::new().decompress(&input()?, &mut bytes);
                bytes.truncate(done.map_err(corrupt)?);
                bytes
            }
            Codec::LZ4_RAW => lz4_flex::block::decompress(&input()?, size).map_err(corrupt)?,
            Codec::LZ4 => legacy_lz4(&input()?, size).ok_or_else(|| corrupt("a bad LZ4 page"))?,
            Codec::LZO => return Err(corrupt("it uses LZO; write it with another codec")),
            Codec::GZIP | Codec::BROTLI => {
                let mut bytes = Vec::with_capacity(size);
                let stream = stored.stream().map_err(unwrap_error)?;
                stream.take(size as u64 + 1).read_to_end(&mut bytes).map_err(unwrap_error)?;
                bytes
            }
        };
        if bytes.len() == size { Ok(bytes) } else { Err(corrupt("a page has the wrong size")) }
    }
}

/// Writers have used this codec's name for Hadoop's framing, for LZ4's own, and for none.
fn legacy_lz4(input: &[u8], size: usize) -> Option<Vec<u8>> {
    let hadoop = || {
        let (mut rest, mut bytes) = (input, Vec::new());
        while !rest.is_empty() {
            let mut length =
                || Some(u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?) as usize);
            let (raw, stored) = (length()?, length()?);
            let frame = rest.split_off(..stored).filter(|_| raw <= size - bytes.len())?;
            bytes.extend(lz4_flex::block::decompress(frame, raw).ok()?);
        }
        (bytes.len() == size).then_some(bytes)
    };
    let framed = || {
        let (decoder, mut bytes) = (lz4_flex::frame::FrameDecoder::new(input), Vec::new());
        decoder.take(size as u64 + 1).read_to_end(&mut bytes).ok().map(|_| bytes)
    };
    hadoop().or_else(framed).or_else(|| lz4_flex::block::decompress(input, size).ok())
}
