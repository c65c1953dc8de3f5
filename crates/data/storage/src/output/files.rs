//! The adapter for a caller that commits the files itself, as Spark does through its own table
//! formats. The caller states the layout, and the job's only publication is a list of its files.
//! docs/reference/files-out.md describes both as JSON.

use std::collections::HashMap;

use futures::TryStreamExt;
use lazyjoin_model::{FILE_LIST_NAME, Layout, Output, PartitionField, Scalar};
use lazyjoin_protocol::objects::TableWrite;
use lazyjoin_rows::{ResolvedLayout, plain_layout, scalar_text};
use object_store::{Error, ObjectStoreExt};
use serde::{Deserialize, Serialize};

use super::data_files::digest_with;
use super::{Edit, JobFolder, unfit};
use crate::bucket::path;
use crate::fault::fault;
use crate::{Result, blocking, delta};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StatedLayout {
    /// A `StructType` in Spark's JSON.
    schema: serde_json::Value,
    #[serde(default)]
    partition_by: Vec<StatedField>,
    #[serde(default)]
    stores_partition_columns: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StatedField {
    name: String,
    source: Vec<String>,
    transform: String,
}

/// One line of the list.
#[derive(Serialize, Deserialize)]
pub struct ListedFile {
    pub path: String,
    pub rows: u64,
    pub bytes: u64,
    /// In hexadecimal, since many readers of JSON round large numbers.
    pub checksum: String,
    partition: Vec<Option<String>>,
    /// As an `add` action of Delta has them.
    stats: String,
    columns: Vec<ListedColumn>,
}

#[derive(Serialize, Deserialize)]
struct ListedColumn {
    path: Vec<String>,
    field_id: Option<i32>,
    bytes: u64,
    values: u64,
    nulls: u64,
    nans: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    min: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max: Option<String>,
}

/// Parses the JSON of `--layout`.
pub fn parse_layout(json: &str) -> std::result::Result<Layout, String> {
    let StatedLayout { schema, partition_by, stores_partition_columns } =
        serde_json::from_str(json).map_err(|error| error.to_string())?;
    let field = |StatedField { name, source, transform }| match transform.parse() {
        Ok(transform) => Ok(PartitionField { name, source, transform }),
        Err(_) => Err(format!("`{transform}` is not one of Iceberg's transforms")),
    };
    let schema = delta::declare_target(&schema.to_string(), true).map_err(|it| it.to_string())?;
    let partition_by =
        partition_by.into_iter().map(field).collect::<std::result::Result<_, _>>()?;
    Ok(Layout {
        schema,
        partition_by,
        stores_partition_columns,
        spreads_files: false,
        rules: Box::default(),
    })
}

pub(super) fn prepare(write: &TableWrite, stated: Option<&Layout>) -> Result<Output> {
    let layout = match stated {
        Some(layout) => layout.clone(),
        None => plain_layout(&write.result, &write.partition_by).map_err(unfit)?,
    };
    Ok(Output::new(write.table.clone(), layout, Vec::new(), Vec::new()))
}

pub(super) async fn publish(
    folder: &JobFolder,
    output: &Output,
    edit: impl Future<Output = Result<Edit>>,
) -> Result<()> {
    let (store, list) = (&folder.bucket.store, path(&folder.url.join(FILE_LIST_NAME))?);
    match store.head(&list).await {
        Err(Error::NotFound { .. }) => {}
        Err(error) => return Err(fault(error)),
        Ok(_) => return folder.bucket.sync_folder(&folder.url).await,
    }
    let leaves = ResolvedLayout::new(&output.layout).map_err(unfit)?.leaves();
    let (mut files, mut text) = (edit.await?.added.stream(), folder.bucket.spool());
    while let Some(file) = files.try_next().await? {
        let text_of = |value: &Option<Scalar>| value.as_ref().and_then(scalar_text);
        let column = |(leaf, stats): (&lazyjoin_rows::StoredLeaf, &lazyjoin_model::ColumnStats)| {
            let bounds =
                stats.bounds.as_ref().and_then(|it| scalar_text(&it.0).zip(scalar_text(&it.1)));
            let ((min, max), path, field_id) = (bounds.unzip(), leaf.path.clone(), leaf.field_id);
            let lazyjoin_model::ColumnStats { bytes, values, nulls, nans, .. } = *stats;
            ListedColumn { path, field_id, bytes, values, nulls, nans, min, max }
        };
        let line = ListedFile {
            partition: file.partition.iter().map(text_of).collect(),
            stats: delta::statistics_json(&file, &leaves, delta::INDEXED_COLUMNS, &[]),
            columns: leaves
                .iter()
                .zip(&file.columns)
                .filter(|(_, it)| it.covers(file.rows))
                .map(column)
                .collect(),
            path: file.path,
            rows: file.rows,
            bytes: file.bytes,
            checksum: format!("{:016x}", file.checksum.0),
        };
        let line = serde_json::to_string(&line).expect("it is plain data") + "\n";
        text.push_async(line.into()).await?;
    }
    let text = blocking(move || text.into_body()).await?;
    // Every worker that gets here writes the same bytes.
    store.put(&list, text.into_iter().collect()).await.map(drop).map_err(fault)
}

/// Whether the job has published a list, and that is not of the files with this digest.
pub(super) async fn has_other_file_list(folder: &JobFolder, digest: u64) -> Result<bool> {
    let mut listed = 0;
    let add = |line: Line| {
        listed = digest_with(listed, &line.path);
        true
    };
    Ok(all_listed(folder, add).await?.is_some_and(|is_whole| !is_whole || listed != digest))
}

/// Whether the store has the job's list, and each of its files at the listed size.
pub(super) async fn has_listed_files(folder: &JobFolder) -> Result<bool> {
    let stored = folder.list(false, false).await?.into_iter().map(|it| it.meta);
    let sizes: HashMap<_, _> = stored.map(|it| (it.location, it.size)).collect();
    let is_stored = |file: Line| {
        path(&folder.data_url(&file.path)).is_ok_and(|it| sizes.get(&it) == Some(&file.bytes))
    };
    Ok(all_listed(folder, is_stored).await? == Some(true))
}

/// The part of a [`ListedFile`] that identifies it.
#[derive(Deserialize)]
struct Line {
    path: String,
    #[serde(default)]
    bytes: u64,
}

/// Whether every line of the job's list `fits`, if it has published one. It is read a line at a time.
async fn all_listed(
    folder: &JobFolder,
    mut fits: impl FnMut(Line) -> bool,
) -> Result<Option<bool>> {
    let mut pieces = match folder.bucket.store.get(&path(&folder.url.join(FILE_LIST_NAME))?).await {
        Err(Error::NotFound { .. }) => return Ok(None),
        outcome => outcome.map_err(fault)?.into_stream(),
    };
    let mut line = Vec::new();
    while let Some(piece) = pieces.try_next().await.map_err(fault)? {
        for part in piece.split_inclusive(|&byte| byte == b'\n') {
            line.extend(part);
            if line.ends_with(b"\n")
                && !serde_json::from_slice(&std::mem::take(&mut line)).is_ok_and(&mut fits)
            {
                return Ok(Some(false));
            }
        }
    }
    Ok(Some(line.is_empty()))
}
