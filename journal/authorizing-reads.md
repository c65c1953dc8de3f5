# What a reader's key can reach

In 0.1, "readers reach data only through a committed manifest" was true of the real client and not enforced. An outside review
sent a hand-made request with a reader's key, and got an excerpt of a file under `--input` that no table named.

## Every request

We went through all that a reader's or a client's key can send.

| To | Request | In 0.1 | Now |
|---|---|---|---|
| a worker | `Excerpt` | any file under `--input` or in the store, given its length | nodes only; no client ever used it |
| a worker | `Read`, `Sums`, `Chunk` | the same, including the files of running jobs and of dropped attached tables | only what a committed table names |
| a worker | any of those, of an object in S3 | answered as missing | refused before anything is looked at |
| a worker | `Pull` | nodes only | unchanged |
| a worker | `Write` | a client could add files to any job, even a committed or invented one | only to a running load |
| a coordinator | status, tables, jobs, the page's data | no rows | unchanged |
| a coordinator | a dry run | workers sample committed tables; a reader cannot attach, or name a destination in S3 | unchanged |

A table must name the worker as a holder too, since another worker can have an unrelated file at the same relative path.

## The options

**The worker asks the leader about each file.** This was built first, because it has no secret and no state, and a drop takes
effect at once. It was wrong for this system. A read that has begun is meant to need no coordinator, and a Python test freezes the
whole quorum in mid-stream to show it. We found that test by reading, before the first version had been run. It would also have
cost the leader 125,000 questions for one export of the nightly result.

**The leader signs a grant for each file.** Not built. It needs a secret in the catalog, 2 MB more in the reply for 125,000 files
at 16 bytes each, and a change to every request. A grant also outlives a drop, so workers would still need a list of live versions.

**The leader tells the holders when a read begins.** This was chosen. The request for a table's files makes the leader send each holder
its own part of the list, once in each session. By arithmetic that is 400 messages of 625 files for the nightly result, from one pass
over the table. The client did not change. The question for each file stays as the fallback, for a worker that has restarted, has
gained a copy by repair, or has been told of more than the 32,768 files that it remembers. A worker has at most 16 such questions open.

## Details that matter

- The leader's catalog runs ahead of the quorum's log, so an approval waits in the same queue as a reply to a client. Otherwise a worker
  could serve a commit that is later undone. A withdrawal waits in that queue too, so that it cannot overtake the approval.
- A worker keeps its list when a session ends, and clears it when the next begins. So no leader needs to know what an earlier one allowed.

## What it costs, and what is left

A worker that restarts while there is no leader serves no reader until there is one. In 0.1 it did. Two gaps were closed later: [a worker that is cut off](bug-k19-a-worker-that-is-cut-off.md)
went on serving, and [an overwritten file](bug-k20-an-overwritten-file-is-served.md) was sent before it was checked.

## Files on disk

Nodes now set their umask to 077, which covers every file that any library writes. Changing the mode of `--data` itself was rejected,
because that folder can be a mount point with somebody else's files in it. A join without a cluster must not change its umask, since its
output is the user's, so only its working folder is private.

With the worker's check and the umask taken out again, all six tests in `cli/tests/binary/access.rs` failed.

## What a worker serves, and which URLs are refused

As of release 0.2.

A worker serves a reader or a client a file only if a committed table, or a leased version of it, names that file, with its size and
checksum, and names that worker as a holder. So it refuses the other files under `--input`, the files of jobs that
are running or have failed, the files of dropped tables, shuffle data, and every object in S3. It takes an upload
only from a client, and only for a load that is running.

The leader tells the holders of a table which files they may serve when somebody begins to read it. That read then
goes on for most of a minute without any coordinator. After that, or after a restart, a worker serves it again once it has found the leader.
Each part of an attached file is checked before it is sent, so nothing that has overwritten the file is served.

A URL with a password or a query, such as Azure's `?sv=…&sig=…`, is refused with exit code 2, and is neither logged nor repeated. Give credentials to the workers.
A `?` is still a wildcard unless several `name=value` pairs follow it within one folder's name, or one whose name suggests a secret.

A worker also closes a store that release 0.1 left open to other users.
