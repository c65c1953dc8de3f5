# K61: processes ended with no error of their own

It is not explained. Models [saw it several times](bug-new-tests-after-one-stall.md#two-processes-that-were-killed) on a shared and busy machine.

One suspect was the signal on a parent's death. It is SIGKILL, and Linux sends it when the *thread* that spawned the child ends. By reading, it does not fit.
`local` and `hosted` have three calls of `children::spawn`, which is meant for the main thread, and the testbed keeps a thread for each child until that child is dropped.
Nor can `children` signal a reused id, since it signals only a child that has not been reaped. A lack of memory and another program's signal remain.

Both tests in `pauses.rs` end by checking that no node has died. They passed on a busy machine. No test provokes a lack of the machine's memory.

**A later, light try.** A model started `local` 8 times under stops, while 15,968 process ids were used up. None of its 48 children died. A lack of memory was not tried.
