# B46: a refresh missed a listed file that was written anew at its size

**Found by** a model that tested tables in stores.

**How it showed.** One integer went from 1 to 2 in an object that a `list:` input named. The refresh said `unchanged`, and 100 rows of 100 differed from those of `--replace`.

**The cause.** A listed file had no ETag, and `are_proved` took every object with no ETag for one that a table format never writes twice. Kept copies and lookups rested on the same name and size.

**The fix.** The workers give each listed file a [stamp](stamps.md), and a file with none is unproved. The client still needs no credentials.
An earlier fix only took listed files for unproved. That was right, but made every night full if the list was the big table.

**The cost** is one request for each listed file, in a refresh only.

**The tests** are `a_listed_object_or_delete_file_that_is_written_again_at_its_size_is_joined_again` and `a_rewritten_file_of_a_table_that_is_looked_up_is_noticed`. Both fail on 48ea14f5.
