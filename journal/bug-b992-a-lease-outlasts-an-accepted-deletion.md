# B992: an accepted deletion outlasts its attach under a lease

**Found by.** A model that tested the release binary.

**How it showed.** A reader has leased a replicated table. The user deletes a file, and attaches with `--accept-deletions`, which is to erase its managed copies at once. They stay until the lease ends, which may take a day, and the file even gets a second one. The summary says that nothing is kept, and has no warning.

**Cause.** A leased version gets no tombstone, and only a drop ends a lease early. The two promises conflict, and nothing says which wins.

**Fix.** The lease wins, since to end it would fail a reader of files that nobody has deleted. The attach now warns with the number of files whose erasure waits, and the guide and `attach --help` say so. The rows still stay for that long.

**Test.** `accepted_deletions_say_so_if_a_lease_keeps_their_copies`.

**Cost.** None.
