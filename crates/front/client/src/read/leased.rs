//! Reads ranges of a table's files under a lease, for a gateway that passes them on.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lazyjoin_model::{Address, Table, TableFile};
use lazyjoin_protocol::client::{Lease, LeaseRequest, Request, Response, WorkerStatus};
use lazyjoin_rows::CHUNK_BYTES;

use super::chunks::ChunkParts;
use super::holders::{Holders, Preference};
use super::source::Source;
use crate::leader::expect_response;
use crate::{Client, Error, Timeouts};

/// One version of a table, from [`Client::open_leased`]. Its lease must be renewed while it is read.
pub struct LeasedFiles<'a> {
    table: Table,
    holders: Holders<'a>,
}

/// One file of [`LeasedFiles`].
pub struct FileBytes<'a>(Source<'a>);

impl Client {
    /// Takes or renews a lease.
    pub async fn lease(&self, request: LeaseRequest, timeouts: Timeouts) -> Result<Lease, Error> {
        let response = self.ask(Request::Lease(request), timeouts).await?;
        expect_response!(response, Response::Leased(lease, _) => lease)
    }

    /// Fetches the list of files of the version that `request` leases. Reading a file fails once it has been
    /// out of reach for `stall_timeout`.
    pub async fn open_leased(
        &self,
        request: LeaseRequest,
        preferred_holder: Address,
        stall_timeout: Duration,
    ) -> Result<LeasedFiles<'_>, Error> {
        let (table, roster) = self.leased_table(&request).await?;
        let preferred = Some(Preference { holder: preferred_holder, yields: false });
        let (name, lease) = (request.table.clone(), Some(request));
        let holders =
            Holders::new(self, &name, stall_timeout, table.clone(), roster, preferred, lease);
        Ok(LeasedFiles { table, holders })
    }

    pub(crate) async fn leased_table(
        &self,
        request: &LeaseRequest,
    ) -> Result<(Table, Vec<WorkerStatus>), Error> {
        let request = Request::Lease(LeaseRequest { wants_files: true, ..request.clone() });
        let response = self.ask(request, Timeouts::DEFAULT).await?;
        expect_response!(response, Response::Leased(_, Some(files)) => files)
    }
}

impl LeasedFiles<'_> {
    pub fn table(&self) -> &Table {
        &self.table
    }

    /// `file` must be one of the table's.
    pub fn open<'a>(&'a self, file: &'a TableFile) -> FileBytes<'a> {
        FileBytes(Source::new(&self.holders, file))
    }
}

impl FileBytes<'_> {
    /// The beginning of `range` that [`FileBytes::piece`] returns.
    pub fn first_piece(range: &Range<u64>) -> Range<u64> {
        range.start..range.end.min((range.start / CHUNK_BYTES + 1) * CHUNK_BYTES)
    }

    /// Fetches and verifies the first piece of a range, which must be in the file and not be empty.
    pub async fn piece(&mut self, range: &Range<u64>) -> Result<Bytes, Error> {
        let (index, ranges) = (range.start / CHUNK_BYTES, vec![Self::first_piece(range)]);
        self.0.lone_chunk(&ChunkParts { index, ranges }).await
    }
}
