# C1: a read-only key could freeze or kill the leader with one filter

## How it showed

A reader's dry run with a filter of 315 bytes, `(a,b)->` 45 times over, hung the leader for good. One with 1,300 nested
`NESTED 'a' COLUMNS(` overflowed its stack. Filters that were costly to fold or to try on partition values froze it for minutes.
Raft's heartbeats come from another thread, so no other coordinator took over.

## The cause

The leader parsed, bound and folded filters and key expressions on the one thread that makes every decision, up to four times
for one request. Workers did the same on the task that sends their heartbeats. [An earlier change](predicate-limits.md) had bounded
binding and folding, but not parsing: `sqlparser` parses a lambda's body twice, and its grammar for queries recurses without counting.

## The fix

- **Parsing is bounded** (`predicate/dialect.rs`). The parser is never shown a query, knows no lambdas, and is stopped when it has
  come back to one token 64 times. So its time is linear in the text, whichever form backtracks.
- **The leader analyzes nothing itself** (`leader/submit/analysis.rs`). It hands its driver an `Analysis`, which runs once, on another
  thread. Dry runs and real joins have two threads each. An analysis starts only when a thread is free, so one that nobody waits for never
  starts, and one that is running stops pruning files. It is made again if a table was replaced meanwhile. A panic in it fails the request.
- **A worker resolves a join on another thread.** Later orders wait for it, and heartbeats go on.
- **A leader whose thread is stuck for 30 s hands over**, and does so again if it is elected while the thread is still stuck.
- The leader also decodes and merges the schemas of loads and attaches. Their look-ups by name were quadratic, and now use hash tables.

Binding cannot be interrupted, so an analysis whose client has gone runs on until it has bound its expressions. Since the review below,
a name costs the same however many columns there are, and it is looked up once however often an operand is repeated. Before that, a name of 30 kB, four times in an operand
of `IN` with 4,000 members, took 6.7 s in a build for tests. `a_long_name_is_looked_up_once_however_often_it_is_repeated` counts the bytes that such look-ups allocate. The rest of binding is bounded by the limits of 8,192 operations and 2 MiB of values. Cutting a table into splits is still done on the
leader's thread, in a time that depends on its number of files.

## The tests

`text_that_the_parser_would_backtrack_or_recurse_on_is_refused`, `a_readers_filter_that_is_costly_to_parse_is_refused_by_the_leader`,
`the_leader_works_on_while_a_join_is_analyzed_and_plans_it_for_the_table_as_it_then_is`, `a_dry_run_whose_client_has_gone_is_never_analyzed`
and `a_runtime_whose_thread_is_held_is_found_stuck`. The last covers only the detection, since no known input still makes the leader stick.

## What it cost

A join's submission and its opening on a worker each cross to another thread and back, which was not measured. Some unsupported
syntax, such as a struct literal, is now reported as a syntax error. No format or message changed.

## The attempt to break it

An independent review sent a leader 43 filters with a reader's keys, each nesting or chaining one form of SQL as far as the limits allow. All were answered within 2 s.

**Binding could be made to last.** Each name was compared with every column, again for each repetition of an operand. After two dry runs with a filter of 300 bytes, against
10,000 columns with long names, no other dry run was answered in the 120 s that the review waited. A real join would have held up every other join, on the leader and on each worker.
Names now have an index, for keys and `--select` too, and a struct is taken apart once. The same dry runs are now answered, and the next took 0.04 s. The test is
`tens_of_thousands_of_names_are_resolved_in_linear_time`. It has no clock, so a relapse would show as a test that does not end.

Cutting a table into splits was only read. A side has at most one split for each file and about 16 for each scanner, whatever sizes the files claim.

The handover was tried by hand, by stopping only the leader's thread with `ptrace`. A join that was submitted then completed after 31 s, under another leader. With that one killed too, the stuck
coordinator and the third completed a join in 2 s. No test does this, since it takes over 30 s. No check of an existing test was loosened.
