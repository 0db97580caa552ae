# A later step that could not be repeated blocked a fork

**Found by.** An independent test of the fix of `fork-unchecked-state.md`, before any release had
the bug.

**How it showed.** Step 30 had gone wrong once. With a large state and the unchanged program, `fork
--at 20` exited 4 for step 30, which the fork throws away.

**Cause.** That fix always replayed on to the next recorded state, and failed on anything in
between.

**Fix.** If the steps before `--at` have matched, and the job's own program then fails on a later
one, the rerun is made again without the later steps, and says so. `replay` does the same. A changed
program is still refused, and so is a state that differs after results that all matched.

**Test.** `test_a_later_step_that_cannot_be_repeated_does_not_keep_the_job_from_a_fork`, in
`tests/postmortem/test_rebuilt_states.py`.

**Cost.** The replay runs twice in that case. `--until` still exits 4 there, since that job cannot
get past the step anyway.

**Since then,** `fork` [refuses any step whose state is not recorded](fork-after-the-last-state-is-unchecked.md), and `tests/postmortem/test_rebuilt_states.py` tests that instead.
