# Checking files as they are served

**Problem.** An endpoint hands out files as they lie. Whether that gives the table's own rows was decided from its columns, which do not show an INT96's range or digits (B680), a file's calendar (B680), a column that only files have (B681), or unpadded `CHAR`s (B682).
INT96 is Spark's default, so to refuse the type would refuse most of its tables.

| Option | Verdict |
|---|---|
| Refuse by type or by footer | Refuses ordinary tables. |
| Go by statistics | An INT96 has none that can be trusted, and a loaded file's may be false. |
| Note it in the schema when a file is written or loaded | Free when serving. But it is a stored change, a load would have to decode those columns, and earlier tables would stay wrong. |
| Read those columns when a table is opened | A pass over the table for a reader that wants one day. |
| **Read them for each file, before its first byte is served** | Chosen. It needs nothing stored, and its work grows with the files that readers touch. |

The two forms go wrong differently: nanoseconds only as Delta, a hidden column only as plain Parquet. So the log names each file `delta-…`, and a listing `part-…`.

**Cost,** by counting and not timed. Each endpoint reads 64 KiB more of each file that it serves, once for each version, and any such column once. A check takes 4 MiB of the memory for tables while it runs.
A reader now learns of a bad file when it opens that file, and not when it opens the table. Spark read 9999-12-31 in an INT96 rightly, and is now refused with the others, since an endpoint cannot tell its readers apart.
