//! Gives each thread back the buffers that it has freed last.
//!
//! Loops over batches, pages and TLS records free a buffer and then ask for one of the same size. The
//! one just freed is still in this processor's cache, and taking it waits for no other thread. glibc
//! does the same, but only up to 1 KiB.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

const BUFFER_BYTES: std::ops::RangeInclusive<usize> = 1025..=512 << 10;
const SHELF_BUFFERS_MAX: usize = 32;
const SHELF_BYTES_MAX: usize = 3 << 19;
const SHELVES: usize = 256;

/// An allocator in front of `inner`. It keeps nothing until it is [allowed](Recent::allow) to.
pub struct Recent<A> {
    pub inner: A,
    /// Each thread has one, and shares it only if there are very many threads.
    shelves: [Mutex<Shelf>; SHELVES],
    /// What the shelves may still add to their allowances.
    spare_bytes: AtomicUsize,
}

#[repr(align(128))]
struct Shelf {
    /// The first `count` are free buffers, as their addresses and layouts. The latest is last.
    buffers: [(usize, Layout); SHELF_BUFFERS_MAX],
    count: usize,
    bytes: usize,
    allowance_bytes: usize,
}

impl<A: GlobalAlloc> Recent<A> {
    pub const fn new(inner: A) -> Recent<A> {
        const EMPTY: Shelf = Shelf {
            buffers: [(0, Layout::new::<()>()); _],
            count: 0,
            bytes: 0,
            allowance_bytes: 0,
        };
        Recent {
            inner,
            shelves: [const { Mutex::new(EMPTY) }; _],
            spare_bytes: AtomicUsize::new(0),
        }
    }

    /// Lets all threads together keep so many more bytes.
    pub fn allow(&self, bytes: usize) {
        self.spare_bytes.fetch_add(bytes, Relaxed);
    }

    /// Frees every buffer, and takes back the allowances, so that the threads that are busy now get them.
    pub fn empty(&self) {
        for shelf in &self.shelves {
            let mut shelf = shelf.lock().unwrap_or_else(PoisonError::into_inner);
            while shelf.count > 0 {
                self.free_oldest(&mut shelf);
            }
            self.allow(std::mem::take(&mut shelf.allowance_bytes));
        }
    }

    /// This thread's shelf, if such buffers are kept. It never waits, since `inner` may allocate too.
    fn shelf_for(&self, layout: Layout) -> Option<MutexGuard<'_, Shelf>> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static NUMBER: Cell<Option<usize>> = const { Cell::new(None) });
        BUFFER_BYTES.contains(&layout.size()).then_some(())?;
        let number = NUMBER.get().unwrap_or_else(|| THREADS.fetch_add(1, Relaxed));
        NUMBER.set(Some(number));
        self.shelves[number % SHELVES].try_lock().ok()
    }

    fn take(&self, layout: Layout) -> Option<*mut u8> {
        let mut shelf = self.shelf_for(layout)?;
        let at = shelf.buffers[..shelf.count].iter().rposition(|it| it.1 == layout)?;
        Some(shelf.remove(at).0)
    }

    fn keep(&self, start: *mut u8, layout: Layout) -> Option<()> {
        let mut shelf = self.shelf_for(layout)?;
        let wanted_bytes = (shelf.bytes + layout.size()).min(SHELF_BYTES_MAX);
        if let more @ 1.. = wanted_bytes.saturating_sub(shelf.allowance_bytes)
            && self.spare_bytes.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(more)).is_ok()
        {
            shelf.allowance_bytes += more;
        }
        let others_bytes_max = shelf.allowance_bytes.checked_sub(layout.size())?;
        while shelf.bytes > others_bytes_max || shelf.count == SHELF_BUFFERS_MAX {
            self.free_oldest(&mut shelf);
        }
        let Shelf { buffers, count, bytes, .. } = &mut *shelf;
        buffers[*count] = (start.expose_provenance(), layout);
        (*count, *bytes) = (*count + 1, *bytes + layout.size());
        Some(())
    }

    fn free_oldest(&self, shelf: &mut Shelf) {
        let (start, layout) = shelf.remove(0);
        // SAFETY: `inner` allocated it with this layout, and only the shelf had it.
        unsafe { self.inner.dealloc(start, layout) };
    }
}

