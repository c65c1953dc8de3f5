# New: one column of a result filled two of an Iceberg table

## How it showed

Iceberg's names are case-sensitive, so a table may have both `a` and `A`. A result with only `a` was appended to it, and `A` got the same values where it should have been null. Members of structs did the same.
An independent review found it by reading.

## The cause

Each column of the table looked for its name in the result, and then for that name in any case, although another column had already matched it exactly.

## The fix

A column of the result fills only the column of the table that its own name finds (`rows/schema/target.rs`).

## The test

`a_column_fills_only_one_of_two_whose_names_differ_in_case`, which fails without the fix.

## What it cost

Nothing.

## The attempt to break it

An independent review read Iceberg tables with `a` and `A` that were partitioned by either, filtered and selected each, and wrote such columns and members to a new Iceberg table and to folders. Each kept its own values.
Delta refuses such names, in a new table and in an append, and so does a folder whose files spell a column differently. It found no fault.
