//! Checks each size that a file chooses against the limits of `crate::oversized`, before it is
//! allocated. What passes and is too large for the caller's budget takes the lock there.

use std::cell::Cell;

use super::{FileError, Result};
use crate::column::ROW_BYTES_MAX;
use crate::oversized::{self, held_bytes_max, indivisible_bytes_max, row_bytes_max};

/// Smaller parts of a page are not added up, because a column is checked once it has been read.
const COUNTED_BYTES_MIN: usize = 1 << 20;

thread_local! {
    /// What this thread's reader holds beyond its budget, and what its latest page has added.
    static HELD: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
}

/// While this value lives, [`check_size`] counts what a reader holds already. Many things that are
/// each within the limit could otherwise be far beyond it together.
pub struct Holding;

impl Holding {
    pub fn set(&self, bytes: usize) {
        HELD.set((bytes, 0));
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        HELD.set((0, 0));
    }
}

/// The column's previous page has been freed.
pub fn begin_page() {
    HELD.set((HELD.get().0, 0));
}

/// For `what`, which cannot be read in parts.
pub fn check_size(what: &str, bytes: usize) -> Result<()> {
    if bytes > indivisible_bytes_max() {
        return Err(too_large(what, indivisible_bytes_max()));
    }
    let (held, page) = HELD.get();
    check_held("one page of each column", bytes + held + page)?;
    if held > 0 && bytes >= COUNTED_BYTES_MIN {
        HELD.set((held, page + bytes));
    }
    Ok(())
}

/// For all that a reader holds beyond its budget.
pub fn check_held(what: &str, bytes: usize) -> Result<()> {
    if bytes > held_bytes_max() {
        return Err(too_large(what, held_bytes_max()));
    }
    oversized::hold(bytes);
    Ok(())
}

/// For a row, or a part of one.
#[inline]
pub fn check_row(bytes: usize) -> Result<()> {
    if bytes > row_bytes_max() {
        return Err(row_too_large(bytes));
    }
    oversized::load(bytes);
    Ok(())
}

/// The reading stops at `bytes`, so the whole row may need more.
#[cold]
fn row_too_large(bytes: usize) -> FileError {
    let bytes_max = row_bytes_max();
    match oversized::memory_for_row(bytes).map(|it| it.div_ceil(1 << 20)) {
        None => refusal("a row", bytes_max, ""),
        Some(_) if bytes_max > oversized::input_row_bytes_max() => too_large("a row", bytes_max),
        Some(mib) => refusal("a row", bytes_max, &format!(", and at least --memory {mib}MiB")),
    }
}

/// The error for `what`, such as "a row", when it needs more than `bytes_max` of memory.
pub fn too_large(what: &str, bytes_max: usize) -> FileError {
    let can_rise = row_bytes_max() < ROW_BYTES_MAX;
    let advice = if can_rise { ", which a larger --memory would raise" } else { "" };
    refusal(what, bytes_max, advice)
}

fn refusal(what: &str, bytes_max: usize, advice: &str) -> FileError {
    let limit = bytes_max >> 20;
    FileError::TooLarge(format!("{what} needs more memory than the limit of {limit} MiB{advice}"))
}
