# A summary of every stage

A statement spent 22 of its 26 s in its first stage, waiting for one slow link. Its summary said `pace: set by processors`, and its page advised more cores.

| What was false | Cause | Now |
|---|---|---|
| The bottleneck | Stages added up their times and traffic, but the use of resources was the last stage's. | Each stage keeps the time for which each kind was the bottleneck. Those add up, and the means are weighted by them. |
| The page's traffic fell at each stage | Each stage's recorder wrote its own total into the job's history. | It adds that of the stages that had ended. After the commit, the page shows the summary's. |
| The warning about single copies was gone | It belonged to the progress line alone. | One that was shown for a fifth of the job, and 5 s, stays in the summary. |
| `#2 left join #2` | That is the last stage of a statement. | The page shows the SQL, and a row for each earlier stage. |
| A link capped at 20 Mbit/s had 197 | An idle slow link is credited with more in each round, so that it is tried again. That credit was reported as measured. | The two rates are kept apart. |

The last cause was found by reading, and is shown by a unit test. The run that reported it was not repeated.

Taking the longest stage's bottleneck would have needed no new field. But it is wrong when two short stages wait for links and one slightly longer for processors.

Stages that run side by side each count the same seconds, so that time weighs double. While they run, the page's traffic leaves out all but one of them. A refresh's stages have no rows of their own on the page.
