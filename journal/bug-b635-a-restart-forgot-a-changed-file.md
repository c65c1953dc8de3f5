# B635: a restart forgot a changed file

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** A write to mapped memory changed a file and none of its times. A join failed and advised `attach --replace`. The worker restarted, that attach did not read the file, and the join failed again.

**Cause.** Which records a reading had disproved was known only in memory.

**Fix.** The worker also spoils that file's records on its disk. A list of disproved files would be one more thing to store and to expire, and to delete all records would have every file read again.

**Test.** Its case in `cases_attaching.py`, and the end of the unit test in `descriptions.rs`.

**Cost.** One pass over the records' headers for each changed file.
