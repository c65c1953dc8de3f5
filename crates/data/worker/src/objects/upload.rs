//! Uploads stretches of a finished segment, as one object, to object storage.
//!
//! The segment is read from its draft, which is never synced: object storage makes it durable, and
//! a worker that crashes first loses the task in any case. A small segment is therefore usually
//! deleted before it has reached the disk.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use lazyjoin_model::{Checksum, MIB, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::Checksummer;
use lazyjoin_storage::counting_steps;

use super::{bucket, pay};
use crate::compute::Steps;
use crate::node::Node;
use crate::pool::lock;
use crate::store::Draft;

/// Each attempt has retries of its own. Giving up is costly, since the whole task is then redone.
const ATTEMPTS_MAX: usize = 3;
const STEP_INTERVAL: Duration = Duration::from_millis(200);
const PAID_BYTES_MAX: usize = 16 << 10;

/// Some bytes of a draft, and the checksum that they had when they were written.
#[derive(Clone)]
pub struct Stretch {
    pub range: Range<u64>,
    pub checksum: Checksum,
}

/// Returns the object's ETag, if the store gives one.
pub async fn upload(
    node: &Arc<Node>,
    url: &Url,
    draft: &Arc<Draft>,
    stretches: &[Stretch],
    steps: &Steps,
) -> Result<Option<String>, Fault> {
    let attempts = async {
        for _ in 1..ATTEMPTS_MAX {
            match attempt(node, url, draft, stretches).await {
                Err(Fault::StorageUnavailable(reason)) => {
                    tracing::warn!(%url, reason, "an upload failed")
                }
                outcome => return outcome,
            }
        }
        attempt(node, url, draft, stretches).await
    };
    tokio::select! {
        outcome = counting_steps(&node.objects.upload_steps, attempts) => {
            outcome.inspect(|_| _ = steps.fetch_add(1, Ordering::Relaxed))
        }
        never = follow_uploads(node, steps) => match never {},
    }
}

/// Uploads share a link and wait for each other's memory, so each takes a step when any gets further.
/// Otherwise the leader would take one that waits its turn for hung, and have its task done again.
async fn follow_uploads(node: &Node, steps: &Steps) -> Infallible {
    loop {
        let before = node.objects.upload_steps.load(Ordering::Relaxed);
        tokio::time::sleep(STEP_INTERVAL).await;
        if node.objects.upload_steps.load(Ordering::Relaxed) > before {
            steps.fetch_add(1, Ordering::Relaxed);
        }
    }
}

async fn attempt(
    node: &Arc<Node>,
    url: &Url,
    draft: &Arc<Draft>,
    stretches: &[Stretch],
) -> Result<Option<String>, Fault> {
    let bytes = stretches.iter().map(|it| it.range.end - it.range.start).sum();
    let reader = PartReader::new(draft.clone(), stretches);
    let reader = Arc::new(Mutex::new(reader));
    let read = |bytes_max| {
        let reader = reader.clone();
        async move {
            let part = node.disk.file_ops.run(move || lock(&reader).read(bytes_max)).await?;
            let request = node.objects.uploads.begin().sending(part.len());
            let mut paid_at = Instant::now();
            for piece in part.chunks(PAID_BYTES_MAX) {
                pay(node, 0, piece.len()).await;
                // Only a wait for `--bandwidth` counts, and not each try at a store that is down.
                if paid_at.elapsed() >= STEP_INTERVAL {
                    node.objects.upload_steps.fetch_add(1, Ordering::Relaxed);
                    paid_at = Instant::now();
                }
            }
            Ok((part, request))
        }
    };
    bucket(node, url).await?.upload(url, bytes, &node.objects.upload_memory, read).await
}

/// Reads stretches of a draft, one after another.
struct PartReader {
    draft: Arc<Draft>,
    /// What has not been read yet, and the checksum of what has been read of the first of these.
    unread: VecDeque<Stretch>,
    sums: Checksummer,
}

impl PartReader {
    fn new(draft: Arc<Draft>, stretches: &[Stretch]) -> PartReader {
        PartReader { draft, unread: stretches.to_vec().into(), sums: Checksummer::new() }
    }

    /// The end of a stretch is returned only if all of it has its checksum, so that a damaged segment
    /// never appears in object storage. Blocks.
    fn read(&mut self, bytes_max: usize) -> Result<Vec<u8>, Fault> {
        let mut part = Vec::with_capacity(bytes_max);
        while part.len() < bytes_max
            && let Some(Stretch { range, checksum }) = self.unread.front_mut()
        {
            let end = range.end.min(range.start + MIB.min((bytes_max - part.len()) as u64));
            let bytes = self.draft.read(std::mem::replace(&mut range.start, end)..end)?;
            self.sums.update(&bytes);
            part.extend(bytes);
            if range.is_empty() {
                if std::mem::take(&mut self.sums).finish().checksum() != *checksum {
                    return Err(Fault::Disk(
                        "a segment was damaged on disk before its upload".into(),
                    ));
                }
                self.unread.pop_front();
            }
        }
        Ok(part)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::disk::Disk;
    use crate::store::Store;

    #[test]
    fn the_last_part_of_a_damaged_draft_is_withheld() {
        let (data, (notices, _)) =
            (tempfile::tempdir().unwrap(), tokio::sync::mpsc::unbounded_channel());
        let store = Arc::new(Store::new(Disk::new(data.path().into()).into(), notices));
        let mut sums = Checksummer::new();
        sums.update(b"some rows");
        let whole = [Stretch { range: 0..9, checksum: sums.finish().checksum() }];
        let parts_of = |bytes: &[u8]| {
            let mut draft = Draft::create(store.clone()).unwrap();
            draft.write_all(bytes).unwrap();
            let mut reader = PartReader::new(draft.into(), &whole);
            [reader.read(5), reader.read(5)]
        };
        assert_eq!(parts_of(b"some rows"), [Ok(b"some ".to_vec()), Ok(b"rows".to_vec())]);
        assert!(matches!(parts_of(b"Some rows"), [Ok(_), Err(Fault::Disk(_))]));
    }
}
