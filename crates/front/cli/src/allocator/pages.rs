//! Serves large allocations from `mmap`, and reuses their freed pages, up to a bound in bytes.
//!
//! Each fresh page costs a page fault, and scans and joins free and allocate their buffers many
//! times a second. glibc can keep freed pages too, but it does so for each arena separately, with
//! no bound on the total. Here all threads share one best-fit list of free address ranges.
//!
//! While the bound is far off, the list is refilled with whole huge pages. One fault then brings 2 MiB, and
//! threads seldom stop each other to change the address space.

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::{BTreeMap, BTreeSet};
use std::ptr;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::mm::{self, MapFlags, ProtFlags};

/// Allocations from this size on are served here. It is at least a page on every system, and larger
/// than a node of the B-trees below, whose allocation would otherwise deadlock on the lock.
const LARGE_BYTES_MIN: usize = 64 << 10;
const ALIGN_MAX: usize = 4 << 10;
/// Free pages that are kept even beyond the bound, so that a process at its bound does not fault in
/// every buffer afresh.
const FREE_BYTES_MIN: usize = 2 << 20;
/// While memory is set aside, the system's allocator gives back what it keeps before so much is mapped.
const TRIM_BYTES_MIN: usize = 4 << 20;
/// The bound in a process that runs no worker.
const BYTES_MAX_DEFAULT: usize = 32 << 20;
/// From this size, a buffer that has no free range to move to is remapped, and never held twice.
#[cfg(target_os = "linux")]
const REMAP_BYTES_MIN: usize = 1 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A refill adds an eighth of what is in use, up to this.
const REFILL_BYTES_MAX: usize = 64 << 20;

/// The global allocator. It passes small allocations on to the system's allocator.
pub struct PageRecycler(Mutex<Pages>);

/// The free address ranges, indexed in two ways. Adjacent ranges are always merged.
struct Pages {
    /// The end of each free range, by its start, for merging neighbours.
    ends: BTreeMap<usize, usize>,
    /// `(length, start)` of each free range, for finding the best fit.
    by_length: BTreeSet<(usize, usize)>,
    free_bytes: usize,
    used_bytes: usize,
    used_bytes_peak: usize,
    /// The bound on used and free pages together.
    bytes_max: usize,
    /// What comes off that bound for now.
    set_aside_bytes: usize,
    uses_huge_pages: bool,
}

impl PageRecycler {
    pub const fn new() -> PageRecycler {
        PageRecycler(Mutex::new(Pages {
            ends: BTreeMap::new(),
            by_length: BTreeSet::new(),
            free_bytes: 0,
            used_bytes: 0,
            used_bytes_peak: 0,
            bytes_max: BYTES_MAX_DEFAULT,
            set_aside_bytes: 0,
            uses_huge_pages: false,
        }))
    }

    /// Free pages are kept while they and the used ones come to no more than this.
    pub fn keep_up_to(&self, bytes: usize) {
        self.pages().bytes_max = bytes;
    }

    /// It has no effect on a system that has none, or where they are switched off.
    pub fn use_huge_pages(&self) {
        self.pages().uses_huge_pages = cfg!(target_os = "linux");
    }

    /// Lowers that bound by `bytes`, or raises it again if they are negative.
    pub fn set_aside(&self, bytes: isize) {
        let mut pages = self.pages();
        pages.set_aside_bytes = pages.set_aside_bytes.saturating_add_signed(bytes);
    }

    pub fn return_free_pages(&self) {
        let mut pages = self.pages();
        pages.used_bytes_peak = pages.used_bytes;
        pages.unmap_down_to(0);
    }

