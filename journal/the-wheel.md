# The wheel holds the binary once

**The problem.** The wheel had the binary as a script, and again inside the Spark plugin's jar, which doubled its size. And maturin always builds, so `./package` could not take a binary that had been tested.

| Option | Verdict |
|---|---|
| Only in the jar, with a Python launcher that unpacks it | Every command would start Python, for the sake of Spark's users alone. |
| A jar without it, and the binary sent by `spark.files` | `lazyjoin.spark.jar()` promises one file that is enough for `spark-submit`. |
| Put the jar together inside the package, at its first use | The folder may be read-only, and `pip uninstall` would leave the jar. |
| **Put it together in the user's cache** | Chosen. Each installation has one, which is made again if the binary changes. |

Hatchling takes any file as a script, so a hook replaces our code that rewrote maturin's wheel and its record. `auditwheel` gives the tag.
With a binary of 202 MB that still had its symbols, the wheel takes 56 MB and the whole jar 63 MB. **The cost** is a few seconds at the first call, and that copy in the cache.
