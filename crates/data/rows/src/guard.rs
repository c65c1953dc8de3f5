//! Catches panics that must become an error rather than end the process, such as those that some
//! damaged footers cause in the `parquet` crate.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread is inside [`caught`]. The process's panic hook asks this before it treats a
/// panic as fatal.
pub fn expects_panic() -> bool {
    GUARDED.get()
}

/// Returns `None` if `parse` panics.
pub fn guarded<T>(parse: impl FnOnce() -> T) -> Option<T> {
    caught(parse).ok()
}

/// The error is the panic's message.
pub fn caught<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    let outer = GUARDED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    GUARDED.set(outer);
    outcome.map_err(|panic| match panic.downcast::<String>() {
        Ok(message) => *message,
        Err(panic) => panic.downcast_ref::<&str>().copied().unwrap_or_default().into(),
    })
}
