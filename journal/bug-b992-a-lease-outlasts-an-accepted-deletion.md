# B992: an accepted deletion outlasts its attach under a lease

**Found by.** A model that tested the release binary.

**How it shows.** A reader has leased a replicated table. The user deletes a file, and attaches with `--accept-deletions`, which is to erase its managed copies at once. They stay until the lease ends, which may take a day, and the file even gets a second one. The summary says that nothing is kept, and has no warning.

**Cause.** A leased version gets no tombstone, and only a drop ends a lease early. The two promises conflict, and nothing says which wins.

**It is open.**
