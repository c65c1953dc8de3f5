//! `DELETE`, `UPDATE` and `MERGE` are queries that *rewrite* their *target* table.
//!
//! ```text
//! TARGET --the statement--> CHANGES --by file--> MARKS --workers count, and the leader decides--> Marked
//!                              |                                                                    |
//!                              `--full join on the row's id, which yields the new files-- TOUCHED <-'
//! ```
//!
//! `TARGET` is a view of the table in which each row has an id. `journal/statements-that-write.md` has the reasons.

use serde::{Deserialize, Serialize};

use crate::{
    Deletes, JoinSpec, JoinType, Location, Named, QueryStage, Sides, Step, Steps, Table, TableFile,
};

/// A file with fewer rows is written again, which costs about as little as a vector, and spares its readers one.
const STRUCK_FILE_ROWS_MIN: u64 = 4096;
/// So is one in which more than one row in so many would be dead.
const ROWS_PER_DEAD_ROW_MIN: u64 = 3;

/// The names of its views, stages and columns.
pub struct Rewrite;

/// Some rows of one file of the target, which the statement deletes or replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Marked {
    /// Positions among the files of the target, and of the result of [`Rewrite::MARKS`].
    pub file: u32,
    pub list: u32,
    pub rows: u64,
    pub fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fate {
    /// It has no other rows.
    Dropped,
    /// It stays, with a new deletion vector.
    Struck,
    /// Its other rows go into the result.
    Rewritten,
}

impl Rewrite {
    pub const TARGET: &str = "#target rows";
    /// Those of its files that are [rewritten](Fate::Rewritten).
    pub const TOUCHED: &str = "#touched files";
    /// A row for each that is deleted, replaced or inserted. It has `ROW` and `FILE`, which are null for a new
    /// row. Unless all rows are deleted, it also has `STAYS`, and a [value](Rewrite::value) for each column.
    pub const CHANGES: &str = "#changed rows";
    /// The ids among those. All of one file of the target are in one *list*, which is a file of this result.
    pub const MARKS: &str = "#marked rows";

    /// The column of ids: the file's position in the target, and below that the row's in the file.
    pub const ROW: &str = "__lazyjoin_row";
    pub const POSITION_BITS: u32 = 36;
    pub const FILE: &str = "file";
    pub const STAYS: &str = "stays";

    pub fn value(column: usize) -> String {
        format!("v{column}")
    }

    /// The stages that follow `CHANGES`. `columns` has each of the target's, with its name as an expression.
    /// `assigned` writes the choice of a column's value from a position, which is 0 for its old value, and the columns.
    pub fn stages(
        columns: &[Named],
        has_values: bool,
        assigned: fn(&[&str]) -> String,
    ) -> [QueryStage; 2] {
        let named = |name: &str, expression: &str| Named {
            name: name.into(),
            expression: expression.into(),
        };
        let stage = |name: &str, left: &str, spec| {
            let tables = Sides { left: left.into(), right: Rewrite::CHANGES.into() };
            QueryStage { name: name.into(), tables, lookups: Vec::new(), spec }
        };
        let on = |key: &str| vec![Sides::from_fn(|_| key.to_owned())];

        let mut marks = JoinSpec::new(on(Rewrite::FILE), JoinType::Left);
        marks.predicates.left = Some(format!("{} IS NOT NULL", Rewrite::FILE));
        *marks.steps = Steps {
            columns: Some(Sides {
                left: vec![named(Rewrite::ROW, Rewrite::ROW)],
                right: Vec::new(),
            }),
            has_one_table: true,
            keeps_keys_whole: true,
            ..Steps::default()
        };

        let how = if has_values { JoinType::Full } else { JoinType::Anti };
        let (mut rows, mut sides, mut result) =
            (JoinSpec::new(on(Rewrite::ROW), how), Sides::<Vec<_>>::default(), Vec::new());
        for (at, Named { name, expression }) in columns.iter().enumerate() {
            let (old, new) = (format!("old{at}"), Rewrite::value(at));
            sides.left.push(named(&old, expression));
            sides.right.extend(has_values.then(|| named(&new, &new)));
            let chosen =
                assigned(&[&format!("CASE WHEN {} THEN 1 ELSE 0 END", Rewrite::STAYS), &old, &new]);
            result.push(named(name, if has_values { &chosen } else { &old }));
        }
        if has_values {
            sides.right.push(named(Rewrite::STAYS, Rewrite::STAYS));
            rows.steps.after.push(Step::Filter(format!("coalesce({}, true)", Rewrite::STAYS)));
        }
        rows.steps.after.push(Step::Project(result));
        rows.steps.columns = Some(sides);
        [stage(Rewrite::MARKS, Rewrite::CHANGES, marks), stage("", Rewrite::TOUCHED, rows)]
    }

    /// Gives a view these files of the target, each with the id of its first row.
    pub fn fill(view: &mut Table, target: &Table, files: impl Iterator<Item = u32>) {
        let numbered = |at: u32| {
            let mut file = target.files[at as usize].clone();
            let first = u64::from(at) << Rewrite::POSITION_BITS;
            file.partition_values = file.partition_values.counting(Rewrite::ROW, first);
            file
        };
        view.files = files.map(numbered).collect();
        (view.delete_files, view.hidden) =
            (target.delete_files.clone(), target.vector_files().cloned().collect());
    }
}

impl Fate {
    /// It is `None` if the file has fewer rows. A table format's own default is to rewrite files, so only the
    /// cluster's are struck.
    pub fn of(file: &TableFile, marked_rows: u64) -> Option<Fate> {
        let (left, written) =
            (file.stats.rows.checked_sub(marked_rows)?, file.stats.rows + file.deleted_rows());
        let takes_vector = matches!(file.location, Location::Store(_))
            && file.deletes.iter().all(|it| matches!(it, Deletes::Vector(_)));
        let is_worth_it =
            written >= STRUCK_FILE_ROWS_MIN && (written - left) * ROWS_PER_DEAD_ROW_MIN <= written;
        Some(match left {
            0 => Fate::Dropped,
            _ if takes_vector && is_worth_it => Fate::Struck,
            _ => Fate::Rewritten,
        })
    }
}
