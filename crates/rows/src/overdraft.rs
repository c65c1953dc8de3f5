//! Rows that are too long for an allowance are worked on by one thread at a time.
//!
//! A row is always whole in memory, a few times over. No allowance can cover that for every row, so a
//! call that meets a long one waits for the process's single *overdraft* before it loads the row.
//! Whoever has it waits for nothing but the disk. Merges have an overdraft of their own, or a long
//! scan would keep them from feeding the links.

use std::cell::{Cell, RefCell};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// How many times over a row may be held, with its partner.
const COPIES: usize = 4;

pub static SCANS_AND_JOINS: Mutex<()> = Mutex::new(());
pub static MERGES: Mutex<()> = Mutex::new(());

thread_local! {
    /// The overdraft of the call under way, and the longest row that can do without it.
    static TERMS: Cell<Option<(&'static Mutex<()>, usize)>> = const { Cell::new(None) };
    static DRAWN: RefCell<Option<MutexGuard<'static, ()>>> = const { RefCell::new(None) };
}

/// While it lives, this thread may draw on an overdraft. Dropping it repays that.
pub struct Account(());

impl Account {
    pub fn open(overdraft: &'static Mutex<()>, memory_bytes: usize) -> Account {
        TERMS.set(Some((overdraft, memory_bytes / COPIES)));
        Account(())
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        TERMS.set(None);
        DRAWN.take();
    }
}

/// To be called before so many bytes of one row are loaded. It may block.
pub fn load(row_bytes: usize) {
    if let Some((overdraft, _)) = TERMS.get().filter(|&(_, bytes_max)| row_bytes > bytes_max) {
        DRAWN.with_borrow_mut(|drawn| {
            drawn.get_or_insert_with(|| overdraft.lock().unwrap_or_else(PoisonError::into_inner));
        });
    }
}
