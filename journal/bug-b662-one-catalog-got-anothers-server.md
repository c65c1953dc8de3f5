# B662: one catalog's files went to another's server

**Found by** an independent review by a model, at 8c22211a.

**How it showed.** `dev` and `prod` each had their right `s3.endpoint`, and buckets of one name. A join into `prod` exited with 0, with all its files on the server of `dev`.

**Cause.** A scan or an upload knew only its file's URL. So a worker had one client for each name of a bucket, with the settings of the first catalog that fitted.

**Fix.** A URL that comes from a catalog's table is *bound* to that catalog, and a worker has a client for each catalog and bucket. A plain URL is refused if it leaves a choice of servers.

| Option | Verdict |
|---|---|
| Each job has one catalog | A copy from `dev` to `prod` is ordinary. |
| The leader names the tables in use, and workers ask for their folders | It was built for vended credentials. Both catalogs give a table of one name the same folder, which it had to refuse. |
| The catalog in the URL's text | Position deletes are matched by that text, metadata is written from it, and digests hash it. One missed conversion brings deleted rows back. |
| A field beside each URL | Objects, outputs, orphans, stamps and lists of files would each need it. |
| **A part of `Url` that is sent and stored, and never shown, hashed or compared** | Chosen. `join`, `parent` and `root` carry it, so no code between the listing and the request knows of it. |

A refresh's record is bound again when it is read, since the next run may know the catalog by another name.

**Tests.** `two_servers::each_catalogs_tables_are_read_and_written_on_its_own_server` and `an_attached_table_keeps_its_catalog_through_restarts`, and unit tests in `url.rs` and `iceberg/config.rs`.

**Cost.** A stored URL may now begin with `@CATALOG.`, which 8c22211a cannot use. Its own URLs are read as plain ones. A catalog's `s3.*` properties now win over the variables for all of its tables, as in pyiceberg.
