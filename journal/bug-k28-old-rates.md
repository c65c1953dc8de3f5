# K28: tasks bounced between workers after all links had slowed

A model that timed a month of refreshes found it. The fix was first made in [the work that was set aside](work-set-aside.md). The figures below are from that work.

## The cause, and the options

A [refresh took 107 s](the-month.md) in place of about 16, just after all links had slowed a hundredfold. The typical rate falls only as links with a backlog fall, and near the end of a join most have none.
Those kept their old rates. So each worker that got work seemed to crawl, and lost it to one that still seemed fast.

The projection shows it with 20 workers whose links all slow a hundredfold in the last eighth of a join. These are means of four seeds and three moments.

| Rule | Seconds after the change | Moves |
|---|--:|--:|
| Before | 65 | 297 |
| The last cells are taken from slow workers at most twice | 66 | 296 |
| And all rates are forgotten once over half of the links crawl and none does better. Both are kept | 38 | 31 |

The first rule was the guess, and gains nothing here, where many tasks are left. With fewer left it took one run from 47 s to 27, and it is the only bound when one task convicts the workers too slowly for the second.
The second at first held in any cluster, and failed `the_task_of_a_whole_hot_key_is_not_starved_by_its_own_rivals`: three of four senders really crawled, and their tasks were raced once that was forgotten. It now takes five.
The refresh itself was not run again. When under half of the links are at work, some runs still make 200 moves.

## The tests

`the_last_tasks_are_not_passed_round_when_all_links_slow` in `simulator/tests/models.rs`, and `the_last_task_is_not_passed_round_for_ever_by_links_that_crawl_once_they_have_it` in `scheduler/tests/scripts/main.rs`.

## What is still open

A model that tested the core made a script on real processes, whose links all fall from 1 Gbit/s to 3 Mbit/s between two nights. On 48ea14f5 the first slow night took 12 to 28 s with 51 to 136 moves, against 8 s.
With both rules, one run on a busy machine took 29 s with 66 moves, against 10 s. So they help the projection, and **do not mend that case**. Its cluster may be too small for the second rule, which takes five crawling links.

A second run, with all the other fixes, took 10 s against 8 s, which that script accepts. It still made 68 moves.
