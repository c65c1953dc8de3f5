//! Decides which of a table's files an overwrite removes, and whether another writer has changed those
//! since the job began.

use std::collections::HashSet;
use std::pin::pin;

use futures::TryStreamExt;
use iceberg::spec::{
    DataFile, ManifestFile, ManifestStatus, Operation, PartitionSpec, Schema, Struct, Transform,
};

use super::{REPLACES_TABLE, summary};
use crate::iceberg::manifest::{self, ColumnTypes};
use crate::iceberg::metadata::Metadata;
use crate::iceberg::ranges::{Column, Range};
use crate::{Buckets, Result};

/// The rows that a commit takes out of its table.
pub(super) enum Replaced<'a> {
    Nothing,
    Everything,
    /// Those that the job has written rows to.
    Partitions {
        spec: &'a PartitionSpec,
        values: HashSet<Struct>,
        sources: Vec<Column>,
    },
}

/// How a file relates to the replaced rows.
#[derive(PartialEq)]
pub(super) enum Overlap {
    None,
    Whole,
    /// It belongs to another spec, and may have such rows among others.
    Possible,
}

impl<'a> Replaced<'a> {
    pub fn partitions_of(
        files: &[DataFile],
        spec: &'a PartitionSpec,
        schema: &Schema,
    ) -> Replaced<'a> {
        let source = |field: &iceberg::spec::PartitionField| {
            let kind = schema.field_by_id(field.source_id)?.field_type.as_primitive_type()?.clone();
            Some(Column {
                id: field.source_id,
                kind,
                is_nested: schema.as_struct().field_by_id(field.source_id).is_none(),
            })
        };
        let sources = spec
            .fields()
            .iter()
            .filter(|it| it.transform != Transform::Void)
            .filter_map(source)
            .collect();
        match files {
            [] => Replaced::Nothing,
            _ if spec.is_unpartitioned() => Replaced::Everything,
            _ => Replaced::Partitions {
                spec,
                values: files.iter().map(|it| it.partition().clone()).collect(),
                sources,
            },
        }
    }

    /// Returns false if the manifest's summary shows that none of its files overlaps.
    pub fn may_be_in(&self, manifest: &ManifestFile, metadata: &Metadata) -> bool {
        match (self, manifest::partition_ranges(manifest, metadata)) {
            (Replaced::Partitions { spec, values, .. }, Some(ranges))
                if spec.spec_id() == manifest.partition_spec_id =>
            {
                let may_have = |it: &Struct| {
                    it.iter()
                        .zip(&ranges)
                        .all(|(value, range)| Range::exactly(value).may_overlap(range))
                };
                values.iter().any(may_have)
            }
            _ => true,
        }
    }

    /// `spec` is the file's own.
    pub fn overlap(&self, file: &DataFile, spec: &PartitionSpec) -> Overlap {
        match self {
            Replaced::Nothing => Overlap::None,
            Replaced::Everything => Overlap::Whole,
            Replaced::Partitions { spec: ours, values, .. } if ours.spec_id() == spec.spec_id() => {
                if values.contains(file.partition()) {
                    Overlap::Whole
                } else {
                    Overlap::None
                }
            }
            Replaced::Partitions { spec: ours, values, sources } => {
                let stored = Vec::from_iter(sources.iter().map(|it| it.range_in(file, spec)));
                let may_have = |partition: &Struct| {
                    sources.iter().zip(&stored).all(|(column, stored)| {
                        column
                            .range_by(ours, partition.iter().map(Range::exactly))
                            .may_overlap(stored)
                    })
                };
                if values.iter().any(may_have) { Overlap::Possible } else { Overlap::None }
            }
        }
    }

    /// Whether any snapshot after `base` has added or removed rows that this would remove. One that
    /// cannot be examined any more is taken to have done so. A compaction changes no rows, and of two
    /// joins that replace the whole table the later one simply wins, unless it `reads_table`.
    pub async fn is_changed_since(
        &self,
        base: Option<i64>,
        reads_table: bool,
        buckets: &Buckets,
        metadata: &Metadata,
    ) -> Result<bool> {
        let columns = match self {
            Replaced::Nothing => return Ok(false),
            Replaced::Everything => ColumnTypes::new(),
            Replaced::Partitions { sources, .. } => {
                sources.iter().map(|it| (it.id, it.kind.clone())).collect()
            }
        };
        let mut next = metadata.table.current_snapshot_id();
        // The count ends the walk even if the parents form a cycle.
        for _ in 0..=metadata.table.snapshots().len() {
            if next == base {
                return Ok(false);
            }
            let Some(snapshot) = next.and_then(|id| metadata.table.snapshot_by_id(id)) else {
                break;
            };
            next = snapshot.parent_snapshot_id();
            let is_superseded = !reads_table
                && matches!(self, Replaced::Everything)
                && summary(snapshot, REPLACES_TABLE).is_some();
            if snapshot.summary().operation == Operation::Replace || is_superseded {
                continue;
            }
            let id = snapshot.snapshot_id();
            let mut manifests = manifest::read_list(buckets, Some(snapshot)).await?;
            manifests.retain(|it| it.added_snapshot_id == id);
            let mut manifests =
                pin!(manifest::read_in_parts(buckets, metadata, manifests, &columns));
            while let Some((manifest, entries)) = manifests.try_next().await? {
                let spec = metadata.spec(manifest.partition_spec_id)?;
                let mut changes = entries.iter().filter(|it| {
                    it.status != ManifestStatus::Existing && it.snapshot_id == Some(id)
                });
                if changes.any(|it| self.overlap(it.data_file(), spec) != Overlap::None) {
                    return Ok(true);
                }
            }
        }
        Ok(true)
    }
}
