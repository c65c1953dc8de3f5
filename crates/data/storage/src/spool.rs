//! Bytes that may be too many for memory, such as a long list of files or the commit that names them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::ptr::{NonNull, null_mut};
use std::sync::Arc;

use bytes::Bytes;
use lazyjoin_protocol::Fault;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Result, blocking};

const BLOCK_BYTES: usize = 256 << 10;
/// So a commit of a usual size needs no disk.
const BLOCKS_IN_MEMORY: usize = 16;

/// Makes a file that has no name. It blocks.
pub type NewScratch = Arc<dyn Fn() -> io::Result<File> + Send + Sync>;

/// A sequence of blocks, each of whole records. With no scratch, all stay in memory.
#[derive(Clone, Default)]
pub(crate) struct Spool {
    scratch: Option<NewScratch>,
    first: Vec<Bytes>,
    file: Option<Arc<File>>,
    stored: Vec<Stored>,
    last: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Stored {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

impl Spool {
    pub fn new(scratch: Option<NewScratch>) -> Spool {
        Spool { scratch, ..Spool::default() }
    }

    /// It blocks.
    pub fn push(&mut self, record: &[u8]) -> Result<()> {
        self.last.extend_from_slice(record);
        if self.last.len() < BLOCK_BYTES {
            return Ok(());
        }
        let block = Bytes::from(std::mem::take(&mut self.last).into_boxed_slice());
        let Some(scratch) = self.scratch.as_ref().filter(|_| self.first.len() == BLOCKS_IN_MEMORY)
        else {
            self.first.push(block);
            return Ok(());
        };
        let offset = self.stored_bytes();
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(scratch().map_err(disk_fault)?.into()),
        };
        file.write_all_at(&block, offset).map_err(disk_fault)?;
        self.stored.push(Stored { offset, bytes: block.len(), checksum: xxh3_64(&block) });
        Ok(())
    }

    /// After a failure the spool is of no more use.
    pub async fn push_async(&mut self, record: Vec<u8>) -> Result<()> {
        if self.last.len() + record.len() < BLOCK_BYTES {
            return self.push(&record);
        }
        let mut spool = std::mem::take(self);
        *self = blocking(move || spool.push(&record).map(|()| spool)).await?;
        Ok(())
    }

    pub fn blocks(&self) -> usize {
        self.first.len() + self.stored.len() + 1
    }

    pub fn is_in_memory(&self) -> bool {
        self.file.is_none()
    }

    /// It blocks.
    pub fn block(&self, at: usize) -> Result<Bytes> {
        let Some(later) = at.checked_sub(self.first.len()) else {
            return Ok(self.first[at].clone());
        };
        let (Some(file), Some(stored)) = (&self.file, self.stored.get(later)) else {
            return Ok(Bytes::copy_from_slice(&self.last));
        };
        let mut block = vec![0; stored.bytes];
        file.read_exact_at(&mut block, stored.offset).map_err(disk_fault)?;
        match xxh3_64(&block) == stored.checksum {
            true => Ok(block.into()),
            false => Err(Fault::Disk("a scratch file has changed".into())),
        }
    }

    /// All the bytes, for one request to a store. Its library takes only slices, so those on scratch are
    /// checked and then mapped. The kernel can drop such pages at any time. It blocks.
    pub fn into_body(self) -> Result<Vec<Bytes>> {
        (0..self.blocks()).try_for_each(|at| self.block(at).map(drop))?;
        let mapped = self.file.as_ref().map(|file| Mapped::of(file, self.stored_bytes() as usize));
        let mapped = mapped.transpose().map_err(disk_fault)?.map(Bytes::from_owner);
        Ok(self.first.into_iter().chain(mapped).chain([self.last.into()]).collect())
    }

    fn stored_bytes(&self) -> u64 {
        self.stored.last().map_or(0, |it| it.offset + it.bytes as u64)
    }
}

struct Mapped(NonNull<[u8]>);

// SAFETY: the mapping is only read, and belongs to no thread.
unsafe impl Send for Mapped {}

impl Mapped {
    fn of(file: &File, bytes: usize) -> io::Result<Mapped> {
        // SAFETY: the kernel picks an address that is not in use.
        let start = unsafe { mmap(null_mut(), bytes, ProtFlags::READ, MapFlags::SHARED, file, 0) }?;
        let start = NonNull::new(start.cast()).expect("nothing is mapped at zero");
        Ok(Mapped(NonNull::slice_from_raw_parts(start, bytes)))
    }
}

impl AsRef<[u8]> for Mapped {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the file has no name, and a spool never writes a byte of it twice or shortens it.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for Mapped {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and nothing borrows it any more.
        unsafe { munmap(self.0.as_ptr().cast(), self.0.len()) }.ok();
    }
}

fn disk_fault(error: io::Error) -> Fault {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Fault::DiskFull,
        _ => Fault::Disk(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_spool_gives_its_bytes_back_unless_scratch_has_changed_them() {
        let (mut spool, mut all) = (Spool::new(Some(Arc::new(tempfile::tempfile))), Vec::new());
        for number in 0..6000 {
            let record = vec![number as u8; number % 2000];
            spool.push(&record).unwrap();
            all.extend(record);
        }
        assert!(spool.stored.len() > 1 && spool.clone().into_body().unwrap().concat() == all);
        spool.file.as_ref().unwrap().write_all_at(b"rot", 300_000).unwrap();
        assert!(matches!(spool.into_body(), Err(Fault::Disk(_))));
    }
}
