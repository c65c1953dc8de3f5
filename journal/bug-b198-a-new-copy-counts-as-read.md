# B198: a copy that was made again counted without being read

**Found by** the simulator, on its [first seeds with refreshes](refreshes-in-the-simulator.md): 5 of 400.

**How it showed.** A holder read its copies before a success, and found one missing or damaged. It got the file again, by a copy or a link, and was then only asked to confirm it.
The job succeeded, though that copy had not been read back. It took a holder of over 32 MiB, since a smaller one always reads everything. Loads and joins use the same code.

**Cause.** The leader takes an answer's losses first, and then the answer. The loss struck the file from what the holder had read, and the answer put back all that the question had named.

**A wrong guess.** At first this seemed to commit rotten copies, since the modelled worker linked the same rotten file again and trusted it. A real worker suspects every name of a damaged file, and the model now does too.
So the unread copy is bad only if it is damaged in its turn. It was not run on real processes.

**Fix.** A loss also strikes the file from the open question. It costs the reading of that file.
That alone passed 800 seeds, but hung 4 of 5,000: the holder's next batch named the lost file again, for ever. So a loss also ends the run of batches, and the job asks anew with the holder's present list.

**Tests.** `a_copy_that_its_reading_found_missing_is_read_once_it_is_made_again`, and the seeds from 80,000,000.
