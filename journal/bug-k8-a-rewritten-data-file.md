# K8: a refresh missed a Delta or Iceberg file that was rewritten with no commit

**Found by** a model that read the code, after which the guarantees assumed it away. A model that tested tables in stores then showed it.

**How it showed.** One letter changed in a data file of a Delta input. The refresh said `unchanged`, and differed from `--replace`.

**The cause.** Such a file was known by its name, its size and what the log says of its addition. Delete files and files of deletion vectors were known by less.

**The fix.** All three kinds get [stamps](stamps.md), and the assumption is deleted. In a file system the stamp has the time of change, since `cp -p` and `rsync -t` put the time of modification back.
An attached Delta or Iceberg table is now pinned as a plain folder is: if a file is rewritten, a join fails and asks for another attach.

**The cost** is one request for each file, in a refresh and in an `attach`. A table that 48ea14f5 attached has no stamps, so as the big table it is joined in full until it is attached again.
On a cluster that was upgraded from that release, the night after the new attach was full too, and the following ones were incremental.

**The tests** are `a_file_of_a_delta_input_that_is_rewritten_in_place_is_joined_again`, which keeps the inode and the time, the last night of `an_iceberg_file_that_is_added_again_with_its_name_and_size_is_read_again`, and the `mishaps` histories. All fail on 48ea14f5.
