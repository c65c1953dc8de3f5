//! Writes a file to HDFS though a data node is dead or hangs.
//!
//! The name node goes on choosing such a node for ten minutes, and the library cannot ask it not to. So a file is
//! begun again, under another hidden name, until its pipeline of data nodes works. Those further tries have one
//! block, since a later block might meet the node again. From the third on they have two replicas, since a small
//! cluster may have no working pipeline of three. The name node is then asked for the missing replicas.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use hdfs_native::file::FileWriter;
use hdfs_native::{Client, HdfsError, Result, WriteOptions};
use object_store::path::Path;
use object_store::{MultipartUpload, PutPayload, PutResult, UploadPart};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::failure;
use super::patience::Patience;
use crate::fault::transient;

/// With one of three nodes dead, a third of the pipelines of two work, so all of these fail once in millions.
const TRIES_MAX: usize = 40;
/// Later ones pause, since the name node may shun a busy node that works, until its next heartbeat.
const QUICK_TRIES: usize = 7;
const PAUSE: Duration = Duration::from_millis(500);
const TRIES_WITH_ALL_REPLICAS: usize = 2;
/// Once those have failed for so many files in a row, the next files skip them for a while.
const NARROWED_FILES_MAX: usize = 3;
const NARROWING_LASTS: Duration = Duration::from_secs(60);
const REPLICAS_MIN: u32 = 2;
/// The name node's default minimum, and a multiple of the size of checksummed chunks.
const BLOCK_BYTES_STEP: u64 = 1 << 20;
const PATIENCE_MIN: Duration = Duration::from_millis(250);
/// By default the name node takes 630 s to give a data node up.
const TROUBLE_LASTS: Duration = Duration::from_secs(700);

#[derive(Debug)]
pub(super) struct Writer {
    client: Client,
    patience: Patience,
    trouble: Mutex<Trouble>,
}

/// It spares tries that would fail. Each of those books a block's room at the name node for up to 20 minutes.
#[derive(Debug, Default)]
struct Trouble {
    /// When a pipeline last failed. For a while after that, a file's first try has one block too.
    failed_at: Option<Instant>,
    /// How many files in a row have found no pipeline with all replicas, and when the last did.
    narrowed: Option<(usize, Instant)>,
    /// The cluster's number of replicas, once it is known to be above the minimum.
    replication: Option<u32>,
}

/// A file of a known size that is written in parts.
pub(super) struct Upload {
    writer: Arc<Writer>,
    to: Path,
    size: u64,
    /// Each part takes the draft from the one before it.
    last_part: Option<oneshot::Receiver<Draft>>,
}

struct Draft {
    file: FileWriter,
    name: HiddenName,
    /// The cluster's number of replicas, if the file was begun with fewer.
    full_replication: Option<u32>,
}

/// Its file is deleted if it is dropped with a `path`.
struct HiddenName {
    client: Client,
    path: String,
}

impl Writer {
    pub fn new(client: Client) -> Writer {
        Writer { client, patience: Patience::new(PATIENCE_MIN), trouble: Mutex::default() }
    }

    pub async fn put(&self, to: &Path, body: PutPayload, may_overwrite: bool) -> Result<()> {
        self.begin(to, body.content_length() as u64, body).await?.publish(to, may_overwrite).await
    }

    pub fn upload(self: &Arc<Writer>, to: &Path, size: u64) -> Upload {
        Upload { writer: self.clone(), to: to.clone(), size, last_part: None }
    }

    /// Returns a draft of a file of `size` bytes, whose data nodes have all confirmed its first `part`.
    async fn begin(&self, to: &Path, size: u64, part: PutPayload) -> Result<Draft> {
        let is_whole = part.content_length() as u64 == size;
        let mut rest = Vec::from_iter(part);
        let first_byte = rest.first_mut().map(|it| it.split_to(it.len().min(1)));
        let first_try = self.trouble().first_try();
        let mut tries = first_try;
        loop {
            let attempt = async {
                let drafts = (tries..TRIES_MAX).map(|number| {
                    tries = number + 1;
                    if number == TRIES_WITH_ALL_REPLICAS && first_try == 0 {
                        let narrowed = &mut self.trouble().narrowed;
                        *narrowed = Some((narrowed.map_or(1, |it| it.0 + 1), Instant::now()));
                    }
                    let first_byte = first_byte.clone().unwrap_or_default();
                    self.open(to, size, first_byte, number)
                });
                let mut draft = self.patience.first_answer(drafts).await?;
                draft.write(rest.clone()).await?;
                // After a few bytes the library's `hsync` can wait for ever on a broken pipeline. A part is far
                // more than a socket takes, so its write has noticed that.
                if is_whole { draft.file.close().await } else { draft.file.hsync().await }?;
                if draft.full_replication.is_none() {
                    self.trouble().narrowed = None;
                }
                Ok(draft)
            };
            match attempt.await {
                Err(error) if self.note(&error) && tries < TRIES_MAX => {
                    if tries >= QUICK_TRIES {
                        tokio::time::sleep(PAUSE).await;
                    }
                }
                outcome => return outcome,
            }
        }
    }

