//! Lets only one thread at a time work on a row that is too large for its memory budget.
//!
//! A row is always whole in memory, in several copies, and no budget can cover that for every
//! possible row. So a call that meets an oversized row takes a process-wide lock before it loads
//! the row, and keeps the lock until the call ends. The process can then exceed its memory by one
//! such row, rather than by one for each thread. The holder waits for nothing but the disk, so the
//! lock cannot deadlock.
//!
//! A footer or a page that must be whole in memory is treated in the same way. A worker sets aside
//! memory for the holder of the lock, which decides the limits [`row_bytes_max`] and
//! [`held_bytes_max`]. A file that needs more is refused before the memory is allocated.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use crate::column::ROW_BYTES_MAX;

/// How many copies of a row may be in memory at once, counting the row that it is joined to.
pub const COPIES: usize = 4;
/// Merges have a lock of their own, and hold two more copies.
const COPIES_IN_PROCESS: usize = COPIES + 2;

/// The copies of such a row fit in the 64 MiB that a worker may use beyond `--memory`. It is 8 MiB of
/// values, with room for keys and for the levels of lists.
const ROW_BYTES_ALWAYS_ALLOWED: usize = (8 << 20) + (512 << 10);
/// About what a worker keeps for each column: its descriptions, its reader and its writer.
pub const COLUMN_BYTES: usize = 4608;
const COLUMNS_BYTES_ALWAYS_ALLOWED: usize = 20 << 20;
const LIST_BYTES_ALWAYS_ALLOWED: usize = 12 << 20;
/// This part of a worker's memory beyond the least is set aside for longer rows.
const RESERVE_DIVISOR: usize = 16;
const WORKER_MEMORY_BYTES_MIN: usize = 16 << 20;

static BYTES_MAX: AtomicUsize = AtomicUsize::new(ROW_BYTES_MAX);
static RESERVE_BYTES: AtomicUsize = AtomicUsize::new(COPIES_IN_PROCESS * ROW_BYTES_MAX);
static ON_TURN: OnceLock<fn(OversizedTurn)> = OnceLock::new();

/// The lock that scans and joins share.
pub static SCANS_AND_JOINS: Mutex<()> = Mutex::new(());
/// Merges have their own lock, because a long scan would otherwise stop them from feeding the
/// network.
pub static MERGES: Mutex<()> = Mutex::new(());
/// Held while waiting for [`MERGES`], so that whoever has just released that cannot take it back first.
static NEXT_FOR_MERGES: Mutex<()> = Mutex::new(());

thread_local! {
    /// The lock of this thread's current [`OversizedScope`], and the longest row that does not need
    /// it.
    static SCOPE: Cell<Option<(&'static Mutex<()>, usize)>> = const { Cell::new(None) };
    /// That lock's guard, once this thread has met an oversized row.
    static GUARD: RefCell<Option<Guard>> = const { RefCell::new(None) };
    /// Whether a very long row makes this thread keep merges out, and the guard while it does.
    static EXCLUDES_MERGES: Cell<bool> = const { Cell::new(false) };
    static MERGES_GUARD: RefCell<Option<Guard>> = const { RefCell::new(None) };
    /// Whether this thread reads back what a join has written.
    static READS_RESULT: Cell<bool> = const { Cell::new(false) };
}

/// While this value lives, [`load`] and [`hold`] on this thread take the given lock when they are
/// told of an oversized row. Dropping it releases the lock.
pub struct OversizedScope(());

impl OversizedScope {
    pub fn open(lock: &'static Mutex<()>, memory_bytes: usize) -> OversizedScope {
        SCOPE.set(Some((lock, memory_bytes / COPIES)));
        OversizedScope(())
    }

    /// A row of more than half the limit then also keeps merges from loading oversized rows, until the
    /// next [`admit_merges`]. There is no room for the most copies of both at once.
    pub fn excluding_merges(self) -> OversizedScope {
        EXCLUDES_MERGES.set(true);
        self
    }

    /// Lifts the limits on inputs, for reading back the pieces of a result. Those have the rows and
    /// columns of both sides, which were admitted already.
    pub fn reading_result(self) -> OversizedScope {
        READS_RESULT.set(true);
        self
    }
}

impl Drop for OversizedScope {
    fn drop(&mut self) {
        SCOPE.set(None);
        EXCLUDES_MERGES.set(false);
        READS_RESULT.set(false);
        admit_merges();
        drop(GUARD.take());
    }
}

/// Runs `work`, which waits for its turn among scans and joins if it meets something oversized.
pub fn in_turn_if_oversized<T>(work: impl FnOnce() -> T) -> T {
    let _scope = OversizedScope::open(&SCANS_AND_JOINS, crate::MEMORY_BYTES_MIN);
    work()
}

/// Call this before loading a row of `row_bytes`. It blocks if the row is oversized and another
/// thread holds the lock.
pub fn load(row_bytes: usize) {
    if take_turn_for(row_bytes) && EXCLUDES_MERGES.get() && row_bytes > row_bytes_max() / 2 {
        MERGES_GUARD.with_borrow_mut(|guard| _ = guard.get_or_insert_with(|| acquire(&MERGES)));
    }
}

/// Returns whether a row of this size is oversized.
fn take_turn_for(row_bytes: usize) -> bool {
    let scope = SCOPE.get().filter(|&(_, bytes_max)| row_bytes > bytes_max);
    if let Some((lock, _)) = scope {
        GUARD.with_borrow_mut(|guard| _ = guard.get_or_insert_with(|| acquire(lock)));
    }
    scope.is_some()
}

/// What happens to one of the locks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OversizedTurn {
    Begins,
    Ends,
    /// A table's metadata is about to need the same memory. That takes turns of its own, and no lock.
    Metadata,
}

