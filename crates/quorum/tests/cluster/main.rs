//! Whole quorums, on real sockets and disks.

mod bench;
mod figures;
mod forming;
mod leading;
#[cfg(target_os = "linux")]
mod process;
mod returning;
