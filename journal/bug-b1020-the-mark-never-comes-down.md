# B1020: a job that loses a holder stays below its own mark

**Found by** a model that tested a development build.

**How it shows.** An append has linked 60 files on two workers and is reading them back, when one of the workers is lost. The leader is then lost every few seconds, and each new one has six more copies made.
With 54 made, the ninth new leader fails the job: "none got further". If the worker is lost before the append begins, the same copies under ten leaders end in a commit.

**Cause,** from reading. [The mark](the-high-water-mark.md) had reached two copies of each file, and it never comes down. Every copy that is made again is below it, so each term is charged as a repeat.

**Open.** The mark could be lowered when a holder goes down. That needs a bound, or a worker that comes and goes would keep a stuck job alive.

**Test.** `an_append_that_loses_a_holder_of_its_links_outlasts_leaders_while_it_copies` is expected to fail.
