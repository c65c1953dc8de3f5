# A net under the attach: a design that is not built

## The problem

[The attach's rules](what-an-attach-may-conclude.md) still rest on inference. Two restores look exactly like a user's own act ([U2](bug-u2-a-restored-disk.md)), and the commit then deletes the last copies. The wanted rule is: an inference may take a file out of a table, but may not destroy it. A file that leaves a replicated table keeps its managed copies for seven days, unless the user drops the table or passes `--accept-deletions`.

Nothing below was built or measured. It needs a stored change to what a replacement means for a recovery, which was being rewritten at the same time.

## Options

| Where the files stay | For | Against |
|---|---|---|
| The whole replaced version, under its fallback name | It needs no new file and no copy, and `export`, `sql` and `drop` work on it. | Seven more versions of the table in the catalog, each looked up, repaired and moved by itself. An expired file is a lost own copy in up to seven of them. Rebalancing one breaks its hard links with the others. |
| Hidden files of the new version | One version, and links that exist already. | Nothing reads hidden files, so reading back is a new feature. Managed copies know only the positions of visible files. |
| A lease on the replaced version | It exists. | It lasts a day, no manifest has it, and a lease has no name to read by. |
| The replaced version under its fallback name, cut down to the files that left | It costs only what has left. | A join or a lease may still need the whole version, so the cut has to wait for them. |

The last is the one to build.

## Steps

1. `Inheritance` already sees each file that leaves or is rewritten by inference. The draft lists their positions in the earlier version. Those under `--accept-deletions` are not listed. An attach without `--replicate` lists the unlisted files of a replicated version too.
2. `JobCommand::Replicate` and `Publish` gain that list and a time, empty by default. If there is one, the commit sets the earlier version aside (`Tables::set_aside`), and records it as renamed, not as dropped. Its manifest is written again with the time, so a recovery neither gives it the name back nor keeps it for ever.
3. Once nothing reads it, a command cuts it down to that list, and clears its owners, so that no search looks for them. A sweep deletes its other names, which are hard links.
4. A file that had two copies of the user's and no managed one has nothing to keep, and is not listed.
5. The leader drops it after its time, as it does a temporary table. `drop` of the table drops these too. Nothing else does: if room is short, the attach's obstacle names the oldest and the `drop` that frees it.
6. The summary says how many files left, and the name under which to read them.

## What else must change

- The audit and the trials of many nights compare `tables` with their own record, and must expect these names.
- The sizing guide needs the room: seven nights of expired and rewritten files, in two copies. A table that is written anew each night would take fourteen times its size, so it will want `--accept-deletions`.
- The changelog must say that deleted files stay readable for that long, and that `drop` erases them.

## Its check

`attach_nights` draws a user's acts and disks' faults, and asserts the table's bytes. Add the two restores that look like a user's act, and assert that every byte that was ever attached is in some table. The simulator's user still deletes no file, and its workers have no landmarks.
