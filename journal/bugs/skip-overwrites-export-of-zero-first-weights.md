# A skipped loop wrote a wrong export if its copy equalled an earlier array

**Found by** an independent test of [the refusal of programs that need both states](skipped-loop-has-one-state.md).

**How it showed.** The first weights were zeros, and so was some other array. The program copied them after `join`, skipped its loop at a rerun, and exported the difference. It wrote zeros, and exited 0. 0.5.0 does so too.

**Cause.** A checkpoint has no sample of a value that is like one in `join`, and only values with a sample were compared at the skip.

**Fix.** An array or a variable with no sample is compared by that likeness. If it holds with the first state and not with the last, the job exits 2. Checkpoints are unchanged, so this covers those that are already stored.

**Test.** `test_so_does_one_whose_copy_equals_an_earlier_value`, in `tests/interface/test_no_step_left.py`. It also has zeros that are copied into zeros, and a plain number.

**Cost.** Such a program must go through its loop.
