//! Assertions that the tests of several crates share. It depends on nothing, so a pure crate's tests stay quick to build.

mod known_issue;
mod layers;

pub use known_issue::known_issue;
pub use layers::Imports;
