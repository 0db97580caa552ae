# A pool with a keeper saved in every step

**Found by** an independent test, before any release had it.

**How it showed.** Three machines ran a script that appends each loss to a list, with steps of 2 s, a state of 24 MB and no `--checkpoint-every`. In 100 s it saved 40 times, in every step from the tenth on. 0.6.0 did not save once.

**Cause.** A job with a keeper, or one that a fault can leave alone, saves up to 20 times as often while that is cheap. That was a twentieth of the [chosen period](../checkpoint-period.md), so 1.5 s where it had been 15.
The other bound, 2% of the time, counts only what a save takes beyond a step's compute. A save that begins in a pause ends within its step, and so counted as free.

**Fix.** It is a twentieth of `--checkpoint-every`, or of 300 s, as the manual says. By itself that gave the same run one save in eight steps.
But steps of over 15 s would still each have saved, and on real machines a save has cost a fifth of such a step. So a save in a pause also counts with the cost that the period uses.
In the simulator, writes of 6 s beside steps of 22 s came 43 and 22 s apart, and now over a minute.

**Tests.** `test_it_saves_no_sooner_still_for_choosing_its_period` and `test_a_save_that_ends_within_its_step_is_not_free`. Each fails without its half.
