//! The three ways to name an Iceberg table, and how its current metadata is found by each.

use std::path::{Path, PathBuf};

use http::StatusCode;
use lazyjoin_model::{Checksum, ICEBERG_PREFIX, Url};
use lazyjoin_protocol::Fault;
use xxhash_rust::xxh3::xxh3_64;

use super::config;
use super::metadata::{Members, Metadata, Purpose};
use super::rest::RestCatalog;
use super::restrictions::{self, PLANNING_MODE};
use super::{file_bytes_max, parse, unreadable};
use crate::output::place;
use crate::{Buckets, Result, blocking};

/// In a table's folder, this file has the number of a recent metadata file.
pub(super) const VERSION_HINT: &str = "metadata/version-hint.text";
const VERSION_HINT_BYTES_MAX: usize = 1024;
const METADATA_SUFFIXES: [&str; 2] = [".metadata.json", ".metadata.json.gz"];

pub(super) enum Table {
    /// `iceberg:CATALOG.NAMESPACE.TABLE`, where the namespace may have several levels.
    InCatalog { catalog: RestCatalog, namespace: Vec<String>, name: String },
    /// A table without a catalog, as Spark's `hadoop` catalog keeps one: its metadata files are
    /// `metadata/vN.metadata.json`, and whoever creates the next one has committed.
    InFolder(Url),
    /// One metadata file, which never changes.
    MetadataFile(Url),
}

/// If `path` is a metadata file or a folder with a version hint, with or without `@SNAPSHOT`, returns
/// the same with the path made absolute.
pub fn find_local_iceberg(path: &str) -> Option<PathBuf> {
    readings(path).find_map(|(table, snapshot)| {
        let is_table = is_metadata_file(table) || Path::new(table).join(VERSION_HINT).is_file();
        let (folder, name) = match Path::new(table) {
            // A link to a metadata file may lead to a name that is not recognised.
            file if file.is_file() => {
                (std::path::absolute(file).ok()?.parent()?.to_owned(), file.file_name())
            }
            folder => (folder.to_owned(), None),
        };
        let mut real = folder.canonicalize().ok().filter(|_| is_table)?;
        real.extend(name);
        real.as_mut_os_string().push(snapshot.map(|it| format!("@{it}")).unwrap_or_default());
        Some(real)
    })
}

/// Whether a reader would take `name` for `TABLE@SNAPSHOT`.
pub(crate) async fn names_a_snapshot(buckets: &Buckets, name: &Url) -> Result<bool> {
    Ok(Table::find(buckets, name).await?.is_some_and(|(_, snapshot)| snapshot.is_some()))
}

impl Table {
    /// Returns the table and what follows its `@`, or `None` if `name` is not an Iceberg table.
    pub async fn find<'a>(
        buckets: &Buckets,
        name: &'a Url,
    ) -> Result<Option<(Table, Option<&'a str>)>> {
        if let Some(name) = name.as_str().strip_prefix(ICEBERG_PREFIX) {
            let (name, snapshot) = name.split_once('@').map_or((name, None), |(a, b)| (a, Some(b)));
            return Ok(Some((Table::in_catalog(name).await?, snapshot)));
        }
        for (table, snapshot) in readings(name.as_str()) {
            let Ok(url) = Url::parse(table) else { continue };
            if is_metadata_file(table) {
                return Ok(Some((Table::MetadataFile(url), snapshot)));
            }
            match version_hint(buckets, &url).await {
                Ok(Some(_)) => return Ok(Some((Table::InFolder(url), snapshot))),
                // Listing it as a folder will meet the same refusal, or find that it is a table.
                Ok(None) | Err(Fault::StorageRefused(_) | Fault::Unreadable(_)) => {}
                Err(fault) => return Err(fault),
            }
        }
        Ok(None)
    }

    /// `name` is what follows `iceberg:`.
    pub async fn in_catalog(name: &str) -> Result<Table> {
        let parts = Vec::from_iter(name.split('.').map(String::from));
        match &parts[..] {
            [catalog, namespace @ .., name]
                if !namespace.is_empty() && !parts.contains(&String::new()) =>
            {
                let (catalog, namespace) = (RestCatalog::connect(catalog).await?, namespace.into());
                Ok(Table::InCatalog { catalog, namespace, name: name.clone() })
            }
            _ => Err(Fault::Unreadable("name the table as iceberg:CATALOG.NAMESPACE.TABLE".into())),
        }
    }

    /// The [`Origin::name`](lazyjoin_model::Origin::name) of one of its branches.
    pub async fn name(&self, branch: &str) -> Result<Checksum> {
        let name = match self {
            Table::InCatalog { catalog, namespace, name } => {
                // Hive and Glue ignore the case of a name.
                let table = format!("{}.{name}", namespace.join(".")).to_ascii_lowercase();
                format!("{}.{table}", config::normalised(catalog.name()))
            }
            Table::InFolder(url) | Table::MetadataFile(url) => {
                let url = url.clone();
                blocking(move || Ok(place(&url))).await?
            }
        };
        Ok(Checksum(xxh3_64(format!("{name}@{branch}").as_bytes())))
    }

    /// The table's current metadata for a commit, or `None` if there is no such table.
    pub async fn load(&self, buckets: &Buckets) -> Result<Option<Metadata>> {
        self.load_for(Purpose::Commit, buckets).await
    }

    pub async fn load_for(&self, purpose: Purpose, buckets: &Buckets) -> Result<Option<Metadata>> {
        match self {
            Table::MetadataFile(url) => load_file_for(purpose, buckets, url).await,
            Table::InFolder(folder) => match latest_file(buckets, folder).await? {
                Some((_, url)) => load_file_for(purpose, buckets, &url).await,
                None => Ok(None),
            },
            Table::InCatalog { catalog, namespace, name } => {
                load_from_catalog(purpose, catalog, namespace, name).await
            }
        }
    }
}

