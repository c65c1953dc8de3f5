# B117: more places where the padding of `CHAR`s counted

A model that tested the fix of [B51](bug-b51-char-keys-of-two-lengths.md) listed them. Spark 4.1.4 was then asked, with `BG` in a `CHAR(5)` and a `CHAR(3)`.

| Place | Spark | Here |
|---|---|---|
| `UNION`, `INTERSECT`, `EXCEPT`, a scalar subquery, and a join or filter above `FULL JOIN ... USING` | The padding counts. | Unchanged. These are no bugs, and the manual now names them. |
| The inequality of `ASOF` | It has no such join, and pads for `<=`. | Fixed. Both sides were cast to text, and are now padded to the greater length. |
| `code = 'BG'` above a `UNION` | It pads the constant to the first branch's length, and finds that branch's row. | Fixed. No row was found, and now those of all branches are. |
| `IN (subquery)` | The padding counts. | Unchanged. It follows `=`. |

## The union

Two lengths have plain text as their common type, so a comparison above the union counted the padding.

| Option | Verdict |
|---|---|
| The union yields a `CHAR` of the greater length | That changes the values, and the rows of `UNION` and `EXCEPT`, which agree with Spark's. |
| Pad the constant to the first branch's length, as Spark does | The other branch's rows are still missed, and swapping the branches changes the answer. |
| **The values stay, and comparisons ignore their padding** | Chosen. A filter above the union gives what it gives in each branch. |

The resolver remembers the greatest length with the column (`resolve/chars.rs`). Where that is compared with constants or other `CHAR`s, it writes `as_char(code, 5)`, which the evaluator treats as a column of that type.
So it finds more rows than Spark does. A union of a `CHAR` with a string stays plain text, since no row says which it came from.

## Inferred filters

The same tester suspected that `logical/implied.rs` carries a padded comparison over to a plain key. It carries one only between columns of equal types, and a `CHAR`'s type has its length.
But a scalar subquery of a `CHAR` was planned with that type and computed as plain text. So `JOIN (SELECT (SELECT code ...) AS code ...) USING (code) WHERE a.code = 'BG'` did lose its row. It is now plain text throughout, as the manual says.

## The test

`char_keys_of_two_lengths_are_compared_at_the_greater` has the `ASOF` joins, the unions, which fail on 18353fb6, and the inferred filters.