    /// Makes the try of this `number`. The first byte sets the pipeline up, and waits if a node of it hangs.
    async fn open(&self, to: &Path, size: u64, first_byte: Bytes, number: usize) -> Result<Draft> {
        let Trouble { failed_at, replication, .. } = *self.trouble();
        let has_one_block = number > 0 || failed_at.is_some_and(|it| it.elapsed() < TROUBLE_LASTS);
        let full_replication = replication.filter(|_| number >= TRIES_WITH_ALL_REPLICAS);
        let options = WriteOptions {
            block_size: has_one_block.then(|| size.max(1).next_multiple_of(BLOCK_BYTES_STEP)),
            replication: full_replication.map(|_| REPLICAS_MIN),
            ..WriteOptions::default()
        };
        let hidden = format!(".tmp{}", uuid::Uuid::new_v4().simple());
        let path = format!("/{}", to.parent().unwrap_or_default().join(hidden));
        let name = HiddenName { client: self.client.clone(), path };
        let mut file = self.client.create(&name.path, options).await?;
        if number > 0 && replication.is_none() {
            let status = self.client.get_file_info(&name.path).await?;
            self.trouble().replication = status.replication.filter(|&it| it > REPLICAS_MIN);
        }
        file.write_bytes(first_byte).await?;
        Ok(Draft { file, name, full_replication })
    }

    /// Returns whether another pipeline may not meet this error.
    fn note(&self, error: &HdfsError) -> bool {
        let is_of_pipeline =
            matches!(error, HdfsError::IOError(_) | HdfsError::DataTransferError(_));
        if is_of_pipeline {
            self.trouble().failed_at = Some(Instant::now());
        }
        is_of_pipeline
    }

    fn trouble(&self) -> MutexGuard<'_, Trouble> {
        self.trouble.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Trouble {
    fn first_try(&self) -> usize {
        match self.narrowed {
            Some((NARROWED_FILES_MAX.., at)) if at.elapsed() < NARROWING_LASTS => {
                TRIES_WITH_ALL_REPLICAS
            }
            _ => 0,
        }
    }
}

impl Draft {
    async fn write(&mut self, pieces: impl IntoIterator<Item = Bytes>) -> Result<()> {
        for piece in pieces {
            self.file.write_bytes(piece).await?;
        }
        Ok(())
    }

    async fn publish(mut self, to: &Path, may_overwrite: bool) -> Result<()> {
        self.file.close().await?;
        let HiddenName { client, path } = &mut self.name;
        if let Some(replication) = self.full_replication {
            client.set_replication(path, replication).await?;
        }
        client.rename(path, &format!("/{to}"), may_overwrite).await.map(|()| path.clear())
    }
}

impl Drop for HiddenName {
    fn drop(&mut self) {
        let (client, path) = (self.client.clone(), std::mem::take(&mut self.path));
        if let (false, Ok(runtime)) = (path.is_empty(), Handle::try_current()) {
            runtime.spawn(async move { client.delete(&path, false).await });
        }
    }
}

#[async_trait]
impl MultipartUpload for Upload {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        let (writer, to, size) = (self.writer.clone(), self.to.clone(), self.size);
        let (next, written) = oneshot::channel();
        let last_part = self.last_part.replace(written);
        let write = async move {
            let draft = match last_part {
                None => writer.begin(&to, size, part).await,
                Some(_) => {
                    let mut draft = draft_after(last_part).await?;
                    draft.write(part).await.inspect_err(|it| _ = writer.note(it)).map(|()| draft)
                }
            };
            draft.map(|it| _ = next.send(it)).map_err(failure)
        };
        write.boxed()
    }

    async fn complete(&mut self) -> object_store::Result<PutResult> {
        let outcome = draft_after(self.last_part.take()).await?.publish(&self.to, true).await;
        outcome.inspect_err(|it| _ = self.writer.note(it)).map_err(failure)?;
        Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
    }

    async fn abort(&mut self) -> object_store::Result<()> {
        self.last_part = None;
        Ok(())
    }
}

async fn draft_after(part: Option<oneshot::Receiver<Draft>>) -> object_store::Result<Draft> {
    async { part?.await.ok() }.await.ok_or_else(|| transient("a part of the file was not written"))
}

impl std::fmt::Debug for Upload {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.to.fmt(f)
    }
}
