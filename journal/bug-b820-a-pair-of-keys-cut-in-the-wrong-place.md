# B820: Python's `on={...}` was cut at an equals sign in its left key

It was found by a model that tested the release binary.

**How it showed.** `on={"CASE WHEN l = 1 THEN a END": "b"}` and `on={"p=q": "r"}` were refused, with a false reason.

**The cause.** The package joins the two sides with `=`, and the command cuts a key at its first equality outside brackets and quotes.

**The fix.** A left side with such an equality goes in brackets if it has a `CASE`. Any other is quoted as a name, since a bare condition is no key.
So is a name that would run into the `=` between the sides, such as `p!`. It costs nothing.

**The test** is `test_a_pair_of_keys_is_cut_only_between_them`.
