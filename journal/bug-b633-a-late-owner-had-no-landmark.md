# B633: a late owner had no landmark

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** Files were copied to a new machine, and the old one retired. The first expiry there failed the attach.

**Cause.** A worker that became an owner between attaches lost its landmarks ([B379](bug-b377-what-a-landmark-did-not-show.md)), and got no new ones.

**Fix.** It chooses landmarks among the files that it was found to have, and the command that credits it carries them. Its earlier ones stay, and all must be recognized.

**Test.** Its case in `cases_attaching.py`. B379's test passes unchanged.

**Cost.** One field in a command, and one more question for each 4,096 files that are found.

**What is left.** A worker that already has a file's managed copy becomes its owner only at the next attach. If the old owner retires and the file expires before that, it is kept, with the usual warning.
