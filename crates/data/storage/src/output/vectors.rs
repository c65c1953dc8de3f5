//! Copies the vectors that a strike has made into the delete files of the table's format.
//!
//! The work is cut into tasks, which run as those of a compaction do. Each ends by writing a list, only if
//! that is absent, so it can be repeated or raced.

use std::collections::HashMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{DataFile, DeletionVector, Failure, OutputFormat, Url};
use lazyjoin_protocol::objects::VectorsTask;
use serde::{Deserialize, Serialize};

use super::job_folder::{JobFolder, READS_AT_ONCE, encode};
use crate::{Result, blocking, decode_deletion_vector, delta, iceberg};

/// A data file's vector, with its length and its checksum.
pub(crate) struct FramedVector {
    pub data_file: Url,
    pub rows: u64,
    pub bytes: Bytes,
}

/// A delete file that is yet to be stored.
pub(crate) struct EncodedDeletes {
    pub name: String,
    pub bytes: Vec<u8>,
    /// Where each data file's vector begins in it, or 0 for position deletes.
    pub offsets: Vec<(Url, u64)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredDeletes {
    pub file: DataFile,
    pub offsets: Vec<(Url, u64)>,
}

pub(super) fn lists_of_deletes(run: u64) -> String {
    format!("deletes-{run:016x}-")
}

impl JobFolder {
    pub async fn write_deletes(&self, task: &VectorsTask) -> Result<()> {
        let (vectors, format, output) =
            (self.read_vectors(&task.vectors).await?, task.format.clone(), task.output.clone());
        let encoding = blocking(move || match format {
            OutputFormat::Iceberg => iceberg::encode_deletes(&output, vectors),
            _ => Ok(vec![delta::encode_vectors(vectors)]),
        });
        let store = |EncodedDeletes { name, bytes, offsets }| async move {
            let file = self.create_file(&self.url.join(&name), bytes).await?;
            Result::Ok(StoredDeletes { file, offsets })
        };
        let stored = stream::iter(encoding.await?).map(store).buffered(READS_AT_ONCE);
        let stored: Vec<_> = stored.try_collect().await?;
        let list = self.staged(&format!("{}{}", lists_of_deletes(task.run), task.number));
        self.create_once(&list, encode(&stored)).await
    }

    /// Reads one range of each of the strike's files.
    async fn read_vectors(&self, vectors: &[(Url, DeletionVector)]) -> Result<Vec<FramedVector>> {
        let mut by_file = HashMap::<_, Vec<_>>::new();
        for it in vectors {
            let url = it.1.file.url().expect("the stage wrote into the store");
            by_file.entry(url.clone()).or_default().push(it.clone());
        }
        let read = |(url, vectors): (Url, Vec<(Url, DeletionVector)>)| async move {
            let start = vectors.iter().map(|(_, it)| it.offset).min().unwrap_or(0);
            let end = vectors.iter().map(|(_, it)| it.offset + it.bytes).max().unwrap_or(0);
            let pieces = self.read_range(&url, start..end).await?;
            let all = Bytes::from(pieces.map_ok(Vec::from).try_concat().await?);
            let cut = |(data_file, vector): (Url, DeletionVector)| {
                let bytes =
                    all.get((vector.offset - start) as usize..)?.get(..vector.bytes as usize)?;
                decode_deletion_vector(&vector, bytes).ok()?;
                Some(FramedVector { data_file, rows: vector.rows, bytes: all.slice_ref(bytes) })
            };
            let framed: Option<Vec<_>> = vectors.into_iter().map(cut).collect();
            Result::Ok(framed.ok_or(Failure::ObjectDamaged(url))?)
        };
        stream::iter(by_file).map(read).buffer_unordered(READS_AT_ONCE).try_concat().await
    }
}
