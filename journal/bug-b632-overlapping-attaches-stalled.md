# B632 and B634: a draft outlived what it was made from

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** One of several overlapping attaches stalled, and said that kept files lacked copies (B632). An owner retired during an attach, its id went to a new worker, and the next attach accused that one of losing files (B634).

**Cause.** The draft of a table names the version that it links from, and the absent owners. It was made again only if a worker's answer changed.

**Fix.** It is also made again once another version has the name, or a worker has retired.

**Test.** A case for each in `cases_attaching.py`.

**Cost.** None.
