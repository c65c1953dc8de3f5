# Releasing 0.2

## Packages

| From | Commit | Outcome |
|---|---|---|
| The wheel of `./package BINARY`, 50 MB | the binary of af5c619e | The tutorial [stalled](bug-b560-the-tutorial-stalled.md). After that fix, it and the demo ran. |
| A local git URL, with nothing compiled before | b5807d6c | Both ran. The install and the runs took 75 CPU minutes. |

The image and the workflow that publishes were not run.

## Upgrades

There were fixtures of three releases, but none of c19fc0fc, whose added fields only golden bytes covered. Its own binary has now left three clusters: one stopped, one killed during jobs, and one killed during a refresh.
Each opens whole. Its refreshed tables are joined in full once and are incremental on the next night, take a `DELETE`, and come back from the workers alone if the catalog is lost first.

Two guesses were wrong:

- We built that binary with no optimization, to save time. Its workers overflowed their stacks on the first attach from S3, until `RUST_MIN_STACK` was raised.
- We expected `recover` to need no answer, as with 48ea14f5's fixture. It asked about a drop that one worker had missed. That is [the rule](one-rule-for-recovery.md) for an earlier release's records, so the test answers it.

## Planted bugs

Six of the 23 were tried at 88113597, and the simulator caught each. The machine had no room for the rest.
