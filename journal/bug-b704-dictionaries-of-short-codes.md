# B704: many dictionaries of short codes pass the bound on memory

**This bug is open.** It was found by an independent review by a model.

**How it shows.** With 120 columns of three-letter codes, a process with `--memory 128MiB --threads 8` peaks at 225 MiB, where the bound is 192. A file with 1,700 such columns is refused at 16MiB, though it is within the limits.

**The cause.** A dictionary reserves its page and 4 bytes for each entry. Short entries also get a shared dictionary with a hash table, at about five times that.

**The tests** are `many_dictionaries_of_short_codes_are_read_within_memory` and `a_file_of_many_small_dictionaries_is_not_refused` in `cases_limits.py`, which are expected to fail.
