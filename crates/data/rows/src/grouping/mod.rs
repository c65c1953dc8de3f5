//! Groups and orders rows by SQL's rules, in the form in which they are stored. So a column of any
//! type can be a group or be carried along, and it keeps its stored type.
//!
//! `journal/aggregates.md` has the reasons.

mod best;
mod collation;
mod firsts;
mod order;
mod spill;
mod table;
mod view;

pub(crate) use best::Best;
pub(crate) use collation::Collation;
pub(crate) use firsts::{FirstRows, FirstsBuffer};
pub(crate) use order::{Order, Term};
pub(crate) use spill::{ChunkFile, SortedRuns};
pub(crate) use table::GroupTable;
pub(crate) use view::{HasValues, Value, View};
