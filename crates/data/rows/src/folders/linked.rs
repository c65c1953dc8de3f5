//! Keeps the files that a search has reached through links compressed, since a table may have a
//! million of them and each has three paths.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

const BLOCK_BYTES: usize = 16 << 10;

pub(super) struct Found {
    /// The path by which the search came to the file, relative to its base.
    pub below: String,
    /// The real path of its folder, with its own name.
    pub entry: PathBuf,
    /// Differs from `entry` if that is a link.
    pub real: PathBuf,
}

/// A list that gives its memory back as it is read.
#[derive(Default)]
pub(super) struct PackedFiles {
    blocks: Vec<Box<[u8]>>,
    open: Vec<u8>,
    pub count: usize,
    pub packed_bytes: usize,
    pub unpacked_bytes: usize,
}

impl PackedFiles {
    pub fn push(&mut self, Found { below, entry, real }: &Found) {
        for path in [OsStr::new(below), entry.as_os_str(), real.as_os_str()] {
            self.open.extend(path.as_bytes());
            self.open.push(0);
            self.unpacked_bytes += size_of::<PathBuf>() + path.len();
        }
        self.count += 1;
        if self.open.len() >= BLOCK_BYTES {
            let block = zstd::bulk::compress(&std::mem::take(&mut self.open), 1);
            let block: Box<[u8]> = block.expect("it is written to memory")[..].into();
            self.packed_bytes += block.len();
            self.blocks.push(block);
        }
    }

    pub fn unpack(self) -> impl Iterator<Item = Found> {
        let text = |block: Box<[u8]>| zstd::decode_all(&block[..]).expect("it was packed here");
        self.blocks.into_iter().map(text).chain([self.open]).flat_map(|text| {
            let paths = Vec::from_iter(text.split(|&byte| byte == 0).map(OsStr::from_bytes));
            Vec::from_iter(paths.as_chunks().0.iter().map(|[below, entry, real]| Found {
                below: below.to_string_lossy().into(),
                entry: entry.into(),
                real: real.into(),
            }))
        })
    }
}
