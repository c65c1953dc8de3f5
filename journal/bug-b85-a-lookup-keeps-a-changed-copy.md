# B85: a lookup kept reading a changed copy

**Found by** a model that tested the core. Each of two workers had a changed copy of one file of a lookup's table, and a sound copy of the other. The statement failed at its stall timeout.

**Cause.** A worker turned to the other holders only if it could not open its own copy. One that failed its checksum was chosen again by every try.

**Fix.** The join remembers such files, and its next try reads them chunk by chunk from whichever holder has the right bytes. The try that met the damage still fails, since it may have added some of the file's rows.

**Cost.** None without damage.

**Test.** `cli/tests/binary/lookup_copies.rs`.

**What is left.** If every copy has changed, the job fails only at its stall timeout, with exit code 1, where a scan exits with 2 at once.
