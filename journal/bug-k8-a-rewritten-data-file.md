# K8: a refresh missed a Delta or Iceberg file that was rewritten with no commit

**Found by** a model that read the code, after which the guarantees assumed it away. A model that tested tables in stores then showed it.

**How it showed.** One letter changed in a data file of a Delta input. The refresh said `unchanged`, and differed from `--replace`.

**The cause.** Such a file was known by its name, its size and what the log says of its addition. Delete files and files of deletion vectors were known by less.

**The fix.** All three kinds get [stamps](stamps.md), and the assumption is deleted. In a file system the stamp has the time of change, since `cp -p` and `rsync -t` put the time of modification back.
An attached Delta or Iceberg table is now pinned as a plain folder is: if a file is rewritten, a join fails and asks for another attach.

**The cost** is one request for each file, in a refresh and in an `attach`. A table that 48ea14f5 attached has no stamps, so as the big table it is joined in full until it is attached again.
On a cluster that was upgraded from that release, the night after the new attach was full too, and the following ones were incremental.

**The tests** are `a_file_of_a_delta_input_that_is_rewritten_in_place_is_joined_again`, which keeps the inode and the time, the last night of `an_iceberg_file_that_is_added_again_with_its_name_and_size_is_read_again`, and the `mishaps` histories. All fail on 48ea14f5.

## What the fix broke

A model that tested this fix found the first of these regressions, and suspected the others from the code. Each was run on a cluster of three workers, with no change between nights.

| The trigger | 48ea14f5 | With stamps at first | Now |
|---|---|---|---|
| The store refuses one worker's key | `unchanged` | 6 of 8 nights full | `unchanged` |
| One worker lacks the `--shared` folder | `unchanged` | 4 of 4 nights full | `unchanged` |
| Status 500 for a file that the join does not need | `unchanged` | `attach` fails at its stall timeout | `attach` warns after half of it, then `unchanged` |
| Weak ETags | `unchanged` | exit 2, "has changed or gone" | every night full |
| No ETags | `unchanged` | every night full | the same |

Status 400 for an unneeded file held throughout.

**The causes.** A worker left out the files that it could not see, and its answer counted as a success. So the leader took a fact about one worker for a fact about the file.
Any other error failed the whole batch, although no join needs a stamp. A weak ETag was sent in `If-Match`, which it never matches.

**The fixes.** A worker returns what it could stamp, and the leader asks for the rest until three workers have added nothing. If errors stop all progress for half of the stall timeout, the attach goes on with the stamps that it has, and warns.
A weak ETag is no stamp. It does not vouch for the bytes, so those nights must be full.

**Not chosen.** Passing a refusal on as an error would have used the existing rule of three refusals. But one forbidden file would then cost the other 63 their stamps, and an empty mount gives no error at all.
Giving up after three errors of status 500 would be quicker than waiting, but a few seconds of outage would then cost two full nights.

**The cost.** A file that is really absent or forbidden takes up to four requests in place of one. Calm runs take no more.

**The tests** are in `leader/tests/scripted/stamps.rs`, and `a_delta_input_with_weak_etags_is_read_and_never_taken_for_unchanged`. All but the one for a file that no worker can see failed before these fixes.
