# A resume after a shrink began at the smaller size if a machine was late

**Found by** the simulator, in seed 42065225 of `job`. It has not been shown on real processes.

**How it shows.** A job of three machines with no `slots` was resized to two, and stopped. The resume asked for three, and one came two seconds
late. The job began with two, and then grew. That run was only replaying, but new steps would have had their bits from the time of the arrival.

**Cause.** A stop ends a resize, so the resume's `--machines` is a request to grow. `Roster._enough_to_recover` lets such a request be met later
if the options are those of the last run.

**Fix.** [A run](../runs.md) has a size, and begins at it. Only within a run can a request to grow be met later.

**Test.** The story `test_a_resume_after_a_shrink_takes_its_new_size_at_once`, in `tests/simulation/test_run_stories.py`. It replaces the seed, which any change to the messages made another run.

**Cost.** A resume whose third machine was given up for good waits, until it is given `--machines 2` or `--min-machines`.
