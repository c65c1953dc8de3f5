# Proving that a worker reaches its catalog's server

**The problem.** `s3://warehouse/t` does not say on which server it is, and a catalog commits whatever paths it is given. [B512](bug-b512-a-result-on-the-wrong-server.md) and
[B661](bug-b661-a-sound-table-taken-for-damaged.md) wrote unreadable tables with exit code 0. The one thing that a catalog puts on its server is a metadata file, so that is the proof.

## A table that has no file yet

| Option | Verdict |
|---|---|
| Compare the addresses | One server often has several, as inside and outside a container, and many catalogs state none. Equal addresses do count as a proof. |
| Write an object, and seek it at the address that the catalog states | The first fix. It sends our signature to any host that a catalog names, and proves nothing if that is absent or unreachable. |
| Look only after the commit | The table is then broken, and the job can only exit with 3. It stays as the last check. |
| Look at another table of the namespace | There may be none, and a copy of the bucket has its files too. |
| Create the table empty first | A failed job would leave it, for every user whose catalog states no endpoint. If the probe is forbidden we do that, but [only after the join](bug-b930-a-new-table-is-empty-during-its-join.md). |
| Create it, look, drop it, and stage it again | A drop has no condition, so it could take a rival's commit with it. |
| **Create another empty table, look for its file, and drop it** | Chosen. It needs the right that the job needs anyway, and nobody writes to that table. |

The probe has one name, `lazyjoin_probe`. With random names, each killed job, and each job that may not drop, would leave one more. A probe that is found there serves as well, once it has been touched ([B862](bug-b862-a-copy-had-an-old-probe.md)).
A table of that name that lacks our mark, or has a snapshot, is left alone.

We first believed a drop's answer, and took any probe with no file for a proof of another server. The audit's catalog then ignored drops, so one probe lost its file and refused every later job.
Only a probe that the job has just created can now refuse it.

## A copy of the bucket

A copy has the table's metadata file until the next commit. So no old file is a proof ([B790](bug-b790-an-exact-copy-of-the-bucket.md)).
We first probed an existing table only on a sign of doubt, such as a file that was stored long after its commit. A fresh copy passed that.

| If the catalog gives no probe | Verdict |
|---|---|
| Believe the table's present file | It was the rule, and lost data. |
| Refuse | Those who may commit to one table often may not create another. |
| One commit that sets and removes a property | A catalog need not write a file for no change. |
| **Set a property, look for the new file, and remove the property** | Chosen, as the *touch*. It needs only the right to commit. |

The touch could replace the probe for every table that exists. It does not, since it triples the versions of a table's metadata, and so shortens the history in which a repeat finds its commit.
Glue and S3 Tables, which have quotas, need neither: they write only to Amazon's servers, where a bucket's name is unique.

## What it costs

Counted from the code, for a table in S3 or under `az://`:

| Job | More requests |
|---|---|
| Any | one `HEAD` before the intent, besides those before the join and after the commit |
| One that probes | a create, a `HEAD`, a drop, a load and a delete, once, or again if another worker or job comes between its start and its intent |
| One that touches | the create that failed, two commits and a `HEAD`, as often |

The probe is visible for those requests. If the servers differ, its one metadata file stays on the catalog's. Credentials that can neither read nor list the table's metadata file are refused.
