# A kept file is copied under the name that it has

**Problem.** The end of a refresh or an edit had four sets of copies: its own under new names, those begun beside its stages, rescues from full disks, and the repairs of its base. They did not know of each other.
A slow disk sent the same file twice, a rival's commit threw away the copies under new names, and a file that no holder had linked could not be copied at all.

**Design.** A job wants one copy of a file, under the name that the file has now, and the new holder links it. The catalog credits that copy, so it outlasts rivals and leaders. A job waits for a repair of the same file that is under way, and no repair begins one that a job wants.
Two of the four sets are gone. One order chooses the workers (`scheduler/copies.rs`):

| | First | Then | Last |
|---|---|---|---|
| Source | a holder that can confirm, and is in time | any that delivers, even if stalled or overdue | one that has failed to send this file |
| Target | a sound one | a slow one, or one that has failed at this file | one that spoils its copies |

| Option | Verdict |
|---|---|
| Keep the new names of an edit's links from one try to the next | Not built. It would have served only rivals, and not leaders or repairs. |
| A registry of all copies under way, fed by heartbeats | Not built. A stale entry would block a repair. Two sets that are made afresh at each tick cannot be stale. |

**Wrong guesses.** Each try of an edit began by trusting every holder to link. With one full disk, the edit took its turn, found that it lacked copies, was overtaken, and failed after eight such rounds. The doubt now outlasts the try.
With two workers, `no_refresh_keeps_a_copy_that_has_rotted` failed. The guess was that nobody found the old name damaged too, but the worker does that by itself. It had linked the rotten file twice, and could not set the second link aside: a rename from one link of a file to another does nothing. Copies under the new name had hidden that, by taking its place.
To choose a slow disk as a source was not enough either: see [B699](bug-b699-nothing-is-copied-from-a-dying-disk.md).

**The oracle.** The simulator took the first copy of each of a job's own names as its activity. It now takes those of an edit's base and result too, as it did for a refresh's base.

**Cost.** A copy that only replaces a late holder is a third copy of the old version until that goes. A new holder takes one more question, to link. Repairs of other tables can wait behind those that a job has taken over.
