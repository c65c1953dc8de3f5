# K65: bytes were sent again on 400 calm machines

It is not explained. Models saw three things while they measured, and none made a result wrong.

| What | What is known |
|---|---|
| [22.6 GB were sent again](four-hundred-machines.md#what-is-left) in seconds 40 to 100 | Up to 129 links were called slow just then, and the run had 3,432 moves. A partition that moves is sent again, so the open question is whether those links were really slow. |
| 400 workers on one machine ran past 175 s | It was not repeated. |
| [Splits were scanned once too often](workers-that-come-and-go.md) after replacements | It was not repeated, and has no test. |

`uneven_machines_keep_their_links_full_and_are_reported_truly`, in the simulator's `models.rs`, provokes the first. It has 100 workers with uneven processors, stolen time and late first packets, and demands fewer moves than one for each 100 files.
Nothing was run again on 400 machines.

**A later try.** A model ran five joins on equal shaped links, once each, and checked only the counts of rows. On 100 workers, calm, stalled or with stolen time, 1.4% to 2.7% of the bytes were sent again. On 400 calm workers none were. With a tenth of those stopped half of the time, 0.3% were, and 8 sound links were called overloaded at one instant, which is a lead.
