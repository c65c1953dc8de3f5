# Refreshes in the simulator

[B25](bug-b25-unchanged-asks-no-holder.md) to [B27](bug-b27-a-silent-holder-counts.md) were successes with too few copies, and the simulator had missed them because it ran no refresh.
The seeds from 80,000,000 now turn another seed's join into three to five refreshes. Before half of the later ones a table gains a file.
Each gets up to two more faults, timed from its submission or from its links: deaths, pauses, old or empty disks, flipped bits and lost leaders.

## What each success is checked against

| Success | Check |
|---|---|
| load, join, or a stage of a query or refresh | Every file was synced on two disks that meet the rule, and each holder read it back. Loads had been excused from the reading. |
| full, incremental or `unchanged` refresh | The same, with hidden files, and both must be true of a time after the client submitted it. |
| attach | Every file has a holder, and each named holder has or had it. Only the check for files left out was there before. |
| any of those | No holder is counted on whose connection the leader has seen end. |
| a table in object storage | Its lists make up the result. |

Refreshes of tables in object storage, and of queries with several stages, are not simulated.

## Choices

Modelled workers have no keys. So classes and digests are zero, a changed small table makes one row in 50 dirty, and a strike counts rows. That is enough for the real assembly, vectors and adoption to run.
Each stage's cells are checked exactly, but not that an incremental result equals a full join. `rows/tests/rows/refresh.rs` checks that with real rows.

## The first sweeps

Of the first 400 seeds, 33 failed. Besides [B198](bug-b198-a-new-copy-counts-as-read.md), [B199](bug-b199-an-abandoned-copy-stays.md) and [B200](bug-b200-a-holder-that-serves-nobody.md), the model was wrong in four ways.

- Its worker trusted a file's old name after the new link had proved rotten, and so linked it again for ever.
- Tallies and strikes shipped whole rows, hundreds of times what the leader had planned for, and ran out of scratch.
- A late copy replaced a synced link with an unsynced file.
- Sifted slices came whole. They now take the room that the leader expects.

The last leaves a lead. When such a slice did not fit in scratch, the leader gave out tasks of the same size until the stall timeout.
Real data would need keys that defeat the filter, and scratch smaller than the slice. That was not tried.

A sweep of 5,000 seeds also found [B203](bug-b203-no-room-for-a-link.md), which is open. In seed 80,000,984, refreshes that share scarce scratch behind a slow link fail as stuck. Its cause was not looked for.
Only one of those seeds joined files again to compact or mend the result.
