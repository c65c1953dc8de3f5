//! The global allocator, which keeps private memory close to the bytes in use.
//!
//! A worker's private memory must stay within `--memory` plus 64 MiB, but its budget counts only live
//! bytes. So freed memory that the allocator keeps needs a bound too. Large buffers come from
//! [`pages`], which has one, and everything else from the system's allocator. A few that were freed
//! last wait in [`recent`], within a share of the budget. `journal/allocator.md` has the measurements,
//! including those of jemalloc and mimalloc.

mod machine;
mod pages;
mod recent;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use lazyjoin_model::MIB;
use lazyjoin_rows::OversizedTurn;
use lazyjoin_worker::{Budget, private_bytes};
use rustix::time::{ClockId, clock_gettime};

pub use machine::machine_bytes;

#[global_allocator]
static ALLOCATOR: recent::Recent<pages::PageRecycler> =
    recent::Recent::new(pages::PageRecycler::new());

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A process that used less of the processor than this since the last check is idle.
const IDLE_CPU_TIME: Duration = Duration::from_millis(5);
/// An idle process returns its free memory if its private memory is above this.
const IDLE_BYTES_MAX: u64 = 8 * MIB;
/// A busy process returns its free memory once it exceeds `--memory` by this much, of the 64 MiB
/// that it is allowed.
const EXCESS_BYTES_MAX: u64 = 28 * MIB;
const MEMORY_BYTES_PER_ARENA: u64 = 64 * MIB;
/// All of a huge page is resident, even the end of a buffer that was never filled. Less memory has no room for that.
const HUGE_PAGES_MEMORY_BYTES_MIN: u64 = 512 * MIB;
/// So much less is kept for large buffers while something oversized is in memory.
const TURN_BYTES: isize = 32 << 20;

static MEMORY_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);

/// Sets the allocator up for a worker with this `--memory` and `--threads`, and runs `work`. Call
/// it before any other thread has started.
///
/// A background thread returns freed memory to the system when the worker is idle or near its
/// bound. Returning it at other times would only cost page faults.
pub fn supervise<T>(
    memory_bytes: u64,
    threads: usize,
    work: impl FnOnce() -> T,
) -> std::io::Result<T> {
    // Each arena keeps its own free memory, but threads that share one wait for each other.
    let affordable = (memory_bytes / MEMORY_BYTES_PER_ARENA) as usize;
    glibc::tune(affordable.clamp(threads.min(8), 2 * threads) + 2);
    MEMORY_BYTES.store(memory_bytes, Relaxed);
    lazyjoin_rows::on_oversized_turn(note_turn);
    // Large buffers get three quarters of the memory. The rest is left for small allocations.
    ALLOCATOR.inner.keep_up_to((memory_bytes / 4 * 3 + 16 * MIB) as usize);
    if memory_bytes >= HUGE_PAGES_MEMORY_BYTES_MIN {
        ALLOCATOR.inner.use_huge_pages();
    }
    ALLOCATOR.allow(Budget::freed_buffer_bytes(memory_bytes) as usize);
    let (alive, ended) = mpsc::channel::<()>();
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, move || {
            let mut cpu_time_before = cpu_time();
            while ended.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let idle = cpu_time().saturating_sub(cpu_time_before) < IDLE_CPU_TIME;
                cpu_time_before = cpu_time();
                ALLOCATOR.empty();
                let near_bound = memory_bytes.saturating_add(EXCESS_BYTES_MAX);
                if private_bytes() > Some(if idle { IDLE_BYTES_MAX } else { near_bound }) {
                    return_free_pages();
                }
            }
        })?;
        let _alive = alive;
        Ok(work())
    })
}

/// An oversized row may be in many small buffers, or in a few large ones. Neither allocator can use
/// the other's free memory, so little of that is kept during such a turn.
fn note_turn(turn: OversizedTurn) {
    match turn {
        OversizedTurn::Begins => ALLOCATOR.inner.set_aside(TURN_BYTES),
        OversizedTurn::Ends => ALLOCATOR.inner.set_aside(-TURN_BYTES),
        OversizedTurn::Metadata if private_bytes() > Some(MEMORY_BYTES.load(Relaxed)) => {}
        OversizedTurn::Metadata => return,
    }
    return_free_pages();
}

fn return_free_pages() {
    ALLOCATOR.empty();
    ALLOCATOR.inner.return_free_pages();
    glibc::return_free_pages();
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod glibc {
    pub fn tune(arenas: usize) {
        let settings = [
            (libc::M_ARENA_MAX, arenas as libc::c_int),
            (libc::M_MMAP_THRESHOLD, 1 << 20),
            (libc::M_TRIM_THRESHOLD, 1 << 20),
        ];
        for (parameter, value) in settings {
            // SAFETY: `mallopt` takes plain integers, and no other thread is allocating yet.
            unsafe { libc::mallopt(parameter, value) };
        }
    }

    pub fn return_free_pages() {
        // SAFETY: `malloc_trim` may be called from any thread, and touches no memory in use.
        unsafe { libc::malloc_trim(0) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod glibc {
    pub fn tune(_arenas: usize) {}

    pub fn return_free_pages() {}
}
