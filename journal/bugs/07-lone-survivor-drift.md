# A lone survivor's drift was copied

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** With 32 MiB of state, rank 0 of two changed it alone at step 5, and rank 1 was
killed in step 8. The job exited 0 with that change on both ranks.

**Cause.** A large state is compared only every few steps, and any live state was copied.

**Fix.** Where one fault can leave one worker, states are compared at every step, and so they are
before a resize to one machine. If several faults leave one worker whose state was not just
compared, the job replays from a checkpoint. **It is not mended** for a change in the very pass in
which the only other rank dies, nor under `balance` while one worker goes on alone. See
`../lone-survivor.md`.

**Test.** `test_drift_is_not_lost_by_a_copy`, in `tests/interface/test_proofs.py`, and the three
tests of comparisons in `tests/simulation/test_checkpoint_stories.py`. The outside check's allowance
went from 64 steps to that one pass.

**Cost.** A job of two workers hashes its state at every step.

**The case's own check** cannot confirm this fix, and exits 2. It insists that the kill of step 8
happens, but the job now stops for the drift at step 6, with exit 4, which is what it asks for.

**What is left** is shown by two expected failures in `tests/open/test_remainders.py`:
`test_a_change_in_the_pass_in_which_the_other_rank_dies_is_not_copied` and `test_a_change_by_a_worker_that_goes_on_alone_is_not_copied`.
A replay for every lone survivor mended the first, and was undone, since it let lost variables pass that the survivor exposes.
