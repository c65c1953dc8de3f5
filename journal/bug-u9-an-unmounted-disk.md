# U9: an unmounted disk was left out

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** Both disks of a mirrored pair, mounted below `--input`, were not mounted after a reboot. `attach --min-copies 2` exited with 0 and half of the rows, though last night's attach had read them. The same happened if the disk was `--input` itself, and an empty subfolder lay beneath it.

**Cause.** Only `--input` itself had a history, and any name in it passed for content.

**Fix.** The catalog remembers each disk that an attach has met on a worker, by its mount point and the inode and time of birth of its top folder. A listing that passes such a place and finds no disk, or another, is a gap, whatever the table is called and whatever has been written there since. And an `--input` with nothing but empty folders is empty.

Landmarks would have served too, but they doubt any table that is written anew while its worker is down. That is right only where a commit deletes copies.

**Test.** `a_disk_below_the_input_that_an_earlier_attach_saw_is_missed_in_namespaces` and `an_input_with_nothing_but_empty_folders_may_be_an_unmounted_disk`.

**Cost.** One field in the catalog, and a `statx` for each folder of each attach. A replaced disk needs `--accept-input` once, even if it has every file. A recovery forgets the record until the next attach.
