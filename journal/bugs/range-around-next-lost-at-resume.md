# The count of a `for` around `next(steps)` starts again at a resume (open)

**Found by** an independent test of ordinary programs.

**How it shows.** Three epochs of `for _ in range(10): next(steps)`, stopped at step 15 and resumed, ran 44 steps in place of 30, with exit 0.

**Cause.** That iterator lies on the frame's stack. No variable has it, and it does not wrap the job's loop.

**The attempt.** Naming every `for` whose body waits for the step was built, from the bytecode. It named both wrong programs, flat and nested, and not a plain loop.
But it also named all three correct ones that were tried: `range(first_step, n)`, and `range(10**9)` and `itertools.count()` with a `break` when the steps end.
Long jobs of those resume rightly today, and would be refused. Telling them apart means guessing where a range's bounds came from, so it was dropped.

**Test.** An expected failure in `tests/open/test_silent_results.py`.