    fn pages(&self) -> MutexGuard<'_, Pages> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the pages' address, or null, and whether they are freshly mapped and therefore zero.
    /// If it can, it takes them from a free range of `roomy_bytes`, so that they can grow in place.
    fn allocate(&self, bytes: usize, roomy_bytes: usize) -> (*mut u8, bool) {
        let mut pages = self.pages();
        if let Some(start) = pages.take_best_fit(bytes, roomy_bytes) {
            return (ptr::with_exposed_provenance_mut(start), false);
        }
        if let Some(start) = pages.take_from_refill(bytes) {
            return (ptr::with_exposed_provenance_mut(start), true);
        }
        pages.note_used(bytes);
        let is_short = pages.set_aside_bytes > 0;
        drop(pages);
        if is_short && bytes >= TRIM_BYTES_MIN {
            super::glibc::return_free_pages();
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the system chooses an address that is not in use.
        let mapped =
            unsafe { mm::mmap_anonymous(ptr::null_mut(), bytes, access, MapFlags::PRIVATE) };
        match mapped {
            Ok(start) => (start.cast(), true),
            Err(_) => {
                self.pages().used_bytes -= bytes;
                (ptr::null_mut(), false)
            }
        }
    }

    /// Resizes in place or by remapping. Returns `None` if the caller must copy the contents.
    ///
    /// # Safety
    /// `start` must be a live allocation of `old` bytes, which is not used again unless this fails.
    unsafe fn resize(&self, start: *mut u8, old: usize, new: usize) -> Option<*mut u8> {
        let (mut pages, address) = (self.pages(), start.expose_provenance());
        if new < old {
            pages.give(address + new, old - new);
        }
        if new <= old || pages.take_at(address + old, new - old) {
            return Some(start);
        }
        #[cfg(target_os = "linux")]
        if old >= REMAP_BYTES_MIN
            && pages.best_fit(new).is_none()
            && pages.refill_bytes(new).is_none()
        {
            // SAFETY: the pages are the caller's, and stay as they are if this fails.
            let moved = unsafe { mm::mremap(start.cast(), old, new, mm::MremapFlags::MAYMOVE) };
            return moved.ok().map(|moved| moved.cast()).inspect(|_| pages.note_used(new - old));
        }
        None
    }
}

/// Maps a whole number of huge pages, at an address where one can begin.
fn map_huge_pages(bytes: usize) -> Option<usize> {
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the system chooses an address that is not in use, and only parts of that mapping are changed.
    unsafe {
        let mapped =
            mm::mmap_anonymous(ptr::null_mut(), bytes + HUGE_PAGE_BYTES, access, MapFlags::PRIVATE)
                .ok()?;
        // The last such address is next to the previous mapping, so that their free ranges can merge.
        let before = HUGE_PAGE_BYTES - mapped.addr() % HUGE_PAGE_BYTES;
        let start = mapped.byte_add(before);
        mm::munmap(mapped, before).ok();
        if before < HUGE_PAGE_BYTES {
            mm::munmap(start.byte_add(bytes), HUGE_PAGE_BYTES - before).ok();
        }
        #[cfg(target_os = "linux")]
        mm::madvise(start, bytes, mm::Advice::LinuxHugepage).ok();
        Some(start.expose_provenance())
    }
}

/// The size of a large allocation, rounded up to whole pages. `None` for a small allocation.
fn paged(layout: Layout) -> Option<usize> {
    (layout.size() >= LARGE_BYTES_MIN && layout.align() <= ALIGN_MAX)
        .then(|| layout.size().next_multiple_of(rustix::param::page_size()))
}

// SAFETY: a layout alone decides who serves it, and a range is either free or has one owner.
unsafe impl GlobalAlloc for PageRecycler {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as the caller promises.
        paged(layout).map_or_else(|| unsafe { System.alloc(layout) }, |it| self.allocate(it, it).0)
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let (start, is_zero) = match paged(layout) {
            Some(bytes) => self.allocate(bytes, bytes),
            // glibc's `calloc` takes a lock where its `malloc` has a cache for each thread. The
            // compiler would turn this back into `calloc` if it saw through.
            // SAFETY: as the caller promises.
            None => (std::hint::black_box(unsafe { System.alloc(layout) }), false),
        };
        if !is_zero && !start.is_null() {
            // SAFETY: so many bytes were just allocated.
            unsafe { start.write_bytes(0, layout.size()) };
        }
        start
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        match paged(layout) {
            Some(bytes) => self.pages().give(start.expose_provenance(), bytes),
            // SAFETY: as the caller promises.
            None => unsafe { System.dealloc(start, layout) },
        }
    }

    unsafe fn realloc(&self, start: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises a live allocation of `layout`, and a valid size.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            let resized = match (paged(layout), paged(wanted)) {
                (None, None) => Some(System.realloc(start, layout, size)),
                (Some(old), Some(new)) => self.resize(start, old, new),
                _ => None,
            };
            resized.unwrap_or_else(|| {
                // A buffer that has grown will probably grow again.
                let moved = paged(wanted).map_or_else(
                    || System.alloc(wanted),
                    |it| self.allocate(it, it.saturating_mul(4)).0,
                );
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(start, size.min(layout.size()));
                    self.dealloc(start, layout);
                }
                moved
            })
        }
    }
}

impl Pages {
    fn best_fit(&self, bytes: usize) -> Option<usize> {
        self.by_length.range((bytes, 0)..).next().map(|&(_, start)| start)
    }

    fn take_best_fit(&mut self, bytes: usize, roomy_bytes: usize) -> Option<usize> {
        self.best_fit(roomy_bytes)
            .or_else(|| self.best_fit(bytes))
            .filter(|&start| self.take_at(start, bytes))
    }

    /// How much to map in huge pages for a buffer of this size, unless that could pass the bound. A very large
    /// buffer is often reserved and never filled, and is remapped when it grows, so it keeps small pages.
    fn refill_bytes(&self, bytes: usize) -> Option<usize> {
        let wanted = (self.used_bytes / 8)
            .min(REFILL_BYTES_MAX)
            .max(bytes)
            .next_multiple_of(HUGE_PAGE_BYTES);
        let fits = self.set_aside_bytes == 0
            && self.used_bytes + self.free_bytes + wanted <= self.bytes_max;
        (self.uses_huge_pages && bytes <= REFILL_BYTES_MAX && fits).then_some(wanted)
    }

    /// The lock is held meanwhile, or all threads that found no range would map one each.
    fn take_from_refill(&mut self, bytes: usize) -> Option<usize> {
        let length = self.refill_bytes(bytes)?;
        let start = map_huge_pages(length)?;
        self.used_bytes += length;
        self.used_bytes_peak = self.used_bytes_peak.max(self.used_bytes);
        self.give(start + bytes, length - bytes);
        Some(start)
    }

