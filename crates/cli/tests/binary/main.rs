//! Tests of the real binary, as real processes on loopback. DuckDB judges every result.

mod bad_input;
mod commands;
mod harness;
mod interruptions;
mod local;
mod patience;
mod random_joins;
mod random_tables;
mod reading;
mod samples;
mod standalone;
mod transfers;
mod trials;
