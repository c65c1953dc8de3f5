//! Real workers on real sockets, under a coordinator that each test scripts by hand.

mod harness;
mod joins;
mod packing;
mod popular;
mod sessions;
mod sieve;
mod stages;
mod storing;
mod tables;
