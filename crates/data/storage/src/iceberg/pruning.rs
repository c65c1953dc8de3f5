//! Decides from a join's predicate which manifests and data files need not be opened.

use std::collections::{BTreeSet, HashMap, HashSet};

use iceberg::spec::{
    Datum, ManifestEntry, ManifestFile, PartitionSpec, PrimitiveLiteral, PrimitiveType, Schema,
    Transform, Type,
};
use iceberg::transform::create_transform_function;
use lazyjoin_predicate::{Bounds, Predicate};
use lazyjoin_rows::{FileFilter, FilterColumn};

use super::manifest::partition_ranges;
use super::metadata::Metadata;
use super::ranges::{Column, Range};
use super::values;

/// The filter's values are hashed for each way of bucketing a column. Further ways prune nothing.
const BUCKETINGS_MAX: usize = 64;

pub(super) struct Pruning {
    predicate: Predicate,
    /// One for each of the predicate's operands, unless that is not of a primitive type.
    columns: Vec<Option<(Column, FilterColumn)>>,
    /// For a source column and a bucket transform, the only buckets in which a row can pass.
    buckets: HashMap<(i32, Transform), BTreeSet<i32>>,
}

impl Pruning {
    pub fn new(filter: FileFilter, schema: &Schema, metadata: &Metadata) -> Pruning {
        let FileFilter { predicate, columns } = filter;
        let columns =
            Vec::from_iter(columns.into_iter().map(|it| Some((find(schema, &it.path)?, it))));
        let (mut buckets, mut tried) = (HashMap::new(), HashSet::new());
        for field in metadata.table.partition_specs_iter().flat_map(|spec| spec.fields()) {
            let find = || {
                let is_source = |it: &Option<(Column, _)>| {
                    it.as_ref().is_some_and(|(it, _)| it.id == field.source_id)
                };
                let operand = columns.iter().position(is_source)?;
                let (column, bound) = columns[operand].as_ref()?;
                // Libraries disagree on how to round nanoseconds before 1970 for their hash.
                if matches!(column.kind, PrimitiveType::TimestampNs | PrimitiveType::TimestamptzNs)
                {
                    return None;
                }
                let transform = create_transform_function(&field.transform).ok()?;
                let bucket = |value: Datum| match transform.transform_literal(&value).ok()??.into()
                {
                    PrimitiveLiteral::Int(bucket) => Some(bucket),
                    _ => None,
                };
                let arrays = predicate.required_values(operand)?;
                let rows =
                    arrays.iter().flat_map(|array| (0..array.len()).map(move |row| (array, row)));
                rows.map(|(array, row)| {
                    let array = Some(array).filter(|it| *it.data_type() == bound.data_type)?;
                    bucket(values::datum(array, row, &column.kind)?)
                })
                .collect::<Option<BTreeSet<_>>>()
            };
            if matches!(field.transform, Transform::Bucket(1..))
                && tried.len() < BUCKETINGS_MAX
                && tried.insert((field.source_id, field.transform))
            {
                buckets.extend(find().map(|it| ((field.source_id, field.transform), it)));
            }
        }
        Pruning { predicate, columns, buckets }
    }

    /// The columns whose statistics it uses.
    pub fn columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().flatten().map(|(column, _)| column)
    }

    /// This serves for manifests of delete files too, which apply only within their own partitions.
    pub fn keeps_manifest(&self, manifest: &ManifestFile, metadata: &Metadata) -> bool {
        let spec = metadata.spec(manifest.partition_spec_id).ok();
        let Some((spec, partition)) = spec.zip(partition_ranges(manifest, metadata)) else {
            return true;
        };
        self.keeps_buckets(spec, partition.iter().cloned())
            && self.may_hold(|column| column.stored_range_by(spec, partition.iter().cloned()))
    }

    pub fn keeps_file(
        &self,
        entry: &ManifestEntry,
        spec: &PartitionSpec,
        metadata: &Metadata,
    ) -> bool {
        self.keeps_buckets(spec, entry.data_file().partition().iter().map(Range::exactly))
            && self.may_hold(|column| column.range_in(entry, spec, metadata))
    }

    fn keeps_buckets(&self, spec: &PartitionSpec, partition: impl Iterator<Item = Range>) -> bool {
        spec.fields().iter().zip(partition).all(|(field, range)| {
            match (
                self.buckets.get(&(field.source_id, field.transform)),
                range.least,
                range.greatest,
            ) {
                // An imported file may be listed in the null bucket, whatever its values are.
                _ if range.may_be_null => true,
                (
                    Some(wanted),
                    Some(PrimitiveLiteral::Int(least)),
                    Some(PrimitiveLiteral::Int(greatest)),
                ) => wanted.range(least..).next().is_some_and(|&bucket| bucket <= greatest),
                _ => true,
            }
        })
    }

    fn may_hold(&self, range_of: impl Fn(&Column) -> Range) -> bool {
        let bounds = self.columns.iter().map(|column| {
            let Some((column, operand)) = column else { return Bounds::UNKNOWN };
            let Range { least, greatest, may_be_null, may_be_present } = range_of(column);
            let array = |bound: Option<PrimitiveLiteral>| {
                values::array(&bound?, &column.kind)
                    .filter(|it| *it.data_type() == operand.data_type)
            };
            Bounds { least: array(least), greatest: array(greatest), may_be_null, may_be_present }
        });
        self.predicate.may_hold(&Vec::from_iter(bounds))
    }
}

fn find(schema: &Schema, path: &[String]) -> Option<Column> {
    let mut field = schema.as_struct().field_by_name(&path[0])?;
    for name in &path[1..] {
        let Type::Struct(members) = &*field.field_type else { return None };
        field = members.field_by_name(name)?;
    }
    let kind = field.field_type.as_primitive_type()?.clone();
    Some(Column { id: field.id, kind, is_nested: path.len() > 1 })
}
