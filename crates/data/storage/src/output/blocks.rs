//! Gives each task a block of [identity](lazyjoin_model::Identity) numbers that no other task of its job has.
//! The store decides, so that neither a change of leader nor a task that runs twice can repeat one.

use lazyjoin_model::is_job_folder;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::JobFolder;
use super::job_folder::STAGING;
use crate::Result;

impl JobFolder {
    /// It draws from the first `expected_tasks` blocks, and from twice as many whenever one is taken.
    pub async fn claim_block(&self, serial: u64, expected_tasks: u32) -> Result<u32> {
        // The stages of a job write into one table.
        let is_stage = self.parent.key().rsplit('/').next().is_some_and(is_job_folder);
        let folder = if is_stage { &self.parent } else { &self.url };
        let mut blocks = expected_tasks.max(1);
        loop {
            let block =
                (xxh3_64_with_seed(&blocks.to_le_bytes(), serial) % u64::from(blocks)) as u32;
            if self.bucket.create(&folder.join(&format!("{STAGING}block-{block}")), vec![1]).await?
            {
                return Ok(block);
            }
            let none_free = || {
                lazyjoin_protocol::Fault::StorageUnavailable("no block of numbers is free".into())
            };
            blocks = blocks.checked_mul(2).ok_or_else(none_free)?;
        }
    }
}
