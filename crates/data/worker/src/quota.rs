//! Byte counts with a limit. Bytes are reserved before they are used, and are returned when their
//! [`Reservation`] is dropped. Nothing ever waits for a quota.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use lazyjoin_model::KIB;

/// What a transfer may hold when the quota is used up, so that it is slowed but never stopped.
const BUFFER_BYTES_MIN: u64 = 16 * KIB;

/// Clones share their count and their limit.
#[derive(Clone, Debug)]
pub struct Quota {
    bytes_max: Arc<AtomicU64>,
    used: Arc<AtomicU64>,
}

#[derive(Debug)]
pub struct Reservation {
    bytes: u64,
    used: Arc<AtomicU64>,
}

impl Quota {
    pub fn new(bytes_max: u64) -> Quota {
        Quota { bytes_max: Arc::new(bytes_max.into()), used: Arc::default() }
    }

    pub fn bytes_max(&self) -> u64 {
        self.bytes_max.load(Relaxed)
    }

    /// Does nothing if the limit is higher already.
    pub fn raise_to(&self, bytes_max: u64) {
        self.bytes_max.fetch_max(bytes_max, Relaxed);
    }

    pub fn used_bytes(&self) -> u64 {
        self.used.load(Relaxed)
    }

    pub fn free_bytes(&self) -> u64 {
        self.bytes_max().saturating_sub(self.used_bytes())
    }

    /// Only [`Quota::charge`] can bring this about.
    pub fn is_exceeded(&self) -> bool {
        self.used_bytes() > self.bytes_max()
    }

    pub fn reserve(&self, bytes: u64) -> Option<Reservation> {
        let fits = |used: u64| used.checked_add(bytes).filter(|&sum| sum <= self.bytes_max());
        self.used.fetch_update(Relaxed, Relaxed, fits).ok()?;
        Some(Reservation { bytes, used: self.used.clone() })
    }

    /// Counts bytes even beyond the limit. Later reservations fail until the excess is returned.
    pub fn charge(&self, bytes: u64) -> Reservation {
        self.used.fetch_add(bytes, Relaxed);
        Reservation { bytes, used: self.used.clone() }
    }

    /// Room for a transfer's buffer: `bytes` if they are free, and otherwise a little.
    pub fn buffer(&self, bytes: u64) -> Reservation {
        self.reserve(bytes).unwrap_or_else(|| self.charge(BUFFER_BYTES_MIN))
    }
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    /// Takes over the bytes of another reservation from the same quota.
    pub fn absorb(&mut self, mut other: Reservation) {
        self.bytes += std::mem::take(&mut other.bytes);
    }

    /// Corrects an estimate, once the real size is known.
    pub fn resize(&mut self, bytes: u64) {
        self.used.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
        self.bytes = bytes;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}
