//! Decides which of a table's files an overwrite removes, and whether another writer has changed those
//! since the job began.

use std::collections::HashSet;
use std::pin::pin;

use futures::TryStreamExt;
use iceberg::spec::{
    DataContentType, DataFile, Datum, Literal, ManifestEntry, ManifestFile, ManifestStatus,
    Operation, PartitionField, PartitionSpec, PrimitiveLiteral, Schema, Snapshot, Struct,
    Transform,
};
use lazyjoin_model::Url;
use xxhash_rust::xxh3::xxh3_128;

use super::true_partition::{hides_nulls, true_partition};
use super::{REPLACES_TABLE, summary};
use crate::iceberg::deletes::sole_path;
use crate::iceberg::manifest::{self, ColumnTypes};
use crate::iceberg::metadata::Metadata;
use crate::iceberg::ranges::{Column, Range, is_stored};
use crate::output::Kept;
use crate::{Buckets, Result};

/// The rows that a commit takes out of its table.
pub(super) enum Replaced<'a> {
    Nothing,
    Everything,
    /// Every data file but these, and the delete files of those that go or get new ones.
    AllBut(&'a Kept),
    /// These data files, and the delete files that serve only them.
    Named(HashSet<&'a Url>),
    /// Those that the job has written rows to.
    Partitions {
        spec: &'a PartitionSpec,
        values: HashSet<Struct>,
        /// The same, with each double rounded to a float.
        rounded_values: HashSet<Struct>,
        sources: Vec<Column>,
    },
}

/// How a file relates to the replaced rows.
#[derive(PartialEq)]
pub(super) enum Overlap {
    None,
    Whole,
    /// It belongs to another spec, or may be listed in a partition that is not that of all its rows, and may
    /// have such rows among others.
    Possible,
}

impl<'a> Replaced<'a> {
    pub fn partitions_of(
        partitions: &HashSet<Struct>,
        spec: &'a PartitionSpec,
        schema: &Schema,
    ) -> Replaced<'a> {
        let source = |field: &PartitionField| {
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
        match partitions.len() {
            0 => Replaced::Nothing,
            _ if spec.is_unpartitioned() => Replaced::Everything,
            _ => {
                let values = partitions.iter().flat_map(|it| spellings(it, spec));
                let values = HashSet::from_iter(values);
                let rounded_values = values.iter().map(rounded).collect();
                Replaced::Partitions { spec, values, rounded_values, sources }
            }
        }
    }

    /// Returns false if the manifest's summary shows that none of its files overlaps.
    pub fn may_be_in(&self, manifest: &ManifestFile, metadata: &Metadata) -> bool {
        match (self, manifest::partition_ranges(manifest, metadata)) {
            (Replaced::Partitions { spec, values, .. }, Some(ranges))
                if spec.spec_id() == manifest.partition_spec_id =>
            {
                let may_have = |it: &Struct| {
                    it.iter().zip(&ranges).all(|(value, range)| {
                        (metadata.has_imports() && (value.is_none_or(is_nan) || range.may_be_null))
                            || Range::exactly(value).before_rounding().may_overlap(range)
                    })
                };
                values.iter().any(may_have)
            }
            _ => true,
        }
    }

    /// `spec` is the file's own.
    pub fn overlap(
        &self,
        entry: &ManifestEntry,
        spec: &PartitionSpec,
        metadata: &Metadata,
    ) -> Overlap {
        let file = entry.data_file();
        match self {
            Replaced::Nothing => Overlap::None,
            Replaced::Everything => Overlap::Whole,
            Replaced::AllBut(kept) => {
                let find = |path: &str| kept.get(&Url::in_metadata(path).ok()?);
                let stays = match file.content_type() {
                    DataContentType::Data => find(file.file_path()).is_some(),
                    _ => sole_path(file).and_then(|it| find(&it)) == Some(&None),
                };
                if stays { Overlap::None } else { Overlap::Whole }
            }
            Replaced::Named(named) => {
                let path = match file.content_type() {
                    DataContentType::Data => Some(file.file_path().into()),
                    _ => sole_path(file),
                };
                let url = path.and_then(|it| Url::in_metadata(&it).ok());
                if url.is_some_and(|it| named.contains(&it)) {
                    Overlap::Whole
                } else {
                    Overlap::None
                }
            }
            Replaced::Partitions { spec: ours, values, rounded_values, sources } => {
                if ours.spec_id() == spec.spec_id() {
                    if may_be_rounded(file, spec)
                        && rounded_values.contains(&rounded(file.partition()))
                    {
                        return Overlap::Possible;
                    }
                    let is_listed = values.contains(&written_partition(file, spec));
                    let is_nan_replaced =
                        || values.iter().flat_map(Struct::iter).flatten().any(is_nan);
                    let is_in_doubt = metadata.has_imports()
                        && file.content_type() == DataContentType::Data
                        && !metadata.is_written_by_its_commit(entry)
                        && (may_be_misfiled(file, spec)
                            || may_hide_nan(file, spec) && (is_listed || is_nan_replaced()));
                    match (is_listed, is_in_doubt) {
                        (true, false) => return Overlap::Whole,
                        (false, false) => return Overlap::None,
                        (true, true) => return Overlap::Possible,
                        (false, true) => {}
                    }
                }
                let stored =
                    Vec::from_iter(sources.iter().map(|it| it.range_in(entry, spec, metadata)));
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

    /// As [`Replaced::overlap`], but reads a data file of the same spec if its entry leaves a doubt.
    pub async fn settled_overlap(
        &self,
        buckets: &Buckets,
        entry: &ManifestEntry,
        spec: &PartitionSpec,
        metadata: &Metadata,
    ) -> Result<Overlap> {
        let (overlap, file) = (self.overlap(entry, spec, metadata), entry.data_file());
        match self {
            Replaced::Partitions { spec: ours, values, .. }
                if overlap == Overlap::Possible
                    && ours.spec_id() == spec.spec_id()
                    && file.content_type() == DataContentType::Data =>
            {
                Ok(match true_partition(buckets, file, spec).await? {
                    Some(partition) if values.contains(&partition) => Overlap::Whole,
                    Some(_) => Overlap::None,
                    None => Overlap::Possible,
                })
            }
            // A hidden null would go with a partition that is not its own, or stay while its own goes.
            Replaced::Partitions { spec: ours, values, .. }
                if ours.spec_id() == spec.spec_id()
                    && file.content_type() == DataContentType::Data
                    && metadata.may_be_imported(file.file_path())
                    && (overlap == Overlap::Whole
                        || values.iter().flat_map(Struct::iter).any(|it| it.is_none())) =>
            {
                let is_mixed = hides_nulls(buckets, file, spec, metadata.name_mapping()?).await?;
                Ok(if is_mixed { Overlap::Possible } else { overlap })
            }
            _ => Ok(overlap),
        }
    }

    /// Whether any snapshot after `base` has added or removed rows that this would remove. One that
    /// cannot be examined any more is taken to have done so. A compaction changes no rows, and of two
    /// joins that replace the whole table the later one simply wins, unless it `reads_table`.
    /// A rewrite relies on all rows, and a refresh that keeps files on all files.
    pub async fn is_changed_since(
        &self,
        base: Option<i64>,
        reads_table: bool,
        buckets: &Buckets,
        metadata: &Metadata,
    ) -> Result<bool> {
        let columns = match self {
            Replaced::Nothing => return Ok(false),
            Replaced::AllBut(_) => return Ok(metadata.table.current_snapshot_id() != base),
            Replaced::Everything | Replaced::Named(_) => ColumnTypes::new(),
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
            if matches!(self, Replaced::Named(_))
                || self.is_changed_by(snapshot, &columns, buckets, metadata).await?
            {
                return Ok(true);
            }
        }
        Ok(true)
    }

    /// Writers do not all mark a removed file as the specification asks. Some leave it the id of the
    /// snapshot that added it, and some just leave it out. So the snapshot is also compared with its parent.
    async fn is_changed_by(
        &self,
        snapshot: &Snapshot,
        columns: &ColumnTypes,
        buckets: &Buckets,
        metadata: &Metadata,
    ) -> Result<bool> {
        let parent = snapshot.parent_snapshot_id().and_then(|id| metadata.table.snapshot_by_id(id));
        let mut dropped = manifest::read_list(buckets, parent.map(|it| &**it)).await?;
        let mut written = manifest::read_list(buckets, Some(snapshot)).await?;
        let paths = |list: &[ManifestFile]| {
            HashSet::<String>::from_iter(list.iter().map(|it| it.manifest_path.clone()))
        };
        let (before, after) = (paths(&dropped), paths(&written));
        dropped.retain(|it| !after.contains(&it.manifest_path));
        written.retain(|it| match parent {
            Some(_) => !before.contains(&it.manifest_path),
            None => it.added_snapshot_id == snapshot.snapshot_id(),
        });
        let mut carried_over = HashSet::new();
        for (manifests, is_written) in [(written, true), (dropped, false)] {
            let mut manifests =
                pin!(manifest::read_in_parts(buckets, metadata, manifests, columns));
            while let Some((manifest, entries)) = manifests.try_next().await? {
                let spec = metadata.spec(manifest.partition_spec_id)?;
                for entry in entries {
                    let file = xxh3_128(entry.file_path().as_bytes());
                    if self.overlap(&entry, spec, metadata) == Overlap::None {
                        continue;
                    } else if is_written && entry.status == ManifestStatus::Existing {
                        carried_over.insert(file);
                    } else if is_written || (entry.is_alive() && !carried_over.contains(&file)) {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }
}

/// Whether the counts of a data file leave it open that `add_files` has [misstated](Column::stored_range_by)
/// its partition.
fn may_be_misfiled(file: &DataFile, spec: &PartitionSpec) -> bool {
    let may_differ = |(field, stated): (&PartitionField, Option<&Literal>)| {
        let nulls = file.null_value_counts().get(&field.source_id);
        field.transform != Transform::Void
            && is_stored(file, field.source_id)
            && match stated {
                // A footer may have bounds and no count of nulls.
                Some(_) if nulls.is_none() => file.value_counts().contains_key(&field.source_id),
                Some(_) => nulls != Some(&0),
                None => nulls != Some(&file.record_count()),
            }
    };
    spec.fields().iter().zip(file.partition().iter()).any(may_differ)
}

/// Whether a data file may have NaN although it is listed under a number. pyiceberg counts no NaN.
fn may_hide_nan(file: &DataFile, spec: &PartitionSpec) -> bool {
    let may_hide = |(field, stated): (&PartitionField, Option<&Literal>)| {
        let id = field.source_id;
        let is_float = matches!(
            stated,
            Some(Literal::Primitive(PrimitiveLiteral::Float(_) | PrimitiveLiteral::Double(_)))
        );
        is_float
            && !stated.is_some_and(is_nan)
            && is_stored(file, id)
            && file.nan_value_counts().get(&id) != Some(&0)
    };
    spec.fields().iter().zip(file.partition().iter()).any(may_hide)
}

fn is_nan(value: &Literal) -> bool {
    matches!(value, Literal::Primitive(it) if it.is_nan())
}

/// Whether a file is listed under a double that [may have been rounded](Range::before_rounding), and has no
/// bounds to tell. A delete file there may be for data files of several true values, whatever its bounds.
fn may_be_rounded(file: &DataFile, spec: &PartitionSpec) -> bool {
    let is_data = file.content_type() == DataContentType::Data;
    let may_be = |(field, stated): (&PartitionField, Option<&Literal>)| {
        matches!(stated, Some(Literal::Primitive(PrimitiveLiteral::Double(it))) if f64::from(it.0 as f32) == it.0)
            && !(is_data && file.lower_bounds().contains_key(&field.source_id))
    };
    file.record_count() > 0 && spec.fields().iter().zip(file.partition().iter()).any(may_be)
}

/// The values under which files of this partition may be listed. Truncating the least `int`s wraps around,
/// and their files keep that value when the column is widened to `long`. It is no multiple of the width, so
/// no other partition has it.
fn spellings(partition: &Struct, spec: &PartitionSpec) -> Vec<Struct> {
    let mut all = vec![partition.fields().to_vec()];
    for (at, (field, value)) in spec.fields().iter().zip(partition.iter()).enumerate() {
        if let Transform::Truncate(width) = field.transform
            && let Some(&Literal::Primitive(PrimitiveLiteral::Long(value))) = value
            && (i64::from(i32::MIN) - i64::from(width) + 1..i32::MIN.into()).contains(&value)
        {
            let mut wrapped = all.clone();
            wrapped.iter_mut().for_each(|it| it[at] = Some(Literal::long(value as i32)));
            all.extend(wrapped);
        }
    }
    all.into_iter().map(Struct::from_iter).collect()
}

fn rounded(partition: &Struct) -> Struct {
    let round = |value: Option<&Literal>| match value {
        Some(Literal::Primitive(PrimitiveLiteral::Double(it))) => Some(Literal::float(it.0 as f32)),
        _ => value.cloned(),
    };
    partition.iter().map(round).collect()
}

/// A file's partition, with each double that its manifest [may have rounded](Range::before_rounding)
/// taken from the file's statistics.
fn written_partition(file: &DataFile, spec: &PartitionSpec) -> Struct {
    let value = |(field, stated): (&PartitionField, Option<&Literal>)| {
        let bounds = [file.lower_bounds(), file.upper_bounds()];
        match (stated, bounds.map(|it| it.get(&field.source_id).map(Datum::literal))) {
            (
                Some(Literal::Primitive(PrimitiveLiteral::Double(stated))),
                [Some(PrimitiveLiteral::Double(least)), Some(PrimitiveLiteral::Double(greatest))],
            ) if least == greatest && f64::from(least.0 as f32) == stated.0 => {
                Some(Literal::double(least.0))
            }
            _ => stated.cloned(),
        }
    };
    spec.fields().iter().zip(file.partition().iter()).map(value).collect()
}
