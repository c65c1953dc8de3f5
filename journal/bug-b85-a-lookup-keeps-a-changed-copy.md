# B85: a lookup kept reading a changed copy

**Found by** a model that tested the core. Each of two workers had a changed copy of one file of a lookup's table, and a sound copy of the other. The statement failed at its stall timeout.

**Cause.** A worker turned to the other holders only if it could not open its own copy. One that failed its checksum was chosen again by every try.

**Fix.** The join remembers such files, and its next try reads them chunk by chunk from whichever holder has the right bytes. The try that met the damage still fails, since it may have added some of the file's rows.

**Cost.** None without damage.

**Test.** `cli/tests/binary/lookup_copies.rs`.

**If every copy has changed,** the job at first still failed only at its stall timeout, with exit code 1, since every failure of a fetch counted as a passing one. Once each holder of an attached file has itself
answered that the file is changed or missing, or has sent wrong bytes, the job now exits with 2 and the file's name, as for a scan. A holder that is down is still waited for. The same test ends with this case.

A model that tested this saw a cost: a lookup's file that is away for 3 s now fails the job with exit code 2, as a scan's does. It used to be waited for.
