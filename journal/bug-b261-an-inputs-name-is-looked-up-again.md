# B261: the name of an attached Iceberg input is looked up again

Code: `storage/iceberg/write/own_inputs.rs`.

**The problem.** A join that replaces a table from an old attach of that same table must conflict with the commits since. [Two fixes](bug-b260-to-b263-the-fixes-to-stores.md#b261-an-iceberg-input-under-a-second-name) had compared hashes of names and locations, and two cases still erased rows with exit code 0.
One was a table that was made again, and attached through another address of its catalog. The other was a table that was moved and renamed, once no metadata named its first location.

**The wrong guess.** The exact way, to look the input's name up again, had been rejected since an attached table keeps only a hash of it. But the attach's own request has the name, and the catalog and the manifests keep that request for as long as the table exists. So it works for tables that earlier releases attached too.

| The input's name now means | The input is the destination's own if |
|---|---|
| the destination | always |
| a table with the input's UUID, elsewhere | never, since the destination is then a copy or a stranger |
| another table | the destination has the input's UUID, so it was renamed |
| nothing | the destination has the input's UUID, or the input's files lie in its folder |

`Origin` gains a hash of the UUID. The comparison of catalogs' addresses is deleted. The checks that need no request come first, so the lookup is made only for an attached Iceberg input that seems to be another table, in a job that removes rows.

| Other way | Why not |
|---|---|
| The UUID alone | To overwrite a copy from its original is ordinary, and would be refused. |
| Try the destination's name in every configured catalog | A catalog that mirrors another can give its tables other namespaces. |
| Resolve the catalogs' host names | Gateways and load balancers hide it. |

**Cost.** One load of metadata for each such input, when the job begins. If that catalog is down the job waits, and if it denies the request the job exits with 2. A copy whose original has lost its name is taken for the original, and the join then conflicts where it need not.

[B314](review-of-the-last-known-losses.md#what-it-found) extends the lookup to the inputs that a join lists itself.

**What is another table.** One with a new UUID, a name that the input never had, and none of the input's files. Nothing relates it to the input, and to replace it is what the command says.

**Tests.** In `table_identity.rs`, the alias now has another address. One new test moves and renames a table and leaves no trace, and another holds that an unrelated table is still replaced.
