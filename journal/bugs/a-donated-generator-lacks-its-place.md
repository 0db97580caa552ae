# A generator came from a donor without its place

**Found by** an independent test of [donors](../donors.md). No release had it.

**How it showed.** With `rate = next(schedule)` in the loop, each arrival went back to a checkpoint. Under `balance`, the new worker had appended other rates meanwhile. The probation caught that each time, so the results were right.

**Cause.** A generator that waits at its first `yield` has that place as an unnamed part. A donor leaves out the unnamed parts of a running function, and took a generator for one.

**Fix.** A generator's unnamed parts go with its variables.

**Test.** The first case of `test_a_generator_goes_on_from_its_donor_s_place` replayed 8 steps before the fix.
