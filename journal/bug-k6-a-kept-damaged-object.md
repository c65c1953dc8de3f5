# K6: a worker went on reading its copy of a damaged object after the repair

**Found by** a model that reviewed [kept objects](kept-objects.md), and shown by a model that tested tables in stores.

**How it showed.** One bit of a Delta input was wrong for a night, and was then repaired. The next refresh committed `vAlue-00077`.

**The cause.** The key of a kept copy has the object's ETag, and a Delta or Iceberg file had none.

**The fix.** Such files have [stamps](stamps.md), and a worker keeps nothing of a file that has none. Copies from before the fix cannot be used, since a restart forgets them.
Asking for the ETag before each use of a copy would cure too little: the rows that were joined from the damaged bytes are in the result, and only the file's identity can remove them.

**The fix takes away the trigger of the finder's script,** which ends with no verdict. It needs the damaged night to be incremental and to overlook the damage. But that damage is a rewritten object, as in [K8](bug-k8-a-rewritten-data-file.md), so the night now joins it in full, as `--replace` would. Its control holds.
A copy of the script adds a second damaged night, which is incremental, and finds the damaged bytes on a worker's disk before the repair. 48ea14f5 then commits `vAlue-00077` on both later nights. With the fix they are full and incremental, and both are right.

**The cost** is that of K8.

**The test** is `a_repair_leaves_nothing_of_a_damaged_object_that_could_be_decoded`. It shows that the worker has kept the damaged bytes, repairs the object, and holds the next nights against DuckDB. It fails on 48ea14f5.
