# Edits take turns, and keep what they have written

**Problem.** The end of an edit was one piece of work: recut, copy, link, read back, commit. Any rival or new leader threw all of it away ([B694](bug-b694-a-large-append-starved.md), [B695](bug-b695-a-partitioned-result-never-ended.md)).

| Option | Verdict |
|---|---|
| One turn for all of it | Not built. A one-row insert would wait for a large append's recut and copies, and behind a stuck one for that job's stall timeout. |
| Keep the written files, with no turns | Not built. The links still race, and a burst of n appends links the table n²/2 times. |
| Keep the files, and take turns only to link and commit | Chosen. An edit that is alone runs as before. One that stands still holds up nobody. |
| Delete what is thrown away | Not built. No file of a running job may be deleted, since a commit that a lost quorum has forgotten may name it. It was easier to throw less away. |
| Log the recut files | Not built. It takes a stored command, and then another for each copy. |
| Workers remember their recuts, and a new leader lists the copies | Chosen, with no stored change. Locally a job of 19 s took 21 s through four restarts. |

A job that reads its own table fails if a rival commits first. It therefore still races, unless whoever has the turn has already been overtaken.

**A wrong guess.** A worker recognizes a recut only if the batch is the same, and batches seemed to follow from the catalog alone. In the simulator a late third copy of one segment changed three of four batches. Now a file's first two holders are preferred. Other batches, as after a worker's death, are still written again, within the budget for repeats.
