//! What the stages of a refresh do to rows. `journal/refresh-rows.md` has the reasons.
//!
//! ```text
//! stage        a scan ships                     a task writes
//! tally, keys  (class, sum of digests)          each class's total, as Parquet
//! strike       (split, its deletion vector)     those vectors, end to end
//! join         rows, or only the dirty ones     the join's rows, and sums their classes
//! ```
//!
//! In between, they are rows like any others.

mod classes;
mod emitted;
mod reader;
mod repeats;
mod sinks;
mod strike;
mod tally;

pub use classes::{ClassSet, KeyTest};
pub(crate) use classes::{classes_of, unused_bits};
pub(crate) use emitted::EmittedClasses;
pub(crate) use reader::StageReader;
pub(crate) use sinks::{write_tally, write_vectors};
pub use strike::VECTOR_MAGIC;
