# The successor of a survivor was given no slots

**Found by** the outside check, with `--seed 3 --mix varied`: "rank 0 of 10's share is [], not [0]".

**Cause.** All workers were killed within milliseconds. Rank 0 died last, after its agent had answered the roll call, so the view named it as the survivor that waits. Entering a view forgets earlier
trouble, and the replay began with a new rank 0 that had no slots, and a rank 1 that had two. No bit was wrong.

**Mend.** A member ends a view whose survivor it no longer has.

**Test.** `test_the_successor_of_a_survivor_that_dies_in_the_roll_call_has_its_slots`, in `tests/simulation/test_survivor_stories.py`.
