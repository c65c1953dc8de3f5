//! Reading one committed version of a table as Arrow batches.
//!
//! A file is decoded once, from start to end, out of chunks that have passed their checksums. Which
//! copy a chunk came from is settled below the decoder, so the loss of a worker can neither repeat
//! a row nor skip one.

mod chunks;
mod decode;
mod holders;

use std::sync::Arc;
use std::time::Duration;

use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use futures::{TryStreamExt, stream};
use lazyjoin_model::{JobId, Schema, TableFile};
use lazyjoin_rows::label_arrays;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::{Client, Error};
use chunks::ChunkedFile;
use holders::{Holders, Source};

/// Enough to keep a link busy while some files are being decoded.
const FILES_AT_ONCE: usize = 4;

/// The part of a table that is wanted.
#[derive(Clone, Debug, Default)]
pub struct Excerpt {
    /// In this order. All of them, if none is named.
    pub columns: Vec<String>,
    /// Only so many rows, from the start of the table and in its order.
    pub rows_max: Option<u64>,
    /// The version that the table must still have, as `lazyjoin tables --json` writes it.
    pub version: Option<String>,
}

pub struct TableReader<'a> {
    holders: Holders<'a>,
    schema: SchemaRef,
    stored_schema: Schema,
    /// Each file that is needed, and how many of its rows are.
    files: Vec<(TableFile, u64)>,
    files_at_once: usize,
    table_rows: u64,
}

impl Client {
    /// Finds a table's committed version. Reading it fails once some part of it has been out of
    /// reach for `patience`.
    pub async fn open<'a>(
        &'a self,
        name: &'a str,
        excerpt: &Excerpt,
        patience: Duration,
    ) -> Result<TableReader<'a>, Error> {
        let (table, roster) = self.table_to_read(name, patience).await?;
        if excerpt.version.as_ref().is_some_and(|version| *version != table.job.to_string()) {
            return Err(Error::Withdrawn(name.to_owned()));
        }
        let schema = decode::schema(name, &table.schema, &excerpt.columns)?;
        let mut rows_left = excerpt.rows_max.unwrap_or(u64::MAX);
        let needed = |file: &TableFile| {
            let rows = file.facts.rows.min(rows_left);
            rows_left -= rows;
            (rows > 0).then(|| (file.clone(), rows))
        };
        Ok(TableReader {
            schema: Arc::new(schema),
            stored_schema: table.schema.clone(),
            files: table.files.iter().filter_map(needed).collect(),
            files_at_once: if excerpt.rows_max.is_some() { 1 } else { FILES_AT_ONCE },
            table_rows: table.rows(),
            holders: Holders::new(self, name, patience, table, roster),
        })
    }
}

impl TableReader<'_> {
    /// That of every batch, whatever the file that it came from.
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// How many rows [`TableReader::read`] yields.
    pub fn rows(&self) -> u64 {
        self.files.iter().map(|(_, rows)| rows).sum()
    }

    pub fn version(&self) -> JobId {
        self.holders.version
    }

    pub fn table_rows(&self) -> u64 {
        self.table_rows
    }

    /// Sends every row once, at the receiver's pace. Succeeds early only if the receiver has left.
    pub async fn read(&self, batches: mpsc::Sender<RecordBatch>) -> Result<(), Error> {
        let files = stream::iter(self.files.iter().take_while(|_| !batches.is_closed()).map(Ok));
        let reading = files.try_for_each_concurrent(self.files_at_once, |(file, rows)| {
            self.read_file(file, *rows, batches.clone())
        });
        reading.await
    }

    /// The decoder ends by itself if this future is dropped, since its next chunk never comes.
    async fn read_file(
        &self,
        file: &TableFile,
        rows: u64,
        batches: mpsc::Sender<RecordBatch>,
    ) -> Result<(), Error> {
        let undecodable =
            |reason: String| Error::Undecodable { what: format!("`{}`", file.location), reason };
        let labels = label_arrays(&self.stored_schema, &file.labels);
        let labels = labels.ok_or_else(|| undecodable("its labels do not fit its table".into()))?;
        let (chunked, mut wanted) = ChunkedFile::new(file.facts.bytes);
        let (facts, schema) = (file.facts, self.schema());
        let decoding =
            spawn_blocking(move || decode::rows(chunked, facts, rows, schema, &labels, &batches));
        let mut source = Source::new(&self.holders, file);
        while let Some((index, reply)) = wanted.recv().await {
            reply.send(source.chunk(index).await?).ok();
        }
        let decoded = decoding.await.expect("the decoder catches its panics");
        decoded.map_err(|error| undecodable(error.to_string()))
    }
}
