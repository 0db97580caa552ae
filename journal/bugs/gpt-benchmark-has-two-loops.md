# The headline benchmark exited 2 with "a job has one loop"

**Found by** a rehearsal of the wide target on 8 real machines.

**Cause.** The benchmark, and not the product. To mark when a result arrives, `benchmarks/gpt_job.py` replaced the method `job.steps` with a generator function. So the real method was
first called after `train` had returned, which makes a second loop. No document offers to replace that method, and 0.4.0 has the same rule. A generator that the program puts around
its loop is something else, and works.

**Fix.** The replacement calls the real method at once, and wraps what that returns.

**Why it was missed.** No test ran a benchmark's program.

**Test.** `tests/programs/test_benchmarks.py`.
