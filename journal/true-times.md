# A join's times, from submission to commit

## The problem

A partitioned join into S3 committed 43 s after its deadline. The page said that it was 25 s early, and nothing warned.

The history belonged to the stage that joins rows. It began when that stage began, and ended when the ledger was sealed, so it left out the queue, the check of the destination, merging and publishing.
Only that stage looked at the deadline. The summary had a clock of its own, which started again with each leader, and stopped before the write that publishes.

## The design

The history is the one clock. The leader logs an empty one with the time of the submission, and gives it its end when the job ends, in whatever stage. `leader/clients/times.rs` holds it against the deadline for every reply.
No stored type changed.

The summary of a join into object storage is logged with the intent, before the write. So the leader logs the history's end just before it settles the job, and the catalog takes the last seconds from there.

Once the rows are joined, the links' rate gives a forecast for the merging. With four workers at 20 Mbit/s it said 22.4 s for a commit that came at 23.5 s. The deadline was 16 s, and the warning came at about 8 s.

## What was tried and dropped

- **Correcting the summary whenever it is read.** It needed no change to the catalog. But the simulator refused 1,502 of 2,000 seeds, since a reply then differed from the logged outcome. It was right to: the figure would also have changed once the history was forgotten.
- **Logging the submission's time before the job starts.** A submission ends its log entry, so the join then waited for a second one, which took 50 ms in the simulator. Now nothing waits for it. If the leader is lost in that moment, times count from the next one's start.
- **A time in the commands that submit and settle a job.** That is the plainest design, but changes two stored types for a figure that the history already has room for.

## What is still inexact

- While rows are being joined, the forecast leaves out the merging. So the first warning can come late.
- A phase that ended under an earlier leader is given as done by the time at which the last leader took over. It used to be given as 0 s.
- After a change of leader, times rest on the two coordinators' clocks.
- A job whose outcome was unknown, and whose commit is found later, keeps the time of its last intent in its summary.
- A join with no cluster into a folder counts its merging, but not the final rename.