struct Guard {
    _held: MutexGuard<'static, ()>,
}

fn acquire(lock: &'static Mutex<()>) -> Guard {
    let _held = lock_fairly(lock);
    ON_TURN.get().inspect(|tell| tell(OversizedTurn::Begins));
    Guard { _held }
}

fn lock_fairly(lock: &'static Mutex<()>) -> MutexGuard<'static, ()> {
    let _next = std::ptr::eq(lock, &MERGES).then(|| NEXT_FOR_MERGES.lock());
    lock.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Drop for Guard {
    fn drop(&mut self) {
        ON_TURN.get().inspect(|tell| tell(OversizedTurn::Ends));
    }
}

/// Call this before each step that may hold much of a table's metadata.
pub fn make_room_for_metadata() {
    ON_TURN.get().inspect(|tell| tell(OversizedTurn::Metadata));
}

/// Call this between rows, when the fewest copies are held.
pub fn admit_merges() {
    drop(MERGES_GUARD.take());
}

/// Keeps merges from loading an oversized row for as long as the result lives. It is for the short
/// step in which a join has the most copies. No merge waits for a scan or a join, so this cannot
/// deadlock.
pub fn exclude_merges() -> Option<MutexGuard<'static, ()>> {
    MERGES_GUARD.with_borrow(Option::is_none).then(|| lock_fairly(&MERGES))
}

/// As [`load`], for something of which there will be only one copy, such as a footer. Returns whether
/// it is oversized.
pub fn hold(bytes: usize) -> bool {
    take_turn_for(bytes / COPIES)
}

/// As [`hold`], for what a call keeps for each of its columns. No budget counts that, so it takes the
/// lock sooner.
pub fn hold_columns(bytes: usize) {
    hold(bytes + bytes / 2);
}

/// Has `tell` called after a lock is taken, and before it is given up. An allocator may keep freed
/// memory, and the holder would then add its own to that.
pub fn on_oversized_turn(tell: fn(OversizedTurn)) {
    ON_TURN.get_or_init(|| tell);
}

/// What a worker with this `--memory` sets aside for oversized rows, footers and pages.
pub fn oversized_reserve_for(memory_bytes: usize) -> usize {
    let part = memory_bytes.saturating_sub(WORKER_MEMORY_BYTES_MIN) / RESERVE_DIVISOR;
    part.min(COPIES_IN_PROCESS * ROW_BYTES_MAX)
}

/// From now on, this process refuses a file that it could not read with so much set aside. Until
/// then, it takes rows of up to 512 MiB.
pub fn set_oversized_reserve(bytes: usize) {
    RESERVE_BYTES.store(bytes, Ordering::Relaxed);
}

pub fn oversized_reserve() -> usize {
    RESERVE_BYTES.load(Ordering::Relaxed)
}

/// The longest row that this thread reads.
pub fn row_bytes_max() -> usize {
    if READS_RESULT.get() { oversized_bytes_max() } else { input_row_bytes_max() }
}

/// The longest row of an input.
pub fn input_row_bytes_max() -> usize {
    (ROW_BYTES_ALWAYS_ALLOWED + oversized_reserve() / COPIES_IN_PROCESS).min(oversized_bytes_max())
}

/// The `--memory` from which [`input_row_bytes_max`] is at least `row_bytes`, if there is one.
pub fn memory_for_row(row_bytes: usize) -> Option<usize> {
    let reserve = COPIES_IN_PROCESS * row_bytes.saturating_sub(ROW_BYTES_ALWAYS_ALLOWED);
    (row_bytes <= ROW_BYTES_MAX).then_some(WORKER_MEMORY_BYTES_MIN + RESERVE_DIVISOR * reserve)
}

/// The most that the reader of one file may hold beyond its budget: the footer, the pages that cannot
/// be read in parts, and the copies of a row.
pub fn held_bytes_max() -> usize {
    COPIES * row_bytes_max()
}

/// The most that any one of those may take.
pub fn indivisible_bytes_max() -> usize {
    held_bytes_max().min(oversized_bytes_max())
}

/// The most that the columns of a join's two tables may take, at [`COLUMN_BYTES`] each and more for
/// long names and metadata. It grows faster than the reserve, because every other scan and join of
/// such tables waits for the lock, and leaves its own memory unused.
pub fn columns_bytes_max() -> usize {
    match READS_RESULT.get() {
        true => usize::MAX,
        false => COLUMNS_BYTES_ALWAYS_ALLOWED + 10 * oversized_reserve(),
    }
}

/// What one listing of a table may hold of its metadata at a time. A join has two of them.
pub fn list_bytes_max() -> usize {
    LIST_BYTES_ALWAYS_ALLOWED + oversized_reserve()
}

/// The most that one indivisible part of a table's metadata may take once it is decoded.
pub fn metadata_bytes_max() -> usize {
    3 * list_bytes_max()
}

/// From now on, this process refuses any one thing that takes more than this in memory, whatever is
/// set aside. The limit is never above 512 MiB.
pub fn set_oversized_bytes_max(bytes_max: usize) {
    BYTES_MAX.store(bytes_max.min(ROW_BYTES_MAX), Ordering::Relaxed);
}

/// The most memory that any one thing may take in this process, such as a version of a table's log.
pub fn oversized_bytes_max() -> usize {
    BYTES_MAX.load(Ordering::Relaxed)
}
