# Two functions under one name can still be mixed if no test tells them apart (open)

**Found by** reasoning about the fix in `../named-evaluations.md`.

**How it shows.** Two ranks run the same code under one name, with a factor that differs by rank and applies only to later parts. They agree on
the one part that both compute, so they share the rest, and both get a mixture. The program breaks the rule for a name.

**Cause.** Only computing every part on every rank could prove that two functions are equal, and that is a call without a name. No part is compared at all
if the difference lies only in a tensor, a file or a library.

**Test.** `test_two_functions_that_agree_on_the_common_part_are_not_mixed` in `tests/promises/test_evaluations.py`, with the same code, is expected to fail.
