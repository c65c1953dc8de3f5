//! Removes files, and tries again later if the disk would not let it.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use crate::disk::Disk;
use crate::pool::lock;

/// Any more stay until the worker restarts.
const PATHS_MAX: usize = 4096;
const RETRY_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Litter(Arc<Mutex<Vec<PathBuf>>>);

impl Litter {
    /// For a file or a folder whose name will never be wanted again. It blocks.
    pub fn remove(&self, path: PathBuf) {
        let removed =
            if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
        if removed.is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            let mut left = lock(&self.0);
            if left.len() < PATHS_MAX && !left.contains(&path) {
                left.push(path);
            }
        }
    }
}

pub async fn sweep(disk: &Disk) -> ! {
    loop {
        tokio::time::sleep(RETRY_PAUSE).await;
        let left = std::mem::take(&mut *lock(&disk.litter.0));
        if !left.is_empty() {
            let litter = disk.litter.clone();
            disk.chores.run(move || left.into_iter().for_each(|path| litter.remove(path))).await;
        }
    }
}
