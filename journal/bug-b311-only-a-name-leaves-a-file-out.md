# B311: only its name leaves a file out

**The problem.** [B211](bug-b211-files-of-other-formats.md) and [B271](bug-b271-rows-or-a-side-file.md) listed what looks like rows, and left out all else. So a spreadsheet, a JSON array, JSON lines with a long first row, and text under a free name still lost their rows with exit code 0.
Each review had added to that list, and it could never be complete.

**The fix** turns the default round. A file that is not Parquet is an error unless its name says that it is a side file. A gap in that list is a refusal that names three remedies, and no longer a loss. The guesses from numbered names and from JSON's first lines are deleted.

| Other way | Why not |
|---|---|
| Add spreadsheets and arrays to the list | SQLite, pickles, XML and the next format would remain. |
| Refuse a partition that has files but no Parquet | It misses a flat folder, and a partition that is half converted. |
| Leave out text that looks like prose | A list of ids is a table of one column. |
| Leave out one small, flat JSON object | That is one row to Spark, and some programs write a file for each. |
| Refuse every other file, as Spark and pyarrow do | It refuses a README and Redshift's manifest. |

**Cost.** Three of B271's side files are refused again: `20270101_003000.json`, `20270101_003000.txt`, and a `part-0.json` that describes `part-0.parquet`. Nothing tells them from rows. A file that is not named `.parquet` now has 64 bytes read, where it had 4 KiB.

**What is left out.** Rows in a file whose name calls it something else, such as `notes.txt` or `access.log`. That is the documented meaning of those names, as it is of `_old.parquet`.

**Test.** Thirteen new names in `data_files_of_other_formats_are_refused`.
