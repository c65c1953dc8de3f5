//! What Spark, pandas and GeoParquet say of a column in a footer's key-value metadata.
//!
//! Each of them keeps one JSON document for the whole file, without which its reader sees an
//! interval as an integer or a geometry as bytes. A join mixes and renames the columns of many
//! files, so the documents are taken apart by column here, and put together again for the result.
//! Whatever else a footer holds describes the file's rows or its writer, and is not carried over.

mod geo;
mod pandas;
pub(super) mod spark;

use std::collections::BTreeSet;

use parquet::file::metadata::KeyValue;
use parquet::schema::types::Type;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::categories::Categories;
use super::units::Remembered;
use super::{Evolution, Field, StoredAs};
pub use spark::{VERSION_KEY as SPARK_VERSION_KEY, footer_entries as spark_footer_entries};

/// All that is known of a column besides its Parquet node and its Arrow hint.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metadata {
    pub spark: Option<spark::Column>,
    pub pandas: Option<pandas::Column>,
    pub geo: Option<geo::Column>,
    pub categories: Categories,
    #[serde(default, skip_serializing_if = "Remembered::is_empty")]
    pub units: Remembered,
    /// These six describe a table's files, and are not passed on to a result.
    #[serde(default)]
    pub evolution: Evolution,
    #[serde(default)]
    pub stored_as: Option<StoredAs>,
    /// On a table's first column: the names of the indexes that some file has only as a range in
    /// pandas' document. pandas stores the same index as a column unless its values are evenly spaced.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub range_indexes: BTreeSet<String>,
    /// There too: what files [state](super::folder_types) about the columns of their folders.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub folder_types: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_numbered_folders: bool,
    /// Its place in `--partition-by`, which a table on the cluster must know even while it has no files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partition_place: Option<usize>,
}

impl Metadata {
    /// The column's type for people to read, if only these documents tell it.
    pub fn type_text(&self) -> Option<String> {
        let spark = self.spark.as_ref().and_then(spark::Column::type_text);
        spark.or_else(|| Some(self.geo.as_ref()?.type_text()))
    }

    /// Whether the same values of `node` are read alike under both, whatever their comments.
    pub fn is_read_like(&self, other: &Metadata, node: &Type) -> bool {
        let [ours, theirs] =
            [self, other].map(|it| it.spark.clone().unwrap_or_else(|| spark::Column::infer(node)));
        ours.char_marker() == theirs.char_marker()
            && ours.exists_default() == theirs.exists_default()
            && ours.unify(theirs).is_some()
            && self.geo == other.geo
    }

    /// False if both are geometries, and the same bytes mean different places in them.
    pub fn places_agree(&self, other: &Metadata) -> bool {
        self.geo.as_ref().zip(other.geo.as_ref()).is_none_or(|(a, b)| a.unify(b).is_some())
    }
}

/// The parsed JSON documents of one footer. One that is not valid counts as absent, as it does for
/// Spark.
pub struct Documents {
    spark: spark::Document,
    pandas: pandas::Document,
    geo: geo::Document,
}

impl Documents {
    /// `find` looks a key up in the footer's key-value metadata.
    pub fn parse<'a>(find: impl Fn(&str) -> Option<&'a str>) -> Documents {
        fn parse<T: DeserializeOwned + Default>(json: Option<&str>) -> T {
            json.and_then(|json| serde_json::from_str(json).ok()).unwrap_or_default()
        }
        Documents {
            spark: spark::Document::new(parse(find(spark::SCHEMA_KEY))),
            pandas: pandas::Document::new(parse(find(pandas::KEY))),
            geo: parse(find(geo::KEY)),
        }
    }

    pub fn range_index(&self) -> Option<&str> {
        self.pandas.range_index.as_deref()
    }

    pub fn metadata_of(&self, node: &Type) -> Metadata {
        Metadata {
            spark: self.spark.column(node),
            pandas: self.pandas.column(node.name()),
            geo: self.geo.column(node.name()),
            ..Metadata::default()
        }
    }
}

/// The metadata of a column that has the values of both, which are stored as `node`. `None` if the
/// same stored value would mean different things in the two.
pub fn unify(ours: &Field, theirs: &Field, node: &Type) -> Option<Metadata> {
    let categories = Categories::unify(ours, theirs);
    let (ours, theirs) = (&ours.metadata, &theirs.metadata);
    let spark = match (&ours.spark, &theirs.spark) {
        (None, None) => None,
        (ours, theirs) => {
            let stated = |it: &Option<_>| it.clone().unwrap_or_else(|| spark::Column::infer(node));
            Some(stated(ours).unify(stated(theirs))?)
        }
    };
    let geo = match (&ours.geo, &theirs.geo) {
        (None, None) => None,
        (ours, theirs) => Some(ours.as_ref()?.unify(theirs.as_ref()?)?),
    };
    let pandas = [&ours.pandas, &theirs.pandas].into_iter().flatten().cloned();
    let (pandas, evolution) =
        (pandas.reduce(pandas::Column::unify), ours.evolution.max(theirs.evolution));
    let units = ours.units.unify(&theirs.units);
    Some(Metadata { spark, pandas, geo, categories, units, evolution, ..Metadata::default() })
}

/// The keys and JSON documents of pandas and GeoParquet, which Arrow's readers look for in a footer
/// or in a stream.
pub fn arrow_footer_entries(fields: &[Field]) -> Vec<(String, String)> {
    let documents = [(pandas::KEY, pandas::document(fields)), (geo::KEY, geo::document(fields))];
    let present = |(key, json): (&str, Option<String>)| Some((key.to_owned(), json?));
    documents.into_iter().filter_map(present).collect()
}

pub fn find_value<'a>(pairs: &'a [KeyValue], key: &str) -> Option<&'a str> {
    pairs.iter().find(|pair| pair.key == key)?.value.as_deref()
}

impl Field {
    /// The column as an outer join emits it: nullable, and with a pandas dtype that can hold nulls.
    pub fn null_padded(mut self) -> Field {
        self.metadata.pandas = pandas::Column::masked(&self);
        self.with(self.name(), true)
    }

    /// Whether pandas reads it with a dtype that keeps integers exact beside nulls.
    pub(super) fn is_masked(&self) -> bool {
        self.metadata.pandas.as_ref().is_some_and(|it| it.is_masked())
    }

    /// Copies to a key of a newly made common type the metadata of `key` that does not depend on
    /// its type, such as a comment. `other` is the other side's key.
    pub(super) fn described_like(mut self, key: &Field, other: &Field) -> Field {
        self.hint.set_metadata(super::hint::descriptive_metadata(&key.hint));
        self.metadata.spark = key.metadata.spark.as_ref().map(|it| it.retyped(&self.node));
        if key.is_masked() || other.is_masked() {
            self.metadata.pandas = pandas::Column::masked(&self);
        }
        self
    }

    /// Updates references to other columns in this one's metadata. `renamed` gives a column's name
    /// in the result, and a reference to a column that is left out is dropped.
    pub fn with_renamed_references(mut self, renamed: impl Fn(&str) -> Option<String>) -> Field {
        self.metadata.geo = self.metadata.geo.map(|geo| geo.with_renamed_references(renamed));
        self
    }
}
