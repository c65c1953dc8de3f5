# B612: `recover` calls an attached table lost if one of its files has moved

**This bug is open.** It was found by an independent review by a model.

**How it shows.** An attached file is copied to other workers, and its first holder retires. After a loss of the coordinators, `recover` exits with 1 and the table cannot be read, though two workers have the file.

**The cause.** A manifest keeps the holders of the time when it was written, and only those of stored files are corrected. A worker that has some file of the table is not searched for others.

**The test** is `a_recovery_finds_an_attached_file_that_has_moved` in `cases_recovery.py`, which is expected to fail.
