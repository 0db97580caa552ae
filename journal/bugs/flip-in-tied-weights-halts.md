# One flipped bit in a tied weight halted the job

**Found by** an independent test of [the fix for single changes](single-change-taken-for-a-fault.md), which caused it.

**How it showed.** Exit 4, with "does not look like a flipped bit", where 0.5.0 went on.

**Cause.** The state's total has an array's digest once for each of its names, so the gap was doubled.

**Fix.** The gap is divided by the number of names.

**Test.** `test_a_flip_is_seen_in_an_array_that_has_several_names`, in `tests/state/test_flips.py`.

**Cost.** None.
