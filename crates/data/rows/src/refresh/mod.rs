//! What the stages of a refresh do to rows. `journal/refresh-rows.md` has the reasons.
//!
//! ```text
//! stage        a scan ships                     a task writes
//! tally, keys  (class, sum of digests)          each class's total, as Parquet
//! compare      (class, sums of rows' hashes)    each class whose two sides differ, as Parquet
//! map          (class, rows, file's number)     each class's rows in each file, as Parquet
//! lists        those entries that are dirty     each file's classes, and a directory
//! strike       (split, its deletion vector)     those vectors, end to end
//! join         rows, or only the dirty ones     the join's rows, and sums their classes
//! ```
//!
//! In between, they are rows like any others.

mod classes;
mod comparison;
mod emitted;
mod lists;
mod maps;
mod prints;
mod reader;
mod repeats;
mod sinks;
mod strike;
mod tally;
mod users;

pub(crate) use classes::classes_of;
pub use classes::{ClassSet, KeyTest};
pub(crate) use emitted::EmittedClasses;
pub use lists::ListPiece;
pub use maps::{Guide, SortedClasses};
pub(crate) use reader::StageReader;
pub use reader::read_classes;
pub(crate) use sinks::{write_lists, write_tally, write_vectors};
pub use strike::VECTOR_MAGIC;
pub(crate) use strike::framed_vector;