impl Shelf {
    fn remove(&mut self, at: usize) -> (*mut u8, Layout) {
        let (address, layout) = self.buffers[at];
        self.buffers.copy_within(at + 1..self.count, at);
        (self.count, self.bytes) = (self.count - 1, self.bytes - layout.size());
        (ptr::with_exposed_provenance_mut(address), layout)
    }
}

// SAFETY: every buffer is one of `inner`'s with the very same layout, and is on a shelf only while it is free.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recent<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as the caller promises.
        self.take(layout).unwrap_or_else(|| unsafe { self.inner.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as the caller promises, and a kept buffer has the size of its layout.
        unsafe {
            let kept = self.take(layout).inspect(|start| start.write_bytes(0, layout.size()));
            kept.unwrap_or_else(|| self.inner.alloc_zeroed(layout))
        }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        // SAFETY: as the caller promises.
        self.keep(start, layout).unwrap_or_else(|| unsafe { self.inner.dealloc(start, layout) })
    }

    unsafe fn realloc(&self, start: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as the caller promises.
        unsafe { self.inner.realloc(start, layout, size) }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use rand::prelude::*;

    use super::*;

    /// Counts the bytes that are allocated.
    struct Counting(AtomicUsize);

    // SAFETY: it passes every call on.
    unsafe impl GlobalAlloc for Counting {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            self.0.fetch_add(layout.size(), Relaxed);
            // SAFETY: as the caller promises.
            unsafe { System.alloc(layout) }
        }

        unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
            self.0.fetch_sub(layout.size(), Relaxed);
            // SAFETY: as the caller promises.
            unsafe { System.dealloc(start, layout) }
        }
    }

    #[test]
    fn a_buffer_has_one_owner_at_a_time_and_what_is_kept_is_bounded_and_given_back() {
        const BYTES_MAX: usize = 2 << 20;
        static RECENT: Recent<Counting> = Recent::new(Counting(AtomicUsize::new(0)));
        RECENT.allow(BYTES_MAX);
        let churn = |seed| {
            let (mut rng, mut live) = (StdRng::seed_from_u64(seed), Vec::new());
            for step in (0..2000).rev() {
                let size = (600 << rng.random_range(0..11)) + rng.random_range(0..3);
                let layout = Layout::from_size_align(size, 1 << rng.random_range(0..8)).unwrap();
                // SAFETY: each buffer is used within its size, and freed once with its own layout.
                unsafe {
                    let (start, fill) = (RECENT.alloc_zeroed(layout), rng.random());
                    assert!(start.addr().is_multiple_of(layout.align()));
                    assert!(std::slice::from_raw_parts(start, size) == vec![0; size]);
                    start.write_bytes(fill, size);
                    live.push((start, layout, fill));
                    while live.len() > step.min(rng.random_range(0..20)) {
                        let (start, it, fill) = live.swap_remove(rng.random_range(0..live.len()));
                        assert!(
                            std::slice::from_raw_parts(start, it.size()) == vec![fill; it.size()]
                        );
                        RECENT.dealloc(start, it);
                    }
                }
            }
        };
        std::thread::scope(|scope| (0..3).for_each(|seed| drop(scope.spawn(move || churn(seed)))));
        assert!((1..=BYTES_MAX).contains(&RECENT.inner.0.load(Relaxed)));
        RECENT.empty();
        assert_eq!(
            (RECENT.inner.0.load(Relaxed), RECENT.spare_bytes.load(Relaxed)),
            (0, BYTES_MAX)
        );
    }
}
