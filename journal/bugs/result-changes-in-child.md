# A result in a forked child turned into a later step's sum

**Found by** an independent test of the data path and the guards.

**How it showed.** A child that was to export the sum of step 70 wrote that of step 97.

**Cause.** A result was a private mapping of a pooled region. The lease that kept the region out of
the pool lived in the worker alone.

**Fix.** A result is a copy, aligned to 64 bytes in every process. `samestep.torch` still reads the
sums where they lie, and never hands those out. A `part.buffer` stays shared memory, so a region
that was lent when the process forked never returns to its pool.

**Test.** `test_a_forked_child_keeps_the_values_of_its_step` in
`tests/interface/test_own_memory.py`: results and buffers, packed and alone, with Python's fork and
libc's. All eight fail on d97963f.

**Cost.** Every worker copies each array that it asks for, and holds that copy.
`../cost-of-correctness.md` has the step's time.

**Other ways.** Keeping results out of the pool after a fork would have mended this with no copy,
but not `kept-results-stop-job`. A child that is forked inside the body still shares a buffer that
has not been contributed yet.
