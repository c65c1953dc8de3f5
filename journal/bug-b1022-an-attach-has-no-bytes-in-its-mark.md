# B1022: the mark of an attach leaves out the copies under way

**Found by** a model that tested a development build.

**How it showed.** `attach --replicate` copies one file of 13 MiB over a slow link, while its leader is lost every few seconds. The copy gains 1 MiB under each. The ninth new leader fails the job: "none got further".

**Cause,** from reading. `Runner::mark` gives an attach its whole copies alone. [The mark](the-high-water-mark.md) of a load, a refresh or an edit also has the bytes that have arrived, from `Recopying::mark`.

**Fix.** The mark passes through the `Recopying` of `Replicating` too. It costs nothing.

**Test.** `an_attach_outlasts_leaders_while_its_one_copy_arrives`.
