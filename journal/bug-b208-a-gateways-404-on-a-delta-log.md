# B208: a gateway's 404 is believed of a Delta log

**Found by** a model that tested the connectors. A proxy answered one read with 404, at 217 of 445 positions in turn, and 16 jobs failed. A 503 in the same place did no harm.
On a Delta log entry the job exited with 2, and once that was the repeat of a committed `--job-id`. On a staged pack it exited with 1, in Iceberg too. No row was lost.

A model that triaged it found worse. One such answer hid a writer that can erase commits, and another let a job id of release 0.1 commit twice.

**The cause.** [B184's fix](bug-b184-a-gateways-404-in-front-of-a-store.md) gave callers two careful methods, and only three used them. Some fifteen other places, and the kernel, believed any 404.

| Option | Verdict |
|---|---|
| Use those methods everywhere | The next caller would forget, and the kernel cannot be told. |
| Do it all in the HTTP client | An answer to a HEAD has no body, and a GET in its place needs a new signature. |
| **Wrap every store that speaks HTTP** | Chosen (`stores/absence.rs`). The careful methods are gone. |

For a read or a deletion, the wrapper believes a 404 that has a `<Code>`. Otherwise it asks by a GET, and then by a listing. If the object is there, it repeats the read once, so one false answer costs no retry of a job's step.
The listing used to be of the whole folder, which for some of the new callers is the whole bucket. Our first version listed the object's own key as a prefix instead, and the test for Azure failed:
there the library drops an object whose key equals the prefix, so it proved every object absent. The prefix is now the key without its last character.
A bare 404 to a listing or a write made a job exit with 2. The HTTP client now turns it into a 502, which the library retries.

**The cost.** Every HEAD that finds nothing is followed by a GET. An endpoint that answers everything with a bare 404 fails a job at its stall timeout, not at once.
A 404 to the trial of an atomic rename still counts as "no such operation", so that commit is a conditional write.

**The tests** are in `gateways.rs`. In three, every other try of each request gets a bare 404, in the dialects of S3, Google and Azure. Two put it on each read of one log entry in turn. All five failed before the fix.