    /// Takes `bytes` from the free range that begins at `start`. Returns false if there is no such
    /// range, or it is too short.
    fn take_at(&mut self, start: usize, bytes: usize) -> bool {
        let Some(&end) = self.ends.get(&start).filter(|&&end| end - start >= bytes) else {
            return false;
        };
        self.remove_free(start, end);
        self.insert_free(start + bytes, end);
        self.note_used(bytes);
        true
    }

    /// Adds a range to the free ones, and merges it with its neighbours.
    fn give(&mut self, mut start: usize, bytes: usize) {
        let mut end = start + bytes;
        if let Some(&after) = self.ends.get(&end) {
            self.remove_free(end, after);
            end = after;
        }
        if let Some((&before, _)) = self.ends.range(..start).next_back().filter(|it| *it.1 == start)
        {
            self.remove_free(before, start);
            start = before;
        }
        self.insert_free(start, end);
        self.used_bytes -= bytes;
        self.keep_bound();
    }

    fn note_used(&mut self, bytes: usize) {
        self.used_bytes += bytes;
        self.used_bytes_peak = self.used_bytes_peak.max(self.used_bytes);
        self.keep_bound();
    }

    /// Unmaps free pages beyond the bound. The total is also held to a quarter above the peak use,
    /// because any more free pages than that are fragments that fit no request.
    fn keep_bound(&mut self) {
        let bytes_max = self.bytes_max.saturating_sub(self.set_aside_bytes);
        let bytes_max = bytes_max.min(self.used_bytes_peak + self.used_bytes_peak / 4);
        self.unmap_down_to(bytes_max.saturating_sub(self.used_bytes).max(FREE_BYTES_MIN));
    }

    /// The shortest ranges go first, being the least likely to fit.
    fn unmap_down_to(&mut self, free_bytes_max: usize) {
        while self.free_bytes > free_bytes_max
            && let Some(&(length, start)) = self.by_length.first()
        {
            let excess = (self.free_bytes - free_bytes_max).next_multiple_of(LARGE_BYTES_MIN);
            let cut = excess.min(length);
            // SAFETY: the pages are mapped, and nothing refers to them.
            if unsafe { mm::munmap(ptr::with_exposed_provenance_mut(start), cut) }.is_err() {
                return;
            }
            self.remove_free(start, start + length);
            self.insert_free(start + cut, start + length);
        }
    }

    fn insert_free(&mut self, start: usize, end: usize) {
        if start < end {
            self.ends.insert(start, end);
            self.by_length.insert((end - start, start));
            self.free_bytes += end - start;
        }
    }

    fn remove_free(&mut self, start: usize, end: usize) {
        self.ends.remove(&start);
        self.by_length.remove(&(end - start, start));
        self.free_bytes -= end - start;
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn buffers_keep_their_bytes_and_free_pages_keep_to_the_bound() {
        churn(&PageRecycler::new());
    }

    #[test]
    fn so_they_do_in_huge_pages() {
        let recycler = PageRecycler::new();
        recycler.use_huge_pages();
        churn(&recycler);
    }

    fn churn(recycler: &PageRecycler) {
        const BYTES_MAX: usize = 12 << 20;
        let mut rng = StdRng::seed_from_u64(1);
        recycler.keep_up_to(BYTES_MAX);
        let layout = |size| Layout::from_size_align(size, 8).unwrap();
        let (mut live, mut most_free_bytes) = (Vec::<(*mut u8, usize, u8)>::new(), 0);
        for _ in 0..2000 {
            let (bits, fill) = (rng.random_range(14..23), rng.random());
            let size = rng.random_range(1..1 << bits);
            let old = Some(rng.random_range(0..24)).filter(|&at| at < live.len());
            // SAFETY: each buffer is used within its size, and freed once with its own layout.
            unsafe {
                let (start, kept, expected) = match old.map(|at| live.swap_remove(at)) {
                    None => (recycler.alloc_zeroed(layout(size)), size, 0),
                    Some((start, old, fill)) if rng.random() => {
                        (recycler.realloc(start, layout(old), size), size.min(old), fill)
                    }
                    Some((start, old, _)) => {
                        recycler.dealloc(start, layout(old));
                        continue;
                    }
                };
                assert!(std::slice::from_raw_parts(start, kept) == vec![expected; kept]);
                start.write_bytes(fill, size);
                live.push((start, size, fill));
            }
            let pages = recycler.pages();
            let used_bytes: usize = live.iter().filter_map(|it| paged(layout(it.1))).sum();
            assert_eq!(pages.used_bytes, used_bytes);
            assert!(pages.free_bytes <= BYTES_MAX.saturating_sub(used_bytes).max(FREE_BYTES_MIN));
            most_free_bytes = pages.free_bytes.max(most_free_bytes);
        }
        assert!(most_free_bytes > FREE_BYTES_MIN);
        recycler.return_free_pages();
        assert!(recycler.pages().ends.is_empty());
    }
}
