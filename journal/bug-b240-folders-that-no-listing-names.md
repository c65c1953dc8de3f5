# B240: a worker kept the folder of a dropped table for good

The audit found it in two of nine long runs of c19fc0fc, once it had [the chaos run's check](one-rig.md) that only the folders of tables remain. No row was wrong and nothing was lost.

## The cause

The leader orders a deletion on every worker that is in session. A worker that was away is told when one of its listings names the job. It lists its sound copies and its intact manifests, so three kinds of folder were in no listing:

- an empty one, as when a surplus copy was trimmed;
- one with only copies that are damaged or were reported lost, which can be as large as any;
- one with only a damaged manifest.

## Options

| Option | Verdict |
|---|---|
| The worker removes empty folders as it lists its store. | Written first, on the guess that the folder was empty: the first record had only its name. It needed a lock against writers. A record of a build with a planted bug then showed a folder with three truncated files. |
| The leader repeats its last 32 deletions to each returning worker, as it does for failed loads. | It misses a longer absence. |
| The worker deletes such a folder if it has a record of the drop. | A record may be false (B100), and failed jobs have none. |
| **The list of manifests also names the folders that have none.** | Chosen. The worker already visits each folder for that list. |

It costs eight bytes for each such folder, once in each session, and a new protocol version. Folders that earlier releases left go too, if the catalog still has their tombstones.

## The test

`a_folder_with_no_sound_file_goes_with_its_table_though_its_worker_was_away` makes all three kinds. On c19fc0fc all three stayed for the 20 s that it was given there.
