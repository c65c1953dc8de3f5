# B500 to B502: nights that were full for no true reason

Eleven of 240 untidy histories had been reported as full where they should not be, among them seeds 704, 705, 732 and 817. No row was wrong in any.
Of seeds 700 to 739, only 732 still failed on af5c619e. The others were probably counted before abfc6062 and cf419198, which sample whole partitions, follow a padded key, and give some histories fewer repeated keys. That is inferred, since the earlier build was not run again.
With B500 fixed, both kinds of history passed for seeds 700 to 819, which are 240.

| Bug | What happened | Cause | Fix |
|---|---|---|---|
| B500 | A lookup by the big table's key changed, and the night said that the result lacked that column. | An inner join's result had the key twice: first as the small table's `INT`, then as the big one's `BIGINT`. Only the first was tried, and its type differs. | Each column that holds the key is tried. |
| B501 | With nine tenths of the big table new, a night blamed the small table's changed keys. | The keys only tipped the estimate over, and got all of the blame. | It names whichever has more rows joined again. |
| B502 | The month on ten workers was full every night, since its files "have too many changed keys for the workers' memory". | The estimate spread the changed keys, 4% of all, evenly over the old rows. But most are new or recent, and only 0.4% of the old rows have one. | The leader waits for the lists, and counts their entries. |

B502 was found by accident, in a run that was meant for a profile. On 20 workers the old estimate had every file read twice, where the logs showed a second piece for 71 of 8,295 lists.
By arithmetic, it would have made every night full for files of over about 2 GB, on workers of 8 GiB.

| Option for B502 | Why not |
|---|---|
| Keep the estimate, with a higher limit | It stays wrong by whatever the table's history is. |
| Remember last night's share of struck rows | A full night has none, so a table that once went full would stay so. |
| Count the pieces of each file | The leader would have to read the lists' directories. The sum of the entries bounds them. It includes the result's entries, so it errs about twofold towards a full night. |

**The cost:** a night that really has such lists now makes its maps before it gives up. That is about a fifth of a full join, on each such night.
An erasure can be one, since its comparison makes every key without a partner dirty. In a month of 200 MB with room for a 28th of the changed keys, that night took 1.7 times the CPU of a full join, with its comparison.

Two sentences were also untrue at times, and now say more. One did not name a cast or null-safe key as a cause. The other blamed the table for a file that the refresh itself had made and lost.

History 9307 with `--unique-keys --faults` also went full unexpectedly, but for a true reason. Its small table had been emptied, and then gained two keys, which were all that it had.
The trial now accepts that one reason after a night that left under 20 rows there.

The tests are `a_lookup_by_the_big_tables_key_is_followed_though_a_narrower_copy_of_that_comes_first`, `a_full_night_blames_whichever_table_has_more_rows_joined_again` and `a_night_is_full_for_long_lists_only_if_old_files_really_have_that_many_changed_keys`.
