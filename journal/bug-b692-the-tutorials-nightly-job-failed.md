# B692: the tutorial's step 7 failed as it was written

**Found by** an independent review by a model. Step 6 kills a worker, and the attach of step 7 then waited for it and failed.

**Cause.** An attach goes on without a worker only if it is told that each file has other copies, and the example did not say so. Only packaging ran the tutorial.

**Fix.** Both nightly examples pass `min_copies=2`. The package's tests now run steps 2 to 7 from the page itself.

**Cost.** About 20 s of tests.

**Test.** `python/tests/test_tutorial.py`.
