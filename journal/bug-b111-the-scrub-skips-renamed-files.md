# B111: a pass of the scrub skipped the files that a refresh had renamed

**Found by** a model that tested the operator's tools. With a refresh every few seconds, 50 of 81 rotten copies were still in service after three passes.

**Cause.** A pass worked from the names that it had listed at its start, and a refresh gives each kept file a new one.

**Fix.** A pass notes the length and checksum of each file that is gone at its turn, and then reads the new files that have those, until none is left. To read every new file was rejected on paper, since a pass would never end on a worker that is written to faster than the scrub reads. Passes take longer by the files that they used to skip.

**Test.** The project has none yet. Only the finder's script shows it.
