//! Takes the binary's own code and constants out of this process's resident memory. They stay in the
//! kernel's page cache, from which a page is mapped again when it is next used.
//!
//! This frees nothing, for the machine or for a container. It only keeps code that is no longer in use
//! from counting towards the resident size, by which the bound on a worker is stated.
#![cfg_attr(not(target_os = "linux"), allow(dead_code))]

use std::ops::Range;
use std::sync::OnceLock;

static SEGMENTS: OnceLock<Vec<Range<usize>>> = OnceLock::new();

/// Finds what [`unmap`] may drop. Call it early, while the list of mappings is short.
pub fn find() {
    let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap_or_default();
    let mut segments = read_only_segments();
    segments.retain(|it| is_as_in_its_file(it, &mappings));
    SEGMENTS.get_or_init(|| segments);
}

pub fn unmap() {
    for segment in SEGMENTS.get().into_iter().flatten() {
        // SAFETY: the pages are not writable, and are as in their file, from which they come back.
        unsafe { libc::madvise(segment.start as *mut _, segment.len(), libc::MADV_DONTNEED) };
    }
}

/// The program's headers do not show this. A packed binary's code is in anonymous memory, and
/// relocations in code make private copies of pages. Either would be lost.
fn is_as_in_its_file(segment: &Range<usize>, mappings: &str) -> bool {
    let (mut is_inside, mut file_bytes) = (false, 0);
    for line in mappings.lines() {
        let address = |text| usize::from_str_radix(text, 16).unwrap_or(0);
        match Vec::from_iter(line.split_whitespace())[..] {
            ["Anonymous:" | "Swap:", size, _] if is_inside && size != "0" => return false,
            [range, _, _, _, inode, ..] if let Some((start, end)) = range.split_once('-') => {
                let shared = address(start).max(segment.start)..address(end).min(segment.end);
                is_inside = !shared.is_empty();
                file_bytes += if inode == "0" { 0 } else { shared.len() };
            }
            _ => {}
        }
    }
    file_bytes == segment.len()
}

/// The whole pages of the program's segments that are not writable.
#[cfg(target_os = "linux")]
fn read_only_segments() -> Vec<Range<usize>> {
    use std::ffi::{c_int, c_void};

    unsafe extern "C" fn first(it: *mut libc::dl_phdr_info, _: usize, out: *mut c_void) -> c_int {
        // SAFETY: the loader passes a description of a loaded object, with so many headers, and the
        // list that it was given.
        let (base, segments, out) = unsafe {
            let headers = std::slice::from_raw_parts((*it).dlpi_phdr, (*it).dlpi_phnum.into());
            ((*it).dlpi_addr, headers, &mut *out.cast::<Vec<Range<usize>>>())
        };
        let page = rustix::param::page_size();
        for segment in segments {
            let start = (base + segment.p_vaddr) as usize;
            let end = (start + segment.p_filesz as usize) / page * page;
            let start = start.next_multiple_of(page);
            if segment.p_type == libc::PT_LOAD && segment.p_flags & libc::PF_W == 0 && start < end {
                out.push(start..end);
            }
        }
        // The program itself comes first, and this ends the search.
        1
    }
    let mut found = Vec::<Range<usize>>::new();
    // SAFETY: the callback keeps nothing that it is given.
    unsafe { libc::dl_iterate_phdr(Some(first), (&raw mut found).cast()) };
    found
}

#[cfg(not(target_os = "linux"))]
fn read_only_segments() -> Vec<Range<usize>> {
    Vec::new()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pages_that_are_as_in_their_file_are_dropped() {
        let mappings = "1000-3000 r-xp 00000000 08:01 77 /bin/lazyjoin\nAnonymous: 0 kB\n\
            3000-5000 r-xp 00002000 08:01 77 /bin/lazyjoin\nAnonymous: 4 kB\n\
            5000-7000 r-xp 00000000 00:00 0\nAnonymous: 0 kB\n";
        assert!(is_as_in_its_file(&(0x1000..0x3000), mappings));
        for segment in [0x2000..0x4000, 0x5000..0x6000, 0x8000..0x9000] {
            assert!(!is_as_in_its_file(&segment, mappings), "{segment:x?}");
        }
    }
}
