# A meter of times that each epoch makes anew broke a resize

**Found by** an independent test of ordinary scripts. 0.5.0 has it too.

**How it showed.** With more workers, the new rank had a NameError. With fewer, the job exited 2.

**Cause.** A new rank gets rank 0's copy of what differs only in its floats, but that comparison did not enter an object's attributes. And any object that the loop made counted as more than timings.

**Fix.** The comparison enters them. A new object adds nothing if its arguments are constants, and its class is the program's, with no base and no method that reads other data.

**Test.** `test_timings_in_rows_or_in_an_epochs_meter_hold_up_no_resize`.

**Cost.** None. A meter that the program also hands to other code still holds up a shrink, by name.
