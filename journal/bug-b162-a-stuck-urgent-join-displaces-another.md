# B162: an urgent statement that could not advance stopped a healthy one

A model that tried to break the fix of B86 found it. Two statements had large lookups, and the only holder of the urgent one's input was down. The other, which needed 4 s, was closed for the urgent one's whole stall timeout.

The choice of joins to close looked only at urgency. Now none is closed while a file of the urgent join's tables has no holder that is up. That costs one look at its files.
The test is `no_join_makes_room_for_one_whose_input_has_no_holder_that_is_up`.

**What is left.** An urgent join that gets stuck later, or for another reason, still keeps the other closed until it fails. `a_displaced_join_goes_on_while_the_urgent_one_is_stuck` is expected to fail, and also shows that the wait ends with one stall timeout.
B86's fix was kept, since this wait ends with one stall timeout, and the wait that it removed lasted as long as the low join.

The workers have memory for one of the two, and only an open join can show whether it is still stuck. So each way to let the other in breaks a promise to the urgent one. These were reasoned about, and none was built.

| The urgent join gives way, and | Against |
|---|---|
| its stall timer runs on | It fails although its obstacle, such as a worker that restarts, has gone in time. |
| its timer stops until the other has ended | It neither ends nor fails for as long as the other takes, which is B86 again. |
| it comes back for the rest of its stall timeout | Each exchange throws away the runs of both, so the other gains nothing unless it ends meanwhile. |
