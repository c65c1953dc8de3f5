//! Whether this worker's disk is *blank*: it was empty, and has not been in a whole cluster since,
//! which is one that has its catalog and a manifest of every table. It may stand in for a disk that is
//! only unmounted, so what it lacks proves nothing to a recovery.
//!
//! A catalog that awaits recovery soon leaves its own files on the disk. So the worker first leaves an
//! empty file there, which a second `recover` still finds. Calls block unless they say otherwise.

use std::fs::{self, File};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use lazyjoin_model::Tenure;

use crate::disk::unless_absent;
use crate::node::Node;
use crate::pool::lock;

const FILE_NAME: &str = "blank.lazyjoin";

#[derive(Default)]
pub struct Blankness {
    /// Only a stable worker is expected to come back with its disk.
    pub tenure: Tenure,
    /// As the present leader last said.
    is_cluster_whole: AtomicBool,
    /// Held throughout a review, so that an earlier one never undoes a later one.
    reviewing: Mutex<()>,
}

/// Does not block.
pub fn follow(node: &Arc<Node>, is_whole: bool) {
    let was_whole = node.blankness.is_cluster_whole.swap(is_whole, Ordering::Relaxed);
    if is_whole && !was_whole {
        let (node, shared) = (node.clone(), node.clone());
        tokio::spawn(async move { node.disk.file_ops.run(move || review(&shared)).await });
    }
}

pub fn is_blank(node: &Node) -> io::Result<bool> {
    if node.blankness.tenure != Tenure::Stable {
        return Ok(false);
    }
    Ok(fs::exists(node.disk.data.join(FILE_NAME))?
        || (!node.witness.is_on_disk()? && node.store.manifests.list()?.is_empty()))
}

/// Call it just before a position is stored, which also syncs what this has done.
pub fn review(node: &Node) {
    let _reviewing = lock(&node.blankness.reviewing);
    if let Err(error) = mark(node) {
        tracing::debug!(%error, "cannot note whether the disk is blank");
    }
}

fn mark(node: &Node) -> io::Result<()> {
    let path = node.disk.data.join(FILE_NAME);
    if node.blankness.is_cluster_whole.load(Ordering::Relaxed) {
        if node.disk.watch(|| fs::exists(&path))? {
            node.disk.watch(|| unless_absent(fs::remove_file(&path)))?;
        }
    } else if is_blank(node)? {
        node.disk
            .watch(|| node.disk.make_folder(&node.disk.data).and_then(|()| File::create(&path)))?;
    }
    Ok(())
}

pub fn accept(node: &Node) -> io::Result<()> {
    node.disk.watch(|| unless_absent(fs::remove_file(node.disk.data.join(FILE_NAME))))?;
    node.disk.sync(&node.disk.data)
}
