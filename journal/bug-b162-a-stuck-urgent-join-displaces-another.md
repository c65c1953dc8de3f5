# B162: an urgent statement that could not advance stopped a healthy one

A model that tried to break the fix of B86 found it. Two statements had large lookups, and the only holder of the urgent one's input was down. The other, which needed 4 s, was closed for the urgent one's whole stall timeout.

The choice of joins to close looked only at urgency. Now none is closed while a file of the urgent join's tables has no holder that is up. That costs one look at its files.
The test is `no_join_makes_room_for_one_whose_input_has_no_holder_that_is_up`.

**What is left.** An urgent join that gets stuck later, or for another reason, still keeps the other closed until it fails. It should give way in turn and keep its stall timer, which was not tried and has no test.
B86's fix was kept, since this wait ends with one stall timeout, and the wait that it removed lasted as long as the low join.
