# A shrink at the job's end left part of the code after the loop unrun

**Found by** an independent test of resizes.

**How it showed.** Each rank exported its share after the loop, by `job.rank` and `job.world_size`. One machine died during that, the job shrank under
`balance`, and it exited 0 with half of the export missing.

**Cause.** A worker that had left the loop for good was kept if its rank was unchanged. It had done its share of two, and no rank 1 existed any more.

**Fix.** It is kept only if the world size is unchanged too. Otherwise it is replaced, and runs that code again at the new size.

**Test.** `test_the_code_after_the_loop_runs_again_if_the_job_shrinks_during_it`, for a loop that ends by its limit and by `break`.

**Cost.** After such a fault, every rank runs the code after the loop again.
