//! The log of a Delta table: one JSON object for each version, of which the first writer wins.
//!
//! lazyjoin only ever replaces a whole table, so each version that it writes states the table in
//! full. Reading a log therefore goes backwards, and stops at the first such version.

mod commit;
mod snapshot;

use futures::TryStreamExt;
use lazyjoin_model::{DELTA_LOG_FOLDER, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::Publication;

use self::snapshot::Snapshot;
use crate::{Bucket, Result};

const VERSION_DIGITS: usize = 20;

impl Bucket {
    /// Writes the intended version unless it exists. Returns whether it is this job's own.
    ///
    /// An error says nothing of the outcome. Call it again, here or anywhere.
    pub async fn publish(&self, publication: &Publication) -> Result<bool> {
        let (table, version) = (&publication.table, publication.intent.version);
        let url = version_url(table, version);
        if let Some(written) = self.get(&url).await? {
            return Ok(commit::is_by(&written, publication.job));
        }
        let earlier = match version.checked_sub(1) {
            Some(earlier) => self.snapshot(table, earlier).await?,
            None => Snapshot::default(),
        };
        if self.create(&url, commit::write(publication, earlier)?).await? {
            return Ok(true);
        }
        let racing = || Fault::S3Unavailable("another write to the log is under way".into());
        Ok(commit::is_by(&self.get(&url).await?.ok_or_else(racing)?, publication.job))
    }

    /// A checkpoint counts too, since the versions before one may have been removed.
    pub(crate) async fn latest_version(&self, table: &Url) -> Result<Option<u64>> {
        let log = self.entries(&table.join(DELTA_LOG_FOLDER))?;
        let latest = log.try_fold(None, |latest: Option<u64>, entry| {
            let digits = entry.relative.split('.').next().filter(|it| it.len() == VERSION_DIGITS);
            std::future::ready(Ok(latest.max(digits.and_then(|digits| digits.parse().ok()))))
        });
        latest.await
    }

    pub(crate) async fn snapshot(&self, table: &Url, version: u64) -> Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        for version in (0..=version).rev() {
            let written = self.get(&version_url(table, version)).await?.ok_or_else(|| {
                Fault::Unreadable(format!(
                    "its Delta log lacks version {version}, and lazyjoin does not read checkpoints"
                ))
            })?;
            let is_whole = snapshot.take_earlier(&written).map_err(|error| {
                Fault::Unreadable(format!("version {version} of its Delta log is corrupt: {error}"))
            })?;
            if is_whole {
                break;
            }
        }
        Ok(snapshot)
    }
}

fn version_url(table: &Url, version: u64) -> Url {
    table.join(&format!("{DELTA_LOG_FOLDER}/{version:0VERSION_DIGITS$}.json"))
}
