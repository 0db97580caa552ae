# A bar's count began at 0 if the program printed `bar.n - job.first_step`

**Found by** following a lead of an independent test of carried data.

**How it showed.** A loop that steered by `bar.n` exited 0 with 12 for 15, after a resume or a fork.

**Cause.** [Any sum, difference or comparison](bars-count-beside-first-step.md) of the two made the count pass for one of this process's passes.

**Fix.** A count from which the first step is taken, or which is compared with it, is of all steps. It is restored.

**Test.** `test_a_count_that_is_measured_against_the_first_step_is_of_all_steps`.

**Cost.** Such a bar has a keeper.
