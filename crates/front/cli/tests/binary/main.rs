//! End-to-end tests of the `lazyjoin` binary, as real processes on loopback, with one module for
//! each area of behaviour. DuckDB checks every result.
//!
//! These modules hold no tests: `harness` runs commands and starts clusters, `busy` starts a
//! cluster whose joins are slow enough to interrupt, `browser` drives Chromium, and `samples`,
//! `random_tables`, `random_predicates` and `synthetic_overview` make data. A test whose name ends
//! in `in_namespaces` shapes its links in network namespaces.

mod access;
mod addresses;
mod attach_inputs;
mod bad_input;
mod bandwidth;
mod browser;
mod busy;
mod columns;
mod commands;
mod compatibility;
mod copies;
mod credentials;
mod data_folders;
mod delta_inputs;
mod delta_tables;
mod descriptors;
mod disks;
mod draining;
mod dry_run;
mod evolved_folders;
mod exit_codes;
mod expressions;
mod fatal_files;
mod full_disks;
mod globs;
mod hanging_inputs;
mod harness;
mod hive;
mod hosted;
mod hostile_files;
mod hostile_requests;
mod hostile_tables;
mod iceberg_fields;
mod interruptions;
mod job_ids;
mod keys;
mod large_clusters;
mod links;
mod listing;
mod local;
mod long_lists;
mod match_counts;
mod memory_bound;
mod monitoring;
mod null_safe_keys;
mod page;
mod predicate_limits;
mod predicate_values;
mod predicates;
mod random_joins;
mod random_predicates;
mod random_tables;
mod reading;
mod records_of_drops;
mod recovering;
mod replacing;
mod restoring;
mod retiring;
mod returning;
mod rivals;
mod s3;
mod s3_faults;
mod s3_types;
mod samples;
mod scrubbing;
mod shared_folders;
mod spark_types;
mod stall_timeout;
mod standalone;
mod statistics;
mod synthetic_overview;
mod table_formats;
mod table_logs;
mod table_marks;
mod table_obligations;
mod transfers;
mod trials;
mod upgrading;
mod verifying;
mod writing;
