//! Reads the [`Markers`] of the folders of a plain input in a store. That takes one more listing of a folder,
//! so it is done only where a name calls for it.

use std::collections::{HashMap, HashSet};
use std::pin::pin;

use futures::TryStreamExt;
use lazyjoin_model::{Failure, Marks, Url};
use lazyjoin_rows::{Markers, list_bytes_max};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Bucket, Result};

/// A listing seldom returns to a folder, so few need be remembered.
const FOLDERS_MAX: usize = 256;

pub(crate) struct MarkedFolders {
    marks: Marks,
    /// Hashes of the folders in which a marker has been seen.
    noted: HashSet<u64>,
    read: HashMap<String, Markers>,
}

impl MarkedFolders {
    pub fn new(marks: Marks) -> MarkedFolders {
        MarkedFolders { marks, noted: HashSet::new(), read: HashMap::new() }
    }

    /// Takes everything that the listing meets, hidden or not.
    pub fn note(&mut self, url: &Url) {
        let mut rest = url.as_str();
        while let Some((folder, name)) = rest.rsplit_once('/') {
            self.noted.extend(Markers::is_marker(name).then(|| xxh3_64(folder.as_bytes())));
            rest = folder;
        }
    }

    /// Whether the markers beside a file let it belong to the input.
    pub async fn admit(&mut self, bucket: &Bucket, file: &Url) -> Result<bool> {
        let (folder, name) = file.as_str().rsplit_once('/').expect("a URL has a scheme");
        if !Markers::are_expected_by(name) && !self.noted.contains(&xxh3_64(folder.as_bytes())) {
            return Ok(true);
        }
        if !self.read.contains_key(folder) {
            if self.read.len() >= FOLDERS_MAX {
                self.read.clear();
            }
            let parent = file.parent().expect("a file is in a folder");
            self.read.insert(folder.into(), markers_in(bucket, &parent).await?);
        }
        let markers = &self.read[folder];
        markers
            .check(name, self.marks)
            .map_err(|mark| Failure::Marked { file: file.to_string(), mark })?;
        Ok(!markers.excludes(name))
    }
}

async fn markers_in(bucket: &Bucket, folder: &Url) -> Result<Markers> {
    let (mut markers, mut pages) = (Markers::default(), pin!(bucket.level(folder)?));
    while let Some(page) = pages.try_next().await? {
        let objects = page.objects.iter().map(|it| &it.location);
        for name in objects.chain(&page.common_prefixes).flat_map(|it| it.filename()) {
            if markers.add_name(name) {
                let contents = bucket.get(&folder.join(name), list_bytes_max()).await?;
                markers.add_commit(name, &contents.unwrap_or_default());
            }
        }
    }
    Ok(markers)
}
