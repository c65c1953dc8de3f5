# B943: a model with `tables` among its `job_options` failed on its second night

**Found by** a model that tested the release binary. The error said that there is no such table.

**Cause.** Only the model's write got the options. The dry runs and copies of a later night did not.

**Fix.** Every statement between a model's hooks knows those names. It costs nothing.

**Test.** `test_the_tables_of_job_options_are_known_on_every_night` in `python/dbt_tests/test_nights.py`.
