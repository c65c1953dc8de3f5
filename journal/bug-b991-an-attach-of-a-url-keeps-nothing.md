# B991: an attach of a URL keeps none of a replicated table's files

**Found by.** A model that tested the release binary.

**How it shows.** `attach scans URL --replace` takes the place of a replicated table. It exits with 0, and all managed copies go at once, even of a file that the user no longer has. The guarantees promise seven days for a file that any attach takes out, and an attach of another folder of `--input` keeps them all.

**Cause.** By a guess, that attach commits by another path, which never asks what leaves.

**It is open.**
