# B110: a load took the name of a table in a catalog

A model that tested the operator's tools found it. `load iceberg:lake.db.t FILES` exited with 0. The table could not be exported, and `recover` did not bring it back. `attach` took the name too.

URLs were kept out of names only because a name may have no slash, and this kind has none. The rest of the code took the table for a join's temporary listing, and stored no manifest.
The leader now refuses any name that is meant as a URL, with exit code 2. To load into the catalog would have been a new feature.

The test is `a_load_cannot_take_the_name_of_a_table_in_a_catalog`, in `cli/tests/binary/outcomes.rs`. It costs nothing. A table that already has such a name must be dropped, and loaded again.
