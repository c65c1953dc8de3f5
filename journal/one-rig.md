# Towards one rig for faults

**Both rigs remain.** The audit now has nearly all of the chaos run's faults and checks, but `./test` would check less if it ran the audit instead.
[The deletion](runs/delete-the-chaos-run.patch) is ready, and waits for the open points of the review below.

Two rigs ran real processes under faults and judged what clients saw: [the chaos run](chaos.md), in 6,200 lines of Rust, and [the audit](../testing/audit/README.md), in Python.
Each had its own list of promises, record and checker. Every new feature went only into the audit, which `./test` never ran. So no refresh or statement had ever met a loss of power.

## Which to keep

| | Only the chaos run | Only the audit |
|---|---|---|
| Faults | power loss; failing and hung disks; silent flips in any file; a machine or two disks lost for good; clocks off by a year; strangers; a fault during `init`; faults aimed at a hot key's receiver or a temporary replica; a held upload or listing in S3 | standbys; cloned, swapped, half-restored and pulled disks; no descriptors or inodes; changed and hanging inputs; lossy links; sleeping clients; late writes, lost replies and rate limits in S3; revocations; recoveries under load |
| Clusters | 40 workers; 2 MiB of scratch; scarce uplinks; an Iceberg catalog; no need for root | five coordinators; ephemeral workers; shared machines |
| Work | seven shapes of keys, at sizes that need the special mechanisms; stray files among attached ones; another writer at the commit | SQL, refreshes, priorities, Python, and some thirty errands |
| Checks | manifests; scratch; panics; an idle disk's size; how late a command may end; that every failure names its cause; that a job knows its own write | a list of 185 promises, of which it checked over half |

The audit is the one to keep, since the left column took about 900 lines, and the right one would have taken thousands. It also shares no code with the engine, and needs no build.
It now preloads the testbed's library in place of its own for clocks, and runs in a user namespace. Power loss and sick disks joined its general pool of faults, so the older rounds and the errands have them too.

| The chaos run's | Is now |
|---|---|
| `PowerLoss`, `Disk`, `FlipBits`, `Rot` | `power_loss`, `sick_disks` and `full_disks`, `flipped_bits`, `quick_scrub` |
| `Lose`, `Arrive`, `EmptyDisk` of two workers | `lost_machine`, the new worker that ends `retirement`, `two_lost_disks` |
| `HalvesSwap`, `OldBesideLeader`, `FullThenOldDisks`, `ForeignDisk` | `forgetful_witness` and `forgetful_majority`, `old_machines`, `no_witnesses`, `foreign_disk`, which it had |
| Faults that last, that are fatal, or that take a rack | `lasting_faults`, `too_little`, `sleeping_holders`, `unmounted_holders`, `a_rack` |
| `HostileTraffic`, `WrongKeys`, `ClockJump`, `Drain`, cuts of the leader | `bad_traffic`, `wrong_keys`, `far_clocks`, `drains`, `leader_out_of_reach` |
| Large tables, predicates, racks' uplinks, 40 workers | `skewed_keys`, `hot_receiver`, `short_scratch`, `predicates`, `scarce_uplinks`, `temporary_replicas` |
| `chaos delta` | `races_into_delta`, `races_into_a_catalog` |

Not carried over: a stable worker that arrives at a new address, another writer that creates the table with other columns, and the counts of joins that were broadcast, resumed or choked, which judged nothing.

## Is it as strict?

Six planted bugs had the chaos run as their check. Each was built and given to the audit once, with seed 1.

| Planted bug | Round | Violations |
|---|---|---|
| `acknowledge-before-the-sync` | `power_loss` | P27, P28, P30 |
| `attach-without-two-inputs` | `unmounted_holders` | P11 |
| `cancel-after-the-intent` | `races_into_delta` | P65 |
| `disown-a-delta-commit` | `races_into_delta` | P65, P87 |
| `end-a-short-stream-well` | `sleeping_holders` | P18 |
| `never-end-a-temporary-replica` | `temporary_replicas` | P37 |

**An independent review, by reading, found it not yet as strict.** These are open:

- `./test` would play fewer kinds of fault, as described below.
- One instant in which too much was lacking excuses any failure in the next stall timeout. The chaos run wanted a quarter of the stall timeout, and never excused exit code 2.
- Only a job that fails as `stuck` must name a file or a machine.
- The second stall timeout under full disks goes to every command that overlaps the fault.

The first run of the union found a bug that neither rig could: an attach with `--min-copies 2` exited with 2 and blamed a sound file, because one worker's disk failed for 3 s.

## The short form

The short form plays each of 19 rounds once, on five clusters. Its stall timeout is 60 s and it allows two minutes to recover, as the chaos run did. The long form keeps its 20 s and one minute.
It holds no fault until a stall timeout has passed. A fault that must be worked round lasts until a load and a join have ended instead.

The five ran 37 times under a load of 50 to 120. The first two, with nine rounds, never failed, nor in 14 more runs on f3c47f83. The other three failed 7 times in 111, all by the mistakes below: three by the bound on time, two by P23, and one each by the aliases and `quick_scrub`. The bound on time and P23 were relaxed, and only the first of those changes has been reviewed.
New mistakes were still turning up at the end, so the patch has `./test` run only the first two. A last soak, of 24 clusters beside 27 others, exhausted the machine's threads and showed nothing, except that the rig can then hang.

These checks were wrong at first.

- The bound on a command's time failed in three of nine short runs. With every disk full, a join waited 60 s to fail, and its client 60 s more for that to be confirmed, as the guarantees say.
  The chaos run never kept disks full for so long. The first mending went by the error's words, and missed a client whose confirmation came after 50 s. A command now has a second stall timeout while every disk is full.
- The bound on an idle disk counted the manifests of inputs in S3, which the audit had never dropped.
- The check of aliases after a recovery took any name with a dot for one. `tables` can briefly show the internal table with which a repeated attach lists a store again.
- `quick_scrub` took a damaged file that had been replaced elsewhere for one to be repaired. It now notes the sound files once, before any damage.
- P23 took another `--priority` for other arguments, if an input had changed too. A priority changes no row, and does not bind a job's id.
- An error may name a lost file as a segment.
