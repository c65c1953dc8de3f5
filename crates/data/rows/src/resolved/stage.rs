//! Resolves a stage of a refresh: first the join that is refreshed, and then what the stage changes.

use std::sync::Arc;

use lazyjoin_model::{
    Classes, Emits, JoinSpec, JoinType, Layout, Listing, Schema, Side, Sides, StageKind, StagePlan,
    Transform,
};
use lazyjoin_predicate::Names;
use parquet::basic::{Repetition, Type as Storage};
use parquet::schema::types::Type;

use super::{AnalysisError, Condition, Parts, ResolvedJoin, ResultLeaf, Shipped};
use crate::Split;
use crate::column::Batch;
use crate::refresh::classes_of;
use crate::schema::{self, Field, Leaf, SchemaError};

/// The last column of a refreshed table's files, if its keys cannot be read back from them. The table's
/// schema does not name it.
pub const CLASS_COLUMN: &str = "_lazyjoin_class";

#[derive(Debug)]
pub(crate) struct ResolvedStage {
    /// That of a lookup's table is a `Tally` here, and the search for its users a `Keys`.
    pub kind: StageKind,
    pub big: Side,
    pub classes: Classes,
    /// For each key of the join that is refreshed.
    pub null_safe: Vec<bool>,
    /// It is empty unless the stage makes or follows lists.
    pub listing: Listing,
    /// A bit for each of [`Listing::numbers`].
    listed: Vec<u64>,
    /// For each of [`StagePlan::lookups`], the column of the scanned batches that has its key, and its classes.
    pub lookup_keys: Vec<(usize, Classes)>,
    pub keeps_big_null_keys: bool,
    keeps_small_null_keys: bool,
    stores_classes: bool,
    /// The columns that scans decode, if those are not what they ship.
    read: Option<Sides<Vec<Shipped>>>,
    /// Those that give back what the big side ships, in a file of the result.
    given_back: Vec<Shipped>,
}

/// What one side of a tally makes of its rows.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Digests {
    OfRows {
        keeps_null_keys: bool,
    },
    /// They are an index already.
    Stored,
    /// Each row counts one, of the big table or of the result.
    OfKeys,
    OfResult,
}

