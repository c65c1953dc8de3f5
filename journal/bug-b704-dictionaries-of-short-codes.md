# B704: many dictionaries of short codes pass the bound on memory

**Found by** an independent review by a model.

**How it shows.** With 120 columns of three-letter codes, a process with `--memory 128MiB --threads 8` peaks at 225 MiB, where the bound is 192. A file with 1,700 such columns is refused at 16MiB, though it is within the limits.

**The cause.** A dictionary reserves its page and 4 bytes for each entry. Short entries also get a shared dictionary with a hash table, at about five times that.

**Fix.** Sharing a dictionary with batches only saves time, so it now has to reserve its whole size, and may take only the first half of the reader's reserve (`PageSpill::try_spare`). A dictionary that gets no room stays a plain list of values. Charging the full size up front was the other way, but it would have sent to scratch the dictionaries that fit well as lists.

**Tests.** `many_dictionaries_of_short_codes_are_read_within_memory` and `a_file_of_many_small_dictionaries_is_not_refused`.

**Cost.** Beyond some 30,000 short entries in a row group, with the least memory, further columns copy each row's text. That was not timed.
