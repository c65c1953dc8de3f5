//! The chaos run: concurrent clients and seeded faults on real clusters, and a checker of what the
//! clients saw, in the manner of Jepsen.
//!
//! ```text
//!  run ---writes---> history.jsonl ---is read by---> check ---> violations
//!  (acts, never judges)                              (judges, never acts)
//! ```
//!
//! Both sides know the engine only by its documents and its binary, and link none of its crates.
//! `testing/chaos/README.md` numbers the promises. [`delta`] is a separate series, for results in S3.

pub mod check;
mod common;
pub mod delta;
pub mod history;
pub mod run;
