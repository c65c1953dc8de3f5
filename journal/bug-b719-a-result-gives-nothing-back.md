# B719: some results give no rows back to a refresh

**This bug is open.** It was found by an independent review by a model.

**How it shows.** One changed key makes a refresh read the big table, and an erasure joins in full. It takes a timestamp in INT96, an `INT` key beside a `BIGINT`, or SQL's `FULL JOIN`.

**The cause.** `given_back.rs` refuses INT96, and wants the stored key encoded like the shipped one. A statement's full join has no leaf that it takes for the key.

**The tests** are `a_result_gives_back_rows_with_int96`, `a_result_gives_back_rows_whose_key_is_narrower_than_their_partners` and `the_result_of_a_full_join_in_sql_gives_back_rows` in `cases_nights.py`, which are expected to fail.