impl ResolvedJoin {
    /// `tables` are the stage's own inputs, and `spec` is that of the join that is refreshed.
    pub fn of_stage(
        tables: &Sides<Schema>,
        spec: &JoinSpec,
        stage: &StagePlan,
    ) -> Result<Self, AnalysisError> {
        let join = ResolvedJoin::new(&stage.schemas, &JoinSpec { how: stage.how, ..spec.clone() })?;
        let stores_classes =
            stage.may_alter_keys || (0..join.keys()).any(|key| join.0.key_in_result(key).is_none());
        let mut parts = Arc::into_inner(join.0).expect("it has not been shared");
        if stores_classes && parts.result.iter().any(|it| it.name() == CLASS_COLUMN) {
            return Err(AnalysisError::Clash { columns: vec![CLASS_COLUMN.into()] });
        }
        let (big, mut small, mut classes) = (stage.big, stage.big.other(), stage.classes);
        if let StageKind::Lookup(nth) = stage.kind {
            (parts, small) = (parts.lookup_as_join(nth, spec)?, Side::Right);
            classes = classes.of_lookup(nth);
        }
        let null_safe = parts.null_safe.clone();
        let unknown = || AnalysisError::Unsupported("finding the users of such a lookup");
        let lookup_key =
            |&nth: &u32| Some((parts.lookup_origin(nth)?.column, classes.of_lookup(nth)));
        let lookup_keys = stage.lookups.iter().map(lookup_key).collect::<Option<Vec<_>>>();
        let mut lookup_keys = lookup_keys.ok_or_else(unknown)?;
        let given_back = stage.result.as_ref().map_or(Some(Vec::new()), |table| {
            Some(parts.given_back(big, table)?.into_iter().map(|(_, stored)| stored).collect())
        });
        let given_back =
            given_back.ok_or(AnalysisError::Unsupported("taking such rows from a result"))?;
        let in_result = |side: Side| match stores_classes {
            true => Ok(vec![Shipped::whole(&class_field())]),
            false => parts.stored_keys(&tables[side], side),
        };
        let (read, condition) = match stage.kind {
            StageKind::Join(_) => (None, None),
            StageKind::Tally | StageKind::Lookup(_) | StageKind::Users => {
                (Some((parts.shipped[small].clone(), index_columns())), Some(small))
            }
            StageKind::Print | StageKind::Compare => {
                (Some((parts.shipped[big].clone(), given_back.clone())), Some(big))
            }
            StageKind::Strike => {
                let mut read = in_result(Side::Left)?;
                for (column, _) in &mut lookup_keys {
                    let (_, stored) =
                        parts.column_given_back(big, *column, &tables.left).ok_or_else(unknown)?;
                    let known = read.iter().position(|it| it.position_of(&stored).is_some());
                    *column = known.unwrap_or(read.len());
                    read.extend(known.is_none().then_some(stored));
                }
                (Some((read, Vec::new())), None)
            }
            StageKind::Lists => (None, None),
            StageKind::Repeated => (
                Some((parts.shipped[small][..null_safe.len()].to_vec(), index_columns())),
                Some(small),
            ),
            StageKind::Keys | StageKind::Map(_) => {
                let input = if let StageKind::Map(input) = stage.kind { input } else { big };
                // A table with no files may have any schema.
                let right = in_result(Side::Right).unwrap_or_else(|_| index_columns());
                (Some((parts.shipped[input][..null_safe.len()].to_vec(), right)), Some(input))
            }
        };
        if let StageKind::Join(emits) = stage.kind {
            if emits == Emits::OnlyLoneRows {
                parts.shipped[big].truncate(null_safe.len());
            }
            if stores_classes {
                parts.result.push(class_field());
            }
            if stores_classes || !parts.steps.is_empty() {
                parts.result_leaves.push(ResultLeaf::Class);
            }
        } else {
            let left = condition.and_then(|side| parts.conditions[side].take());
            parts.conditions = Sides { left, right: None };
            parts.ship_only(match stage.kind {
                StageKind::Strike => {
                    columns([("split", Storage::INT64), ("vector", Storage::BYTE_ARRAY)])
                }
                StageKind::Map(_) | StageKind::Lists => {
                    columns(["class", "rows", "number"].map(|name| (name, Storage::INT64)))
                }
                StageKind::Compare => {
                    columns(["class", "low", "high"].map(|name| (name, Storage::INT64)))
                }
                _ => index_columns(),
            });
        }
        parts.how = stage.scheduled_as();
        parts.kinds = super::kinds_of(&parts.shipped);
        let listing = stage.listing.clone().unwrap_or_default();
        let numbers = listing.numbers.iter().flat_map(|it| it.iter()).map(|it| it as usize);
        let mut listed = vec![0; numbers.clone().max().map_or(0, |last| last / 64 + 1)];
        numbers.for_each(|number| listed[number / 64] |= 1 << (number % 64));
        parts.stage = Some(ResolvedStage {
            kind: match stage.kind {
                StageKind::Lookup(_) => StageKind::Tally,
                StageKind::Users => StageKind::Keys,
                kind => kind,
            },
            big,
            classes,
            lookup_keys,
            keeps_big_null_keys: stage.how.keeps_unmatched(big),
            null_safe,
            listing,
            listed,
            keeps_small_null_keys: stage.how.keeps_unmatched(small),
            stores_classes,
            given_back,
            read: read.map(|(left, right)| Sides { left, right }),
        });
        Ok(ResolvedJoin(Arc::new(parts)))
    }

