//! A buffered writer whose writes end at multiples of [`WRITE_BYTES`] in the file.
//!
//! Linux caches a file in folios that are as large as a write's length and alignment allow, and much of
//! its work is done once for each folio. Writes of odd lengths took it half as long again.

use std::io::{self, Write};

pub const WRITE_BYTES: usize = 256 << 10;

/// It holds at most [`WRITE_BYTES`], and loses them if it is dropped.
pub struct AlignedWriter<W> {
    inner: W,
    buffer: Vec<u8>,
    /// Where in the file the next byte goes.
    position: u64,
}

impl<W: Write> AlignedWriter<W> {
    /// For about `expected_bytes`, which begin at `position` in their file.
    pub fn new(inner: W, position: u64, expected_bytes: usize) -> Self {
        AlignedWriter {
            inner,
            buffer: Vec::with_capacity(expected_bytes.min(WRITE_BYTES)),
            position,
        }
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.flush().map(|()| self.inner)
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.inner.write_all(&self.buffer).map(|()| self.buffer.clear())
    }
}

impl<W: Write> Write for AlignedWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let room = WRITE_BYTES - (self.position % WRITE_BYTES as u64) as usize;
        if room == WRITE_BYTES {
            self.write_buffer()?;
        }
        let mut count = room.min(bytes.len());
        if count == WRITE_BYTES {
            count = self.inner.write(&bytes[..bytes.len() / WRITE_BYTES * WRITE_BYTES])?;
        } else {
            if self.buffer.len() + count > self.buffer.capacity() {
                self.buffer.reserve_exact(room);
            }
            self.buffer.extend_from_slice(&bytes[..count]);
        }
        self.position += count as u64;
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.write_buffer().and_then(|()| self.inner.flush())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Recorded {
        bytes: Vec<u8>,
        ends: Vec<usize>,
    }

    impl Write for Recorded {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.ends.push(self.bytes.len() + bytes.len());
            self.bytes.write(bytes)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn every_byte_is_written_and_only_the_last_write_ends_off_a_boundary() {
        let bytes = Vec::from_iter((0..2_000_003).map(|at| (at % 251) as u8));
        for position in [0, 4096, WRITE_BYTES - 1] {
            for step in [999, WRITE_BYTES, WRITE_BYTES + 1, 900_000] {
                let mut out = AlignedWriter::new(Recorded::default(), position as u64, step / 2);
                bytes.chunks(step).for_each(|part| out.write_all(part).unwrap());
                let mut file = out.finish().unwrap();
                assert!(file.bytes == bytes && file.ends.pop() == Some(bytes.len()));
                assert!(file.ends.iter().all(|end| (position + end).is_multiple_of(WRITE_BYTES)));
            }
        }
    }
}
