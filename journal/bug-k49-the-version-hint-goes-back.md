# K49: Iceberg's version hint can go back behind another program's commit

**Found by** a model that reviewed [the hint's protocol](bug-new-unknown-is-never-committed.md#what-is-still-open). It takes HDFS or a shared folder, and another program that commits during a join in spite of `--sole-writer`.
Nothing is lost. Spark and lazyjoin look past the hint, and the next commit or repeat mends it. Until then pyiceberg reads the version before.

## The ways to write the hint

pyiceberg needs the hint, so after committing N some operation W of ours must put N there. Hold W after our last check, let the other program commit N+1 and write its hint, release W, and kill our process.
W must succeed if there is no other program. So to be safe it must depend on something that the program has changed. That is only its own new files, and the file at the hint's name.

| W | Depends on | Outcome |
|---|---|---|
| a rename over the hint, or an exchange | its source, which the program does not touch | the hint goes back |
| a deletion, and then a creation if absent | nothing, for the deletion | hold both, and the hint goes back |
| a write through a handle that was opened before the check | the file's identity | safe only if the program replaces the file. HDFS cannot overwrite in place. Elsewhere a reader or a power cut can meet half a write, in every commit and not only in this race |
| a rename whose source has the name of version N+1 | that name | the source would itself be taken for a commit |

Neither POSIX nor HDFS has an operation on one name with a condition on another, or on contents. A lock or a lease does not keep the program from deleting the hint.
A catalog has no hint.

The second half of `a_late_write_of_the_hint_hides_no_commit_in_a_store_that_cannot_replace_on_a_condition` in `cli/tests/binary/table_logs.rs` had been made to accept the fault. It is an expected failure again.

## The write in place fails too

A model that reviewed this entry thought the third way safe in a shared folder, since Hadoop replaces the hint. So we tried it on ext4 against readers, with no other writer.

| Write | A reader |
|---|---|
| `1999` and `2000` in turn | saw no mixture in 15 million reads, though Linux does not promise that |
| `10` over `9`, after pyiceberg 0.12 has opened the hint | **reads `1`**, since it keeps the length that it saw, and would return the table's first version |

Padding does not help, since pyiceberg puts the hint's text into the file's name as it is. So no fix is whole:

1. The commit of version 10 must change what the hint's name leads to. That is a change of the file's bytes, or of the name's entry in its folder.
2. A change of the bytes misleads an ordinary reader, as above. HDFS can only truncate and append, which shows an empty hint in between, and for good after a crash.
3. Over an entry that exists, both file systems offer only a rename and a deletion, and neither can depend on which file the name has. Held until another program has written its hint, they replace or delete that hint.

In a shared folder, writing in place while the number keeps its length would make the fault rarer. We left that out: it needs a second protocol among lazyjoin's own late writers, and would change hard-linked backups.

`a_late_writer_puts_no_older_number_back_in_a_shared_folder` in `iceberg/write/hint.rs` now has the expected failure in a real folder too.

## The latest review

A model that reviewed this argument found no fault in it.
