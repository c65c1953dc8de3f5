# Credentials that a catalog hands out

**The problem.** With Polaris, Unity or Lakekeeper, a client often has no right to the bucket. It asks for a table with the header
`X-Iceberg-Access-Delegation`, and gets keys for that table's folder, which last about an hour. We used none, so such a table failed with `AccessDenied`.

None of this has been run against those catalogs. It follows Iceberg's `rest-catalog-open-api.yaml`, and these reports:

- Polaris answers 400 to the header if it cannot hand out keys (its issue 5579).
- Unity Catalog stated no expiry, and had no endpoint for renewals (its issue 1885).
- The keys of a staged table cannot be renewed, since the table does not exist yet (Iceberg's issue 13554).

## How a worker knows whom to ask

A scan or an upload knows its file's URL, and not which table named it.

| Option | Verdict |
|---|---|
| The table's name in each URL | Position deletes are matched by URL, and one missed conversion would bring deleted rows back. |
| The credentials in the leader's orders | No secret enters a message today. |
| Pairs of a prefix and a table, from the leader | Our first design. The leader does not know a table's folders, so they would have to be stored with each attach and each output, and in manifests. |
| **Only the names of the tables in use, from the leader** | Chosen. They follow from the requests, so no stored format changes, and a table that an earlier release attached works too. The worker asks the catalog for the folders. |

## Whose credentials go first

| Option | Verdict |
|---|---|
| The catalog's, as in pyiceberg | It breaks users who work today: Polaris's 400, keys that may only read, an endpoint that only the catalog can reach. Every worker would also load every table. |
| A setting | A working `.pyiceberg.yaml` would not be enough. |
| A probe for each table | Credentials that may read and not write pass it. |
| **The process's own, and after a refusal the catalog's** | Chosen. A request that was turned away was not carried out, so even a conditional write may be repeated. |

A process with no credentials asks for the machine's role, which can take 40 s to fail. We wait 2 s, and let that search go on.

Keys are renewed by loading the table again, halfway to their expiry, or after 5 minutes if they state none. A request that is turned away gets new ones at
once. A catalog may state a whole bucket as their prefix, so we narrow it to the table's folders. A file outside those, as `add_files` leaves, gets none.

Two catalogs can have tables at the same URL on different servers, such as a copy for tests. A URL cannot tell those apart, and a result would have gone
to the input's server. That is refused while both are in use.

## A new table

Staging it again on each worker would give each its keys, but a catalog may replace the staged table each time, with another id and location. So a job that
cannot write with its own credentials makes the [placeholder](amazons-catalogs.md) that Glue needs. It does that only once the catalog has shown that it hands out keys.

## What it costs

- A user with working credentials: one more listing when a job prepares or creates a table in a catalog, and one more put and delete for a new one. Each request that is denied in the usual
  course, such as a listing above the table, has the tables in use loaded again. While a catalog is down, a denial is retried if it may be about a table whose folders are unknown.
- A user of vended credentials: each worker sends one refused request and loads each table twice, and has a request refused again whenever another table comes into use.
  A new table is visible while it is empty, and cannot be tried in a dry run.

## What went wrong

A command with no cluster deletes its job's staged files through a client of its own, which knew of no table. The test found them left behind.

## Left out

Azure's and Google's keys: no test server here enforces them. Remote signing: it takes a request to the catalog for each request to the store.
