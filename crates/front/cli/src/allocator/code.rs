//! Takes the binary's own code and constants out of this process's resident memory. They stay in the
//! kernel's page cache, from which a page is mapped again when it is next used.

#[cfg(target_os = "linux")]
pub fn unmap() {
    use std::ffi::{c_int, c_void};

    unsafe extern "C" fn first(object: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
        // SAFETY: the loader passes a description of a loaded object, with so many headers.
        let (base, segments) = unsafe {
            let object = &*object;
            (
                object.dlpi_addr,
                std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()),
            )
        };
        let page = rustix::param::page_size();
        for segment in segments {
            let start = (base + segment.p_vaddr) as usize;
            let end = (start + segment.p_filesz as usize) / page * page;
            let start = start.next_multiple_of(page);
            if segment.p_type == libc::PT_LOAD && segment.p_flags & libc::PF_W == 0 && start < end {
                // SAFETY: the pages lie wholly in a segment that was never writable, not even for
                // relocations. So they come back from the file as they are now.
                unsafe { libc::madvise(start as *mut c_void, end - start, libc::MADV_DONTNEED) };
            }
        }
        // The program itself comes first, and this ends the search.
        1
    }
    // SAFETY: the callback keeps nothing that it is given.
    unsafe { libc::dl_iterate_phdr(Some(first), std::ptr::null_mut()) };
}

#[cfg(not(target_os = "linux"))]
pub fn unmap() {}
