# B165: Python sorted `dict.keys()`

A model that tested fixes to the Python package found it. No release had it. Sets are sorted so that a repeat is the same request, and a view of keys counts as a set. So `partition_by` and `select` changed their order.

Only `set` and `frozenset` are sorted now. `test_the_keys_of_a_dict_keep_their_order` fails without that.
