//! What a table's column does with new values, whether an append or a statement brings them.
//!
//! The table owns its columns. One may come to allow nulls and gain categories, and is otherwise
//! left as it is: the values are converted, or refused.

use arrow_schema::{DataType, Field as Hint, TimeUnit};

use super::{Field, LayoutError, Number, ValueSource, categories, hint, map_result, node};

/// The values of one column of a result, on their way into a column of a table.
pub struct Assignment {
    /// The table's column afterwards.
    pub column: Field,
    /// The same as new files have it. It lacks the categories to which the values may add.
    pub written: Field,
    /// Whether the result's own files already store and describe the values so.
    pub is_as_stored: bool,
}

impl Assignment {
    /// With no `source`, all new values are null.
    pub fn new(column: &Field, source: Option<&Field>) -> Result<Assignment, LayoutError> {
        let Some(source) = source.filter(|it| !it.is_untyped() || column.is_untyped()) else {
            let column = column.with(column.name(), true);
            return Ok(Assignment {
                written: column.clone().rewritten(),
                column,
                is_as_stored: false,
            });
        };
        let source = &source.with(column.name(), source.is_nullable());
        let own = column.allowing_nulls_of(source);
        let mappings = map_result(&[own.with(own.name(), true)], std::slice::from_ref(source))?;
        if !source.means_what(column) {
            let (result, table) = (source.type_text(), column.type_text());
            return Err(LayoutError::Type { column: column.name().into(), result, table });
        }
        let (mut own, mut unknown) = (own.counting_also(source, &mappings), Vec::new());
        for (leaf, mapping) in mappings.iter().enumerate() {
            let Some(from) =
                mapping.as_ref().filter(|it| matches!(it.source, ValueSource::Stored(_)))
            else {
                continue;
            };
            let is_known =
                source.categories(from.leaf).is_some_and(|it| own.add_categories(leaf, it));
            if !is_known
                && own.categories(leaf).is_some()
                && !hint::is_ordered(own.leaf_hints()[leaf])
            {
                unknown.push(leaf);
            }
        }
        let mut written = own.clone().rewritten();
        unknown.iter().for_each(|&leaf| written.forget_categories(leaf));
        let is_as_stored = unknown.is_empty() && source.is_stored_as(&written);
        Ok(Assignment { column: own, written, is_as_stored })
    }
}

impl Field {
    /// Nested parts are loosened only if both have the same ones. Otherwise a null that they forbid fails the job.
    fn allowing_nulls_of(&self, source: &Field) -> Field {
        let mut field = self.with(self.name(), self.is_nullable() || source.is_nullable());
        if let Some(node) = node::unify(&self.node, &source.node) {
            (field.node, field.hint) = (node, hint::allowing_nulls_of(&self.hint, &source.hint));
        }
        field
    }

    /// Whether a conversion by Parquet's types and the units of durations keeps the meaning of each value. It knows
    /// nothing of extension types, Spark's own types and geometries, so those must be the same in both.
    fn means_what(&self, column: &Field) -> bool {
        let [source, column] = [self, column].map(Field::bare);
        column.unify(&source).is_some() || source.is_ordinary() && column.is_ordinary()
    }

    /// Without what only limits the values, and which the [`Conformer`](crate::layout::Conformer) checks.
    fn bare(&self) -> Field {
        let mut leaves = self.leaves().into_iter();
        let hint = hint::map_leaves(&self.hint, &mut |own| {
            let data_type = match leaves.next().and_then(|it| it.number) {
                Some(Number::Int96) => &DataType::Timestamp(TimeUnit::Nanosecond, None),
                _ => hint::value_type(own.data_type()),
            };
            let mut metadata = own.metadata().clone();
            metadata.retain(|key, _| !categories::is_polars_key(key));
            Hint::new(own.name(), data_type.clone(), own.is_nullable()).with_metadata(metadata)
        });
        Field { hint, ..self.clone() }
    }

    /// Whether a file with this column gives its readers what one with `written` would.
    pub(crate) fn is_stored_as(&self, written: &Field) -> bool {
        let has_categories = |leaf| match (self.categories(leaf), written.categories(leaf)) {
            (Some(own), Some(all)) => categories::includes(all, own, written.leaf_hints()[leaf]),
            (_, all) => all.is_none(),
        };
        node::unify(&self.node, &written.node).is_some()
            && hint::have_same_type(&self.hint, &written.hint)
            && self.metadata.is_read_like(&written.metadata, &self.node)
            && (0..self.leaves().len()).all(has_categories)
    }
}