    /// Whether a table of this layout is known to give back every key as it was joined. If not, a refresh
    /// needs [`CLASS_COLUMN`].
    pub fn keys_survive(&self, layout: &Layout) -> bool {
        let Ok(columns) = schema::decode(&layout.schema) else { return false };
        let names = Names::from_iter(columns.iter().map(Field::name));
        let survives = |key: &Field| {
            let column = names.resolve(key.name()).map(|position| &columns[position]);
            column.is_ok_and(|it| schema::is_stored_unaltered(key, it) && !is_partition(layout, it))
        };
        (0..self.keys()).all(|key| self.0.key_in_result(key).is_some_and(survives))
    }

    pub(crate) fn stage(&self) -> Option<&ResolvedStage> {
        self.0.stage.as_ref()
    }

    pub(crate) fn is_strike(&self) -> bool {
        self.stage().is_some_and(|stage| stage.kind == StageKind::Strike)
    }

    /// Whether the reader of a split may drop the rows whose keys fail the split's test.
    pub(crate) fn may_drop_by_key(&self) -> bool {
        self.stage().is_none_or(|stage| {
            !matches!(stage.kind, StageKind::Strike | StageKind::Print)
                && stage.lookup_keys.is_empty()
        })
    }

    /// What the rows of a split must pass, and the columns that its scan decodes.
    pub(crate) fn read(&self, split: &Split<'_>) -> (Option<&Condition>, &[Shipped]) {
        let (side, stage) = (split.id.side, self.stage());
        if let Some(stage) = stage.filter(|_| split.is_result) {
            return (None, &stage.given_back);
        }
        let columns = stage.and_then(|stage| stage.read.as_ref()).unwrap_or(&self.0.shipped);
        (self.condition(side), &columns[side])
    }

    /// As [`JoinType::emits_pairs`], but a stage may emit none.
    pub(crate) fn emits_pairs(&self) -> bool {
        JoinType::emits_pairs(self.how())
            && self.stage().is_none_or(|stage| stage.kind != StageKind::Join(Emits::OnlyLoneRows))
    }
}

impl Parts {
    /// The column of the result that holds a key as it is compared.
    fn key_in_result(&self, key: usize) -> Option<&Field> {
        let is_it = |leaf: &ResultLeaf| matches!(*leaf, ResultLeaf::Key(at) if at == key);
        let leaf = self.leaves_in_result(is_it).next()?;
        self.result.iter().flat_map(|it| std::iter::repeat_n(it, it.leaves().len())).nth(leaf)
    }

    /// The leaves of the result to which the steps pass on such leaves of the joined row.
    pub(super) fn leaves_in_result(
        &self,
        is_it: impl Fn(&ResultLeaf) -> bool,
    ) -> impl Iterator<Item = usize> {
        let joined = self.result_leaves.iter().enumerate().filter(move |(_, leaf)| is_it(leaf));
        let passed = |leaf| self.steps.iter().try_fold(leaf, |leaf, step| step.passes_on(leaf));
        joined.map(|(at, _)| at).filter_map(passed)
    }

    /// The keys' columns in a table that holds the result. They are read as they were written.
    fn stored_keys(&self, table: &Schema, side: Side) -> Result<Vec<Shipped>, AnalysisError> {
        let fields = schema::decode(table)?;
        let names = Names::from_iter(fields.iter().map(Field::name));
        let stored = |key| {
            let column = self.key_in_result(key).expect("no classes are stored").name();
            let position = names.resolve(column).map_err(|_| AnalysisError::MissingColumn {
                side,
                column: column.to_owned(),
                existing: names.all().to_vec(),
            })?;
            let stored = Shipped::whole(&fields[position]);
            let leaves = vec![Leaf { char_length: None, ..stored.leaves[0].clone() }];
            Ok(Shipped { leaves, ..stored })
        };
        (0..self.null_safe.len()).map(stored).collect()
    }

