# B893: `regexp_replace` allocated for each match

**Found by** the fuzzer of predicates, in a full run.

**How it showed.** Fourteen nested `regexp_replace(…, '', 'a', 'g')` allocated 1.3 GB in all, where the test allows 1 GiB. No value was wrong.

**Cause.** `captures_iter` copies its groups for each match. The fuzzer drew a new seed in every run, so it could have failed any of them.

**Fix.** Matches are found without groups, which are read into one reused buffer only if the replacement names one. `./test` now seeds every property test, and `testing/fuzz` still draws new cases.

**Test.** `a_replacement_allocates_nothing_for_each_match`, which is the failing case.

**Cost.** A replacement that names a group matches twice. That was not timed.
