//! Whole quorums, on real sockets and disks.

mod cluster;

mod forgetting;
mod forming;
mod leading;
#[cfg(target_os = "linux")]
mod process;
mod replacing;
mod returning;
mod roll_call;
