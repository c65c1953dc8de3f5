//! The receipts of refreshes that have left their table unchanged, and so have no commit to keep one in.
//!
//! Each is one object, `_lazyjoin/unchanged/HASH`, named for its job. It counts only while the table has the
//! version that it reported, so it ends with a deletion or a restore as a commit's receipt does.

use lazyjoin_model::{Commit, OutputFormat, TableIdentity, Url};
use lazyjoin_protocol::objects::{ForgottenWrite, StandIn, TableWrite, UnchangedRefresh};
use xxhash_rust::xxh3::xxh3_128;

use super::{Details, Receipt, Run};
use crate::{Buckets, Result};

pub(super) const FOLDER: &str = "unchanged";
const BYTES_MAX: usize = 1 << 20;

impl Buckets {
    pub async fn record_unchanged(&self, refresh: &UnchangedRefresh) -> Result<()> {
        let UnchangedRefresh { write, folder, table, author, commit } = refresh;
        let fingerprint = Run::of(write, &[*table]).fingerprint();
        let receipt = Receipt::new(*author, fingerprint, *commit);
        let text = format!("{:x}/{receipt}/{}", table.0, Details::of_request(write)).into_bytes();
        let (bucket, url) = (self.of(folder)?, url_of(write, folder));
        // A writer need not be allowed to overwrite.
        if !bucket.create(&url, text.clone()).await?
            && bucket.get(&url, BYTES_MAX).await?.is_none_or(|it| it != text)
        {
            bucket.put(&url, text).await?;
        }
        bucket.sync_folder(&folder.hidden_folder().join(FOLDER)).await
    }

    /// What an unchanged refresh of this name has reported. It fails if that had other arguments or inputs.
    pub(super) async fn unchanged_earlier(
        &self,
        write: &TableWrite,
        folder: &Url,
    ) -> Result<Option<Commit>> {
        if write.is_name_generated || matches!(write.format, OutputFormat::Files(_)) {
            return Ok(None);
        }
        let bytes = self.of(folder)?.get(&url_of(write, folder), BYTES_MAX).await?;
        let Some((table, receipt)) = bytes.and_then(|it| parse(&it)) else { return Ok(None) };
        let (author, Commit { version, rows, .. }) = (Some(receipt.job), receipt.commit);
        let sought = ForgottenWrite {
            job: write.job,
            job_name: write.job_name.clone(),
            table: write.table.clone(),
            format: write.format.clone(),
            folder: folder.clone(),
            reported_version: Some(version),
            stand_in: Some(StandIn::Unchanged { table: Some(table), author, rows }),
        };
        self.find_commit(&sought).await?.map(|_| receipt.repeated_by(write, &[table])).transpose()
    }
}

fn url_of(write: &TableWrite, folder: &Url) -> Url {
    folder.hidden_folder().join(&format!("{FOLDER}/{:032x}", xxh3_128(write.job_name.as_bytes())))
}

fn parse(bytes: &[u8]) -> Option<(TableIdentity, Receipt)> {
    let (table, receipt) = str::from_utf8(bytes).ok()?.split_once('/')?;
    Some((TableIdentity(u64::from_str_radix(table, 16).ok()?), Receipt::parse(receipt)?))
}
