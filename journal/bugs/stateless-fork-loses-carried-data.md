# A fork of a job without state began without its carried data

**Found** as a limit of another fix, and then reproduced on real processes.

**How it showed.** A job with `state=None` counted its 12 steps in an array. Its fork at step 6 ended with a count of
6, and exit 0.

**Cause.** `check_fork` refuses a fork whose parent carried data, but exempted every job without state.

**Fix.** The exemption is gone. The fork exits 2 and names the data, unless it has `--recover lossy`. Rebuilding the
data is not possible, since a fork never runs its parent's steps, and its program may be another.

**Test.** `test_a_fork_of_a_job_without_state_is_held_to_the_same`, in `tests/interface/test_carried_data.py`.
`test_an_unchanged_fork_ends_like_its_parent` had relied on the exemption: its `--unsaved` program exported other
weights after the fork, and only the digest was compared. It now expects the refusal first.

**Cost.** A fork that only wants the later steps' sums needs the option if its loop collects them in a variable.
