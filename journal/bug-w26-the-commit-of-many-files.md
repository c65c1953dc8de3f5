# W26: one worker holds a result's whole list of files

This is open. **Found by** a model that listed the promises, and saw that one page made an exception to the bound on memory. That page expected trouble at a million files, and it had never been run.

**How it shows.** It takes far fewer. Two workers with `--memory 16MiB`, whose bound is 80 MiB, wrote a Delta table with one row in each partition. These are single runs of a development build, with the code taken off the peak.

| Files | Columns | The commit | The larger peak |
|--:|--:|--:|--:|
| 15,000 | 33 | 48 MiB | 155 MiB |
| 3,000 | 302 | 10 MiB | 274 MiB |

That is about 300 bytes for each column of each file. Both tables were then attached within the bound, so the page's other fear, that later jobs refuse such a commit, did not hold at this size. The limits are for one action.

**Cause.** The inspection and the commit read all lists of the job into one vector (`storage/src/output/job_folder.rs`), and build the commit from that.

**Options.** None was built.

| Option | Against |
|---|---|
| Refuse a result whose list does not fit | It fails an ordinary join after all its work. |
| Leave out statistics once the list is long | Readers could skip no file of the largest tables, and the paths would still have no bound. |
| Keep statistics only for the columns that the table records | The second run suggests that it would help wide tables. It gives no bound. |
| Stream the lists, and build the commit on scratch | This is the fix. A Delta commit is one conditional write, whose body the store's library takes from memory, and both adapters and the refresh take the list whole. |

**Test.** `a_result_with_a_long_list_of_files_is_committed_within_memory` is expected to fail.
