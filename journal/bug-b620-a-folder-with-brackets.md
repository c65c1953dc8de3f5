# B620: a folder with brackets in its name

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** The table was `scans[eu]/*.parquet`, where `scans[eu]` is a real folder. After a retirement the same attach had 6,000 of 8,000 rows, and deleted the last copies.

**Cause.** The leader read the whole path as a glob, and a worker takes the part that exists as it is written. So no earlier file counted as selected, and all were dropped unjudged.

**Fix.** `Glob::selection`, beside the worker's matcher, accepts a path if *any* split into a literal part and a glob takes it. The first plan was to have the workers say how they read the name. But the reading depends on the disk, and the files in question are just those whose disk is gone: the remaining workers may lack the folder.

**Test.** `files_with_no_owner_stay_though_their_folder_has_a_wildcard_in_its_name`.

**Cost.** None. A path that only another reading takes is judged like any missing file.
