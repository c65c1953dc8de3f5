# B656: `now()` was refused for a column of milliseconds

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** `SET seen = now()` exited with 2, and the error showed 2027-01-01 10:00:00.123456 as a time in 1970. Text for a `CHAR` was refused too, which [B520](bug-b520-an-append-ends-a-char.md) has mended.

**Cause.** Expressions see such a column in microseconds, so the statement's cast did not round, and the writer drops no digits. The message took every time for nanoseconds.

**Fix.** A statement rounds as DuckDB's cast to `TIMESTAMP_MS` does, half away from the epoch. `--append` still refuses, since it casts nothing. The message uses the value's own unit.

**Test.** The trials `columns-computed` and `columns-refused`.
