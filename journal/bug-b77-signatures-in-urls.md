# B77: a signature in a URL reached the logs and every reader

A model that tested the core with keys and TLS found it. After `attach t 'az://lake/t?sv=…&sig=SECRET'`, the secret was in the leader's log, on the page, in every coordinator's store, and in a reader's `job`.

## The cause

A URL's key is literal, so the query was taken for a part of it. Reading the code showed more ways in. An `https://` URL, which is how Azure hands out a signature, was taken for a folder under `--input`,
and logged as that. A URL in a statement or in a list of files went the same way, and errors such as that of `export` quoted it.

## The options

| Option | Verdict |
|---|---|
| Refuse every `?` | It is a documented wildcard. |
| Refuse a `?` with any `=` after it | That refuses `day=0?/hour=1`, an ordinary glob. |
| Cut the query off, and go on | The job would use other credentials than the user meant. |
| Refuse it in `Url::parse` | The first idea. But the catalog calls that as it replays its log, so a job that was logged with such a URL would change its meaning. Nor does it see `https://`. |
| **Refuse it where text enters** | Chosen. |

`model/src/secrets.rs` knows a password, and a query: several `name=value` pairs within one folder's name, or one whose name suggests a secret.
The leader applies it to every name in a request, before anything is logged. The command applies it to its arguments and to a statement's tables, which covers joins with no cluster.
Filters are not looked at, since a URL there is data.

## The attempt to break it

Another model found that the first version both refused too much and too little.

- It began a query at `#` and `;` too, so it refused the plain folders `batch#2_key=7/` and `cat=x;monkey=1/`. After those, only five whole names now count.
- A signed URL in a comment or an unused `WITH` was stored with the statement, and reached readers. Every URL of a store is now checked, wherever it stands in a statement. An `https://` one is not, since people filter by such URLs and link to tickets.
- Errors repeated a URL for `read_parquet([…])`, for an `https://` file in a list, and for an unexpected argument. `https://TOKEN@host` passed. All are now refused, but for an `https://` URL in a refused form of `read_parquet`, which the command's own error can quote.

## The tests, and what is left

`a_signature_in_a_url_is_never_repeated`, in `cli/tests/binary/signed_urls.rs`, tries thirteen ways in. A unit test has the globs that must still pass. It costs one pass over each name.

A secret that 48ea14f5 has already recorded stays in that job's record and in old logs, so the changelog says to replace it. A lone parameter with an innocent name cannot be told from a glob.
