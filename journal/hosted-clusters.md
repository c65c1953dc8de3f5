# A cluster for one job

Users who run Spark or Ray will not keep a second cluster for one join. A first trial started workers from Spark's executors with the
ordinary commands. It needed a key folder on every machine, an `init` and fixed ports, and killing an executor orphaned its worker.
`lazyjoin hosted` is the answer for all hosts. [docs/hosts.md](../docs/guide/hosts.md) has its contract.

## Keys: one secret, and no certificates to carry

| Option | Verdict |
|---|---|
| The coordinator makes keys and prints them, and the host carries them to the workers. | This suits Spark and Ray. A Kubernetes job has no driver that could carry them: its pods start together, from one template. |
| Helm makes the certificates with `genCA`. | That would be a second mechanism, for one host. |
| **The host makes up one secret, and every node derives the same keys from it.** | Chosen. Any host can make 32 random characters, and nodes can start in any order. Spark's own `spark.authenticate.secret` works in this way. |

Peers name an authority by the digest of its certificate, so that certificate had to become a function of its key. Ed25519 signatures
already are, and serial numbers now come from the public key. The price is that every node could sign keys, but a node's key may do anything anyway.

## Leaving nothing behind: three processes

Linux's parent-death signal fires when the parent *thread* ends, and it runs no clean-up. The end of a pipe is seen however the host dies,
so the host's child waits for that. No process can clean up after its own SIGKILL, though, and hosts do send it, to one process or to a whole
group. So a janitor in a session of its own waits on a second pipe, and removes the folder.

The node could have been the host's direct child. It runs under a supervisor instead, because otherwise each host would need its own code to
restart a node that crashed, and a crash of the only coordinator would lose the job. The supervisor also settles the ports. It binds port 0
with `SO_REUSEADDR` and never listens, so the node can bind the same port again after each restart, and no other program is given it meanwhile.

## Workers that never come back

A standing cluster counts on every worker of its roster, up or not, so that an outage never weakens the rule for copies. Under Spark, a
lost executor is gone for good, and an application may see thousands. So a hosted leader chooses the rule from the workers that are
connected, and retires a worker once it is down, through the ordinary retirement, which gives up no file.

That would have made `attach` unsafe: a retired worker's `--input` is forgotten, so its files would be left out in silence. Hosted workers
therefore refuse `--input`.

The rule is not weakened during a join. A join that began with two workers and is left with one waits for the host to replace the other, and
fails if it does not. Submitted again, it runs with one copy, and says so.

## Ray: the segments follow the tasks

Ray Data gives all of the tasks of one read the same placement. The first version made one read for each node, pinned to it, and took their
union. It passed its tests on two nodes. Then the same shape was timed with tasks that only sleep for half a second, on 16 CPUs of a busy machine:

| Reads in the union | Tasks | Seconds | With no overhead |
|--:|--:|--:|--:|
| 1 | 128 | 6.9 | 4.0 |
| 8 | 128 | 8.4 | 4.0 |
| 400 | 400 | 126.7 | 12.5 |

At the user's 400 nodes, Ray's executor would have been the limit. Now there is one read. Wherever Ray starts a task, it asks a small actor
for segments that lie on that node.

When Ray runs a task again, it keeps the blocks that the first attempt had yielded. `cat` read four files at once and interleaved their
batches, so a retry could have repeated some rows and lost others. This was found by reasoning and not by a failure. With `--segments`, `cat` now
reads one file after another, and the actor gives a task the same segments each time.

## Kubernetes: one indexed Job

With a Job for the coordinator and a Deployment for the workers, nothing would end the workers. In one indexed Job, a success policy on
pod 0 has Kubernetes end them. If pod 0 is replaced, a new coordinator appears at the old name with an empty disk. A standing cluster treats that
as a lost catalog, and waits for `recover`. A hosted coordinator tells the old workers that they are retired, and their supervisors start them afresh.

The chart was run on real kubelets, which found two things that no schema could. `run-job` lost the last argument of the command, because jq 1.6
drops an empty piece at the end of a split, so a join that should have been refused ran without its `--select`. And workers lingered for 25 s after
each job, waiting on the address of a pod that was gone.

## What is cleaned up, and how Ray places its work

As of release 0.2.

The process that the host starts is a supervisor. It runs the node as its child, and restarts it after a crash. All of the node's
files are in one private folder under `--work-dir`, which a third small process removes. This needs Linux.

| What is killed, even with SIGKILL | What happens |
|---|---|
| The node | It is restarted with the same address and data. |
| The host's process, or its whole process group | The node is stopped, and the folder is removed. |
| The supervisor, or its process group | The kernel kills the node, and the folder is removed. |
| Every process at once, as when a container or a machine is destroyed | The folder stays. Put `--work-dir` in scratch space that the host clears. |

- Each node that has CPUs gets one actor, whose child is a worker. A node that the autoscaler adds gets one within a second, also during a join.
- The secret from which the TLS keys follow travels as an actor's argument, and read tasks get the keys from an actor. Both are as private as Ray's own traffic is.
- Each read task takes segments that lie on its own node, and others only when none of those are left. If a node dies, the other copy is
  read. No row passes through the driver. A task may run on any node that has the `labels`, also one that came after the dataset was opened.
- A task reads the same rows in the same order each time that its dataset is executed, so seeded splits and samples work as they do on files.
  Later executions thus read more over the network. A dataset that is opened anew deals the segments out anew.

`./test` runs Ray 2.61 with up to four nodes on one machine. It kills a node during a join, adds one, kills one between opening a dataset
