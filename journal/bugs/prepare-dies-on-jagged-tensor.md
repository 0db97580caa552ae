# A jagged tensor from `prepare` ended the job with no cause

**Found by** an independent test of the clients.

**How it showed.** The job said only that a process which runs `prepare` had died.

**Cause.** The value's outline was turned into JSON outside the block that reports errors, and the process swallowed what was raised there.

**Fix.** A jagged tensor travels as its values, offsets and lengths. An outline that is no JSON is reported in its step, and any other error of that process is printed.

**Test.** `test_jagged_tensors_come_back_and_fit_together` in `tests/interface/test_prepare_beside_the_program.py`.
