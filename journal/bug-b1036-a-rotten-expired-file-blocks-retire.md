# B1036: a rotten copy of an expired file blocks every retirement

**Found by.** A model that tested the release binary.

**How it shows.** The only managed copy of a file has rotted unnoticed, and the file expires. The table of [the files that left](a-net-under-the-attach.md) then lacks it. Until that table is dropped, `retire` is refused for any worker, `recover` exits with 1, and `export` gives none of its other files. Before the net, the file simply left.

**Cause.** The attach keeps what the catalog believes to be stored, and a kept table that lacks a file is treated like any other that does.

**It is open.** `a_rotten_copy_of_a_file_that_has_expired_does_not_hold_up_a_retirement` is expected to fail.
