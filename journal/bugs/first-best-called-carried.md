# A variable that still named the state's first container was called carried (fixed in part)

**Found by** an independent test of ordinary programs.

**How it showed.** `state["best"]` began as a copy of the weights that a variable also named, and the loop replaced it. The variable never
changed, yet each resume of a long job exited 2. 0.3.0 had only warned.

**Cause.** A container of the state was sampled only if it was short and had no array, and a generator never. Once the state let go of it, all its pieces looked new.

**Fix.** What is in the state is sampled as if it were outside, within the same bounds, if a restore is known to leave it alone.
The first fix did so for everything, which brought `first-object-overwritten` and `first-deque-overwritten`.

**Test.** "first values that the state lets go", and the case after it, in `tests/state/test_carried.py`.

**Cost.** A look reads up to 256 more values for each container of the state that a variable names. It was not timed.

**What is left.** A first container that has an object, or that an object holds, is still named, even if it is never read again. A restore
may write into it, so that is the safe side. It has an expected failure in `tests/open/test_silent_results.py`.
