# W26: one worker holds a result's whole list of files

This is fixed but for [the names of the files](#what-is-left). **Found by** a model that listed the promises, and saw that one page made an exception to the bound on memory. That page expected trouble at a million files, and it had never been run.

**How it shows.** It takes far fewer. Two workers with `--memory 16MiB`, whose bound is 80 MiB, wrote a Delta table with one row in each partition. These are single runs of a development build, with the code taken off the peak.

| Files | Columns | The commit | The larger peak |
|--:|--:|--:|--:|
| 15,000 | 33 | 48 MiB | 155 MiB |
| 3,000 | 302 | 10 MiB | 274 MiB |

That is about 300 bytes for each column of each file. Both tables were then attached within the bound, so the page's other fear, that later jobs refuse such a commit, did not hold at this size. The limits are for one action.

**Cause.** The inspection and the commit read all lists of the job into one vector (`storage/src/output/job_folder.rs`), and build the commit from that.

**Options.**

| Option | Against |
|---|---|
| Refuse a result whose list does not fit | It fails an ordinary join after all its work. |
| Leave out statistics once the list is long | Readers could skip no file of the largest tables, and the paths would still have no bound. |
| Keep statistics only for the columns that the table records | The second run suggests that it would help wide tables. It gives no bound. |
| Stream the lists, and build the commit on scratch | This is the fix. A Delta commit is one conditional write, whose body the store's library takes from memory, and both adapters and the refresh take the list whole. |

## The fix

The last option was built. A list of files is now a sequence of checksummed blocks, of which 4 MiB stay in memory and the rest go to a scratch file with no name (`storage/src/spool.rs`).

- A task of the compaction writes its list there. The inspection and the commit read the stored lists as streams, whose format has not changed.
- The check that every file is stored keeps 8 bytes for each object of the listing.
- A Delta commit and a plain list of files are built on scratch too. The store's library takes only slices, so the file is checked and then mapped for the one request. Those pages are the kernel's cache, which `--memory` does not count.
- An Iceberg manifest is still built in memory, so it has fewer files if they are wide.

**It costs** one more request for each stored list of over 128 KiB, and room on scratch that `--scratch` does not count. A commit whose list is over 4 MiB cannot be made by a worker whose disk is full.

**Test.** `a_result_with_a_long_list_of_files_is_committed_within_memory` now passes, and also writes Iceberg.

## What is left

The statistics, which were nearly all of the memory, are bounded. Names are not: a clean-up holds its listing of the job's folder, a refresh holds its record, and `--replace-partitions` holds the partitions.
By their types that is some hundred bytes for each file, whatever its columns. It was not measured.
