//! Whole quorums, on real sockets and disks.

mod bench;
mod forming;
mod leading;
mod returning;
