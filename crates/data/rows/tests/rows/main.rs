//! Drives the crate as a worker does, and checks it against Arrow's reader and a naive join.

mod aggregates;
mod bands;
mod conditions;
mod expressions;
mod faults;
mod firsts;
mod indexes;
mod joins;
mod keys;
mod levels;
mod meanings;
mod null_safe;
mod parking;
mod pipeline;
mod plain;
mod recutting;
mod refresh;
mod remote;
mod reproducible;
mod senders;
mod sieve;
mod spills;
mod spread;
mod steps;
mod types;
mod variants;
