# Two functions under one name can still be mixed if no test tells them apart (open)

**Found by** reasoning about the fix in `../named-evaluations.md`.

**How it shows.** Two ranks run the same code under one name, with a factor that differs by rank and applies only to later parts. They agree on
the one part that both compute, so they share the rest, and both get a mixture. The program breaks the rule for a name.

**Cause.** Only computing every part on every rank could prove that two functions are equal, and that is a call without a name. No part is compared at all
if the difference lies only in a tensor, a file or a library.

**Test.** `test_two_functions_that_agree_on_the_common_part_are_not_mixed` in `tests/promises/test_evaluations.py`, with the same code, is expected to fail.

## An independent attempt to refute that

**Verdict: it stands only for differences that no digest sees.** A tensor on the CPU is not one of those. Its first 256 elements now count, as an array's do, so ranks that differ there compare a part.

The case of the expected failure is seen too, since that function reads the rank. Summing such ranks apart mends it, and `../named-evaluations.md` has the price: 8.9 s for 1.1 s, for a function that only logs
its rank. So that case is open by a choice of speed, and not because no fix exists.
