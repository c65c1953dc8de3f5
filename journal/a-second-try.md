# A second try after a lost file

## The problem

A refresh that began with a lost file joined only its group again, or made only its map again. One that found the loss on its way joined everything, which at 64 TB is 45 minutes in place of five.
A night with nothing to do did that for a lost map too, since it left the table as it was, and then missed the map when its copies were read back.

## The options

| Option | Verdict |
|---|---|
| Discard only the stages that read the lost file | It would keep the tally. But each kind of stage needs a rule for what depends on it, and a wrong one would give wrong rows. |
| **Discard all stages, and plan the night again without the file** | Chosen. It is the path of a night that begins with the loss, and wastes at most one ordinary night. |

The second loss makes the night full, so that the job ends. So does one that the leader cannot name, such as a file that its holders have and cannot link.

## Histories under faults

`testbed trial refresh --only history --faults` kills, pauses and wipes workers, and restarts the coordinator, while random histories run on that cluster.
Sixty histories by maps have every join both ways round, into every kind of table. They met 20 kills, 10 wiped disks, 9 pauses and 12 restarts, and every night equalled DuckDB's rows as other programs read them.

Seeds 403, 445 and 453 ended early, with and without faults. The trial expects an incremental night, but their small tables were so short that most keys had changed, and the night was rightly full.

Sixty more with `--unique-keys` met 66 faults, and had no wrong row either. Seeds 532, 541, 551 and 559 ended early with the same reason.

## The tests of giving back

They had been loosened to ranges, because their tables were so small that nights compacted some groups. They now have longer rows and no frequent key, forbid compaction, and demand the first exact counts again.
