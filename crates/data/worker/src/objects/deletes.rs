//! Resolves the references to a file's deleted rows into bitmaps, before the file is scanned.
//!
//! A deletion vector has a checksum, its table states how many rows it has, and in object storage it
//! is pinned like any input. Delete files are never rewritten. So every scan of a split drops the
//! same rows, or fails.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use futures::{FutureExt, TryStreamExt};
use lazyjoin_model::{
    DeleteFile, DeleteFiles, Deletes, DeletionVector, KIB, Location, Object, TableFile, Url,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::Scan;
use lazyjoin_rows::{DeleteError, DeleteSearch, DiskFile, ExecContext, Split};
use lazyjoin_storage::decode_deletion_vector;

use super::delete_cache::Cover;
use super::{DeleteCache, Download, bucket};
use crate::compute::{Steps, file_fault};
use crate::disk::read_fault;
use crate::held;
use crate::input::OpenFile;
use crate::node::Node;
use crate::waits::wait;

/// A prefetched vector is held outside any scan's memory.
const PREFETCHED_BYTES_MAX: u64 = 32 * KIB;

/// Returns the bitmaps for the split of a scan. It blocks, and uses the memory of the
/// scan that will follow.
pub fn resolve_deletes(
    node: &Arc<Node>,
    scan: &Scan,
    split: Split<'_>,
    cache: &DeleteCache,
    cancelled: &Arc<AtomicBool>,
    steps: &Steps,
) -> Result<Vec<Deletes>, Fault> {
    let resolve = |deletes: &Deletes| match (deletes, &scan.location) {
        (Deletes::Bitmap { .. }, _) => Ok(deletes.clone()),
        (Deletes::Vector(vector), _) => resolve_vector(node, vector, scan.vector_file.as_deref()),
        (Deletes::Files(files), Location::Object(object)) => {
            resolve_files(node, files, &object.url, split, cache, cancelled, steps)
        }
        _ => Err(Fault::Unreadable("its delete files cannot be found".into())),
    };
    split.deletes.iter().map(resolve).collect()
}

/// Begins to fetch the small vector of a file that has no other deletes, so that no compute thread waits
/// for it. After a failure, [`resolve_deletes`] tries again, and explains it.
pub fn prefetch_vector(node: &Arc<Node>, scan: &Scan) -> Option<held::Reading<Deletes>> {
    let [Deletes::Vector(vector)] = &scan.deletes[..] else { return None };
    let vector = Some(vector).filter(|it| it.bytes <= PREFETCHED_BYTES_MAX)?.clone();
    if let Some(file) = &scan.vector_file {
        return Some(read_held(node, file, vector));
    }
    let Location::Object(object) = &vector.file else { return None };
    let range = vector.offset..vector.offset + vector.bytes;
    let read = read_object(node, object, vector.file_bytes, range);
    Some(read.map(move |bytes| decode_deletion_vector(&vector, &bytes?)).boxed())
}

fn read_held(node: &Arc<Node>, file: &TableFile, vector: DeletionVector) -> held::Reading<Deletes> {
    let range = vector.offset..vector.offset + vector.bytes;
    held::read(node, file, range, move |it| decode_deletion_vector(&vector, &it).ok())
}

pub fn resolve_vector(
    node: &Arc<Node>,
    vector: &DeletionVector,
    stored_in: Option<&TableFile>,
) -> Result<Deletes, Fault> {
    let unusable =
        |why| Fault::Unreadable(format!("its deletion vector in `{}` {why}", vector.file));
    // It is held as it was read, and once more when it has been parsed.
    if vector.bytes > lazyjoin_rows::indivisible_bytes_max() as u64 / 2 {
        return Err(unusable("needs more memory than --memory allows"));
    }
    if let Some(file) = stored_in {
        return wait(read_held(node, file, vector.clone()));
    }
    let bytes = read(node, vector).map_err(|fault| match fault {
        Fault::Changed | Fault::Missing => unusable("has changed or is gone"),
        fault => fault,
    })?;
    decode_deletion_vector(vector, &bytes)
}

fn resolve_files(
    node: &Arc<Node>,
    DeleteFiles { key, files }: &DeleteFiles,
    url: &Url,
    split: Split<'_>,
    cache: &DeleteCache,
    cancelled: &Arc<AtomicBool>,
    steps: &Steps,
) -> Result<Deletes, Fault> {
    let context = ExecContext { memory_bytes: node.budget.scan_bytes() as usize, cancelled, steps };
    let mut search = DeleteSearch::new(url, split, key.as_ref(), context).map_err(file_fault)?;
    // Applying equality deletes takes a pass over the split, so they are all applied together.
    // Position deletes cost nothing to apply, and are likelier to be reused one by one.
    for together in files.chunks(if key.is_some() { usize::MAX } else { 1 }) {
        let Cover { sets, unread, memory } = cache.cover(key, together);
        let keep = |set, whole| cache.insert(key, &unread, whole, set, &node.buffers);
        for file @ DeleteFile { object, bytes } in unread.iter().copied() {
            let remote = Download::of(node, object, *bytes, cancelled, steps);
            search.add(&remote, keep).map_err(|error| delete_fault(error, file))?;
        }
        let (set, whole) = search.apply_added(&sets).map_err(file_fault)?;
        drop((sets, memory));
        keep(set, whole);
    }
    Ok(search.into_bitmap())
}

fn delete_fault(error: DeleteError, file: &DeleteFile) -> Fault {
    let unusable = |why| Fault::Unreadable(format!("its delete file `{}` {why}", file.object.url));
    match error {
        DeleteError::DataFile(error) => file_fault(error),
        DeleteError::DeleteFile(error) => match file_fault(error) {
            Fault::Changed | Fault::Missing => unusable("has changed or is gone".into()),
            Fault::Unreadable(why) | Fault::Unfit(why) => {
                unusable(format!("cannot be read: {why}"))
            }
            fault => fault,
        },
    }
}

pub fn read_object(
    node: &Arc<Node>,
    object: &Object,
    bytes: u64,
    range: Range<u64>,
) -> held::Reading<Vec<u8>> {
    let (shared, object) = (node.clone(), object.clone());
    held::begin(node, async move {
        let pieces = bucket(&shared, &object.url).await?.read(&object, bytes, range).await?;
        let read: Vec<u8> = pieces.map_ok(Vec::from).try_concat().await?;
        shared.connections.pay(read.len(), 0).await;
        Ok(read)
    })
}

fn read(node: &Arc<Node>, vector: &DeletionVector) -> Result<Vec<u8>, Fault> {
    let &DeletionVector { file_bytes, offset, bytes, .. } = vector;
    match &vector.file {
        Location::Object(object) => {
            wait(read_object(node, object, file_bytes, offset..offset + bytes))
        }
        Location::Input(path) => {
            let ((file, _), mut buffer) =
                (OpenFile::of_input(node, path, |_, fault| fault)?, vec![0; bytes as usize]);
            file.fill(&mut buffer, offset).map_err(read_fault)?;
            Ok(buffer)
        }
        Location::Store(_) => Err(Fault::Missing),
    }
}
