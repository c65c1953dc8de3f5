# Packages

## The problem

At d6c88c6 the only way to install was to compile, which took a new user 64 minutes of processor time. The release binary had 600 MB, nearly all of it line tables.

## What was chosen

`./package` builds the wheel once, and takes the binary and the jar out of it. The other way was three builds, by Cargo, maturin and Maven. That compiles the engine twice, since maturin passes its own flags, and nothing would then show that the three hold the same engine.
The script ends by running the demo from the installed wheel, in another folder and with no Rust on the `PATH`, so a release cannot depend on the checkout unnoticed.

Release builds have no line tables now, and a profile of its own keeps them for profilers.

| | d6c88c6 | Now |
|---|--:|--:|
| The binary | 600 MB | 86 MiB |
| The wheel | | 63 MiB, of which 32 are the jar with its own copy of the binary |
| Processor time, with the jar and the demo | 64 min, on another machine | 52 min, in one run on a busy machine |

The wheel holds the binary twice. Leaving it out of the wheel's jar would halve the wheel, but Spark's executors get the binary through the jar, and need not have the Python package.

The wheel installed in 4 s, with pyarrow. An install from a git URL took 4 minutes on 32 cores, and its demo ran.

## Not tried

The workflow passes `actionlint`, and has never run. No Arm build and no image was made.
