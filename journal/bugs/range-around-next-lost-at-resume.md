# The count of a `for` around `next(steps)` started again at a resume

**Found by** an independent test of ordinary programs.

**How it shows.** Three epochs of `for _ in range(10): next(steps)`, stopped at step 15 and resumed, ran 44 steps in place of 30, with exit 0.

**Cause.** That iterator lies on the frame's stack. No variable has it, and it does not wrap the job's loop.

**The attempt.** Naming every `for` whose body waits for the step was built, from the bytecode. It named both wrong programs, flat and nested, and not a plain loop.
But it also named all three correct ones that were tried: `range(first_step, n)`, and `range(10**9)` and `itertools.count()` with a `break` when the steps end.
Long jobs of those resume rightly today, and would be refused. Telling them apart means guessing where a range's bounds came from, so it was dropped.

**Fix.** The iterator of each open `for` is now [saved and restored](../saving-carried-data.md), so finding a correct loop costs nothing. A range that the
resumed program has made for the steps that are left gets the same rest. If both its ends differ from the saved rest's, and so does its length, nothing
shows how many items should come, and the resume is refused by name.

**Tests.** `LOOPS` in `tests/state/test_restored_data.py`, and `test_a_range_around_next_is_restored_or_refused_by_name` on real processes.
