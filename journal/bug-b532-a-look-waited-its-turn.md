# B532: a look for a commit waited behind other tables

Before a client is told that its job has failed, a worker looks in the table for up to 10 s. With no answer, the exit code is 3 and not 1.
In the audit's round of rival clients, 15% of the store's answers came 0.7 s late, and a job that had lost its race sometimes exited with 3. No outcome was wrong.

The store's log showed why. A worker with little memory reads one table's metadata at a time, and the look waited 4 to 8 s behind listings and clean-ups. It then took 2.5 s itself.

| Option | Verdict |
|---|---|
| Let the look go on while it advances | The 10 s are a promise of how soon a failure is told. |
| Put looks first in the line | Two clients that poll failed jobs could keep every listing waiting. |
| Try the three spellings of a metadata file at once | It saves about 1 s, and adds requests to every load. |
| **Give looks a line of their own** | Chosen. They share the budget for metadata, which bounds the memory however many turns there are. |

**What is left.** Looks still wait for each other, and one for a large table waits for a place in the budget.
