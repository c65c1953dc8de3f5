# K28: tasks bounced between workers after all links had slowed

A model that timed a month of refreshes found it. A first fix was made in [the work that was set aside](work-set-aside.md). The figures of the next section are from that work.

## The cause, and the first fix

A [refresh took 107 s](the-month.md) in place of about 16, just after all links had slowed a hundredfold. The typical rate falls only as links with a backlog fall, and near the end of a join most have none.
Those kept their old rates. So each worker that got work seemed to crawl, and lost it to one that still seemed fast.

The projection shows it with 20 workers whose links all slow a hundredfold in the last eighth of a join. These are means of four seeds and three moments.

| Rule | Seconds after the change | Moves |
|---|--:|--:|
| Before | 65 | 297 |
| The last cells are taken from slow workers at most twice | 66 | 296 |
| And all rates are forgotten once over half of the links crawl and none does better. | 38 | 31 |

The first rule was the guess, and gains nothing here, where many tasks are left. With fewer left it took one run from 47 s to 27, and it is the only bound when one task convicts the workers too slowly for the second.
The second at first held in any cluster, and failed `the_task_of_a_whole_hot_key_is_not_starved_by_its_own_rivals`: three of four senders really crawled, and their tasks were raced once that was forgotten. It now takes five.
The refresh itself was not run again. When under half of the links are at work, some runs still make 200 moves.

## Its tests

`the_last_tasks_are_not_passed_round_when_all_links_slow` in `simulator/tests/models.rs`, and `the_last_task_is_not_passed_round_for_ever_by_links_that_crawl_once_they_have_it` in `scheduler/tests/scripts/main.rs`.

## Why that was not enough

A model that tested the core made a script on real processes, whose links all fall from 1 Gbit/s to 3 Mbit/s between two nights. On 48ea14f5 the first slow night took 12 to 28 s with 51 to 136 moves, against 8 s.
With both rules, one run on a busy machine took 29 s with 66 moves, against 10 s. So they help the projection, and **do not mend that case**. Its cluster may be too small for the second rule, which takes five crawling links.

A second run, with all the other fixes, took 10 s against 8 s, which that script accepts. It still made 68 moves.

The guess about the cluster's size was wrong. The leader's log of one run showed twenty equal links being found slow **one after another**, about one a second. A link is judged only while it is full, and in this refresh five senders have all the input.
Each verdict moved up to six tasks, some of them already joined, to workers that were found slow next. The join ended just as ten had been found, where the rule wanted eleven.

## The second fix

`scheduler/src/resources/outdated.rs` replaces the rule of half the links with two others. Either has all rates learnt afresh.

**A job must bear out the rates of earlier jobs.** They are forgotten if no link has yet carried 0.65 of the typical rate in this job, and a full link carries about as much as any has.
A slow link among sound ones carries much less than they do, and stays known. At worst a job begins as it would after 30 idle seconds.
To forget at the start of every job was not built: each short join would have to find the slow links again, which is [what breaks their bound](bug-f9-slow-links-and-short-joins.md).

These are alternating runs of the script's first slow night, with one development build on a loaded machine. The later night takes 7.7 s with no move.

| Rule | Seconds | Moves |
|---|---|---|
| Half the links | 9.5, 10.6, 9.9, 11.5 | 38, 49, 40, 87 |
| The job's own rates, and a quarter in the rule below | 8.7, 7.9, 8.8, 7.6 | 3, 3, 6, 0 |

**Within a job, count the links that have begun to crawl since any last did better.** The projection slowed all links a hundredfold, early or late in a join.
Each figure is the mean of twelve runs, as seconds after the change and moves. There is one job, so this is the gain of the second rule alone.

| Rates are forgotten at | 20 workers, early | late | 60 workers, early | late |
|---|--:|--:|--:|--:|
| Over half crawling at once | 172, 199 | 44, 84 | 515, 811 | 400, 567 |
| Over half fallen | 168, 122 | 44, 65 | 325, 461 | 274, 329 |
| Over a quarter | 161, 56 | 42, 55 | 205, 154 | 149, 125 |
| **Over an eighth, and over four** | 159, 46 | 38, 28 | 200, 110 | 146, 95 |

An eighth is still more than 5% of the links in each direction, so the night of the bound cannot reach it. The worst of those runs still made 856 moves, against 3,022.

**Cost.** If over an eighth of the links really slow while all sound ones are idle, their verdicts are forgotten and must be reached again. That was not measured.

**Tests.** `a_link_is_not_slow_beside_rates_that_only_an_earlier_job_has_shown` and `nor_are_those_of_a_larger_cluster` failed before. `a_slow_link_is_still_known_in_the_next_job` guards the other side.
