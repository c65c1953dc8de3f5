//! Lets the questions of one request share one reading of a table's log.

use std::sync::Arc;

use lazyjoin_model::Url;
use lazyjoin_protocol::objects::TableWrite;
use tokio::sync::OnceCell;

use super::log::Log;
use super::outline::Outlines;
use crate::{Bucket, Result, blocking};

/// The table that a job writes, as of one version. Its log is opened by the first question.
pub(super) struct Opened<'a> {
    pub bucket: &'a Bucket,
    pub write: &'a Arc<TableWrite>,
    /// `None` if there is no table yet.
    pub version: Option<u64>,
    log: OnceCell<Arc<Log>>,
}

impl<'a> Opened<'a> {
    pub fn at(bucket: &'a Bucket, write: &'a Arc<TableWrite>, version: Option<u64>) -> Opened<'a> {
        Opened { bucket, write, version, log: OnceCell::new() }
    }

    /// Runs `work` on a thread that may block.
    pub async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&TableWrite, Option<&Log>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (mut log, write) = (None, self.write.clone());
        if let Some(version) = self.version {
            let open = async || open(self.bucket, &write.table, version).await.map(Arc::new);
            log = Some(self.log.get_or_try_init(open).await?.clone());
        }
        blocking(move || work(&write, log.as_deref())).await
    }

    /// Frees the log's thread, connections and memory.
    pub async fn close(mut self) -> Result<()> {
        let log = self.log.take();
        blocking(move || {
            drop(log);
            Ok(())
        })
        .await
    }
}

impl Drop for Opened<'_> {
    /// To close a log waits for its thread.
    fn drop(&mut self) {
        if let Some((log, runtime)) =
            self.log.take().zip(tokio::runtime::Handle::try_current().ok())
        {
            runtime.spawn_blocking(move || drop(log));
        }
    }
}

pub(super) async fn open(bucket: &Bucket, table: &Url, version: u64) -> Result<Log> {
    let outlines = Outlines::read(bucket, table, version).await?.into();
    let (bucket, table) = (bucket.clone(), table.clone());
    blocking(move || Log::in_bucket(&bucket, &table, version, outlines)).await
}
