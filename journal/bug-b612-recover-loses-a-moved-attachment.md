# B612: `recover` calls an attached table lost if one of its files has moved

**Found by** an independent review by a model.

**How it shows.** An attached file is copied to other workers, and its first holder retires. After a loss of the coordinators, `recover` exits with 1 and the table cannot be read, though two workers have the file.

**The cause.** A manifest keeps the holders of the time when it was written, and only those of stored files are corrected. A worker that has some file of the table is not searched for others.

**The fix.** `recover` has every worker look for the attached files that would count as missing, and read those that it has. And a worker is searched for all files of a restored table, not only if it has none. That covers a file whose first holder is still there without it.

To write the manifest again for each found copy was the other way. But a worker that is away keeps the old one, and nothing says which of the two is later.

**The tests** are `a_recovery_finds_an_attached_file_that_has_moved` and `a_recovery_finds_the_copies_of_an_attached_file_that_were_made_after_its_attach`.

**The cost** is a new message, one request to each worker for every 16 missing files, and a listing of each restored table's folder when a worker connects.
