# B174: `max` of a union of `CHAR`s was compared with its padding

A model that tested the fix of [B117](bug-b117-chars-of-two-lengths.md) left it as a lead. Over a union of a `CHAR(5)` and a `CHAR(3)`, `HAVING max(code) = 'BG'` found neither of two rows, though it finds one in each table alone.
`any_value`, `arg_max`, `IN`, and a join on such a value missed rows in the same way.

Such a union is plain text, and the resolver remembers beside it that it is compared as a `CHAR`. An aggregate forgot that. One that picks a value now keeps the mark of its first argument, as it keeps a real `CHAR`'s type. That costs nothing.
The other steps that make a new value are scalar subqueries, functions and the key of a full join. Those are plain text for a real `CHAR` too.

`char_keys_of_two_lengths_are_compared_at_the_greater` has the cases, and fails without the fix.
