//! A list of the files that a job has written. With their statistics it can be far larger than memory.

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use lazyjoin_model::DataFile;
use lazyjoin_protocol::Fault;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::job_folder::encode;
use crate::spool::Spool;
use crate::{Bucket, Result, blocking};

#[derive(Default)]
pub struct DataFiles {
    spool: Arc<Spool>,
    /// The files, and their rows and bytes.
    totals: [u64; 3],
    digest: u64,
}

impl DataFiles {
    pub fn new(bucket: &Bucket) -> DataFiles {
        DataFiles { spool: bucket.spool().into(), ..DataFiles::default() }
    }

    pub async fn push(&mut self, file: &DataFile) -> Result<()> {
        let spool = Arc::get_mut(&mut self.spool).expect("it is read only once it is written");
        spool.push_async(encode(file)).await?;
        self.totals.iter_mut().zip([1, file.rows, file.bytes]).for_each(|(sum, it)| *sum += it);
        self.digest = digest_with(self.digest, &file.path);
        Ok(())
    }

    pub async fn append(&mut self, others: &DataFiles) -> Result<()> {
        let mut others = others.stream();
        while let Some(file) = others.try_next().await? {
            self.push(&file).await?;
        }
        Ok(())
    }

    pub(crate) fn totals(&self) -> [u64; 3] {
        self.totals
    }

    /// See [`lazyjoin_model::Intent::files_digest`].
    pub(crate) fn digest(&self) -> u64 {
        self.digest
    }

    /// It blocks.
    pub(crate) fn iter(&self) -> impl Iterator<Item = Result<DataFile>> {
        (0..self.spool.blocks()).flat_map(|at| files_in(self.spool.block(at)))
    }

    pub(crate) fn stream(&self) -> stream::BoxStream<'static, Result<DataFile>> {
        let spool = self.spool.clone();
        let read = move |at| {
            let spool = spool.clone();
            async move {
                match spool.is_in_memory() {
                    true => spool.block(at),
                    false => blocking(move || spool.block(at)).await,
                }
            }
        };
        let blocks = stream::iter(0..self.spool.blocks()).then(read);
        blocks.flat_map(|block| stream::iter(files_in(block))).boxed()
    }

    /// The bytes of a stored list, which are those of a `Vec<DataFile>`.
    pub(super) async fn into_body(self) -> Result<Vec<Bytes>> {
        let (count, spool) = (encode(&self.totals[0]), Arc::unwrap_or_clone(self.spool));
        let files = match spool.is_in_memory() {
            true => spool.into_body(),
            false => blocking(move || spool.into_body()).await,
        };
        Ok([count.into()].into_iter().chain(files?).collect())
    }
}

pub(super) fn digest_with(digest: u64, path: &str) -> u64 {
    xxh3_64_with_seed(path.as_bytes(), digest)
}

fn files_in(block: Result<Bytes>) -> impl Iterator<Item = Result<DataFile>> {
    let (mut block, fault) = block.map_or_else(|it| (Bytes::new(), Some(Err(it))), |it| (it, None));
    let files = std::iter::from_fn(move || {
        let unread = Some(&block[..]).filter(|it| !it.is_empty())?;
        let (file, rest) = postcard::take_from_bytes(unread).expect("a block has whole files");
        block.advance(block.len() - rest.len());
        Some(Ok(file))
    });
    fault.into_iter().chain(files)
}

/// Decodes a stored list as it arrives. It ends with `damaged` unless the list is whole.
pub(super) fn decode(
    pieces: impl Stream<Item = Result<Bytes>> + Unpin,
    damaged: Fault,
) -> impl Stream<Item = Result<DataFile>> {
    let list = StoredList { pieces, unread: BytesMut::new(), damaged };
    stream::try_unfold((list, None), |(mut list, left)| async move {
        let left: u64 = match left {
            Some(left) => left,
            None => list.take().await?,
        };
        let Some(left) = left.checked_sub(1) else { return Ok(None) };
        Ok(Some((list.take().await?, (list, Some(left)))))
    })
}

struct StoredList<S> {
    pieces: S,
    unread: BytesMut,
    damaged: Fault,
}

impl<S: Stream<Item = Result<Bytes>> + Unpin> StoredList<S> {
    /// Far more than one file of the widest table takes.
    const UNREAD_BYTES_MAX: usize = 64 << 20;

    async fn take<T: serde::de::DeserializeOwned>(&mut self) -> Result<T> {
        loop {
            match postcard::take_from_bytes(&self.unread).map(|(it, rest)| (it, rest.len())) {
                Ok((value, rest)) => {
                    self.unread.advance(self.unread.len() - rest);
                    return Ok(value);
                }
                Err(postcard::Error::DeserializeUnexpectedEnd)
                    if self.unread.len() < Self::UNREAD_BYTES_MAX => {}
                Err(_) => return Err(self.damaged.clone()),
            }
            let piece = self.pieces.try_next().await?.ok_or_else(|| self.damaged.clone())?;
            self.unread.extend_from_slice(&piece);
        }
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::{Checksum, ColumnStats};

    use super::*;

    #[tokio::test]
    async fn a_list_on_scratch_is_stored_as_a_vector_is_and_read_in_any_pieces() {
        let file = |rows| DataFile {
            path: format!("{rows:0999}"),
            rows,
            bytes: 2,
            checksum: Checksum(rows),
            etag: None,
            partition: Vec::new(),
            columns: vec![ColumnStats::default(); 3],
        };
        let all = Vec::from_iter((0..5000).map(file));
        let spool = Spool::new(Some(Arc::new(tempfile::tempfile))).into();
        let mut files = DataFiles { spool, ..DataFiles::default() };
        for file in &all {
            files.push(file).await.unwrap();
        }
        assert!(!files.spool.is_in_memory() && files.totals == [5000, 12_497_500, 10_000]);
        assert!(files.iter().collect::<Result<Vec<_>>>().unwrap() == all);
        assert!(files.stream().try_collect::<Vec<_>>().await.unwrap() == all);
        let stored = Bytes::from(files.into_body().await.unwrap().concat());
        assert!(stored == encode(&all));
        let read = async |end| {
            let pieces = stored[..end].chunks(777).map(|it| Ok(stored.slice_ref(it)));
            decode(stream::iter(pieces), Fault::Missing).try_collect::<Vec<_>>().await
        };
        assert!(read(stored.len()).await == Ok(all));
        assert!(read(stored.len() - 1).await == Err(Fault::Missing) && read(0).await.is_err());
    }
}
