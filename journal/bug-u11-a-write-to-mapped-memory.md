# U11: an attach skipped a file that was written through mapped memory

**Found by.** The model that built [the records](attaching-again.md), which made it an assumption.

**How it showed.** A program had a file mapped, and its pages were dirty when an attach read it. A later write changed no time, so the next attach kept the old checksum and exited with 0. Joins then failed until a third attach.

**Cause.** The kernel sets a file's times only at the first write to a clean page.

**Fix.** Before an attach reads a file for a record, it has the file's pages written back. Any later write then faults, and changes the stamp. A file whose sync fails gets no record. `sync_file_range` would spare the flush of the device, but overlayfs does not pass it on.

**Test.** `a_write_to_mapped_memory_that_was_dirty_at_the_last_attach_is_read`, on ext4.

**Cost.** One `fdatasync` for each new or changed file of over 32 KiB, which was not timed. An unchanged file needs none.

**What stays.** tmpfs writes nothing back, and ZFS is said to set the times only when it does. There the assumption of the guarantees remains, as it does for one `write` that lasts for seconds.
