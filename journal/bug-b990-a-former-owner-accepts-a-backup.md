# B990: accepted deletions on one worker accept a backup on another

**Found by.** A model that tested the release binary.

**How it shows.** A file of a replicated table lies on two workers. The user deletes the first one's copy, and the second comes back from a backup with older bytes. An attach with no flag is refused, and names the second. With `--accept-deletions` for only the first, it exits with 0, takes the older rows, and erases the managed copy of the newer ones.

**Cause.** For a file with other bytes, `Inheritance::unlisted` and `leaving` take the word of any owner, even one that does not have those bytes.

**It is open.**
