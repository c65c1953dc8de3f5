# B211: data files of other formats were left out in silence

A model that triaged the known issues put `part-0.snappy.orc` and `part-0.parquet.gz` into two partitions of a plain table. Their rows were missing, with exit code 0 and no warning. pyarrow fails on the same folder.
A Hive table really looks so after `ALTER TABLE … SET FILEFORMAT`, which converts no old partition. The manual did say that any other file is left out, but a documented loss is still a loss.

## The options

| Rule for a visible file that is not Parquet | Verdict |
|---|---|
| Refuse all, as pyarrow and Spark do | It refuses a README, Redshift's `manifest` and a `.md5`, which ordinary tables have and which worked before. |
| Warn | A nightly job's warnings go unread, and the rows are still missing. |
| Refuse by magic number only | It misses CSV, JSON and anything compressed. |
| Refuse only in a folder that has no Parquet file | It misses a partition that is half converted. Listings are also streamed, so no file knows its siblings. |
| **Refuse what looks like rows, by its first bytes and its name** | Chosen. It is one function, `is_table_file`, which all four listings share. |

Binary formats are plain cases. Text is not: `february.csv` beside `january.parquet` is data, and `data_dictionary.csv` is not. A wrong refusal costs a rename or a glob, and a wrong omission costs rows.
So CSV is data unless the last word of its name says that it describes the table. Only the last word counts, since `daily_stats_2027.csv` is data. Most `.json` files are side files, so there the default is the reverse, and the first two lines tell JSON lines from a document.

`df.parquet.gzip`, the name in pandas's own example, is real Parquet and was refused as a backup. It is now taken.

## Cost and remainder

A file that is not named `.parquet` has 4 KiB read, where it had 4 bytes, in the same one request. A lookup table in CSV that lies in a table's folder now has to be left out by name or by glob.
Rows in a format that is not listed, such as a spreadsheet, or in a `.txt` with a free name, are still taken for a side file. No rule can tell those from notes.

`a_partition_in_another_format_is_refused_and_each_remedy_works` fails on c19fc0fc, which exits with 0.
