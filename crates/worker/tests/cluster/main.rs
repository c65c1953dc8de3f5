//! Real workers on real sockets, under a coordinator that each test scripts by hand.

mod joins;
mod sessions;
mod stage;
mod storing;
mod tables;
