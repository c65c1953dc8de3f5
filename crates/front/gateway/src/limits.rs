//! How a gateway's part of `--memory` is divided. docs/guide/reading-in-place.md states these numbers.

use lazyjoin_model::{GIB, KIB, MIB};

const SHARE_DIVISOR: u64 = 8;
const SHARE_BYTES_MIN: u64 = 48 * MIB;
const SHARE_BYTES_MAX: u64 = 4 * GIB;
/// The buffers of TLS and HTTP, for one signed connection and one that is not yet.
const CONNECTION_BYTES: u64 = 96 * KIB;
const CONNECTIONS_MAX: u64 = 1024;

/// What a gateway takes of its worker's `--memory`.
pub fn memory_share(memory_bytes: u64) -> u64 {
    (memory_bytes / SHARE_DIVISOR).clamp(SHARE_BYTES_MIN, SHARE_BYTES_MAX)
}

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub connections: usize,
    /// For bytes on their way from a holder to a reader.
    pub transfer_bytes: u64,
    /// For tables' lists of files, and their logs.
    pub table_bytes: u64,
}

impl Limits {
    pub fn of(share_bytes: u64) -> Limits {
        Limits {
            connections: (share_bytes / 4 / CONNECTION_BYTES).min(CONNECTIONS_MAX) as usize,
            transfer_bytes: share_bytes / 4,
            table_bytes: share_bytes / 2,
        }
    }

    /// The `--memory` that gives tables so many bytes, if any does.
    pub fn memory_for_tables(bytes: u64) -> Option<u64> {
        (2 * bytes <= SHARE_BYTES_MAX).then_some(2 * bytes * SHARE_DIVISOR)
    }
}

/// Memory is counted in permits of this size.
pub(crate) fn permits(bytes: u64) -> u32 {
    bytes.div_ceil(KIB).try_into().unwrap_or(u32::MAX)
}
