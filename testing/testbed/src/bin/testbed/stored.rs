//! The files that workers have stored, as seen from outside.

use std::fs::{self, Metadata};
use std::path::PathBuf;

use lazyjoin_testbed::Cluster;

/// Every file under the workers' stores. One that is deleted meanwhile may be left out.
pub fn stored_files(cluster: &Cluster) -> Vec<(PathBuf, Metadata)> {
    let stores = cluster.workers().map(|worker| cluster.data_dir(worker).join("store"));
    let (mut folders, mut files) = (Vec::from_iter(stores), Vec::new());
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            match entry.metadata() {
                Ok(found) if found.is_dir() => folders.push(entry.path()),
                found => files.extend(found.map(|found| (entry.path(), found))),
            }
        }
    }
    files
}
