# B721: compacted files are read every night, until something changes

**This bug is open.** It was found by an independent review by a model.

**How it shows.** The big table is compacted, and nothing else changes. That night is `unchanged`, and each later one reads the whole big table again.

**The cause.** An unchanged night writes no record, so the old one still names the lost files.

**The test** is `files_that_were_compacted_are_read_only_once` in `cases_nights.py`, which is expected to fail.
