# New: two members of a struct with one name got the same values

## How it showed

pyarrow writes a struct such as `{a: 3, a: 5}`. A join gave `{a: 3, a: 3}` and exited with 0. An independent review found it by hand.

## The cause

Each member was looked up in its file by name, which found the first one twice. Only a file's top-level names were checked for repeats.

## The fix

A member of a plain table is taken from its own place if the file has its name there (`rows/schema/mapping.rs`). Files whose structs differ are not made one table if either repeats a name, since nothing says which member is which.

## The test

`members_of_one_name_keep_their_own_values_and_are_not_matched_with_other_files`, which fails without the fix.

## What it cost

A folder in which such a struct differs between files is refused. No format or message changed.

## The attempt to break it

An independent review joined folders whose files have such a struct and differ in another column, or have members `a` and `A` in either order. Each member kept its values.
Delta and Iceberg refuse to hold such a struct, and `deltalake` refuses to write one. A filter on `s.a` means the first member.
It found that `--partition-by` refused the struct, and said that the table lacked a member. A result's member now fills the one in its own place if their names agree (`rows/schema/target.rs`), and the test demands that.
A second review wrote 15 such columns with `--partition-by`, with up to four members, in both cases, in lists and in structs of one name. Each member kept its values.
