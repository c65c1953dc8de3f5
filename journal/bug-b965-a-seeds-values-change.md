# B965: a seed's codes and long numbers change

**Found by** a model that tested the release binary.

**How it shows.** `22T10` is stored as the time 2201-01-01 10:00, and `2E10` as 20000000000.0. `12345678901234567.89` loses its cents, and an id of 18 digits beside a `NaN` its last digits. Nothing warns.

**Cause.** The adapter takes dbt's guess of ISO times, and stores a column of numbers that are not all whole as doubles. It does not check that a value reads back as written.

**Fix.** A column takes dbt's guess only if that keeps every cell. A time needs a whole date and at most microseconds. A number is the first of integer, double and decimal that gives back its digits, and otherwise text. An exponent with no point or sign anywhere in its column is a code. The test also showed that dbt rounds its own numbers to 28 digits, so they are now parsed from the text.

**Test.** `test_a_seed_is_read_rightly_or_refused`.

**Cost.** Such columns change their type at the next `dbt seed`. `column_types` can name the old one.
