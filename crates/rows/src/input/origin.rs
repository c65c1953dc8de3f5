//! Where a file's bytes come from.

use std::path::Path;
use std::rc::Rc;

use super::Result;
use super::remote::{Remote, RemoteFile};
use super::verified::{LocalFile, VerifiedFile};
use crate::sums::ChunkSums;

#[derive(Clone, Copy)]
pub enum Origin<'a> {
    Disk { path: &'a Path, sums: &'a ChunkSums },
    Remote(&'a Rc<dyn Remote>),
}

impl Origin<'_> {
    pub(super) fn open(self) -> Result<VerifiedFile> {
        match self {
            Origin::Disk { path, sums } => LocalFile::open(path, sums).map(VerifiedFile::Local),
            Origin::Remote(remote) => RemoteFile::open(remote.clone()).map(VerifiedFile::Remote),
        }
    }
}
