# B923: `simulate scale` panicked if a share outgrew its scratch

**Found by** a projection of 64 TB on 100 workers.

**Cause.** The modelled workers asserted that there is only one pass.

**Fix.** They follow the pass: a new one drops their runs and the listed sources, and a scan writes only its part.

**Test.** `a_share_that_outgrows_its_scratch_is_projected_in_passes`, in `simulator/tests/models.rs`.

**Cost.** None. No projection with several passes has been held against a real run.
