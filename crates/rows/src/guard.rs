//! The Parquet library panics on some damaged footers. Those panics are faults, and not bugs.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread would now become an error. It is for a panic hook to ask.
pub fn expects_panic() -> bool {
    GUARDED.get()
}

/// Returns `None` if `parse` panics.
pub fn guarded<T>(parse: impl FnOnce() -> T) -> Option<T> {
    let outer = GUARDED.replace(true);
    let parsed = catch_unwind(AssertUnwindSafe(parse));
    GUARDED.set(outer);
    parsed.ok()
}
