# B974: new workers on a shared input count as second copies

**Found by** a model that tested the release binary.

**How it shows.** Workers share one `--input`, and a table is attached with `--replicate`. Then a worker is added after the newest file was written again. Or all workers are replaced, and `scrub` runs. Five of six files lose every managed copy, and `status` calls none short. When the user deletes those files, the table cannot be read.

**The cause.** After the attach, only a common landmark shows that two workers see one disk. In the first case its file is gone. In the second, the landmarks left with their workers, and the new ones choose different files. So both are credited, and the managed copy is trimmed as a third.

**The fix.** Copies are compared file by file, by [their write marks](bug-b834-rot-and-a-change-of-mode.md). A search credits no copy whose mark is that of one that counts, and records the marks of those that it credits. A recorded mark can be out of date, so a trim compares the two that its own readings give. If they are equal, it strikes one of those and keeps the managed copy.

**The test** is `a_new_worker_on_a_shared_input_is_no_second_copy_whatever_was_touched`.

**The cost** is 8 bytes for each file in two messages and a command. A file that was touched since the attach counts twice from a new worker's search until that trim, and for longer if it has no managed copy just then.
