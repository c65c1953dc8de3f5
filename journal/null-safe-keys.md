# Null-safe keys, and conditions that were taken for keys

`--on 'k IS NOT DISTINCT FROM k'` exited with 0 and gave a cross product. An item with no `=` is one expression that each table computes alone,
so the key was `true` in every row. So were `k<>k` and `k<k`, as `false`. Trying other spellings found more: `(a=b)`, `k IS NULL`, `contains(s, s)` and
`coalesce(k<k, false)`, and with boolean columns `a=b AND c=d`, which was cut at its first `=` into `a` and `b AND c=d`.

## How a null matches

| Option | Why or why not |
|---|---|
| Two ordinary keys, `coalesce(k, 0)` and `k IS NULL`, as Spark rewrites it | It needs a default for each type, ships the key twice, and limits null-safe keys to the types of expressions. |
| **A flag for each key** | A null's word is already zero, so it already had a fixed hash. The router, the sampler and the hash table now ask only the other keys for nulls, and the table compares null flags. |

With the flag a null is a key like any other. The sample finds it if it is hot, and the Bloom filter holds it, with no code for either.

One thing nearly went wrong. A key that does not fit the common type, such as the year 9999 beside nanoseconds, is dropped by making it null.
In a null-safe key it would then have matched the other side's nulls. There it fails the join instead.

## Where the text is cut

A field in `JoinSpec` would have changed the Raft log. It would also have had the command line decide that `a<=>b` is not the name of a column, which
only the schemas can say. So a null-safe key travels whole, as the text of both sides, and is cut when it is resolved.

A text for both sides is refused if it is the boolean outcome of any test. With `LEFT=RIGHT`, a side that is a condition must be in brackets, which is how
the Spark plugin sends it. `(a=b)` could have been read as the pair `a=b`, but the manual had described it as a boolean key, and a refusal changes no result in silence.
