# B642: a descending percentile of wide decimals lay outside the values

An independent review by a model found it. Of 10, 20, 30 and 1000, the 0.25 percentile from the top was 1727.50, and not 272.50. It took a decimal of over 18 digits, as every sum of decimals is.

**Cause.** The rows were sorted downwards, and the step to the next one was then added as an absolute distance.

**Fix.** The step has its sign. The other users of a direction (`RANGE` frames, `lag`, `first … ORDER BY`, `percentile_disc`) were read again, and apply it once.

**Test.** `a_percentile_lies_between_its_neighbours_in_either_direction`. It costs nothing.
