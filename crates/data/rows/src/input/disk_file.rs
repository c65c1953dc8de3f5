//! The few calls by which a local file is read.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// An open file. A worker has its own kind for a disk that may hang, whose calls it can give up on.
pub trait DiskFile {
    fn bytes(&self) -> io::Result<u64>;

    /// Fills all of `buffer`. After an error it may be empty.
    fn fill(&self, buffer: &mut Vec<u8>, offset: u64) -> io::Result<()>;

    /// Has the kernel start to fetch a range, at the latest with the next read. It does not wait, and a failure shows when that is read.
    fn request(&self, range: Range<u64>);

    fn share(&self) -> io::Result<Box<dyn DiskFile>>;
}

impl DiskFile for File {
    fn bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn fill(&self, buffer: &mut Vec<u8>, offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn request(&self, _range: Range<u64>) {
        #[cfg(target_os = "linux")]
        {
            let length = (_range.end - _range.start).try_into().ok();
            rustix::fs::fadvise(self, _range.start, length, rustix::fs::Advice::WillNeed).ok();
        }
    }

    fn share(&self) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(self.try_clone()?))
    }
}
