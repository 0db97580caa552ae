# A pool with a keeper saved in every step

**Found by** an independent test, before any release had it.

**How it showed.** Three machines ran a script that appends each loss to a list, with steps of 2 s, a state of 24 MB and no `--checkpoint-every`. In 100 s it saved 40 times, in every step from the tenth on. 0.6.0 did not save once.

**Cause.** A job with a keeper, or one that a fault can leave alone, saves up to 20 times as often while that is cheap. That was a twentieth of the [chosen period](../checkpoint-period.md), so 1.5 s where it had been 15.
The other bound, 2% of the time, counts only what a save takes beyond a step's compute. A save that begins in a pause ends within its step, and so counted as free.

**Fix.** It is a twentieth of `--checkpoint-every`, or of 300 s, as the manual says.

**Test.** `test_it_saves_no_sooner_still_for_choosing_its_period` saved at every step, and now at every third or fourth.
