# B990: accepted deletions on one worker accept a backup on another

**Found by.** A model that tested the release binary.

**How it showed.** A file of a replicated table lies on two workers. The user deletes the first one's copy, and the second comes back from a backup with older bytes. An attach with no flag is refused, and names the second. With `--accept-deletions` for only the first, it exits with 0, takes the older rows, and erases the managed copy of the newer ones.

**Cause.** For a file with other bytes, `Inheritance::unlisted` and `leaving` take the word of any owner, even one that does not have those bytes.

**Fix.** One module, `attach/acceptance.rs`, now says how far the flag reaches: it is the user's word about the disk that a named worker sees. Other bytes need a named worker that lists them. A lost file needs each owner's own word. An erasure needs both.

The fix of [B987](bug-b987-one-owners-word-erased-a-file.md) had a regression with the same cause. On a shared `--input` every worker is an owner, so one name no longer erased a file or ended a refusal, and each refusal named one more worker. A word now covers the owners that had the named worker's landmark and still have the same one. Both are needed: the first alone would cover a worker that has since been given another disk, and the second alone one whose own disk was lost.

A refusal names all doubted owners of its file. It does not gather those of other files, since a user who has deleted this one would paste the list and erase another worker's lost files.

**Tests.** `accepted_deletions_do_not_accept_a_backup_on_another_worker`, `a_rewritten_file_is_kept_unless_all_its_owners_are_named`, `one_workers_accepted_deletions_speak_for_a_shared_input` and `a_refusal_names_every_owner_of_the_file_that_it_doubts`.

**Cost.** To erase a rewritten file at once, name all its owners that have disks of their own.
