# A compiled mixture of experts made new kernels in nearly every step

**How it showed.** 30 steps compiled 73 graphs, against plain PyTorch's 2, and took 8 to 10 times as long.

**Cause.** Every size is a constant, and the router gives each expert another count of rows in each step.

**Fix.** [What follows such a size in its function runs eagerly](../sizes-from-values.md). A job that an earlier release began keeps its kernels.

**Tests.** `test_experts_are_not_compiled_for_each_count_of_rows` and `test_a_job_keeps_the_kernels_with_which_it_began`.
