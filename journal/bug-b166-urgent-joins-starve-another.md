# B166: urgent statements that recurred starved a longer one

A model that tried to break [the fix of B86](bug-b86-an-urgent-join-waits-for-memory.md) found it. A statement of 3 s was closed 66 times in 121 s, and did not end. No release had it.

A join could be closed eight times for each segment that it gained, and each time it lost its scans. It is now closed at most twice in all. After that an urgent join waits for it, as it did before B86's fix.
`a_wide_join_makes_room_for_a_more_urgent_one_and_then_goes_on_but_not_for_ever` counts the times.

The same model once saw a lone coordinator vanish, just after four jobs began or while it was paused. Its log was not kept, and 25 more tries did not repeat it. It is not explained.
