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
Filters and a statement's literals are not looked at, since a URL there is data.

## The tests, and what is left

`a_signature_in_a_url_is_never_repeated`, in `cli/tests/binary/signed_urls.rs`, tries nine ways in. A unit test has the globs that must still pass. It costs one pass over each name.

A secret that 48ea14f5 has already recorded stays in that job's record and in old logs, so the changelog says to replace it. A lone parameter with an innocent name cannot be told from a glob.
