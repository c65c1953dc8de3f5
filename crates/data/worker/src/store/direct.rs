//! Reads a file with `O_DIRECT`, because the page cache can hold good bytes for a file that has
//! been corrupted on disk. This also keeps the scrub from evicting files that readers want. All
//! calls block.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use lazyjoin_manifest::ManifestCheck;
use lazyjoin_model::MIB;
use lazyjoin_rows::Checksummer;

/// Large enough that a spinning disk spends about as long reading as seeking.
const READ_BYTES: u64 = MIB;
/// A direct read needs its buffer, position and length to be multiples of the device's block size.
const BLOCK_BYTES: usize = 4096;

pub struct DirectReader<S> {
    pub file: File,
    /// As it was when the file was opened.
    pub metadata: Metadata,
    pub position: u64,
    pub sink: S,
    pub is_at_end: bool,
    /// It has an aligned buffer somewhere in it.
    room: Vec<u8>,
}

/// What takes the file's bytes, in order.
pub trait Sink: Send + 'static {
    fn take(&mut self, bytes: &[u8]);
}

impl<S: Sink> DirectReader<S> {
    pub fn open(path: &Path, sink: S) -> io::Result<Self> {
        // Opening a named pipe would hang.
        if !path.metadata()?.is_file() {
            return Err(io::Error::other("it is not a regular file"));
        }
        Self::of(File::open(path)?, sink)
    }

    pub fn of(file: File, sink: S) -> io::Result<Self> {
        // A file system that has no direct reads refuses this, and is read through its cache.
        #[cfg(target_os = "linux")]
        rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT).ok();
        Ok(DirectReader {
            metadata: file.metadata()?,
            file,
            position: 0,
            sink,
            is_at_end: false,
            room: Vec::new(),
        })
    }

    /// Reads the next piece, and returns its length.
    pub fn read(&mut self) -> io::Result<u64> {
        let unread = self.metadata.len().saturating_sub(self.position);
        let length = (unread.min(READ_BYTES) as usize).next_multiple_of(BLOCK_BYTES);
        let room = &mut self.room;
        room.resize(length + BLOCK_BYTES, 0);
        let start = room.as_ptr().align_offset(BLOCK_BYTES);
        let buffer = &mut room[start..start + length];
        let bytes = match self.file.read_at(buffer, self.position) {
            // The file system took the flag, but wants larger blocks or has no direct reads after all.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                rustix::fs::fcntl_setfl(&self.file, rustix::fs::OFlags::empty())?;
                self.file.read_at(buffer, self.position)
            }
            outcome => outcome,
        }?;
        self.sink.take(&buffer[..bytes]);
        self.position += bytes as u64;
        self.is_at_end = bytes == 0 || self.position >= self.metadata.len();
        Ok(bytes as u64)
    }
}

impl Sink for Checksummer {
    fn take(&mut self, bytes: &[u8]) {
        self.update(bytes);
    }
}

impl Sink for ManifestCheck {
    fn take(&mut self, bytes: &[u8]) {
        self.update(bytes);
    }
}
