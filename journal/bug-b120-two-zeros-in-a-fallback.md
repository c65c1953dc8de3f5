# B120: a join that was given back to Spark kept too many latest rows

A model that tried to break the plugin's fixes found it. With a window that was also partitioned by a float holding 0.0 and -0.0, the fallback gave 100 rows for 5.

Its finder's explanation, which was not confirmed in Spark's code, is that `FirstRows.plan` builds the window again without Spark's normalized zeros. With one zero, the rows were right.
To normalize them would take one more of Spark's internal calls. Leaving a query to Spark is always right, and windows by floats are rare, so such a side now stays there.

The test is `test_both_zeros_are_one_group_of_a_window`, in `spark/tests/test_fallback.py`.
