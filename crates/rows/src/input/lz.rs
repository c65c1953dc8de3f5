//! Snappy and LZ4 blocks as streams, which their libraries offer only for the framed formats.

use std::io::{self, BufRead, ErrorKind, Read};

use super::stretch::Stretch;

/// As far back as LZ4 can refer, and as far as all common Snappy writers do.
const WINDOW_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
pub enum Format {
    Snappy,
    Lz4,
}

pub struct LzStream {
    format: Format,
    input: Stretch,
    /// Recent output, of which the part from `given` on has not been read yet.
    window: Vec<u8>,
    given: usize,
    literal_left: usize,
    copy_left: usize,
    copy_distance: usize,
    /// In LZ4, the token whose copy follows the current literal.
    token: Option<u8>,
}

impl LzStream {
    pub const MEMORY_BYTES: usize = 3 * WINDOW_BYTES;

    pub fn new(format: Format, mut input: Stretch) -> io::Result<LzStream> {
        if let Format::Snappy = format {
            input.varint()?;
        }
        let window = Vec::with_capacity(Self::MEMORY_BYTES);
        let (given, literal_left, copy_left, copy_distance) = (0, 0, 0, 0);
        Ok(LzStream {
            format,
            input,
            window,
            given,
            literal_left,
            copy_left,
            copy_distance,
            token: None,
        })
    }

    fn produce(&mut self) -> io::Result<()> {
        self.window.drain(..self.window.len().saturating_sub(WINDOW_BYTES));
        self.given = self.window.len();
        while let room @ 1.. = Self::MEMORY_BYTES - self.window.len() {
            if self.literal_left > 0 {
                let available = self.input.fill_buf()?;
                let count = self.literal_left.min(room).min(available.len());
                if count == 0 {
                    return Err(ErrorKind::UnexpectedEof.into());
                }
                self.window.extend_from_slice(&available[..count]);
                self.input.consume(count);
                self.literal_left -= count;
            } else if self.copy_left > 0 {
                self.copy(self.copy_left.min(room))?;
            } else if self.input.fill_buf()?.is_empty() {
                break;
            } else {
                match self.format {
                    Format::Snappy => self.next_snappy()?,
                    Format::Lz4 => self.next_lz4()?,
                }
            }
        }
        Ok(())
    }

    fn copy(&mut self, count: usize) -> io::Result<()> {
        if self.copy_distance == 0 {
            return Err(ErrorKind::InvalidData.into());
        }
        let start =
            self.window.len().checked_sub(self.copy_distance).ok_or(ErrorKind::Unsupported)?;
        let end = self.window.len() + count;
        while self.window.len() < end {
            let step = (self.window.len() - start).min(end - self.window.len());
            self.window.extend_from_within(start..start + step);
        }
        self.copy_left -= count;
        Ok(())
    }

    fn next_snappy(&mut self) -> io::Result<()> {
        let tag = usize::from(self.input.byte()?);
        match (tag & 3, tag >> 2) {
            (0, short @ ..60) => self.literal_left = short + 1,
            (0, long) => self.literal_left = self.little_endian(long - 59)? + 1,
            (1, rest) => {
                self.copy_left = 4 + (rest & 7);
                self.copy_distance = (rest >> 3) << 8 | self.little_endian(1)?;
            }
            (wide, rest) => {
                self.copy_left = rest + 1;
                self.copy_distance = self.little_endian(if wide == 2 { 2 } else { 4 })?;
            }
        }
        Ok(())
    }

    fn next_lz4(&mut self) -> io::Result<()> {
        if let Some(token) = self.token.take() {
            self.copy_distance = self.little_endian(2)?;
            self.copy_left = 4 + self.lz4_length(token & 0xf)?;
        } else {
            let token = self.input.byte()?;
            self.literal_left = self.lz4_length(token >> 4)?;
            self.token = Some(token);
        }
        Ok(())
    }

    fn lz4_length(&mut self, nibble: u8) -> io::Result<usize> {
        let (mut length, mut more) = (usize::from(nibble), nibble == 0xf);
        while more {
            let byte = self.input.byte()?;
            length += usize::from(byte);
            more = byte == 0xff;
        }
        Ok(length)
    }

    fn little_endian(&mut self, bytes: usize) -> io::Result<usize> {
        (0..bytes).try_fold(0, |sum, at| Ok(sum | usize::from(self.input.byte()?) << (8 * at)))
    }
}

impl Read for LzStream {
    /// Fails with [`ErrorKind::Unsupported`] if the block refers further back than the window.
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.given == self.window.len() {
            self.produce()?;
        }
        let count = (&self.window[self.given..]).read(out)?;
        self.given += count;
        Ok(count)
    }
}