pub(super) async fn load_from_catalog(
    purpose: Purpose,
    catalog: &RestCatalog,
    namespace: &[String],
    name: &str,
) -> Result<Option<Metadata>> {
    let response = catalog.request(namespace, Some(name), None).await?;
    let mode = catalog.property(PLANNING_MODE).map(String::from);
    match response.status {
        StatusCode::OK => {}
        StatusCode::NOT_FOUND => return Ok(None),
        _ => return Err(catalog.refusal(&response)),
    }
    parse(move || {
        let loaded = Members::of(&response.body)?;
        if purpose == Purpose::Scan {
            restrictions::check(&loaded, mode.as_deref())?;
        }
        metadata_in(&loaded, purpose).map(Some)
    })
    .await
}

pub(super) async fn load_file(buckets: &Buckets, url: &Url) -> Result<Option<Metadata>> {
    load_file_for(Purpose::Commit, buckets, url).await
}

async fn load_file_for(purpose: Purpose, buckets: &Buckets, url: &Url) -> Result<Option<Metadata>> {
    let Some(bytes) = buckets.of(url)?.get(url, file_bytes_max()).await? else { return Ok(None) };
    let location = url.to_string();
    parse(move || Metadata::of_file(&bytes, location, purpose)).await.map(Some)
}

/// Parses a catalog's `LoadTableResult` for a commit.
pub(super) fn parse_loaded(body: &[u8]) -> Result<Metadata> {
    metadata_in(&Members::of(body)?, Purpose::Commit)
}

fn metadata_in(loaded: &Members<'_>, purpose: Purpose) -> Result<Metadata> {
    let location = loaded.get("metadata-location").unwrap_or_default();
    let mut metadata = Metadata::of_json(loaded.text("metadata").as_bytes(), location, purpose)?;
    let config: serde_json::Value = loaded.get("config")?;
    metadata.endpoint = config["s3.endpoint"].as_str().map(String::from);
    Ok(metadata)
}

/// The number and URL of the newest metadata file of a table in a folder. The hint is written after
/// the commit, so it may be behind, and may be missing just after the first one.
pub(super) async fn latest_file(buckets: &Buckets, folder: &Url) -> Result<Option<(u64, Url)>> {
    let (bucket, hint) = (buckets.of(folder)?, version_hint(buckets, folder).await?);
    let mut latest = None;
    'versions: for version in hint.unwrap_or(1).. {
        for suffix in [".gz.metadata.json"].iter().chain(&METADATA_SUFFIXES).rev() {
            let url = folder.join(&format!("metadata/v{version}{suffix}"));
            if bucket.exists(&url).await? {
                latest = Some((version, url));
                continue 'versions;
            }
        }
        break;
    }
    match (hint, &latest) {
        (Some(hint), None) => Err(unreadable(format!("its version {hint} is not there"))),
        _ => Ok(latest),
    }
}

/// The number in the name of a metadata file of a table in a folder.
pub(super) fn file_number(location: &str) -> Option<u64> {
    location.rsplit_once("/v")?.1.split('.').next()?.parse().ok()
}

pub(super) async fn version_hint(buckets: &Buckets, folder: &Url) -> Result<Option<u64>> {
    let found = buckets.of(folder)?.get(&folder.join(VERSION_HINT), VERSION_HINT_BYTES_MAX).await?;
    let number = |bytes: bytes::Bytes| {
        let number = String::from_utf8_lossy(&bytes).trim().parse::<u32>().map(u64::from);
        number.map_err(|_| unreadable(format!("`{VERSION_HINT}` is not a number")))
    };
    found.map(number).transpose()
}

pub(super) fn is_metadata_file(path: &str) -> bool {
    METADATA_SUFFIXES.iter().any(|suffix| path.ends_with(suffix))
}

/// A path may have an `@` of its own, so it is tried whole first, and then as `TABLE@SNAPSHOT`.
fn readings(name: &str) -> impl Iterator<Item = (&str, Option<&str>)> {
    let split = name.rsplit_once('@').filter(|(_, snapshot)| !snapshot.is_empty());
    [(name, None)].into_iter().chain(split.map(|(table, snapshot)| (table, Some(snapshot))))
}
