//! Tests of the real binary, as real processes on loopback. DuckDB judges every result.

mod absent;
mod bad_input;
mod bandwidth;
mod busy;
mod commands;
mod compatibility;
mod credentials;
mod draining;
mod harness;
mod interruptions;
mod local;
mod patience;
mod random_joins;
mod random_tables;
mod reading;
mod replacing;
mod retiring;
mod s3;
mod s3_faults;
mod samples;
mod stand_ins;
mod standalone;
mod transfers;
mod trials;
