# A resume hung in a generator that never came to its `yield` (fixed)

**Found by** an independent test on real processes. It came with the saving of carried data.

**How it showed.** A generator had `if stage == 0: yield a`, and else `yield b`, and a pass set `stage`. The resume was still silent after 90 s.

**Cause.** A restore ran the generator as far as its `yield` before it set any variable, for up to ten million items.

**Fix.** It takes one item under the first values, since the variable may only just have changed. Then it sets the plain variables and goes on.
After a minute it gives up, and the job names the generator as lost. That limit has no test.

**Test.** `test_a_generator_comes_to_a_yield_that_other_data_chooses`.
