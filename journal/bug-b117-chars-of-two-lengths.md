# B117: more places where the padding of `CHAR`s counted

A model that tested the fix of [B51](bug-b51-char-keys-of-two-lengths.md) listed them. Spark 4.1.4 was then asked, with `BG` in a `CHAR(5)` and a `CHAR(3)`.

| Place | Spark | Here |
|---|---|---|
| `UNION`, `INTERSECT`, `EXCEPT`, a scalar subquery, and a join or filter above `FULL JOIN ... USING` | The padding counts. | Unchanged. These are no bugs, and the manual now names them. |
| The inequality of `ASOF` | It has no such join, and pads for `<=`. | Fixed. Both sides were cast to text, and are now padded to the greater length. |
| `code = 'BG'` above a `UNION` | It pads the constant to the first branch's length, and finds that branch's row. | Open: no row is found. No expression yields a `CHAR`, and no fix was tried. |
| `IN (subquery)` | The padding counts. | Unchanged. It follows `=`. |

`char_keys_of_two_lengths_are_compared_at_the_greater` has the `ASOF` joins, and the union as a part that is expected to fail.
