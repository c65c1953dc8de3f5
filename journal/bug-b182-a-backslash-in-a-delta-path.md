# B182: a Delta table with a backslash in its path could not be read

**Found by** a model that tested clients and connectors. The table was created, and every later read or append looked for its log under a slash.

**The cause.** The kernel decodes a listed path once too often, and in a `file:` URL a bare backslash is a slash.

**The fix.** Such a folder is shown to the kernel as the top of a store, as one with `%` already was. It has no cost.

**The test** is `a_delta_table_may_have_a_backslash_in_its_path`, which failed before the fix.
