//! Whole quorums, on real sockets and disks.

mod cluster;

mod forming;
mod leading;
#[cfg(target_os = "linux")]
mod process;
mod replacing;
mod returning;
