# A leader that workers cannot reach

## The problem

The chaos run cut only the leader's listening port. Its own connections to the followers still worked, so Raft was content. No worker could reach it,
and it failed every job for want of workers, although two coordinators and all workers were sound.

## Options

1. **Step down when few workers are heard.** If the workers really are dead, the lead goes round for ever. Each new leader starts the patience afresh, so
   the job never fails. Not built.
2. **Hand over when more workers are calling a follower than the leader has.** Workers without a leader call every coordinator, so this is evidence that
   another would do better. Built in `8384c83`. The chaos run then cut the leader from just the two holders of one file, and it kept the lead.
3. **As 2, and also when a job has stalled while any worker is calling a follower.** Each handover is logged and counts against the running jobs, three at
   most. So a job that no coordinator can lead still fails. Kept.

## A leader that could not be relieved

In `chaos run --seed 701 --cluster 3` at 69dd343, the leader's port was cut while a follower was restarting. The cluster answered nobody until the cut healed, in 16 runs of 16.

The follower came back with a new identity, and had to be [welcomed](returning-coordinators.md) before it could vote. It looked for that welcome in the leader's status, which it could not fetch.
The other follower could then call no voter at all. It lost each election that it was handed, and the old leader won the next, since its own calls still got out.

1. **Let the followers pass welcomes on.** They cannot fetch the leader's status either, so the welcome would have to go through the log. Not built.
2. **Send the welcome.** A leader welcomes only those whose status it has fetched, so its calls are known to reach them. Kept, and the fetched welcome was removed.
   The argument for safety is unchanged: a welcome names one identity, and may arrive however late.

The log showed a second fault. The three handovers of each job were spent within 11 s, on elections that could not be won. Had the follower been down that long,
its return would not have saved those jobs. So a follower now says whether it can call enough voters, and only such a one is handed the lead.

A wrong guess: the first form of that test counted the voters that answered. While the newcomer is being swapped in there are two sets of voters, and an election needs
a majority of each. The new test hung on that form, and passed 16 runs of 16 once both sets were counted.

That cluster then passed 4 runs of 4. So did 429 joins under `chaos run --seed 7001 --fault CutPort --joins 300`.
