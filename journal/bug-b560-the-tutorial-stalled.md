# B560: the tutorial's nightly script stalled

**Found by** running the tutorial from the wheel, for the release. Step 6 kills a worker, and step 7 says that the nightly script goes on without it. It waited 120 s, failed as stuck, and did so three times.

**The cause.** The text was written when an attach went on without a worker that was down. Later, that became a refusal unless the user states `--min-copies`, since files could be missed. The example was never given the flag.
Its own test has every worker up, and nothing ran the tutorial. Our first guess was one of this round's changes to the attach, but c19fc0fc has the same rule.

**The fix.** Both examples pass `min_copies=2`. `testing/tutorial` takes the commands out of the page itself and runs them in an empty home folder, on a wheel or a git URL. `./package` calls it, so no release is built with a broken tutorial.

| Option | Verdict |
|---|---|
| Run it in `./test` | It needs a wheel and its own installs, and the checks are over their time already. |
| Go on when all workers name one `--input` | Equal paths on two machines prove nothing. |
| Restart the worker in the tutorial | The example would still fail on the first night with a dead worker, which is what it is meant to survive. |
