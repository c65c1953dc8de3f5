# A Delta partition outside the years 0 to 9999 could be written and not read

**Found by** a model that tested tables. Another, which tested the comparison of partitions by value, found that `--replace-partitions` of any other partition had begun to fail too. With 9999-12-31 both held.

**Cause.** We write such a year with a sign, as in `+10000-01-01`. Values were parsed by the function that infers a folder's type, which takes no more than ten characters.

**Fix.** A column that is declared as a date or a timestamp also takes a signed year. Inference is unchanged, so no plain folder changes its type. It adds no request.

**Test.** `partitions_outside_the_years_0_to_9999_are_read_and_replaced` in `cli/tests/binary/writing.rs`.
