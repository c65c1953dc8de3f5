# B862: an old probe vouched for a copy of the bucket

**Found by** a model that tested the release binary, before the probe was released.

**How it showed.** A catalog allowed a job to create tables and not to drop them, so its probe stayed. The bucket was then copied. A job into a new table through the copy committed, exited with 3, and left the table unreadable.

**Cause.** The file of a probe that was found in the catalog counted as much as that of a new one.

**Fix.** A job that finds another's probe has the catalog write a new file of it, by the touch of [B790](bug-b790-an-exact-copy-of-the-bucket.md).

**Test.** `two_servers::nor_through_a_copy_that_has_the_file_of_an_old_probe`.

**Cost.** Two more requests, and two files of the probe that stay.
