# A variable that still named the state's first container was called carried

**Found by** an independent test of ordinary programs.

**How it showed.** `state["best"]` began as a copy of the weights that a variable also named, and the loop replaced it. The variable never
changed, yet each resume of a long job exited 2. 0.3.0 had only warned.

**Cause.** A container of the state was sampled only if it was short and had no array, and a generator never. Once the state let go of it, all its pieces looked new.

**Fix.** What is in the state is sampled as if it were outside, within the same bounds, if a restore is known to leave it alone.
The first fix did so for everything, which brought `first-object-overwritten` and `first-deque-overwritten`.

**Test.** "first values that the state lets go", and the case after it, in `tests/state/test_carried.py`.

**Cost.** A look reads up to 256 more values for each container of the state that a variable names. It was not timed.

**The rest.** A first container that has an object, or that an object holds, was still named, since a restore may write into it. It is now
[saved and restored](../saving-carried-data.md), so the variable gets its own values back and nothing is refused. The test is "let go by an object of the
state", in `tests/state/test_restored_data.py`.