    /// Has both sides ship these columns, by the first, and has the result hold them.
    fn ship_only(&mut self, columns: Vec<Shipped>) {
        self.null_safe = vec![false];
        self.result = columns.iter().map(|it| it.source.clone()).collect();
        let others = (1..columns.len()).map(|at| ResultLeaf::Payload(Side::Left, at));
        self.result_leaves = [ResultLeaf::Key(0)].into_iter().chain(others).collect();
        self.result_keys.clear();
        self.steps.clear();
        self.shipped = Sides::from_fn(|_| columns.clone());
    }
}

impl ResolvedStage {
    /// `None` unless the stage sums by class.
    pub fn digests(&self, side: Side) -> Option<Digests> {
        let keeps_null_keys = self.keeps_small_null_keys;
        match (self.kind, side) {
            (StageKind::Tally, Side::Left) => Some(Digests::OfRows { keeps_null_keys }),
            (StageKind::Tally, Side::Right) => Some(Digests::Stored),
            (StageKind::Keys | StageKind::Repeated, Side::Left) => Some(Digests::OfKeys),
            (StageKind::Keys, Side::Right) => Some(Digests::OfResult),
            _ => None,
        }
    }

    /// Whether the side's scans take no notice of deletion vectors. A map then stays true of a result's file.
    pub fn reads_dead_rows(&self, side: Side) -> bool {
        matches!((self.kind, side), (StageKind::Strike, _) | (StageKind::Map(_), Side::Right))
    }

    /// Whether a list is made for this file of the big table or of the result.
    #[inline]
    pub fn gets_list(&self, number: u32) -> bool {
        self.listed.get(number as usize / 64).is_some_and(|bits| bits >> (number % 64) & 1 == 1)
    }

    /// The hashes by which the rows that a tally ships are routed. They make each partition a range of
    /// classes, which is the same every night, and whose sorted classes lie close together. The
    /// entries of lists go by their file instead.
    pub fn class_hashes(&self, batch: &Batch, rows: usize) -> Option<Vec<u64>> {
        let words = |column: usize| batch.columns[column].values.words[..rows].iter();
        match self.kind {
            StageKind::Lists => Some(words(2).map(|&it| Listing::hash_of(it as u32)).collect()),
            StageKind::Strike | StageKind::Join(_) => None,
            _ => Some(words(0).map(|&class| self.classes.hash_of(class)).collect()),
        }
    }

    /// The classes of rows that were read from the result's files.
    pub fn classes_in_result(&self, batch: &Batch, rows: usize) -> Vec<u64> {
        match self.stores_classes {
            true => batch.columns[0].values.words[..rows].to_vec(),
            false => classes_of(&batch.columns[..self.null_safe.len()], rows, self.classes),
        }
    }
}

/// Such a column is read from the table's metadata, where Delta has an empty text as null.
pub(super) fn is_partition(layout: &Layout, column: &Field) -> bool {
    let mut fields = layout.partition_by.iter();
    fields.any(|it| it.transform == Transform::Identity && it.source == [column.name()])
}

/// The schema of files that hold a table's columns and [`CLASS_COLUMN`].
pub fn with_class_column(table: &Schema) -> Result<Schema, SchemaError> {
    let mut fields = schema::decode(table)?;
    fields.push(class_field().hidden_among(&fields));
    schema::encode(&fields).map_err(|_| SchemaError::Malformed)
}

pub(crate) fn index_columns() -> Vec<Shipped> {
    columns([("class", Storage::INT64), ("digest", Storage::INT64)])
}

fn class_field() -> Field {
    required(CLASS_COLUMN, Storage::INT64).with(CLASS_COLUMN, true)
}

fn columns<const WIDTH: usize>(columns: [(&str, Storage); WIDTH]) -> Vec<Shipped> {
    columns.map(|(name, storage)| Shipped::whole(&required(name, storage))).into()
}

fn required(name: &str, storage: Storage) -> Field {
    let node = Type::primitive_type_builder(name, storage).with_repetition(Repetition::REQUIRED);
    Field::of(Arc::new(node.build().expect("a bare physical type is valid")))
}
