# B628: a new partition type beside kept files

It has the finder, the cause and the fix of [B622](bug-b622-kept-files-lost-a-partition-value.md), which describes both. Its own test is its case in `cases_attaching.py`.
