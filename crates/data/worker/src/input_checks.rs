//! Answers the leader's questions about single files under `--input`. Each answer is about that very file, so a
//! stray or vanishing name beside it changes nothing.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use futures::{StreamExt, stream};
use lazyjoin_model::{FileStats, WriteMark};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{FileState, Presence};
use lazyjoin_rows::Checksummer;
use xxhash_rust::xxh3::xxh3_64;

use crate::compute::for_question;
use crate::disk::read_fault;
use crate::node::{Node, Notice};
use crate::place::state_of;
use crate::pool::{Lane, lock};
use crate::reader::{cancellation, report_changed_input};
use crate::store::DirectReader;
use crate::waits::{self, InputWatch};

const UNREADABLE_MAX: usize = 1 << 16;

/// Hashes of the paths whose last read has failed.
#[derive(Default)]
pub struct Unreadable(Mutex<HashSet<u64>>);

/// The error may pass, so this only has the leader look again. Does not block.
pub fn report_unreadable(node: &Node, path: &str) {
    let mut unreadable = lock(&node.unreadable_inputs.0);
    if unreadable.len() < UNREADABLE_MAX && unreadable.insert(xxh3_64(path.as_bytes())) {
        node.notices.send(Notice::InputChanged).ok();
    }
}

/// Blocks.
pub fn presence(node: &Node, path: &str) -> Presence {
    let has_failed = lock(&node.unreadable_inputs.0).contains(&xxh3_64(path.as_bytes()));
    match node.input.metadata(path) {
        Ok(_) if has_failed => Presence::Unknown,
        Ok(it) if it.is_file() => {
            let FileState { inode, write_mark, .. } = state_of(&it);
            Presence::Present { bytes: it.len(), inode, write_mark }
        }
        Ok(_) | Err(Fault::Missing | Fault::Escapes) => Presence::Absent,
        Err(_) => Presence::Unknown,
    }
}

/// Whether each of these files can be read, and is on its disk as it was when it was attached. Two workers that
/// give the same mark have read one file.
pub async fn verify(
    node: &Arc<Node>,
    files: Vec<(String, FileStats)>,
    watch: &InputWatch,
) -> Vec<Result<WriteMark, Fault>> {
    let checks = stream::iter(files).map(|(path, stats)| {
        let shared = node.clone();
        for_question(node, Lane::InOrder, watch).run(move |cancelled| {
            let reader = read_from_disk(&shared, &path, stats.bytes, cancelled)?;
            lock(&shared.unreadable_inputs.0).remove(&xxh3_64(path.as_bytes()));
            if (reader.metadata.len(), reader.sink.finish().checksum())
                == (stats.bytes, stats.checksum)
            {
                return Ok(state_of(&reader.metadata).write_mark);
            }
            report_changed_input(&shared, &path, stats.checksum, &reader.metadata);
            Err(Fault::Changed)
        })
    });
    checks.buffered(node.budget.workspaces).collect().await
}

/// A file of another length than `bytes` is left unread.
fn read_from_disk(
    node: &Arc<Node>,
    path: &str,
    bytes: u64,
    cancelled: &AtomicBool,
) -> Result<DirectReader<Checksummer>, Fault> {
    let (threads, shared, path) =
        (node.input_threads.calls.at(path), node.clone(), path.to_owned());
    let open = move || {
        let (file, _) = shared.input.open(&path).map_err(|it| shared.mount.explain(it))?;
        DirectReader::of(file, Checksummer::new()).map_err(read_fault)
    };
    let mut reader = waits::call(&threads, open)??;
    while reader.metadata.len() == bytes && !reader.is_at_end {
        if cancelled.load(Ordering::Relaxed) {
            return Err(cancellation());
        }
        let read = move || reader.read().map(|bytes| (reader, bytes));
        let bytes;
        (reader, bytes) =
            node.disk.count_input(|| waits::call(&threads, read))?.map_err(read_fault)?;
        node.disk.note_bytes(bytes as usize);
    }
    Ok(reader)
}
