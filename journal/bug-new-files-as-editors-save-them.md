# Files as editors save them were refused

A model that used lazyjoin from its manual found it. The fix was first made in [the work that was set aside](work-set-aside.md).

A statement in UTF-16, which PowerShell writes, one whose lines all end in CR, and a statement, list or layout with a byte-order mark were refused. Each of the three had its own call that read plain UTF-8.
One reader, `cli/src/saved_text.rs`, now takes them all. A file in a legacy code page is ambiguous, and is refused with that cause.

The test is `a_file_is_read_as_any_editor_saves_it`, in `cli/tests/binary/queries.rs`.
A model that tried to break the fix found a fourth reader, of `lazyjoin @FILE`, which now uses the same code.
