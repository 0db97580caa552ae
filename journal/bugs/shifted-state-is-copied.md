# A new worker can get a state that the step function has shifted

**Found by** reading the fix of `stop-saves-state-in-mid-step`, and then reproduced. It is open.

**How it showed.** A step function added 0.25 to the weights, waited in `step.result`, and took it off again. That breaks the second rule. One kill made the job exit 4.
Where the sums depended on the shift, the resume ended with the right weights.

**Cause.** A worker serves a request for its state wherever it waits.

**Fix.** None was tried. The donor's run could be dropped first, as it is for a stop, but every job would then compute those slots again at each recovery.

**Test.** `tests/open/test_shifted_state.py` is expected to fail. `test_a_copy_of_a_shifted_state_spoils_no_committed_step` passes.
