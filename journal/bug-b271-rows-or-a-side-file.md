# B271: the rule for other formats missed rows and refused side files

A model that tested [the fix of B211](bug-b211-files-of-other-formats.md) put 65 files, one at a time, beside a partition of Parquet. Their names follow what engines, warehouses and people leave. No real warehouse wrote them.

- **Rows still went missing with exit code 0** for the text files of Redshift (`0000_part_00`), BigQuery (`export-000000000000`), Glue and Firehose, which have no extension. So they did for `daily_stats.csv` and `price_index.csv`, whose last word was taken for a description.
- **Folders that c19fc0fc read rightly were refused** for `log.jsonl`, `export_log.csv`, `row_counts.csv`, `md5sums.csv`, `manifest_20270101.csv` and `20270101_020000.json`.

## The change

More names count as numbered parts, and JSON rows are recognised under more extensions. A `.json` whose first line is a lone brace is a document, whatever its name.
Words such as `stats`, `index` and `log` also end the names of tables. They now mark a side file only alone, or after words such as `column` and `export`.

| Other way | Why not |
|---|---|
| Add `log` and `counts` to the last words | `access_log.csv` would be left out in silence. |
| Be strict only within a `key=value` folder | Side files lie there too, and a flat folder would gain nothing. |
| Refuse a partition that has files but no Parquet | It would catch a spreadsheet, and is the best next step. All four listings would have to keep a state for each folder. It was not tried. |

**Cost and remainder.** `orders_stats.csv` is now refused, since nothing tells it from `daily_stats.csv`. The error names three remedies. A spreadsheet, one JSON array, JSON lines whose first is over 4 KiB, and delimited text under a free name and an unlisted extension were still left out, which was [B311](bug-b311-only-a-name-leaves-a-file-out.md).

The new names in `data_files_of_other_formats_are_refused` and `side_files_are_left_out` are these cases.
