# K4: a delayed commit lands in a table that was deleted and made again

**Found by** a model that read the code. [The earlier entry](bug-new-an-intent-and-another-table.md) has the first fixes. It said that a shared folder was already safe.
That was wrong: a pause between the last reading of the table and the creation of the temporary file had the same effect there.

## File systems: fixed

`Bucket::create_version` writes the entry under a hidden name in the log's folder, *then* checks the table's id, and then gives the entry its name by a link, or in HDFS by a rename that may not overwrite.
If the folder is deleted or moved before the check, the check fails. If that happens afterwards, the hidden file goes with it, and the one atomic step fails for lack of a source.
It costs one more reading of the table's metadata, and one more rename and sync.

The test is `no_commit_lands_in_a_table_that_was_made_again_in_a_file_system` in `cli/tests/binary/commit_safety.rs`.

A model that reviewed it found this sound by reading, provided that the log's folder goes. Deleting only its visible files would leave the staged one, and the fault with it.

## Object stores with no atomic rename: no fix is possible

This covers ordinary S3 buckets.

1. Both formats define version N as the object of a fixed name. So some request R of ours creates that name.
2. The network may hold R for any time after we have sent it, and our process may be dead by then. So only R's own conditions can stop it.
3. Take two histories. In one, R arrives at the table that it was made for. In the other, that table is first deleted, and another gets versions 0 to N-1. R must succeed in the first, or no join could commit.
4. A put, and the completion of a multipart upload, can have a condition only on their own key, which is absent in both. Deleting objects aborts no upload. So R succeeds in the second too.
5. In such a store only a copy or a composition depends on another object. S3 does not promise that it reads its source and creates its target at one instant, so step 3 applies between the two.
   It was also [tried](bug-new-an-intent-and-another-table.md#a-conditional-copy-was-tried-and-loses-commits): a server ignored the copy's condition, and a rival's commit was silently lost.
6. Deleting the entry afterwards needs a live process, and would leave a gap under any commit that was built on it.

A signature's expiry bounds the delay by a clock, but a table can be made again in less. A catalog removes the fault, since it checks the table's UUID in the same step.
`a_write_that_has_landed_in_another_table_is_not_reported_as_committed` in `table_logs.rs` demands exit code 3, and has the expected failure again.

## Object stores with an atomic rename: fixed

The proof first claimed all object stores. A model that reviewed it found that too broad. Step 5 overlooked the renames of Azure with a hierarchical namespace and of S3's directory buckets, and Google's move of an object.
Each can require an absent target, so these stores now commit as a file system does (`storage/src/next_version.rs`).

`object_store` has none of the three requests, and hides the endpoint that it has chosen. Deriving that again would have repeated its configuration, so the rename is modelled on a request that the library has just made (`stores/renames.rs`).

None of the real services could be tried, and a server that ignored the condition would lose commits. So each commit first tries the rename on two objects of one byte.
It must be refused for a taken name, succeed for a free one, and remove its source. Otherwise the commit is a conditional write as before, with this fault.
The last check is needed because a server that does not know S3's `?renameObject` sees an empty conditional write, which passes the other two.
The trial also covers a writer that may not delete, and a network with no route to Azure's `dfs` endpoint.
Its first version mishandled [silence](bug-b193-a-trial-rename-gets-no-answer.md), [bucket policies](bug-b194-a-staged-commit-is-denied.md) and [throttling](bug-b195-a-throttled-trial-rename.md).

**Cost.** About eleven more small requests for each commit in those stores, and one more reading of the table's metadata. Azure with a flat namespace pays four. A writer that may not delete leaves the two objects behind. Ordinary S3 buckets pay nothing.

**Tests.** Those of `cli/tests/binary/atomic_renames.rs`, against an imitation of the three interfaces that checks no signature. The commit landed in each before the fix.
